"""A prediction of an attempt's bound sum from earlier attempts, and the check of a plan against it.

An early plan is made from the prediction, so that uploads can start while sites still train. The
prediction decides only how many bits are sent and how often an attempt is lost. No sum of uploads
opens unless `find_plan_error` accepts the plan for the bound sum of that same attempt.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import astuple, dataclass
from dataclasses import replace as replace_fields
from functools import cached_property

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from secagg.protocol.membership import Policy
from secagg.protocol.vector.bound_report import Bounds
from secagg.protocol.vector.encoding import MAX_SUM_BITS, MIN_STEP, Encoding, UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.precision import select_small_tensors
from secagg.protocol.vector.rounding import plan_rounding
from secagg.protocol.vector.signs import ALL_SIGNS, Signs
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import Document, Flags, pack_flags, unpack_flags

_CODES_PER_BIT = 8
_UNCHANGED_CODE = -(2**15)
_GROWTH_BITS = 1.5
_DECLINE_BITS = 0.5
"""The planner's margin for dropouts covers about one further bit of decline."""
_INITIAL_VARIATION_BITS = 1.0
_MAX_VARIATION_BITS = 2.0
"""It limits an early plan to 6 more bits a value than a measured one."""
_VARIATION_DECAY = 0.75
_NEW_INTEGER_CHANGE = 2.0**10
"""The predicted change of an integer tensor that has never changed, such as a step counter."""
_DROPOUT_GROWTH = 4.0
"""How much larger the mean update of the survivors may be than that of the bound set."""
_REDUCTION_BITS = 0.75
"""Less than a missed floor takes, so that a tensor is usually found before it causes one."""


@dataclass(frozen=True)
class Margins:
    """What an early plan allows for beyond the default, at the cost of larger uploads."""

    growth_bits: int = 0
    decline_bits: int = 0
    covers_new_tensors: bool = False
    """Whether large tensors that have never changed are uploaded. Small ones always are."""
    covers_sign_changes: bool = False
    """Whether large tensors that may become nonnegative get that accuracy. Small ones always do."""

    def merge(self, other: "Margins") -> "Margins":
        return Margins(*map(max, astuple(self), astuple(other)))


DEFAULT_MARGINS = Margins()
MARGIN_EXTENSIONS = (
    Margins(growth_bits=1),
    Margins(covers_new_tensors=True),
    Margins(growth_bits=2),
    Margins(growth_bits=3, decline_bits=1),
    Margins(covers_sign_changes=True),
    Margins(growth_bits=4, decline_bits=2),
    Margins(growth_bits=6, decline_bits=4),
)
"""In the order in which a plan adopts them, as far as the links have time."""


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
    """The tensors that were changed and nonnegative in any bound sum."""
    variation_bits: float
    """The largest recent change of a bound between two attempts, which widens both margins."""
    is_reliable: bool = True
    """False if the previous forecast gave, or would have given, a plan that did not fit."""

    @property
    def headroom_bits(self) -> float:
        """The bits a value that an early plan takes beyond a measured one."""
        return _GROWTH_BITS + _DECLINE_BITS + 2 * self.variation_bits

    @cached_property
    def codes(self) -> NDArray[np.int64]:
        return np.frombuffer(self.bound_codes, "<i2").astype(np.int64)

    @cached_property
    def nonnegative_flags(self) -> Flags:
        return unpack_flags(self.nonnegative_tensors, len(self.codes) - 1)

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

    def is_nonnegative(self, base: Model, index: int) -> bool:
        """Whether all sites have returned the tensor as nonnegative, and its average still is."""
        is_flagged = self.codes[1 + index] != _UNCHANGED_CODE and self.nonnegative_flags[index]
        return bool(is_flagged) and base.min_values[index] >= 0

    def predict_bounds(self, base: Model, margins: Margins = DEFAULT_MARGINS) -> Bounds:
        """The margins act like a wider range of private factors, which the planner allows for.

        A tensor is uploaded whole or not at all, because its changed segments may move.
        """
        values = np.exp2(self.codes / _CODES_PER_BIT) * (self.codes != _UNCHANGED_CODE)
        sample_count, *last_bounds = values.tolist()
        # A tensor's first update is predicted to be like the largest one of its kind.
        new_bounds = {False: 0.0, True: _NEW_INTEGER_CHANGE * sample_count}
        for tensor, bound in zip(base.tensors, last_bounds, strict=True):
            new_bounds[tensor.is_integer] = max(new_bounds[tensor.is_integer], bound)
        default_growth = 2 ** (_GROWTH_BITS + self.variation_bits)
        growth = default_growth * 2**margins.growth_bits
        small_indexes = select_small_tensors(base)
        tensor_bounds, nonnegative_flags = [], []
        for index, (tensor, bound) in enumerate(zip(base.tensors, last_bounds, strict=True)):
            is_small, is_nonnegative = index in small_indexes, self.is_nonnegative(base, index)
            if not bound and tensor.size and (is_small or margins.covers_new_tensors):
                bound = new_bounds[tensor.is_integer]
            if bound and not is_nonnegative and (is_small or margins.covers_sign_changes):
                max_change = default_growth * self.max_factor * bound / sample_count
                is_nonnegative = _can_become_nonnegative(base, index, max_change)
            tensor_bounds.append(max(growth * bound, MIN_STEP) if bound else 0.0)
            nonnegative_flags.append(is_nonnegative)
        headroom_bits = self.headroom_bits + margins.growth_bits + margins.decline_bits
        return Bounds(
            growth * sample_count,
            tuple(tensor_bounds),
            self.max_factor * 2**headroom_bits,
            tuple(nonnegative_flags),
            tuple(tensor_bounds[segment.tensor_index] > 0 for segment in base.segments),
        )


