"""Liveness of a WebSocket that carries heartbeats."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from secagg.errors import UnavailableError

_INTERVAL_MARGIN = 0.25
"""Of the heartbeat interval and of a tick. The next message arrives within this further time."""


class Watchdog:
    """Counts ticks without a message, not seconds, so a stall of this process is no timeout."""

    def __init__(self, peer_name: str) -> None:
        self._peer_name = peer_name
        self._missed_tick_count = 0
        self._postpone_tick: Callable[[float | None], None] | None = None

    def reset(self, interval_seconds: float | None = None) -> None:
        """The next message is due after `interval_seconds`, or by default after one tick."""
        self._missed_tick_count = 0
        if self._postpone_tick is not None:
            self._postpone_tick(interval_seconds)

    def discount_ticks(self, tick_count: int) -> None:
        self._missed_tick_count = max(0, self._missed_tick_count - tick_count)

    def tick(self, max_missed_ticks: int) -> None:
        self._missed_tick_count += 1
        if self._missed_tick_count > max_missed_ticks:
            raise UnavailableError(f"{self._peer_name} missed {self._missed_tick_count} heartbeats")

    async def run(
        self, get_tick_seconds: Callable[[], float], get_max_missed_ticks: Callable[[], int]
    ) -> NoReturn:
        """Each message postpones the first tick, so a healthy peer causes no timer wake-up."""
        loop, is_due = asyncio.get_running_loop(), asyncio.Event()
        timer = loop.call_later(get_tick_seconds(), is_due.set)

        def restart_timer(seconds: float) -> None:
            nonlocal timer
            timer.cancel()
            is_due.clear()
            timer = loop.call_later(seconds, is_due.set)

        def postpone_tick(interval_seconds: float | None) -> None:
            tick_seconds = get_tick_seconds()
            seconds = interval_seconds or tick_seconds
            restart_timer(seconds + _INTERVAL_MARGIN * (seconds + tick_seconds))

        self._postpone_tick = postpone_tick
        try:
            while True:
                await is_due.wait()
                if is_due.is_set():  # Otherwise a message has arrived since the timer expired.
                    restart_timer(get_tick_seconds())
                    self.tick(get_max_missed_ticks() - 1)  # The first tick stands for two.
        finally:
            self._postpone_tick = None
            timer.cancel()
