"""The rest of the error budget: each tensor's grid and error bound, and the check of the floor."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from secagg.protocol.vector.encoding import MIN_STEP, UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds, create_error_bounds
from secagg.protocol.vector.grid import fit_grid_step, round_mantissa
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.noise import (
    get_decoded_noise,
    get_expected_noise,
    get_noise_bound,
    get_worst_noise,
)
from secagg.protocol.vector.precision import (
    FULL_TOLERANCE,
    NARROW_ERROR_BUDGET,
    NARROW_TOLERANCE,
    REFERENCE_SAMPLE_SIZE,
    Scales,
    get_relative_step,
    round_step,
)
from secagg.protocol.vector.trailer import Totals

_MIN_NOISE_MARGIN = 3.4


@dataclass(frozen=True)
class TensorRounding:
    """The defaults are for a tensor that no survivor changed."""

    delta_step: float = 0.0
    """0 copies the base."""
    error_bound: float = 0.0
    storage_error: float = 0.0
    """What the rounding to a floating-point dtype adds to `error_bound`."""
    hidden_change: float = 0.0
    """The most of a mean that the grid and the dtype can hide."""
    meets_floor: bool = True


@dataclass(frozen=True)
class Rounding:
    """How the decoded average is rounded to define the next version."""

    tensors: tuple[TensorRounding, ...]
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
    budget = _Budget(upload_format, totals, previous, survivor_positions, has_slow_downloads)
    tensors = tuple(budget.plan_tensor(base, index) for index in range(len(base.tensors)))
    error_bounds = create_error_bounds(
        [item.error_bound for item in tensors], [item.storage_error for item in tensors]
    )
    coarse_names = tuple(
        tensor.name
        for tensor, item, step in zip(
            base.tensors, tensors, upload_format.encoding.steps, strict=True
        )
        # At the smallest step a retry could do no better.
        if not item.meets_floor and step > MIN_STEP
    )
    return Rounding(tensors, error_bounds, coarse_names)


class _Budget:
    """What all tensors of one sum share."""

    def __init__(
        self,
        upload_format: UploadFormat,
        totals: Totals,
        previous: Scales,
        survivor_positions: Sequence[int],
        has_slow_downloads: bool,
    ) -> None:
        encoding = upload_format.encoding
        self._steps, self._totals, self._previous = encoding.steps, totals, previous
        dropped_bits = [encoding.dropped_bits[position] for position in survivor_positions]
        self._rotated_indexes = {item.tensor_index for item in upload_format.rotated_segments}
        self._integer_noises = get_expected_noise(dropped_bits), get_worst_noise(dropped_bits)
        self._noises_by_rotation = {
            item: (
                get_decoded_noise(dropped_bits, is_rotated=item),
                get_noise_bound(dropped_bits, is_rotated=item),
            )
            for item in (False, True)
        }
        self._has_narrow_uploads, is_split = any(dropped_bits), bool(encoding.base_bits)
        self._has_coarse_delta = has_slow_downloads or (is_split and self._has_narrow_uploads)
        # The steps of a split encoding may be coarser, even if none of its narrow sites survives.
        is_narrow = has_slow_downloads or self._has_narrow_uploads or is_split
        # In a small sample one large site can hold most of the count. Its absence is no reason to
        # abort, because the retry rule may then stop training until that site returns.
        sample_size, count_fall = len(encoding.dropped_bits), 1.0
        if sample_size < REFERENCE_SAMPLE_SIZE:
            count_fall = max(1.0, previous.sample_count / totals.sample_count)
        # A narrow modulus or a sample far above the reference size cannot reach the fixed floor.
        relative_step = get_relative_step(encoding.modulus_bits, sample_size)
        self._tolerance = max(
            NARROW_TOLERANCE if is_narrow else min(FULL_TOLERANCE * count_fall, NARROW_TOLERANCE),
            _MIN_NOISE_MARGIN * relative_step * get_expected_noise([0] * len(dropped_bits)),
        )

    def plan_tensor(self, base: Model, index: int) -> TensorRounding:
        tensor, magnitude = base.tensors[index], self._totals.magnitudes[index]
        if magnitude == 0:
            return TensorRounding()
        previous_magnitude = self._previous.magnitudes[index] if self._previous.is_published else 0
        reference = max(magnitude, previous_magnitude)
        unit, max_error = (
            self._steps[index] / self._totals.sample_count,
            self._tolerance * reference,
        )
        if tensor.is_integer:
            if self._steps[index] <= 1 and not self._has_narrow_uploads:
                return TensorRounding(1.0)
            noise, bound = (item * unit for item in self._integer_noises)
            return TensorRounding(1.0, bound, meets_floor=noise - 0.5 <= max_error)

        noise, bound = (
            item * unit for item in self._noises_by_rotation[index in self._rotated_indexes]
        )
        smallest, largest = base.magnitude_ranges[index]
        min_ulp = _get_ulp(tensor, max(0.0, smallest - magnitude))
        spare_error = max_error + min_ulp * 0.49 - noise
        delta_step = self._choose_delta_step(noise, magnitude, reference)
        if delta_step / 2 > spare_error:
            # Four more bits a value in this delta cost less than an abort.
            delta_step = round_step(noise / 32, 1, upward=False)
        if delta_step / 2 > spare_error and magnitude <= min_ulp:
            # No mean exceeds the magnitude, so the base meets the floor although the sum does not.
            return TensorRounding(error_bound=magnitude)
        bound += delta_step / 2
        storage_error = _get_ulp(tensor, largest + magnitude + bound) * 0.51
        grid_step = fit_grid_step(tensor, delta_step)
        return TensorRounding(
            grid_step,
            bound,
            storage_error,
            min(grid_step / 2 + storage_error, round_step(magnitude, 1, upward=True)),
            meets_floor=delta_step / 2 <= spare_error,
        )

    def _choose_delta_step(self, noise: float, magnitude: float, reference: float) -> float:
        half_step = round_step(noise / 2, 1, upward=False) / 2
        if self._has_coarse_delta or self._has_narrow_uploads:
            # Narrow uploads put noise on untouched values too, so half a step should exceed it.
            # The count is rounded, because steps in proportion to the noise would disclose it.
            count = self._totals.sample_count
            dead_zone = noise * (count / round_mantissa(count, 4, upward=False))
            half_step = max(half_step, min(dead_zone, NARROW_ERROR_BUDGET * reference - noise))
        if self._has_coarse_delta:
            half_step = max(half_step, NARROW_ERROR_BUDGET * magnitude - noise)
        return 2 * half_step


def _get_ulp(tensor: Tensor, value: float) -> float:
    limits = tensor.float_limits
    exponent = math.frexp(min(value, float(limits.max)))[1] - 1 if value else limits.minexp
    return math.ldexp(1.0, int(max(exponent, limits.minexp) - limits.nmant))
