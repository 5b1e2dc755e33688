"""A replica's etcd member and its children, in one generation or in none.

Invariant: etcd starts only on an empty directory, and at most once for each member ID, so it never
forgets a vote or an entry. Only children that were started in a generation acknowledge its entries.
"""

import asyncio
import contextlib
import logging
import os
import shutil
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NoReturn

from secagg.cluster.corrupt_directories import rename_if_corrupt
from secagg.cluster.disk_evidence import DiskEvidence
from secagg.cluster.election import ElectingGateway
from secagg.cluster.etcd_process import (
    NO_SPACE_FAILURE,
    EtcdProcess,
    build_etcd_command,
    start_etcd,
)
from secagg.cluster.eviction import EVICTION_POLL_SECONDS, Eviction
from secagg.cluster.maintenance import COMPACTION_INTERVAL_SECONDS, Compaction
from secagg.cluster.membership import format_cluster_flags
from secagg.cluster.processes import ChildGroup
from secagg.cluster.reports import ReportExchange
from secagg.cluster.restart_causes import Restart, RestartCauses
from secagg.cluster.status import NO_VOTE_REASON, StatusWriter, SupervisorState
from secagg.cluster.switch import TaskSwitch
from secagg.concurrency import (
    get_monotonic_time,
    repeat_forever,
    retry_until_available,
    run_in_thread_to_completion,
    run_until_first_raises,
    run_until_first_returns,
    sleep_aligned,
    wait_until_cancelled,
)
from secagg.configuration import NodeDirectory
from secagg.errors import ProtocolError, UnavailableError
from secagg.storage.etcd_store import EtcdStore
from secagg.storage.ledger.acknowledged_entry import DESCRIPTOR_VARIABLE
from secagg.storage.ledger.core_interface import (
    START_ENTRY_VARIABLE,
    STORE_DAMAGE_EXIT_CODE,
    TAIL_KEY,
)
from secagg.storage.ledger.entry import EntryHeader, decode_entry
from secagg.storage.store import StoreDamageError

logger = logging.getLogger(__name__)

_START_POLL_SECONDS = 0.03
_REPORT_INTERVAL_SECONDS = 0.5
_DIRECTORY_POLL_SECONDS = _VOTER_POLL_SECONDS = 1.0
_VOTER_TIMEOUT_SECONDS = 2.0
_FIRST_VOTE_POLL_SECONDS = 0.25
_BOOTSTRAP_STAGGER_SECONDS = 0.1
"""A new etcd member queries its peers before it answers them, with a timeout of 1 s each."""
_REPEATED_DAMAGE_SECONDS = 60.0
_READ_ONLY = ""


@dataclass(frozen=True, eq=False)
class Launch:
    """One start of etcd."""

    start: EntryHeader
    peer_urls: Mapping[str, str]
    """Of all members of the etcd cluster, by name."""
    is_new_cluster: bool


