"""The files of a released store, and the atomic step that replaces them with a ledger.

The new ledger is written in `data/migration`, and renamed to `data/ledger.migrated`. The released
store then moves aside, so that the previous release cannot serve its outdated versions. That is the
commit, after which the ledger moves into place.

Every function here needs the lock of the node directory, and blocks.
"""

import contextlib
import logging
import shutil
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from secagg.cluster.corrupt_directories import is_accessible
from secagg.cluster.high_water_mark import get_mark_path
from secagg.configuration import NodeDirectory
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory, sync_directory
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import Entry

logger = logging.getLogger(__name__)

_ARCHIVE_PREFIX = "before-ledger-"


def get_sqlite_path(node: NodeDirectory) -> Path:
    return node.data_directory / "store.sqlite"


def get_etcd_directory(node: NodeDirectory) -> Path:
    return node.data_directory / "consensus" / "etcd"


def get_guard_path(node: NodeDirectory) -> Path:
    return node.data_directory / "consensus" / "guard.json"


def list_sqlite_paths(node: NodeDirectory) -> list[Path]:
    path = get_sqlite_path(node)
    return [path.with_name(path.name + suffix) for suffix in ("", "-wal", "-shm")]


def _get_committed_directory(node: NodeDirectory) -> Path:
    return node.data_directory / "ledger.migrated"


def has_released_store(node: NodeDirectory) -> bool:
    """Whether the directory needs a migration, or the rest of an interrupted one."""
    paths = (get_sqlite_path(node), get_etcd_directory(node), get_guard_path(node))
    return any(map(is_accessible, (*paths, _get_committed_directory(node))))


def has_only_initial_blobs(node: NodeDirectory) -> bool:
    """A successor has no blobs, and a replica that has run an attempt has further ones."""
    return (
        node.blob_directory.is_dir()
        and list(BlobStore(node.blob_directory).list_attempts()) == [0]
        and not node.successor_marker_path.exists()
    )


@contextlib.contextmanager
def create_work_directory(node: NodeDirectory) -> Iterator[Path]:
    """Yield an empty directory, which is deleted afterwards or by the next call."""
    path = node.data_directory / "migration"
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir(mode=0o700)
    try:
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


def replace_released_store(node: NodeDirectory, entries: Sequence[Entry]) -> None:
    """Install a ledger whose released head is the last of `entries`, or an empty ledger."""
    if is_accessible(get_etcd_directory(node)):  # A mark is then from before a downgrade.
        with contextlib.suppress(OSError):
            get_mark_path(node).unlink()
    with create_work_directory(node) as path:
        ledger = LedgerDirectory(path / "ledger", has_two_copies=True)
        ledger.write_entries(entries)
        if entries:
            ledger.write_released(entries[-1].id)
        ledger.path.rename(_get_committed_directory(node))
    _install_ledger(node, _list_store_paths(node))


def _list_store_paths(node: NodeDirectory) -> list[Path]:
    return [*list_sqlite_paths(node), get_etcd_directory(node), get_guard_path(node)]


def finish_migration(node: NodeDirectory) -> None:
    """Complete or undo an interrupted migration. A repeated call continues the last one.

    The previous release may have run since, so a store that is in place is never moved here.
    """
    committed_directory = _get_committed_directory(node)
    if not is_accessible(committed_directory):
        return
    store_path = next(filter(Path.exists, (get_sqlite_path(node), get_etcd_directory(node))), None)
    if store_path is None:
        return _install_ledger(node, _list_store_paths(node))
    archive_name = _get_archive_name(committed_directory.stat().st_mtime)
    if (store_path.parent / archive_name / store_path.name).exists():
        return _install_ledger(node, [])  # The next migration compares this new store with it.
    with create_work_directory(node) as path:
        with contextlib.suppress(OSError):  # Only if it is empty.
            (store_path.parent / archive_name).rmdir()
        committed_directory.rename(path / "ledger")
        sync_directory(node.data_directory)


def _install_ledger(node: NodeDirectory, store_paths: Sequence[Path]) -> None:
    committed_directory = _get_committed_directory(node)
    sync_directory(node.data_directory)
    # A ledger exists here only if the operator returned to the previous release in between.
    # The time must not change between two calls, or a database would be parted from its log.
    _archive_paths((*store_paths, node.ledger_directory), committed_directory.stat().st_mtime)
    committed_directory.rename(node.ledger_directory)
    sync_directory(node.data_directory)


def archive_sqlite_store(node: NodeDirectory) -> None:
    """Keep the ledger. The database moves last, so that a repeated call continues the last one."""
    change_time = get_sqlite_path(node).stat().st_mtime
    _archive_paths(list_sqlite_paths(node)[::-1], change_time, "-unused")


def _get_archive_name(archive_time: float) -> str:
    return _ARCHIVE_PREFIX + time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(archive_time))


def _archive_paths(paths: Sequence[Path], archive_time: float, suffix: str = "") -> None:
    archive_name = _get_archive_name(archive_time)
    for path in filter(Path.exists, paths):
        archive = path.parent / (archive_name + suffix)  # `data/consensus` may be a mount point.
        create_directory(archive)
        path.rename(archive / path.name)
        sync_directory(archive)
        sync_directory(path.parent)
        logger.info("moved %s of the previous release to %s", path.name, archive)
