"""Keeps memory flat and cheap to allocate. Only glibc has `mallopt` and `malloc_trim`."""

import ctypes
import gc
import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

_M_ARENA_MAX = -8
_MADV_POPULATE_WRITE = 23
_libc = ctypes.CDLL(None)


def configure_allocator() -> None:
    gc.freeze()  # Collections then skip the imported modules.
    if hasattr(_libc, "mallopt"):
        # Each of the executor's threads would otherwise retain its own 20 MB of freed blocks.
        _libc.mallopt(_M_ARENA_MAX, 1)


def release_free_memory() -> None:
    # A failed connection leaves a cycle of exceptions and frames, which may refer to an update.
    gc.collect()
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)


def copy_array(values: NDArray[Any]) -> NDArray[Any]:
    """One call maps the new pages for less than a fault for each. Linux before 5.14 refuses it."""
    result = np.empty_like(values)
    start, size = result.ctypes.data, result.nbytes
    offset = start % mmap.PAGESIZE
    _libc.madvise(
        ctypes.c_void_p(start - offset), ctypes.c_size_t(offset + size), _MADV_POPULATE_WRITE
    )
    np.copyto(result, values)
    return result
