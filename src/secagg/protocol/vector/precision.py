"""The error budget: steps, upload widths and the rounding of the published average.

The sum of a tensor must fit the modulus, which needs a large step; its rounding noise must stay
under the accuracy floor, which needs a small one. docs/encoding.md derives the constants.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from secagg.protocol.vector.amplitudes import AmplitudeHistory
from secagg.protocol.vector.encoding import MAX_STEP, MIN_STEP, MIN_WIDTH_BITS, UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds, create_error_bounds
from secagg.protocol.vector.grid import fit_grid_step, round_mantissa
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import Document

FULL_TOLERANCE = 1e-5
NARROW_TOLERANCE = 1e-4
_NARROW_NOISE_BUDGET = 0.65 * NARROW_TOLERANCE
NARROW_ERROR_BUDGET = 0.97 * NARROW_TOLERANCE
"""For the noise and the rounding to the delta's grid together."""
_COUNT_VARIATION = 10.0
_HEADROOM = 104.0
_REFERENCE_SAMPLE_SIZE = 600
_MAX_STEP_ROUNDING = 1.125
_NOISE_DEVIATIONS = 6.0
_ROTATED_BOUND_DEVIATIONS = 12.0
_MIN_NOISE_MARGIN = 3.4
_INTEGER_NOISE = 2.0**-12
_RELATIVE_NOISE_BY_ITEMSIZE = {2: 2.0**-20, 4: 2.0**-27, 8: 2.0**-56}


class Scales(Document, frozen=True, kw_only=True):
    """What the last decoded trailer said about the size of updates."""

    site_count: int
    sample_count: float
    magnitudes: tuple[float, ...]
    is_published: bool
    """False if the totals come from a calibration or an aborted attempt."""
    amplitudes: AmplitudeHistory | None = None
    """Only of consecutive published versions."""


def derive_scales(
    totals: Totals, site_count: int, amplitudes: AmplitudeHistory | None = None
) -> Scales:
    """Only a published version has `amplitudes`."""
    return Scales(
        site_count=site_count,
        sample_count=float(totals.sample_count),
        magnitudes=totals.magnitudes,
        is_published=amplitudes is not None,
        amplitudes=amplitudes,
    )


def derive_calibrated_scales(totals: Totals, site_count: int) -> Scales:
    """Divide out the largest private factor: too small a step costs only some headroom."""
    return Scales(
        site_count=site_count,
        sample_count=totals.sample_count / 2,
        magnitudes=totals.magnitudes,
        is_published=False,
    )


def predict_sample_count(scales: Scales, participant_count: int) -> float:
    return scales.sample_count * max(1.0, participant_count / scales.site_count)


def get_headroom(modulus_bits: int, sample_size: int) -> float:
    """Return the growth in weighted update size that is published without an abort."""
    headroom = max(4.0, _HEADROOM * 2 ** ((modulus_bits - 32) / 3))
    return headroom * max(1.0, math.pow(_REFERENCE_SAMPLE_SIZE / sample_size, 0.35))


def get_worst_noise(dropped_bits: Sequence[int]) -> float:
    """Return the bound, in steps, of the summed rounding errors of sites with `dropped_bits`."""
    return len(dropped_bits) + sum(2.0 ** (bits - 1) for bits in dropped_bits if bits)


def get_narrowing_bias(dropped_bits: Sequence[int]) -> float:
    """Return the mean, in steps, of the summed errors: each narrow site rounds its ties upward."""
    return sum(bits > 0 for bits in dropped_bits) / 2


def get_dither_width(dropped_bits: Sequence[int]) -> int:
    """Return the period, in steps, of the sum's possible values, which the dither must span."""
    return 1 << min(dropped_bits)


def _get_noise_variance(dropped_bits: Sequence[int]) -> float:
    return (2 * len(dropped_bits) + sum(4.0**bits for bits in dropped_bits if bits)) / 12


def get_expected_noise(dropped_bits: Sequence[int]) -> float:
    """Return the error, in steps, that about one value in 500 million exceeds."""
    deviation = math.sqrt(_get_noise_variance(dropped_bits))
    return min(get_worst_noise(dropped_bits), _NOISE_DEVIATIONS * deviation)


def get_decoded_noise(dropped_bits: Sequence[int], *, is_rotated: bool) -> float:
    """The same with the dither. A rotation makes the noise Gaussian, however few the sites."""
    dither_width = get_dither_width(dropped_bits)
    noise = _NOISE_DEVIATIONS * math.sqrt(_get_noise_variance(dropped_bits) + dither_width**2 / 12)
    return noise if is_rotated else min(noise, get_worst_noise(dropped_bits) + dither_width / 2)


