"""Immutable shared memory: sealed anonymous files, which have no name and never reach a disk."""

import ctypes
import fcntl
import mmap
import os
from collections.abc import Sequence

from secagg.protocol.wire import BytesLike

# A Python built against an old glibc, such as conda-forge's, lacks these and `os.memfd_create`.
_MFD_CLOEXEC = 1
_MFD_ALLOW_SEALING = 2
_F_ADD_SEALS = 1033
_F_SEAL_SHRINK = 2
_F_SEAL_GROW = 4
_F_SEAL_WRITE = 8
_libc = ctypes.CDLL(None, use_errno=True)


def create_sealed_file(buffers: Sequence[BytesLike]) -> int:
    """Return the descriptor of a file that holds `buffers`, and that no process can change.

    The copy holds the GIL from its first byte to its last, so no Python thread can start to modify
    a buffer in between.
    """
    descriptor: int = _libc.memfd_create(b"secagg", _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
    try:
        os.ftruncate(descriptor, sum(map(len, buffers)))
        with mmap.mmap(descriptor, 0) as mapping:
            mapping.madvise(
                mmap.MADV_DONTFORK
            )  # A child's writable mapping would prevent the seal.
            sum(map(mapping.write, buffers))  # A `for` loop would yield the GIL between buffers.
        fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_SHRINK | _F_SEAL_GROW | _F_SEAL_WRITE)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def map_sealed_file(descriptor: int) -> memoryview:
    """The mapping ends with the last reference to it."""
    return memoryview(mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
