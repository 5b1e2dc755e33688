"""Liveness of a WebSocket that carries heartbeats."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from secagg.errors import UnavailableError


class Watchdog:
    """Counts ticks without a message, not seconds, so a stall of this process is no timeout."""

    def __init__(self, peer_name: str) -> None:
        self._peer_name = peer_name
        self._missed_tick_count = 0

    def reset(self) -> None:
        self._missed_tick_count = 0

    def discount_ticks(self, tick_count: int) -> None:
        self._missed_tick_count = max(0, self._missed_tick_count - tick_count)

    def tick(self, max_missed_ticks: int) -> None:
        self._missed_tick_count += 1
        if self._missed_tick_count > max_missed_ticks:
            raise UnavailableError(f"{self._peer_name} missed {max_missed_ticks} heartbeats")

    async def run(
        self, get_tick_seconds: Callable[[], float], get_max_missed_ticks: Callable[[], int]
    ) -> NoReturn:
        while True:
            await asyncio.sleep(get_tick_seconds())
            self.tick(get_max_missed_ticks())