def _get_noise_bound(dropped_bits: Sequence[int], *, is_rotated: bool) -> float:
    """A rotated value exceeds its bound with a probability below 2^-100."""
    dither_width = get_dither_width(dropped_bits)
    if not is_rotated:
        return get_worst_noise(dropped_bits) + dither_width / 2
    # Every term is sub-Gaussian: a site's rounding with the variance 3/12 of a tie.
    variance = _get_noise_variance(dropped_bits) + (len(dropped_bits) + dither_width**2) / 12
    return _ROTATED_BOUND_DEVIATIONS * math.sqrt(variance)


def _get_relative_step(modulus_bits: int, sample_size: int) -> float:
    return get_headroom(modulus_bits, sample_size) / 2.0 ** (modulus_bits - 1)


def get_narrow_noise_budget(sample_size: int) -> float:
    # The total count of a small sample varies more, and the error grows as that total falls.
    count_fall = 1 + _COUNT_VARIATION / math.sqrt(sample_size)
    return min(_NARROW_NOISE_BUDGET, NARROW_TOLERANCE / count_fall)


def get_max_dropped_bits(
    modulus_bits: int, sample_size: int, participant_count: int, narrow_count: int
) -> int:
    """Return how many bits each of `narrow_count` sites can drop within the noise budget."""
    relative_step = _get_relative_step(modulus_bits, sample_size) * _MAX_STEP_ROUNDING
    budget = get_narrow_noise_budget(sample_size)
    for bits in range(modulus_bits - MIN_WIDTH_BITS, 0, -1):
        noise = get_expected_noise([bits] * narrow_count + [0] * (participant_count - narrow_count))
        if noise * relative_step <= budget:
            return bits
    return 0


def _round_step(value: float, mantissa_bits: int, *, upward: bool) -> float:
    return round_mantissa(min(max(value, MIN_STEP), MAX_STEP), mantissa_bits, upward=upward)


def plan_steps(
    base: Model,
    scales: Scales,
    *,
    modulus_bits: int,
    sample_size: int,
    dropped_bits: Sequence[int],
) -> tuple[float, ...]:
    """Return one step for each tensor. `dropped_bits` has one entry for each participant."""
    sample_count = predict_sample_count(scales, len(dropped_bits))
    step_per_magnitude = sample_count * _get_relative_step(modulus_bits, sample_size)
    step_per_error = scales.sample_count / get_expected_noise(dropped_bits)
    changed_magnitudes = [
        magnitude
        for tensor, magnitude in zip(base.tensors, scales.magnitudes, strict=True)
        if magnitude and not tensor.is_integer
    ]
    typical_magnitude = statistics.median(changed_magnitudes or [1e-2])

    steps = []
    for index, (tensor, magnitude) in enumerate(zip(base.tensors, scales.magnitudes, strict=True)):
        if tensor.is_integer:
            # Powers of two up to 1 represent `sample_count * update` exactly.
            finest = _round_step(_INTEGER_NOISE * step_per_error, 1, upward=False)
            step = magnitude * step_per_magnitude
            step = _round_step(step, 1 if step <= 1 else 4, upward=True)
            steps.append(max(step, finest, MIN_STEP if any(dropped_bits) else 1.0))
            continue
        # Only the smallest value's unit in the last place is spare precision for every value.
        smallest, _ = base.magnitude_ranges[index]
        finest = smallest * _RELATIVE_NOISE_BY_ITEMSIZE[tensor.dtype.itemsize] * step_per_error
        finest_range = finest / sample_count * 2.0 ** (modulus_bits - 1)
        if magnitude == 0 and finest_range < 4 * typical_magnitude:
            # The dtype alone leaves too little range to unfreeze this tensor.
            magnitude = typical_magnitude / 4
        steps.append(_round_step(max(magnitude * step_per_magnitude, finest), 4, upward=True))
    return tuple(steps)


@dataclass(frozen=True)
class Rounding:
    """How the decoded average is rounded to define the next version."""

    delta_steps: tuple[float, ...]
    """0 for a tensor that no survivor changed."""
    rounding_errors: tuple[float, ...]
    """For each tensor, the most of a mean that the grid and the dtype can hide."""
    error_bounds: ErrorBounds
    coarse_tensor_names: tuple[str, ...]
    """Tensors whose step misses the accuracy floor. The version must not be published."""


