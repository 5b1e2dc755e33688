"""A supervisor's view of its replica's disk. Every method blocks, and may run in any thread."""

import contextlib
import logging
import secrets
import threading
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from secagg.cluster.corrupt_directories import is_ledger_corrupt, rename_if_corrupt
from secagg.cluster.disk_evidence import DiskEvidence
from secagg.cluster.rebuild_rules import (
    RANDOM_ID_BYTES,
    LedgerSummary,
    list_forked_entries,
    list_repeated_starts,
    summarize_headers,
    summarize_records,
)
from secagg.cluster.recovery_token import RecoveryToken
from secagg.configuration import NodeDirectory
from secagg.logs import warn_once
from secagg.storage.files import CorruptFileError, read_state_file, write_state_file
from secagg.storage.ledger.directory import MEDIUM_ERRORS, LedgerDirectory, open_node_ledger
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId

logger = logging.getLogger(__name__)

_MAX_PAGE_BYTES = 2 * 2**20


def summarize_ledger(ledger: LedgerDirectory, headers: Collection[EntryHeader]) -> LedgerSummary:
    """`headers` are those of the intact entries of `ledger`."""
    released_id = ledger.read_released()
    is_lost = released_id and not (
        any(header.id == released_id for header in headers) or ledger.forks.read_entry(released_id)
    )
    return LedgerSummary(
        headers=summarize_headers(headers),
        # Both are written only after a whole chain.
        has_ledger=bool(released_id and headers) or any(header.is_start for header in headers),
        lost_id=released_id if is_lost else None,
        newest_records=summarize_records(headers),
    )


