"""The migration of the only replica, which needs no running process."""

import contextlib
import shutil
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from secagg.cluster.corrupt_directories import is_ledger_corrupt, rename_if_corrupt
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
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from secagg.storage.ledger.entry import LEDGER_FORMAT_VERSION, Entry


@dataclass(frozen=True)
class Migration:
    """What converts the store of a single replica. Nothing changes until `commit_changes`."""

    node: NodeDirectory
    entries: Sequence[Entry] | None = None
    """The new ledger, or None if the present one stays."""
    has_store: bool = False
    has_corrupt_ledger: bool = False
    """Any replica may have one. It then counts as empty."""

    def describe_corrupt_ledger(self) -> str:
        return (
            f"The file system reports {self.node.ledger_directory} as corrupt. It may have later "
            "versions and commands, which a repair such as `e2fsck` may recover. This command "
            "renames it to corrupt-ledger-*, and continues without them"
        )

    def commit_changes(self) -> None:
        if self.has_corrupt_ledger:
            rename_if_corrupt(self.node.ledger_directory, is_recursive=True)
        if self.entries is not None:
            if self.has_store:
                invalidate_job_receipts(self.node)
            files.replace_released_store(self.node, self.entries)
        elif self.has_store:
            files.archive_sqlite_store(self.node)

    @contextlib.contextmanager
    def open_preview(self) -> Iterator[NodeDirectory]:
        """Yield the node with a temporary copy of the ledger that `commit_changes` installs."""
        if self.entries is None and not self.has_corrupt_ledger:
            yield self.node
            return
        preview = _PreviewDirectory(self.node.path)
        shutil.rmtree(preview.ledger_directory, ignore_errors=True)
        try:
            ledger = LedgerDirectory(preview.ledger_directory)
            ledger.write_entries(self.entries or ())
            if self.entries:
                ledger.write_released(self.entries[-1].id)
            yield preview
        finally:
            shutil.rmtree(preview.ledger_directory, ignore_errors=True)


class _PreviewDirectory(NodeDirectory):
    @property
    def ledger_directory(self) -> Path:
        return self.data_directory / "ledger.preview"


def migrate_single_replica(node: NodeDirectory) -> None:
    """Convert the SQLite store, if there is one. The caller must lock `node`.

    Raise `ConfigurationError` if a record is lost, or if the store lacks a version of the ledger.
    """
    files.finish_migration(node)
    _plan_migration(node).commit_changes()


def _plan_migration(node: NodeDirectory) -> Migration:
    if files.get_sqlite_path(node).exists():
        records = _read_records(node)
        if (state := _read_ledger_state(node)) is not None:
            if count_versions(records) <= 1:
                # The previous release has started on the converted directory, from its genesis.
                return Migration(node, has_store=True)
            _require_version(node, records, state)
        is_new = not records and files.has_only_initial_blobs(node)
        entries = (
            create_initial_entries(node) if is_new else create_entries(records, [node.config.name])
        )
        return Migration(node, entries, has_store=True)
    if (
        not node.ledger_directory.exists()
        and files.has_only_initial_blobs(node)
        and node.genesis_path.read_bytes()[0] < LEDGER_FORMAT_VERSION
    ):
        return Migration(node, create_initial_entries(node))
    return Migration(node)


def plan_stopped_migration(node: NodeDirectory) -> Migration:
    """Read the store for `recover`, or raise `ConfigurationError`. The caller locks `node`."""
    files.finish_migration(node)
    if not files.has_released_store(node) and is_ledger_corrupt(open_node_ledger(node)):
        return Migration(node, has_corrupt_ledger=True)
    if len(node.config.replicas) == 1:
        return _plan_migration(node)
    if files.has_released_store(node):
        raise ConfigurationError(
            f"{node.data_directory} holds the store of the previous release, which only a majority "
            "of its disks can convert, and nothing was changed. Start every replica, or recover "
            "with the previous release first, or run `secagg restore`"
        )
    return Migration(node)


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
