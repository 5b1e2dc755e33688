"""Atomic replacement of a user's output file, which keeps its permissions."""

import contextlib
import fcntl
import os
import secrets
import shutil
import stat
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from secagg.protocol.wire import compute_digest
from secagg.storage.files import TEMPORARY_SUFFIX, sync_directory

_ACL_NAME = "system.posix_acl_access"
_ACL_HEADER = struct.pack("<I", 2)
_ACL_ENTRY = struct.Struct("<HHI")
"""The tag, the permissions and the ID of Linux's `posix_acl_xattr_entry`."""
_OWNER, _OWNING_GROUP, _NAMED_GROUP, _MASK, _OTHERS = (0x01, 0x04, 0x08, 0x10, 0x20)
_NO_ID = 2**32 - 1


@contextlib.contextmanager
def open_replacement(path: Path) -> Iterator[BinaryIO]:
    """Like `open(path, "wb")`, but `path` changes atomically and durably when the block ends.

    A new file follows the umask. An existing one keeps its permissions, and its owner if possible.
    """
    path = Path(os.path.realpath(path))
    previous = path.stat() if path.exists() else None
    prefix = f".{compute_digest(os.fsencode(path.name))[:8].hex()}-"
    for abandoned_path in path.parent.glob(f"{prefix}*{TEMPORARY_SUFFIX}"):
        _delete_unlocked_file(abandoned_path)
    temporary_path = path.with_name(f"{prefix}{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    descriptor = os.open(temporary_path, flags, 0o600 if previous else 0o666)
    try:
        with open(descriptor, "wb") as file:
            with contextlib.suppress(OSError):  # Without locks, no other writer deletes it either.
                fcntl.flock(descriptor, fcntl.LOCK_EX)
            if previous:
                _copy_permissions(path, previous, temporary_path)
            yield file
            file.flush()
            os.fsync(descriptor)
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def _delete_unlocked_file(path: Path) -> None:
    """A writer locks its file before the first byte, so an empty one may still have a writer."""
    with contextlib.suppress(OSError):
        if path.lstat().st_size and path.is_file():
            with path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                path.unlink()


def _copy_permissions(source: Path, status: os.stat_result, target: Path) -> None:
    for user_id, group_id in ((-1, status.st_gid), (status.st_uid, -1)):
        with contextlib.suppress(OSError):
            os.chown(target, user_id, group_id)
    with contextlib.suppress(OSError):  # The list that it has inherited from its directory.
        os.removexattr(target, _ACL_NAME)
    with contextlib.suppress(FileNotFoundError):
        if target.stat().st_gid == status.st_gid:
            shutil.copystat(source, target)  # This includes the access control list.
            return
        # The bits of the group would apply to other users, so a list names that group instead.
        mode = stat.S_IMODE(status.st_mode)
        target.chmod(mode & (~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3))
        with contextlib.suppress(OSError):
            os.setxattr(target, _ACL_NAME, _name_owning_group(source, status))


def _name_owning_group(path: Path, status: os.stat_result) -> bytes:
    """Return the list that grants what `path` does, on a file with another owning group."""
    entries = {
        (tag, _NO_ID): status.st_mode >> shift & 0o7
        for tag, shift in ((_OWNER, 6), (_OWNING_GROUP, 3), (_MASK, 3), (_OTHERS, 0))
    }
    if _ACL_NAME in os.listxattr(path):
        items = _ACL_ENTRY.iter_unpack(os.getxattr(path, _ACL_NAME)[len(_ACL_HEADER) :])
        entries |= {(tag, identifier): permissions for tag, permissions, identifier in items}
    key = (_NAMED_GROUP, status.st_gid)
    entries[key] = entries.get(key, 0) | entries[_OWNING_GROUP, _NO_ID]
    entries[_OWNING_GROUP, _NO_ID] &= entries[_OTHERS, _NO_ID]
    return _ACL_HEADER + b"".join(
        _ACL_ENTRY.pack(tag, permissions, identifier)
        for (tag, identifier), permissions in sorted(entries.items())
    )
