"""When a replica rereads a group. Reads cost egress, so the replicas divide the groups.

A group's own replica reads it at an age of 0.9 periods at most. Each further replica does so a
little later, unless another one reports a read. So nobody needs to know which replicas run, or
which of them can reach a destination.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping

from secagg.concurrency import get_monotonic_time
from secagg.configuration import NodeAddress
from secagg.coordinator.archive.read_log import Suspect
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.wire import Document, decode

SCRUB_REPORT_PATH = "/v1/archive/scrub"
_REPORT_TIMEOUT_SECONDS = 2.0
_FIRST_AGE_FRACTION = 0.9
_LAST_AGE_FRACTION = 0.98


class ScrubReport(Document, frozen=True):
    """A replica's own reads. It postpones or causes a peer's read, and never replaces the first."""

    recovery_nonce: bytes | None
    age_seconds: dict[str, dict[int, float]]
    """By URL and group. Ages do not depend on the offset between two clocks."""
    damaged_files: list[Suspect]


def get_age_seconds(read_at: float | None) -> float:
    """A time in the future shows that the clock was changed, so the age is unknown."""
    return math.inf if read_at is None or read_at > time.time() else time.time() - read_at


def get_rank(group: int, replica_index: int, replica_count: int) -> int:
    """Return how many replicas are asked to read `group` before this one."""
    return (replica_index - group) % replica_count


def select_due_group(
    age_seconds: Mapping[int, float], period_seconds: float, replica_index: int, replica_count: int
) -> int | None:
    """Return the oldest group of a rank, if evenly spaced reads must start now to be in time."""
    step = (_LAST_AGE_FRACTION - _FIRST_AGE_FRACTION) / max(1, replica_count - 1)
    groups_by_rank: dict[int, list[int]] = {}
    for group in sorted(age_seconds, key=age_seconds.__getitem__, reverse=True):
        groups_by_rank.setdefault(get_rank(group, replica_index, replica_count), []).append(group)
    due_groups = []
    for rank, groups in groups_by_rank.items():
        interval_seconds = _FIRST_AGE_FRACTION * period_seconds / len(groups)
        max_age_seconds = (_FIRST_AGE_FRACTION + rank * step) * period_seconds
        ages = (age_seconds[group] + index * interval_seconds for index, group in enumerate(groups))
        if max(ages) >= max_age_seconds:
            due_groups.append(groups[0])
    return max(due_groups, key=age_seconds.__getitem__, default=None)


class PeerScrubs:
    """The other replicas' reports on one job."""

    def __init__(self, services: NodeServices) -> None:
        self.fetched_at = -math.inf
        self._services = services
        self._read_at: dict[tuple[str, int], float] = {}
        """By URL and group, in monotonic time."""
        self._damaged_files: dict[str, set[Suspect]] = {}
        """By replica, as of its last report."""

    def get_age_seconds(self, url: str, group: int) -> float:
        return get_monotonic_time() - self._read_at.get((url, group), -math.inf)

    async def fetch_reports(self, recovery_nonce: bytes | None) -> list[Suspect]:
        """Return the damaged files that a replica reports for the first time."""
        services = self._services
        new_files: list[Suspect] = []

        async def fetch_report(replica: NodeAddress) -> None:
            with contextlib.suppress(SecaggError):
                body = await services.client.request(
                    services.peers.get_core_endpoint(replica),
                    "GET",
                    SCRUB_REPORT_PATH,
                    timeout_seconds=_REPORT_TIMEOUT_SECONDS,
                )
                if (report := decode(body, ScrubReport)).recovery_nonce == recovery_nonce:
                    files = set(report.damaged_files)
                    new_files.extend(files - self._damaged_files.get(replica.name, set()))
                    self._damaged_files[replica.name] = files
                    self._merge_ages(report)

        skipped_names = {services.config.name, *services.peers.unreachable_names}
        replicas = (item for item in services.config.replicas if item.name not in skipped_names)
        await asyncio.gather(*map(fetch_report, replicas))
        self.fetched_at = get_monotonic_time()
        return new_files

    def _merge_ages(self, report: ScrubReport) -> None:
        for url, ages in report.age_seconds.items():
            for group, seconds in ages.items():
                if seconds < self.get_age_seconds(url, group):
                    self._read_at[url, group] = get_monotonic_time() - seconds
