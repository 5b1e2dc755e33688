"""How many missed floors the next plan allows for. Each costs 8 bits of every uploaded value.

A retry allows for those of its round. Some models miss the floor after most dropouts, because few
sites dominate some of their tensors, so repeated misses also widen the following rounds. The margin
only saves attempts: the decoder checks the floor in any case. It shrinks again if its bits have
made an upload late, because it would otherwise stop training or exclude slow sites. An upload that
is late at every width changes nothing.

Meanwhile, the trailers show which tensors are *concentrated*: dropouts take far more of their
update than of the others'. Those keep the bits much longer, and each such observation renews them.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.encoding import MAX_DROPPED_BITS, UploadFormat
from secagg.protocol.vector.planning import RETRY_EXTRA_BITS
from secagg.protocol.wire import encode

_WINDOW_ATTEMPT_COUNT = 32
_CONCENTRATION_ATTEMPT_COUNT = 255
_LATE_UPLOAD_EXCLUSIONS = (Exclusion.LINK_TOO_SLOW, Exclusion.MISSED_DEADLINE)


def get_missed_floor_count(state: ClusterState) -> int:
    """A single miss may be an accident, so it does not outlast its round."""
    return max(state.retry.missed_floor_count, len(state.missed_floor_attempts) - 1)


def list_concentrated_tensors(state: ClusterState) -> list[int]:
    return [index for index, count in enumerate(state.concentration_counters) if count]


def _update_concentration(state: ClusterState, magnitudes: Sequence[float]) -> bytes:
    """Return the counters after an attempt whose trailer has shown `magnitudes`."""
    forecast, counters = state.forecast, state.concentration_counters
    if forecast is None or len(forecast.codes) != 1 + len(magnitudes):
        return counters
    counts = [max(count - 1, 0) for count in counters[: len(magnitudes)]]
    counts += [0] * (len(magnitudes) - len(counts))
    for index in forecast.list_reduced_tensors(magnitudes):
        counts[index] = _CONCENTRATION_ATTEMPT_COUNT
    return bytes(counts) if any(counts) else b""


def list_late_uploads(run: RunView, exclusions: Mapping[int, Exclusion]) -> list[int]:
    """Return the positions in the bound set whose sites ran out of time."""
    return [
        position
        for position, reason in exclusions.items()
        if run.uploaders[position] and run.reporters[position] and reason in _LATE_UPLOAD_EXCLUSIONS
    ]


def reduce_costly_margin(
    state: ClusterState, run: RunView, missing_sizes: Mapping[int, float]
) -> ClusterState:
    """End the margin of the plan of `run` if an upload would have been in time without it.

    `missing_sizes` are by position: the bytes that each late upload lacks at its deadline. The
    margin of a retry ends with its round anyway.
    """
    missed_floor_count = get_missed_floor_count(state)
    concentrated = frozenset(list_concentrated_tensors(state))
    has_margin = (missed_floor_count or concentrated) and not run.context.policy.is_private
    if state.retry.missed_floor_count or not (missing_sizes and has_margin):
        return state
    upload_format = run.upload_format
    widths = bytes(
        max(
            width - RETRY_EXTRA_BITS * (missed_floor_count or index in concentrated),
            min(width, MAX_DROPPED_BITS + 1),
        )
        for index, width in enumerate(upload_format.encoding.widths)
    )
    plain_encoding = encode(replace(upload_format.encoding, widths=widths))
    plain_format = UploadFormat(run.context, plain_encoding, run.base_model)
    if all(
        size > upload_format.get_planned_size(position) - plain_format.get_planned_size(position)
        for position, size in missing_sizes.items()
    ):
        return state
    if missed_floor_count:
        return replace(state, missed_floor_attempts=())
    return replace(state, concentration_counters=b"")


def update_floor_margin(
    state: ClusterState,
    run: RunView,
    record: AttemptRecord,
    exclusions: Mapping[int, Exclusion],
    magnitudes: Sequence[float],
) -> ClusterState:
    """Apply the outcome of the attempt of `run`. `exclusions` are all its own, by position.

    `magnitudes` are from its trailer, or empty.
    """
    round_count = state.retry.missed_floor_count
    first_attempt = record.attempt - _WINDOW_ATTEMPT_COUNT
    attempts = [item for item in state.missed_floor_attempts if item > first_attempt]
    if record.abort_reason is AbortReason.MISSED_FLOOR:
        round_count += 1
        attempts.append(record.attempt)
    elif run.state.phase is Phase.UPLOAD and list_late_uploads(run, exclusions):
        # Too few uploads arrived, and the nodes' throughput may be the cause instead of a link.
        round_count = max(round_count - 1, 0)
        attempts, state = [], replace(state, concentration_counters=b"")
    counters = state.concentration_counters
    # A model that has not missed the floor needs no further bits.
    if magnitudes and (counters or attempts):
        counters = _update_concentration(state, magnitudes)
    return replace(
        state,
        concentration_counters=counters,
        retry=replace(state.retry, missed_floor_count=round_count),
        missed_floor_attempts=tuple(attempts),
    )
