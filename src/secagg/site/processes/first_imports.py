"""Starts the trainers of all jobs at once, so that no job's import keeps the site from the others.

An import that fails before the site starts is an error of its configuration. A later failure is
treated like that of a replacement: the job withdraws from the round, and imports again.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

from secagg.configuration import ClientDirectory
from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_client import TrainerProcess
from secagg.site.processes.trainer_options import TrainerCommand

MAX_START_DELAY_SECONDS = 20.0
"""How long the first trainer that is ready waits for the others."""


@contextlib.asynccontextmanager
async def start_trainers(
    directory: ClientDirectory, commands: Sequence[TrainerCommand]
) -> AsyncIterator[dict[str, TrainerProcess]]:
    """Yield the trainers by job."""
    children = {command.job: TrainerChild(directory, command) for command in commands}
    async with contextlib.AsyncExitStack() as stack:
        trainers = {
            job: await stack.enter_async_context(child.start_in_background())
            for job, child in children.items()
        }
        if children:
            await _wait_for_imports(list(children.values()))
        yield trainers


async def _wait_for_imports(children: Sequence[TrainerChild]) -> None:
    tasks = [asyncio.create_task(child.wait_for_first_import()) for child in children]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done, _ = await asyncio.wait(
            tasks, timeout=MAX_START_DELAY_SECONDS, return_when=asyncio.FIRST_EXCEPTION
        )
        for task in done:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
