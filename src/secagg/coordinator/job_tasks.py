"""One task for each job, for as long as the federation has that job."""

import asyncio
from collections.abc import Callable, Collection, Coroutine
from typing import Any, NoReturn

from secagg.concurrency import Notifier
from secagg.logs import set_logged_job


async def run_for_each_job(
    list_jobs: Callable[[], Collection[str]],
    changed: Notifier,
    run_job: Callable[[str], Coroutine[Any, Any, object]],
    *,
    sets_logged_job: bool = True,
) -> NoReturn:
    """`changed` announces a new result of `list_jobs`. An exception of any task ends all."""
    tasks: dict[str, asyncio.Task[object]] = {}
    errors: list[BaseException] = []

    def record_error(task: asyncio.Task[object]) -> None:
        if not task.cancelled() and (error := task.exception()):
            errors.append(error)
            changed.notify()

    async def run_named_job(job: str) -> None:
        if sets_logged_job:  # The leader also runs its open tasks this way, by their IDs.
            set_logged_job(job)
        await run_job(job)

    try:
        while not errors:
            for job in tasks.keys() - list_jobs():  # Only a recovery removes a job.
                tasks.pop(job).cancel()
            for job in list_jobs():
                if job not in tasks:
                    tasks[job] = asyncio.create_task(run_named_job(job))
                    tasks[job].add_done_callback(record_error)
            await changed.wait_until(lambda: errors or tasks.keys() != set(list_jobs()))
        raise errors[0]
    finally:
        for task in tasks.values():
            task.cancel()
        await asyncio.gather(*tasks.values(), return_exceptions=True)
