"""Evidence for and against a replica's disk.

For it: a supervisor that has run since it caught up remembers what its replica has confirmed. If
the disk still has all of that, the disk is verified, and a rebuild may do without an absent member.

Against it: the files are a copy, or the disk lacks an entry that the replica once reported to its
peers or recorded outside its data directory. Evidence against a majority makes a rebuild wait,
because a write may be lost.
"""

import contextlib
import functools
import os
import threading
import weakref
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from secagg.cluster.high_water_mark import get_mark_path, write_mark
from secagg.cluster.rebuild_rules import Acknowledgements, LedgerSummary, list_repeated_starts
from secagg.configuration import NodeDirectory
from secagg.memory_files import create_memory_descriptor
from secagg.storage.files import (
    CorruptFileError,
    read_birth_time_ns,
    read_state_file,
    write_durably,
    write_state_file,
)
from secagg.storage.ledger.acknowledged_entry import AcknowledgedEntry
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import EntryHeader, EntryId

_COPY_IDENTITY = (0, 0)
"""No file has it, so the record keeps the finding after the timestamps have changed."""


@dataclass(frozen=True)
class Confirmations:
    """Covers every entry that a replica has confirmed, in this run of its supervisor or earlier."""

    recovery_ids: tuple[bytes, ...]
    highest_id: EntryId
    starts: frozenset[EntryHeader]

    def is_stored(self, headers: Iterable[EntryHeader]) -> bool:
        """`headers` are those of a summary. A start entry matters until the head passes it."""
        headers = list(headers)
        head = select_head(headers)
        if head is None or head.recovery_ids != self.recovery_ids or head.id < self.highest_id:
            return False
        missing = {start for start in self.starts if start.position > head.position}
        for start in (header for header in headers if header.is_start):
            missing -= {start, *list_repeated_starts(start, missing)}
        return not missing


class _Record(msgspec.Struct, frozen=True):
    anchor_identity: tuple[int, int] | None = None
    """The inode of the file `anchor`, and a time by which it was written. A copy is later."""
    acknowledgements: Acknowledgements = Acknowledgements()

    def is_copied(self, anchor_identity: tuple[int, int] | None) -> bool:
        if self.anchor_identity is None or anchor_identity is None:
            return self.anchor_identity is not None
        inode, time_ns = anchor_identity
        return inode != self.anchor_identity[0] or time_ns > self.anchor_identity[1]


def _is_backdated(path: Path, min_birth_time_ns: int = 0) -> bool:
    """Whether the file was created after its mtime, as only a copy of an earlier file is.

    This also holds for a copy in place, if `write_durably` has replaced the file since the backup.
    """
    birth_time_ns = read_birth_time_ns(path) or 0  # First, because a core may replace the file.
    with contextlib.suppress(FileNotFoundError):
        return birth_time_ns > min_birth_time_ns and birth_time_ns > path.stat().st_mtime_ns
    return False


def _add_mark(stored: Acknowledgements, mark: Acknowledgements) -> Acknowledgements:
    if stored.entry_ids and stored.recovery_ids != mark.recovery_ids:
        return stored
    entry_ids = dict(sorted((*stored.entry_ids, *mark.entry_ids)))  # The higher stays.
    return Acknowledgements(mark.recovery_ids, tuple(entry_ids.items()))


def _precedes_recovery(headers: Collection[EntryHeader], mark: Acknowledgements) -> bool:
    """Whether the replica has run after a recovery of which no entry in `headers` knows.

    A later `recover` or `restore`, also in a downgrade, adds a recovery ID that `mark` lacks.
    """
    return bool(headers) and all(set(item.recovery_ids) < {*mark.recovery_ids} for item in headers)


