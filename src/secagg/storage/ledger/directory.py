"""Entry files on one disk, and the union of several disks. Every method blocks."""

import contextlib
import errno
import itertools
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.protocol.wire import compute_digest
from secagg.storage import files
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId, decode_entry, parse_entry_id

_RELEASED_NAME = "released"
_PREFETCH_COUNT = 256
MEDIUM_ERRORS = frozenset({errno.EIO, errno.EBADMSG, errno.EUCLEAN})
"""ext4 and XFS report a corrupt block with the last two."""
_DAMAGE_ERRORS = MEDIUM_ERRORS | {errno.ENOENT, errno.ENOTDIR, errno.EISDIR}
"""Any other error, such as a missing permission, says nothing about the file, and is raised."""


def _read_file(path: Path, read: Callable[[Path], bytes] = Path.read_bytes) -> bytes | None:
    try:
        return read(path)
    except files.CorruptFileError:
        return None
    except OSError as error:
        if error.errno not in _DAMAGE_ERRORS:
            raise
        return None


@contextlib.contextmanager
def _ignore_damage(error_numbers: frozenset[int] = _DAMAGE_ERRORS) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in error_numbers:
            raise


def _parse_entry(data: bytes | None, entry_id: EntryId) -> Entry | None:
    if data is None or compute_digest(data) != entry_id.digest:
        return None
    entry = decode_entry(data)
    return entry if entry.id == entry_id else None


