"""Keeps a site's files usable by its own user after root has run a command there."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

_JOB_PATTERNS = ("*", "generations/*", "generations/*/*")
_PATTERNS = (*_JOB_PATTERNS, "jobs/*", *(f"jobs/*/{pattern}" for pattern in _JOB_PATTERNS))
"""Each directory precedes its entries."""


@contextlib.contextmanager
def preserve_owner(data_directory: Path) -> Iterator[None]:
    """Give what root creates to the owner of its parent, who could otherwise not open it."""
    try:
        yield
    finally:
        if os.geteuid() == 0:
            children = (path for pattern in _PATTERNS for path in data_directory.glob(pattern))
            for path in (data_directory, *children):
                adopt_parent_owner(path)


def adopt_parent_owner(path: Path) -> None:
    """Give `path` to the owner of its parent if it belongs to root."""
    try:
        parent, status = path.parent.stat(), path.lstat()
        is_hard_link = path.is_file() and status.st_nlink > 1
    except OSError:  # The file was deleted, or its inode is damaged.
        return
    with contextlib.suppress(FileNotFoundError, PermissionError):
        if status.st_uid == 0 != parent.st_uid and not is_hard_link:
            os.lchown(path, parent.st_uid, parent.st_gid)
