"""How much of an attempt is kept for its publication, from the durations of the latest ones.

`Settings.upload_window_seconds` suits replicas in one region. If publications take longer, a site
that is awaited until that deadline would leave too little time, and abort the attempt.
"""

import statistics

from msgspec.structs import replace

from secagg.protocol.rounds.state import ClusterState, Phase, Run

_MEASUREMENT_COUNT = 3
"""Their median ignores one publication that a failover has delayed."""
_RESERVE_FACTOR = 2.5
"""Half of the reserve may go to late uploads. The other half must outlast a publication."""
_MAX_RESERVE_FRACTION = 1 / 3


def record_publication(state: ClusterState, run: Run, now: float) -> ClusterState:
    """Call this when `run` publishes or misses its deadline. The last checkpoints count too."""
    if (frozen_at := run.phase_start_times.get(Phase.CONFIRM)) is None:
        return state
    seconds = round(now - (run.upload_cutoff_at or frozen_at), 3)
    durations = (*state.publication_seconds, seconds)[-_MEASUREMENT_COUNT:]
    return replace(state, publication_seconds=durations)


def get_extra_reserve_seconds(state: ClusterState) -> float:
    """Return how much earlier than in its settings the open or next upload window ends."""
    if state.attempt is not None:
        return state.attempt.extra_reserve_seconds
    settings = state.settings
    reserve_seconds = min(
        _RESERVE_FACTOR * statistics.median_low(state.publication_seconds or [0.0]),
        _MAX_RESERVE_FRACTION * settings.round_seconds,
    )
    return max(0.0, reserve_seconds - (settings.round_seconds - settings.upload_window_seconds))
