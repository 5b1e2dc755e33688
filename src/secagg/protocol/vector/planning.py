"""From the size sum and the bound sum to the encoding of a run.

A tensor's step must be fine enough for the accuracy floor, and its width must hold the bound, so
that no subset of the bound set can overflow. The plan takes the fewest bits that do both.

Each of a sample's n sites draws one private factor from 1 to F = 1 + min(1, 2 / sqrt(n)). It
reports that factor times its sample count times each tensor's largest change. The sum B bounds the
weighted sum of any subset, and B / F is a lower bound of the total count times the magnitude:

    largest error  = tolerance * share * B / F, in units of the weighted sum
    error in steps = (noise + max(dead zone, noise / 4)) / BUDGET_FRACTION
    largest step   = largest error / error in steps
    width          = the fewest bits with B / largest step + worst noise + 1 < 2^(width - 1)
    step           = the finest that this width holds, with `_STEP_MANTISSA_BITS` significant bits

`dropout_guard.py` gives `share` and a further margin, and `noise.py` the noise. Steps lie between
2^-1074 and 2^1000. An integer tensor's step is at least 1, which is exact.

Narrow sites take turns to drop one bit less in some blocks, which makes their mean width
fractional. A tensor whose step would be subnormal is not narrowed. Each word beyond a value's first
costs 4 + bit_length(n) bits more than it adds, because it carries noise that hides the sites'
carries.
"""

import itertools
import math
import sys
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from secagg.protocol.membership import Policy
from secagg.protocol.vector import precision
from secagg.protocol.vector.bit_planes import PHASE_COUNT
from secagg.protocol.vector.bound_report import Bounds
from secagg.protocol.vector.dropout_guard import compute_norm_margin, compute_weight_share
from secagg.protocol.vector.encoding import (
    MAX_DROPPED_BITS,
    MAX_STEP,
    MAX_SUM_BITS,
    MIN_STEP,
    WORD_BITS,
    Encoding,
)
from secagg.protocol.vector.grid import round_mantissa
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import compute_noise
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.vector.trailer import MAGNITUDE_UNCERTAINTY
from secagg.protocol.wire import pack_flags, pack_positions

RETRY_EXTRA_BITS = 8
_STEP_MANTISSA_BITS = 6
_SMALL_TENSOR_MARGIN = 2.0**18
"""More precision would only help to solve the total sample count from the means."""
_SMALL_MODEL_VALUES, _SMALL_MODEL_MARGIN = 2**15, 2.0**12
"""Without slow links, such a model fills its words, which take at most 128 KiB."""
_ULP_FRACTION_BY_ITEMSIZE = {2: 1 / 512, 4: 1 / 16, 8: 1 / 16}
"""No step is refined once its error is this fraction of the smallest value's last place."""
_FULL_WIDTH_BIT_COST = 0.05
"""What a bit of the other sites' uploads is worth, in bits of a narrow upload."""
_OMITTED_PLANE_COUNT, _EXTRA_PLANE_COUNT = 3, 2
"""Around the planned bits. A site with both extra planes uses 1/16 of its share of the variance."""


@dataclass(frozen=True)
class _Errors:
    """The errors, in steps, of a sum in which the narrow sites drop `dropped_bits`."""

    dropped_bits: int
    refined_phase_count: int
    expected: float
    """With the dead zone or the rounding to the delta's grid."""
    bound: float

    def get_capacity(self, width: int) -> float:
        """Return the largest exact sum that `width` bits hold beside the noise."""
        return 2.0 ** (width - 1) - self.bound - 1

    def get_width(self, max_sum: float) -> int:
        return math.frexp(min(max_sum, 2.0**MAX_SUM_BITS) + self.bound + 1)[1] + 1


