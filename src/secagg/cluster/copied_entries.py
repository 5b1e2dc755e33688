"""Undoes the copy of a chain by a `recover` that was killed before its recovery entry.

A copied entry can outrank the replica's own head, so a start would continue from a part of the
other history. The command therefore lists the entries before it copies them.
"""

import errno
from collections.abc import Iterable
from pathlib import Path

from secagg.cluster.corrupt_directories import is_accessible
from secagg.configuration import NodeDirectory
from secagg.storage.files import CorruptFileError, read_state_file, sync_directory, write_state_file
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import EntryId, parse_entry_id


def _get_list_path(node: NodeDirectory) -> Path:
    return node.data_directory / "copied-entries"


def record_copied_entries(node: NodeDirectory, entry_ids: Iterable[EntryId]) -> None:
    write_state_file(_get_list_path(node), "\n".join(map(str, entry_ids)).encode())


def delete_copy_record(node: NodeDirectory) -> None:
    """The recovery entry must be durable."""
    _get_list_path(node).unlink(missing_ok=True)
    sync_directory(node.data_directory)


def undo_uncommitted_copy(node: NodeDirectory) -> None:
    """Move the listed entries to `forks`, unless a head that is not listed has them in its chain.

    That head is the recovery entry if the command wrote it. The caller must lock `node`.
    """
    if not is_accessible(_get_list_path(node)):
        return
    try:
        names = read_state_file(_get_list_path(node)).decode().split()
    except CorruptFileError:
        return
    copied_ids = set(filter(None, map(parse_entry_id, names)))
    ledger = open_node_ledger(node)
    headers = ledger.read_headers()
    if head := select_head(item for key, item in headers.items() if key not in copied_ids):
        copied_ids -= {item.id for item in trace_chain(head, headers).headers}
    ledger.move_to_forks(sorted(copied_ids, reverse=True))
    if remaining_ids := copied_ids.intersection(ledger.list_ids()):
        message = f"cannot delete the entry {max(remaining_ids)}"
        raise OSError(errno.EIO, message, str(ledger.path))
    ledger.sync_directories()
    delete_copy_record(node)
