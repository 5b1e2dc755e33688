"""The accuracy floor: the error that a published value may have. See docs/encoding.md.

The planner applies these definitions to bounds, and the decoder to the survivors' totals.
"""

import math

from secagg.protocol.membership import Policy
from secagg.protocol.vector.model import Model, Tensor

FULL_TOLERANCE = 1e-5
NARROW_TOLERANCE = 1e-4
MIN_TOLERANCE, MAX_TOLERANCE = 1e-9, 0.1
"""The range of a signed `tolerance`."""
INTEGER_TOLERANCE = 2.0**-12
"""An absolute error that any integer's mean may have before it is rounded."""
BUDGET_FRACTION = 0.97
"""Of a tolerance, for the noise and the rounding to the delta's grid together."""
_NONNEGATIVE_TOLERANCE = 0.005
"""Relative to the value. Floating-point errors take the rest of 1%: bfloat16 needs 0.4%."""
_NONNEGATIVE_RANGE = 1e-12
"""The smallest value with that relative accuracy, as a fraction of the magnitude."""
_SMALL_MODEL_FRACTION = 1 / 128
_SMALL_TENSOR_VALUES, _SMALL_TOTAL_VALUES = 2**10, 2**16


def get_tolerance(policy: Policy, tensor: Tensor, *, is_narrow: bool) -> float:
    """`is_narrow`: slow links make this tensor's upload or its delta narrower."""
    if tensor.is_integer:
        return min(policy.tolerance or FULL_TOLERANCE, FULL_TOLERANCE)
    return policy.tolerance or (NARROW_TOLERANCE if is_narrow else FULL_TOLERANCE)


def get_nonnegative_tolerance(magnitude: float, min_value: float) -> float:
    """Return the tolerance that keeps 1% of each mean of a nonnegative tensor.

    No mean is below `min_value`. Like any tolerance, the result is relative to `magnitude`.
    """
    return _NONNEGATIVE_TOLERANCE * max(_NONNEGATIVE_RANGE, min_value / magnitude)


def get_ulp(tensor: Tensor, value: float) -> float:
    """Return the unit in the last place of the tensor's dtype at the absolute `value`."""
    limits = tensor.float_limits
    exponent = math.frexp(min(value, float(limits.max)))[1] - 1 if value else limits.minexp
    return math.ldexp(1.0, int(max(exponent, limits.minexp) - limits.nmant))


def select_small_tensors(base: Model) -> frozenset[int]:
    """Return the indexes of the tensors that get extra precision, as their bytes cost little.

    They include normalization statistics, whose values can differ by many orders of magnitude.
    """
    indexes, value_count = [], 0
    for size, index in sorted((tensor.size, index) for index, tensor in enumerate(base.tensors)):
        value_count += size
        is_tiny = size <= _SMALL_TENSOR_VALUES and value_count <= _SMALL_TOTAL_VALUES
        if is_tiny or value_count <= _SMALL_MODEL_FRACTION * base.parameter_count:
            indexes.append(index)
    return frozenset(indexes)
