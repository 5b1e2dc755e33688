"""Shared memory: anonymous files, which have no name and never reach a file system."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from secagg.memory_files import create_memory_descriptor
from secagg.protocol.wire import BytesLike

_FILE_NAME = "secagg"
# A Python built against an old glibc, such as conda-forge's, lacks these.
_F_ADD_SEALS = 1033
_F_SEAL_SHRINK = 2
_F_SEAL_GROW = 4
_F_SEAL_WRITE = 8
_F_SEAL_FUTURE_WRITE = 16
_MADV_POPULATE_READ = 22
_memcmp = ctypes.PyDLL(None).memcmp  # Unlike CDLL, PyDLL holds the GIL.
_memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]


def create_sealed_file(chunks: Iterable[BytesLike]) -> int:
    """Return the descriptor of a file that no process can change. The caller closes it."""
    with open(create_memory_descriptor(_FILE_NAME), "wb") as file:
        file.writelines(chunks)
        file.flush()
        fcntl.fcntl(file.fileno(), _F_ADD_SEALS, _F_SEAL_SHRINK | _F_SEAL_GROW)
        _seal_content(file.fileno())
        return os.dup(file.fileno())


@contextlib.contextmanager
def create_file(data: BytesLike) -> Iterator[int]:
    """Yield the descriptor of a file that holds `data`. A sealed size rules out SIGBUS."""
    with open(descriptor := create_memory_descriptor(_FILE_NAME), "wb") as file:
        file.write(data)
        del data  # The file may outlive it.
        file.flush()
        fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_SHRINK | _F_SEAL_GROW)
        yield descriptor


def overwrite_and_seal(descriptor: int, offset: int, buffers: Sequence[BytesLike]) -> bool:
    """Return whether the copy equals `buffers`. Afterwards no process can change the file.

    The copy and the comparison hold the GIL from their first byte to their last, so no Python
    thread can start to modify a buffer in between. The comparison detects one that had started.
    """
    sizes = [memoryview(buffer).nbytes for buffer in buffers]
    sources = [_get_address(buffer) for buffer in buffers]
    with mmap.mmap(descriptor, 0) as mapping:
        mapping.madvise(mmap.MADV_DONTFORK)  # A child must not keep a writable mapping.
        with contextlib.suppress(OSError):  # Since Linux 5.14; it halves the time of the copy.
            mapping.madvise(_MADV_POPULATE_READ)
        mapping.seek(offset)
        targets = itertools.accumulate(sizes, initial=_get_address(mapping) + offset)
        steps = itertools.chain(map(mapping.write, buffers), map(_memcmp, targets, sources, sizes))
        results = list(steps)  # A `for` loop would yield the GIL between buffers.
    _seal_content(descriptor)
    return not any(results[len(buffers) :])


def _seal_content(descriptor: int) -> None:
    """`F_SEAL_WRITE` fails with EBUSY while a page or a writable mapping has another reference.

    The kernel holds one while it migrates or reclaims a page, and so does a child that another
    thread forked before `MADV_DONTFORK`. Neither writes, so it suffices to refuse new writers.
    """
    try:
        fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_WRITE)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        with contextlib.suppress(OSError):  # Since Linux 5.1.
            fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_FUTURE_WRITE)


def _get_address(buffer: BytesLike | mmap.mmap) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data


def map_file(descriptor: int) -> memoryview:
    """The mapping is read-only, and ends with the last reference to it."""
    return memoryview(mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
