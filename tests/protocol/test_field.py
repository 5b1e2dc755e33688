"""The vectorized field operations agree with Python's integers."""

import math

import numpy as np
import pytest

from secagg.protocol.sharing.field import (
    FIELD_PRIME,
    invert_differences,
    invert_elements,
    multiply_columns,
)


@pytest.mark.parametrize("count", [1, 2, 3, 7, 64, 377])
def test_products_and_inverses_are_exact(count):
    matrix = np.random.default_rng(count).integers(1, FIELD_PRIME, (3, count))
    matrix[1] = FIELD_PRIME - 1
    matrix[2] = -np.arange(1, count + 1)

    products = [math.prod(row) % FIELD_PRIME for row in matrix.tolist()]
    assert multiply_columns(matrix).tolist() == products
    for row in matrix:
        assert invert_elements(row).tolist() == [pow(x, -1, FIELD_PRIME) for x in row.tolist()]


def test_differences_of_either_sign_are_inverted():
    differences = np.array([[-70_000, -1, 1], [2, 69_999, 70_000]])

    assert (invert_differences(differences) * differences % FIELD_PRIME == 1).all()
