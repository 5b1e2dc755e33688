"""The watchdog of a link, on an event loop whose clock jumps to the next timer."""

import asyncio

import pytest

from secagg.errors import UnavailableError
from secagg.transport.websocket import Watchdog

TICK_SECONDS = 0.5
MAX_MISSED_TICKS = 5


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self.now, self.wake_count = 0.0, 0
        self._selector.select = self._advance_time

    def time(self):
        return self.now

    def _advance_time(self, timeout_seconds):
        self.now += timeout_seconds
        self.wake_count += timeout_seconds > 0
        return []


def run_link(message_count, stall_seconds=0.0):
    """Return the wake-ups up to the last message, and the seconds from a stall to the timeout."""

    async def receive_messages():
        loop, watchdog = asyncio.get_running_loop(), Watchdog("peer")
        task = asyncio.create_task(watchdog.run(lambda: TICK_SECONDS, lambda: MAX_MISSED_TICKS))
        await asyncio.sleep(TICK_SECONDS / 3)
        for _ in range(message_count):
            watchdog.reset()
            await asyncio.sleep(TICK_SECONDS)
        watchdog.reset()
        loop.now += stall_seconds
        wake_count, silent_since = loop.wake_count, loop.now
        with pytest.raises(UnavailableError, match="peer missed 5 heartbeats"):
            await task
        return wake_count, loop.now - silent_since

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(receive_messages())


def test_healthy_link_wakes_the_process_only_for_its_messages():
    wake_count, timeout_seconds = run_link(100)

    assert wake_count == 101
    assert MAX_MISSED_TICKS <= timeout_seconds / TICK_SECONDS <= MAX_MISSED_TICKS + 1


def test_stall_of_this_process_counts_as_one_tick():
    _, timeout_seconds = run_link(1, stall_seconds=60.0)

    assert timeout_seconds == pytest.approx((MAX_MISSED_TICKS - 1) * TICK_SECONDS)
