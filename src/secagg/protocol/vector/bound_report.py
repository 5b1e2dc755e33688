"""The bound report, whose sum bounds each tensor of the weighted sum of updates.

It holds the sample count, and that count times each tensor's largest change, as limbs of exact
integers. All are multiplied by one private factor, so two sums do not give the values of a site
that only one of them includes. Flags tell which segments the site changed.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.sharing.field import FIELD_PRIME, Elements
from secagg.protocol.sharing.packed import get_limb_bits
from secagg.protocol.vector.fixed_point import (
    convert_from_fixed_point,
    convert_to_fixed_point,
    draw_integer,
    get_magnitude_format,
)
from secagg.protocol.vector.measurement import list_changed_flags
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.signs import Signs
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT, Update, validate_magnitudes

_FACTOR_BITS = 16
"""The fraction bits of the private factor."""
_WEIGHT_BITS = MAX_SAMPLE_COUNT.bit_length() + 1 + _FACTOR_BITS
_NOISE_SHIFT = 16
"""Each value gets its own noise of 2^-16 of itself, which fills all limbs below its own."""
_MARGIN = 1 + 2.0**-20
"""Covers the floating-point errors of sites and planner."""


@dataclass(frozen=True, repr=False)
class Bounds:
    """Each sum exceeds the sum without private factors by a ratio from 1 to `max_factor`."""

    sample_count: float
    tensor_bounds: tuple[float, ...]
    """Sums of `sample_count * max|update|`. Zero only if no site changed the tensor."""
    max_factor: float
    nonnegative_flags: tuple[bool, ...]
    """For each tensor, whether no site returned a negative value."""
    changed_flags: tuple[bool, ...]
    """For each of `Model.segments`, whether any site changed it."""


def _get_factor_range(sample_size: int) -> int:
    """The noise of the summed factors is 0.58 times one site's RMS weight, from 4 sites on."""
    return int(min(1, 2 / math.sqrt(sample_size)) * 2**_FACTOR_BITS)


def _list_formats(base: Model, sample_size: int) -> list[tuple[int, int]]:
    """Return the fraction bits and the limb count of the sample count, then of each tensor."""
    limb_bits = get_limb_bits(sample_size)
    return [
        (fraction_bits, math.ceil((fraction_bits + integer_bits + _WEIGHT_BITS) / limb_bits))
        for fraction_bits, integer_bits in [(0, 0), *map(get_magnitude_format, base.tensors)]
    ]


def get_bound_report_length(base: Model, sample_size: int) -> int:
    limb_count = sum(count for _, count in _list_formats(base, sample_size))
    return limb_count + len(base.tensors) + len(base.segments)


def create_bound_report(base: Model, update: Update, sample_size: int) -> Elements:
    """The report is random, so a site must send the same one for as long as the run lasts."""
    validate_magnitudes(base, update)
    limb_bits, limbs = get_limb_bits(sample_size), list[int]()
    weight = update.sample_count * (2**_FACTOR_BITS + draw_integer(_get_factor_range(sample_size)))
    for magnitude, (fraction_bits, limb_count) in zip(
        (1.0, *update.magnitudes), _list_formats(base, sample_size), strict=True
    ):
        value = weight * convert_to_fixed_point(magnitude, fraction_bits)
        value += draw_integer(value >> _NOISE_SHIFT)
        limbs += (value >> index * limb_bits & (1 << limb_bits) - 1 for index in range(limb_count))
    flags = [*(Signs.NEGATIVE in item for item in update.signs), *list_changed_flags(base, update)]
    # A set flag is a random nonzero element, so the sum hides how many sites have set it.
    blinded_flags = [(1 + draw_integer(FIELD_PRIME - 1)) * is_set for is_set in flags]
    return np.array(limbs + blinded_flags, dtype=np.int64)


def decode_bounds(total: Elements, base: Model, sample_size: int) -> Bounds:
    if len(total) != (length := get_bound_report_length(base, sample_size)):
        raise ProtocolError(f"bound sum has {len(total)} elements, expected {length}")
    elements: Iterator[int] = iter(total.tolist())
    limb_bits, values = get_limb_bits(sample_size), []
    for fraction_bits, limb_count in _list_formats(base, sample_size):
        limbs = enumerate(itertools.islice(elements, limb_count))
        value = sum(limb << index * limb_bits for index, limb in limbs)
        values.append(_MARGIN * convert_from_fixed_point(value, 1 << fraction_bits + _FACTOR_BITS))
    sample_count, *tensor_bounds = values
    if sample_count < 1:
        raise ProtocolError(f"bound sum has sample_count={sample_count}, expected at least 1")
    max_factor = 1 + _get_factor_range(sample_size) / 2**_FACTOR_BITS
    return Bounds(
        sample_count,
        tuple(tensor_bounds),
        max_factor * (1 + 2.0**-_NOISE_SHIFT) * _MARGIN,
        tuple(item == 0 for item in itertools.islice(elements, len(base.tensors))),
        tuple(item != 0 for item in elements),
    )