def plan_encoding(
    base: Model,
    sizes: SizeSummary,
    bounds: Bounds,
    policy: Policy,
    *,
    site_count: int,
    narrow_positions: Collection[int],
    metric_names: tuple[str, ...],
    group_key_digest: bytes = b"",
    missed_floor_count: int = 0,
    concentrated_tensors: Collection[int] = (),
    has_planes: bool = False,
) -> Encoding:
    """`site_count` is the size of the bound set, which includes `narrow_positions`.

    Each tensor gets `RETRY_EXTRA_BITS` more bits for each of `missed_floor_count`. Without any,
    the indexes in `concentrated_tensors` get that many, as far as they add no word to a value.
    """
    narrow_count = len(narrow_positions)
    planner = _Planner(
        base, sizes, bounds, policy, site_count, narrow_count, missed_floor_count, has_planes
    )
    margins = dict.fromkeys(
        () if missed_floor_count else concentrated_tensors, 2.0**RETRY_EXTRA_BITS
    )
    plans = [
        planner.plan_tensor(index, margins.get(index, 1.0)) for index in range(len(base.tensors))
    ]
    uploaded_flags = [
        is_changed and plans[segment.tensor_index].width > 0
        for segment, is_changed in zip(base.segments, bounds.changed_flags, strict=True)
    ]
    dropped_bits = planner.narrow_errors.dropped_bits
    min_dropped_bits = max_dropped_bits = 0
    if has_planes and dropped_bits:
        min_dropped_bits = max(0, dropped_bits - _EXTRA_PLANE_COUNT)
        max_dropped_bits = min(
            dropped_bits + _OMITTED_PLANE_COUNT,
            MAX_DROPPED_BITS,
            *(plan.width - 1 for plan in plans if plan.is_narrow),
        )
    return Encoding(
        steps=tuple(plan.step for plan in plans),
        widths=bytes(plan.width for plan in plans),
        segments=pack_flags(np.array(uploaded_flags, dtype=np.bool_)),
        nonnegative_tensors=pack_flags(np.array(bounds.nonnegative_flags, dtype=np.bool_)),
        narrow_tensors=pack_flags(np.array([plan.is_narrow for plan in plans], dtype=np.bool_)),
        narrow_positions=pack_positions(narrow_positions, policy.sample_size),
        dropped_bits=dropped_bits,
        refined_phase_count=planner.narrow_errors.refined_phase_count,
        min_dropped_bits=min_dropped_bits,
        max_dropped_bits=max_dropped_bits,
        metric_names=metric_names,
        group_key_digest=group_key_digest,
    )


@dataclass(frozen=True)
class _TensorPlan:
    """The defaults are for a tensor that no site changed."""

    step: float = 1.0
    width: int = 0
    is_narrow: bool = False


