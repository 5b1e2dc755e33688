"""Packed Shamir shares of a vector of field elements. Shares add up to shares of the sum.

The vector, zero padding and a linear checksum fill k rows. Each column is a polynomial of degree
t - 1 whose values at x = 0 to k - 1 are those rows, and member index j holds its value at
x = k + j. Any t shares restore the vector, and any t - k are independent of it.
"""

from collections.abc import Mapping

import numpy as np
from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.parameters import Parameters
from secagg.protocol.sharing.field import (
    FIELD_PRIME,
    Elements,
    compute_lagrange_weights,
    compute_leading_weights,
    extrapolate_values,
    generate_elements,
    invert_differences,
    multiply_columns,
    multiply_matrices,
)


def get_limb_bits(sample_size: int) -> int:
    """Return the width of elements whose sum over `sample_size` sites is below FIELD_PRIME."""
    return 31 - sample_size.bit_length()


def get_packing_factor(parameters: Parameters) -> int:
    """Return k, which hides a vector from the 2t - L - 1 colluders that certificates tolerate.

    If the policy tolerates no colluder, the vector is still hidden from each single member.
    """
    return min(parameters.committee_size - parameters.threshold + 1, parameters.threshold - 1)


def get_column_count(parameters: Parameters, element_count: int) -> int:
    """Return the number of elements in one share. The checksum adds one to `element_count`."""
    return element_count // get_packing_factor(parameters) + 1


def split_elements(elements: Elements, parameters: Parameters, run: bytes) -> Elements:
    """Return one row of shares for each member index."""
    if elements.ndim != 1 or ((elements < 0) | (elements >= FIELD_PRIME)).any():
        raise ProtocolError(
            f"cannot share a report: expected a flat array of 0 to {FIELD_PRIME - 1}"
        )
    packing_factor = get_packing_factor(parameters)
    column_count = get_column_count(parameters, len(elements))
    values = generate_elements(parameters.threshold * column_count)
    secrets = values[: packing_factor * column_count]
    secrets[: len(elements)] = elements
    secrets[len(elements) :] = 0
    secrets[-1] = (secrets * _derive_coefficients(run, len(secrets)) % FIELD_PRIME).sum() % (
        FIELD_PRIME
    )
    rows = values.reshape(-1, column_count)
    last_point = packing_factor + parameters.committee_size - 1
    return np.concatenate(
        (rows[packing_factor:], extrapolate_values(rows, last_point)), dtype=np.int64
    )


def combine_elements(
    shares: Mapping[int, Elements], parameters: Parameters, run: bytes, element_count: int
) -> Elements | None:
    """Restore a vector from its shares by member index, or return None if the checksum fails.

    The first t + 1 shares are used, of which one may be incorrect; t shares must all be correct.
    """
    threshold = parameters.threshold
    members = list(shares)[: threshold + 1]
    if len(members) < threshold:
        return None
    targets = np.arange(get_packing_factor(parameters))
    points = np.array(members, np.int64) + len(targets)
    rows = np.array([shares[member] for member in members])
    secrets = multiply_matrices(compute_lagrange_weights(points, targets), rows)
    coefficients = _derive_coefficients(run, secrets.size).reshape(secrets.shape)
    syndrome = (secrets * coefficients % FIELD_PRIME).sum() % FIELD_PRIME
    if len(members) == threshold:
        return None if syndrome else secrets.ravel()[:element_count]

    # Without point j, the interpolant loses its highest coefficient times the product of
    # (x - point) over the other points. The checksum is linear, so one product tests every j.
    highest = multiply_matrices(compute_leading_weights(points)[None], rows)
    differences = targets[:, None] - points
    inverses = invert_differences(differences)
    products = multiply_columns(differences)[:, None] * inverses % FIELD_PRIME
    syndromes = multiply_matrices(multiply_matrices(highest, coefficients.T), products)
    matches = np.flatnonzero(syndromes[0] == syndrome)
    if not len(matches):
        return None
    corrected: Elements = np.mod(secrets - np.outer(products[:, matches[0]], highest), FIELD_PRIME)
    return corrected.ravel()[:element_count]


def _derive_coefficients(run: bytes, count: int) -> Elements:
    """The last coefficient is -1, so the weighted sum with the checksum in that slot is zero."""
    stream = blake3(b"secagg/4/report-checksum\0" + run).digest(4 * (count - 1))
    coefficients = np.frombuffer(stream, "<u4").astype(np.int64) % (FIELD_PRIME - 1) + 1
    return np.append(coefficients, FIELD_PRIME - 1)
