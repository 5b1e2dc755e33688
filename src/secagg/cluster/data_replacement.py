"""Replaces entries of a stopped node's data directory as one step.

The new entries are prepared in `data/replacement.partial`. Renaming that to `data/replacement` is
the commit: before it the node is unchanged, and after it whoever next locks the node finishes the
move. The replaced entries stay in the data directory, which may be a mount point.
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
from secagg.storage.files import read_state_file, sync_directory, write_state_file

_PARTIAL_NAME = "replacement.partial"
_COMMITTED_NAME = "replacement"
_PLAN_NAME = "plan.json"
_ARCHIVE_PREFIX = "replaced-"


class _Plan(msgspec.Struct, frozen=True):
    archive_name: str
    replaced_names: list[str]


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


def require_movable_entries(node: NodeDirectory, names: Collection[str]) -> None:
    """A mount point cannot be renamed, so a replacement of one could never finish."""
    mount_points = {Path(item.mountpoint) for item in psutil.disk_partitions(all=True)}
    for name in names:
        if node.data_directory.resolve() / name in mount_points:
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
    _sync_tree(directory / _PARTIAL_NAME / directory.name)
    write_state_file(directory / _PARTIAL_NAME / _PLAN_NAME, msgspec.json.encode(plan))
    (directory / _PARTIAL_NAME).rename(directory / _COMMITTED_NAME)
    finish_replacement(node)
    return directory / plan.archive_name if names else None


def list_archives(node: NodeDirectory) -> list[Path]:
    return list(node.data_directory.glob(f"{_ARCHIVE_PREFIX}*"))


def _sync_tree(root: Path) -> None:
    for directory, _, file_names in os.walk(root):
        for name in file_names:
            with open(os.path.join(directory, name), "rb") as file:
                os.fsync(file.fileno())
        sync_directory(Path(directory))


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
            (directory / name).rename(archive_path / name)
            sync_directory(archive_path)
    sync_directory(directory)
    for path in sorted(committed.data_directory.iterdir()):
        path.rename(directory / path.name)
    sync_directory(directory)
    committed.path.rename(directory / _PARTIAL_NAME)
    sync_directory(directory)
    shutil.rmtree(directory / _PARTIAL_NAME)
