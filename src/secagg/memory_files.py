"""Anonymous files in memory, on every build of Python."""

import ctypes
import os

_MFD_CLOEXEC = 1
_MFD_ALLOW_SEALING = 2
_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_descriptor(name: str) -> int:
    """A Python built against an old glibc, such as conda-forge's, lacks `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
    return descriptor
