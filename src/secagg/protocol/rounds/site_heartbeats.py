"""How often a site reports to its node.

A heartbeat is how a site finds that its node has failed, and heartbeats are most of what a node
does between transfers. So a site reports only as often as it must to change nodes before a phase
needs it. Intervals are multiples of `Settings.heartbeat_seconds`, which is 3 s in a 600 s round.
"""

from dataclasses import dataclass
from typing import Self

from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.scheduling import get_idle_seconds
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import StateView

IDLE_FACTOR = 5
"""For a site that the next phase does not need."""
UNNEEDED_FACTOR = 15
"""For a site that the next attempt does not need. Proxies often close a connection after 50 s."""
_LEAD_INTERVAL_COUNT = 2
"""A long interval ends this many times its length before the site is needed."""
_MIN_ROSTER_RATIO = 2
"""Of the sample size. A draw from such a roster does not need the sites of a failed node."""
_TASK_DELAY_SECONDS_PER_SITE = 0.003


def get_task_delay(view: StateView) -> float:
    """Return the period over which sites open a task's sessions. Its steps wait 4 times as long."""
    max_seconds = view.state.current_settings.liveness_timeout_seconds / 2
    return min(_TASK_DELAY_SECONDS_PER_SITE * len(view.roster.sites), max_seconds)


def is_end_distant(
    view: StateView, collection: PhaseCollection, now: float, *, was_distant: bool
) -> bool:
    """Whether the uploads will last long enough for an idle site to change nodes meanwhile.

    A near end needs twice the time to count as distant, because each change costs a status.
    """
    run = collection.view
    heartbeat_seconds = run.attempt.settings.heartbeat_seconds
    lead_seconds = _LEAD_INTERVAL_COUNT * IDLE_FACTOR * heartbeat_seconds * (2 - was_distant)
    if run.state.phase is Phase.UPLOAD:
        if now < collection.started_at + heartbeat_seconds:
            return was_distant  # There may be no estimate yet.
        return collection.expected_upload_end > now + lead_seconds
    if run.is_early:  # The round may end with the last report.
        expected_end = run.attempt.opened_at + view.state.last_training_seconds
        return run.state.phase is Phase.REPORT and expected_end > now + lead_seconds
    last_upload = view.state.last_upload
    is_before_uploads = run.state.statement is None
    return is_before_uploads and last_upload is not None and last_upload.seconds > lead_seconds


@dataclass(frozen=True)
class Outlook:
    """The inputs of every site's interval that change without a new view."""

    is_opening_near: bool = True
    is_opening_distant: bool = False
    is_end_distant: bool = False
    """The leader's result of `is_end_distant`."""

    @classmethod
    def create(cls, view: StateView, now: float, *, is_end_distant: bool) -> Self:
        lead_seconds = _LEAD_INTERVAL_COUNT * view.state.current_settings.heartbeat_seconds
        idle_seconds = get_idle_seconds(view.state, now)
        return cls(
            is_opening_near=idle_seconds <= IDLE_FACTOR * lead_seconds,
            is_opening_distant=idle_seconds > UNNEEDED_FACTOR * lead_seconds,
            is_end_distant=is_end_distant,
        )

    def get_interval_factor(self, view: StateView, index: int) -> int:
        """Return the interval of the site at roster index `index`."""
        run = view.run
        position = run.context.position_by_index.get(index) if run else None
        if run is not None and position is not None:
            return IDLE_FACTOR if run.committed[position] and self.is_end_distant else 1
        if index in view.next_sample:
            return 1 if self.is_opening_near and not self.is_end_distant else IDLE_FACTOR
        if run is None and not view.next_sample and self.is_opening_near:
            return 1  # Until a sample is announced, any site may be needed at a moment's notice.
        is_unneeded = bool(view.next_sample) or (run is None and self.is_opening_distant)
        has_spare_sites = len(view.roster.sites) >= _MIN_ROSTER_RATIO * view.policy.sample_size
        return UNNEEDED_FACTOR if is_unneeded and has_spare_sites else IDLE_FACTOR
