"""How a replica enters a generation: as a participant of a rebuild, or by joining a majority.

Invariant: the nonce exists only while the replica has been stopped since it created that nonce. So
once every participant has confirmed, there was an instant at which a majority was stopped with the
ledgers that it had offered. No earlier generation can release an entry or be joined after that.
"""

import asyncio
import logging
import random
import secrets
from collections.abc import Sequence

from secagg.cluster import rebuild_rules
from secagg.cluster.etcd_binary import read_etcd_version
from secagg.cluster.peer_messages import (
    ConfirmRequest,
    JoinRequest,
    LaunchRequest,
    Offer,
    RejectRequest,
)
from secagg.cluster.peers import CONNECTION_TIMEOUT_SECONDS, PeerClient
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.cluster.reports import ReportExchange
from secagg.cluster.runtime import Launch, ReplicaRuntime
from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    run_in_thread_to_completion,
    run_until_first_returns,
)
from secagg.configuration import NodeConfig
from secagg.errors import UnavailableError
from secagg.storage.ledger.chain import knows_recoveries, select_head
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId, decode_entry
from secagg.storage.ledger.index import MissingEntryError

logger = logging.getLogger(__name__)

_NONCE_BYTES = 16
_JOIN_TIMEOUT_SECONDS = 10.0
_MAX_YIELD_SECONDS = 15.0
"""How long a join waits for that of another replica, which may keep failing."""
_YIELD_POLL_SECONDS = 0.3


