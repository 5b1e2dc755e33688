"""The agent's process: a `SiteAgent` whose updates come from a trainer in another process."""

import asyncio
import contextlib
import signal
from collections.abc import Awaitable, Callable, Mapping, Sequence

from secagg.concurrency import run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.core_dumps import disable_core_dumps
from secagg.protocol.messages import SiteMessage, Withdrawal, WithdrawalReason
from secagg.site.agent import SiteAgent
from secagg.site.job_agent import SiteJob
from secagg.site.options import SiteOptions
from secagg.site.processes.allocator import configure_allocator
from secagg.site.processes.function_client import SiteFunctions
from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess, get_call_timeout
from secagg.site.processes.trainer_options import Role, TrainerCommand
from secagg.site.rounds.round_log import RoundLog
from secagg.site.tasks.functions import ProcessFunctions
from secagg.site.trainers.state_generations import StateGenerations
from secagg.transport.event_loop import run_event_loop


class _OutlierObserver(RoundLog):
    """Also tells the trainer's client when the site withdraws its update as an outlier."""

    def __init__(self, client: TrainerClient) -> None:
        super().__init__(client.produce_update)
        self._client = client

    async def before_send(self, message: SiteMessage) -> None:
        if isinstance(message, Withdrawal) and message.reason is WithdrawalReason.OUTLIER:
            self._client.reject_last_call()


def _create_job(
    directory: ClientDirectory, job: str, trainer: TrainerProcess, stack: contextlib.AsyncExitStack
) -> SiteJob:
    generations = StateGenerations(directory.get_job_directory(job).absolute())
    client = TrainerClient(trainer, lambda: get_call_timeout(log.round_seconds), generations)
    stack.push_async_callback(client.aclose)
    log: RoundLog = _OutlierObserver(client)
    return SiteJob(job, log.produce_update, log)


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
    functions = SiteFunctions(directory, function_commands)
    async with contextlib.AsyncExitStack() as stack:
        agent = SiteAgent(
            directory,
            None,
            proxy=proxy,
            options=options,
            functions=ProcessFunctions(directory, functions),
        )
        for job, trainer in trainers.items():
            agent.add_job(_create_job(directory, job, trainer, stack))
        await run_until_first_returns(agent.run(until_version), functions.run())


def run_with_trainer_children(
    directory: ClientDirectory,
    commands: Sequence[TrainerCommand],
    proxy: str | None,
    until_version: int | None,
    options: SiteOptions | None = None,
) -> None:
    """Each trainer has its own session, so SIGINT and SIGTERM are passed on to it as SIGTERM."""

    async def run_site() -> None:
        async with contextlib.AsyncExitStack() as stack:
            trainers = {
                command.job: await stack.enter_async_context(
                    TrainerChild(directory, command).start()
                )
                for command in commands
                if command.role is Role.TRAINER
            }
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
