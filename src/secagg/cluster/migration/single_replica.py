"""The migration of the only replica, which needs no running process."""

import shutil

from secagg.cluster.migration import files
from secagg.cluster.migration.export import (
    count_versions,
    create_entries,
    create_initial_entries,
    merge_copies,
)
from secagg.cluster.migration.peer_ledgers import describe_missing_data
from secagg.cluster.migration.sqlite_reader import read_sqlite_copies
from secagg.cluster.receipts import invalidate_job_receipts
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import LEDGER_FORMAT_VERSION


def migrate_single_replica(node: NodeDirectory) -> None:
    """Convert the SQLite store, if there is one. The caller must lock `node`.

    Raise `ConfigurationError` if a record is lost, or if the store lacks a version of the ledger.
    """
    files.finish_migration(node)
    if files.get_sqlite_path(node).exists():
        records = _read_records(node)
        if (state := _read_ledger_state(node)) is not None:
            if count_versions(records) <= 1:
                # The previous release has started on the converted directory, from its genesis.
                return files.archive_sqlite_store(node)
            _require_version(node, records, state)
        is_new = not records and files.has_only_initial_blobs(node)
        entries = (
            create_initial_entries(node) if is_new else create_entries(records, [node.config.name])
        )
        invalidate_job_receipts(node)
        files.replace_released_store(node, entries)
    elif (
        not node.ledger_directory.exists()
        and files.has_only_initial_blobs(node)
        and node.genesis_path.read_bytes()[0] < LEDGER_FORMAT_VERSION
    ):
        files.replace_released_store(node, create_initial_entries(node))


def migrate_stopped_replica(node: NodeDirectory) -> None:
    """Convert the store for `recover`, or raise `ConfigurationError`. The caller locks `node`."""
    files.finish_migration(node)
    if len(node.config.replicas) == 1:
        migrate_single_replica(node)
    elif files.has_released_store(node):
        raise ConfigurationError(
            f"{node.data_directory} holds the store of the previous release, which only a majority "
            "of its disks can convert, and nothing was changed. Start every replica, or recover "
            "with the previous release first, or run `secagg restore`"
        )


def _read_records(node: NodeDirectory) -> dict[str, bytes]:
    with files.create_work_directory(node) as work_directory:
        for path in files.list_sqlite_paths(node):
            if path.exists():
                shutil.copyfile(path, work_directory / path.name)
        return merge_copies(read_sqlite_copies(work_directory / files.get_sqlite_path(node).name))


def _read_ledger_state(node: NodeDirectory) -> ClusterState | None:
    """Return the newest state that an earlier run of this release has left, if there is one."""
    ledger = open_node_ledger(node)
    header = select_head(ledger.read_headers().values())
    entry = ledger.read_entry(header.id) if header else None
    return upgrade_state(entry.state).state if entry else None


def _require_version(node: NodeDirectory, records: dict[str, bytes], state: ClusterState) -> None:
    """Only the operator knows whether a return to the previous release gave up that version."""
    if missing := describe_missing_data(records, state):
        sqlite_path = files.get_sqlite_path(node)
        raise ConfigurationError(
            f"{sqlite_path} of the previous release lacks {missing} of "
            f"{node.ledger_directory}, and nothing was changed. Stop this replica, move the one "
            "that is outdated out of the node's directory, and start it"
        )
