"""The agent's process: a `SiteAgent` whose updates come from a trainer in another process."""

import asyncio
import contextlib
import signal
from collections.abc import Awaitable, Callable

from secagg.configuration import ClientDirectory
from secagg.core_dumps import disable_core_dumps
from secagg.protocol.messages import SiteMessage, Withdrawal, WithdrawalReason
from secagg.site.agent import SiteAgent
from secagg.site.processes.allocator import configure_allocator
from secagg.site.processes.trainer_child import TrainerChild, TrainerCommand
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess, get_call_timeout
from secagg.site.rounds.round_log import RoundLog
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


async def run_agent(
    directory: ClientDirectory,
    trainer: TrainerProcess,
    proxy: str | None,
    until_version: int | None,
) -> None:
    configure_allocator()
    generations = StateGenerations(directory.data_directory.absolute())
    client = TrainerClient(trainer, lambda: get_call_timeout(log.round_seconds), generations)
    log: RoundLog = _OutlierObserver(client)
    async with contextlib.aclosing(client):
        await SiteAgent(directory, log.produce_update, observer=log, proxy=proxy).run(until_version)


def run_with_trainer_child(
    directory: ClientDirectory,
    command: TrainerCommand,
    proxy: str | None,
    until_version: int | None,
) -> None:
    """The trainer has its own session, so SIGINT and SIGTERM are passed on to it as SIGTERM."""

    async def run_site() -> None:
        async with TrainerChild(directory, command).start() as trainer:
            await run_agent(directory, trainer, proxy, until_version)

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
