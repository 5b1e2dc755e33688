"""A plan holds its bound and meets the floor after the guarded dropouts, at any sample size."""

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.protocol.vector.bound_report import Bounds
from secagg.protocol.vector.noise import compute_noise
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.size_report import SizeSummary
from tests.protocol.membership_fixtures import create_model, get_membership

BASE = create_model({"weight": np.zeros(40_000, np.float32)})


@pytest.mark.parametrize("sample_size", [4, 10, 18, 600, 601, 2000, 6000, 2**16 - 1])
@pytest.mark.parametrize("narrow_count", [0, 1, 3])
@pytest.mark.parametrize("is_nonnegative", [False, True])
def test_equal_sites_meet_the_floor_when_a_third_drops(sample_size, narrow_count, is_nonnegative):
    survivor_count = sample_size - sample_size // 3
    policy = replace(
        get_membership(4, 3).policy, sample_size=sample_size, min_survivors=survivor_count
    )
    histogram = ((20, sample_size),)
    sizes = SizeSummary(
        limits={}, may_have_outliers=False, count_histogram=histogram, norm_histogram=histogram
    )
    # Each site has a weighted magnitude of 1,000, and has drawn the largest private factor.
    max_factor = 1 + min(1, 2 / sample_size**0.5)
    bound = 1000 * sample_size * max_factor
    bounds = Bounds(bound, (bound,), max_factor, (is_nonnegative,), (True,))

    encoding = plan_encoding(
        BASE,
        sizes,
        bounds,
        policy,
        site_count=sample_size,
        narrow_positions=range(narrow_count),
        metric_names=(),
    )

    [step], [width] = encoding.steps, encoding.widths
    dropping_count = narrow_count if encoding.dropped_bits and not is_nonnegative else 0
    noise = compute_noise(
        {encoding.dropped_bits or 1: dropping_count, 0: survivor_count - dropping_count}
    )
    tolerance = 5e-15 if is_nonnegative else 1e-4 if narrow_count else 1e-5
    assert (noise.expected + noise.dead_zone) * step <= tolerance * 1000 * survivor_count
    assert bound / step + noise.bound < 2 ** (width - 1)
