"""Shamir sharing of 32-byte secrets, as nine independent limbs over GF(2^31 - 1).

Member index j holds the value of each limb's polynomial at x = j + 1. Shares are not
authenticated: the caller must check each restored secret against its commitment.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.sharing.field import (
    compute_lagrange_weights,
    extrapolate_values,
    generate_elements,
    join_halves,
)

SECRET_BYTES = 32
MAX_SHARE_COUNT = 65_535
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
    values = generate_elements(threshold * _LIMB_COUNT).reshape(-1, _LIMB_COUNT)
    words = np.frombuffer(secret, "<u4")
    values[0, :-1] = words & _LOW_MASK
    values[0, -1] = ((words >> _LOW_BITS) << _HIGH_BIT_OFFSETS).sum()
    shares = np.concatenate((values[1:], extrapolate_values(values, share_count)), dtype=np.int64)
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
    points = np.array(member_indexes, np.int64) + 1
    [weights] = compute_lagrange_weights(points, np.zeros(1, np.int64))
    limbs = join_halves(np.einsum("m,msh->sh", weights, np.ascontiguousarray(shares).view("<u2")))
    high_bits = (limbs[:, -1:] >> _HIGH_BIT_OFFSETS) & 0b11
    return _split_rows(limbs[:, :-1] & _LOW_MASK | high_bits << _LOW_BITS, SECRET_BYTES)


def _split_rows(words: NDArray[np.int64], row_bytes: int) -> list[bytes]:
    encoded = words.astype("<u4").tobytes()
    return [encoded[start : start + row_bytes] for start in range(0, len(encoded), row_bytes)]