class Participant:
    """One replica's side of a rebuild, and of a join to a running majority.

    A rebuild's coordinator calls `create_offer`, `confirm_start` and `launch_generation` in this
    order on each replica. The offer stops the replica, so the ledger that it describes cannot grow.
    """

    def __init__(
        self,
        config: NodeConfig,
        disk: ReplicaDisk,
        peers: PeerClient,
        exchange: ReportExchange,
        runtime: ReplicaRuntime,
    ) -> None:
        self._config = config
        self._disk = disk
        self._peers = peers
        self._exchange = exchange
        self._runtime = runtime
        self._lock = asyncio.Lock()
        self._offer_requested = Notifier()
        self._nonce: bytes | None = None
        self._stored_start: EntryHeader | None = None
        """The start entry that this replica has confirmed as a member, until its launch."""

    @property
    def is_busy(self) -> bool:
        return self._lock.locked()

    @property
    def is_in_rebuild(self) -> bool:
        return self._nonce is not None or self._stored_start is not None or self.is_busy

    async def create_offer(self) -> Offer:
        self._offer_requested.notify()
        async with self._lock:
            self._stored_start = None
            await self._runtime.leave_generation()
            self._nonce = self._nonce or secrets.token_bytes(_NONCE_BYTES)
            summary = await self._exchange.create_summary(rereads_entries=True)
            return Offer(self._config.address, summary, self._nonce)

    async def confirm_start(self, request: ConfirmRequest) -> None:
        start = decode_entry(request.encoded_start)
        async with self._lock:
            if request.nonce != self._nonce:
                raise UnavailableError("it has run, or confirmed another rebuild, since its offer")
            self._nonce = None
            if self._config.name not in start.members:
                return
            try:
                await self._store_start(start, request)
            except (OSError, asyncio.CancelledError):  # A hung disk ends with a cancellation.
                self._exchange.record_store_failure()
                raise
            self._stored_start = start.header

    async def _store_start(self, start: Entry, request: ConfirmRequest) -> None:
        peers = self._peers.create_relayed_client(request.relay_names)
        reachable_names = {*self._exchange.reports, *request.relay_names}
        source_names = sorted(request.source_names, key=lambda name: name not in reachable_names)
        for entry_id in (start.previous, *start.header.state_entry_ids):
            await self._copy_chain(entry_id, peers, source_names)
        await self._write_entries([start])
        await run_in_thread_to_completion(lambda: self._disk.delete_repeated_starts(start.header))

    async def _write_entries(self, entries: Sequence[Entry]) -> None:
        await run_in_thread_to_completion(lambda: self._disk.write_entries(entries))

    async def _copy_chain(
        self, entry_id: EntryId | None, peers: PeerClient, source_names: Sequence[str]
    ) -> None:
        while entry_id := await asyncio.to_thread(self._disk.find_missing_entry, entry_id):
            await self._write_entries(await peers.fetch_chain_page(source_names, entry_id))

    async def launch_generation(self, request: LaunchRequest) -> None:
        async with self._lock:
            start, self._stored_start = self._stored_start, None
            if start is None or start.id != request.start_id:
                raise UnavailableError("it has left that rebuild")
            self._runtime.enter_generation(Launch(start, request.peer_urls, is_new_cluster=True))

    async def join_generation(self) -> None:
        """Join the majority that the last reports show, or raise `UnavailableError`.

        A rebuild ends the attempt, which may be waiting for a failing replica.
        """
        await run_until_first_returns(self._join_majority(), self._offer_requested.wait())

    async def _join_majority(self) -> None:
        exchange = self._exchange
        async with self._lock:
            if self._runtime.etcd.requested is not None:  # A launch has come first.
                return
            self._nonce = self._stored_start = None
            # Only reports that were requested after the nonce was discarded may admit the replica.
            start = await exchange.confirm_running_generation()
            names = [item.name for item in exchange.list_peer_reports() if item.start == start]
            if start is None or not names:
                raise UnavailableError("the running majority has ended")
            if not self._runtime.is_in_generation(start):
                await self._runtime.leave_generation()
                await self._leave_other_history(start, names)
                await self._catch_up(start, names)
            version = await asyncio.to_thread(read_etcd_version)
            try:
                await self._wait_for_other_joins()
                peer_urls = await self._peers.send_request(
                    random.choice(names),
                    JoinRequest(self._config.address, start.id, version),
                    dict[str, str],
                    _JOIN_TIMEOUT_SECONDS,
                )
            except BaseException:
                exchange.is_joining = False
                raise
            logger.info("joining generation %d", start.id.generation)
            self._runtime.enter_generation(Launch(start, peer_urls, is_new_cluster=False))

    async def _wait_for_other_joins(self) -> None:
        """A new etcd member queries its peers before it answers them, so two block each other."""
        exchange = self._exchange
        end_time = get_monotonic_time() + _MAX_YIELD_SECONDS
        while len(self._config.replicas) > exchange.majority_size + 1:
            exchange.is_joining = True
            await exchange.collect_reports()
            has_rival = any(report.is_joining for report in exchange.list_peer_reports())
            if not has_rival or get_monotonic_time() > end_time:
                return
            exchange.is_joining = False
            await asyncio.sleep(random.uniform(0.2, 1.8) * _YIELD_POLL_SECONDS)

    async def reject_own_recovery(self) -> None:
        """One replica of a serving majority suffices, because this one may not reach the others."""
        starts = {
            report.name: report.start
            for report in self._exchange.list_peer_reports()
            if report.has_leader and report.start
        }
        summary = await self._exchange.create_summary() if starts else LedgerSummary()
        for start in dict.fromkeys(starts.values()):
            recovery_ids = rebuild_rules.list_recoveries_to_reject(start, summary)
            if recovery_ids <= self._disk.rejected_ids:
                continue
            # All are asked at once, because the failure of one may end their majority.
            names = [name for name, item in starts.items() if item == start]
            if replies := await self._peers.request_all(
                names, RejectRequest(recovery_ids), type(None), CONNECTION_TIMEOUT_SECONDS
            ):
                logger.warning(
                    "the recovery on this disk is rejected: %s is in a serving majority",
                    min(replies),
                )
                await asyncio.to_thread(self._disk.add_rejections, recovery_ids)

    async def _leave_other_history(self, start: EntryHeader, names: list[str]) -> None:
        await run_in_thread_to_completion(self._disk.discard_corrupt_ledger)
        summary = await self._exchange.create_summary(rereads_entries=True)
        if conflict := rebuild_rules.find_join_conflict(start, summary):
            raise UnavailableError(conflict)
        if recovery_ids := rebuild_rules.list_recoveries_to_reject(start, summary):
            replies = await self._peers.request_all(
                names, RejectRequest(recovery_ids), type(None), CONNECTION_TIMEOUT_SECONDS
            )
            if len(replies) < self._exchange.majority_size:
                raise UnavailableError("no majority has recorded this disk's recovery as rejected")
        self._disk.token.delete_file()
        await run_in_thread_to_completion(lambda: self._disk.discard_foreign_entries(start))

    async def _catch_up(self, start: EntryHeader, names: Sequence[str]) -> None:
        """Copy every released entry, so that a replica that serves has an intact ledger."""
        summaries = await self._peers.fetch_summaries(names, self._exchange.summary_timeout_seconds)
        if len(summaries) < min(len(names), self._exchange.majority_size):
            raise UnavailableError("the running majority has not read its ledgers yet")
        head = select_head(
            header
            for summary in summaries.values()
            for header in summary.headers
            if header.position > start.position and knows_recoveries(start, header)
        )
        # A peer may have deleted a head without records by now, but keeps its chain.
        newest = head or start
        for entry_id in (newest.previous, *newest.state_entry_ids, head.id if head else None):
            try:
                # The first to answer is asked first.
                await self._copy_chain(entry_id, self._peers, list(summaries))
            except (
                MissingEntryError,
                OSError,
            ) as error:  # The core acknowledges only a whole chain.
                logger.info("the core will continue the copy of the ledger: %s", error)
