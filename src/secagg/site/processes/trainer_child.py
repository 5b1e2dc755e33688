"""A trainer, a task or an evaluator as a child of the agent, replaced after every failed call.

The replacement starts at once, so that its import overlaps the rest of the round. An import is no
part of a call: it has its own timeout, and continues when a round ends without it.
"""

import asyncio
import contextlib
import logging
import os
import signal
from collections.abc import AsyncIterator, Coroutine
from typing import Any, NoReturn, TypeVar

import msgspec
import psutil

from secagg.cluster.cpu_quota import get_usable_memory_size
from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.messages import WithdrawalReason
from secagg.site.processes.channel import Call, Channel, Failed, Packet, Returned
from secagg.site.processes.lifetime import (
    STACK_DUMP_SIGNAL,
    STOP_TIMEOUT_SECONDS,
    describe_exit,
    get_python_command,
)
from secagg.site.processes.ranks import RankServer
from secagg.site.processes.trainer_client import MAX_TIMEOUT_FACTOR, TrainerProcess
from secagg.site.processes.trainer_options import (
    OPTIONS_VARIABLE,
    Role,
    TrainerCommand,
    TrainerOptions,
)
from secagg.site.training import TRAINER_DIRECTORY_NAME, TrainerError
from secagg.storage.files import delete_temporary_files

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
_IMPORT_LOG_SECONDS = 15.0
_STANDBY_MEMORY_FACTOR = 4
"""A standby starts only if the available memory holds this many imported processes."""


