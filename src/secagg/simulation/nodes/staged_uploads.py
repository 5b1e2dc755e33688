"""Access to the uploads that a running node has staged, in its memory or on its disk."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from secagg.cluster.status import read_supervisor_status
from secagg.configuration import NodeDirectory
from secagg.coordinator.ingest import upload_memory

_CORRUPTED_OFFSET = 1000
_MAX_DESCRIPTOR = 15
"""The supervisor creates the memory before its sockets."""


def find_memory_file(supervisor_pid: int) -> Path | None:
    """Return a path that opens the node's upload memory."""
    for descriptor in range(_MAX_DESCRIPTOR + 1):
        with contextlib.suppress(OSError):
            path = Path(f"/proc/{supervisor_pid}/fd/{descriptor}")
            if upload_memory.FILE_NAME in os.readlink(path):
                return path
    return None


def measure_upload_memory(supervisor_pid: int) -> int:
    """Return the allocated bytes. No process maps them, so no resident size includes them."""
    with contextlib.suppress(OSError):
        if (path := find_memory_file(supervisor_pid)) is not None:
            return 512 * path.stat().st_blocks
    return 0


@contextlib.contextmanager
def open_buffers(node: NodeDirectory) -> Iterator[list[upload_memory.UploadBuffer]]:
    with contextlib.ExitStack() as stack:
        memory, status = upload_memory.UploadMemory(), read_supervisor_status(node)
        with contextlib.suppress(OSError):
            if status is not None and (path := find_memory_file(status.pid)) is not None:
                memory = upload_memory.UploadMemory(stack.enter_context(path.open("r+b")).fileno())
        yield list(filter(None, map(memory.find_buffer, memory.list_keys())))


def _flip_bit(descriptor: int, offset: int) -> bool:
    if data := os.pread(descriptor, 1, offset):
        os.pwrite(descriptor, bytes([data[0] ^ 1]), offset)
    return bool(data)


def corrupt_staged_uploads(node: NodeDirectory) -> int:
    """Flip one bit near the start of each staged upload. Return the number of changed uploads."""
    changed_count = 0
    with open_buffers(node) as buffers:
        for buffer in buffers:
            if buffer.get_size() > _CORRUPTED_OFFSET:
                offset = buffer.data_offset + _CORRUPTED_OFFSET
                changed_count += _flip_bit(buffer.descriptor, offset)
    for directory, _, file_names in os.walk(node.staging_directory):
        for file_name in file_names:
            path = os.path.join(directory, file_name)
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                changed_count += _flip_bit(file.fileno(), _CORRUPTED_OFFSET)
    return changed_count
