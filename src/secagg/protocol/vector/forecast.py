"""A prediction of an attempt's bound sum from earlier attempts, and the check of a plan against it.

An early plan is made from the prediction, so that uploads can start while sites still train. The
prediction decides only how many bits are sent and how often an attempt is lost. No sum of uploads
opens unless `find_plan_error` accepts the plan for the bound sum of that same attempt.
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.membership import Policy
from secagg.protocol.vector.bound_report import Bounds
from secagg.protocol.vector.encoding import MIN_STEP, UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.rounding import plan_rounding
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import Document, pack_flags, unpack_flags

_CODES_PER_BIT = 8
_UNCHANGED_CODE = -(2**15)
_GROWTH_BITS = 1.5
_DECLINE_BITS = 0.5
"""The planner's margin for dropouts covers about one further bit of decline."""
_INITIAL_VARIATION_BITS = 1.0
_MAX_VARIATION_BITS = 2.0
"""It limits an early plan to 6 more bits a value than a measured one."""
_VARIATION_DECAY = 0.75
_REDUCTION_BITS = 0.75
"""Less than a missed floor takes, so that a tensor is usually found before it causes one."""


class Forecast(Document, frozen=True, kw_only=True):
    """What the latest opened size sum and bound sum say about the next ones."""

    base_version: int = -1
    """Of the attempt that opened them."""
    sample_size: int
    sizes: SizeSummary
    bound_codes: bytes
    """For the sample count and then each tensor: 8 times the binary logarithm of its latest
    nonzero bound, as a signed 16-bit integer."""
    max_factor: float
    """As in `Bounds`."""
    nonnegative_tensors: bytes
    variation_bits: float
    """The largest recent change of a bound between two attempts, which widens both margins."""
    is_reliable: bool = True
    """False if the previous forecast gave, or would have given, a plan that did not fit."""

    @property
    def headroom_bits(self) -> float:
        """The bits a value that an early plan takes beyond a measured one."""
        return _GROWTH_BITS + _DECLINE_BITS + 2 * self.variation_bits

    @property
    def codes(self) -> NDArray[np.int64]:
        return np.frombuffer(self.bound_codes, "<i2").astype(np.int64)

    def applies_to(self, base: Model, policy: Policy) -> bool:
        return self.sample_size == policy.sample_size and len(self.codes) == 1 + len(base.tensors)

    def list_reduced_tensors(self, magnitudes: Sequence[float]) -> list[int]:
        """Return the tensors that lost far more of their update to dropouts than the model did.

        This forecast must be from the attempt whose survivors have `magnitudes`.
        """
        count_code, *tensor_codes = self.codes.tolist()
        kept_bits = {
            index: math.log2(magnitude) - (code - count_code) / _CODES_PER_BIT
            for index, (magnitude, code) in enumerate(zip(magnitudes, tensor_codes, strict=True))
            if magnitude > 0 and code != _UNCHANGED_CODE
        }
        min_bits = min(max(kept_bits.values(), default=0.0), 0.0) - _REDUCTION_BITS
        return [index for index, bits in kept_bits.items() if bits < min_bits]

    def predict_bounds(self, base: Model) -> Bounds:
        """The margins act like a wider range of private factors, which the planner allows for.

        A tensor that has ever changed is uploaded whole, because its changed segments may move.
        """
        exponents = self.codes / _CODES_PER_BIT + _GROWTH_BITS + self.variation_bits
        values = np.maximum(np.exp2(exponents), MIN_STEP) * (self.codes != _UNCHANGED_CODE)
        sample_count, *tensor_bounds = values.tolist()
        return Bounds(
            sample_count,
            tuple(tensor_bounds),
            self.max_factor * 2**self.headroom_bits,
            tuple(unpack_flags(self.nonnegative_tensors, len(base.tensors)).tolist()),
            tuple(tensor_bounds[segment.tensor_index] > 0 for segment in base.segments),
        )


