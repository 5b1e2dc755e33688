"""The leader's write order: commit an entry to the store, replicate it, and then release it.

The store orders the entries, so no ledger ever holds an uncommitted one. The release comes last,
so whatever a client has seen is on a majority of disks, even if every etcd directory is lost.

A replica that the leader does not reach gets the entries through another one, and stays a member.
Otherwise a leader whose own network is failing would remove it, and become indispensable.
"""

import asyncio
import logging
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NoReturn

from secagg.concurrency import Notifier, run_until_first_raises
from secagg.configuration import NodeAddress
from secagg.coordinator.ledger.members import (
    ReplicaProgress,
    complete_member_change,
    select_members,
)
from secagg.coordinator.ledger.messages import RelayRequest, TailReceipt, request_receipt
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.routes import accept_offer
from secagg.coordinator.ledger.tail import SupersededError, Tail, commit_tail
from secagg.coordinator.peers import Peers
from secagg.errors import SecaggError, UnavailableError
from secagg.logs import warn_once
from secagg.storage.ledger.entry import Entry, EntryId, create_successor
from secagg.storage.store import Store

logger = logging.getLogger(__name__)

_HEARTBEAT_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.1
_TICK_SECONDS = 0.25
_RELAY_DELAY_SECONDS = 0.5
"""How long a direct offer may take before a relay starts. That ends within `MAX_LAG_SECONDS`."""
_RELEASE_TIMEOUT_SECONDS = 15.0
"""The leader then steps down, because another replica may reach the members that it does not."""
_STORE_TIMEOUT_SECONDS = 60.0
"""The same while only disks delay the entry. A successor's claim would wait for those too."""


@dataclass
class _Routes:
    """The state of the two routes to one replica."""

    received_id: EntryId | None = None
    """The newest entry that the replica has, according to its last receipt."""
    needs_relay: bool = False
    """Whether the last direct offer is late or has failed."""
    has_direct_failed: bool = False
    has_relay_failed: bool = False
    relay_failure_count: int = 0


