"""The committee's confirm phases, and what they share with its reveal phases."""

from secagg.protocol.messages import Confirmation, SumConfirmation
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.phases.planner import AnswerT, PhasePlanner
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView


class CommitteePlanner(PhasePlanner):
    """Proceeds at `threshold` answers, so a hung or vanished member costs no time."""

    def _select_member_answers(self, answer_type: type[AnswerT]) -> dict[int, AnswerT]:
        answers = self._select_answers(answer_type)
        committee = enumerate(self.collection.view.context.committee)
        return {index: answers[position] for index, position in committee if position in answers}

    def _abort_without_members(
        self, view: StateView, answer_count: int, now: float
    ) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        if not self._has_stopped_waiting(now):
            return None
        cause = (
            f"{answer_count} committee members answered, expected "
            f"threshold={run.context.parameters.threshold}"
        )
        # A survivor stays one in the record, even if it has left since.
        exclusions = None if run.state.statement else collection.list_exclusions(now)
        return self._abort(view, AbortReason.TOO_FEW_MEMBERS, cause, now, exclusions)


class ConfirmPlanner(CommitteePlanner):
    """Collects the certificate of a small sum's set, or of the survivor set."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        run = self.collection.view
        if len(self.collection.answers) < run.context.parameters.threshold:
            return self._abort_without_members(view, len(self.collection.answers), now)
        answers = self._select_member_answers(Confirmation) | self._select_member_answers(
            SumConfirmation
        )
        signatures = {index: answer.signature for index, answer in answers.items()}
        if run.state.phase is Phase.CONFIRM:
            return transitions.certify_survivors(view.state, run, signatures, now)
        return transitions.certify_sum(view.state, run, signatures, now)
