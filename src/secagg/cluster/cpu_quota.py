"""The limits of this process's control group, which the machine's own figures do not show."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

from secagg.concurrency import get_core_count


def get_usable_core_count(root: Path = Path("/")) -> int:
    """Return the cores of the affinity mask, or the smallest quota, rounded up, if that is less."""
    quotas = (_read_quota(directory) for directory in _iterate_group_directories(root, "cpu"))
    return math.ceil(min((get_core_count(), *quotas)))


def get_usable_memory_size(root: Path = Path("/")) -> int:
    """Return the machine's memory in bytes, or the smallest limit if that is less."""
    sizes = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for directory in _iterate_group_directories(root, "memory"):
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
            with contextlib.suppress(OSError, ValueError):  # "max" means no limit.
                sizes.append(int((directory / name).read_text()))
    return min(sizes)


def _iterate_group_directories(root: Path, controller: str) -> Iterator[Path]:
    """Yield the process's groups with their ancestors, whose quotas also apply.

    A container may have its own group mounted as the hierarchy's root, under any listed path.
    """
    with contextlib.suppress(OSError, ValueError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):  # Version 2, or version 1.
                hierarchy = root / "sys/fs/cgroup" / (controller if controllers else "")
                group = Path(path.lstrip("/"))
                yield from (hierarchy / item for item in (group, *group.parents))


def _read_quota(directory: Path) -> float:
    """Return a number of cores. "max", -1 and a missing file mean no limit."""
    for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
        with contextlib.suppress(OSError, ValueError):
            text = " ".join((directory / name).read_text() for name in names)
            quota, period = map(int, text.split())
            if quota > 0 and period > 0:
                return quota / period
    return math.inf
