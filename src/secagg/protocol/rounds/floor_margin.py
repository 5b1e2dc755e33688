"""How many missed floors the next plan allows for. Each costs 8 bits of every uploaded value.

A retry allows for those of its round. Some models miss the floor after most dropouts, because few
sites dominate some of their tensors, so repeated misses also widen the following rounds. The margin
only saves attempts: the decoder checks the floor in any case. It shrinks again if uploads are late,
because a plan that the links cannot carry would otherwise stop training or exclude slow sites.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import RunView

_WINDOW_ATTEMPT_COUNT = 32
_LATE_UPLOAD_EXCLUSIONS = (Exclusion.LINK_TOO_SLOW, Exclusion.MISSED_DEADLINE)


def get_missed_floor_count(state: ClusterState) -> int:
    """A single miss may be an accident, so it does not outlast its round."""
    return max(state.retry.missed_floor_count, len(state.missed_floor_attempts) - 1)


def list_late_uploads(run: RunView, exclusions: Mapping[int, Exclusion]) -> list[int]:
    """Return the positions in the bound set whose sites ran out of time."""
    return [
        position
        for position, reason in exclusions.items()
        if run.uploaders[position] and reason in _LATE_UPLOAD_EXCLUSIONS
    ]


def update_floor_margin(
    state: ClusterState, run: RunView, record: AttemptRecord, exclusions: Mapping[int, Exclusion]
) -> ClusterState:
    """Apply the outcome of the attempt of `run`. `exclusions` are all its own, by position."""
    round_count = state.retry.missed_floor_count
    first_attempt = record.attempt - _WINDOW_ATTEMPT_COUNT
    attempts = [item for item in state.missed_floor_attempts if item > first_attempt]
    if record.abort_reason is AbortReason.MISSED_FLOOR:
        round_count += 1
        attempts.append(record.attempt)
    elif list_late_uploads(run, exclusions):
        round_count = max(round_count - 1, 0)
        attempts = []
    return replace(
        state,
        retry=replace(state.retry, missed_floor_count=round_count),
        missed_floor_attempts=tuple(attempts),
    )
