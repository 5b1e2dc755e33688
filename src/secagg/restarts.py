"""Restarts one job's loop after an error, so that the process keeps serving the other jobs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from secagg.concurrency import get_monotonic_time

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
_MIN_DELAY_SECONDS = 0.1
_MAX_DELAY_SECONDS = 10.0
_REPORT_SECONDS = 3 * _MAX_DELAY_SECONDS


class LoopErrors:
    """The recent errors of one loop. One that repeats stays current between its occurrences."""

    def __init__(self, loop_name: str) -> None:
        self._loop_name = loop_name
        self._error_name = ""
        self._failed_at = -_REPORT_SECONDS
        self._delay_seconds = 0.0

    @property
    def description(self) -> str | None:
        """It omits the error's text, which only the local log may hold."""
        if not self._error_name or get_monotonic_time() > self._failed_at + _REPORT_SECONDS:
            return None
        return f"its {self._loop_name} failed with {self._error_name}"

    def record_error(self, error: Exception) -> float:
        """Return the seconds until the next try."""
        is_repeated = self.description is not None
        if not (is_repeated and type(error).__name__ == self._error_name):
            logger.error("restarting the %s after an error", self._loop_name, exc_info=error)
        self._error_name, self._failed_at = type(error).__name__, get_monotonic_time()
        seconds = 2 * self._delay_seconds if is_repeated else _MIN_DELAY_SECONDS
        self._delay_seconds = min(seconds, _MAX_DELAY_SECONDS)
        return self._delay_seconds


async def restart_after_errors(
    run_loop: Callable[[], Awaitable[ResultT]],
    errors: LoopErrors,
    fatal_types: tuple[type[Exception], ...] = (),
    wait: Callable[[float], Awaitable[object]] = asyncio.sleep,
) -> ResultT:
    while True:
        try:
            return await run_loop()
        except Exception as error:
            task = asyncio.current_task()
            if isinstance(error, fatal_types) or (task and task.cancelling()):
                raise
            delay_seconds = errors.record_error(error)
        await wait(delay_seconds)