def plan_rounding(
    base: Model,
    upload_format: UploadFormat,
    totals: Totals,
    previous: Scales,
    *,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
) -> Rounding:
    encoding = upload_format.encoding
    dropped_bits = [encoding.dropped_bits[position] for position in survivor_positions]
    rotated_indexes = {segment.tensor_index for segment in upload_format.rotated_segments}
    noises = [get_decoded_noise(dropped_bits, is_rotated=item) for item in (False, True)]
    noise_bounds = [_get_noise_bound(dropped_bits, is_rotated=item) for item in (False, True)]
    expected_noise, worst_noise = get_expected_noise(dropped_bits), get_worst_noise(dropped_bits)
    has_coarse_delta = has_slow_downloads or (bool(encoding.base_bits) and any(dropped_bits))
    # The steps of a split encoding may be coarser, even if none of its narrow sites survives.
    is_narrow = has_slow_downloads or any(dropped_bits) or bool(encoding.base_bits)
    # A narrow modulus or a sample far above the reference size cannot reach the fixed floor.
    relative_step = _get_relative_step(encoding.modulus_bits, len(encoding.dropped_bits))
    # In a small sample one large site can hold most of the count. Its absence is no reason to
    # abort, because the retry rule may then stop training until that site returns.
    is_small_sample = len(encoding.dropped_bits) < _REFERENCE_SAMPLE_SIZE
    count_fall = max(1.0, previous.sample_count / totals.sample_count) if is_small_sample else 1.0
    tolerance = max(
        NARROW_TOLERANCE if is_narrow else min(FULL_TOLERANCE * count_fall, NARROW_TOLERANCE),
        _MIN_NOISE_MARGIN * relative_step * get_expected_noise([0] * len(dropped_bits)),
    )
    # Steps that are proportional to the noise would disclose the total count.
    count_rounding = totals.sample_count / round_mantissa(totals.sample_count, 4, upward=False)
    delta_steps, bounds, storage_errors, coarse_names = [], [], [], []
    for index, (tensor, magnitude) in enumerate(zip(base.tensors, totals.magnitudes, strict=True)):
        if magnitude == 0:
            delta_steps.append(0.0)
            bounds.append(0.0)
            storage_errors.append(0.0)
            continue
        unit = encoding.steps[index] / totals.sample_count
        reference = max(magnitude, previous.magnitudes[index] if previous.is_published else 0.0)
        if tensor.is_integer:
            is_exact = encoding.steps[index] <= 1 and not any(dropped_bits)
            delta_step, excess_error = 1.0, 0.0 if is_exact else expected_noise * unit - 0.5
            bounds.append(0.0 if is_exact else worst_noise * unit)
            storage_errors.append(0.0)
        else:
            noise = noises[index in rotated_indexes] * unit
            delta_step = _round_step(noise / 2, 1, upward=False)
            if has_coarse_delta or any(dropped_bits):
                # Narrow uploads put noise on untouched values too, so half a step should exceed it.
                dead_zone = min(noise * count_rounding, NARROW_ERROR_BUDGET * reference - noise)
                delta_step = max(delta_step, 2 * dead_zone)
            if has_coarse_delta:
                delta_step = max(delta_step, 2 * (NARROW_ERROR_BUDGET * magnitude - noise))
            smallest, largest = base.magnitude_ranges[index]
            excess_noise = noise - _get_ulp(tensor, max(0.0, smallest - magnitude)) * 0.49
            if excess_noise + delta_step / 2 > tolerance * reference:
                # Four more bits a value in this delta cost less than an abort.
                delta_step = _round_step(noise / 32, 1, upward=False)
            excess_error = excess_noise + delta_step / 2
            bounds.append(noise_bounds[index in rotated_indexes] * unit + delta_step / 2)
            storage_errors.append(_get_ulp(tensor, largest + magnitude + bounds[-1]) * 0.51)
            delta_step = fit_grid_step(tensor, delta_step)
        delta_steps.append(delta_step)
        # At the smallest step a retry could do no better.
        if excess_error > tolerance * reference and encoding.steps[index] > MIN_STEP:
            coarse_names.append(tensor.name)
    error_bounds = create_error_bounds(bounds, storage_errors)
    rounding_errors = tuple(
        magnitude and min(delta_step / 2 + storage_error, _round_step(magnitude, 1, upward=True))
        for delta_step, storage_error, magnitude in zip(
            delta_steps, storage_errors, totals.magnitudes, strict=True
        )
    )
    return Rounding(tuple(delta_steps), rounding_errors, error_bounds, tuple(coarse_names))


def _get_ulp(tensor: Tensor, value: float) -> float:
    limits = tensor.float_limits
    exponent = math.frexp(min(value, float(limits.max)))[1] - 1 if value else limits.minexp
    return float(np.ldexp(1.0, max(exponent, limits.minexp) - limits.nmant))
