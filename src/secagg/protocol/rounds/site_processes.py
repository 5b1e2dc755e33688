"""The leader's knowledge of the processes that are connected under each site's identity.

Two sessions alone prove nothing: that of a dead process can outlive a restart, and links can delay
its messages arbitrarily. So the leader sends the processes' random IDs to the site, and each
process echoes them. Two processes that have each echoed the other's ID ran at the same time.
"""

import itertools
from collections.abc import Sequence

from secagg.protocol.messages import MAX_PROCESS_COUNT
from secagg.protocol.wire import Document


class SiteProcess(Document, frozen=True, array_like=True):
    process_id: int
    software_version: str
    """Empty if the site did not state it."""
    echoed_ids: tuple[int, ...] = ()


class ProcessConflict(Document, frozen=True, array_like=True):
    """A site that has sessions of several processes."""

    process_ids: tuple[int, ...] = ()
    is_duplicated: bool = False
    """Whether two of them ran at the same time."""


def _find_conflict(processes: Sequence[SiteProcess]) -> ProcessConflict | None:
    echoed_ids: dict[int, set[int]] = {}
    for process in processes:
        echoed_ids.setdefault(process.process_id, set()).update(process.echoed_ids)
    if len(echoed_ids) < 2:
        return None
    process_ids = tuple(echoed_ids)[-MAX_PROCESS_COUNT:]
    pairs = itertools.combinations(process_ids, 2)
    return ProcessConflict(
        process_ids,
        any(first in echoed_ids[second] and second in echoed_ids[first] for first, second in pairs),
    )


class SiteProcesses:
    """Sites are identified by roster index. A link is one worker's connection to the leader."""

    def __init__(self) -> None:
        self.conflicts: dict[int, ProcessConflict] = {}
        self.software_versions: dict[int, str] = {}
        """Of each site's newest session. It outlasts the session."""
        self._processes: dict[int, dict[str, Sequence[SiteProcess]]] = {}

    def set_processes(self, link: str, index: int, processes: Sequence[SiteProcess]) -> None:
        """`processes` replaces all that `link` had for the site, with the newest last."""
        processes_by_link = self._processes.setdefault(index, {})
        if processes:
            processes_by_link[link] = processes
        else:
            processes_by_link.pop(link, None)
        connected = list(itertools.chain.from_iterable(processes_by_link.values()))
        if connected:
            self.software_versions[index] = connected[-1].software_version
        if conflict := _find_conflict(connected):
            self.conflicts[index] = conflict
        else:
            self.conflicts.pop(index, None)

    def disconnect_link(self, link: str) -> None:
        for index, processes_by_link in self._processes.items():
            if link in processes_by_link:
                self.set_processes(link, index, ())

    def list_duplicated_sites(self) -> list[int]:
        return sorted(index for index, item in self.conflicts.items() if item.is_duplicated)
