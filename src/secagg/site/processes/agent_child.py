"""The agent as a child of the user's process, which keeps the trainer."""

import contextlib
import os
import subprocess
import sys
import sysconfig
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from pathlib import Path
from typing import NoReturn

import msgspec

from secagg.errors import SecaggError
from secagg.site.options import SiteOptions
from secagg.site.processes.agent_messages import AgentFailure, AgentOptions, AgentOutput
from secagg.site.processes.channel import Channel
from secagg.site.processes.interruption import CallInterrupter
from secagg.site.processes.lifetime import STOP_TIMEOUT_SECONDS, describe_exit, get_python_command
from secagg.site.processes.ranks import BUSY_RANKS_ATTRIBUTE
from secagg.site.processes.trainer_host import serve_calls
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.site.training import Trainer

_busy_rank_ids: dict[Path, list[int]] = {}
"""By site directory: the ranks that its last agent left in a call."""


def _refuse_call(*_: object) -> NoReturn:
    raise SecaggError("this site has no trainer")


class AgentChild:
    """Runs the site's agent in a child process for `Site.run`, while this process trains.

    The constructor starts the agent, and `serve_calls` then runs the trainer for it. Once the agent
    has exited, `outcome` is set and a running call is interrupted.
    """

    def __init__(
        self,
        site_directory: Path,
        trainer: Trainer | None,
        proxy: str | None,
        until_version: int | None,
        job: str,
        function_commands: list[TrainerCommand],
        site_options: SiteOptions,
    ) -> None:
        self.outcome: Future[None] = Future()
        self.outcome.set_running_or_notify_cancel()
        self._trainer = _refuse_call if trainer is None else trainer
        self._interrupter = CallInterrupter()
        self._channel, self._child_socket = Channel.create_pair()
        self._process: subprocess.Popen[bytes] | None = None
        self._options = AgentOptions(
            site_directory=str(site_directory),
            job=None if trainer is None else job,
            function_commands=function_commands,
            site_options=site_options,
            proxy=proxy,
            until_version=until_version,
            trainer_process_id=os.getpid(),
            channel_descriptor=self._child_socket.fileno(),
            busy_rank_ids=_busy_rank_ids.setdefault(site_directory, []),
        )
        # The kernel kills the agent when its parent thread ends, so this thread starts it.
        self._monitor = threading.Thread(target=self._monitor_agent, name="secagg-log", daemon=True)
        self._monitor.start()

    def serve_calls(self, report_error: Callable[[BaseException], None] | None = None) -> None:
        """Call the trainer on this thread until the agent exits.

        An exception stops the agent. It is raised, or first passed to `report_error` instead.
        """
        with self._channel.socket:
            try:
                serve_calls(self._channel, self._trainer, self._interrupter)
            except BaseException as error:
                if report_error is None:
                    raise
                report_error(error)
            finally:
                # A process that the trainer forked also unwinds through here.
                if os.getpid() == self._options.trainer_process_id:
                    self.stop()

    def stop(self) -> None:
        """Return once the agent has exited, and so has released the site's directory."""
        self._channel.shut_down()
        self._monitor.join(STOP_TIMEOUT_SECONDS)
        while self._monitor.is_alive():
            if self._process is not None:
                self._process.kill()
            self._monitor.join(STOP_TIMEOUT_SECONDS)

    def _monitor_agent(self) -> None:
        try:
            self._run_agent()
        except Exception as error:
            self.outcome.set_exception(error)
        else:
            self.outcome.set_result(None)
        self._channel.shut_down()
        self._interrupter.interrupt_call()

    def _run_agent(self) -> None:
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(_list_package_directories()),
            "OPENBLAS_NUM_THREADS": "1",
        }
        read_descriptor, write_descriptor = os.pipe()
        with open(read_descriptor, "rb") as output:
            with self._child_socket, open(write_descriptor, "wb"):
                self._process = subprocess.Popen(
                    [
                        *get_python_command("secagg.site.processes.agent_main"),
                        str(write_descriptor),
                    ],
                    env=environment,
                    stdin=subprocess.PIPE,
                    pass_fds=[self._child_socket.fileno(), write_descriptor],
                )
            with self._process as process:
                assert process.stdin is not None
                with contextlib.suppress(BrokenPipeError), process.stdin:
                    process.stdin.write(msgspec.json.encode(self._options))
                failure = _forward_logs(output, self._options.busy_rank_ids)
        if failure is not None:
            raise failure.to_exception()
        if process.returncode != 0:
            raise SecaggError(f"the site's agent process {describe_exit(process.returncode)}")


def _list_package_directories() -> list[str]:
    """Return the standard library, and the entries of `sys.path` that hold installed packages.

    The other entries, such as the script's directory, hold the user's code.
    """
    project_directory = Path(__file__).parents[3]
    directories = [Path(entry).absolute() for entry in map(str, sys.path)]
    return [sysconfig.get_path("stdlib")] + [
        str(directory)
        for directory in directories
        if directory == project_directory or any(directory.glob("*.dist-info"))
    ]


def _forward_logs(lines: Iterable[bytes], busy_rank_ids: list[int]) -> AgentFailure | None:
    for line in lines:
        if not line.endswith(b"\n"):  # The agent was killed while it wrote.
            break
        output: AgentOutput = msgspec.json.decode(line, type=AgentOutput)
        if isinstance(output, AgentFailure):
            return output
        busy_rank_ids[:] = output.attributes.get(BUSY_RANKS_ATTRIBUTE, busy_rank_ids)
        output.emit()
    return None
