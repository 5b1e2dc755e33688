"""Entry files on one disk, and the union of several disks. Every method blocks."""

import contextlib
import errno
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.protocol.wire import compute_digest
from secagg.storage import files
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId, decode_entry, parse_entry_id

_RELEASED_NAME = "released"
_PREFETCH_COUNT = 256
_DAMAGE_ERRORS = frozenset(
    {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EIO, errno.EBADMSG, errno.EUCLEAN}
)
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


def _list_names(path: Path) -> set[str]:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return set(os.listdir(path))
    return set()


def _parse_entry(data: bytes | None, entry_id: EntryId) -> Entry | None:
    if data is None or compute_digest(data) != entry_id.digest:
        return None
    entry = decode_entry(data)
    return entry if entry.id == entry_id else None


class LedgerDirectory:
    """Reads and writes the ledger's entries in one directory, as files named by their IDs.

    A file with a wrong digest counts as absent. At most one process writes at a time.
    """

    def __init__(self, path: Path, *, has_two_copies: bool = False) -> None:
        """`has_two_copies` affects only writes. A read always tries both copies."""
        self.path = path
        self._read_paths = (path, path / "copies")
        self._write_paths = self._read_paths if has_two_copies else (path,)

    @property
    def forks(self) -> "LedgerDirectory":
        """The entries of discarded branches. Nothing reads them unless an operator offers them."""
        return LedgerDirectory(self.path / "forks")

    def list_ids(self) -> list[EntryId]:
        """Return the IDs in the file names, in ascending order, without verifying any file."""
        names = set.union(*map(_list_names, self._read_paths))
        return [entry_id for name in sorted(names) if (entry_id := parse_entry_id(name))]

    def list_absent(self, entry_ids: Iterable[EntryId]) -> list[EntryId]:
        """Return those of `entry_ids` that lack the file of any copy."""
        names = set.intersection(*map(_list_names, self._write_paths))
        return [entry_id for entry_id in entry_ids if str(entry_id) not in names]

    def list_paths(self, entry_id: EntryId) -> list[Path]:
        """Return the path of each copy that a write creates."""
        return [path / str(entry_id) for path in self._write_paths]

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        for path in self._read_paths:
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
        copies = [
            _parse_entry(_read_file(path, files.read_from_disk), entry_id)
            for path in self.list_paths(entry_id)
        ]
        if (entry := next(filter(None, copies), None)) and not all(copies):
            self.write_entries([entry])
        return entry

    def write_entries(self, entries: Iterable[Entry], *, copies_only_records: bool = False) -> None:
        """Return once every copy is durable. Damaged files of the same names are replaced.

        With `copies_only_records`, an entry without records gets no second copy.
        """
        self._create_directories()
        for entry in entries:
            paths = self.list_paths(entry.id)
            for path in (
                paths[:1] if copies_only_records and not entry.header.has_records else paths
            ):
                files.write_durably(path, entry.encoded)

    def delete_entries(self, entry_ids: Iterable[EntryId]) -> None:
        for entry_id in entry_ids:
            for path in self._read_paths:
                (path / str(entry_id)).unlink(missing_ok=True)

    def move_to_forks(self, entry_ids: Iterable[EntryId]) -> None:
        for entry_id in entry_ids:
            if entry := self.read_entry(entry_id):
                self.forks.write_entries([entry])
            self.delete_entries([entry_id])

    def read_released(self) -> EntryId | None:
        """Return the newest entry that this disk knows to be permanent. It may lag."""
        contents = (
            _read_file(path / _RELEASED_NAME, files.read_state_file) for path in self._read_paths
        )
        names = (data.decode(errors="replace") for data in contents if data)
        return next(filter(None, map(parse_entry_id, names)), None)

    def write_released(self, entry_id: EntryId) -> None:
        """The entry and its chain must be durable in this directory."""
        self._create_directories()
        for path in self._write_paths:
            files.write_state_file(path / _RELEASED_NAME, str(entry_id).encode())

    def delete_temporary_files(self) -> None:
        """Delete what a killed writer left. No write may be running."""
        for path in self._read_paths:
            files.delete_temporary_files(path)

    def _create_directories(self) -> None:
        for path in self._write_paths:
            files.create_directory(path)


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