def _can_become_nonnegative(base: Model, index: int, max_change: float) -> bool:
    """To end a tensor's most negative value, every site must change it by that much."""
    return base.min_values[index] + max_change >= 0


def anticipate_signs(bounds: Bounds, base: Model, previous: Forecast | None) -> Bounds:
    """Flag the tensors whose negative values may all be those of sites that then drop out.

    The survivors' signs decide which accuracy a tensor needs. The flag can triple a tensor's bits,
    so a large one gets it only if it has been nonnegative before.
    """
    flags, small_indexes = list(bounds.nonnegative_flags), select_small_tensors(base)
    for index, bound in enumerate(bounds.tensor_bounds):
        max_change = _DROPOUT_GROWTH * bound / bounds.sample_count
        flags[index] |= bool(previous and previous.is_nonnegative(base, index)) or (
            index in small_indexes and _can_become_nonnegative(base, index, max_change)
        )
    return replace_fields(bounds, nonnegative_flags=tuple(flags))


def keep_precision(wider: Encoding, narrower: Encoding) -> Encoding:
    """A tensor that has the largest width cannot gain range without a coarser step."""
    tensors = zip(wider.steps, wider.widths, narrower.steps, narrower.widths, strict=True)
    steps = tuple(
        min(step, other_step) if width == MAX_SUM_BITS and other_width else step
        for step, width, other_step, other_width in tensors
    )
    return replace(wider, steps=steps)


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
    codes = np.full(len(values), _UNCHANGED_CODE) if previous is None else previous.codes.copy()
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
    nonnegative_flags = is_changed[1:] & np.array(bounds.nonnegative_flags, dtype=np.bool_)
    if previous is not None:
        nonnegative_flags |= previous.nonnegative_flags
    return Forecast(
        base_version=base_version,
        sample_size=policy.sample_size,
        sizes=sizes,
        bound_codes=codes.astype("<i2").tobytes(),
        max_factor=bounds.max_factor,
        nonnegative_tensors=pack_flags(nonnegative_flags),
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
    if not (names := rounding.coarse_tensor_names):
        return None
    index = [tensor.name for tensor in base.tensors].index(names[0])
    if bounds.nonnegative_flags[index] and not upload_format.nonnegative_flags[index]:
        return f"tensor {names[0]!r} has become nonnegative, which needs a finer step"
    return f"the updates of tensor {names[0]!r} have become too small for its step"


def _get_min_totals(bounds: Bounds) -> Totals:
    """Return the totals of the whole bound set if every site drew the largest private factor."""
    sample_count = max(1, int(bounds.sample_count / bounds.max_factor))
    return Totals(
        sample_count=sample_count,
        vector_checksum=0,
        magnitudes=tuple(item / bounds.sample_count for item in bounds.tensor_bounds),
        changed_site_count=0,
        changed_site_counts=(),
        signs=tuple(
            ~Signs.NEGATIVE if is_nonnegative else ALL_SIGNS
            for is_nonnegative in bounds.nonnegative_flags
        ),
    )
