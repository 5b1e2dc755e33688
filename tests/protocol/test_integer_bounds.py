"""An integer tensor's error bound is 0 only if every site's value is rounded exactly."""

import numpy as np
import pytest

from secagg.protocol.kernel import round_values
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation


@pytest.mark.parametrize("exponent", range(33, 38))
def test_error_bound_is_zero_only_if_no_offset_changes_a_value(exponent):
    change = 2**exponent + 1
    results = [
        TrainResult({"counter": np.array([item], np.int64)}, 1) for item in (change, *[2**30] * 3)
    ]

    version = Aggregation({"counter": np.zeros(1, np.int64)}, results).aggregate()

    integers = round_values(np.full(2, float(change)), np.array([-(2**15), 2**15 - 1], np.int16))
    assert version.error_bounds.overall > 0 or (integers == change).all()
    assert version.error_bounds.overall == 0 or exponent > 33
