"""Samples what the processes of a replica, or of simulated sites, are doing. It needs Linux."""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Collection
from pathlib import Path

import psutil

from secagg.simulation.nodes.resource_usage import list_group_members
from secagg.simulation.records.history import ActivitySampled

_ROLES = ("etcd", "core", "worker")


def count_thread_states(process_id: int) -> Counter[str]:
    """The state is "R" for a thread that runs or waits for a core, and "D" for one in disk I/O."""
    states: Counter[str] = Counter()
    directory = Path(f"/proc/{process_id}/task")
    for thread_id in os.listdir(directory):
        with contextlib.suppress(OSError, IndexError):
            fields = (directory / thread_id / "stat").read_bytes().rpartition(b") ")[2]
            states[chr(fields[0])] += 1
    return states


def _get_role(process: psutil.Process) -> str:
    words = {process.name(), *process.cmdline()}
    return next((role for role in _ROLES if role in words), "supervisor")


class ActivitySampler:
    def __init__(self) -> None:
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._sampled_at: dict[str | None, float] = {}

    def sample_groups(self, group_ids: Collection[int], *, replica: str | None) -> ActivitySampled:
        """`group_ids` are the process groups of `replica`, or of site processes if it is None."""
        cpu_seconds_by_role: dict[str, float] = {}
        states: Counter[str] = Counter()
        for _, process in list_group_members(group_ids):
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                role = _get_role(process) if replica else "sites"
                states += count_thread_states(process.pid)
                cpu_seconds = sum(process.cpu_times()[:2])
                increase = cpu_seconds - self._cpu_seconds.get(process, 0.0)
                cpu_seconds_by_role[role] = cpu_seconds_by_role.get(role, 0.0) + increase
                self._cpu_seconds[process] = cpu_seconds
        now = time.monotonic()
        seconds, self._sampled_at[replica] = now - self._sampled_at.get(replica, now), now
        return ActivitySampled(replica, cpu_seconds_by_role, states["R"], states["D"], seconds)
