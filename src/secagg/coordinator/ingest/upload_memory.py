"""Reused buffers for staged uploads, in one memory file that all processes of a node inherit.

A new file's pages must be allocated, written back and freed, which costs more than the upload's
decryption. These buffers keep their pages from one upload to the next. Their writes never wait for
a disk, so a worker needs no thread for them. journal/upload-memory.md has the measurements.

The file is sparse. It starts with a table that names each buffer's upload and the size of its
prefix, so any process finds an upload without asking, and a restarted core adopts it. Only the core
assigns and frees buffers. A writer that is preempted between its check of the table and its write
can damage the buffer's next upload. That is detected like any corruption, by the upload's digest.
"""

import asyncio
import contextlib
import ctypes
import math
import mmap
import os
import struct
import threading
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple, Self

from secagg.coordinator.huge_pages import HUGE_PAGE_BYTES, MADV_COLLAPSE
from secagg.memory_files import create_memory_descriptor
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import ErrorCode, RequestError

DESCRIPTOR_VARIABLE = "SECAGG_UPLOAD_MEMORY"
"""The environment variable with the number of the inherited descriptor."""
FILE_NAME = "secagg-uploads"
_BUFFER_COUNT = 256
_MAX_CAPACITY = 4 * 2**30
"""Also the distance between two buffers in the file."""
_MEMORY_FRACTION = 1 / 8
_MAX_CAPACITY_FACTOR = 8 / 3
"""Several jobs together get at most a third of the memory."""
_MAX_ALLOCATION_COUNT = 2
"""At once. A cold start allocates gigabytes, which on 32 threads starved the node's heartbeats."""
_MAP_FIXED = 0x10
_INTEGER = struct.Struct("<Q")
_KEY = struct.Struct("<3Q")
_ENTRY = struct.Struct("<5Q")
_TABLE_OFFSET = _INTEGER.size
"""The file starts with the capacity."""


class BufferKey(NamedTuple):
    directory_id: int
    """Identifies the staging directory. It is 0 for a free buffer."""
    sequence_number: int
    slot: int


_FREE_KEY = BufferKey(0, 0, 0)


class _Entry(NamedTuple):
    buffer_index: int
    key: BufferKey
    allocated_size: int


def select_capacity(memory_size: int) -> int:
    """`memory_size` is the node's part of the machine's memory."""
    return min(int(_MEMORY_FRACTION * memory_size), _MAX_CAPACITY)


def create_memory_file(capacity: int) -> int:
    """Return the descriptor. No page is allocated until an upload needs it."""
    descriptor = create_memory_descriptor(FILE_NAME)
    os.pwrite(descriptor, _INTEGER.pack(capacity), 0)
    os.ftruncate(descriptor, _get_buffer_offset(_BUFFER_COUNT))
    return descriptor


def _get_entry_offset(buffer_index: int) -> int:
    return _TABLE_OFFSET + buffer_index * _ENTRY.size


def _get_buffer_offset(buffer_index: int) -> int:
    return (1 + buffer_index) * _MAX_CAPACITY


def _allocate_huge_pages(descriptor: int, offset: int, size: int) -> None:
    """Huge pages make reads and writes four times cheaper. Before Linux 6.1, small ones remain.

    `MADV_COLLAPSE` needs one page in each huge page, and an aligned address, which `mmap.mmap`
    cannot request.
    """
    for start in range(offset, offset + size, HUGE_PAGE_BYTES):
        os.posix_fallocate(descriptor, start, 1)
    with mmap.mmap(-1, size + HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE) as region:
        address = ctypes.addressof(ctypes.c_char.from_buffer(region))
        range_arguments = (
            ctypes.c_void_p(address + -address % HUGE_PAGE_BYTES),
            ctypes.c_size_t(size),
        )
        libc, protection = ctypes.CDLL(None), mmap.PROT_READ | mmap.PROT_WRITE
        flags = mmap.MAP_SHARED | _MAP_FIXED
        if libc.mmap(*range_arguments, protection, flags, descriptor, ctypes.c_int64(offset)) != -1:
            libc.madvise(*range_arguments, MADV_COLLAPSE)


class UploadBuffer:
    """One upload's prefix, with the rules of a staged file. No method waits for a disk."""

    def __init__(self, descriptor: int, buffer_index: int, key: BufferKey) -> None:
        self.descriptor, self._key = descriptor, key
        self._entry_offset = _get_entry_offset(buffer_index)
        self.data_offset = _get_buffer_offset(buffer_index)
        self._position = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        pass

    def _read_size(self) -> int | None:
        """Return None if the buffer no longer belongs to this upload."""
        *key, _, size = _ENTRY.unpack(os.pread(self.descriptor, _ENTRY.size, self._entry_offset))
        return size if tuple(key) == self._key else None

    def get_size(self) -> int:
        return self._read_size() or 0

    def append_bytes(self, offset: int, data: BytesLike) -> int:
        """Write the part of `data` that lies beyond the end of the prefix. Return the new size."""
        if (size := self._read_size()) is None or offset > size:
            raise RequestError(
                ErrorCode.WRONG_OFFSET, f"the staged upload was deleted at offset={offset}"
            )
        while missing := memoryview(data)[size - offset :]:
            size += os.pwrite(self.descriptor, missing, self.data_offset + size)
        if (current_size := self._read_size()) is not None and current_size < size:
            size_offset = self._entry_offset + _ENTRY.size - _INTEGER.size
            os.pwrite(self.descriptor, _INTEGER.pack(size), size_offset)
        return size

    def read_into(self, offset: int, buffer: memoryview) -> memoryview:
        """Return the filled part of `buffer`, which is shorter if the prefix ends."""
        buffer = buffer[: max(0, self.get_size() - offset)]
        return buffer[: os.preadv(self.descriptor, [buffer], self.data_offset + offset)]

    def read(self, size: int) -> bytes:
        """Return the next bytes, like a file."""
        size = max(0, min(size, self.get_size() - self._position))
        data = os.pread(self.descriptor, size, self.data_offset + self._position)
        self._position += len(data)
        return data


