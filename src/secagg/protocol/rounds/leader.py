"""The round state machine: from the committed state, answers and the time to the next step.

The caller commits each proposal, then passes the committed state to `adopt_view`. Safety rests on
the compare-and-swap alone; a leader with stale knowledge or a wrong clock only loses time.
"""

import random
from dataclasses import dataclass, field
from typing import TypeVar

from secagg.protocol.descriptor import RunKind
from secagg.protocol.messages import (
    Confirmation,
    KeysAnswer,
    Report,
    RevealAnswer,
    SharesAnswer,
    SiteMessage,
)
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.scheduling import Scheduler, draw_sample, find_retry_conflict
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.encoding import Encoding
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.wire import Flags, encode, list_positions, pack_indexes, pack_positions

_SETUP_PHASE_FRACTION = 0.2
"""Of the upload window: the deadline of the keys phase and of the shares phase."""
_BUSY_SETUP_SILENCES = 2.0
"""In units of `silence_seconds`: how long such a phase may last while answers keep arriving."""
_CALIBRATION_GRACE_FRACTION = 0.1
"""Of the attempt's age: how long a calibration waits for more than the minimum of answers."""
_MIN_CALIBRATION_GRACE_SECONDS = 1.0

AnswerT = TypeVar("AnswerT")


@dataclass(frozen=True)
class UnmaskJob:
    """Enough members have revealed. The caller unmasks, then publishes or aborts."""

    view: StateView
    run: RunView
    reveals: dict[int, bytes] = field(repr=False)
    """By member index."""
    has_slow_downloads: bool


