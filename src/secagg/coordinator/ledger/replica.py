"""A core's copy of the ledger: it stores committed entries, and indexes the released ones."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence
from typing import NoReturn

from secagg.concurrency import Notifier, repeat_forever, run_until_first_raises
from secagg.coordinator.ledger.messages import TailOffer, fetch_chain_page
from secagg.coordinator.peers import Peers
from secagg.errors import ConfigurationError, UnavailableError
from secagg.logs import warn_once
from secagg.storage.ledger.acknowledged_entry import open_inherited_entry
from secagg.storage.ledger.chain import list_superseded, select_head, trace_chain
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId
from secagg.storage.ledger.index import MissingEntryError, RecordIndex, read_records

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_SECONDS = 0.2
_MAX_RECENT_BYTES = 8 * 2**20
_MAX_RECENT_COUNT = 256
"""The newest entries stay in memory, for the replicas that skip them. Others must be fetched."""
_NOTE_DELAY_SECONDS = 1.0
"""For a release without records, whose fsyncs would compete with those of the next entry."""


class LedgerReplica:
    """The only writer of a running replica's ledger directory.

    An entry is first offered, which puts it into memory. It is stored once it, its chain and the
    entries with the other jobs' states are fsynced. It is released once the leader has counted a
    majority of replicas that stored it. The last two happen in either order, so that one slow disk
    delays no read.
    """

    def __init__(self, directory: LedgerDirectory, peers: Peers, start_id: EntryId | None) -> None:
        """`start_id` names the running generation. A single replica needs none."""
        self.directory = directory
        self.peers = peers
        self._is_single = len(peers.config.replicas) == 1
        self._start_id = None if self._is_single else start_id
        self._generation_digest = start_id.digest if start_id else None
        self._acknowledged_entry = open_inherited_entry()
        self.changed = Notifier()
        self.cleanup_lock = asyncio.Lock()
        """While it is held, no file is deleted and the file `released` does not change."""
        self._start_entry: Entry | None = None
        """Of the running generation, if this disk had it. A replica that has joined has none."""
        self.newest: Entry | None = None
        """The highest known entry of the running generation. It may never be released."""
        self._stored: Entry | None = None
        """The newest entry that this process has fsynced, with its chain."""
        self.released: Entry | None = None
        """The newest entry that clients may see. It can be of an earlier generation."""
        self.damaged_ids: set[EntryId] = set()
        """The entries that `released` needs, and whose files await a repair."""
        self._chain: dict[EntryId, EntryHeader] = {}
        """The chain of `released`, oldest first. It is empty while that chain has a gap."""
        self._index = RecordIndex()
        self._is_indexed = False
        self._other_headers: dict[EntryId, EntryHeader] = {}
        """The entries on the disk or in `_unwritten` that are not in `_chain`."""
        self._unwritten: dict[EntryId, Entry] = {}
        self._offers: dict[EntryId, Entry] = {}
        """The offered entries that follow `released`."""
        self._recent: deque[Entry] = deque(maxlen=_MAX_RECENT_COUNT)
        """The last offered entries, oldest first."""
        self._announced_id: EntryId | None = None
        """The entry that the leader last announced as released."""
        self._noted_id: EntryId | None = None
        """The content of the file `released`."""
        self._noted_tip: EntryId | None = None
        """The newest entry with records that this process has noted there."""

    @property
    def stored_id(self) -> EntryId | None:
        return self._stored.id if self._stored else None

    async def load_directory(self) -> None:
        """Call this once, before any other method."""
        await asyncio.to_thread(self._read_directory)

    def _read_directory(self) -> None:
        if self._is_single or self._start_id is not None:
            self.directory.delete_temporary_files()
        self._noted_id = self.directory.read_released()
        self._other_headers = self.directory.read_headers()
        self._start_entry = self.directory.read_entry(self._start_id) if self._start_id else None
        self.newest = self._read_only_head() if self._is_single else self._read_newest()
        if self._noted_id and (entry := self.directory.read_entry(self._noted_id)):
            self.released = entry
            if self._find_missing(entry.previous) is None:
                self._index_chain(entry.header)

    def _read_only_head(self) -> Entry:
        """A single replica continues the generation of its head, because no peer can fork it."""
        header = select_head(self._other_headers.values())
        head = self.directory.read_entry(header.id) if header else None
        missing_id = self._find_missing_dependency(head) if head else None
        if head and self._noted_id and self._noted_id > head.id:
            missing_id = self._noted_id
        if head is None or missing_id is not None:
            raise ConfigurationError(
                f"{self.directory.path} has no intact copy of "
                f"{f'the entry {missing_id}' if missing_id else 'any state'}; "
                "stop the replica, and run `secagg coordinator recover`"
            )
        self._generation_digest = head.generation_digest
        return head

    def _read_newest(self) -> Entry | None:
        """A discarded branch may have entries with the number of the running generation."""
        if (start_id := self._start_id) is None:
            return None
        highest_ids = {
            header.recovery_ids: entry_id
            for entry_id, header in sorted(self._other_headers.items())
            if entry_id.generation == start_id.generation and not header.is_start
        }
        entries = filter(None, map(self.directory.read_entry, highest_ids.values()))
        return next((entry for entry in entries if self.is_in_generation(entry)), None)

    def is_in_generation(self, entry: Entry) -> bool:
        return entry.generation_digest == self._generation_digest

    def can_serve_released(self) -> bool:
        """Whether no recovery that this replica may know of has discarded `released`.

        A replica that has joined lacks the start entry, and waits for its leader instead.
        """
        if (entry := self.released) is None or self.is_in_generation(entry):
            return entry is not None
        if self._start_id is not None:
            if (start := self._start_entry) is None or start.recovery_ids != entry.recovery_ids:
                return False
            # A start entry also has the ID of a rejected recovery, whose entry is in no generation.
            return bool(entry.start_digest) or start.state == entry.state
        return not entry.recovery_ids or not any(
            header.is_start and set(header.recovery_ids) > set(entry.recovery_ids)
            for header in self._other_headers.values()
        )

    async def load_initial_entry(self) -> Entry:
        """Return the tail of a store that has no record yet."""
        if self._start_id is not None:
            return await self.load_entry(self._start_id)
        if self.newest is None:
            raise UnavailableError("this replica runs in no generation")
        return self.newest

    def offer_entry(self, entry: Entry, skipped: Sequence[Entry] = ()) -> None:
        """Start to store `entry` and its `skipped` predecessors, all of which are committed.

        The offer has no effect if this replica knows another entry at that offset or a later one.
        """
        if not all(map(self.is_in_generation, (entry, *skipped))):
            raise UnavailableError(
                f"{self.peers.config.name} does not run in the generation of entry {entry.id}"
            )
        if self.newest and entry.offset <= self.newest.offset and entry.id != self.newest.id:
            return
        if entry.id != self.stored_id and entry.id not in self._unwritten:
            # An earlier process may have written the tail's file without syncing its directory.
            for item in (*(item for item in skipped if not self._is_known(item.id)), entry):
                self._add_unwritten(item)
                self._offers[item.id] = item
                self._recent.append(item)
            while sum(len(item.encoded) for item in self._recent) > _MAX_RECENT_BYTES:
                self._recent.popleft()
            self.newest = entry
            self.changed.notify()

    def find_recent_entry(self, entry_id: EntryId) -> Entry | None:
        entries = (self.newest, *reversed(self._recent))
        return next((item for item in entries if item and item.id == entry_id), None)

    def create_offer(
        self, tail: Entry, received_id: EntryId | None, released_id: EntryId | None
    ) -> TailOffer:
        """For a replica whose newest entry is `received_id`.

        A distant replica could not fetch the other jobs' states before they are superseded.
        """
        needed_ids = {*tail.header.state_entry_ids, released_id}
        return TailOffer(
            tail_id=tail.id,
            encoded_tail=None if received_id == tail.id else tail.encoded,
            released_id=released_id,
            encoded_skipped=tuple(
                item.encoded
                for item in self._recent
                if received_id is not None
                and received_id < item.id < tail.id
                and (item.header.has_records or item.id in needed_ids)
            ),
        )

    def _add_unwritten(self, entry: Entry) -> None:
        self._unwritten[entry.id] = entry
        if entry.id not in self._chain:
            self._other_headers[entry.id] = entry.header

    def has_offer(self, entry_id: EntryId) -> bool:
        return entry_id == self.stored_id or entry_id in self._unwritten

    def release_entry(self, entry_id: EntryId) -> None:
        """The release takes effect once this replica has the entry and the headers of its chain."""
        self._announced_id = max(entry_id, self._announced_id or entry_id)
        entry = self._offers.get(self._announced_id)
        if entry is None or not self.has_chain(entry):
            return
        self._index_chain(entry.header)
        self.released = entry
        self._offers = {key: item for key, item in self._offers.items() if key > entry.id}
        for key, item in list(self._unwritten.items()):
            if key < entry.id and not self.is_needed(item.id):
                del self._unwritten[key]
        self.damaged_ids -= {item for item in self.damaged_ids if not self.is_needed(item)}
        self.changed.notify()

    def has_chain(self, entry: Entry) -> bool:
        """Whether this replica has the entry's chain, and the other jobs' states."""
        return self._find_missing_dependency(entry) is None

    def is_needed(self, entry_id: EntryId) -> bool:
        return entry_id in self._chain or entry_id in self._list_head_ids()

    def _list_head_ids(self) -> list[EntryId]:
        """Return the entries that a restart needs besides the chain and the start entry."""
        heads = [self.released] if self.released else []
        if self._stored and (self.released is None or self._stored.id > self.released.id):
            heads.append(self._stored)
        return [key for item in heads for key in (item.id, *item.header.state_entry_ids)]

    def _is_known(self, entry_id: EntryId) -> bool:
        return entry_id in self._chain or entry_id in self._other_headers

    def _find_missing_dependency(self, entry: Entry) -> EntryId | None:
        missing_ids = (item for item in entry.header.state_entry_ids if not self._is_known(item))
        return self._find_missing(entry.previous) or next(missing_ids, None)

    def _find_missing(self, entry_id: EntryId | None) -> EntryId | None:
        """Return the newest unknown entry of the chain that ends with `entry_id`."""
        while entry_id is not None and entry_id not in self._chain:
            if (header := self._other_headers.get(entry_id)) is None:
                return entry_id
            entry_id = header.previous
        return None

    def _get_chain_tip(self) -> EntryId | None:
        return next(reversed(self._chain), None)

    def _index_chain(self, head: EntryHeader) -> None:
        added: list[EntryHeader] = []
        entry_id = head.chain_tip
        while entry_id is not None and entry_id not in self._chain:
            added.append(self._other_headers[entry_id])
            entry_id = added[-1].previous
        if self._chain and entry_id == self._get_chain_tip():
            for header in reversed(added):
                self._chain[header.id] = self._other_headers.pop(header.id)
                self._index.append_entry(header)
        else:  # This is the first chain, or a recovery has discarded the end of the previous one.
            headers = self._chain | self._other_headers
            self._chain = {item.id: item for item in trace_chain(head, headers).headers}
            self._other_headers = {
                key: item for key, item in headers.items() if key not in self._chain
            }
            self._index = RecordIndex(self._chain.values())
        self._is_indexed = True

    def list_stored_chain(self) -> list[EntryId]:
        """Return the entries of the released chain and states that must have a file."""
        state_ids = self.released.header.state_entry_ids if self.released else ()
        return self._list_written(*self._chain, *state_ids)

    def list_required_ids(self) -> list[EntryId]:
        """Return every entry that a restart reads from this disk, except the start entry."""
        return self._list_written(*self.list_stored_chain(), *self._list_head_ids())

    def _list_written(self, *entry_ids: EntryId) -> list[EntryId]:
        return [item for item in dict.fromkeys(entry_ids) if item not in self._unwritten]

    def scrub_markers(self) -> None:
        """Repair the file `released` and the start entry. This blocks, and needs `cleanup_lock`.

        A rebuild infers from either that the disk has a whole chain, so call this only if it has.
        """
        if self._noted_id is not None:
            self.directory.scrub_released(self._noted_id)
        if self._start_entry and not self.directory.scrub_entry(self._start_entry.id):
            self.directory.write_entries([self._start_entry])

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        """Read from memory or from this disk. This blocks, and may run in any thread."""
        for entry in (self.released, self._stored):
            if entry is not None and entry.id == entry_id:
                return entry
        return self._unwritten.get(entry_id) or self.directory.read_entry(entry_id)

    async def load_entry(self, entry_id: EntryId) -> Entry:
        """Ask the other replicas if this disk has no intact copy."""
        if entry := await asyncio.to_thread(self.read_entry, entry_id):
            return entry
        self.report_damage(entry_id)
        return await self._fetch_entry(entry_id)

    async def _fetch_entry(self, entry_id: EntryId) -> Entry:
        return (await fetch_chain_page(self.peers, entry_id, None, limit=1))[0]

    async def load_states(self, entry: Entry) -> dict[str, bytes]:
        """Return the state of each job as of `entry`, by name."""
        return entry.states | {
            job: (await self.load_entry(entry_id)).states[job]
            for job, entry_id in entry.state_entry_ids.items()
        }

    def report_damage(self, entry_id: EntryId) -> None:
        if self.is_needed(entry_id) and entry_id not in self.damaged_ids:
            self.damaged_ids.add(entry_id)
            self.changed.notify()

    def has_record(self, key: str) -> bool:
        return self._index.find_entry_id(key) is not None

    async def list_records(
        self, start: str, end: str, limit: int, *, lost_keys: list[str] | None = None
    ) -> list[tuple[str, bytes]]:
        """Return the first `limit` released records with `start <= key < end`.

        A record that no reachable replica can read raises `MissingEntryError`. With `lost_keys`,
        it is skipped instead, and its key is appended to that list.
        """
        if not self._is_indexed:
            raise UnavailableError(f"{self.peers.config.name} has no whole ledger yet")
        records: list[tuple[str, bytes]] = []
        while locations := self._index.list_locations(start, end, limit - len(records)):
            try:
                page = read_records(locations, self.read_entry)
                await asyncio.to_thread(records.extend, page)
                break
            except MissingEntryError as error:
                # `extend` has kept the records that precede the failure.
                key = next(key for key, entry_id in locations if entry_id == error.entry_id)
                start = key + "\0"
                try:
                    records.append((key, (await self.load_entry(error.entry_id)).records[key]))
                except MissingEntryError:
                    if lost_keys is None:
                        raise
                    lost_keys.append(key)
        return records

    async def get_record(self, key: str) -> bytes | None:
        return dict(await self.list_records(key, key + "\0", 1)).get(key)

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._store_offers_forever(), repeat_forever(self._note_release, 0.0)
        )

    async def _store_offers_forever(self) -> NoReturn:
        while True:
            await self.changed.wait_until(lambda: self._unwritten)
            try:
                await self._store_newest()
            except (UnavailableError, OSError) as error:
                cause = error.strerror if isinstance(error, OSError) else error
                warn_once(logger, f"cannot store the ledger yet: {cause}")
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def _store_newest(self) -> None:
        if (entry := self.newest) is None:
            return
        await self._fetch_chain(entry)
        await self._fetch_states(entry)
        if self._announced_id is not None:
            self.release_entry(self._announced_id)
        # A release may have dropped `entry` meanwhile. Its successor is then stored next.
        is_pending = entry.id in self._unwritten
        await self._write_entries(
            [item for item in self._unwritten.values() if item.id <= entry.id]
        )
        if is_pending:
            if self._acknowledged_entry is not None and not entry.header.is_start:
                self._acknowledged_entry.record_id(entry.id)
            self._stored = entry
            self.changed.notify()

    async def _fetch_chain(self, entry: Entry) -> None:
        missing_id = self._find_missing(entry.previous)
        while missing_id is not None:
            page = await fetch_chain_page(self.peers, missing_id, self._get_chain_tip())
            await self._store_fetched(page)
            missing_id = self._find_missing(page[-1].previous)

    async def _fetch_states(self, entry: Entry) -> None:
        """If every peer has deleted one by now, a later offer names its successor."""
        missing_ids = {item for item in entry.header.state_entry_ids if not self._is_known(item)}
        fetches = map(self._fetch_entry, sorted(missing_ids))
        outcomes = await asyncio.gather(*fetches, return_exceptions=True)
        if entries := [item for item in outcomes if isinstance(item, Entry)]:
            await self._store_fetched(entries)
        for outcome in outcomes:
            if isinstance(outcome, BaseException):
                raise outcome

    async def _store_fetched(self, entries: list[Entry]) -> None:
        new_entries = [item for item in entries if not self._is_known(item.id)]
        await asyncio.to_thread(self.directory.write_entries, new_entries)
        self._other_headers.update((item.id, item.header) for item in new_entries)
        self.changed.notify()

    async def _write_entries(self, entries: list[Entry]) -> None:
        """Only a single replica pays for a second copy of each state, as it has no peer."""
        await asyncio.to_thread(
            self.directory.write_entries, entries, copies_only_records=not self._is_single
        )
        for entry in entries:
            self._unwritten.pop(entry.id, None)

    def _get_unnoted_release(self) -> Entry | None:
        entry = self.released
        if entry is None or self.stored_id is None or not self.is_in_generation(entry):
            return None
        return entry if self._noted_id != entry.id <= self.stored_id else None

    async def _note_release(self) -> None:
        """Write the file `released`, and only then remove the entries that it supersedes."""
        await self.changed.wait_until(self._get_unnoted_release)
        await self.changed.wait_until(
            lambda: self._get_chain_tip() != self._noted_tip, _NOTE_DELAY_SECONDS
        )
        if (entry := self._get_unnoted_release()) is None:
            return
        obsolete_ids, forked_ids = list_superseded(
            entry.header,
            (item for item in self._other_headers.values() if item.id != self._start_id),
        )

        def update_directory() -> None:
            self.directory.write_released(entry.id)
            self.directory.delete_entries(obsolete_ids)
            self.directory.move_to_forks(forked_ids)

        try:
            async with self.cleanup_lock:
                await asyncio.to_thread(update_directory)
                self._noted_id = entry.id
        except OSError as error:  # A rebuild counts a disk without `released` as empty.
            warn_once(logger, f"cannot note the released ledger entry yet: {error.strerror}")
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            return
        if forked_ids:
            logger.warning(
                "moved %d ledger entries of a discarded branch to %s",
                len(forked_ids),
                self.directory.forks.path,
            )
        for entry_id in (*obsolete_ids, *forked_ids):
            self._other_headers.pop(entry_id, None)
        self._noted_tip = entry.header.chain_tip
