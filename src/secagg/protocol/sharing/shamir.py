"""Shamir sharing of 32-byte secrets, as nine independent limbs over GF(2^31 - 1).

Member index j holds the value of each limb's polynomial at x = j + 1. Shares are not
authenticated: the caller must check each restored secret against its commitment.

Matrix products multiply a 31-bit element by a 16-bit half of another, so that a sum of
MAX_SHARE_COUNT products fits in 63 bits without a reduction. Integer products do not use BLAS.
"""

import os
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from secagg.errors import ConfigurationError, ProtocolError

SECRET_BYTES = 32
MAX_SHARE_COUNT = 65_535
_PRIME = 2**31 - 1
_LIMB_COUNT = 9
SHARE_BYTES = 4 * _LIMB_COUNT

# Limbs 0 to 7 are the low 30 bits of the secret's little-endian 32-bit words. Limb 8 holds the
# high 2 bits of word i at bit offset 2 * i.
_LOW_BITS = 30
_LOW_MASK = (1 << _LOW_BITS) - 1
_HIGH_BIT_OFFSETS = np.arange(0, 16, 2)


def split_secret(secret: bytes, threshold: int, share_count: int) -> list[bytes]:
    """Return one share per member index. Fewer than `threshold` are independent of `secret`."""
    if len(secret) != SECRET_BYTES:
        raise ConfigurationError(
            f"cannot split secret: length={len(secret)}, expected {SECRET_BYTES} bytes"
        )
    if not 1 <= threshold <= share_count <= MAX_SHARE_COUNT:
        raise ConfigurationError(
            f"cannot split secret: threshold={threshold} and share_count={share_count}, "
            f"expected 1 <= threshold <= share_count <= {MAX_SHARE_COUNT}"
        )
    # Uniform values at x = 1 to threshold - 1 are equivalent to uniform coefficients.
    values = _generate_field_elements(threshold * _LIMB_COUNT).reshape(-1, _LIMB_COUNT)
    words = np.frombuffer(secret, "<u4")
    values[0, :-1] = words & _LOW_MASK
    values[0, -1] = ((words >> _LOW_BITS) << _HIGH_BIT_OFFSETS).sum()
    shares = np.concatenate((values[1:], _extrapolate_values(values, share_count)), dtype=np.int64)
    return _split_rows(shares, SHARE_BYTES)


def combine_shares(member_indexes: Sequence[int], shares: NDArray[np.uint8]) -> list[bytes]:
    """Restore many secrets; `shares[i, k]` is the share of secret k held by `member_indexes[i]`.

    Incorrect shares, or fewer members than the threshold, yield arbitrary 32-byte values.
    """
    member_count = len(member_indexes)
    is_in_range = all(0 <= index < MAX_SHARE_COUNT for index in member_indexes)
    if not (is_in_range and 0 < member_count == len(set(member_indexes))):
        raise ProtocolError(
            f"cannot combine shares: member_indexes must be non-empty, distinct and between 0 and "
            f"{MAX_SHARE_COUNT - 1}; got member_count={member_count}"
        )
    outer_shape = shares.shape[:1] + shares.shape[2:]
    if shares.dtype != np.uint8 or outer_shape != (member_count, SHARE_BYTES):
        raise ProtocolError(
            f"cannot combine shares: dtype={shares.dtype} and shape={shares.shape}, "
            f"expected uint8 and ({member_count}, secret_count, {SHARE_BYTES})"
        )
    weights = _compute_lagrange_weights(np.array(member_indexes, np.int64) + 1)
    limbs = _join_halves(np.einsum("m,msh->sh", weights, np.ascontiguousarray(shares).view("<u2")))
    high_bits = (limbs[:, -1:] >> _HIGH_BIT_OFFSETS) & 0b11
    return _split_rows(limbs[:, :-1] & _LOW_MASK | high_bits << _LOW_BITS, SECRET_BYTES)


def _generate_field_elements(count: int) -> NDArray[np.uint32]:
    """Return uniform field elements. Rejection of the 31-bit value _PRIME avoids modulo bias."""
    while True:
        elements: NDArray[np.uint32] = np.frombuffer(os.urandom(4 * count), "<u4") & _PRIME
        if elements.max() < _PRIME:
            return elements.astype("<u4")


def _extrapolate_values(values: NDArray[np.uint32], last_point: int) -> NDArray[np.int64]:
    """Given each column's values at x = 0 to t - 1, return those at x = t to `last_point`.

    By Lagrange's formula, f(x) = x! / (x - t)! * sum of f(j) * weights[j] / (x - j).
    """
    weights, inverses, factors = _compute_extrapolation_tables(len(values), last_point)
    terms = (values * weights[:, None] % _PRIME).astype("<u4")
    halves = np.ascontiguousarray(terms[::-1].view("<u2").T, np.int64)
    sums = np.einsum("xj,hj->xh", sliding_window_view(inverses, len(values)), halves)
    return _join_halves(sums) * factors[:, None] % _PRIME


@lru_cache(maxsize=4)
def _compute_extrapolation_tables(threshold: int, last_point: int) -> list[NDArray[np.int64]]:
    """Return the weights, the inverses of 1 to `last_point`, and x! / (x - t)! for each x."""
    points = range(1, last_point + 1)
    inverses = [pow(point, -1, _PRIME) for point in points]
    factorials = list(accumulate(points, _multiply_elements, initial=1))
    inverse_factorials = list(accumulate(inverses, _multiply_elements, initial=1))
    degree = threshold - 1
    weights = [
        (-1) ** (degree - index) * inverse_factorials[index] * inverse_factorials[degree - index]
        for index in range(threshold)
    ]
    factors = [factorials[x] * inverse_factorials[x - threshold] for x in points[degree:]]
    return [np.array(table, np.int64) % _PRIME for table in (weights, inverses, factors)]


def _multiply_elements(first: int, second: int) -> int:
    return first * second % _PRIME


def _compute_lagrange_weights(points: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the weights that interpolate at x = 0 from the values at the distinct `points`."""
    numerator = 1
    denominators = np.ones_like(points)
    for index, point in enumerate(points.tolist()):
        factors = point - points
        factors[index] = point  # Cancels this point's own factor in the common numerator.
        denominators = denominators * factors % _PRIME
        numerator = numerator * point % _PRIME
    weights = [numerator * pow(value, -1, _PRIME) % _PRIME for value in denominators.tolist()]
    return np.array(weights, np.int64)


def _join_halves(sums: NDArray[np.int64]) -> NDArray[np.int64]:
    """Reduce alternating columns of low-half and high-half sums to field elements."""
    return (sums[:, 0::2] + (sums[:, 1::2] % _PRIME << 16)) % _PRIME


def _split_rows(words: NDArray[np.int64], row_bytes: int) -> list[bytes]:
    encoded = words.astype("<u4").tobytes()
    return [encoded[start : start + row_bytes] for start in range(0, len(encoded), row_bytes)]
