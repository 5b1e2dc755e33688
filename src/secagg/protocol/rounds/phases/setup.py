"""The keys phase and the shares phase."""

from msgspec.structs import replace

from secagg.protocol.messages import KeysAnswer, SharesAnswer
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.reported_sums import select_credible_sums
from secagg.protocol.rounds.scheduling import Scheduler
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.wire import pack_indexes

_PHASE_FRACTION = 0.2
"""Of the upload window: the timeout of each of the two phases."""


class SetupPlanner(PhasePlanner):
    def __init__(self, run: RunView, presence: Presence, scheduler: Scheduler, now: float) -> None:
        super().__init__(run, presence, now)
        self._scheduler = scheduler

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        is_keys = run.state.phase is Phase.KEYS
        if self._has_awaited_site(now):
            self._reset_stall()
            timeout_seconds = _PHASE_FRACTION * run.attempt.settings.upload_window_seconds
            # The later phases keep their time.
            reserve_seconds = (2 if is_keys else 1) * timeout_seconds
            if not self._has_timed_out(timeout_seconds, reserve_seconds, now):
                return None
        if set_error := self._find_set_error():
            if not self._should_abort(now):
                return None
            reason = AbortReason.TOO_FEW_KEYS if is_keys else AbortReason.TOO_FEW_PARTICIPANTS
            return self._abort(view, reason, set_error, now, collection.list_exclusions(now))
        if is_keys:
            return self._close_keys(view, now)
        answers = self._select_answers(SharesAnswer)
        return transitions.close_shares(
            view.state, run, answers, collection.list_exclusions(now), now
        )

    def _find_set_error(self) -> str | None:
        run, answers = self.collection.view, self.collection.answers
        if set_error := run.context.find_set_error(answers):
            return set_error
        member_count = sum(position in answers for position in run.context.committee)
        threshold = run.context.parameters.threshold
        if run.state.phase is Phase.KEYS and member_count < threshold:
            return f"{member_count} committee members posted keys, expected threshold={threshold}"
        return None

    def _close_keys(self, view: StateView, now: float) -> Proposal:
        state, run = view.state, self.collection.view
        answers = self._select_answers(KeysAnswer)
        reports = {position: answer.known_sums for position, answer in answers.items()}
        reported_sums = remove_waived_sums(
            select_credible_sums(run.context, reports),
            state.signed_waivers,
            view.authority_key,
            state.base_id,
        )
        sums, retry = state.known_sums.merge_sums(reported_sums), state.retry
        if sums != state.known_sums:  # The acceptance did not consider the sites of the new sets.
            retry = replace(retry, accepts_changed_results=False)
        state = replace(
            state,
            revealed_sets=sums.revealed_sets,
            retry=retry,
            next_sample=self._announce_next_sample(view, now),
        )
        return transitions.close_keys(
            state, run, answers, self.collection.list_exclusions(now), now
        )

    def _announce_next_sample(self, view: StateView, now: float) -> bytes | None:
        state = view.state
        if state.next_sample or state.head_manifest.version + 1 == state.settings.max_versions:
            return state.next_sample
        sample = self._scheduler.draw_next_sample(view, now)
        return pack_indexes(sample) if sample else None
