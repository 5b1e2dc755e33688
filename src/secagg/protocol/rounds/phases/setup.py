"""The keys phase and the shares phase."""

import dataclasses
import random
from collections.abc import Set

from msgspec.structs import replace

from secagg.protocol.descriptor import RunKind
from secagg.protocol.messages import KeysAnswer, SharesAnswer
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.reported_sums import (
    select_enforced_sums,
    select_possible_sets,
    select_reported_sums,
)
from secagg.protocol.rounds.retry_rule import MIN_DIFFERENT_SITES, RetryRule, merge_inferred_sums
from secagg.protocol.rounds.scheduling import draw_sample
from secagg.protocol.rounds.state import ClusterState, Phase, create_known_sum_records
from secagg.protocol.rounds.survivor_search import select_deferred_sites
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.sharing.group_key import combine_links
from secagg.protocol.vector.encoding import Encoding
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.wire import encode, pack_indexes, pack_positions, unpack_indexes

_PHASE_FRACTION = 0.2
"""Of the upload window: the deadline of each of the two phases."""
_BUSY_TIMEOUT_FACTOR = 2.0
"""In units of `liveness_timeout_seconds`: how long a phase may last while answers keep arriving."""


class SetupPlanner(PhasePlanner):
    def __init__(
        self, run: RunView, presence: Presence, generator: random.Random, now: float
    ) -> None:
        super().__init__(run, presence, now)
        self._generator = generator
        self._answer_count = 0
        self._answered_at = now

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        if len(collection.answers) > self._answer_count:
            self._answer_count, self._answered_at = len(collection.answers), now
        is_waiting = self._has_awaited_site(now)
        if is_waiting:
            self._reset_stall()
            if not self._is_overdue(now):
                return None
        is_keys = run.state.phase is Phase.KEYS
        if validation_error := self._find_validation_error():
            is_window_open = now < collection.common_upload_deadline
            if is_window_open and (is_waiting or not self._has_stalled(now)):
                return None
            reason = AbortReason.TOO_FEW_KEYS if is_keys else AbortReason.TOO_FEW_PARTICIPANTS
            return self._abort(view, reason, validation_error, now)
        exclusions = collection.list_exclusions(now)
        if is_keys:
            answers = self._select_answers(KeysAnswer)
            next_sample = self._announce_next_sample(view, now)
            state = self._adopt_reported_sums(view, answers)
            reported_sums = state.known_sums.subtract_sums(view.state.known_sums)
            possible_sets = (
                select_possible_sets(run.context, answers, state.recent_sets)
                if state.may_copy_earlier_model
                else ()
            )
            return dataclasses.replace(
                transitions.close_keys(
                    state, run, answers, exclusions, next_sample, now, possible_sets
                ),
                # A revert to this base may come after the sites have evicted their records.
                records=create_known_sum_records(state, reported_sums),
            )
        shares = self._select_answers(SharesAnswer)
        bundles = {item: answer.bundle for item, answer in shares.items()}
        encoding, offsets = self._plan_encoding(view), b""
        if encoding.metric_names:
            links = {item: answer.group_key_links for item, answer in shares.items()}
            digest, offsets = combine_links(run.context, links)
            encoding = replace(encoding, group_key_digest=digest)
        state = self._accept_changed_results(view.state)
        return transitions.close_shares(
            state,
            run,
            bundles,
            exclusions,
            encode(encoding),
            now,
            group_key_offsets=offsets,
            deferred=self._select_deferred_positions(view),
            revealed_positions=self._list_revealed_positions(state),
        )

    def _find_validation_error(self) -> str | None:
        run, context = self.collection.view.state, self.collection.view.context
        answered = context.unpack(pack_positions(self.collection.answers, context.size))
        if validation_error := context.find_survivor_error(answered):
            return validation_error
        member_count, threshold = answered[context.committee].sum(), context.parameters.threshold
        if run.phase is Phase.KEYS and member_count < threshold:
            return f"{member_count} committee members posted keys, expected threshold={threshold}"
        return None

    def _is_overdue(self, now: float) -> bool:
        """A failover or recent answers extend the phase, if later phases keep their time."""
        collection, run = self.collection, self.collection.view
        phase_seconds = _PHASE_FRACTION * run.attempt.settings.upload_window_seconds
        if now < collection.started_at + phase_seconds:
            return False
        later_phase_count = 2 if run.state.phase is Phase.KEYS else 1
        if now >= run.attempt.upload_deadline - later_phase_count * phase_seconds:
            return True
        max_seconds = _BUSY_TIMEOUT_FACTOR * run.attempt.settings.liveness_timeout_seconds
        if now < min(self._answered_at + phase_seconds, collection.started_at + max_seconds):
            return False
        return not any(
            self._presence.was_failing_over(run.context.sample[position], now)
            for position in collection.iterate_awaited(now)
        )

    def _announce_next_sample(self, view: StateView, now: float) -> bytes | None:
        state = view.state
        if state.next_sample or state.head_manifest.version + 1 == state.settings.max_versions:
            return state.next_sample
        sample = draw_sample(view, self._generator, self._presence.list_available_sites(now))
        return pack_indexes(sample) if sample else None

    def _adopt_reported_sums(self, view: StateView, answers: dict[int, KeysAnswer]) -> ClusterState:
        state, context = view.state, self.collection.view.context
        sums = select_reported_sums(
            context, answers, state.known_sums, includes_forks=state.may_copy_earlier_model
        )
        sums, enforced_sums = (
            remove_waived_sums(item, state.signed_waivers, view.authority_key, state.base_id)
            for item in (sums, select_enforced_sums(context, answers))
        )
        sums = state.known_sums.merge_sums(sums)
        # The members permit an equal set only if they opened it, or would permit it as a new one.
        checked_sums = merge_inferred_sums(context, enforced_sums, KnownSums(sums.revealed_sets))
        return state.replace_known_sums(checked_sums.merge_sums(KnownSums((), sums.trailer_sets)))

    def _list_revealed_positions(self, state: ClusterState) -> list[int]:
        """An equal survivor set shows how its sites' results changed, so enough must change.

        A site compares only results under this head, which no sum from before a revert holds.
        The members' reports cover a restore, and a return to a base of the same head.
        """
        if state.accepted_base == state.base_id:
            return []
        answers = self._select_answers(SharesAnswer).values()
        is_opened = state.opened_base == state.base_id
        if not is_opened and not any(item.has_opened_vector for item in answers):
            return []
        context = self.collection.view.context
        indexes = set[int]().union(*map(unpack_indexes, state.revealed_sets))
        return [position for position, index in enumerate(context.sample) if index in indexes]

    def _accept_changed_results(self, state: ClusterState) -> ClusterState:
        """An accepted site replaces its fingerprint, and never reports that change again."""
        record = state.last_attempt
        if record is None or record.abort_reason is None:
            return state
        rule = RetryRule(self.collection.view.context, KnownSums())
        changed = unpack_indexes(record.exclusions.get(Exclusion.RESULT_CHANGED, b""))
        has_organizations = len(rule.get_organizations(changed)) >= rule.min_organizations
        is_covered = len(changed) >= MIN_DIFFERENT_SITES and has_organizations
        return replace(state, accepted_base=state.base_id) if is_covered else state

    def _select_deferred_positions(self, view: StateView) -> list[int]:
        context = self.collection.view.context
        rule = RetryRule(context, view.state.known_sums, self.collection.view.state.possible_sets)
        has_sets = rule.known_sets or rule.possible_differences
        if context.descriptor.kind is RunKind.CALIBRATION or not has_sets:
            return []
        participants = {context.sample[position] for position in self.collection.answers}

        def is_admissible(indexes: Set[int]) -> bool:
            positions = (context.position_by_index[index] for index in indexes)
            survivors = context.unpack(pack_positions(positions, context.size))
            return context.find_survivor_error(survivors) is None

        # The search is exhaustive only among few sites, so consecutive retries alternate.
        record = view.state.last_attempt if view.state.abort_count % 2 else None
        follows_refusal = record is not None and record.abort_reason is AbortReason.RETRY_RULE
        deferred = select_deferred_sites(
            rule, participants, self._generator, is_admissible, follows_refusal
        )
        return [context.position_by_index[index] for index in deferred]

    def _plan_encoding(self, view: StateView) -> Encoding:
        collection, run, scales = self.collection, self.collection.view, view.state.scales
        settings, context = run.attempt.settings, run.context
        if context.descriptor.kind is RunKind.CALIBRATION or scales is None:
            return Encoding(
                modulus_bits=32,
                steps=(),
                dropped_bits=bytes(context.size),
                metric_names=(),
                max_size_limits=view.state.typical_sizes.calibration_limits,
            )
        narrow_positions = view.pacing.select_narrow_positions(
            {item: self._presence.get_report(context.sample[item]) for item in collection.answers}
        )
        return plan_encoding(
            run.base_model,
            scales,
            settings,
            sample_size=context.size,
            participant_count=len(collection.answers),
            narrow_positions=narrow_positions,
            follows_scale_abort=transitions.follows_scale_abort(view.state),
            typical_sizes=view.state.typical_sizes,
            has_varying_sample=context.size < len(context.roster.sites),
        )
