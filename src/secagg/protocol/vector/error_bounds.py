"""The worst-case errors that a manifest states, and their compact form.

Each is rounded up to a power of two, because it is inversely proportional to the total count.
"""

import math
import operator
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from secagg.protocol.vector.byte_planes import compress_planes, decompress_planes, get_value_count
from secagg.protocol.vector.model import MAX_TENSOR_COUNT

_EXPONENT_BIAS = 1152
"""Code 0 underflows to a bound of 0, and common bounds share their high byte."""
_MAX_EXPONENT = 1023


@dataclass(frozen=True)
class ErrorBounds:
    overall: float
    """For any value of the model, with the rounding of floating-point values to their dtype."""
    encoded_by_tensor: tuple[bytes, ...]
    """Without the rounding to the dtype, so that one large constant does not raise the bound."""


def create_error_bounds(bounds: Sequence[float], storage_errors: Sequence[float]) -> ErrorBounds:
    overall = max(map(operator.add, bounds, storage_errors), default=0.0)
    if overall == 0:
        return ErrorBounds(0.0, ())
    codes = [_get_exponent(bound) + _EXPONENT_BIAS if bound else 0 for bound in bounds]
    return ErrorBounds(2.0 ** _get_exponent(overall), compress_planes(np.array(codes, np.uint16)))


def decode_tensor_bounds(frames: Sequence[bytes]) -> list[float]:
    """`frames` is a non-empty `ErrorBounds.encoded_by_tensor`."""
    codes = decompress_planes(frames, min(get_value_count(frames), MAX_TENSOR_COUNT), 2).tolist()
    return [2.0 ** min(code - _EXPONENT_BIAS, _MAX_EXPONENT) for code in codes]


def _get_exponent(bound: float) -> int:
    mantissa, exponent = math.frexp(min(bound, 2.0**_MAX_EXPONENT))
    return exponent - (mantissa == 0.5)
