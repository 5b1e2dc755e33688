"""The reveal phases of the small sums. The first commits the limits, and the second the plan."""

from secagg.errors import ProtocolError
from secagg.protocol.messages import SumAnswer, SumRefusal
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import abort_messages, transitions
from secagg.protocol.rounds.floor_margin import get_missed_floor_count
from secagg.protocol.rounds.phases.committee import CommitteePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.sharing.field import Elements
from secagg.protocol.sharing.reports import SumKind, restore_report_sum
from secagg.protocol.vector.bound_report import decode_bounds
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.size_report import summarize_sizes
from secagg.protocol.wire import encode, list_positions


class SumRevealPlanner(CommitteePlanner):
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
        run = self.collection.view
        kind = run.sum_statement.kind
        try:
            if kind is SumKind.BOUND:
                return transitions.commit_plan(
                    view.state, run, self._plan_uploads(view, total), now
                )
            sizes = summarize_sizes(
                total, int(run.reporters.sum()), run.context.policy, view.state.retry.opened_limits
            )
        except ProtocolError as error:
            return self._abort_for_corruption(view, f"the {kind} sum is invalid: {error}", now)
        return transitions.commit_limits(view.state, run, sizes, now)

    def _plan_uploads(self, view: StateView, total: Elements) -> bytes:
        """Plan at full width first, because that upload's size decides which links are slow."""
        run, context = self.collection.view, self.collection.view.context
        bounds = decode_bounds(total, run.base_model, context.size)
        positions = list_positions(run.uploaders)

        def create_plan(narrow_positions: list[int]) -> bytes:
            encoding = plan_encoding(
                run.base_model,
                run.sizes,
                bounds,
                context.policy,
                site_count=len(positions),
                narrow_positions=narrow_positions,
                metric_names=run.attempt.settings.metrics,
                group_key_digest=run.state.group_key_digest,
                missed_floor_count=get_missed_floor_count(view.state),
            )
            return encode(encoding)

        plan = create_plan([])
        upload_size = UploadFormat(context, plan, run.base_model).get_upload_size(positions[0])
        reports = {item: self._presence.get_report(context.sample[item]) for item in positions}
        narrow_positions = view.pacing.scale_uploads(upload_size).select_narrow_positions(reports)
        return create_plan(narrow_positions) if narrow_positions else plan
