"""How often each link carries a heartbeat, and when a replica counts a process as silent.

A killed process is noticed at once, because its connections are reset. Heartbeats find the other
failures, and nearly all of those affect a whole node. So only the links between cores have a short
interval. When one of them falls silent, both ends extend that to the links of the node's workers:
the replica sends these a heartbeat at every tick, and the node's core tells its workers.
"""

from dataclasses import dataclass, field

from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings

MAX_MISSED_TICKS = 5
"""A process drops a link after this many ticks without a heartbeat that was due."""
_MAX_UNANSWERED_TICKS = 2 * MAX_MISSED_TICKS
"""The replica waits longer, because dropping a busy worker would disconnect its sites."""
_MAX_TICK_SECONDS = 0.5
_TICKS_PER_LIVENESS_TIMEOUT = 8


def get_tick_seconds(settings: Settings | None) -> float:
    """Return the shortest interval between heartbeats, which is also the unit of their timeouts."""
    if settings is None:
        return _MAX_TICK_SECONDS
    return min(settings.liveness_timeout_seconds / _TICKS_PER_LIVENESS_TIMEOUT, _MAX_TICK_SECONDS)


def get_interval_ticks(state: ClusterState | None, *, is_worker: bool) -> int:
    """Return the ticks between the heartbeats of a link to a healthy replica's process.

    With `round_seconds=600`, a core's interval is 0.5 s in an attempt, and otherwise 2 s. A
    worker's is 2 s and 16 s.
    """
    if state is None:
        return 1
    settings = state.current_settings
    slow_seconds = settings.liveness_timeout_seconds / _TICKS_PER_LIVENESS_TIMEOUT
    slow_ticks = round(slow_seconds / get_tick_seconds(settings))
    if state.attempt is not None:
        return slow_ticks if is_worker else 1
    return slow_ticks * _TICKS_PER_LIVENESS_TIMEOUT if is_worker else slow_ticks


@dataclass
class LinkHeartbeat:
    """The replica's end of one link. Every update is a heartbeat, and the process answers each."""

    expected_at: float
    """The cluster time by which the next message from the process should have arrived."""
    interval_ticks: int = 1
    unanswered_tick_count: int = 0
    _is_reply_due: bool = field(default=False, init=False)

    def record_update(self, now: float, tick_seconds: float) -> None:
        self._is_reply_due = True
        self.expected_at = min(self.expected_at, now + tick_seconds)

    def record_reply(self, now: float, tick_seconds: float) -> None:
        self._is_reply_due, self.unanswered_tick_count = False, 0
        self.expected_at = now + self.interval_ticks * tick_seconds

    def count_tick(self) -> None:
        """Ticks are counted, not seconds, so that a stall of the replica is no timeout."""
        self.unanswered_tick_count += self._is_reply_due

    @property
    def has_timed_out(self) -> bool:
        return self.unanswered_tick_count >= _MAX_UNANSWERED_TICKS

    def schedule_update(self, tick_number: int, interval_ticks: int) -> bool:
        """Return whether a heartbeat is due. Equal intervals share their ticks."""
        is_due = interval_ticks != self.interval_ticks or tick_number % interval_ticks == 0
        self.interval_ticks = interval_ticks
        return is_due
