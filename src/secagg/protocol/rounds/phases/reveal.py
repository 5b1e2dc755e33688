"""The committee's last two phases: it opens the trailer, then the vector."""

from secagg.protocol.messages import RevealAnswer
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.phases.committee import CommitteePlanner
from secagg.protocol.rounds.phases.planner import UnmaskJob
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.slow_downloads import has_slow_downloads
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView


class RevealPlanner(CommitteePlanner):
    """Issues one `UnmaskJob` at a time. A job that cannot end the phase reports why."""

    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        super().__init__(run, presence, now)
        self._min_reveal_count = run.context.parameters.threshold
        self._job_reveal_count: int | None = None

    def wait_for_more_reveals(self) -> None:
        """The last job held too few correct shares."""
        self._min_reveal_count = (self._job_reveal_count or 0) + 1
        self._job_reveal_count = None

    def plan_step(self, view: StateView, now: float) -> Proposal | UnmaskJob | None:
        run = self.collection.view
        if self._job_reveal_count is not None:
            return None
        if len(self.collection.answers) < run.context.parameters.threshold:
            return self._abort_without_members(view, len(self.collection.answers), now)
        if len(self.collection.answers) < self._min_reveal_count:
            return self._abort_for_bad_shares(view, now)
        self._job_reveal_count = len(self.collection.answers)
        reveals = self._select_member_answers(RevealAnswer)
        return UnmaskJob(
            view,
            run,
            {index: answer.shares for index, answer in reveals.items()},
            has_slow_downloads(view, run, self._presence, now),
        )

    def _abort_for_bad_shares(self, view: StateView, now: float) -> Proposal | None:
        if not self._has_stopped_waiting(now):
            return None
        cause = (
            f"{len(self.collection.answers)} committee members answered, but for some site fewer "
            f"than threshold={self.collection.view.context.parameters.threshold} shares are correct"
        )
        return self._abort(view, AbortReason.BAD_SHARES, cause, now)
