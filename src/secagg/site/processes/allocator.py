"""Keeps the agent's resident memory flat. Only glibc has `mallopt` and `malloc_trim`."""

import ctypes
import gc

_M_ARENA_MAX = -8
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
