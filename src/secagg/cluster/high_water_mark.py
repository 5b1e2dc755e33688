"""A replica's record of its newest entry, which reveals a rollback of the data directory alone.

One of several replicas adds it to its `DiskEvidence`. That of a single replica is, like a receipt,
valid only under the present salts, which `recover`, `restore` and a migration replace.
"""

import contextlib
from pathlib import Path

from secagg.cluster.receipts import create_history_tag
from secagg.configuration import NodeDirectory
from secagg.storage.files import CorruptFileError, add_checksum, read_state_file
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import EntryId, parse_entry_id


def get_mark_path(directory: NodeDirectory) -> Path:
    return directory.path / "high-water-mark"


def write_mark(path: Path, data: bytes) -> None:
    """An absent, old or corrupt mark only reveals less, so this needs no fsync, and may fail."""
    with contextlib.suppress(OSError):
        (temporary_path := path.with_suffix(".new")).write_bytes(add_checksum(data))
        temporary_path.replace(path)


class HighWaterMark:
    """Of a single replica. Every method blocks."""

    def __init__(self, directory: NodeDirectory) -> None:
        self.path = get_mark_path(directory)
        self._directory = directory
        self._ledger = open_node_ledger(directory)
        self._stored_id: EntryId | None = None

    def _read_id(self) -> EntryId | None:
        tag, _, name = read_state_file(self.path).decode(errors="replace").partition(" ")
        return parse_entry_id(name) if tag == create_history_tag(self._directory) else None

    def find_rollback(self) -> str | None:
        """Return why the replica must not serve. No core may be running."""
        with contextlib.suppress(OSError, CorruptFileError):
            entry_id = self._read_id()
            if entry_id and all(item < entry_id for item in self._ledger.list_ids()):
                return (
                    f"{self.path} shows that this replica released the entry {entry_id}, which its "
                    "disk lacks. Stop it, and put back the current disk, or accept the loss with "
                    "`secagg coordinator recover` or `secagg restore`"
                )
        return None

    def store_released_id(self) -> None:
        """It never lowers the mark, because `data` may be replaced under a running supervisor."""
        with contextlib.suppress(OSError):
            entry_id = self._ledger.read_released()
            if entry_id and (self._stored_id is None or entry_id > self._stored_id):
                tag = create_history_tag(self._directory)
                write_mark(self.path, f"{tag} {entry_id}".encode())
                self._stored_id = entry_id