class Leader:
    def __init__(self, view: StateView, generator: random.Random, now: float) -> None:
        self.view = view
        self.presence = Presence(view.state, now)
        self.scheduler = Scheduler(self.presence, generator)
        self.collection: PhaseCollection | None = None
        self.should_flush = False
        """Whether nodes should checkpoint at once, because no other upload is on its way."""
        self._generator, self._planned_at = generator, now
        self._start_phase(now)

    def _start_phase(self, now: float) -> None:
        run = self.view.run
        self.collection = PhaseCollection(run, self.presence, now) if run else None
        self.should_flush = self._is_unmasking = False
        self._tried_reveal_count = self._answer_count = 0
        self._answered_at = now
        self._stalled_since: float | None = None
        self._sufficient_since: float | None = None
        self._flushing_since: float | None = None

    def adopt_view(self, view: StateView, now: float) -> None:
        self.view = view
        self.presence.adopt_state(view.state, now)
        if self.collection and view.run and view.run.step == self.collection.view.step:
            self.collection.update_view(view.run, now)
        else:
            self._start_phase(now)

    def receive_message(self, site_index: int, message: SiteMessage) -> None:
        if isinstance(message, Report):
            self.presence.set_report(site_index, message)
        elif self.collection is not None:
            position = self.collection.view.context.position_by_index.get(site_index)
            if position is not None:
                self.collection.add_answer(position, message)

    def request_more_reveals(self) -> None:
        """The last `UnmaskJob` held too few correct shares."""
        self._is_unmasking = False

    def plan_step(self, now: float) -> Proposal | UnmaskJob | None:
        state, collection = self.view.state, self.collection
        if now - self._planned_at > state.current_settings.silence_seconds / 2:
            self.presence.suspend_all_links(now)  # This process or the store was stalled.
        self._planned_at = now
        if collection is None:
            return self.scheduler.plan_step(self.view, now)
        if now >= collection.view.attempt.deadline:
            return transitions.abort_for_deadline(state, collection.view, now)
        match collection.view.run.phase:
            case Phase.KEYS | Phase.SHARES:
                return self._plan_setup(collection, now)
            case Phase.UPLOAD:
                return self._plan_upload(collection, now)
            case Phase.CONFIRM:
                return self._plan_confirm(collection, now)
            case Phase.REVEAL:
                return self._plan_reveal(collection, now)

    def _plan_setup(self, collection: PhaseCollection, now: float) -> Proposal | None:
        state, view = self.view.state, collection.view
        if len(collection.answers) > self._answer_count:
            self._answer_count, self._answered_at = len(collection.answers), now
        if not self._is_setup_overdue(collection, now) and self._has_awaited_site(collection, now):
            return None
        is_keys = view.run.phase is Phase.KEYS
        answered = view.context.unpack(pack_positions(collection.answers, view.context.size))
        defect = view.context.find_survivor_defect(answered)
        if defect or (is_keys and (defect := self._find_committee_defect(collection, answered))):
            reason = AbortReason.TOO_FEW_KEYS if is_keys else AbortReason.TOO_FEW_PARTICIPANTS
            return self._abort_if_stalled(collection, reason, defect, now)
        exclusions = collection.list_exclusions(now)
        if is_keys:
            answers = _select_answers(collection, KeysAnswer)
            return transitions.close_keys(
                state, view, answers, exclusions, self._announce_next_sample(now), now
            )
        bundles = {
            position: answer.bundle
            for position, answer in _select_answers(collection, SharesAnswer).items()
        }
        encoding = encode(self._plan_encoding(collection, now))
        return transitions.close_shares(state, view, bundles, exclusions, encoding, now)

    def _is_setup_overdue(self, collection: PhaseCollection, now: float) -> bool:
        """A failover or recent answers extend the phase, if later phases keep their time."""
        view = collection.view
        phase_seconds = _SETUP_PHASE_FRACTION * view.attempt.settings.upload_window_seconds
        if now < collection.started_at + phase_seconds:
            return False
        later_phase_count = 2 if view.run.phase is Phase.KEYS else 1
        if now >= view.attempt.upload_deadline - later_phase_count * phase_seconds:
            return True
        max_seconds = _BUSY_SETUP_SILENCES * view.attempt.settings.silence_seconds
        if now < min(self._answered_at + phase_seconds, collection.started_at + max_seconds):
            return False
        return not self._has_delayed_site(collection, now)

    def _announce_next_sample(self, now: float) -> bytes | None:
        state = self.view.state
        if state.next_sample or state.head_manifest.version + 1 == state.settings.max_versions:
            return state.next_sample
        sample = draw_sample(self.view, self._generator, self.presence.list_available_sites(now))
        return pack_indexes(sample) if sample else None

    def _plan_encoding(self, collection: PhaseCollection, now: float) -> Encoding:
        view, scales = collection.view, self.view.state.scales
        settings, context = view.attempt.settings, view.context
        if context.descriptor.kind is RunKind.CALIBRATION or scales is None:
            return Encoding(
                modulus_bits=32, steps=(), dropped_bits=bytes(context.size), metric_names=()
            )
        narrow_positions = self.view.pacing.select_narrow_positions(
            {item: self.presence.get_report(context.sample[item]) for item in collection.answers}
        )
        return plan_encoding(
            view.base_model,
            scales,
            settings,
            sample_size=context.size,
            participant_count=len(collection.answers),
            narrow_positions=narrow_positions,
            can_split=False,
        )

    def _plan_upload(self, collection: PhaseCollection, now: float) -> Proposal | None:
        view = collection.view
        collection.update_estimates(now)
        seconds_left = view.attempt.upload_deadline - now
        self.should_flush = seconds_left < view.attempt.settings.heartbeat_seconds or all(
            collection.has_sent_upload(position) for position in collection.iterate_awaited(now)
        )
        self._flushing_since = (self._flushing_since or now) if self.should_flush else None
        is_calibration = view.context.descriptor.kind is RunKind.CALIBRATION
        has_time = any(
            now < collection.get_upload_deadline(position)
            for position in collection.iterate_awaited(now)
        )
        is_open = has_time and self._has_awaited_site(collection, now)
        if is_open and not (is_calibration and self._is_calibration_ready(collection, now)):
            return None
        if defect := view.context.find_survivor_defect(view.committed):
            return self._abort_if_stalled(collection, AbortReason.TOO_FEW_SURVIVORS, defect, now)
        exclusions = collection.list_exclusions(now)
        survivor_indexes = [view.context.sample[item] for item in list_positions(view.committed)]
        if not is_calibration and (site_ids := find_retry_conflict(self.view, survivor_indexes)):
            message = (
                f"this survivor set differs from one that was already revealed on the same base "
                f"version only by site_ids={site_ids}, so the two sums would expose their updates; "
                "bring back the missing sites, or accept the exposure with `secagg retry allow`"
            )
            return transitions.abort_attempt(
                self.view.state, view, AbortReason.RETRY_RULE, message, now, exclusions=exclusions
            )
        cutoff_at = (self._flushing_since or now) if exclusions else None
        return transitions.freeze_survivors(self.view.state, view, exclusions, cutoff_at, now)

    def _has_delayed_site(self, collection: PhaseCollection, now: float) -> bool:
        return any(
            self.presence.was_failing_over(collection.view.context.sample[position], now)
            for position in collection.iterate_awaited(now)
        )

    def _is_calibration_ready(self, collection: PhaseCollection, now: float) -> bool:
        view = collection.view
        if self._sufficient_since is None:
            if view.context.find_survivor_defect(view.committed):
                return False
            self._sufficient_since = now
        age_seconds = self._sufficient_since - view.attempt.opened_at
        grace_seconds = max(
            _MIN_CALIBRATION_GRACE_SECONDS, _CALIBRATION_GRACE_FRACTION * age_seconds
        )
        return now >= self._sufficient_since + grace_seconds

    def _plan_confirm(self, collection: PhaseCollection, now: float) -> Proposal | None:
        if len(collection.answers) < collection.view.context.parameters.threshold:
            return self._abort_without_members(collection, now)
        confirmations = _select_member_answers(collection, Confirmation)
        signatures = {index: answer.signature for index, answer in confirmations.items()}
        return transitions.certify_survivors(self.view.state, collection.view, signatures, now)

    def _plan_reveal(self, collection: PhaseCollection, now: float) -> Proposal | UnmaskJob | None:
        view, reveal_count = collection.view, len(collection.answers)
        if self._is_unmasking:
            return None
        if reveal_count < max(view.context.parameters.threshold, self._tried_reveal_count + 1):
            return self._abort_without_members(collection, now)
        self._is_unmasking, self._tried_reveal_count = True, reveal_count
        reveals = _select_member_answers(collection, RevealAnswer)
        # The presence also keeps the reports of sites that stopped long ago.
        live_sites = {view.context.sample[item] for item in list_positions(view.key_holders)}
        live_sites |= self.view.next_sample & self.presence.list_available_sites(now)
        return UnmaskJob(
            self.view,
            view,
            {index: answer.shares for index, answer in reveals.items()},
            self.view.pacing.has_slow_links(map(self.presence.get_report, live_sites)),
        )

    def _abort_without_members(self, collection: PhaseCollection, now: float) -> Proposal | None:
        if self._has_awaited_site(collection, now):
            return None
        defect = (
            f"{len(collection.answers)} committee members answered, expected "
            f"threshold={collection.view.context.parameters.threshold} with correct shares"
        )
        return self._abort_if_stalled(collection, AbortReason.TOO_FEW_MEMBERS, defect, now)

    def _find_committee_defect(self, collection: PhaseCollection, answered: Flags) -> str | None:
        context = collection.view.context
        member_count, threshold = answered[context.committee].sum(), context.parameters.threshold
        if member_count >= threshold:
            return None
        return f"{member_count} committee members posted keys, expected threshold={threshold}"

    def _has_awaited_site(self, collection: PhaseCollection, now: float) -> bool:
        if next(collection.iterate_awaited(now), None) is None:
            return False
        self._stalled_since = None
        return True

    def _abort_if_stalled(
        self, collection: PhaseCollection, reason: AbortReason, defect: str, now: float
    ) -> Proposal | None:
        """An abort costs a round, so absent sites get extra time while the window is open."""
        view = collection.view
        is_window_open = view.run.phase in (Phase.CONFIRM, Phase.REVEAL) or (
            now < collection.common_upload_deadline
        )
        if is_window_open:
            if self._has_awaited_site(collection, now):
                return None
            if self._stalled_since is None:
                self._stalled_since = now
            if now < self._stalled_since + view.attempt.settings.silence_seconds:
                return None
        message = (
            f"phase {view.run.phase} failed: {defect}; the round is retried. "
            "`secagg status` lists the missing sites"
        )
        has_survivor_set = view.run.statement is not None
        exclusions = None if has_survivor_set else collection.list_exclusions(now)
        return transitions.abort_attempt(
            self.view.state, view, reason, message, now, exclusions=exclusions
        )


def _select_answers(collection: PhaseCollection, answer_type: type[AnswerT]) -> dict[int, AnswerT]:
    answers = collection.answers.items()
    return {position: answer for position, answer in answers if isinstance(answer, answer_type)}


def _select_member_answers(
    collection: PhaseCollection, answer_type: type[AnswerT]
) -> dict[int, AnswerT]:
    answers = _select_answers(collection, answer_type)
    committee = enumerate(collection.view.context.committee)
    return {index: answers[position] for index, position in committee if position in answers}