class LedgerDirectory:
    """Reads and writes the ledger's entries in one directory, as files named by their IDs.

    A file with a wrong digest counts as absent. At most one process writes at a time. A corrupt
    directory can be neither deleted nor reliably renamed, so its files go to the next directory.
    """

    def __init__(self, path: Path, *, has_two_copies: bool = False) -> None:
        """`has_two_copies` affects only writes. A read always tries every directory."""
        self.path = path
        self._paths = (path, path / "copies", path / "spare")
        self._copy_count = 2 if has_two_copies else 1

    @property
    def forks(self) -> "LedgerDirectory":
        """The entries of discarded branches. Nothing reads them unless an operator offers them."""
        return LedgerDirectory(self.path / "forks")

    def _count_names(self) -> Counter[str]:
        """Raise the error of a corrupt directory only if no other one has a file."""
        counts: Counter[str] = Counter()
        errors = []
        for path in self._paths:
            try:
                counts.update(os.listdir(path))
            except OSError as error:
                if error.errno not in _DAMAGE_ERRORS:
                    raise
                errors += [error] * (error.errno in MEDIUM_ERRORS)
        if errors and not any(map(parse_entry_id, counts)):
            raise errors[0]
        return counts

    def list_ids(self) -> list[EntryId]:
        """Return the IDs in the file names, in ascending order, without verifying any file."""
        names = sorted(self._count_names())
        return [entry_id for name in names if (entry_id := parse_entry_id(name))]

    def list_absent(self, entry_ids: Iterable[EntryId]) -> list[EntryId]:
        """Return those of `entry_ids` that lack the file of any copy."""
        counts = self._count_names()
        return [entry_id for entry_id in entry_ids if counts[str(entry_id)] < self._copy_count]

    def list_paths(self, entry_id: EntryId) -> list[Path]:
        """Return the path of each copy that a write creates while no directory is corrupt."""
        return [path / str(entry_id) for path in self._paths[: self._copy_count]]

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        for path in self._paths:
            if entry := _parse_entry(_read_file(path / str(entry_id)), entry_id):
                return entry
        return None

    def read_headers(self) -> dict[EntryId, EntryHeader]:
        """Verify every entry, and return the intact ones."""
        return {entry.id: entry.header for entry in self.iterate_entries(self.list_ids())}

    def iterate_entries(self, entry_ids: Sequence[EntryId]) -> Iterator[Entry]:
        """Yield the intact ones. The disk reads each batch concurrently, not one file at a time."""
        for index in range(0, len(entry_ids), _PREFETCH_COUNT):
            batch = entry_ids[index : index + _PREFETCH_COUNT]
            for entry_id in batch:
                files.start_readahead(f"{self.path}/{entry_id}")
            yield from filter(None, map(self.read_entry, batch))

    def scrub_entry(self, entry_id: EntryId) -> Entry | None:
        """Read each copy from the disk, and rewrite the damaged ones from an intact one."""
        copies = (
            _parse_entry(_read_file(path / str(entry_id), files.read_from_disk), entry_id)
            for path in self._paths
        )
        intact = list(itertools.islice(filter(None, copies), self._copy_count))
        if 0 < len(intact) < self._copy_count:
            self.write_entries(intact)
        return intact[0] if intact else None

    def write_entries(self, entries: Iterable[Entry], *, copies_only_records: bool = False) -> None:
        """Return once every copy is durable. Damaged files of the same names are replaced.

        With `copies_only_records`, an entry without records gets no second copy.
        """
        with _ignore_damage():  # An empty ledger has a directory too.
            files.create_directory(self.path)
        for entry in entries:
            has_one_copy = copies_only_records and not entry.header.has_records
            copy_count = 1 if has_one_copy else self._copy_count
            self._write_copies(files.write_durably, str(entry.id), entry.encoded, copy_count)

    def _write_copies(
        self, write: Callable[[Path, bytes], None], name: str, data: bytes, copy_count: int
    ) -> None:
        spare_count = len(self._paths) - copy_count if self._copy_count > 1 else 0
        for path in self._paths:
            try:
                files.create_directory(path)
                write(path / name, data)
            except OSError as error:
                if error.errno not in MEDIUM_ERRORS or (spare_count := spare_count - 1) < 0:
                    raise
                continue
            if (copy_count := copy_count - 1) == 0:
                return

    def sync_directories(self) -> None:
        for path in self._paths:
            with _ignore_damage(_DAMAGE_ERRORS - {errno.EIO}):  # The changes may not be durable.
                files.sync_directory(path)

    def delete_entries(self, entry_ids: Iterable[EntryId]) -> None:
        for entry_id in entry_ids:
            for path in self._paths:
                with _ignore_damage():
                    (path / str(entry_id)).unlink()

    def move_to_forks(self, entry_ids: Iterable[EntryId]) -> None:
        for entry_id in entry_ids:
            if entry := self.read_entry(entry_id):
                self.forks.write_entries([entry])
            self.delete_entries([entry_id])

    def list_released_paths(self) -> list[Path]:
        return [path / _RELEASED_NAME for path in self._paths]

    def _iterate_released(self) -> Iterator[EntryId]:
        for path in self.list_released_paths():
            data = _read_file(path, files.read_state_file) or b""
            if entry_id := parse_entry_id(data.decode(errors="replace")):
                yield entry_id

    def read_released(self) -> EntryId | None:
        """Return the newest entry that this disk knows to be permanent. It may lag."""
        return next(self._iterate_released(), None)

    def write_released(self, entry_id: EntryId) -> None:
        """The entry and its chain must be durable in this directory."""
        data = str(entry_id).encode()
        self._write_copies(files.write_state_file, _RELEASED_NAME, data, self._copy_count)

    def scrub_released(self, entry_id: EntryId) -> None:
        """Repeat `write_released` unless each copy on the disk is intact."""
        for path in self._paths:
            _read_file(path / _RELEASED_NAME, files.read_from_disk)
        if list(self._iterate_released()).count(entry_id) < self._copy_count:
            self.write_released(entry_id)

    def delete_temporary_files(self) -> None:
        """Delete what a killed writer left. No write may be running."""
        for path in self._paths:
            with _ignore_damage():
                files.delete_temporary_files(path)


def open_node_ledger(node: NodeDirectory) -> LedgerDirectory:
    """With two copies, a damaged sector costs nothing even on the last remaining disk."""
    return LedgerDirectory(node.ledger_directory, has_two_copies=True)


class LedgerUnion:
    """The intact entries of several directories, as they were at construction."""

    def __init__(self, directories: Sequence[LedgerDirectory]) -> None:
        self._directories = directories
        self.headers: dict[EntryId, EntryHeader] = {}
        for directory in directories:
            new_ids = [item for item in directory.list_ids() if item not in self.headers]
            self.headers.update(
                (item.id, item.header) for item in directory.iterate_entries(new_ids)
            )

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        entries = (directory.read_entry(entry_id) for directory in self._directories)
        return next(filter(None, entries), None)
