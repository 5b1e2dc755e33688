"""Child processes that never outlive the supervisor."""

import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import time
from collections.abc import AsyncIterator, Sequence
from typing import Any, NoReturn

from secagg.errors import ConfigurationError

logger = logging.getLogger(__name__)

CHILD_STOP_TIMEOUT_SECONDS = 3.0
MIN_RESTART_DELAY_SECONDS = 0.05
MAX_RESTART_DELAY_SECONDS = 5.0
STABLE_RUN_SECONDS = 10.0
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
    command: Sequence[str], stop_timeout_seconds: float, **options: Any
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
    watcher = asyncio.create_task(_kill_if_stopped(process))
    try:
        yield process
    finally:
        watcher.cancel()
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                process.terminate()
                await asyncio.wait_for(process.wait(), stop_timeout_seconds)
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()


async def _kill_if_stopped(process: asyncio.subprocess.Process) -> None:
    """A stopped process keeps its locks and its share of a port's connections.

    Polls are counted, not seconds, so that a pause of the whole node kills nothing.
    """
    with contextlib.suppress(ChildProcessError, ProcessLookupError):
        poll_count = 0
        while poll_count <= _MAX_STOPPED_POLL_COUNT:
            await asyncio.sleep(_STOPPED_POLL_SECONDS)
            stop = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)
            poll_count = 0 if stop is None else poll_count + 1
        logger.warning("killing process %d, which a signal has stopped", process.pid)
        process.kill()


async def run_child(name: str, command: Sequence[str]) -> NoReturn:
    """Run `command` and restart it whenever it exits, until cancelled."""
    backoff = RestartBackoff()
    while True:
        async with start_process(command, CHILD_STOP_TIMEOUT_SECONDS) as process:
            exit_code = await process.wait()
        await backoff.wait_before_restart()
        logger.warning("restarting %s, which exited with exit_code=%d", name, exit_code)
