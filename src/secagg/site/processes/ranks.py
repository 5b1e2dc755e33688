"""Data-parallel ranks that a trainer starts by repeating its own command, as Lightning does.

Such a framework expects every rank to run the same program. So a further rank does not start a
second site: it connects to the agent of its parent, rank 0, and gets each of that process's calls.
Only the result of rank 0 is used.

A call begins only after every rank has answered the previous one. A rank that still waits in a
collective operation would otherwise complete it with the next call of rank 0, on another model.
"""

import asyncio
import contextlib
import functools
import logging
import os
import socket
import struct
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import NoReturn

import psutil

from secagg.concurrency import (
    Notifier,
    accept_connection,
    get_monotonic_time,
    run_in_thread_to_completion,
    run_until_first_returns,
    wait_until_cancelled,
)
from secagg.errors import SecaggError
from secagg.site.processes.channel import Call, Channel, Failed, Packet
from secagg.site.processes.lifetime import STOP_TIMEOUT_SECONDS
from secagg.site.processes.shared_memory import create_file, map_file

logger = logging.getLogger(__name__)

_CREDENTIALS = struct.Struct("iII")
BUSY_RANKS_ATTRIBUTE = "busy_rank_ids"
"""Of a log record. `Site.run` passes the last value to its next agent, since ranks outlive one."""
_MAX_RUN_MARKER_COUNT = 16
_is_further_rank = False
_run_counts: Counter[Path] = Counter()
_run_markers: list[socket.socket] = []


def _get_address(site_directory: Path, trainer_process_id: int) -> str:
    status = site_directory.stat()
    return f"\0secagg-ranks-{status.st_dev}-{status.st_ino}-{trainer_process_id}"


def _read_credentials(sock: socket.socket) -> tuple[int, ...]:
    """Return the peer's process, user and group IDs."""
    return _CREDENTIALS.unpack(
        sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    )


def _is_same_user(sock: socket.socket) -> bool:
    """An abstract socket has no file permissions."""
    return _read_credentials(sock)[1] == os.geteuid()


def _is_running(process_id: int) -> bool:
    try:
        return psutil.Process(process_id).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def connect_as_rank(site_directory: Path) -> Channel | None:
    """Return None unless this process is a further rank of the site's trainer.

    A rank may reach `Site.run` before rank 0 does, so it waits for the agent while rank 0 lives.
    """
    global _is_further_rank
    if "LOCAL_RANK" not in os.environ:
        return None
    parent_id = os.getppid()
    while os.getppid() == parent_id:
        sock = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        if sock.connect_ex(_get_address(site_directory, parent_id)) == 0 and _is_same_user(sock):
            _is_further_rank = True
            _run_counts[site_directory] += 1
            return Channel(sock)
        sock.close()
        if not _is_first_rank(parent_id):
            if not _is_further_rank:
                return None
            break
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            if probe.connect_ex(_get_marker_address(site_directory, parent_id)) == 0:
                _run_counts[site_directory] += 1
                channel, peer_socket = Channel.create_pair()
                peer_socket.close()  # The run has ended, so this channel has no call.
                return channel
        time.sleep(0.05)
    raise SecaggError(f"rank 0 of LOCAL_RANK={os.environ['LOCAL_RANK']} has exited")


def _is_first_rank(process_id: int) -> bool:
    """A launcher may also set LOCAL_RANK, for a process that is a site of its own."""
    try:
        own_arguments, arguments = (  # A framework may make paths absolute.
            [os.path.basename(item) for item in process.cmdline()[1:] if item != "-u"]
            for process in (psutil.Process(), psutil.Process(process_id))
        )
    except psutil.Error:
        return False
    return os.environ["LOCAL_RANK"] != "0" and own_arguments == arguments


