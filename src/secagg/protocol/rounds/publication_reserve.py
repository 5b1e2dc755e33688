"""How much of an attempt is kept for its publication, from the durations of the latest ones.

`Settings.upload_window_seconds` suits replicas in one region. If publications take longer, a site
that is awaited until that deadline would leave too little time, and abort the attempt.
"""

import statistics

from msgspec.structs import replace

from secagg.protocol.rounds.state import (
    SUM_CONFIRM_PHASES,
    SUM_REVEAL_PHASES,
    Attempt,
    ClusterState,
    Phase,
    Run,
)
from secagg.protocol.settings import Settings

_MEASUREMENT_COUNT = 3
"""Their median ignores one publication that a failover has delayed."""
_RESERVE_FACTOR = 2.5
"""Half of the reserve may go to late uploads. The other half must outlast a publication."""
_MAX_RESERVE_FRACTION = 1 / 3
_SECONDS_PER_SITE, _UNMASKING_RATE = 1 / 500, 12e9
"""The rate is in bytes of the model a second. They give 5 s for the main job, and 16 s for 6,000
sites with 2M parameters, which have taken 2 s and 7 to 23 s on one machine."""
_ROUND_TRIP_COUNT, _DISTANT_BYTES_PER_SECOND = 20, 15e6
"""What distant replicas add: the commits and the committee's phases, and the transfers of the last
checkpoint and the delta. At 80 ms the main job gets 12 s, and has taken 9 to 20 s."""
_REPORT_RESERVE_ROUND_TRIPS = 90
"""After the last report, the small sums, the shortest uploads and the publication take about 75."""
_MAX_REPORT_RESERVE_FRACTION = 1 / 2
_SMALL_SUM_PHASES = (*SUM_CONFIRM_PHASES.values(), *SUM_REVEAL_PHASES.values())
_FAILOVER_SLOWDOWN = 2.0
"""Of the phases after the last report, while the remaining replicas carry the whole load."""
_MIN_PUBLICATION_SECONDS = 1.6
"""Kept for a publication after a failover, however short the measured ones were."""
_MIN_MOVE_SECONDS, _MOVE_HEARTBEATS = 3.0, 3
"""From a node's failure until its sites upload to another, with the election of a leader."""
_MAX_SHORTFALL_FRACTION = 1 / 3
"""Of the reserve. More would shorten the wait for trainers even if all uploads are instant."""


def record_publication(state: ClusterState, run: Run, now: float) -> ClusterState:
    """Call this when `run` publishes or misses its deadline. The last checkpoints count too."""
    if (frozen_at := run.phase_start_times.get(Phase.CONFIRM)) is None:
        return state
    seconds = round(now - (run.upload_cutoff_at or frozen_at), 3)
    durations = (*state.publication_seconds, seconds)[-_MEASUREMENT_COUNT:]
    return replace(state, publication_seconds=durations)


def _predict_publication_seconds(
    state: ClusterState, sample_size: int, round_trip_seconds: float = 0.0
) -> float:
    """Until one is measured, the duration follows from the sample, the model and the distance."""
    if state.publication_seconds:
        return statistics.median_low(state.publication_seconds)
    return _estimate_publication_seconds(state, sample_size, round_trip_seconds)


def _estimate_publication_seconds(
    state: ClusterState, sample_size: int, round_trip_seconds: float
) -> float:
    model_size = state.base_manifest.model.size
    seconds = sample_size * (_SECONDS_PER_SITE + model_size / _UNMASKING_RATE)
    if round_trip_seconds:
        seconds += _ROUND_TRIP_COUNT * round_trip_seconds + model_size / _DISTANT_BYTES_PER_SECOND
    return seconds


def get_report_reserve_seconds(settings: Settings, round_trip_seconds: float) -> float:
    """Return how long before the deadline the distance between replicas requires all reports."""
    return min(
        _REPORT_RESERVE_ROUND_TRIPS * round_trip_seconds,
        _MAX_REPORT_RESERVE_FRACTION * settings.round_seconds,
    )


def get_latest_report_time(state: ClusterState, attempt: Attempt, sample_size: int) -> float:
    """Return until when a report leaves time for the small sums and the publication.

    No trainer that keeps the deadline of its `KeysRequest` is later.
    """
    phase_seconds = state.last_attempt.phase_seconds if state.last_attempt else {}
    seconds = sum(phase_seconds.get(phase, 0.0) for phase in _SMALL_SUM_PHASES)
    seconds += _predict_publication_seconds(state, sample_size)
    latest_time = max(
        attempt.deadline - _FAILOVER_SLOWDOWN * seconds,
        attempt.upload_deadline - attempt.settings.liveness_timeout_seconds,
    )
    return min(latest_time, attempt.deadline - attempt.report_reserve_seconds)


def get_latest_freeze_time(state: ClusterState, attempt: Attempt, sample_size: int) -> float:
    """Return until when an attempt that would otherwise abort may await uploads.

    A publication that misses the deadline may have opened the vector, which restricts the retry.
    """
    seconds = _RESERVE_FACTOR / 2 * _predict_publication_seconds(state, sample_size)
    latest_time = attempt.get_extended_deadline(attempt.extended_upload_deadline)
    return min(latest_time, attempt.deadline - seconds)


def get_failover_deadline(
    state: ClusterState, attempt: Attempt, sample_size: int, round_trip_seconds: float
) -> float:
    """Return until when an upload that a failover has delayed may use the reserve.

    The wait for trainers may have spent the first half, and the second is kept for this failover.
    The remaining majority may be more distant than that of the measured publications.
    """
    seconds = _RESERVE_FACTOR * max(
        _predict_publication_seconds(state, sample_size),
        _estimate_publication_seconds(state, sample_size, round_trip_seconds)
        if round_trip_seconds
        else 0.0,
    )
    return attempt.deadline - max(seconds, _get_min_publication_seconds(attempt.settings))


def _get_min_publication_seconds(settings: Settings) -> float:
    return max(_MIN_PUBLICATION_SECONDS, settings.heartbeat_seconds)


def get_planned_upload_deadline(attempt: Attempt) -> float:
    """Return by when uploads should end so that a failover and the publication still fit.

    That is `extended_upload_deadline`, and up to 2 s earlier if `round_seconds` is below 320.
    """
    settings = attempt.settings
    reserve_seconds = settings.round_seconds - settings.upload_window_seconds
    failover_seconds = (
        max(_MIN_MOVE_SECONDS, _MOVE_HEARTBEATS * settings.heartbeat_seconds)
        + settings.heartbeat_seconds  # The bytes that the mirror lacks are sent again.
        + _get_min_publication_seconds(settings)
    )
    shortfall_seconds = min(
        failover_seconds - reserve_seconds / 2, _MAX_SHORTFALL_FRACTION * reserve_seconds
    )
    return attempt.extended_upload_deadline - max(0.0, shortfall_seconds)


def get_extra_reserve_seconds(
    state: ClusterState, sample_size: int = 0, round_trip_seconds: float = 0.0
) -> float:
    """Return how much earlier than in its settings the open or next upload window ends.

    `round_trip_seconds` is from the leader to its nearest majority, or 0 within one region.
    """
    if state.attempt is not None:
        return state.attempt.extra_reserve_seconds
    settings = state.settings
    publication_seconds = _predict_publication_seconds(state, sample_size, round_trip_seconds)
    reserve_seconds = min(
        _RESERVE_FACTOR * publication_seconds,
        _MAX_RESERVE_FRACTION * settings.round_seconds,
    )
    return max(0.0, reserve_seconds - (settings.round_seconds - settings.upload_window_seconds))
