"""What all phases share: their answers, and the wait before an abort."""

from dataclasses import dataclass, field
from typing import TypeVar

from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView

AnswerT = TypeVar("AnswerT")


@dataclass(frozen=True)
class UnmaskJob:
    """Enough members have revealed. The caller unmasks what the phase opens."""

    view: StateView
    run: RunView
    reveals: dict[int, bytes] = field(repr=False)
    """By member index."""
    has_slow_downloads: bool


class PhasePlanner:
    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        self.collection = PhaseCollection(run, presence, now)
        self.should_flush = False
        """Whether nodes should checkpoint at once, because no other upload is on its way."""
        self._presence = presence
        self._stalled_since: float | None = None

    def plan_step(self, view: StateView, now: float) -> Proposal | UnmaskJob | None:
        raise NotImplementedError

    def abort_for_deadline(self, view: StateView, now: float) -> Proposal:
        return transitions.abort_for_deadline(view.state, self.collection.view, now)

    def _select_answers(self, answer_type: type[AnswerT]) -> dict[int, AnswerT]:
        answers = self.collection.answers.items()
        return {position: answer for position, answer in answers if isinstance(answer, answer_type)}

    def _has_awaited_site(self, now: float) -> bool:
        return next(self.collection.iterate_awaited(now), None) is not None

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

    def _describe_failure(self, cause: str) -> str:
        return (
            f"phase {self.collection.view.state.phase} failed: {cause}; the round is retried. "
            "`secagg status` lists the missing sites"
        )

    def _abort(self, view: StateView, reason: AbortReason, cause: str, now: float) -> Proposal:
        run, message = self.collection.view, self._describe_failure(cause)
        exclusions = None if run.state.statement else self.collection.list_exclusions(now)
        return transitions.abort_attempt(
            view.state, run, reason, message, now, exclusions=exclusions
        )
