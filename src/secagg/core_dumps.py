"""Keeps seeds, shares and updates out of core dumps. See core(5)."""

import contextlib
import ctypes
import resource
from pathlib import Path

_CORE_PATTERN_PATH = Path("/proc/sys/kernel/core_pattern")
_PR_SET_DUMPABLE = 4


def disable_core_dumps() -> None:
    """Applies to this process and to the processes that it forks.

    Linux ignores a limit of 0 if `core_pattern` is a pipe, but a limit of 1 byte stops a dump to a
    file or a pipe. A process that is not dumpable is safe with a socket too, but its owner can no
    longer profile it or list its descriptors, so that flag is cleared only where it is needed.
    """
    _, hard_limit = resource.getrlimit(resource.RLIMIT_CORE)
    resource.setrlimit(resource.RLIMIT_CORE, (1 if hard_limit else 0, hard_limit))
    pattern = ""
    with contextlib.suppress(OSError):
        pattern = _CORE_PATTERN_PATH.read_text(errors="replace")
    libc = ctypes.CDLL(None)
    if (hard_limit == 0 or pattern.startswith("@")) and hasattr(libc, "prctl"):
        libc.prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0), 0, 0, 0)
