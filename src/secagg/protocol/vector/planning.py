"""The encoding of a main run: steps, dropped bits, base widths and rotations.

Without slow sites, or without a history, steps follow from the headroom alone. Otherwise each
tensor takes the step and the rotation that minimize a slow site's upload bits plus delta bits.
"""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from secagg.protocol.settings import Settings
from secagg.protocol.vector import precision
from secagg.protocol.vector.amplitudes import MIN_PREDICTED_VALUES, predict_amplitudes
from secagg.protocol.vector.encoding import MAX_STEP, MIN_WIDTH_BITS, Encoding
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import get_decoded_noise
from secagg.protocol.vector.precision import Scales
from secagg.protocol.wire import pack_flags

_RANGE_DEVIATIONS = 5.6
"""The median of the largest of 20 million Gaussian values."""
_DENSE_NOISE_BUDGET = 0.58 * precision.NARROW_TOLERANCE
_SPARSE_NOISE_BUDGET = 0.47 * precision.NARROW_TOLERANCE
"""Half a delta step then exceeds the noise, so untouched values keep their bytes."""
_FULL_WIDTH_FRACTION = 1 / 512
"""The smallest tensors, up to this share of the model, are not worth the risk of a prediction."""
_STEP_CANDIDATE_COUNT = 9
"""Consecutive steps of 4 significant bits: from the finest with full headroom to twice that."""
_DROPPED_BITS_CANDIDATE_COUNT = 3


def plan_encoding(
    base: Model,
    scales: Scales,
    settings: Settings,
    *,
    sample_size: int,
    participant_count: int,
    narrow_positions: Collection[int],
) -> Encoding:
    """Without `scales.amplitudes`, no upload has an extension and no segment is rotated."""
    modulus_bits, narrow_count = settings.modulus_bits, len(narrow_positions)
    is_narrow = np.zeros(sample_size, dtype=np.uint8)
    is_narrow[list(narrow_positions)] = 1

    def list_dropped_bits(bits: int) -> list[int]:
        return [bits] * narrow_count + [0] * (participant_count - narrow_count)

    def create_encoding(bits: int) -> Encoding:
        steps = precision.plan_steps(
            base,
            scales,
            modulus_bits=modulus_bits,
            sample_size=sample_size,
            dropped_bits=list_dropped_bits(bits),
        )
        return Encoding(
            modulus_bits=modulus_bits,
            steps=steps,
            dropped_bits=(is_narrow * bits).tobytes(),
            metric_names=settings.metrics,
        )

    max_bits = narrow_count and precision.get_max_dropped_bits(
        modulus_bits, sample_size, participant_count, narrow_count
    )
    ranges = _predict_ranges(base, scales, participant_count) if max_bits else None
    if ranges is None:
        return create_encoding(max_bits)
    plans = (
        _split_encoding(create_encoding(bits), ranges, list_dropped_bits(bits))
        for bits in range(max_bits, max(0, max_bits - _DROPPED_BITS_CANDIDATE_COUNT), -1)
    )
    return min(plans, key=lambda plan: plan.bit_count).encoding


@dataclass(frozen=True)
class _Ranges:
    """Base-2 logarithms of what the next sum should stay within; infinity if that is unknown."""

    tensor_indexes: NDArray[np.int64]
    sizes: NDArray[np.int64]
    plain: NDArray[np.float64]
    rotated: NDArray[np.float64]
    """These four have one entry for each segment."""
    magnitudes: NDArray[np.float64]
    """The total sample count times the magnitude."""
    is_integer: NDArray[np.bool_]
    is_sparse: NDArray[np.bool_]
    """These three have one entry for each tensor."""


@dataclass(frozen=True)
class _Plan:
    encoding: Encoding
    bit_count: float
    """Of a slow site's base part and delta, up to a constant."""


