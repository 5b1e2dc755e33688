"""The agent's process: a `SiteAgent` whose updates come from a trainer in another process."""

import asyncio
import contextlib
import functools
import logging
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence

from secagg.concurrency import run_in_thread_to_completion, run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.core_dumps import disable_core_dumps
from secagg.protocol.vector.model import import_ml_dtypes
from secagg.site.agent import SiteAgent
from secagg.site.job_agent import SiteJob
from secagg.site.options import SiteOptions
from secagg.site.processes.allocator import configure_allocator
from secagg.site.processes.first_imports import start_trainers
from secagg.site.processes.function_client import SiteFunctions
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess, get_call_timeout
from secagg.site.processes.trainer_options import Role, TrainerCommand
from secagg.site.rounds.round_log import RoundLog
from secagg.site.tasks.functions import ProcessFunctions
from secagg.site.trainers.state_store import StateStore
from secagg.transport.event_loop import run_event_loop

logger = logging.getLogger(__name__)


def _create_job(
    job: str, trainer: TrainerProcess, store: StateStore
) -> tuple[SiteJob, TrainerClient]:
    client = TrainerClient(trainer, lambda: get_call_timeout(log.round_seconds), store)
    log: RoundLog = RoundLog(client.produce_update)
    return SiteJob(job, log.produce_update, log), client


async def run_agent(
    directory: ClientDirectory,
    trainers: Mapping[str, TrainerProcess],
    proxy: str | None,
    until_version: int | None,
    function_commands: Sequence[TrainerCommand] = (),
    options: SiteOptions | None = None,
) -> None:
    """`trainers` are by job. `function_commands` start the tasks and the evaluators."""
    configure_allocator()
    import_ml_dtypes()
    functions = SiteFunctions(directory, function_commands)
    get_store = functools.cache(lambda job: StateStore(directory.get_job_directory(job).absolute()))
    agent = SiteAgent(
        directory,
        None,
        proxy=proxy,
        options=options,
        functions=ProcessFunctions(directory, functions, get_store),
    )
    clients = []
    for name, trainer in trainers.items():
        job, client = _create_job(name, trainer, get_store(name))
        agent.add_job(job)
        clients.append(client)

    @contextlib.asynccontextmanager
    async def open_states(locked_jobs: Collection[str]) -> AsyncIterator[None]:
        for name in locked_jobs:
            try:
                await run_in_thread_to_completion(get_store(name).recover_state)
            except OSError as error:  # Each call and each task repeats it.
                logger.error("cannot recover the saved state of the job %s: %s", name, error)
        async with contextlib.AsyncExitStack() as stack:
            for client in clients:
                stack.push_async_callback(client.aclose)
            yield

    await run_until_first_returns(agent.run(until_version, open_states), functions.run())


def run_with_trainer_children(
    directory: ClientDirectory,
    commands: Sequence[TrainerCommand],
    proxy: str | None,
    until_version: int | None,
    options: SiteOptions | None = None,
) -> None:
    """Each trainer has its own session, so SIGINT and SIGTERM are passed on to it as SIGTERM."""

    async def run_site() -> None:
        trainer_commands = [command for command in commands if command.role is Role.TRAINER]
        async with start_trainers(directory, trainer_commands) as trainers:
            await run_agent(directory, trainers, proxy, until_version, commands, options)

    disable_core_dumps()
    run_until_sigterm(run_site)


def run_until_sigterm(operation: Callable[[], Awaitable[None]]) -> None:
    """SIGTERM cancels `operation`, and ends the process once that has unwound."""

    async def run_operation() -> None:
        if task := asyncio.current_task():
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        await operation()

    try:
        run_event_loop(run_operation())
    except asyncio.CancelledError:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTERM)
