"""The error budget of uploads: steps and dropped bits.

The sum of a tensor must fit the modulus, which needs a large step; its rounding noise must stay
under the accuracy floor, which needs a small one. docs/encoding.md derives the constants.
"""

import math
import statistics
from collections.abc import Sequence

from secagg.protocol.vector.amplitudes import AmplitudeHistory
from secagg.protocol.vector.encoding import MAX_STEP, MIN_STEP, MIN_WIDTH_BITS
from secagg.protocol.vector.grid import round_mantissa
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import get_expected_noise
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import Document

FULL_TOLERANCE = 1e-5
NARROW_TOLERANCE = 1e-4
_NARROW_NOISE_BUDGET = 0.65 * NARROW_TOLERANCE
NARROW_ERROR_BUDGET = 0.97 * NARROW_TOLERANCE
"""For the noise and the rounding to the delta's grid together."""
_COUNT_VARIATION = 10.0
_HEADROOM = 104.0
REFERENCE_SAMPLE_SIZE = 600
_MAX_STEP_ROUNDING = 1.125
_UNFREEZING_RANGE = 4.0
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
    earlier_magnitudes: dict[int, float] = {}  # noqa: RUF012 - msgspec copies the default
    """By tensor index: the last magnitude above 0, if the tensor is unchanged now."""

    def get_last_magnitude(self, tensor_index: int) -> float:
        """Return 0 only for a tensor that has not changed since the calibration."""
        return self.magnitudes[tensor_index] or self.earlier_magnitudes.get(tensor_index, 0.0)


def derive_scales(
    totals: Totals, site_count: int, previous: Scales, amplitudes: AmplitudeHistory | None = None
) -> Scales:
    """Only a published version has `amplitudes`."""
    return Scales(
        site_count=site_count,
        sample_count=float(totals.sample_count),
        magnitudes=totals.magnitudes,
        is_published=amplitudes is not None,
        amplitudes=amplitudes,
        earlier_magnitudes={
            index: last_magnitude
            for index, magnitude in enumerate(totals.magnitudes)
            if magnitude == 0 and (last_magnitude := previous.get_last_magnitude(index))
        },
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
    return headroom * max(1.0, math.pow(REFERENCE_SAMPLE_SIZE / sample_size, 0.35))


def get_relative_step(modulus_bits: int, sample_size: int) -> float:
    return get_headroom(modulus_bits, sample_size) / 2.0 ** (modulus_bits - 1)


def get_narrow_noise_budget(sample_size: int) -> float:
    # The total count of a small sample varies more, and the error grows as that total falls.
    count_fall = 1 + _COUNT_VARIATION / math.sqrt(sample_size)
    return min(_NARROW_NOISE_BUDGET, NARROW_TOLERANCE / count_fall)


def get_max_dropped_bits(
    modulus_bits: int, sample_size: int, participant_count: int, narrow_count: int
) -> int:
    """Return how many bits each of `narrow_count` sites can drop within the noise budget."""
    relative_step = get_relative_step(modulus_bits, sample_size) * _MAX_STEP_ROUNDING
    budget = get_narrow_noise_budget(sample_size)
    for bits in range(modulus_bits - MIN_WIDTH_BITS, 0, -1):
        noise = get_expected_noise([bits] * narrow_count + [0] * (participant_count - narrow_count))
        if noise * relative_step <= budget:
            return bits
    return 0


def round_step(value: float, mantissa_bits: int, *, upward: bool) -> float:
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
    step_per_magnitude = sample_count * get_relative_step(modulus_bits, sample_size)
    step_per_error = scales.sample_count / get_expected_noise(dropped_bits)
    changed_magnitudes = [
        magnitude
        for tensor, magnitude in zip(base.tensors, scales.magnitudes, strict=True)
        if magnitude and not tensor.is_integer
    ]
    typical_magnitude = statistics.median(changed_magnitudes or [1e-2])
    # A tensor that never changed may next change by a few ulps, or as much as the others. The
    # finest step that holds the second case also comes closest to resolving the first.
    headroom = get_headroom(modulus_bits, sample_size)
    unfreezing_ratio = min(1 / 4, _UNFREEZING_RANGE / headroom)
    # A step serves magnitudes from a third of the planned one up to the headroom. An earlier
    # magnitude is no floor for the error, so it belongs in the middle of that range.
    resuming_ratio = math.sqrt(3 / headroom)

    steps = []
    for index, tensor in enumerate(base.tensors):
        magnitude = scales.magnitudes[index] or scales.get_last_magnitude(index) * resuming_ratio
        if tensor.is_integer:
            # Powers of two up to 1 represent `sample_count * update` exactly.
            finest = round_step(_INTEGER_NOISE * step_per_error, 1, upward=False)
            step = magnitude * step_per_magnitude
            step = round_step(step, 1 if step <= 1 else 4, upward=True)
            steps.append(max(step, finest, MIN_STEP if any(dropped_bits) else 1.0))
            continue
        # Only the smallest value's unit in the last place is spare precision for every value.
        smallest, _ = base.magnitude_ranges[index]
        finest = smallest * _RELATIVE_NOISE_BY_ITEMSIZE[tensor.dtype.itemsize] * step_per_error
        magnitude = magnitude or typical_magnitude * unfreezing_ratio
        steps.append(round_step(max(magnitude * step_per_magnitude, finest), 4, upward=True))
    return tuple(steps)
