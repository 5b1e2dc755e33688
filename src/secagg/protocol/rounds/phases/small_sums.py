"""The reveal phases of the small sums. The first commits the limits, and the second the plan.

If early ones are committed already, each sum verifies them instead.
"""

from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.messages import SumAnswer, SumRefusal
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import abort_messages, transitions
from secagg.protocol.rounds.phases.committee import CommitteePlanner
from secagg.protocol.rounds.plans import (
    awaits_rates,
    find_early_plan_error,
    get_forecast,
    plan_uploads,
)
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.sharing.field import Elements
from secagg.protocol.sharing.reports import SumKind, restore_report_sum
from secagg.protocol.vector.bound_report import decode_bounds
from secagg.protocol.vector.forecast import anticipate_signs, create_forecast
from secagg.protocol.vector.size_report import find_disputed_size, summarize_sizes
from secagg.protocol.wire import list_positions


class SumRevealPlanner(CommitteePlanner):
    """Restores the size sum or the bound sum from the members' shares, and proposes the next phase.

    If the sum of the shares fails its checksum, it waits for further members before it aborts.
    """

    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        super().__init__(run, presence, now)
        self._failed_share_count = 0
        """The number of shares from which the sum last failed its checksum."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        run = self.collection.view
        kind, threshold = run.sum_statement.kind, run.context.parameters.threshold
        answers = self._select_member_answers(SumAnswer)
        if len(answers) < threshold:
            return self._abort_for_refusals(view, len(answers), now)
        if (
            kind is SumKind.BOUND
            and not run.is_early
            and awaits_rates(view, run, self._presence, list_positions(run.uploaders), now)
        ):
            return None
        if len(answers) > self._failed_share_count:
            shares = {index: answer.share for index, answer in answers.items()}
            total = restore_report_sum(run.report_layout, run.state.digest, kind, shares)
            if total is not None:
                return self._commit_sum(view, total, now)
            self._failed_share_count = len(answers)
            self._reset_stall()
        # One more share tolerates one incorrect share. It may be that of a hung member.
        if len(answers) == threshold and self.collection.pending and not self._has_stalled(now):
            return None
        cause = f"the {kind} sum of {len(answers)} members' shares fails its checksum"
        return self._abort_for_corruption(view, cause, now)

    def _abort_for_refusals(self, view: StateView, share_count: int, now: float) -> Proposal | None:
        """A certified set cannot change, so only a retry can leave out a sender of bad shares."""
        run, context = self.collection.view, self.collection.view.context
        spare_count = context.size - context.policy.min_survivors
        senders: set[int] = set()
        refusals = self._select_answers(SumRefusal)
        for refusal in refusals.values():
            positions = context.list_positions(refusal.senders)
            if len(positions) <= max(spare_count, 1):  # Otherwise the member itself is at fault.
                senders.update(positions)
        if not senders:
            return self._abort_without_members(view, share_count, now)
        awaited_count = sum(1 for _ in self.collection.iterate_awaited(now))
        if share_count + awaited_count >= context.parameters.threshold:
            return None
        cause = (
            f"{len(refusals)} committee members cannot decrypt the shares of "
            f"{abort_messages.format_sites(context, senders)}, so fewer than "
            f"threshold={context.parameters.threshold} can answer for the "
            f"{run.sum_statement.kind} sum. Check the software and the memory of those sites"
        )
        exclusions = dict.fromkeys(senders, Exclusion.BAD_SHARES)
        return self._abort(view, AbortReason.BAD_SHARES, cause, now, exclusions)

    def _abort_for_corruption(self, view: StateView, cause: str, now: float) -> Proposal:
        cause += ". If that repeats, retries omit sites in turn, to find one that sends bad data"
        return self._abort(view, AbortReason.CHECKSUM_MISMATCH, cause, now)

    def _commit_sum(self, view: StateView, total: Elements, now: float) -> Proposal:
        kind = self.collection.view.sum_statement.kind
        commit = self._commit_plan if kind is SumKind.BOUND else self._commit_limits
        try:
            return commit(view, total, now)
        except ProtocolError as error:
            return self._abort_for_corruption(view, f"the {kind} sum is invalid: {error}", now)

    def _commit_limits(self, view: StateView, total: Elements, now: float) -> Proposal:
        run, state = self.collection.view, view.state
        policy, reporter_count = run.context.policy, int(run.reporters.sum())
        sizes = summarize_sizes(total, reporter_count, policy, state.retry.opened_limits)
        size = None
        if run.is_early:
            size = find_disputed_size(total, reporter_count, policy, sizes.limits, run.limits)
        if size and sizes.may_have_outliers:
            forecast = state.forecast and replace(state.forecast, is_reliable=False)
            cause = f"this round's limit of {size} may select other outliers"
            return self._abort_for_mismatch(replace(state, forecast=forecast), cause, now)
        # The early limits are then waived, and the uploads that they withheld start only now.
        return transitions.commit_limits(state, run, sizes, now, is_extended=size is not None)

    def _commit_plan(self, view: StateView, total: Elements, now: float) -> Proposal:
        run, presence = self.collection.view, self._presence
        bounds = decode_bounds(total, run.base_model, run.context.size)
        error = find_early_plan_error(view, run, presence, bounds)
        forecast = create_forecast(
            get_forecast(view, run),
            run.sizes,
            bounds,
            run.context.policy,
            base_version=run.context.descriptor.base_version,
            is_reliable=not error,
        )
        state = replace(view.state, forecast=forecast)
        if not run.is_early:
            positions = list_positions(run.uploaders)
            bounds = anticipate_signs(bounds, run.base_model, get_forecast(view, run))
            plan = plan_uploads(view, run, presence, run.sizes, bounds, positions)
            return transitions.commit_plan(state, run, plan, now)
        if error is not None:
            return self._abort_for_mismatch(state, error, now)
        return transitions.commit_plan(state, run, run.state.encoding, now)

    def _abort_for_mismatch(self, state: ClusterState, cause: str, now: float) -> Proposal:
        """The early uploads stay masked for ever, and the retry has new keys."""
        reason = AbortReason.EARLY_PLAN_MISMATCH
        message = abort_messages.describe_early_plan_mismatch(cause)
        return transitions.abort_attempt(state, self.collection.view, reason, message, now)