class ReplicaDisk:
    """The supervisor's access to the replica's ledger and to its list of rejected recoveries.

    A rebuild or a join reads a summary of the disk, and then writes the entries that it lacks. The
    supervisor writes entries only while no core process can.
    """

    def __init__(self, directory: NodeDirectory) -> None:
        self.ledger = open_node_ledger(directory)
        self.token = RecoveryToken(directory.config)
        self.evidence = DiskEvidence(directory)
        self.rejected_ids: frozenset[bytes] = frozenset()
        """The durable ones, as of the last summary or write."""
        self.entry_count = 0
        """As of the start of the last summary."""
        self._summary: LedgerSummary | None = None
        self._read_count = 0
        """Of the summaries that have started."""
        self._rejections_path = directory.data_directory / "rejected-recoveries"
        self._headers: dict[EntryId, EntryHeader] = {}
        """The entries that were intact when they were last read."""
        self._nonce = secrets.token_bytes(RANDOM_ID_BYTES)
        self._lock = threading.Lock()

    def create_summary(self, *, rereads_entries: bool = False) -> LedgerSummary:
        """Without `rereads_entries`, only new files are verified, so the result is a forecast.

        The calls that waited for one read share the next, so abandoned requests do not add up.
        """
        read_count = self._read_count
        with self._lock:
            if rereads_entries or self._summary is None or self._read_count == read_count:
                self._summary = None
                self._read_count += 1
                self._summary = self._read_summary({} if rereads_entries else self._headers)
            return self._summary

    def _read_summary(self, known_headers: dict[EntryId, EntryHeader]) -> LedgerSummary:
        confirmations = self.evidence.get_confirmations()  # A core may store more meanwhile.
        try:
            self._update_headers(known_headers)
            summary = summarize_ledger(self.ledger, self._headers.values())
            known_ids = filter(None, [*self.ledger.list_ids()[-1:], self.ledger.read_released()])
            summary = self.evidence.add_findings(summary, confirmations)
            highest_id = max(known_ids, default=None)
            summary = replace(summary, highest_id=highest_id, disk_nonce=self._nonce)
            self.rejected_ids = self._read_rejections()
        except OSError as error:
            if error.errno not in MEDIUM_ERRORS:  # Any other error says nothing about the data.
                raise
            warn_once(logger, f"{self.ledger.path} counts as lost: {error.strerror}")
            return LedgerSummary(can_store=False, is_readable=False)
        token = self.token.read_file()
        quorum = token if token and token[1] else None
        return replace(summary, rejected_ids=self.rejected_ids, recovery_quorum=quorum)

    def _update_headers(self, known_headers: dict[EntryId, EntryHeader]) -> None:
        headers = {}
        entry_ids = self.ledger.list_ids()
        self.entry_count = len(entry_ids)
        for entry_id in entry_ids:
            if header := known_headers.get(entry_id):
                headers[entry_id] = header
            elif entry := self.ledger.read_entry(entry_id):
                headers[entry_id] = entry.header
        self._headers = headers

    def _read_rejections(self) -> frozenset[bytes]:
        with contextlib.suppress(FileNotFoundError, CorruptFileError):
            lines = read_state_file(self._rejections_path).decode().split()
            return frozenset(map(bytes.fromhex, lines))
        return frozenset()

    def add_rejections(self, recovery_ids: frozenset[bytes]) -> None:
        with self._lock:
            stored_ids = self._read_rejections()
            if not recovery_ids <= stored_ids:
                lines = sorted(item.hex() for item in stored_ids | recovery_ids)
                write_state_file(self._rejections_path, "\n".join(lines).encode())
            self.rejected_ids = stored_ids | recovery_ids

    def find_missing_entry(self, entry_id: EntryId | None) -> EntryId | None:
        """Return the newest entry that the last summary lacked in the chain up to `entry_id`."""
        with self._lock:
            while entry_id is not None and (header := self._headers.get(entry_id)):
                entry_id = header.previous
        return entry_id

    def write_entries(self, entries: Sequence[Entry]) -> None:
        """Skip the entries that the last summary found intact."""
        with self._lock:
            self._nonce = secrets.token_bytes(RANDOM_ID_BYTES)
            self.ledger.write_entries(item for item in entries if item.id not in self._headers)
            self._headers.update((item.id, item.header) for item in entries)
            self.evidence.record_starts(item.header for item in entries if item.header.is_start)

    def delete_repeated_starts(self, start: EntryHeader) -> None:
        """`start` must be durable on this disk."""
        with self._lock:
            repeated = list_repeated_starts(start, self._headers.values())
            self.ledger.delete_entries(header.id for header in repeated)

    def read_chain_page(self, entry_id: EntryId | None) -> list[bytes]:
        """Return `entry_id` and some of its chain, newest first, up to the first absent entry."""
        page: list[bytes] = []
        byte_count = 0
        while entry_id and byte_count < _MAX_PAGE_BYTES:
            if (entry := self.ledger.read_entry(entry_id)) is None:
                break
            page.append(entry.encoded)
            byte_count += len(entry.encoded)
            entry_id = entry.previous
        return page

    def find_preceding_entry(self, entry_id: EntryId) -> EntryId | None:
        """Return the highest intact entry with records below `entry_id`."""
        earlier_ids = (item for item in reversed(self.ledger.list_ids()) if item < entry_id)
        entries = filter(None, map(self.ledger.read_entry, earlier_ids))
        return next((entry.id for entry in entries if entry.header.has_records), None)

    def discard_corrupt_ledger(self) -> None:
        """Move aside a directory that the file system cannot list. A majority must be running."""
        with self._lock:
            if is_ledger_corrupt(self.ledger):
                rename_if_corrupt(self.ledger.path, is_recursive=True)

    def discard_foreign_entries(self, start: EntryHeader) -> None:
        """Move aside what follows a recovery of which the generation of `start` does not know."""
        with self._lock:
            foreign = list_forked_entries(start, self._headers.values())
            self.ledger.move_to_forks(header.id for header in foreign)
        if any(not header.is_start for header in foreign):
            logger.warning(
                "a running majority has another history than this disk, such as one without a "
                "`recover` or `restore` that ran here; moved %d ledger entries to %s",
                len(foreign),
                self.ledger.forks.path,
            )

    def delete_used_token(self) -> None:
        if (token := self.token.read_file()) and token[0] != self.ledger.read_released():
            self.token.delete_file()
