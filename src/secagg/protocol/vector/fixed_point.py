"""Magnitudes as exact integers, so that their sums cover the whole range of a dtype."""

import math
import os

from secagg.protocol.vector.model import Tensor


def get_magnitude_format(tensor: Tensor) -> tuple[int, int]:
    """Return the fraction bits and the integer bits that hold any difference of two values."""
    if tensor.is_integer:
        return 0, 65
    limits = tensor.float_limits
    return int(limits.nmant - limits.minexp), int(limits.maxexp) + 1


def convert_to_fixed_point(value: float, fraction_bits: int) -> int:
    """Round upward."""
    numerator, denominator = value.as_integer_ratio()
    return -((-numerator << fraction_bits) // denominator)


def convert_from_fixed_point(numerator: int, denominator: int) -> float:
    """The result is finite, and is 0 only if `numerator` is."""
    if numerator == 0:
        return 0.0
    return max(min(numerator, denominator << 1023) / denominator, math.ulp(0.0))


def draw_integer(stop: int) -> int:
    """Return a secret integer below `stop`, uniform within 2^-64, or 0 if `stop` is 0."""
    return int.from_bytes(os.urandom(stop.bit_length() // 8 + 9), "little") % stop if stop else 0