class ReplicaRuntime:
    """Starts and stops a replica's etcd member, core and workers.

    `enter_generation` and `leave_generation` select what runs, and need `run_forever` to be
    running. Outside a generation, the children can only serve reads.
    """

    def __init__(
        self,
        directory: NodeDirectory,
        gateway: ElectingGateway,
        exchange: ReportExchange,
        evidence: DiskEvidence,
        children: ChildGroup,
        status: StatusWriter,
    ) -> None:
        self._directory = directory
        self._gateway = gateway
        self._exchange = exchange
        self._evidence = evidence
        self._child_group = children
        children.descriptors.append(evidence.acknowledged_entry.descriptor)
        self._status = status
        self._path = directory.data_directory / "consensus"
        self._etcd_directory = self._path / "etcd.temporary"
        self._restart_causes = RestartCauses(directory, gateway, exchange, self._path)
        self._eviction = Eviction(directory, gateway, exchange)
        self._children: TaskSwitch[str] = TaskSwitch(self._run_children)
        """Its value is the name of the start entry, or `_READ_ONLY`."""
        self.etcd: TaskSwitch[Launch] = TaskSwitch(self._run_member)
        self._damage_time = -_REPEATED_DAMAGE_SECONDS
        self._is_launch_pending = False
        """Whether the last new cluster of this replica has had no leader yet."""
        self.last_restart = Restart("")
        """Why etcd last stopped by itself, until it has served again."""

    async def run_forever(self) -> NoReturn:
        await run_until_first_raises(self._children.run_forever(), self.etcd.run_forever())

    def is_in_generation(self, start: EntryHeader) -> bool:
        return self._children.requested == str(start.id)

    def enter_generation(self, launch: Launch) -> None:
        """Children of the same generation keep running. They need no etcd to acknowledge.

        After a failed launch, the children serve reads until the new cluster has a leader.
        Otherwise a series of failing rebuilds would keep restarting them.
        """
        self._evidence.enter_generation(launch.start)
        if launch.is_new_cluster and self._is_launch_pending:
            self.update_read_only_children()
        else:
            self._children.request_task(str(launch.start.id))
        self._is_launch_pending = launch.is_new_cluster
        self.etcd.request_task(launch)
        self._exchange.start, self._exchange.voter_names = launch.start, launch.start.members
        state = SupervisorState.STARTING if launch.is_new_cluster else SupervisorState.REJOINING
        self._status.set_status(state, self.last_restart.reason or "catching up with the quorum")

    def _confirm_launch(self, start: EntryHeader) -> None:
        if self._is_launch_pending and self._exchange.start == start:
            self._is_launch_pending = False
            self._children.request_task(str(start.id))

    async def leave_generation(self) -> None:
        """Return once no process can acknowledge an entry or write to the ledger."""
        self.etcd.request_task(None)
        self._exchange.start, self._exchange.is_joining = None, False
        if self._children.requested != _READ_ONLY:
            self._children.request_task(None)
        await self._children.wait_until_stopped(ignored=_READ_ONLY)
        await self.etcd.wait_until_stopped()

    def update_read_only_children(self) -> None:
        """Outside a generation, serve the ledger, unless a recovery may have discarded its end."""
        if self._children.requested in (None, _READ_ONLY):
            is_superseded = self._exchange.is_ledger_superseded()
            self._children.request_task(None if is_superseded else _READ_ONLY)

    async def _run_children(self, start_name: str) -> None:
        descriptor = str(self._evidence.acknowledged_entry.descriptor)
        await self._child_group.run(
            {START_ENTRY_VARIABLE: start_name, DESCRIPTOR_VARIABLE: descriptor}
        )

    async def _run_member(self, launch: Launch) -> None:
        try:
            restart = await self._run_etcd(launch)
        except (UnavailableError, OSError) as error:
            restart = Restart(f"etcd cannot start: {error}")
        finally:
            self._exchange.start, self._exchange.is_joining = None, False
            self._exchange.has_leader = self._exchange.is_restart_planned = False
            await self._delete_etcd_directory()
        logger.warning("the etcd member stopped: %s", restart.reason)
        self.last_restart = restart
        self._status.set_status(SupervisorState.WAITING, restart.reason)

    async def _delete_etcd_directory(self) -> None:
        await run_in_thread_to_completion(
            lambda: shutil.rmtree(self._etcd_directory, ignore_errors=True)
        )

    async def _run_etcd(self, launch: Launch) -> Restart:
        await self._delete_etcd_directory()
        rename_if_corrupt(self._path)
        rename_if_corrupt(self._etcd_directory, is_recursive=True)
        self._etcd_directory.mkdir(mode=0o700, parents=True)  # It fails if any file has remained.
        with contextlib.suppress(OSError):  # The files of a full disk still count as a copy.
            await run_in_thread_to_completion(self._evidence.adopt_files)
        descriptor = os.open(self._etcd_directory, os.O_RDONLY)  # It keeps the inode from reuse.
        try:
            return await run_until_first_returns(
                self._run_etcd_process(launch), self._wait_for_replaced_directory(descriptor)
            )
        finally:
            if self._is_directory_replaced(descriptor):
                self._children.request_task(None)  # The core's view of the ledger is wrong.
            os.close(descriptor)

    def _is_directory_replaced(self, descriptor: int) -> bool:
        try:
            return not os.path.samestat(os.fstat(descriptor), self._etcd_directory.stat())
        except OSError as error:  # Any other failure says nothing about the files.
            return isinstance(error, FileNotFoundError)

    async def _wait_for_replaced_directory(self, descriptor: int) -> Restart:
        while not await asyncio.to_thread(self._is_directory_replaced, descriptor):
            await sleep_aligned(_DIRECTORY_POLL_SECONDS)
        return Restart("the data directory was changed by another program")

    async def _run_etcd_process(self, launch: Launch) -> Restart:
        flags = [
            *format_cluster_flags(launch.peer_urls, is_new_cluster=launch.is_new_cluster),
            f"--initial-cluster-token={launch.start.id.digest.hex()}",
            *await self._restart_causes.revocation_list.prepare_flags(),
        ]
        if launch.is_new_cluster:
            index = sorted(launch.peer_urls).index(self._directory.config.name)
            await asyncio.sleep(index * _BOOTSTRAP_STAGGER_SECONDS)
        command = build_etcd_command(self._directory, self._etcd_directory, flags)
        async with start_etcd(command, self._path / "etcd.log") as process:
            return await run_until_first_returns(
                self._wait_for_exit(process),
                self._wait_for_store_damage(),
                self._wait_for_other_generation(launch.start),
                self._restart_causes.wait_for_any(),
                self._serve_forever(launch.start),
                self._follow_voters(launch.start),
                self._finish_launch(launch),
            )

    async def _wait_for_exit(self, process: EtcdProcess) -> Restart:
        if (exit_code := await process.wait_for_exit()) == 0:  # A signal gives another code.
            return Restart("its peers have removed it")
        cause = process.find_environment_failure() or f"see {self._path / 'etcd.log'}"
        if cause == NO_SPACE_FAILURE:  # A start entry needs far less space than etcd's log.
            self._exchange.record_store_failure()
        return Restart(f"etcd exited with exit_code={exit_code} ({cause})")

    async def _wait_for_store_damage(self) -> Restart:
        await self._child_group.wait_for_exit(STORE_DAMAGE_EXIT_CODE)
        # A join copies the record from etcd's leader, which may be the damaged member.
        is_repeated = get_monotonic_time() < self._damage_time + _REPEATED_DAMAGE_SECONDS
        self._damage_time = get_monotonic_time()
        return Restart("the core has found its record damaged", needs_rebuild=is_repeated)

    async def _wait_for_other_generation(self, start: EntryHeader) -> Restart:
        """This also keeps the peers' reports current."""
        while True:
            reports = await self._exchange.collect_reports()
            if any(item.has_leader and item.start == start for item in reports.values()):
                self._confirm_launch(start)
            forecast = self._exchange.find_joinable_generation() or start
            if self._exchange.find_running_generation() not in (start, None) or (
                forecast.position > start.position
            ):
                self._children.request_task(None)
                return Restart("the other replicas have started another generation")
            await self._exchange.wait_for_next_poll(_REPORT_INTERVAL_SECONDS)

    async def _finish_launch(self, launch: Launch) -> NoReturn:
        name = self._directory.config.name
        if self._exchange.is_joining:
            await self._gateway.wait_for_peer_port(name)
            self._exchange.is_joining = False
        elif launch.is_new_cluster and name == min(launch.peer_urls):
            await self._gateway.start_first_election(launch.peer_urls.keys())
        await wait_until_cancelled()

    async def _read_tail(self, start: EntryHeader) -> None:
        """A linearizable read returns once the member has caught up. The core reports damage."""
        with contextlib.suppress(StoreDamageError, ProtocolError):
            record = await EtcdStore(self._gateway).get(TAIL_KEY)
            tail = decode_entry(record.value) if record else None
            self._evidence.record_tail(start, tail.id if tail else None)
            self._exchange.voter_names = tail.voters if tail else start.members

    async def _follow_voters(self, start: EntryHeader) -> NoReturn:
        """A member keeps its leader while small heartbeats arrive, even if no entry does."""
        while True:
            await self._exchange.wait_for_next_poll(_REPORT_INTERVAL_SECONDS)
            if self._exchange.has_leader and self._exchange.has_absent_replica():
                try:
                    async with asyncio.timeout(_VOTER_TIMEOUT_SECONDS):
                        await self._read_tail(start)
                except (UnavailableError, TimeoutError):  # Such a member cannot commit either.
                    self._exchange.voter_names = ()
                await sleep_aligned(_VOTER_POLL_SECONDS)

    async def _report_first_vote(self, start: EntryHeader) -> NoReturn:
        """An operator may stop the next replica as soon as this one is serving."""
        while self._directory.config.name not in self._exchange.voter_names:
            self._status.set_status(SupervisorState.REJOINING, NO_VOTE_REASON)
            await asyncio.sleep(_FIRST_VOTE_POLL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._read_tail(start)
        self._status.set_status(SupervisorState.SERVING)
        await wait_until_cancelled()

    async def _serve_forever(self, start: EntryHeader) -> NoReturn:
        await retry_until_available(self._gateway.get_status, _START_POLL_SECONDS)
        await retry_until_available(lambda: self._read_tail(start), _START_POLL_SECONDS)
        self._exchange.has_leader = True
        self._confirm_launch(start)
        self.last_restart = Restart("")
        await run_until_first_raises(
            self._report_first_vote(start),
            repeat_forever(self._eviction.remove_revoked_members, EVICTION_POLL_SECONDS),
            repeat_forever(Compaction(self._gateway).run_step, COMPACTION_INTERVAL_SECONDS),
        )
