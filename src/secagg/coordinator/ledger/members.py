"""Which replicas are members of the ledger. Nothing here does I/O.

A rebuild needs every member, and a release counts only members. So the removal of an absent
replica lets the others restart without it, but it cannot stand in for one of them until it has
been added again.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

MAX_ABSENT_SECONDS = 10.0
"""With the election that follows a leader's failure, a replica is removed within 15 s."""
MAX_LAG_SECONDS = 2.0
"""A replica that acknowledges a version within this time has not missed it."""
_MAX_PROBATION_SECONDS = 10.0
_LATENESS_MEMORY_SECONDS = 30.0


@dataclass
class ReplicaProgress:
    """What the leader knows of one replica. Times do not advance while the leader is stalled."""

    stored_offset: int = -1
    """The offset of the entry in its last acknowledgement, or -1 after it has lost that entry."""
    silent_seconds: float = 0.0
    """The time since its last acknowledgement. An idle leader asks for one each second."""
    has_failed: bool = False
    """Whether the last request to it failed, both directly and through another replica."""
    is_lag_confirmed: bool = False
    """Whether the last answer about it, its own or a relay's, was no acknowledgement.

    Silence alone is no reason for a removal, because the leader's own network may be failing.
    """
    missed_version_offset: int | None = None
    """The oldest entry with a version that was released without its acknowledgement."""
    missed_version_seconds: float = 0.0
    caught_up_seconds: float = 0.0
    late_count: int = 0
    """How often an offer was late after a timely one, recently. An outage counts once."""
    timely_seconds: float = 0.0

    def record_lateness(self) -> None:
        self.late_count += 1
        self.timely_seconds = 0.0

    def record_acknowledgement(self, offset: int) -> None:
        self.stored_offset = offset
        self.silent_seconds = 0.0
        if self.missed_version_offset is not None and offset >= self.missed_version_offset:
            self.missed_version_offset = None
            self.missed_version_seconds = 0.0

    def record_version(self, offset: int) -> None:
        if self.missed_version_offset is None and self.stored_offset < offset:
            self.missed_version_offset = offset

    def advance_time(self, seconds: float) -> None:
        self.silent_seconds += seconds
        if self.missed_version_offset is not None:
            self.missed_version_seconds += seconds
        self.caught_up_seconds = self.caught_up_seconds + seconds if self.is_caught_up else 0.0
        self.timely_seconds += seconds
        if self.timely_seconds >= _LATENESS_MEMORY_SECONDS:
            self.late_count = 0

    @property
    def can_return(self) -> bool:
        """A lossy replica first has to keep up for a while, because a rebuild would need it."""
        probation_seconds = min((self.late_count - 1) * 2 * MAX_LAG_SECONDS, _MAX_PROBATION_SECONDS)
        return self.is_caught_up and self.caught_up_seconds >= probation_seconds

    @property
    def is_responsive(self) -> bool:
        return not self.has_failed and self.silent_seconds < MAX_LAG_SECONDS

    @property
    def is_caught_up(self) -> bool:
        return self.is_responsive and self.stored_offset >= 0 and not self.has_missed_version

    @property
    def has_missed_version(self) -> bool:
        is_late = self.has_failed or self.missed_version_seconds >= MAX_LAG_SECONDS
        return self.missed_version_offset is not None and is_late


def select_members(
    members: Sequence[str], progress: Mapping[str, ReplicaProgress], *, is_publishing: bool = False
) -> tuple[str, ...]:
    """Return `members` with at most one name added or removed.

    `progress` has every configured replica. With `is_publishing`, the next entry has a version,
    and a replica that is already known to miss it is removed first.
    """
    for name, item in progress.items():
        if name not in members and item.can_return:
            return tuple(sorted((*members, name)))
    for name in members:
        is_absent = name not in progress or _is_absent(progress[name], is_publishing)
        others = [item for item in members if item != name]
        ready_count = sum(item in progress and progress[item].is_caught_up for item in others)
        if is_absent and 2 * ready_count > len(progress):
            return tuple(others)
    return tuple(members)


def complete_member_change(
    members: Sequence[str], voters: Sequence[str], progress: Mapping[str, ReplicaProgress]
) -> tuple[str, ...]:
    """A member without a vote gets one if it has caught up, and is removed otherwise."""
    return tuple(
        name
        for name in members
        if name in voters or (name in progress and progress[name].is_caught_up)
    )


def _is_absent(progress: ReplicaProgress, is_publishing: bool) -> bool:
    return progress.is_lag_confirmed and (
        progress.silent_seconds >= MAX_ABSENT_SECONDS
        or progress.has_missed_version
        or (is_publishing and not progress.is_responsive)
    )