class DiskEvidence:
    """The methods that read or write a file block, and may run in any thread."""

    def __init__(self, directory: NodeDirectory) -> None:
        self._anchor_path = directory.data_directory / "anchor"
        self._record_path = directory.data_directory / "disk-evidence"
        self._name = directory.config.name
        self._mark_path = get_mark_path(directory)
        self._released_paths = open_node_ledger(directory).list_released_paths()
        self._record_lock = threading.Lock()
        self._recovery_ids: tuple[bytes, ...] = ()
        """Those of the generation in which the replica runs, or last ran."""
        self._floor_id: EntryId | None = None
        """No earlier run of the supervisor has acknowledged a higher entry."""
        self._starts: frozenset[EntryHeader] = frozenset()

    @functools.cached_property
    def acknowledged_entry(self) -> AcknowledgedEntry:
        descriptor = create_memory_descriptor("secagg-acknowledged")
        weakref.finalize(self, os.close, descriptor)
        return AcknowledgedEntry(descriptor)

    def enter_generation(self, start: EntryHeader) -> None:
        """The IDs of two histories are not comparable. No core of another one may be running."""
        if start.recovery_ids != self._recovery_ids:
            self._floor_id = None
            self.acknowledged_entry.clear_id()
            self._recovery_ids = start.recovery_ids
            own_starts = (item for item in self._starts if item.recovery_ids == start.recovery_ids)
            self._starts = frozenset(own_starts)

    def record_tail(self, start: EntryHeader, tail_id: EntryId | None) -> None:
        """`tail_id` is from a linearizable read of the new etcd member of `start`."""
        if self._floor_id is None:
            self._floor_id = tail_id or EntryId(start.id.generation, 1, b"")

    def record_starts(self, starts: Iterable[EntryHeader]) -> None:
        for start in starts:
            self._starts = self._starts.difference(list_repeated_starts(start, self._starts))
            self._starts |= {start}

    def get_confirmations(self) -> Confirmations | None:
        """Return None until the supervisor knows what its earlier runs may have acknowledged."""
        if (floor_id := self._floor_id) is None:
            return None
        highest_id = max(floor_id, self.acknowledged_entry.read_id() or floor_id)
        return Confirmations(self._recovery_ids, highest_id, self._starts)

    def add_findings(
        self, summary: LedgerSummary, confirmations: Confirmations | None
    ) -> LedgerSummary:
        """`confirmations` must be from before the ledger was read."""
        with self._record_lock:
            record = self._read_record()
            is_copy = self._is_copy(record)
        mark, stored = self._read_mark(), record.acknowledgements
        is_mark_later = set(stored.recovery_ids) < set(mark.recovery_ids)
        return replace(
            summary,
            is_verified=confirmations is not None and confirmations.is_stored(summary.headers),
            is_copy=is_copy or _precedes_recovery(summary.headers, mark),
            acknowledgements=_add_mark(stored, mark),
            later_mark=mark if is_mark_later else Acknowledgements(),
        )

    def _read_mark(self) -> Acknowledgements:
        """The mark outlasts a rollback of the data directory alone."""
        with contextlib.suppress(OSError, CorruptFileError, msgspec.DecodeError):
            return msgspec.msgpack.decode(read_state_file(self._mark_path), type=Acknowledgements)
        return Acknowledgements()

    def store_final_mark(self) -> None:
        """For a stop. It does not access the data directory, which may hang."""
        if entry_id := self.acknowledged_entry.read_id():
            mark = Acknowledgements(self._recovery_ids, ((self._name, entry_id),))
            write_mark(self._mark_path, msgspec.msgpack.encode(_add_mark(mark, self._read_mark())))

    def _read_record(self) -> _Record:
        with contextlib.suppress(FileNotFoundError, CorruptFileError, msgspec.DecodeError):
            return msgspec.msgpack.decode(read_state_file(self._record_path), type=_Record)
        return _Record()

    def _write_record(self, record: _Record) -> None:
        write_state_file(self._record_path, msgspec.msgpack.encode(record))

    def _is_copy(self, record: _Record) -> bool:
        """A restore in place keeps `anchor`. `adopt_files` covers the files that precede it."""
        if record.anchor_identity is None:
            return False
        if record.is_copied(self._read_anchor_identity()) or _is_backdated(self._record_path):
            return True
        record_time_ns = self._record_path.stat().st_mtime_ns
        return any(_is_backdated(path, record_time_ns) for path in self._released_paths)

    def _read_anchor_identity(self) -> tuple[int, int] | None:
        """The ctime is only a fallback, because `chown` and `chmod` change it."""
        try:
            status = self._anchor_path.stat()
        except FileNotFoundError:
            return None
        birth_time_ns = read_birth_time_ns(self._anchor_path) or status.st_ctime_ns
        return status.st_ino, max(birth_time_ns, min(status.st_mtime_ns, status.st_ctime_ns))

    def adopt_files(self) -> None:
        """Call this once the replica has caught up. Its files then no longer count as a copy.

        It replaces even an unchanged record, so that the restore of any earlier backup shows.
        """
        with self._record_lock:
            if not self._anchor_path.exists():
                write_durably(self._anchor_path, b"")
            identity = self._read_anchor_identity()
            self._write_record(replace(self._read_record(), anchor_identity=identity))

    def record_acknowledgements(
        self, recovery_ids: tuple[bytes, ...], entry_ids: Mapping[str, EntryId]
    ) -> None:
        """The record of a replica that is not among `entry_ids` stays."""
        with self._record_lock:
            record = self._read_record()
            earlier = record.acknowledgements
            merged = dict(earlier.entry_ids if earlier.recovery_ids == recovery_ids else ())
            merged |= {name: max(item, merged.get(name, item)) for name, item in entry_ids.items()}
            acknowledgements = Acknowledgements(recovery_ids, tuple(sorted(merged.items())))
            if acknowledgements != earlier:
                identity = _COPY_IDENTITY if self._is_copy(record) else record.anchor_identity
                self._write_record(_Record(identity, acknowledgements))
                if own_id := merged.get(self._name):
                    mark = Acknowledgements(recovery_ids, ((self._name, own_id),))
                    write_mark(self._mark_path, msgspec.msgpack.encode(mark))
