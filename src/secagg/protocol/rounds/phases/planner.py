"""What all phases share: their answers, their timeouts, and the wait before an abort."""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import TypeVar

from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import abort_messages, transitions
from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Exclusions, Proposal
from secagg.protocol.rounds.view import RunView, StateView

AnswerT = TypeVar("AnswerT")

_BUSY_TIMEOUT_FACTOR = 2.0
"""In units of `liveness_timeout_seconds`: how long a phase may last while answers keep arriving."""
_MIN_TIMEOUT_FACTOR = 0.8
"""Likewise: how long a site needs to leave a node whose failure only the sites can see."""


@dataclass(frozen=True)
class UnmaskJob:
    """Enough members have revealed. The caller unmasks what the phase opens."""

    view: StateView
    run: RunView
    reveals: dict[int, bytes] = field(repr=False)
    """By member index."""
    has_slow_downloads: bool


class PhasePlanner:
    """The base class of the planners, each of which decides when one phase of a run ends.

    The `Leader` creates one for each phase, and calls `plan_step` until that proposes a commit. A
    planner holds only volatile state, so a new leader simply creates another.
    """

    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        self.collection = PhaseCollection(run, presence, now)
        self.should_flush = False
        """Whether nodes should checkpoint at once, because no other upload is on its way."""
        self._presence = presence
        self._stalled_since: float | None = None
        self._answer_count = 0
        self._answered_at = now

    def plan_step(self, view: StateView, now: float) -> Proposal | UnmaskJob | None:
        raise NotImplementedError

    def abort_for_deadline(self, view: StateView, now: float) -> Proposal:
        return transitions.abort_for_deadline(view.state, self.collection.view, now)

    def _select_answers(self, answer_type: type[AnswerT]) -> dict[int, AnswerT]:
        answers = self.collection.answers.items()
        return {position: answer for position, answer in answers if isinstance(answer, answer_type)}

    def _has_awaited_site(self, now: float) -> bool:
        return next(self.collection.iterate_awaited(now), None) is not None

    def _has_timed_out(self, timeout_seconds: float, reserve_seconds: float, now: float) -> bool:
        """For a request that sites answer at once. Call it in every step that awaits a site.

        Recent answers or a failover extend `timeout_seconds`, but leave `reserve_seconds` before
        the upload deadline. For a connected site that is failing over, that is the extended one.
        """
        collection, run = self.collection, self.collection.view
        if len(collection.answers) > self._answer_count:
            self._answer_count, self._answered_at = len(collection.answers), now
        if now < collection.started_at + timeout_seconds:
            return False
        if now >= run.attempt.upload_deadline - reserve_seconds:
            return now >= run.attempt.extended_upload_deadline - reserve_seconds or not any(
                index in self._presence.connected for index in self._list_failover_sites(now)
            )
        liveness_timeout_seconds = run.attempt.settings.liveness_timeout_seconds
        if now < collection.started_at + _MIN_TIMEOUT_FACTOR * liveness_timeout_seconds:
            return False
        max_seconds = _BUSY_TIMEOUT_FACTOR * liveness_timeout_seconds
        if now < min(self._answered_at + timeout_seconds, collection.started_at + max_seconds):
            return False
        return not self._list_failover_sites(now)

    def _list_failover_sites(self, now: float) -> list[int]:
        """Return the roster indexes of the awaited sites that a node's failure is delaying."""
        sample = self.collection.view.context.sample
        indexes = (sample[position] for position in self.collection.iterate_awaited(now))
        return [index for index in indexes if self._presence.was_failing_over(index, now)]

    def _reset_stall(self) -> None:
        self._stalled_since = None

    def _has_stalled(self, now: float) -> bool:
        """An abort costs a round, so absent sites get one more liveness timeout to return."""
        if self._stalled_since is None:
            self._stalled_since = now
        return (
            now
            >= self._stalled_since + self.collection.view.attempt.settings.liveness_timeout_seconds
        )

    def _should_abort(self, now: float) -> bool:
        """For a phase before the uploads whose sites are too few: whether to stop waiting."""
        if now >= self.collection.view.attempt.upload_deadline:
            return True
        return self._has_stopped_waiting(now)

    def _has_stopped_waiting(self, now: float) -> bool:
        """Whether no site has been awaited for a whole liveness timeout."""
        if self._has_awaited_site(now):
            self._reset_stall()
            return False
        return self._has_stalled(now)

    def _abort(
        self,
        view: StateView,
        reason: AbortReason,
        cause: str,
        now: float,
        exclusions: Exclusions | None = None,
    ) -> Proposal:
        run = self.collection.view
        message = abort_messages.describe_phase_failure(run.state.phase, cause)
        return transitions.abort_attempt(
            view.state, run, reason, message, now, exclusions=exclusions
        )

    def _can_publish(self, state: ClusterState, positions: Collection[int]) -> bool:
        """Whether the committee would accept these sites as the survivor set."""
        context = self.collection.view.context
        indexes = {context.sample[position] for position in positions}
        rule = RetryRule(context, state.known_sums)
        return context.find_set_error(positions) is None and rule.is_permitted(indexes)

    def _abort_without_survivors(
        self, state: ClusterState, positions: Collection[int], now: float
    ) -> Proposal:
        """`positions` are all remaining sites. They are too few, or fail the retry check."""
        run, context = self.collection.view, self.collection.view.context
        new_exclusions = self.collection.list_exclusions(now)
        exclusions = run.state.exclusions | new_exclusions
        outlier_sizes = run.state.outlier_sizes | self.collection.outlier_sizes
        outliers = {item: name for item, name in outlier_sizes.items() if item not in positions}
        set_error = context.find_set_error(positions)
        if set_error is None:
            reason = AbortReason.RETRY_RULE
            reasons = set(exclusions.values()) - {Exclusion.RETRY_RULE}
            rule = RetryRule(context, state.known_sums)
            message = abort_messages.describe_retry_refusal(context, rule, positions, reasons)
        elif context.find_set_error([*positions, *outliers]) is None:
            reason = AbortReason.OUTLIERS
            message = abort_messages.describe_outliers(run, outliers, set_error)
        else:
            reason = AbortReason.TOO_FEW_SURVIVORS
            message = abort_messages.describe_phase_failure(run.state.phase, set_error)
        return transitions.abort_attempt(
            state, run, reason, message, now, exclusions=new_exclusions, outlier_sizes=outliers
        )
