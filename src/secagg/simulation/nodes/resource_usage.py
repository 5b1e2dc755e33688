"""CPU time and resident memory of process groups."""

import contextlib
import os
from collections.abc import Collection
from dataclasses import dataclass

import psutil

from secagg.simulation.nodes.staged_uploads import measure_upload_memory


@dataclass
class ResourceUsage:
    cpu_seconds: float = 0.0
    rss_bytes: int = 0
    """Pages that several processes map are counted once for each process.

    A node's upload memory is included, once.
    """
    anonymous_bytes: int = 0
    """The part of `rss_bytes` that no file backs, so that the kernel cannot reclaim it."""


def list_group_members(group_ids: Collection[int]) -> list[tuple[int, psutil.Process]]:
    """Return the group ID and the handle of every member that has not exited."""
    members = []
    for process_id in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if (group_id := os.getpgid(process_id)) in group_ids:
                process = psutil.Process(process_id)
                # The main thread is a zombie before the other threads have released the files.
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    members.append((group_id, process))
    return members


def list_role_processes(group_id: int, *roles: str) -> list[psutil.Process]:
    """Return the processes of a node. A role is "supervisor", "etcd", "core" or "worker"."""
    processes = []
    for _, process in list_group_members({group_id}):
        with contextlib.suppress(psutil.NoSuchProcess):
            words = (
                {"supervisor"} if process.pid == group_id else {process.name(), *process.cmdline()}
            )
            if not words.isdisjoint(roles):
                processes.append(process)
    return processes


def is_group_stopped(group_id: int) -> bool:
    """A thread obeys SIGSTOP only after its current system call has returned."""
    halted_statuses = (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
    for _, process in list_group_members({group_id}):
        with contextlib.suppress(psutil.NoSuchProcess):
            statuses = (psutil.Process(thread.id).status() for thread in process.threads())
            if any(status not in halted_statuses for status in statuses):
                return False
    return True


def measure_groups(group_ids: Collection[int]) -> dict[int, ResourceUsage]:
    """CPU time includes that of the exited children that a member has waited for."""
    usages = {group_id: ResourceUsage() for group_id in group_ids}
    for group_id, process in list_group_members(group_ids):
        with contextlib.suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            usages[group_id].cpu_seconds += (
                times.user + times.system + times.children_user + times.children_system
            )
            memory = process.memory_info()
            usages[group_id].rss_bytes += memory.rss
            usages[group_id].anonymous_bytes += memory.rss - memory.shared
    for group_id, usage in usages.items():
        usage.rss_bytes += (size := measure_upload_memory(group_id))
        usage.anonymous_bytes += size
    return usages
