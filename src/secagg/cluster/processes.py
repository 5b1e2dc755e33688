"""Child processes that never outlive the supervisor."""

import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from typing import Any, NoReturn

from secagg.cluster.heartbeats import HangDetector, read_heartbeat
from secagg.concurrency import (
    Notifier,
    run_until_first_returns,
    sleep_aligned,
    wait_until_cancelled,
)
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.health import Degradations

logger = logging.getLogger(__name__)

CHILD_STOP_TIMEOUT_SECONDS = 3.0
KILL_TIMEOUT_SECONDS = 10.0
"""A process in an uninterruptible sleep outlasts SIGKILL, but runs no further instruction."""
MIN_RESTART_DELAY_SECONDS = 0.05
MAX_RESTART_DELAY_SECONDS = 5.0
STABLE_RUN_SECONDS = 10.0
_RUNNING_POLL_SECONDS = 0.5
_STOPPED_POLL_SECONDS = 0.25
_MAX_STOPPED_POLL_COUNT = 3
_PR_SET_PDEATHSIG = 1


class RestartBackoff:
    """A delay that doubles with each run shorter than `STABLE_RUN_SECONDS`."""

    def __init__(self) -> None:
        self._delay_seconds = MIN_RESTART_DELAY_SECONDS
        self._start_time = time.monotonic()

    async def wait_before_restart(self) -> None:
        if time.monotonic() - self._start_time >= STABLE_RUN_SECONDS:
            self._delay_seconds = MIN_RESTART_DELAY_SECONDS
        await asyncio.sleep(self._delay_seconds)
        self._delay_seconds = min(2 * self._delay_seconds, MAX_RESTART_DELAY_SECONDS)
        self._start_time = time.monotonic()


@contextlib.asynccontextmanager
async def start_process(
    command: Sequence[str],
    stop_timeout_seconds: float,
    *,
    kills_if_stopped: bool = True,
    **options: Any,
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Start `command` in this process group. On exit send SIGTERM, then SIGKILL, and reap it."""
    prctl = ctypes.CDLL(None).prctl
    parent_pid = os.getpid()

    def set_parent_death_signal() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:
            os._exit(1)

    try:
        process = await asyncio.create_subprocess_exec(
            *command,
            stdin=asyncio.subprocess.DEVNULL,
            preexec_fn=set_parent_death_signal,
            **options,
        )
    except (FileNotFoundError, PermissionError) as error:
        raise ConfigurationError(f"cannot execute {command[0]}: {error.strerror}") from None
    watcher = asyncio.create_task(_kill_if_stopped(process)) if kills_if_stopped else None
    try:
        yield process
    finally:
        if watcher is not None:
            watcher.cancel()
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                process.terminate()
                await asyncio.wait_for(process.wait(), stop_timeout_seconds)
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError, TimeoutError):
                    process.kill()
                    await asyncio.wait_for(process.wait(), KILL_TIMEOUT_SECONDS)


async def _kill_if_stopped(process: asyncio.subprocess.Process) -> None:
    """A stopped process keeps its locks and its share of a port's connections.

    Polls are counted, not seconds, so that a pause of the whole node kills nothing.
    """
    with contextlib.suppress(ChildProcessError, ProcessLookupError):
        poll_count = 0
        while poll_count <= _MAX_STOPPED_POLL_COUNT:
            await sleep_aligned(_STOPPED_POLL_SECONDS if poll_count else _RUNNING_POLL_SECONDS)
            stop = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)
            poll_count = 0 if stop is None else poll_count + 1
        logger.warning("killing process %d, which a signal has stopped", process.pid)
        process.kill()


class Child:
    """A core or a worker, which is restarted whenever it exits or hangs."""

    def __init__(
        self,
        name: str,
        command: Sequence[str],
        on_revocation: Callable[[bytes], None] = lambda signed_revocation: None,
        on_exit: Callable[[int], None] = lambda exit_code: None,
        descriptors: Sequence[int] = (),
    ) -> None:
        """The process inherits `descriptors`."""
        self._descriptors = descriptors
        self._on_exit = on_exit
        self._on_revocation = on_revocation
        self.degradations: Degradations = {}
        """From the last heartbeat."""
        self._name, self._command = name, command
        self._hang_detector = HangDetector()

    async def run(self, variables: Mapping[str, str] | None = None) -> NoReturn:
        """`variables` are added to the environment of this process."""
        backoff = RestartBackoff()
        while True:
            try:
                reason = await self._run_process({**os.environ, **(variables or {})})
            finally:
                self.degradations = {}
            await backoff.wait_before_restart()
            logger.warning("restarting %s, which %s", self._name, reason)

    async def _run_process(self, environment: Mapping[str, str]) -> str:
        async def wait_for_exit() -> str:
            exit_code = await process.wait()
            self._on_exit(exit_code)
            return f"exited with exit_code={exit_code}"

        async def receive_heartbeat() -> None:
            while isinstance(message := await read_heartbeat(process.stdout), bytes):
                with contextlib.suppress(ProtocolError):  # Other output can be a JSON string too.
                    self._on_revocation(message)
            self.degradations = message

        async with start_process(
            self._command,
            CHILD_STOP_TIMEOUT_SECONDS,
            stdout=asyncio.subprocess.PIPE,
            env=environment,
            pass_fds=self._descriptors,
        ) as process:
            return await run_until_first_returns(
                wait_for_exit(), self._hang_detector.wait_for_hang(receive_heartbeat)
            )


class ChildGroup:
    """The core and the workers of a node, which start and stop together."""

    def __init__(
        self,
        commands: Mapping[str, Sequence[str]],
        on_revocation: Callable[[bytes], None],
        descriptors: Sequence[int] = (),
    ) -> None:
        self.descriptors = list(descriptors)
        """Each child inherits these at its start."""
        self._children = [
            Child(name, command, on_revocation, self._count_exit, self.descriptors)
            for name, command in commands.items()
        ]
        self._exit_counts: Counter[int] = Counter()
        self._exited = Notifier()
        self._is_running = False
        self._started_or_stopped = Notifier()

    async def run(self, variables: Mapping[str, str] | None = None) -> None:
        """Run until cancelled."""
        runs = (child.run(variables) for child in self._children)
        self._set_running(is_running=True)
        try:
            await run_until_first_returns(wait_until_cancelled(), *runs)
        finally:
            self._set_running(is_running=False)

    def _set_running(self, *, is_running: bool) -> None:
        self._is_running = is_running
        self._started_or_stopped.notify()

    async def run_while_stopped(
        self, run: Callable[[], Coroutine[Any, Any, NoReturn]], delay_seconds: float
    ) -> NoReturn:
        """Call `run` once the children have been stopped for `delay_seconds`, until they start."""
        wait_until = self._started_or_stopped.wait_until
        while True:
            await wait_until(lambda: not self._is_running)
            if not await wait_until(lambda: self._is_running, delay_seconds):
                await run_until_first_returns(run(), wait_until(lambda: self._is_running))

    def _count_exit(self, exit_code: int) -> None:
        self._exit_counts[exit_code] += 1
        self._exited.notify()

    async def wait_for_exit(self, exit_code: int) -> None:
        """Return after the next exit of a child with `exit_code`."""
        earlier_count = self._exit_counts[exit_code]
        await self._exited.wait_until(lambda: self._exit_counts[exit_code] > earlier_count)

    def collect_degradations(self) -> Degradations:
        return {name: cause for item in self._children for name, cause in item.degradations.items()}
