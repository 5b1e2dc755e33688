"""Which versions the optional archive holds, and the documents that nodes exchange about it.

Versions move in *groups*: a snapshot and the versions up to the next one, so that a group rebuilds
all of its models by itself. Only the files that rounds produce move. Certificates, rosters, the
ledger and the files that an operator uploaded stay on every replica.
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import Annotated

import msgspec

from secagg.protocol.wire import Count, Document

GROUP_SIZE = 16
"""In versions. It equals the interval between snapshots."""
DAY_SECONDS = 86_400
MAX_DAYS = 36_500

KeepDays = Annotated[float, msgspec.Meta(ge=0, le=MAX_DAYS)]
ScrubDays = Annotated[float, msgspec.Meta(gt=0, le=MAX_DAYS)]
GroupRanges = tuple[tuple[int, int], ...]
"""Half-open ranges of group indexes, ascending and not adjacent."""


class ArchiveMode(StrEnum):
    MOVE = "move"
    """Old groups move to the archive."""
    HOLD = "hold"
    """No group moves in either direction, and no replica deletes a file."""
    RECALL = "recall"
    """Archived groups return to the replicas' disks."""


class ArchivePolicy(Document, frozen=True, kw_only=True):
    """The operator's choice for all jobs. Each replica's own file names the buckets."""

    serial: int
    """Increases with every command, so that a vote counts only under the policy that caused it."""
    mode: ArchiveMode
    keep_days: float = 14.0
    """A group moves once its last version is this old."""
    scrub_days: float = 30.0
    """Every archived file is reread from every destination once in this time."""


class ArchiveVote(Document, frozen=True, kw_only=True):
    """A replica's statement to the leader, about one job.

    Under `ArchiveMode.MOVE` it has read every file of `groups` back from all `destinations`. Under
    `ArchiveMode.RECALL` it has fsynced them to its own disk.
    """

    replica: str
    recovery_nonce: bytes
    policy_serial: int
    destinations: tuple[str, ...]
    """Their sorted URLs, which hold no credentials. Empty under `ArchiveMode.RECALL`."""
    groups: frozenset[Count]


class ArchiveStatus(Document, frozen=True, kw_only=True):
    """One replica's report on one job's archive."""

    policy: ArchivePolicy
    archived_groups: GroupRanges
    pending_version_count: int = 0
    """The versions that are due to move in the policy's direction."""
    is_behind: bool = False
    """Whether versions have been pending for longer than a working archive needs."""
    access_errors: tuple[str, ...] = ()
    """Why this replica cannot use its configuration or a destination. All jobs share them."""
    transfer_error: str | None = None
    """Why the oldest group that has failed did not move."""
    damaged_versions: tuple[int, ...] = ()
    """Those with an object that a destination does not return intact, and was not repaired."""
    lost_versions: tuple[int, ...] = ()
    """Those of them with a file that no destination and no reachable replica has."""
    complete_destinations: tuple[str, ...] = ()
    """The names of the destinations from which this replica has read every object intact."""
    repaired_object_count: int = 0
    """Since the start of this replica's core."""


def list_groups(ranges: GroupRanges) -> list[int]:
    return [group for start, stop in ranges for group in range(start, stop)]


def create_ranges(groups: Iterable[int]) -> GroupRanges:
    ranges: list[tuple[int, int]] = []
    for group in sorted(set(groups)):
        start = ranges.pop()[0] if ranges and ranges[-1][1] == group else group
        ranges.append((start, group + 1))
    return tuple(ranges)


def get_group_versions(group: int) -> range:
    return range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE)


def list_archived_versions(ranges: GroupRanges) -> list[int]:
    return [version for group in list_groups(ranges) for version in get_group_versions(group)]


def count_archived_versions(ranges: GroupRanges) -> int:
    return GROUP_SIZE * sum(stop - start for start, stop in ranges)


def is_version_archived(ranges: GroupRanges, version: int) -> bool:
    return any(start <= version // GROUP_SIZE < stop for start, stop in ranges)