def mark_run_finished(site_directory: Path) -> None:
    """Bind an address, by which a rank that reaches this `Site.run` later knows not to wait."""
    _run_markers.append(marker := socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    with contextlib.suppress(OSError):
        marker.bind(_get_marker_address(site_directory, os.getpid()))
    _run_counts[site_directory] += 1
    if len(_run_markers) > _MAX_RUN_MARKER_COUNT:
        _run_markers.pop(0).close()


def _get_marker_address(site_directory: Path, process_id: int) -> str:
    return f"{_get_address(site_directory, process_id)}-{_run_counts[site_directory]}"


def is_further_rank() -> bool:
    return _is_further_rank


def _send_copy(channel: Channel, call: Call, model_data: memoryview) -> None:
    with create_file(model_data) as descriptor:
        channel.send_call(call, descriptor)


class RankServer:
    """Lets the further ranks of a data-parallel trainer take part in each call of rank 0.

    The agent runs `serve_ranks` for one trainer process, and sends each call through `run_call`.
    """

    def __init__(self, site_directory: Path, busy_rank_ids: Iterable[int] = ()) -> None:
        self._site_directory = site_directory
        self._call: tuple[Call, memoryview] | None = None
        self._call_count = 0
        self._answer_deadline: float | None = None
        self._busy_ranks = set(busy_rank_ids)
        """The process IDs of the ranks that have not answered their call."""
        if self._busy_ranks:
            self._answer_deadline = get_monotonic_time() + STOP_TIMEOUT_SECONDS
        self._sent_counts: dict[int, int] = {}
        """The value of `_call_count` for the last call that each rank got."""
        self.has_rank_raised = False
        """Whether the trainer has raised an exception in a further rank."""
        self._changed = Notifier()

    @property
    def has_busy_rank(self) -> bool:
        return bool(self._busy_ranks)

    async def wait_for_previous_call(self) -> bool:
        """Return False if a rank stays in a call that rank 0 left with a failure."""
        for process_id in list(self._busy_ranks):
            if not _is_running(process_id):  # Its forked workers may keep its socket open.
                self._record_exit(process_id)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._answer_deadline):
                await self._changed.wait_until(lambda: not self._busy_ranks)
        return not self._busy_ranks

    async def run_call(
        self,
        call: Call,
        descriptor: int,
        channel: Channel,
        receive_answer: Callable[[], Awaitable[Packet]],
    ) -> Packet:
        """Send `call` to every rank. `channel` and `receive_answer` are those of rank 0."""
        self._answer_deadline = None
        self._call = (call, map_file(descriptor))
        self._call_count += 1
        self._changed.notify()
        try:
            # Rank 0 overwrites the file with its result.
            await self._changed.wait_until(
                lambda: set(self._sent_counts.values()) <= {self._call_count}
            )
            channel.send_call(call, descriptor)
            packet = await receive_answer()
        finally:
            self._call = None
        if isinstance(packet.message, Failed):
            self._answer_deadline = get_monotonic_time() + STOP_TIMEOUT_SECONDS
        return packet

    async def serve_ranks(self, trainer_process_id: int) -> NoReturn:
        """A cancellation disconnects the ranks, which then exit."""
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            try:
                listener.bind(_get_address(self._site_directory, trainer_process_id))
            except OSError as error:
                logger.warning("the trainer cannot start data-parallel ranks: %s", error)
                await wait_until_cancelled()
            listener.listen()
            listener.setblocking(False)
            async with asyncio.TaskGroup() as tasks:
                with listener:  # It closes first, so that no rank connects to this agent again.
                    while True:
                        sock, _ = await accept_connection(listener)
                        tasks.create_task(self._serve_rank(sock))
        raise AssertionError("a task group suppresses no exception")

    async def _serve_rank(self, sock: socket.socket) -> None:
        """Each message of a rank, `Ready` or a result, asks for the next call."""
        channel, served_count = Channel(sock), 0
        process_id = _read_credentials(sock)[0]
        with sock, contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(self._sent_counts.pop, process_id, None)
            while _is_same_user(sock) and (packet := await channel.receive_async()):
                self._set_busy(process_id, False)
                if isinstance(packet.message, Failed) and packet.message.traceback:
                    logger.error("a further rank failed: %s", packet.message.description)
                    self.has_rank_raised = True
                del packet  # It may hold a trained model.
                self._sent_counts[process_id] = served_count
                if (call := await self._wait_for_next_call(channel, served_count)) is None:
                    break
                served_count = self._call_count
                self._set_busy(process_id, True)
                await run_in_thread_to_completion(functools.partial(_send_copy, channel, *call))
                self._sent_counts[process_id] = served_count
                self._changed.notify()
                del call  # It holds the base.
        self._record_exit(process_id)  # Not after a cancellation, which ends only the agent.

    def _record_exit(self, process_id: int) -> None:
        if process_id in self._busy_ranks:
            logger.error("a further rank has exited during a call")
        self._sent_counts.pop(process_id, None)
        self._set_busy(process_id, False)

    async def _wait_for_next_call(
        self, channel: Channel, served_count: int
    ) -> tuple[Call, memoryview] | None:
        """Return None if the rank exits. An idle rank sends nothing else."""

        async def wait_for_exit() -> bool:
            await channel.receive_async()
            return False

        def has_next_call() -> bool:
            return self._call is not None and self._call_count != served_count

        while not has_next_call():
            if not await run_until_first_returns(
                self._changed.wait_until(has_next_call), wait_for_exit()
            ):
                return None
        return self._call

    def _set_busy(self, process_id: int, is_busy: bool) -> None:
        (self._busy_ranks.add if is_busy else self._busy_ranks.discard)(process_id)
        process_ids = sorted(self._busy_ranks)
        logger.debug("ranks in a call: %s", process_ids, extra={BUSY_RANKS_ATTRIBUTE: process_ids})
        self._changed.notify()
