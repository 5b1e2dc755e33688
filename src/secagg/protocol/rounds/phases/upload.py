"""The upload phase, which ends with the survivor set."""

from msgspec.structs import replace

from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.floor_margin import list_late_uploads, reduce_costly_margin
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.publication_reserve import get_failover_deadline, get_latest_freeze_time
from secagg.protocol.rounds.slice_limits import plan_slice_limits
from secagg.protocol.rounds.state import ClusterState, UploadMeasurement
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.bit_planes import PHASE_COUNT
from secagg.protocol.wire import list_positions

_FLUSH_LEAD_SECONDS = 0.5
"""The last checkpoints overlap with this much of the last lease. A return costs one more."""


class UploadPlanner(PhasePlanner):
    def __init__(self, run: RunView, presence: Presence, now: float) -> None:
        super().__init__(run, presence, now)
        self._closing_since: float | None = None
        """Since when the phase has waited only for checkpoints."""
        self._majority_sent_at: float | None = None
        """When nodes had received half of the uploads."""
        self._limits_due_at = now
        self._has_averted_abort = False
        """Whether the deadlines were extended a second time, instead of an abort."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        collection.failover_deadline = get_failover_deadline(
            view.state, run.attempt, run.context.size, self._presence.round_trip_seconds
        )
        collection.update_upload_estimates(now)
        if self._majority_sent_at is None and 2 * collection.count_sent() >= run.uploaders.sum():
            self._majority_sent_at = now
        seconds_left = run.attempt.upload_deadline - now
        is_closing = seconds_left < run.attempt.settings.heartbeat_seconds or all(
            map(collection.has_sent_upload, collection.iterate_awaited(now))
        )
        self._closing_since = (self._closing_since or now) if is_closing else None
        self.should_flush = is_closing or self._awaits_only_expiring_leases(now)
        if any(
            now < collection.get_upload_deadline(item) for item in collection.iterate_awaited(now)
        ):
            self._reset_stall()
            return self._limit_slices(view, now)
        state = self._record_measurement(view.state, now)
        if proposal := self._freeze_survivors(state, run, now):
            return proposal
        if not self._has_averted_abort and self._is_delayed_by_nodes(now):
            self._has_averted_abort = True
            collection.extend_deadlines(
                get_latest_freeze_time(state, run.attempt, run.context.size)
            )
            return None
        if now < collection.common_upload_deadline and not self._has_stalled(now):
            return None
        return self._abort_without_survivors(state, list_positions(run.committed), now)

    def _is_delayed_by_nodes(self, now: float) -> bool:
        """Whether an awaited site has recently failed over, or lacks only a checkpoint."""
        collection, run = self.collection, self.collection.view
        since = now - self._presence.failover_seconds
        return any(
            collection.has_sent_upload(position)
            or self._presence.was_failing_over(run.context.sample[position], since)
            for position in collection.iterate_awaited(now)
        )

    def plan_early_freeze(self, state: ClusterState, run: RunView, now: float) -> Proposal | None:
        """Add the freeze to the uncommitted `state`, unless another checkpoint may follow."""
        collection = self.collection
        staged_positions = filter(collection.has_sent_upload, collection.pending)
        if not run.committed[[*collection.iterate_awaited(now), *staged_positions]].all():
            return None
        return self._freeze_survivors(self._record_measurement(state, now), run, now)

    def _awaits_only_expiring_leases(self, now: float) -> bool:
        collection, sample = self.collection, self.collection.view.context.sample
        return all(
            collection.has_sent_upload(position)
            or not self._presence.is_awaited(sample[position], now + _FLUSH_LEAD_SECONDS)
            for position in collection.iterate_awaited(now)
        )

    def _record_measurement(self, state: ClusterState, now: float) -> ClusterState:
        if self.collection.view.is_early:  # Early uploads are wider, and the trainers spread them.
            return state
        return replace(state, last_upload=self._measure_uploads(now))

    def _freeze_survivors(self, state: ClusterState, run: RunView, now: float) -> Proposal | None:
        if not self._can_publish(state, list_positions(run.committed)):
            return None
        exclusions = {
            position: exclusion
            for position, exclusion in self.collection.list_exclusions(now).items()
            if not run.committed[position]
        }
        cutoff_at = (self._closing_since or now) if exclusions else None
        late_positions = list_late_uploads(run, exclusions)
        missing_sizes = {item: self._estimate_missing_size(item, now) for item in late_positions}
        state = reduce_costly_margin(state, run, missing_sizes)
        return transitions.freeze_survivors(state, run, exclusions, cutoff_at, now)

    def _estimate_missing_size(self, position: int, now: float) -> float:
        """Return the bytes that a late upload would still lack at its deadline."""
        collection, run = self.collection, self.collection.view
        report = self._presence.get_report(run.context.sample[position])
        seconds_left = max(0.0, collection.get_upload_deadline(position) - now)
        return collection.get_upload_bytes_left(position) - seconds_left * report.upload_rate

    def _limit_slices(self, view: StateView, now: float) -> Proposal | None:
        run = self.collection.view
        planes = run.upload_format.planes
        if planes is None or run.state.slice_limits or now < self._limits_due_at:
            return None
        self._limits_due_at = now + run.attempt.settings.heartbeat_seconds / 3
        awaited_positions = set(self.collection.iterate_awaited(now))
        limits = plan_slice_limits(run, planes, self._presence, awaited_positions)
        return transitions.limit_slices(view.state, run, limits) if limits else None

    def _measure_uploads(self, now: float) -> UploadMeasurement:
        """The phase's duration would be that of one hung site, or of this sample's slowest link.

        Half of the uploads show the nodes' throughput. They take between half of the time that
        all need, if they queue, and all of it, if they share the bandwidth.
        """
        run = self.collection.view
        started_at = run.state.phase_started_at
        majority_sent_at = now if self._majority_sent_at is None else self._majority_sent_at
        seconds = min(2 * (majority_sent_at - started_at), now - started_at)
        upload_format, positions = run.upload_format, list_positions(run.uploaders)
        narrow_positions = list(filter(upload_format.is_narrow, positions))
        measurement = UploadMeasurement(
            max(seconds, 0.0),
            run.upload_sizes[-1],
            max(map(upload_format.get_planned_size, narrow_positions), default=0),
        )
        if upload_format.planes is None or not narrow_positions:
            return measurement
        offsets = upload_format.list_slice_offsets(narrow_positions[0])
        return replace(
            measurement,
            plane_byte_count=offsets[PHASE_COUNT] - offsets[0],
            omissible_byte_count=min(map(upload_format.get_omissible_size, narrow_positions)),
        )
