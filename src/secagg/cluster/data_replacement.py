"""Replaces entries of a stopped node's data directory as one step.

The new entries are prepared in `data/replacement.partial`. Renaming that to `data/replacement` is
the commit: before it the node is unchanged, and after it whoever next locks the node finishes the
move. The replaced entries stay in the data directory, which may be a mount point. If
`data/consensus` is one, it cannot be renamed: its old entries are copied before the commit, and the
new ones are copied over them after it, as often as that is interrupted.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec
import psutil

from secagg.cluster.status import get_service_user_id
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.files import lock_directory, read_state_file, sync_directory, write_state_file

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


@contextlib.contextmanager
def stage_replacement(node: NodeDirectory) -> Iterator[NodeDirectory]:
    """Yield a directory whose `data` takes the new entries. The caller must lock `node`."""
    require_service_user(node)
    staged = NodeDirectory(node.data_directory / _PARTIAL_NAME)
    node.data_directory.mkdir(mode=0o700, exist_ok=True)
    sync_directory(node.path)
    staged.data_directory.mkdir(mode=0o700, parents=True)
    try:
        yield staged
    finally:
        shutil.rmtree(staged.path, ignore_errors=True)


def _select_mounted_names(node: NodeDirectory, names: Collection[str]) -> list[str]:
    mount_points = {Path(item.mountpoint) for item in psutil.disk_partitions(all=True)}
    return [name for name in names if node.data_directory.resolve() / name in mount_points]


def require_movable_entries(node: NodeDirectory, names: Collection[str]) -> None:
    """A mount point cannot be renamed, and only etcd's directory is small enough to copy."""
    for name in _select_mounted_names(node, names):
        if name != "consensus":
            raise ConfigurationError(
                f"{node.data_directory / name} is a mount point, which cannot be replaced, and "
                f"nothing was changed; move its files to the file system of {node.data_directory} "
                "and unmount it"
            )


def commit_replacement(node: NodeDirectory, replaced_names: Collection[str]) -> Path | None:
    """Return where the replaced entries are."""
    directory = node.data_directory
    names = [name for name in sorted(os.listdir(directory)) if name in replaced_names]
    require_movable_entries(node, names)
    plan = _Plan(f"{_ARCHIVE_PREFIX}{time.time_ns() // 1_000_000}", names)
    staged = NodeDirectory(directory / _PARTIAL_NAME)
    for name in _select_mounted_names(node, names):
        (staged.path / name).mkdir()
        _copy_entries(
            directory / name, staged.path / name, os.listdir(staged.data_directory / name)
        )
    _sync_tree(staged.data_directory)
    write_state_file(directory / _PARTIAL_NAME / _PLAN_NAME, msgspec.json.encode(plan))
    (directory / _PARTIAL_NAME).rename(directory / _COMMITTED_NAME)
    finish_replacement(node)
    return directory / plan.archive_name if names else None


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
    """Complete a committed replacement and discard any other. The caller must lock `node`."""
    directory = node.data_directory
    committed = NodeDirectory(directory / _COMMITTED_NAME)
    shutil.rmtree(directory / _PARTIAL_NAME, ignore_errors=True)
    if not committed.path.exists():
        return
    sync_directory(directory)
    plan = msgspec.json.decode(read_state_file(committed.path / _PLAN_NAME), type=_Plan)
    archive_path = directory / plan.archive_name
    for name in plan.replaced_names:
        archive_path.mkdir(mode=0o700, exist_ok=True)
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
