"""Child process groups and a temporary directory that cannot outlive their owner.

A reaper process in its own session reads process group IDs from a pipe. When the pipe closes,
which includes a SIGKILL of the owner, it kills those groups and removes the directory. The reaper
runs this file as a script, so the file imports only the standard library.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

# The child registers itself while it still holds the pipe open, so the owner cannot die between
# the start and the registration.
_REGISTER_AND_EXECUTE = 'echo "+$$" >&0 && exec "$@" </dev/null'
_REMOVAL_TIMEOUT_SECONDS = 30.0


def signal_group(group_id: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal_number)


class ProcessGroups:
    """`close` kills every started group and removes `temporary_directory`."""

    def __init__(self) -> None:
        self._processes: set[subprocess.Popen[bytes]] = set()
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="secagg-"))
        read_descriptor, self._pipe_descriptor = os.pipe()
        self._reaper = subprocess.Popen(
            [sys.executable, "-I", "-S", __file__, self.temporary_directory],
            stdin=read_descriptor,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
        os.close(read_descriptor)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start_process(
        self,
        arguments: Sequence[str | Path],
        log_path: Path,
        *,
        environment: Mapping[str, str] | None = None,
        inherited_descriptors: Sequence[int] = (),
        shares_session: bool = False,
    ) -> subprocess.Popen[bytes]:
        """Start a process in a new group. `environment` extends that of this process."""
        with log_path.open("ab") as log_file:
            process = subprocess.Popen(
                ["/bin/sh", "-c", _REGISTER_AND_EXECUTE, "sh", *arguments],
                stdin=self._pipe_descriptor,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **(environment or {})},
                pass_fds=inherited_descriptors,
                start_new_session=not shares_session,
                process_group=0 if shares_session else None,
            )
        self._processes.add(process)
        return process

    def kill_group(self, process: subprocess.Popen[bytes]) -> None:
        if process in self._processes:
            self._processes.discard(process)
            signal_group(process.pid, signal.SIGKILL)
            process.wait()
            os.write(self._pipe_descriptor, f"-{process.pid}\n".encode())

    def close(self) -> None:
        if self._reaper.returncode is None:
            for process in self._processes:
                signal_group(process.pid, signal.SIGKILL)
            for process in list(self._processes):
                self.kill_group(process)
            os.close(self._pipe_descriptor)
            self._reaper.wait()


def _run_reaper(directory: str) -> None:
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    group_ids: set[int] = set()
    for line in sys.stdin:
        (group_ids.add if line.startswith("+") else group_ids.discard)(int(line[1:]))
    for group_id in group_ids:
        signal_group(group_id, signal.SIGKILL)
    # A process inside a system call can still create a file after SIGKILL was sent.
    deadline = time.monotonic() + _REMOVAL_TIMEOUT_SECONDS
    while os.path.exists(directory) and time.monotonic() < deadline:
        time.sleep(0.05)
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    _run_reaper(sys.argv[1])
