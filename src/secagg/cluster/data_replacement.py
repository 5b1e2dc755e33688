"""The lock of a node directory, and the rest of an earlier release's `recover` or `restore`.

Releases up to 0.3.0 prepared new entries of the data directory in `data/replacement.partial`, and
committed them by renaming that to `data/replacement`. Whoever next locks the node finishes the
move. If `data/consensus` is a mount point, the new entries are copied into it instead.
"""

import contextlib
import os
import shutil
from collections.abc import Collection
from pathlib import Path

import msgspec
import psutil

from secagg.cluster.copied_entries import undo_uncommitted_copy
from secagg.cluster.corrupt_directories import is_accessible
from secagg.cluster.status import get_service_user_id
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.files import create_directory, lock_directory, read_state_file, sync_directory

_PARTIAL_NAME = "replacement.partial"
_COMMITTED_NAME = "replacement"
_PLAN_NAME = "plan.json"
_ARCHIVE_PREFIX = "replaced-"


class _Plan(msgspec.Struct, frozen=True):
    archive_name: str
    replaced_names: list[str]


def lock_node_directory(directory: NodeDirectory) -> contextlib.AbstractContextManager[None]:
    message = f"a coordinator is already running in {directory.path}; stop it first"
    return lock_directory(directory.path, message)


def require_service_user(node: NodeDirectory) -> None:
    if os.geteuid() == 0 and (user_id := get_service_user_id(node)) != 0:
        raise ConfigurationError(
            f"{node.path} belongs to uid={user_id}, which could not open files that root creates, "
            f"and nothing was changed; repeat the command as that user: sudo -u '#{user_id}' ..."
        )


def has_committed_replacement(node: NodeDirectory) -> bool:
    return (node.data_directory / _COMMITTED_NAME).exists()


def _select_mounted_names(node: NodeDirectory, names: Collection[str]) -> list[str]:
    mount_points = {Path(item.mountpoint) for item in psutil.disk_partitions(all=True)}
    return [name for name in names if node.data_directory.resolve() / name in mount_points]


def list_archives(node: NodeDirectory) -> list[Path]:
    return list(node.data_directory.glob(f"{_ARCHIVE_PREFIX}*"))


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


def _sync_tree(root: Path) -> None:
    for directory, _, file_names in os.walk(root):
        for name in file_names:
            _sync_file(Path(directory, name))
        sync_directory(Path(directory))


def _copy_entries(source: Path, target: Path, names: Collection[str]) -> None:
    """Durably replace those of `names` in `target` that exist in `source`. Idempotent."""
    for name in names:
        if (source / name).is_dir():
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(target / name)
            shutil.copytree(source / name, target / name)
            _sync_tree(target / name)
        elif (source / name).exists():
            shutil.copy2(source / name, target / name)
            _sync_file(target / name)
    sync_directory(target)


def finish_replacement(node: NodeDirectory) -> None:
    """Complete or undo what a killed `recover` or `restore` left. The caller must lock `node`."""
    undo_uncommitted_copy(node)
    directory = node.data_directory
    committed = NodeDirectory(directory / _COMMITTED_NAME)
    shutil.rmtree(directory / _PARTIAL_NAME, ignore_errors=True)
    if not is_accessible(committed.path):
        return
    sync_directory(directory)
    plan = msgspec.json.decode(read_state_file(committed.path / _PLAN_NAME), type=_Plan)
    archive_path = directory / plan.archive_name
    for name in plan.replaced_names:
        create_directory(archive_path)
        # A plan of format 2 also names the staging directory, which may be a mount point.
        if name != node.staging_directory.name and not os.path.lexists(archive_path / name):
            copy_path = committed.path / name  # Exists only for a mount point.
            (copy_path if copy_path.exists() else directory / name).rename(archive_path / name)
            sync_directory(archive_path)
    sync_directory(directory)
    for path in sorted(committed.data_directory.iterdir()):
        if _select_mounted_names(node, [path.name]):
            _copy_entries(path, directory / path.name, os.listdir(path))
        else:
            path.rename(directory / path.name)
    sync_directory(directory)
    committed.path.rename(directory / _PARTIAL_NAME)
    sync_directory(directory)
    shutil.rmtree(directory / _PARTIAL_NAME)
