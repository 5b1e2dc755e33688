"""Polynomials over GF(2^31 - 1), each given by one column of its values.

Matrix products multiply a 31-bit element by a 16-bit half of another, so that a sum of 65,535
products fits in 63 bits without a reduction. Integer products do not use BLAS.
"""

import os
from functools import lru_cache
from itertools import accumulate

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

FIELD_PRIME = 2**31 - 1
ELEMENT_BYTES = 4
Elements = NDArray[np.int64]
"""Field elements, from 0 to FIELD_PRIME - 1."""


def generate_elements(count: int) -> NDArray[np.uint32]:
    """Return uniform elements. Rejection of the 31-bit value FIELD_PRIME avoids modulo bias."""
    while True:
        elements: NDArray[np.uint32] = np.frombuffer(os.urandom(4 * count), "<u4") & FIELD_PRIME
        if elements.max() < FIELD_PRIME:
            return elements.astype("<u4")


def extrapolate_values(values: NDArray[np.uint32], last_point: int) -> Elements:
    """Given each column's values at x = 0 to t - 1, return those at x = t to `last_point`.

    By Lagrange's formula, f(x) = x! / (x - t)! * sum of f(j) * weights[j] / (x - j).
    """
    weights, inverses, factors = _compute_extrapolation_tables(len(values), last_point)
    terms = (values * weights[:, None] % FIELD_PRIME).astype("<u4")
    halves = np.ascontiguousarray(terms[::-1].view("<u2").T, np.int64)
    sums = np.einsum("xj,hj->xh", sliding_window_view(inverses, len(values)), halves)
    return join_halves(sums) * factors[:, None] % FIELD_PRIME


def compute_lagrange_weights(points: Elements, targets: Elements) -> Elements:
    """Return the matrix that maps the values at the distinct `points` to those at `targets`.

    No target may be one of `points`. Both are small: the cost includes a table up to the largest.
    """
    differences = targets[:, None] - points
    weights = invert_differences(differences) * compute_leading_weights(points) % FIELD_PRIME
    return weights * multiply_columns(differences)[:, None] % FIELD_PRIME


def compute_leading_weights(points: Elements) -> Elements:
    """Return the weights that map the values at `points` to the highest coefficient."""
    differences = points[:, None] - points
    np.fill_diagonal(differences, 1)
    return invert_elements(multiply_columns(differences))


def multiply_matrices(left: Elements, right: Elements) -> Elements:
    halves = np.ascontiguousarray(np.ascontiguousarray(right, "<u4").view("<u2").T, np.int64)
    return join_halves(np.einsum("xj,hj->xh", left, halves))


def multiply_columns(matrix: Elements) -> Elements:
    """Return the product of each row."""
    products = np.ones(len(matrix), np.int64)
    while half_count := matrix.shape[1] // 2:
        if matrix.shape[1] % 2:
            products = products * matrix[:, -1] % FIELD_PRIME
        matrix = matrix[:, :half_count] * matrix[:, half_count : 2 * half_count] % FIELD_PRIME
    return products * matrix[:, 0] % FIELD_PRIME


def invert_elements(values: Elements) -> Elements:
    """Invert a flat array of nonzero elements with one exponentiation (Montgomery's method)."""
    factors = values.tolist()
    *prefixes, product = accumulate(factors, _multiply_elements, initial=1)
    inverse_product = pow(product, -1, FIELD_PRIME)
    inverse_prefixes = list(accumulate(factors[:0:-1], _multiply_elements, initial=inverse_product))
    return np.array(prefixes, np.int64) * np.array(inverse_prefixes[::-1], np.int64) % FIELD_PRIME


def invert_differences(differences: NDArray[np.int64]) -> Elements:
    """Invert small nonzero integers of either sign through a table."""
    inverses = invert_elements(np.arange(1, np.abs(differences).max() + 1))
    return np.concatenate(([0], inverses, FIELD_PRIME - inverses[::-1]))[differences]


def join_halves(sums: NDArray[np.int64]) -> Elements:
    """Reduce alternating columns of low-half and high-half sums to field elements."""
    return (sums[:, 0::2] + (sums[:, 1::2] % FIELD_PRIME << 16)) % FIELD_PRIME


@lru_cache(maxsize=4)
def _compute_extrapolation_tables(threshold: int, last_point: int) -> list[Elements]:
    """Return the weights, the inverses of 1 to `last_point`, and x! / (x - t)! for each x."""
    points = range(1, last_point + 1)
    inverses = [pow(point, -1, FIELD_PRIME) for point in points]
    factorials = list(accumulate(points, _multiply_elements, initial=1))
    inverse_factorials = list(accumulate(inverses, _multiply_elements, initial=1))
    degree = threshold - 1
    weights = [
        (-1) ** (degree - index) * inverse_factorials[index] * inverse_factorials[degree - index]
        for index in range(threshold)
    ]
    factors = [factorials[x] * inverse_factorials[x - threshold] for x in points[degree:]]
    return [np.array(table, np.int64) % FIELD_PRIME for table in (weights, inverses, factors)]


def _multiply_elements(first: int, second: int) -> int:
    return first * second % FIELD_PRIME