class LedgerWriter:
    """Appends the leader's entries to the ledger, and changes the ledger's members.

    One object lasts for one term of one leader, which calls `complete_tail` before its first
    `commit_entry`. Both make progress only during `run`.
    """

    def __init__(self, ledger: LedgerReplica, store: Store, peers: Peers, tail: Tail) -> None:
        self.ledger = ledger
        self._store = store
        self._peers = peers
        self._tail = tail
        self._released_id: EntryId | None = None
        self._progress = {replica.name: ReplicaProgress() for replica in peers.config.replicas}
        self._routes = {name: _Routes() for name in self._progress}
        self._unreleased_seconds = 0.0
        self._has_committed = False
        """Only a writer whose first commit has succeeded is the leader."""
        self._commit_lock = asyncio.Lock()
        self._changed = Notifier()
        if tail.entry.header.has_records:  # The previous leader's last entry may hold a version.
            self._record_version()

    @property
    def members(self) -> tuple[str, ...]:
        return self._tail.entry.members

    @property
    def voters(self) -> tuple[str, ...]:
        return self._tail.entry.voters

    async def complete_tail(self) -> None:
        """Replicate and release the tail, which the previous leader may have left unfinished.

        A start entry needs neither: its generation began only after every member had stored it.
        """
        entry = self._tail.entry
        if entry.header.is_start or entry.id == self._released_id:
            return
        self.ledger.offer_entry(entry)
        await self._changed.wait_until(lambda: self._has_majority(entry))
        self._released_id = entry.id
        self._unreleased_seconds = 0.0
        self.ledger.release_entry(entry.id)
        self._changed.notify()

    def _has_majority(self, entry: Entry) -> bool:
        return len(entry.voters) - len(self._list_awaited(entry)) >= self._peers.majority_size

    def _is_majority_storing(self, entry: Entry) -> bool:
        """Whether a majority of the voters has received `entry`, and still answers."""
        names = (name for name in entry.voters if name in self._progress)
        count = sum(
            self._routes[name].received_id == entry.id and not self._progress[name].has_failed
            for name in names
        )
        return count >= self._peers.majority_size

    def _list_awaited(self, entry: Entry) -> list[str]:
        return [
            name
            for name in entry.voters
            if name not in self._progress or self._progress[name].stored_offset != entry.offset
        ]

    async def commit_entry(
        self,
        state: bytes | None,
        records: Mapping[str, bytes] | None = None,
        deleted_keys: Iterable[str] = (),
        *,
        has_version: bool = False,
        job: str | None = None,
    ) -> None:
        """Return once the entry is released. `state` and `job` default to those of the tail."""
        async with self._commit_lock:
            await self.complete_tail()
            if has_version:
                await self._update_members(is_publishing=True)
            tail = self._tail.entry
            await self._append(
                create_successor(tail, state or tail.state, records, deleted_keys, job=job)
            )
            if has_version:
                self._record_version()

    def _record_version(self) -> None:
        for progress in self._progress.values():
            progress.record_version(self._tail.entry.offset)

    async def _append(self, entry: Entry) -> None:
        self._tail = await commit_tail(self._store, self._tail.revision, entry)
        self._has_committed = True
        self._changed.notify()
        await self.complete_tail()

    def _select_members(self, is_publishing: bool) -> tuple[str, ...]:
        tail = self._tail.entry
        if tail.members != tail.voters:
            return complete_member_change(tail.members, tail.voters, self._progress)
        return select_members(tail.members, self._progress, is_publishing=is_publishing)

    def _needs_member_entry(self, *, is_publishing: bool = False) -> bool:
        """A change takes two entries, and the second follows at once.

        Otherwise the next leader, or a rebuild, of an idle cluster would need every earlier member.
        """
        return not self._select_members(is_publishing) == self.members == self._tail.entry.voters

    async def _update_members(self, *, is_publishing: bool = False) -> None:
        while self._needs_member_entry(is_publishing=is_publishing):
            tail = self._tail.entry
            members = self._select_members(is_publishing)
            await self._append(create_successor(tail, tail.state, members=members))
            if self.members != tail.members:
                logger.info("the ledger's members are now %s", ", ".join(self.members))

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._count_time(),
            self._update_members_forever(),
            *(
                self._send_offers(replica, is_relayed=is_relayed)
                for replica in self._peers.config.replicas
                for is_relayed in (False, True)
                if not (is_relayed and replica.name == self._peers.config.name)
            ),
        )

    async def _count_time(self) -> NoReturn:
        """Time counts in ticks, so that a stall of this process makes no replica look absent."""
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            for progress in self._progress.values():
                progress.advance_time(_TICK_SECONDS)
            if (entry := self._tail.entry).id != self._released_id:
                self._unreleased_seconds += _TICK_SECONDS
            is_storing = self._is_majority_storing(entry)
            timeout_seconds = _STORE_TIMEOUT_SECONDS if is_storing else _RELEASE_TIMEOUT_SECONDS
            if self._unreleased_seconds > timeout_seconds:
                message = (
                    f"the ledger needs {self._peers.majority_size} of the members "
                    f"{', '.join(entry.voters)}, but has no acknowledgement from "
                    f"{', '.join(self._list_awaited(entry))}"
                )
                warn_once(logger, message)
                raise UnavailableError(message)
            self._changed.notify()

    async def _update_members_forever(self) -> NoReturn:
        while True:
            await self._changed.wait_until(
                lambda: self._has_committed and self._needs_member_entry()
            )
            async with self._commit_lock:
                await self.complete_tail()
                await self._update_members()

    async def _send_offers(self, replica: NodeAddress, *, is_relayed: bool) -> NoReturn:
        """Each replica has its own tasks, so that a slow one skips entries and delays no other."""
        progress, routes = self._progress[replica.name], self._routes[replica.name]
        send_offer = self._relay_offer if is_relayed else self._send_offer
        await self._changed.wait_until(lambda: not self._tail.entry.header.is_start)

        def has_news() -> bool:
            """Only readers of records wait for a release. A heartbeat announces any other."""
            is_released = self._released_id != released_id
            return self._tail.entry is not entry or (is_released and entry.header.has_records)

        while True:
            await self._changed.wait_until(lambda: routes.needs_relay or not is_relayed)
            entry, released_id = self._tail.entry, self._released_id
            includes_tail = routes.received_id != entry.id
            try:
                receipt = await send_offer(replica, entry, released_id)
                if receipt.is_unreachable:
                    progress.is_lag_confirmed = routes.needs_relay  # A direct receipt is newer.
                    raise UnavailableError(f"the relay does not reach {replica.name} either")
            except SecaggError as error:
                logger.debug("cannot send the ledger's tail: %s", error)
                self._record_failure(replica.name, is_relayed)
                await asyncio.sleep(_RELAY_DELAY_SECONDS if is_relayed else _RETRY_INTERVAL_SECONDS)
                continue
            progress.has_failed = routes.has_relay_failed = False
            routes.received_id = received_id = receipt.newest_id
            if not self._is_own_successor(received_id, entry):
                progress.is_lag_confirmed = receipt.stored_id != entry.id
            if receipt.stored_id == entry.id:
                progress.record_acknowledgement(max(entry.offset, progress.stored_offset))
                self._changed.notify()
                await self._changed.wait_until(has_news, _HEARTBEAT_SECONDS)
            elif received_id == entry.id:
                # A replica that needs longer for an entry than a receipt waits still advances.
                if receipt.stored_id and receipt.stored_id.offset > progress.stored_offset >= 0:
                    progress.record_acknowledgement(receipt.stored_id.offset)
            elif not self._is_own_successor(received_id, entry):
                progress.stored_offset = -1
                if includes_tail:
                    self._raise_if_superseded(replica, received_id)
                    await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    def _is_own_successor(self, entry_id: EntryId | None, entry: Entry) -> bool:
        """The other route may have delivered a later entry first."""
        return entry_id is not None and entry.id < entry_id <= self._tail.entry.id

    def _record_failure(self, name: str, is_relayed: bool) -> None:
        routes = self._routes[name]
        if is_relayed:
            routes.has_relay_failed = True
            routes.relay_failure_count += 1
        else:
            routes.has_direct_failed = routes.needs_relay = True
            self._changed.notify()
        if is_leader := name == self._peers.config.name:
            self._progress[name].is_lag_confirmed = True
        if routes.has_direct_failed and (routes.has_relay_failed or is_leader):
            self._progress[name].has_failed = True
            self._progress[name].stored_offset = -1
            routes.received_id = None

    def _raise_if_superseded(self, replica: NodeAddress, received_id: EntryId | None) -> None:
        """A candidate may have read this writer's own commit before its reply has arrived."""
        max_offset = self._tail.entry.offset + self._commit_lock.locked()
        if received_id and received_id.offset > max_offset:
            raise SupersededError(f"{replica.name} has the later ledger entry {received_id}")

    async def _send_offer(
        self, replica: NodeAddress, entry: Entry, released_id: EntryId | None
    ) -> TailReceipt:
        routes = self._routes[replica.name]
        offer = self.ledger.create_offer(entry, routes.received_id, released_id)
        if replica.name == self._peers.config.name:
            receipt = await accept_offer(self.ledger, offer)
        else:
            timer = asyncio.get_running_loop().call_later(
                _RELAY_DELAY_SECONDS, self._start_relay, replica.name
            )
            try:
                receipt = await request_receipt(self._peers, replica, offer)
            finally:
                timer.cancel()
        routes.needs_relay = routes.has_direct_failed = routes.has_relay_failed = False
        return receipt

    def _start_relay(self, name: str) -> None:
        """For a late offer. A refused one is no sign of a lossy link, but of a restart."""
        if not self._routes[name].needs_relay:
            self._routes[name].needs_relay = True
            self._progress[name].record_lateness()
            self._changed.notify()

    async def _relay_offer(
        self, replica: NodeAddress, entry: Entry, released_id: EntryId | None
    ) -> TailReceipt:
        """The other replicas take turns, for as long as their relays fail."""
        routes = self._routes[replica.name]
        relays = [
            item
            for item in self._peers.config.replicas
            if item.name not in (replica.name, self._peers.config.name)
            and not self._routes[item.name].needs_relay
        ]
        if not relays:
            raise UnavailableError(f"no replica can relay an offer to {replica.name}")
        request = RelayRequest(
            target_name=replica.name,
            tail_id=entry.id,
            released_id=released_id,
            received_id=routes.received_id,
        )
        relay = relays[routes.relay_failure_count % len(relays)]
        return await request_receipt(self._peers, relay, request)
