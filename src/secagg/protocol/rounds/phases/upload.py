"""The upload phase, which ends with the choice of the survivor set."""

import dataclasses
from collections.abc import Iterable, Set

from msgspec.structs import replace

from secagg.protocol.descriptor import RunKind
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.survivor_search import select_survivors
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.wire import list_positions, pack_positions, unpack_indexes

_CALIBRATION_GRACE_FRACTION = 0.1
"""Of the attempt's age: how long a calibration waits for more than the minimum of answers."""
_MIN_CALIBRATION_GRACE_SECONDS = 1.0


def _schedule_calibration(previous: ClusterState, abort: Proposal) -> Proposal:
    """Make the retry measure the limits, because `abort` listed outliers and opened no trailer.

    Repeated calibrations average out their noise, so identical aborts double the interval.
    """
    last_exclusions, exclusions = (
        item.last_attempt and item.last_attempt.exclusions for item in (previous, abort.state)
    )
    if exclusions == last_exclusions and previous.abort_count.bit_count() > 1:
        return abort
    return dataclasses.replace(abort, state=replace(abort.state, scales=None))


class UploadPlanner(PhasePlanner):
    def __init__(self, run: RunView, presence: Presence, now: float, *, is_resumed: bool) -> None:
        super().__init__(run, presence, now)
        self._initially_deferred = set(
            list_positions(run.participants if is_resumed else run.undecided)
        )
        """A leader that resumes the phase cannot tell which uploads its predecessor released."""
        self._sufficient_since: float | None = None
        self._flushing_since: float | None = None
        self._failed_search: object = None
        """The inputs of the last search that found no set, which an abort's wait would repeat."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        collection.update_estimates(now)
        seconds_left = run.attempt.upload_deadline - now
        self.should_flush = seconds_left < run.attempt.settings.heartbeat_seconds or all(
            map(collection.has_sent_upload, collection.iterate_awaited(now))
        )
        self._flushing_since = (self._flushing_since or now) if self.should_flush else None
        held = set(filter(self._is_held, collection.pending))
        if blocking := held & collection.blocking_positions:
            return self._decide_blocking_uploads(view, blocking, now)
        is_waiting = any(self._is_due(item, now) for item in collection.pending)
        if is_waiting:
            self._reset_stall()
            if not self._is_calibration_ready(now):
                return None
        committed = set(list_positions(run.committed))
        survivors = self._select_survivors(view, committed, held)
        if survivors is None:
            return self._abort_without_survivors(view, committed | held, now)
        if abort := self._abort_avoidable_exposure(view, survivors, committed | held, now):
            return abort
        exclusions = collection.list_exclusions(now)
        if run.undecided.any():
            exclusions |= dict.fromkeys(held, Exclusion.RETRY_RULE)
            left_out = {
                item: reason for item, reason in exclusions.items() if item not in survivors
            }
            return transitions.release_uploads(view.state, run, left_out)
        cutoff_at = (self._flushing_since or now) if exclusions else None
        return transitions.freeze_survivors(view.state, run, exclusions, cutoff_at, now)

    def _is_held(self, position: int) -> bool:
        """Whether a node holds the whole upload, and adds it only if the leader releases it."""
        collection = self.collection
        return bool(collection.view.undecided[position]) and collection.has_sent_upload(position)

    def _is_due(self, position: int, now: float) -> bool:
        collection, run = self.collection, self.collection.view
        if self._is_held(position):
            return False
        is_in_time = now < collection.get_upload_deadline(position)
        if run.state.deferred and collection.has_sent_upload(position):
            # The set may be permitted only with this upload, even if its site has left.
            return is_in_time or not run.undecided.any()
        return is_in_time and collection.get_exclusion(position, now) is None

    def _decide_blocking_uploads(self, view: StateView, blocking: set[int], now: float) -> Proposal:
        """Release or leave out each of `blocking`, as if every expected upload will arrive.

        A wrong expectation can cost the attempt, so its retry does not expect the same sites.
        """
        collection, run, record = self.collection, self.collection.view, view.state.last_attempt
        failed_indexes = {
            index
            for reason, indexes in (record.exclusions if record else {}).items()
            if reason is not Exclusion.RETRY_RULE
            for index in unpack_indexes(indexes)
        }
        expected = {*list_positions(run.committed)}
        expected.update(filter(collection.has_sent_upload, collection.pending))
        expected.update(
            position
            for position in collection.iterate_awaited(now)
            if run.context.sample[position] not in failed_indexes
        )
        undecided = set(list_positions(run.undecided))
        survivors = self._select_survivors(view, expected - undecided, expected & undecided)
        left_out = dict.fromkeys(blocking - (survivors or expected), Exclusion.RETRY_RULE)
        return transitions.release_uploads(view.state, run, left_out, undecided - blocking)

    def _abort_avoidable_exposure(
        self, view: StateView, survivors: set[int], available: set[int], now: float
    ) -> Proposal | None:
        """Abort if `survivors` is close to a possible set only because of an earlier release."""
        run = self.collection.view
        if not run.state.possible_sets or run.context.descriptor.kind is RunKind.CALIBRATION:
            return None
        rule = RetryRule(run.context, view.state.known_sums, run.state.possible_sets)
        close_flags = rule.list_close_flags(self._get_indexes(survivors))
        if not any(close_flags) or view.state.signed_waivers:
            return None
        uploaded = available | {
            item for item, reason in run.state.exclusions.items() if reason is Exclusion.RETRY_RULE
        }
        alternative = self._select_survivors(
            view, uploaded - self._initially_deferred, uploaded & self._initially_deferred
        )
        if rule.list_close_flags(self._get_indexes(alternative or survivors)) >= close_flags:
            return None
        message = (
            "the survivors may expose a site together with a sum on an earlier model, and the "
            "uploads to leave out are already committed. If the retries abort too, free disk "
            "space for held uploads on the nodes"
        )
        exclusions = self._list_missing_uploads(available, now)
        return transitions.abort_attempt(
            view.state, run, AbortReason.RETRY_RULE, message, now, exclusions=exclusions
        )

    def _list_missing_uploads(self, available: set[int], now: float) -> dict[int, Exclusion]:
        return {
            position: reason
            for position, reason in self.collection.list_exclusions(now).items()
            if position not in available
        }

    def _is_calibration_ready(self, now: float) -> bool:
        run = self.collection.view
        if run.context.descriptor.kind is not RunKind.CALIBRATION:
            return False
        if self._sufficient_since is None:
            if run.context.find_survivor_error(run.committed):
                return False
            self._sufficient_since = now
        age_seconds = self._sufficient_since - run.attempt.opened_at
        grace_seconds = max(
            _MIN_CALIBRATION_GRACE_SECONDS, _CALIBRATION_GRACE_FRACTION * age_seconds
        )
        return now >= self._sufficient_since + grace_seconds

    def _find_validation_error(self, positions: Iterable[int]) -> str | None:
        context = self.collection.view.context
        return context.find_survivor_error(context.unpack(pack_positions(positions, context.size)))

    def _get_indexes(self, positions: Iterable[int]) -> set[int]:
        return {self.collection.view.context.sample[position] for position in positions}

    def _select_survivors(
        self, view: StateView, committed: set[int], held: set[int]
    ) -> set[int] | None:
        context = self.collection.view.context
        if context.descriptor.kind is RunKind.CALIBRATION:
            return None if self._find_validation_error(committed) else committed

        def get_positions(indexes: Set[int]) -> set[int]:
            return {context.position_by_index[index] for index in indexes}

        if (inputs := (view.state.known_sums, committed, held)) == self._failed_search:
            return None
        survivors = select_survivors(
            RetryRule(context, view.state.known_sums, self.collection.view.state.possible_sets),
            self._get_indexes(committed),
            self._get_indexes(held),
            lambda indexes: self._find_validation_error(get_positions(indexes)) is None,
        )
        if survivors is None:
            self._failed_search = inputs
            return None
        return get_positions(survivors)

    def _describe_refusal(
        self, view: StateView, available: set[int], reasons: Set[Exclusion]
    ) -> str:
        rule = RetryRule(self.collection.view.context, view.state.known_sums)
        site_ids = rule.list_exposed_sites(self._get_indexes(available))
        cause = (
            f"it can record no more than the {len(rule.known_sets)} sums on this base"
            if rule.is_full
            else "with the sums already revealed on this base, theirs would expose the results of "
            f"site_ids={site_ids}, and too few would remain without more sites"
        )
        remedy = (
            "The others have trained again and cannot send their earlier results, so"
            if reasons == {Exclusion.RESULT_CHANGED}
            else "Bring back the missing sites, or"
        )
        return (
            f"the retry rule permits no survivor set of the {len(available)} sites that uploaded: "
            f"{cause}. {remedy} accept the exposure with `secagg retry allow`"
        )

    def _needs_new_limits(self, exclusions: transitions.Exclusions) -> bool:
        """Whether the limits would prevent a version even if no other site were missing."""
        size = self.collection.view.context.size
        others = (item for item in range(size) if exclusions.get(item) is not Exclusion.OUTLIER)
        return bool(self._find_validation_error(others))

    def _abort_without_survivors(
        self, view: StateView, available: set[int], now: float
    ) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        exclusions = self._list_missing_uploads(available, now)
        outlier_count = list(exclusions.values()).count(Exclusion.OUTLIER)
        validation_error = self._find_validation_error(available)
        if validation_error and 2 * outlier_count > run.participants.sum():
            reason = AbortReason.UPDATE_SCALE_CHANGED
            message = (
                f"the results of {outlier_count} sites exceed the limits on sample count and "
                "update norm. The retry measures the typical size again; if it aborts too, check "
                "the policy's max_sample_count and max_update_norm"
            )
        elif now < collection.common_upload_deadline and not self._has_stalled(now):
            return None
        elif validation_error:
            reason, message = (
                AbortReason.TOO_FEW_SURVIVORS,
                self._describe_failure(validation_error),
            )
        else:
            reason = AbortReason.RETRY_RULE
            message = self._describe_refusal(view, available, set(exclusions.values()))
        state = view.state
        if reason is AbortReason.UPDATE_SCALE_CHANGED or self._needs_new_limits(exclusions):
            state = transitions.reset_size_limits(state)
        abort = transitions.abort_attempt(state, run, reason, message, now, exclusions=exclusions)
        return _schedule_calibration(state, abort) if outlier_count else abort