def _predict_ranges(base: Model, scales: Scales, participant_count: int) -> _Ranges | None:
    tensor_indexes = np.array([segment.tensor_index for segment in base.segments], dtype=np.int64)
    sizes = np.array([segment.size for segment in base.segments], dtype=np.int64)
    is_predicted = sizes >= MIN_PREDICTED_VALUES
    if scales.amplitudes is None or not is_predicted.any():
        return None
    expected = predict_amplitudes(scales.amplitudes, sizes[is_predicted], scales.site_count)
    if expected is None:
        return None
    sample_count = precision.predict_sample_count(scales, participant_count)
    count_growth = np.log2(sample_count / scales.sample_count)
    with np.errstate(divide="ignore"):
        magnitudes = np.log2(scales.magnitudes) + np.log2(sample_count)
    # The position of a tensor's largest value is not stable, so its segments share one peak.
    peaks = np.full(len(base.tensors), -np.inf)
    np.maximum.at(peaks, tensor_indexes[is_predicted], expected.peaks + count_growth)
    is_integer = np.array([tensor.is_integer for tensor in base.tensors])
    is_known = is_predicted & ~(is_integer | _select_smallest_tensors(base))[tensor_indexes]
    rotated, whole = np.full((2, len(sizes)), np.inf)
    whole[is_predicted] = expected.whole_deviations + np.log2(_RANGE_DEVIATIONS)
    rotated[is_predicted] = expected.rotated_deviations + count_growth + np.log2(_RANGE_DEVIATIONS)
    # The step leaves headroom for a sum of up to the magnitude, which rotated values can exceed.
    keeps_headroom = whole <= magnitudes[tensor_indexes]
    is_sparse = np.zeros(len(base.tensors), dtype=np.bool_)
    is_sparse[tensor_indexes[is_predicted][expected.is_sparse]] = True
    return _Ranges(
        tensor_indexes,
        sizes,
        plain=np.where(is_known, peaks[tensor_indexes], np.inf),
        rotated=np.where(is_known & keeps_headroom, rotated, np.inf),
        magnitudes=magnitudes,
        is_integer=is_integer,
        is_sparse=is_sparse,
    )


def _select_smallest_tensors(base: Model) -> NDArray[np.bool_]:
    sizes = np.array([tensor.size for tensor in base.tensors])
    order = np.argsort(sizes, kind="stable")
    is_selected = np.empty(len(sizes), dtype=np.bool_)
    is_selected[order] = np.cumsum(sizes[order]) <= _FULL_WIDTH_FRACTION * base.parameter_count
    return is_selected


def _split_encoding(encoding: Encoding, ranges: _Ranges, dropped_bits: list[int]) -> _Plan:
    """Arrays have the axes: whether the tensor may rotate, step candidate, tensor or segment."""
    steps = _list_step_candidates(encoding.steps)
    log_steps, tensor_indexes, bits = np.log2(steps), ranges.tensor_indexes, max(dropped_bits)
    noises = [get_decoded_noise(dropped_bits, is_rotated=item) for item in (False, True)]
    log_noises = np.log2(noises)[:, None, None]

    log_ranges = np.array([ranges.plain, np.minimum(ranges.plain, ranges.rotated)])[:, None]
    half_widths = np.logaddexp2(log_ranges - log_steps[:, tensor_indexes], log_noises)
    base_bits = np.ceil(half_widths + 1).clip(bits + MIN_WIDTH_BITS, encoding.modulus_bits)

    budgets = np.where(ranges.is_sparse, _SPARSE_NOISE_BUDGET, _DENSE_NOISE_BUDGET)
    budgets = np.minimum(budgets, precision.get_narrow_noise_budget(len(encoding.dropped_bits)))
    log_errors = log_noises + log_steps - ranges.magnitudes
    is_allowed = (log_errors <= np.log2(budgets)) & ~ranges.is_integer
    is_allowed[0, 0] = True
    errors = np.exp2(np.minimum(log_errors, np.log2(1.5 * budgets)))
    delta_bits = -np.log2(precision.NARROW_ERROR_BUDGET - errors)
    segment_costs = (base_bits - bits + delta_bits[..., tensor_indexes]) * ranges.sizes
    costs = np.where(is_allowed, 0.0, np.inf).reshape(-1, len(encoding.steps))
    for row, segment_row in zip(costs, segment_costs.reshape(len(costs), -1), strict=True):
        row += np.bincount(tensor_indexes, segment_row, len(row))

    may_rotate, candidates = np.divmod(costs.argmin(axis=0), len(steps))
    chosen_bits = base_bits[
        may_rotate[tensor_indexes], candidates[tensor_indexes], np.arange(len(tensor_indexes))
    ]
    encoding = replace(
        encoding,
        steps=tuple(steps[candidates, np.arange(len(candidates))].tolist()),
        base_bits=chosen_bits.astype(np.uint8).tobytes(),
        rotated=pack_flags((may_rotate[tensor_indexes] == 1) & (ranges.rotated < ranges.plain)),
    )
    return _Plan(encoding, float(costs.min(axis=0).sum()))


def _list_step_candidates(finest_steps: tuple[float, ...]) -> NDArray[np.float64]:
    mantissas, exponents = np.frexp(finest_steps)
    offsets = np.arange(_STEP_CANDIDATE_COUNT)[:, None]
    carries, eighths = np.divmod((16 * mantissas).astype(np.int64) + offsets, 8)
    steps: NDArray[np.float64] = np.ldexp((8 + eighths) / 16, exponents + carries - 1)
    return np.minimum(steps, MAX_STEP)