def create_forecast(
    previous: Forecast | None,
    sizes: SizeSummary,
    bounds: Bounds,
    policy: Policy,
    *,
    base_version: int,
    is_reliable: bool,
) -> Forecast:
    """`previous` must apply to the model and the policy of `bounds`."""
    values = np.array([bounds.sample_count, *bounds.tensor_bounds])
    is_changed = values > 0
    codes = np.full(len(values), _UNCHANGED_CODE) if previous is None else previous.codes
    new_codes = np.rint(_CODES_PER_BIT * np.log2(values[is_changed])).astype(np.int64)
    variation_bits = _INITIAL_VARIATION_BITS
    if previous is not None and previous.base_version == base_version:
        # A retry may repeat the results of the aborted attempt, so its agreement proves nothing.
        variation_bits, is_reliable = previous.variation_bits, previous.is_reliable and is_reliable
    elif previous is not None:
        differences = np.abs(new_codes - codes[is_changed])[codes[is_changed] != _UNCHANGED_CODE]
        variation_bits = max(
            int(differences.max()) / _CODES_PER_BIT, _VARIATION_DECAY * previous.variation_bits
        )
    codes[is_changed] = new_codes
    return Forecast(
        base_version=base_version,
        sample_size=policy.sample_size,
        sizes=sizes,
        bound_codes=codes.astype("<i2").tobytes(),
        max_factor=bounds.max_factor,
        nonnegative_tensors=pack_flags(np.array(bounds.nonnegative_flags, dtype=np.bool_)),
        variation_bits=min(variation_bits, _MAX_VARIATION_BITS),
        is_reliable=is_reliable,
    )


def find_plan_error(
    upload_format: UploadFormat,
    base: Model,
    bounds: Bounds,
    policy: Policy,
    positions: Sequence[int],
) -> str | None:
    """Return why a plan does not suit the bound sum of the sites at `positions`, or None.

    Under an accepted plan no subset of those sites overflows, every change is uploaded, and the
    whole set meets the accuracy floor. The decoder checks the floor for the survivors, as always.
    """
    for segment in itertools.compress(base.segments, bounds.changed_flags):
        if segment not in upload_format.uploaded_segments:
            return f"it omits tensor {base.tensors[segment.tensor_index].name!r}, which changed"
    rounding = plan_rounding(
        base,
        upload_format,
        _get_min_totals(bounds),
        policy,
        survivor_positions=positions,
        has_slow_downloads=False,
    )
    encoding = upload_format.encoding
    for index, (tensor, bound) in enumerate(zip(base.tensors, bounds.tensor_bounds, strict=True)):
        if bound == 0:
            continue
        is_narrow = upload_format.narrow_flags[index]
        noises = rounding.narrow_noises if is_narrow else [rounding.full_noise]
        capacity = 2.0 ** (encoding.widths[index] - 1) - max(item.bound for item in noises) - 1
        if bound / encoding.steps[index] > capacity:
            return f"the updates of tensor {tensor.name!r} have grown beyond its range"
        is_nonnegative = bounds.nonnegative_flags[index] and not tensor.is_integer
        if is_nonnegative and not upload_format.nonnegative_flags[index]:
            return f"tensor {tensor.name!r} has become nonnegative, which needs a finer step"
    if names := rounding.coarse_tensor_names:
        return f"the updates of tensor {names[0]!r} have become too small for its step"
    return None


def _get_min_totals(bounds: Bounds) -> Totals:
    """Return the totals of the whole bound set if every site drew the largest private factor."""
    sample_count = max(1, int(bounds.sample_count / bounds.max_factor))
    return Totals(
        sample_count=sample_count,
        vector_checksum=0,
        magnitudes=tuple(item / bounds.sample_count for item in bounds.tensor_bounds),
        changed_site_count=0,
        changed_site_counts=(),
        signs=(),
    )
