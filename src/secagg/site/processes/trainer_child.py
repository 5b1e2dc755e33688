"""The trainer as a child of the agent, which replaces it after a crash or a hung call."""

import asyncio
import contextlib
import logging
import os
import signal
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass

import msgspec

from secagg.configuration import ClientDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.messages import WithdrawalReason
from secagg.site.processes.channel import Call, Channel, Failed, Packet
from secagg.site.processes.lifetime import (
    STACK_DUMP_SIGNAL,
    STOP_TIMEOUT_SECONDS,
    describe_exit,
    get_python_command,
)
from secagg.site.processes.ranks import RankServer
from secagg.site.processes.trainer_client import TrainerProcess
from secagg.site.processes.trainer_options import OPTIONS_VARIABLE, TrainerOptions
from secagg.site.training import TRAINER_DIRECTORY_NAME, TrainerError
from secagg.storage.files import delete_temporary_files

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class TrainerCommand:
    reference: str
    """MODULE:FUNCTION, imported from the working directory."""
    arguments: Sequence[str] = ()
    """The trainer's `sys.argv[1:]`."""
    stdout: int | None = None
    """A descriptor; the default is the agent's."""


class _Process:
    """One process, which leads a session, so that its workers and ranks end with it."""

    def __init__(
        self, process: asyncio.subprocess.Process, channel: Channel, ranks: RankServer
    ) -> None:
        self._process, self.channel = process, channel
        self._is_terminating = False
        self._rank_task = asyncio.create_task(ranks.serve_ranks(process.pid))
        self._exit_task = asyncio.create_task(self._wait_for_exit())

    @property
    def has_exited(self) -> bool:
        return self._exit_task.done()

    async def receive(self) -> Packet:
        if (packet := await self.channel.receive_async()) is None:
            description = f"the trainer's process {describe_exit(await self.stop())}"
            raise TrainerError(WithdrawalReason.TRAINER_CRASHED, description)
        return packet

    def send_signal(self, signal_number: int, *, to_group: bool = False) -> None:
        if not self.has_exited:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                (os.killpg if to_group else os.kill)(self._process.pid, signal_number)

    def terminate_group(self) -> None:
        """Every process of the group may then run until the timeout of `stop`."""
        self._is_terminating = True
        self.send_signal(signal.SIGTERM, to_group=True)

    async def stop(self) -> int:
        """Return the exit code. An idle trainer exits normally, and runs its `atexit` functions."""
        self.channel.shut_down()
        self._rank_task.cancel()
        try:
            await asyncio.wait([self._exit_task], timeout=STOP_TIMEOUT_SECONDS)
        finally:
            self._is_terminating = False
            self.send_signal(signal.SIGKILL, to_group=True)
        # A process that is stuck in a driver outlives SIGKILL.
        await asyncio.wait([self._exit_task, self._rank_task], timeout=STOP_TIMEOUT_SECONDS)
        self.channel.socket.close()
        return self._exit_task.result() if self.has_exited else -signal.SIGKILL

    async def _wait_for_exit(self) -> int:
        exit_code = await self._process.wait()
        with contextlib.suppress(ProcessLookupError, PermissionError):
            while self._is_terminating:
                os.killpg(self._process.pid, 0)
                await asyncio.sleep(0.02)
        self.send_signal(signal.SIGKILL, to_group=True)
        self.channel.shut_down()
        return exit_code


class TrainerChild:
    """The next call starts the replacement of a process that has ended."""

    def __init__(self, directory: ClientDirectory, command: TrainerCommand) -> None:
        self._directory, self._command = directory, command
        self._ranks = RankServer(directory.path)
        self._process: _Process | None = None
        self._is_idle = False
        self._lifetime_descriptor = -1

    @contextlib.asynccontextmanager
    async def start(self) -> AsyncIterator[TrainerProcess]:
        """Raise ConfigurationError if the trainer cannot be imported."""
        self._lifetime_descriptor, write_descriptor = os.pipe()
        try:
            try:
                await self._start_process()
            except TrainerError as error:
                raise ConfigurationError(str(error)) from None
            yield TrainerProcess(self._exchange, self._kill)
        except BaseException:
            self._is_idle = False
            raise
        finally:
            if self._process is not None:
                if not self._is_idle:
                    self._process.terminate_group()
                await self._process.stop()
            os.close(self._lifetime_descriptor)
            os.close(write_descriptor)

    async def _exchange(self, call: Call, descriptor: int) -> Packet:
        process = self._process
        if self._is_idle and not await self._ranks.wait_for_previous_call():
            logger.error("a further rank has not returned from the call that failed in rank 0")
            self._is_idle = False
        elif self._is_idle and self._ranks.has_failed_after_exit:
            logger.error("a further rank has exited, and the last call failed")
            self._is_idle = False
        elif self._is_idle and self._ranks.has_raised_with_ranks:
            # A failed collective operation closes the connections between the ranks permanently.
            logger.error("rank 0 raised an exception, so its process group may be unusable")
            self._is_idle = False
        if process is None or process.has_exited or not self._is_idle:
            logger.warning("starting a new process for the trainer")
            process = await self._start_process()
        self._is_idle = False
        packet = await self._ranks.run_call(call, descriptor, process.channel, process.receive)
        self._is_idle = True
        return packet

    async def _kill(self) -> None:
        """The process first writes the stacks of its threads to standard error."""
        if self._process is not None:
            self._process.send_signal(STACK_DUMP_SIGNAL)
            await self._process.stop()

    async def _start_process(self) -> _Process:
        self._is_idle = False
        if self._process is not None:
            await self._process.stop()
            self._ranks.reset_ranks()
            delete_temporary_files(self._directory.data_directory / TRAINER_DIRECTORY_NAME)
        self._process = await self._spawn_process()
        message, _ = await self._process.receive()
        if isinstance(message, Failed):
            raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description)
        self._is_idle = True
        return self._process

    async def _spawn_process(self) -> _Process:
        channel, child_socket = Channel.create_pair()
        options = TrainerOptions(
            reference=self._command.reference,
            import_directory=os.getcwd(),
            site_id=self._directory.config.name,
            site_directory=str(self._directory.path),
            agent_process_id=os.getpid(),
            channel_descriptor=child_socket.fileno(),
            lifetime_descriptor=self._lifetime_descriptor,
        )
        with child_socket:
            process = await asyncio.create_subprocess_exec(
                *get_python_command("secagg.site.processes.trainer_main"),
                *self._command.arguments,
                env=os.environ | {OPTIONS_VARIABLE: msgspec.json.encode(options).decode()},
                stdout=self._command.stdout,
                pass_fds=[child_socket.fileno(), self._lifetime_descriptor],
                start_new_session=True,
            )
        return _Process(process, channel, self._ranks)
