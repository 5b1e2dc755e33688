"""Structured concurrency for the supervisor's loops."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NoReturn, TypeVar

from secagg.errors import UnavailableError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


async def run_until_first_returns(*coroutines: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the first result or raise the first exception, after the others have unwound."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def retry_until_available(
    operation: Callable[[], Awaitable[ResultT]], interval_seconds: float
) -> ResultT:
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            logger.debug("retrying: %s", error)
        except OSError as error:
            logger.warning("retrying after a disk error: %s", error)
            await asyncio.sleep(5.0)
        await asyncio.sleep(interval_seconds)


async def repeat_forever(
    operation: Callable[[], Awaitable[object]], interval_seconds: float
) -> NoReturn:
    while True:
        await retry_until_available(operation, interval_seconds)
        await asyncio.sleep(interval_seconds)