def _measure_available_memory() -> int:
    """The machine's figure ignores a cgroup's limit, against which the site's processes count."""
    agent, used_size = psutil.Process(), 0
    for process in (agent, *agent.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            used_size += process.memory_info().rss
    return min(psutil.virtual_memory().available, get_usable_memory_size() - used_size)


class _Process:
    """One process, which leads a session, so that its workers and ranks end with it."""

    def __init__(
        self, process: asyncio.subprocess.Process, channel: Channel, ranks: RankServer, role: Role
    ) -> None:
        self._role = role
        self._process, self.channel = process, channel
        self.ranks = ranks
        self.is_busy = True
        """Whether it is importing the trainer or in a call."""
        self.has_returned_result = False
        self._is_terminating = False
        self._rank_task = asyncio.create_task(ranks.serve_ranks(process.pid))
        self._exit_task = asyncio.create_task(self._wait_for_exit())

    @property
    def has_exited(self) -> bool:
        return self._exit_task.done()

    def measure_memory(self) -> int:
        with contextlib.suppress(psutil.Error):
            return psutil.Process(self._process.pid).memory_info().rss
        return 0

    async def receive(self) -> Packet:
        if (packet := await self.channel.receive_async()) is None:
            description = f"the {self._role}'s process {describe_exit(await self.stop())}"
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
    """Implements `ProcessControl`. No process gets a call after one of its calls has failed.

    If an import takes most of a round and new processes fail in their first call, one process at
    a time may never contribute. A standby is then imported beside the replacement, and takes over
    if that one fails too. It is discarded at the first result, because it may have read files
    during its import that a successful call makes outdated.
    """

    def __init__(self, directory: ClientDirectory, command: TrainerCommand) -> None:
        self._directory = directory
        self._command = command
        self._role = command.role
        self._working_directory = os.getcwd()
        """A deployment may delete it and create it again, while the agent keeps the old one."""
        self._process: _Process | None = None
        """The process that gets the next call. None during a replacement, or if that failed."""
        self._replacement: asyncio.Task[None] | None = None
        self._standby: asyncio.Task[_Process] | None = None
        self._needs_standby = False
        self._live_processes: set[_Process] = set()
        self._tasks: set[asyncio.Task[object]] = set()
        self._lifetime_descriptor = -1
        self._call_timeout_seconds = 0.0
        self._import_seconds = 0.0
        """Of the slowest successful import."""
        self._import_memory = 0
        """In bytes, after the last successful import."""
        self._import_timeout_factor = 1
        """Doubles with each import that is killed, like the timeout of a call."""
        self._import_overdue_at = 0.0
        """From this monotonic time on, no round waits for the replacement."""
        self._replacement_count = 0
        self._is_first_import_awaited = False

    @contextlib.asynccontextmanager
    async def start(self) -> AsyncIterator[TrainerProcess]:
        """Raise ConfigurationError if the trainer cannot be imported."""
        async with self.start_in_background() as process:
            await self.wait_for_first_import()
            yield process

    async def wait_for_first_import(self) -> None:
        """Raise ConfigurationError if it fails. A cancellation leaves it running."""
        if (task := self._replacement) is None:
            return
        self._is_first_import_awaited = True
        try:
            await asyncio.shield(task)
        except TrainerError as error:
            raise ConfigurationError(str(error)) from None
        finally:
            self._is_first_import_awaited = False

    @contextlib.asynccontextmanager
    async def start_in_background(self) -> AsyncIterator[TrainerProcess]:
        """No round waits for the first import."""
        self._lifetime_descriptor, write_descriptor = os.pipe()
        try:
            self._replacement = self._start_task(self._import_first_process())
            yield TrainerProcess(self._exchange, self)
        except BaseException:
            if self._process is not None:
                self._process.is_busy = True  # A stopped site passes SIGTERM on in any case.
            raise
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await asyncio.gather(*map(self._stop_process, list(self._live_processes)))
            os.close(self._lifetime_descriptor)
            os.close(write_descriptor)

    async def kill_process(self) -> None:
        """The process first writes the stacks of its threads to standard error."""
        if self._process is not None:
            self._process.send_signal(STACK_DUMP_SIGNAL)
            await self._process.stop()

    def replace_process(self, timeout_seconds: float) -> None:
        if self._replacement is not None:
            return
        process, self._process = self._process, None
        if process is not None and self._replacement_count and not process.has_returned_result:
            is_slow = self._import_seconds > timeout_seconds / 2
            self._needs_standby = is_slow and self._role is Role.TRAINER
        self._replacement_count += 1
        timeout_seconds = max(timeout_seconds, 2 * self._import_seconds)
        self._import_overdue_at = get_monotonic_time() + STOP_TIMEOUT_SECONDS + timeout_seconds
        self._replacement = self._start_task(
            self._replace_process(process, self._import_timeout_factor * timeout_seconds)
        )

    async def wait_until_ready(self, timeout_seconds: float) -> bool:
        self._call_timeout_seconds = timeout_seconds
        if self._process is None or self._process.has_exited:
            self.replace_process(timeout_seconds)
        if (replacement := self._replacement) is None:
            return False
        seconds_left = max(0.0, self._import_overdue_at - get_monotonic_time())
        await asyncio.wait([replacement], timeout=seconds_left)
        if not replacement.done():
            description = f"the {self._role}'s import in its new process has not returned"
            raise TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, description)
        replacement.result()
        return True

    async def _exchange(self, call: Call, descriptor: int) -> Packet:
        if (process := self._process) is not None:
            await process.ranks.wait_for_previous_call()
            if process.ranks.has_rank_raised:
                self.replace_process(self._call_timeout_seconds)
        await self.wait_until_ready(self._call_timeout_seconds)
        process = self._process
        assert process is not None
        process.is_busy = True
        packet = await process.ranks.run_call(call, descriptor, process.channel, process.receive)
        process.is_busy = False
        if isinstance(packet.message, Returned):
            process.has_returned_result = True
            if (standby := self._standby) is not None:
                self._standby = None
                self._needs_standby = False
                self._start_task(self._discard_standby(standby))
        return packet

    def _start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        def release_task(task: asyncio.Task[ResultT]) -> None:
            self._tasks.discard(task)
            error = None if task.cancelled() else task.exception()
            if error and not self._is_first_import_awaited:
                logger.error("cannot start a new process for the %s: %s", self._role, error)

        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(release_task)
        return task

    async def _import_first_process(self) -> None:
        """No round's length is known yet, and the import may load data, so it has no timeout."""

        async def log_delay() -> NoReturn:
            seconds = _IMPORT_LOG_SECONDS
            await asyncio.sleep(seconds)
            while True:
                logger.warning(
                    "the import of %s has not returned after %.0f s, so the %s of the job %s waits",
                    self._command.reference,
                    seconds,
                    self._role,
                    self._command.job,
                )
                await asyncio.sleep(seconds)
                seconds *= 2

        try:
            self._process = await run_until_first_returns(self._import_trainer(None), log_delay())
        finally:
            self._replacement = None

    async def _replace_process(self, process: _Process | None, timeout_seconds: float) -> None:
        try:
            logger.warning("starting a new process for the %s", self._role)
            if process is not None:
                if process.ranks.has_busy_rank:
                    logger.warning("a further rank has not returned from its call, and is stopped")
                await self._stop_process(process)
            if (standby := self._standby) is not None:
                self._standby = None
                self._process = await standby
                return
            if self._role is Role.TRAINER:  # Otherwise the trainer may be writing such a file.
                job_directory = self._directory.get_job_directory(self._command.job)
                delete_temporary_files(job_directory / TRAINER_DIRECTORY_NAME)
            required_memory = _STANDBY_MEMORY_FACTOR * self._import_memory
            if self._needs_standby and _measure_available_memory() > required_memory:
                logger.warning("starting a standby too, because the trainer's import is slow")
                self._standby = self._start_task(self._import_trainer(timeout_seconds))
            self._process = await self._import_trainer(timeout_seconds)
        finally:
            self._replacement = None

    async def _discard_standby(self, standby: asyncio.Task[_Process]) -> None:
        if not standby.cancel() and standby.exception() is None:
            await self._stop_process(standby.result())

    async def _stop_process(self, process: _Process) -> None:
        if process.is_busy:
            process.terminate_group()
        await process.stop()
        self._live_processes.discard(process)

    async def _import_trainer(self, timeout_seconds: float | None) -> _Process:
        started_at = get_monotonic_time()
        self._live_processes.add(process := await self._spawn_process())
        try:
            try:
                message = (await asyncio.wait_for(process.receive(), timeout_seconds)).message
            except TimeoutError:
                process.send_signal(STACK_DUMP_SIGNAL)
                factor = min(2 * self._import_timeout_factor, MAX_TIMEOUT_FACTOR)
                self._import_timeout_factor = factor
                description = (
                    f"the {self._role}'s import has not returned after {timeout_seconds:.0f} s"
                )
                raise TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, description) from None
            process.is_busy = False
            if isinstance(message, Failed):
                raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description)
        except BaseException:
            await self._stop_process(process)
            raise
        self._import_seconds = max(self._import_seconds, get_monotonic_time() - started_at)
        self._import_memory = process.measure_memory()
        self._import_timeout_factor = 1
        return process

    async def _spawn_process(self) -> _Process:
        channel, child_socket = Channel.create_pair()
        working_directory = self._working_directory
        if not os.path.isdir(working_directory):
            with contextlib.suppress(FileNotFoundError):
                working_directory = os.getcwd()  # It was renamed.
        # A process can inherit a directory without search permission, but cannot change to it.
        is_searchable = os.path.isdir(os.path.join(working_directory, os.curdir))
        options = TrainerOptions(
            reference=self._command.reference,
            role=self._role,
            import_directory=self._command.import_directory or working_directory,
            site_id=self._directory.config.name,
            site_directory=str(self._directory.path),
            agent_process_id=os.getpid(),
            channel_descriptor=child_socket.fileno(),
            lifetime_descriptor=self._lifetime_descriptor,
        )
        variables = os.environ | self._command.environment
        environment = {name: value for name, value in variables.items() if value is not None}
        with child_socket:
            process = await asyncio.create_subprocess_exec(
                *get_python_command("secagg.site.processes.trainer_main"),
                *self._command.arguments,
                env=environment | {OPTIONS_VARIABLE: msgspec.json.encode(options).decode()},
                cwd=working_directory if is_searchable else None,
                stdout=self._command.stdout,
                pass_fds=[child_socket.fileno(), self._lifetime_descriptor],
                start_new_session=True,
            )
        return _Process(process, channel, RankServer(self._directory.path), self._role)
