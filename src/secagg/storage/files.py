"""Durable file replacement, state files with a checksum, and exclusive file locks."""

import contextlib
import ctypes
import fcntl
import os
import stat
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

from secagg.errors import ConfigurationError
from secagg.protocol.wire import BytesLike, compute_digest

TEMPORARY_SUFFIX = ".tmp"
_WRITEBACK_BYTES = 8 * 2**20
_SECTOR_BYTES = 512
_SYNC_FILE_RANGE_WRITE = 2
_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")
"""`stx_mask` and `stx_btime` of `struct statx`."""
_libc = ctypes.CDLL(None)
# A state file of format 1 or 2 has no checksum, and is a wire document or a JSON object. The "#"
# of a checksum line differs from each of these bytes in at least two bits.
_UNCHECKED_PREFIXES = (b"\x01", b"\x02", b"{")


class CorruptFileError(ConfigurationError):
    """A state file does not match its checksum."""


def start_writeback(descriptor: int) -> None:
    """Start to write the file's dirty pages (Linux only). A later fsync reports any error."""
    _libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), _SYNC_FILE_RANGE_WRITE)


def evict_cached_pages(descriptor: int) -> None:
    """Make the next read reach the disk, because the page cache hides damage there."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def start_readahead(path: str) -> None:
    """Start to load the file into the page cache. The later read reports any error."""
    with contextlib.suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
        finally:
            os.close(descriptor)


def read_from_disk(path: Path) -> bytes:
    with path.open("rb") as file:
        evict_cached_pages(file.fileno())
    return path.read_bytes()


def read_birth_time_ns(path: Path) -> int | None:
    """Return None if the call fails, or if the file system or the C library has no birth times."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    statx = getattr(_libc, "statx", None)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) != 0:
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME and seconds else None


def create_directory(path: Path, mode: int = 0o700) -> None:
    """Create `path` and its missing parents with `mode`, and make their names durable.

    Use it also for a cache that may create a parent of durable files: a later call skips the fsync.
    """
    if not path.is_dir():
        if not path.parent.exists():
            create_directory(path.parent, mode)
        path.mkdir(mode=mode, exist_ok=True)
        sync_directory(path.parent)


def sync_parents(path: Path, depth: int) -> None:
    """Make `path` durable even if the process that created it has not reached its fsync."""
    for parent in path.absolute().parents[:depth]:
        with contextlib.suppress(PermissionError):  # This user has not created it.
            sync_directory(parent)
        if parent.is_mount():
            return


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_probe_file(path: Path, size: int) -> None:
    """A durable write of `size` bytes that also passes through the file system's journal."""
    with path.open("wb", buffering=0) as file:
        file.write(bytes(size))
        os.fdatasync(file.fileno())


def read_device_bytes(device: int) -> int | None:
    """Return the bytes that the block device `st_dev` has read and written. Does not block.

    Return None for a file system without one, such as NFS, ZFS or a container's overlay.
    """
    try:
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = path.read_text().split()
        return _SECTOR_BYTES * (int(fields[2]) + int(fields[6]))
    except (OSError, IndexError, ValueError):
        return None


def write_durably(path: Path, data: BytesLike, mode: int = 0o600) -> None:
    """Replace `path` atomically. After a crash it holds either the old or the new bytes."""
    descriptor, temporary_name = tempfile.mkstemp(TEMPORARY_SUFFIX, ".", path.parent)
    try:
        with open(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            view = memoryview(data)
            for start in range(0, len(view), _WRITEBACK_BYTES):
                if start > 0:
                    start_writeback(descriptor)  # The disk works while the rest is copied.
                file.write(view[start : start + _WRITEBACK_BYTES])
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def get_inherited_mode(path: Path, mode: int) -> int:
    """Give the group class the owner's bits if the directory is set up for several writers.

    That takes a default access control list or the setgid bit, and write permission for that class.
    """
    directory = next(parent for parent in path.absolute().parents if parent.exists())
    directory_mode = directory.stat().st_mode
    is_inherited = bool(directory_mode & stat.S_ISGID)
    with contextlib.suppress(OSError):
        is_inherited |= "system.posix_acl_default" in os.listxattr(directory)
    is_shared = is_inherited and directory_mode & stat.S_IWGRP
    return mode | (mode & stat.S_IRWXU) >> 3 if is_shared else mode


def write_state_file(path: Path, data: bytes, mode: int = 0o600) -> None:
    """Like `write_durably`, with a line that holds the checksum of `data` before it."""
    write_durably(path, add_checksum(data), mode)


def add_checksum(data: bytes) -> bytes:
    return _format_checksum(data) + b"\n" + data


def read_state_file(path: Path) -> bytes:
    """Return the `data` of `write_state_file`, or the whole of a file of format 1 or 2.

    Raise `CorruptFileError` for any other content, and `OSError` if `path` cannot be read.
    """
    content = path.read_bytes()
    if content.startswith(_UNCHECKED_PREFIXES):
        return content
    checksum, _, data = content.partition(b"\n")
    if checksum != _format_checksum(data):
        raise CorruptFileError(f"{path} is corrupt: its content does not match its checksum")
    return data


def _format_checksum(data: bytes) -> bytes:
    return b"#blake3 " + compute_digest(data).hex().encode()


def delete_temporary_files(directory: Path) -> None:
    """Delete what a process killed in `write_durably` left. No such call may be running."""
    for path in directory.glob(f".*{TEMPORARY_SUFFIX}"):
        if path.is_file():
            path.unlink(missing_ok=True)


def acquire_lock(descriptor: int, conflict_message: str) -> None:
    """Take an exclusive lock without blocking, or raise `ConfigurationError(conflict_message)`."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConfigurationError(conflict_message) from None


@contextlib.contextmanager
def lock_directory(path: Path, conflict_message: str) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        acquire_lock(descriptor, conflict_message)
        yield
    finally:
        os.close(descriptor)
