"""The rest of the error budget: each tensor's grid and error bound, and the check of the floor.

Without slow links, the grid's step is the largest power of two up to half the noise. Except in the
smallest tensors, it may reach an eighth of the floor if that is more. Under narrow uploads it is at
least twice the dead zone. With a slow downlink it grows until noise and rounding together reach
`BUDGET_FRACTION` of the floor, again except in the smallest tensors. A nonnegative tensor that
needs relative accuracy keeps the dtype's full precision.

If the floor would be missed, the step is the largest power of two up to 1/32 of the noise, but
never within the dead zone. If that misses too, and the magnitude is within one unit in the last
place of every value, the tensor is copied.

The total sample count is rounded to 4 significant bits before a step is set in proportion to the
noise, because the step is published.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from secagg.protocol.membership import Policy
from secagg.protocol.vector import precision
from secagg.protocol.vector.encoding import MIN_STEP, UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds, create_error_bounds
from secagg.protocol.vector.grid import fit_grid_step, round_mantissa
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import Noise, compute_noise
from secagg.protocol.vector.signs import Signs
from secagg.protocol.vector.trailer import MAGNITUDE_UNCERTAINTY, Totals

_FLOAT64_ERROR = 2.0**-49
"""Relative to the magnitude: the arithmetic of sites and decoder, visible in a wide tensor."""
_MAX_EXACT_INTEGER = 2.0**36
"""Below this, float64 holds a site's integer plus its rounding offset, of 17 fraction bits."""


@dataclass(frozen=True)
class TensorRounding:
    """The defaults are for a tensor that no survivor changed."""

    delta_step: float = 0.0
    """0 copies the base."""
    error_bound: float = 0.0
    storage_error: float = 0.0
    """What the rounding to a floating-point dtype adds to `error_bound`."""
    dead_zone: float = 0.0
    """A decoded mean up to this size may be noise alone, so its value keeps its bytes."""
    meets_floor: bool = True


@dataclass(frozen=True)
class Rounding:
    """How the decoded average is rounded to define the next version."""

    tensors: tuple[TensorRounding, ...]
    coarse_tensor_names: tuple[str, ...]
    """Tensors whose step misses the accuracy floor. The version must not be published."""
    full_noise: Noise
    narrow_noises: list[Noise]
    """As from `UploadFormat.list_narrow_noises`."""

    @property
    def error_bounds(self) -> ErrorBounds:
        bounds = [item.error_bound for item in self.tensors]
        return create_error_bounds(bounds, [item.storage_error for item in self.tensors])


def plan_rounding(
    base: Model,
    upload_format: UploadFormat,
    totals: Totals,
    policy: Policy,
    *,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
) -> Rounding:
    budget = _Budget(
        base,
        upload_format,
        totals,
        policy,
        has_slow_downloads,
        precision.select_small_tensors(base),
        compute_noise({0: len(survivor_positions)}),
        upload_format.list_narrow_noises(survivor_positions, totals.plane_counters),
    )
    tensors = tuple(map(budget.plan_tensor, range(len(base.tensors))))
    steps = upload_format.encoding.steps
    coarse_names = tuple(
        tensor.name
        for tensor, item, step, is_narrow in zip(
            base.tensors, tensors, steps, upload_format.narrow_flags, strict=True
        )
        # Every update is a multiple of the smallest step, so only dropped bits cause noise there.
        if not item.meets_floor and (step > MIN_STEP or is_narrow)
    )
    return Rounding(tensors, coarse_names, budget.full_noise, budget.narrow_noises)


@dataclass(frozen=True)
class _Budget:
    """What all tensors of one sum share."""

    base: Model
    upload_format: UploadFormat
    totals: Totals
    policy: Policy
    has_slow_downloads: bool
    small_indexes: frozenset[int]
    full_noise: Noise
    narrow_noises: list[Noise]

    def _get_errors(self, index: int) -> tuple[float, ...]:
        """Return the expected error, the worst error and the dead zone of a tensor's means."""
        is_narrow = self.upload_format.narrow_flags[index]
        noises = self.narrow_noises if is_narrow else [self.full_noise]
        columns = zip(
            *((item.expected, item.bound, item.dead_zone) for item in noises), strict=True
        )
        step = self.upload_format.encoding.steps[index]
        return tuple(max(column) / self.totals.sample_count * step for column in columns)

    def plan_tensor(self, index: int) -> TensorRounding:
        tensor, magnitude = self.base.tensors[index], self.totals.magnitudes[index]
        if magnitude == 0:
            return TensorRounding()
        count, max_magnitude = self.totals.sample_count, magnitude * MAGNITUDE_UNCERTAINTY
        step = self.upload_format.encoding.steps[index]
        if tensor.is_integer and step == 1 and max_magnitude * count < _MAX_EXACT_INTEGER:
            return TensorRounding(1.0)
        is_large = index not in self.small_indexes
        has_coarse_delta = self.has_slow_downloads and is_large
        is_narrow = self.upload_format.narrow_flags[index] or has_coarse_delta
        tolerance = precision.get_tolerance(self.policy, tensor, is_narrow=is_narrow)
        noise, bound, dead_zone = self._get_errors(index)
        bound += _FLOAT64_ERROR * max_magnitude
        if tensor.is_integer:
            max_noise = max(tolerance * magnitude, precision.INTEGER_TOLERANCE)
            return TensorRounding(1.0, bound, meets_floor=noise <= max_noise)

        smallest, largest = self.base.magnitude_ranges[index]
        min_value = max(0.0, smallest - max_magnitude)
        if Signs.NEGATIVE not in self.totals.signs[index]:
            tolerance = min(tolerance, precision.get_nonnegative_tolerance(magnitude, min_value))
        min_ulp = precision.get_ulp(tensor, min_value)
        spare_error = tolerance * magnitude + min_ulp * 0.49 - noise
        delta_budget = precision.BUDGET_FRACTION * tolerance * magnitude - noise
        # The count is rounded, because a dead zone in proportion to the noise would disclose it.
        rounded_zone = dead_zone * (count / round_mantissa(count, 4, upward=False))
        dead_zone = max(dead_zone, min(rounded_zone, delta_budget))
        delta_step = max(_round_to_power_of_two(noise / 2), 2 * dead_zone)
        if has_coarse_delta:
            delta_step = max(delta_step, 2 * delta_budget)
        elif is_large:
            full_tolerance = precision.get_tolerance(self.policy, tensor, is_narrow=False)
            fine_step = min(tolerance, full_tolerance) / 8 * magnitude
            delta_step = max(delta_step, _round_to_power_of_two(fine_step))
        if delta_step / 2 > spare_error:
            # Four more bits a value in this delta cost less than an abort.
            delta_step = max(_round_to_power_of_two(noise / 32), 2 * dead_zone)
        if delta_step / 2 > spare_error and max_magnitude <= min_ulp:
            # No mean exceeds the magnitude, so the base meets the floor although the sum does not.
            return TensorRounding(error_bound=max_magnitude)
        bound += delta_step / 2
        return TensorRounding(
            fit_grid_step(tensor, delta_step),
            bound,
            storage_error=precision.get_ulp(tensor, largest + max_magnitude + bound) * 0.51,
            dead_zone=dead_zone,
            meets_floor=delta_step / 2 <= spare_error,
        )


def _round_to_power_of_two(value: float) -> float:
    return round_mantissa(value, 1, upward=False)
