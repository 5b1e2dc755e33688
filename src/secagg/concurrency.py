"""Small asyncio building blocks."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TypeVar

ResultT = TypeVar("ResultT")


class Notifier:
    """Wakes every task that waits for a condition on some shared state."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_seconds: float | None = None) -> None:
        await wait_for_event(self._event, timeout_seconds)

    async def wait_until(
        self, condition: Callable[[], object], timeout_seconds: float | None = None
    ) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not condition():
                    await self._event.wait()
        return bool(condition())


async def wait_for_event(event: asyncio.Event, timeout_seconds: float | None) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


async def run_in_thread_to_completion(function: Callable[[], ResultT]) -> ResultT:
    """Like `asyncio.to_thread`, but a cancellation waits, so that no write outlives its caller."""
    future = asyncio.get_running_loop().run_in_executor(None, function)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await asyncio.wait([future])
        raise