class _Planner:
    """What all tensors of one plan share."""

    def __init__(
        self,
        base: Model,
        sizes: SizeSummary,
        bounds: Bounds,
        policy: Policy,
        site_count: int,
        narrow_count: int,
        missed_floor_count: int,
        has_planes: bool,
    ) -> None:
        self._has_planes = has_planes
        self._base, self._bounds, self._policy = base, bounds, policy
        self._site_count, self._narrow_count = site_count, narrow_count
        self._small_indexes = precision.select_small_tensors(base)
        # The survivors are assumed to hold at least this fraction of each blinded sum.
        self._share = compute_weight_share(sizes, site_count, policy.min_survivors) / (
            bounds.max_factor * MAGNITUDE_UNCERTAINTY
        )
        self._retry_margin = 2.0 ** min(RETRY_EXTRA_BITS * missed_floor_count, MAX_SUM_BITS)
        # Unlike the others, this margin never adds a second word to a value.
        self._norm_margin = compute_norm_margin(sizes, site_count, policy.min_survivors)
        if base.parameter_count <= _SMALL_MODEL_VALUES and not narrow_count:
            self._norm_margin = _SMALL_MODEL_MARGIN
        self._full_errors = self._compute_errors(0, 0)
        self.narrow_errors = self._select_narrowing() if narrow_count else self._full_errors

    def _compute_errors(self, dropped_bits: int, refined_phase_count: int) -> _Errors:
        """Return the errors of the block in which the fewest narrow sites are refined."""
        cycle_count, remainder = divmod(self._narrow_count, PHASE_COUNT)
        refined_count = cycle_count * refined_phase_count
        refined_count += max(0, remainder + refined_phase_count - PHASE_COUNT)
        counts = Counter({dropped_bits: self._narrow_count - refined_count})
        counts[max(0, dropped_bits - 1)] += refined_count
        noises = [compute_noise(counts + Counter({0: self._site_count - self._narrow_count}))]
        if self._narrow_count >= self._policy.min_survivors:
            noises.append(compute_noise(counts))  # Narrow sites alone need a wider dither.
        # Bit planes truncate, so until the decoder removes the bias, all errors have one sign.
        bound_factor = 2 if self._has_planes and dropped_bits else 1
        return _Errors(
            dropped_bits,
            refined_phase_count,
            max(item.total for item in noises) / precision.BUDGET_FRACTION,
            bound_factor * max(item.bound for item in noises),
        )

    def _select_narrowing(self) -> _Errors:
        """Minimize a narrow site's bits. Every bound cancels, so one choice suits all tensors."""
        tolerance = self._policy.tolerance or precision.NARROW_TOLERANCE
        relative_error = tolerance * self._share / self._norm_margin / self._retry_margin
        step_rounding = 1 + 2.0 ** (1 - _STEP_MANTISSA_BITS)

        def get_cost(errors: _Errors) -> float:
            width = errors.get_width(errors.expected * step_rounding / relative_error)
            narrow_width = width - errors.dropped_bits + errors.refined_phase_count / PHASE_COUNT
            second_word_bits = 4 + self._policy.sample_size.bit_length()
            return (
                narrow_width + _FULL_WIDTH_BIT_COST * width + second_word_bits * (width > WORD_BITS)
            )

        choices = itertools.product(range(1, MAX_DROPPED_BITS + 1), range(PHASE_COUNT))
        return min(
            self._full_errors, *itertools.starmap(self._compute_errors, choices), key=get_cost
        )

    def plan_tensor(self, index: int, margin: float, *, may_narrow: bool = True) -> _TensorPlan:
        tensor, bound = self._base.tensors[index], self._bounds.tensor_bounds[index]
        if bound == 0:
            return _TensorPlan()
        is_small = index in self._small_indexes
        is_narrow = may_narrow and self._narrow_count > 0 and not is_small and not tensor.is_integer
        tolerance = precision.get_tolerance(self._policy, tensor, is_narrow=is_narrow)
        # Any mean may have `free_error`, however small the update is. It is in units of the sum.
        min_count = self._share * self._bounds.sample_count
        if tensor.is_integer:
            free_error = precision.INTEGER_TOLERANCE / 4 * min_count
        else:
            max_magnitude = max(bound / min_count, MIN_STEP)
            min_value = max(0.0, self._base.magnitude_ranges[index][0] - max_magnitude)
            ulp_fraction = _ULP_FRACTION_BY_ITEMSIZE[tensor.dtype.itemsize]
            free_error = min_count * ulp_fraction * precision.get_ulp(tensor, min_value)
            nonnegative_tolerance = precision.get_nonnegative_tolerance(max_magnitude, min_value)
            if self._bounds.nonnegative_flags[index] and nonnegative_tolerance < tolerance:
                tolerance, is_narrow = nonnegative_tolerance, False
        tolerances = [tolerance, tolerance / self._norm_margin / margin]
        if is_small:
            small_tolerance = precision.FULL_TOLERANCE / _SMALL_TENSOR_MARGIN
            tolerances = [min(item, small_tolerance) for item in tolerances]
        max_error, preferred_error = (
            max(item * self._share * bound, free_error) / self._retry_margin for item in tolerances
        )
        errors = self.narrow_errors if is_narrow else self._full_errors
        # A step of 1 represents an integer tensor's `sample_count * update` exactly.
        min_step = 1.0 if tensor.is_integer else MIN_STEP
        step, width = _fit_step(bound, max_error, preferred_error, errors, min_step)
        if is_narrow and step < sys.float_info.min:
            # A subnormal step may be unable to shrink by the bits that narrow sites drop.
            return self.plan_tensor(index, margin, may_narrow=False)
        return _TensorPlan(step, width, is_narrow)


def _fit_step(
    bound: float, max_error: float, preferred_error: float, errors: _Errors, min_step: float
) -> tuple[float, int]:
    """Return the finest step within the fewest bits that meet the errors, and those bits."""

    def get_max_step(error: float) -> float:
        step = min(max(error / errors.expected, min_step), MAX_STEP)
        return round_mantissa(step, _STEP_MANTISSA_BITS, upward=False)

    max_step = get_max_step(max_error)
    max_width = WORD_BITS if errors.get_width(bound / max_step) <= WORD_BITS else MAX_SUM_BITS
    width = min(errors.get_width(bound / get_max_step(preferred_error)), max_width)
    # The quotient can be subnormal, and then has too few bits to be rounded upward otherwise.
    step = max(math.nextafter(bound / errors.get_capacity(width), math.inf), min_step)
    step = round_mantissa(step, _STEP_MANTISSA_BITS, upward=True)
    if errors.get_width(bound / max_step) <= width:
        step = min(step, max_step)
    return step, width
