"""The migration of the only replica, which needs no running process."""

import shutil

from secagg.cluster.migration import files
from secagg.cluster.migration.export import create_entries, create_initial_entries, merge_copies
from secagg.cluster.migration.sqlite_reader import read_sqlite_copies
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.ledger.entry import LEDGER_FORMAT_VERSION


def migrate_single_replica(node: NodeDirectory) -> None:
    """Convert the SQLite store, if there is one. The caller must lock `node`.

    Raise `DamagedStoreError` if a record is lost.
    """
    files.finish_migration(node)
    if files.get_sqlite_path(node).exists():
        records = _read_records(node)
        is_new = not records and files.has_only_initial_blobs(node)
        entries = (
            create_initial_entries(node) if is_new else create_entries(records, [node.config.name])
        )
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
