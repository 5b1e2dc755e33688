"""Small building blocks for tasks and threads."""

import asyncio
import concurrent.futures
import contextlib
import io
import logging
import os
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any, NoReturn, TypeVar, assert_never

from secagg.errors import UnavailableError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

RECANCEL_SECONDS = 5.0
FIRST_RETRY_WARNING_SECONDS = 5.0
_SLEEP_STEP_COUNT = 16
_MIN_ALIGNED_SECONDS = 0.5
_EARLY_WAKE_SECONDS = 0.002
"""uvloop rounds times to milliseconds, so a timer may expire just before its time."""


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


def get_monotonic_time() -> float:
    """Return the time of the running event loop, which is virtual in a simulation.

    uvloop rounds its `time()` to milliseconds, too coarse for a rate, and a thread has no loop.
    Both get the system's monotonic clock, on which uvloop's is based.
    """
    try:
        loop = asyncio.get_running_loop()
    except RuntimeError:
        return time.monotonic()
    return loop.time() if isinstance(loop, asyncio.BaseEventLoop) else time.monotonic()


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


def get_aligned_delay(interval_seconds: float) -> float:
    """Return the time until the clock's next multiple of `interval_seconds`.

    A wake-up costs more than most periodic work, and timers that expire together share one.
    """
    delay_seconds = -get_monotonic_time() % interval_seconds
    return (
        delay_seconds if delay_seconds > _EARLY_WAKE_SECONDS else delay_seconds + interval_seconds
    )


async def sleep_aligned(interval_seconds: float) -> None:
    """Sleep for up to `interval_seconds`. A loop that calls this repeats at that interval."""
    await asyncio.sleep(interval_seconds and get_aligned_delay(interval_seconds))


async def sleep_excluding_stalls(seconds: float) -> None:
    """Sleep in steps, so that an overloaded event loop also completes many iterations.

    A peer's timeout then expires only after this process has had the time to read its reply.
    """
    for _ in range(_SLEEP_STEP_COUNT):
        await asyncio.sleep(seconds / _SLEEP_STEP_COUNT)


async def run_in_thread_to_completion(function: Callable[[], ResultT]) -> ResultT:
    """Like `asyncio.to_thread`, but a cancellation waits, so that no write outlives its caller."""
    return await _await_completion(asyncio.get_running_loop().run_in_executor(None, function))


async def _await_completion(future: asyncio.Future[ResultT]) -> ResultT:
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        if not future.cancelled():
            future.exception()  # Nobody needs the outcome, but asyncio logs an unretrieved failure.
        raise


class ThreadBatcher:
    """Runs the calls of one loop iteration in one thread, whose wake-up costs more than a write."""

    def __init__(self) -> None:
        self._calls: list[Callable[[], None]] = []
        self._batch: asyncio.Task[None] | None = None
        """The task that will take `_calls`."""

    async def run_to_completion(self, function: Callable[[], ResultT]) -> ResultT:
        """Like `run_in_thread_to_completion`. It returns after the batch's last call."""
        outcome: concurrent.futures.Future[ResultT] = concurrent.futures.Future()

        def store_outcome() -> None:
            try:
                outcome.set_result(function())
            except Exception as error:
                outcome.set_exception(error)

        self._calls.append(store_outcome)
        self._batch = self._batch or asyncio.create_task(self._run_batch())
        await _await_completion(self._batch)
        return outcome.result()

    async def _run_batch(self) -> None:
        calls, self._calls = self._calls, []
        self._batch = None
        await run_in_thread_to_completion(lambda: [call() for call in calls])


@contextlib.asynccontextmanager
async def open_in_thread(open_file: Callable[[], io.FileIO]) -> AsyncIterator[io.FileIO]:
    """Closing blocks too: the last descriptor of a deleted file releases its blocks."""
    stack = contextlib.ExitStack()
    try:
        yield await run_in_thread_to_completion(lambda: stack.enter_context(open_file()))
    finally:
        await run_in_thread_to_completion(stack.close)


async def accept_connection(listener: socket.socket) -> tuple[socket.socket, Any]:
    """Accept a connection from the non-blocking `listener`. A cancellation consumes none.

    If `loop.sock_accept` is cancelled in the iteration in which a client connects, it accepts the
    connection, drops it and logs an `InvalidStateError`.
    """
    loop, descriptor = asyncio.get_running_loop(), listener.fileno()
    while True:
        with contextlib.suppress(BlockingIOError):
            sock, peer_address = listener.accept()
            sock.setblocking(False)
            return sock, peer_address
        is_readable = asyncio.Event()
        loop.add_reader(descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(descriptor)


async def run_until_first_returns(*coroutines: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the first result or raise the first exception, after the others have unwound."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await _cancel_tasks(tasks)
        tasks.clear()  # A task's exception refers to this frame, which would close a cycle.


async def run_until_first_raises(*coroutines: Coroutine[Any, Any, NoReturn]) -> NoReturn:
    """Like `run_until_first_returns`, for coroutines that never return."""
    assert_never(await run_until_first_returns(*coroutines))


async def wait_until_cancelled() -> NoReturn:
    while True:
        await asyncio.Future()


async def _cancel_tasks(tasks: list[asyncio.Task[ResultT]]) -> None:
    """`gather` and `wait_for` drop a cancellation that coincides with a result, so it repeats."""
    timers: list[asyncio.TimerHandle] = []
    _cancel_repeatedly(tasks, timers)
    try:
        await asyncio.gather(*tasks, return_exceptions=True)
    finally:
        timers.pop().cancel()


def _cancel_repeatedly(
    tasks: list[asyncio.Task[ResultT]], timers: list[asyncio.TimerHandle]
) -> None:
    """A closure that schedules itself would be a reference cycle, and keep the tasks' frames."""
    for task in tasks:
        task.cancel()
    loop = asyncio.get_running_loop()
    timers[:] = [loop.call_later(RECANCEL_SECONDS, _cancel_repeatedly, tasks, timers)]


def _raise_if_cancelling() -> None:
    if (task := asyncio.current_task()) is not None and task.cancelling():
        raise asyncio.CancelledError


async def retry_until_available(
    operation: Callable[[], Awaitable[ResultT]], interval_seconds: float
) -> ResultT:
    first_failure_time, warning_seconds = None, FIRST_RETRY_WARNING_SECONDS
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            first_failure_time = first_failure_time or get_monotonic_time()
            if (seconds := get_monotonic_time() - first_failure_time) > warning_seconds:
                logger.warning("still retrying after %.0f s: %s", seconds, error)
                warning_seconds = 4 * seconds
            delay_seconds = interval_seconds
        except OSError as error:
            logger.warning("retrying after a disk error: %s", error)
            delay_seconds = max(interval_seconds, 5.0)
        _raise_if_cancelling()
        await asyncio.sleep(delay_seconds)


async def repeat_forever(
    operation: Callable[[], Awaitable[object]], interval_seconds: float
) -> NoReturn:
    """A long `interval_seconds` ends early, at a time that other loops share."""
    sleep = sleep_aligned if interval_seconds >= _MIN_ALIGNED_SECONDS else asyncio.sleep
    while True:
        await retry_until_available(operation, interval_seconds)
        _raise_if_cancelling()
        await sleep(interval_seconds)