class UploadMemory:
    """One process's access to the upload buffers that all processes of the node share.

    The core calls `assign_buffer` and `free_buffers`. Any process finds an upload's buffer with
    `find_buffer`.
    """

    def __init__(self, descriptor: int | None = None) -> None:
        """Without a `descriptor` from `create_memory_file`, there is no buffer."""
        self._descriptor = descriptor
        self._lock = threading.Lock()
        self._capacity_factor = 1.0
        self.allocation_slots = asyncio.Semaphore(_MAX_ALLOCATION_COUNT)
        """An event loop holds one while a thread runs `assign_buffer` for it."""

    def scale_capacity(self, round_sizes: Collection[int]) -> None:
        """`round_sizes` has each job's bytes of uploads. The file's capacity is for the largest."""
        job_count = sum(round_sizes) / max([1, *round_sizes])
        self._capacity_factor = min(max(job_count, 1.0), _MAX_CAPACITY_FACTOR)

    def _iterate_entries(self) -> Iterator[_Entry]:
        """Of the buffers after the last one in use or with pages, only the first is included."""
        if self._descriptor is not None:
            table = os.pread(self._descriptor, _BUFFER_COUNT * _ENTRY.size, _TABLE_OFFSET)
            used_count = math.ceil(len(table.rstrip(b"\0")) / _ENTRY.size)
            table = table[: (used_count + 1) * _ENTRY.size]
            for index, (*key, allocated_size, _) in enumerate(_ENTRY.iter_unpack(table)):
                yield _Entry(index, BufferKey(*key), allocated_size)

    def _write_entry(self, descriptor: int, entry: _Entry) -> None:
        data = _ENTRY.pack(*entry.key, entry.allocated_size, 0)
        os.pwrite(descriptor, data, _get_entry_offset(entry.buffer_index))

    def list_keys(self) -> list[BufferKey]:
        return [entry.key for entry in self._iterate_entries() if entry.key != _FREE_KEY]

    def find_buffer(self, key: BufferKey) -> UploadBuffer | None:
        if self._descriptor is None:
            return None
        table = os.pread(self._descriptor, _BUFFER_COUNT * _ENTRY.size, _TABLE_OFFSET)
        # `directory_id` is a hash, which no other field equals.
        if (position := table.find(_KEY.pack(*key))) < 0:
            return None
        return UploadBuffer(self._descriptor, position // _ENTRY.size, key)

    def assign_buffer(self, key: BufferKey, size: int, capacity_fraction: float = 1.0) -> bool:
        """Return False unless all uploads then fit into `capacity_fraction` of the capacity."""
        if (descriptor := self._descriptor) is None:
            return False
        size += -size % HUGE_PAGE_BYTES
        (capacity,) = _INTEGER.unpack(os.pread(descriptor, _INTEGER.size, 0))
        capacity *= self._capacity_factor
        with self._lock:
            entries = list(self._iterate_entries())
            if any(entry.key == key for entry in entries):
                return True
            free_entries = [entry for entry in entries if entry.key == _FREE_KEY]
            if not free_entries:
                return False
            # The smallest buffer that fits, or else the largest.
            selected = min(
                free_entries,
                key=lambda item: (item.allocated_size < size, abs(item.allocated_size - size)),
            )
            # A buffer of a much larger model would take the capacity of several uploads.
            if selected.allocated_size > 2 * size:
                selected = self._release_pages(descriptor, selected)
            size = max(size, selected.allocated_size)
            used_size = sum(entry.allocated_size for entry in entries if entry.key != _FREE_KEY)
            if used_size + size > capacity_fraction * capacity:
                return False
            spare_size = capacity - used_size - size
            for entry in free_entries:
                if entry.buffer_index == selected.buffer_index:
                    continue
                if entry.allocated_size > spare_size:
                    self._release_pages(descriptor, entry)
                else:
                    spare_size -= entry.allocated_size
            self._write_entry(descriptor, _Entry(selected.buffer_index, key, size))
        if size > selected.allocated_size:
            offset = _get_buffer_offset(selected.buffer_index) + selected.allocated_size
            with contextlib.suppress(OSError):  # The writes then allocate small pages.
                _allocate_huge_pages(descriptor, offset, size - selected.allocated_size)
        return True

    def free_buffers(self, is_obsolete: Callable[[BufferKey], bool]) -> None:
        """The buffers keep their pages."""
        with self._lock:
            for entry in self._iterate_entries():
                if self._descriptor and entry.key != _FREE_KEY and is_obsolete(entry.key):
                    self._write_entry(self._descriptor, entry._replace(key=_FREE_KEY))

    def release_free_pages(self) -> None:
        """Return the pages of all free buffers to the system."""
        with self._lock:
            for entry in self._iterate_entries():
                if self._descriptor and entry.key == _FREE_KEY:
                    self._release_pages(self._descriptor, entry)

    def _release_pages(self, descriptor: int, entry: _Entry) -> _Entry:
        if entry.allocated_size:
            offset = _get_buffer_offset(entry.buffer_index)
            with mmap.mmap(descriptor, entry.allocated_size, offset=offset) as region:
                region.madvise(mmap.MADV_REMOVE)
            entry = entry._replace(allocated_size=0)
            self._write_entry(descriptor, entry)
        return entry
