"""The committee's phases: it confirms the survivor set, opens the trailer, then the vector."""

from msgspec.structs import replace

from secagg.protocol.messages import Confirmation, RevealAnswer
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.phases.planner import AnswerT, PhasePlanner, UnmaskJob
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.wire import list_positions


class _CommitteePlanner(PhasePlanner):
    def _select_member_answers(self, answer_type: type[AnswerT]) -> dict[int, AnswerT]:
        answers = self._select_answers(answer_type)
        committee = enumerate(self.collection.view.context.committee)
        return {index: answers[position] for index, position in committee if position in answers}

    def _abort_without_members(self, view: StateView, now: float) -> Proposal | None:
        if self._has_awaited_site(now):
            self._reset_stall()
            return None
        if not self._has_stalled(now):
            return None
        cause = (
            f"{len(self.collection.answers)} committee members answered, expected "
            f"threshold={self.collection.view.context.parameters.threshold} with correct shares"
        )
        return self._abort(view, AbortReason.TOO_FEW_MEMBERS, cause, now)


class ConfirmPlanner(_CommitteePlanner):
    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        run = self.collection.view
        if len(self.collection.answers) < run.context.parameters.threshold:
            return self._abort_without_members(view, now)
        confirmations = self._select_member_answers(Confirmation)
        signatures = {index: answer.signature for index, answer in confirmations.items()}
        return transitions.certify_survivors(view.state, run, signatures, now)


class RevealPlanner(_CommitteePlanner):
    """Issues one `UnmaskJob` at a time. A job that cannot end the phase reports why."""

    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        super().__init__(run, presence, now)
        self._min_reveal_count = run.context.parameters.threshold
        self._job_reveal_count: int | None = None
        self._needs_extensions = False

    def wait_for_more_reveals(self) -> None:
        """The last job held too few correct shares."""
        self._min_reveal_count = (self._job_reveal_count or 0) + 1
        self._job_reveal_count = None

    def wait_for_extensions(self) -> None:
        """The sum did not fit the base parts of the narrow uploads."""
        self._needs_extensions = self.should_flush = True
        self._job_reveal_count = None

    def plan_step(self, view: StateView, now: float) -> Proposal | UnmaskJob | None:
        run = self.collection.view
        if self._job_reveal_count is not None:
            return None
        if len(self.collection.answers) < self._min_reveal_count:
            return self._abort_without_members(view, now)
        if self._needs_extensions and (missing := list_positions(run.missing_survivor_extensions)):
            return self._abort_without_extensions(view, missing, now)
        self._job_reveal_count = len(self.collection.answers)
        reveals = self._select_member_answers(RevealAnswer)
        # The presence also keeps the reports of sites that stopped long ago.
        live_sites = {run.context.sample[item] for item in list_positions(run.key_holders)}
        live_sites |= view.next_sample & self._presence.list_available_sites(now)
        return UnmaskJob(
            view,
            run,
            {index: answer.shares for index, answer in reveals.items()},
            view.pacing.has_slow_links(map(self._presence.get_report, live_sites)),
        )

    def _abort_without_extensions(
        self, view: StateView, missing: list[int], now: float
    ) -> Proposal | None:
        """An absent site's extension may still be on a node, which then commits it at once."""
        context = self.collection.view.context
        absent = [
            item for item in missing if not self._presence.is_awaited(context.sample[item], now)
        ]
        if not absent:
            self._reset_stall()
        if not absent or not self._has_stalled(now):
            return None
        site_ids = [context.sites[item].site_id for item in absent[:5]]
        cause = f"site_ids={site_ids} left before they sent the second"
        return self._abort_for_extensions(view, cause, now)

    def abort_for_deadline(self, view: StateView, now: float) -> Proposal:
        """A retry with the same encoding would wait for the same extensions, and miss it again."""
        if not self._needs_extensions:
            return super().abort_for_deadline(view, now)
        round_seconds = self.collection.view.attempt.settings.round_seconds
        cause = f"round_seconds={round_seconds:g} left too little time for the second"
        return self._abort_for_extensions(view, cause, now)

    def _abort_for_extensions(self, view: StateView, cause: str, now: float) -> Proposal:
        message = (
            f"the updates grew beyond the first part of the narrow uploads, and {cause}; "
            "no action is needed, the retry sends both as one"
        )
        # Without a history, no attempt has extensions until a version is published.
        scales = view.state.scales and replace(view.state.scales, amplitudes=None)
        return transitions.abort_attempt(
            view.state,
            self.collection.view,
            AbortReason.EXTENSION_MISSING,
            message,
            now,
            scales=scales,
        )
