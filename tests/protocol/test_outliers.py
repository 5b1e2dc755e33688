"""The limits separate outliers from healthy skew, and a calibration hides a site that missed it."""

import math
import random
import sys

import numpy as np
import pytest

from secagg.protocol.vector.outliers import (
    NO_LIMITS,
    SizeTotal,
    TypicalSizes,
    compute_noisy_root,
    find_possible_outlier,
)
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.membership_fixtures import seed_urandom

TRIAL_COUNT = 200


@pytest.fixture(autouse=True)
def seed_noise():
    with seed_urandom(0):
        yield


def sum_sizes(sizes, *, is_calibration=False):
    """Return the totals of sites whose three sizes are equal."""
    roots = (compute_noisy_root(size, is_calibration=is_calibration) for size in sizes)
    return (SizeTotal(sum(size > 0 for size in sizes), sum(roots), sum(sizes)),) * 3


def get_limits(sizes, *, is_included=False):
    return TypicalSizes(sum_sizes(sizes)).get_limits(is_included=is_included)


@pytest.mark.parametrize("site_count", [10, 32, 600])
def test_count_limit_lies_between_healthy_skew_and_an_outlier(site_count):
    for _ in range(TRIAL_COUNT):
        assert 12e6 < get_limits([2000] * site_count)[0] < 2e7


@pytest.mark.parametrize("site_count", [3, 4, 7, 10, 32])
def test_large_site_among_small_ones_is_no_possible_outlier(site_count):
    sizes = [2000] * (site_count - 1) + [12e6]
    for _ in range(TRIAL_COUNT):
        assert find_possible_outlier(sum_sizes(sizes), NO_LIMITS) is None
        assert get_limits(sizes, is_included=True)[0] > 12e6


@pytest.mark.parametrize("site_count", [10, 30, 50, 70, 100, 600])
@pytest.mark.parametrize("large_count", [2, 3, 6])
def test_several_large_sites_are_no_possible_outlier_in_consecutive_runs(site_count, large_count):
    sizes = [2000] * (site_count - large_count) + [12e6] * large_count
    for _ in range(TRIAL_COUNT // 10):
        limits = get_limits(sizes)

        assert limits[0] > 12e6
        assert find_possible_outlier(sum_sizes(sizes), limits) is None


@pytest.mark.parametrize("site_count", [7, 10, 32, 600])
@pytest.mark.parametrize("ratio", [1e4, 1e30, 1e300])
def test_outlier_in_the_sum_is_found_and_exceeds_the_next_limit(site_count, ratio):
    sizes = [1.0] * (site_count - 1) + [ratio]
    for _ in range(TRIAL_COUNT // 4):
        totals = sum_sizes(sizes)

        assert find_possible_outlier(totals, NO_LIMITS) == "sample_count"
        assert all(1 < item < ratio for item in TypicalSizes(totals).get_limits(is_included=True))


@pytest.mark.parametrize("site_count", [10, 600, 6000])
def test_alliance_counts_raise_no_alarm(site_count):
    generator = random.Random(site_count)

    def draw_counts():
        return [2000 * 500 ** generator.random() for _ in range(site_count - 1)] + [12e6]

    for _ in range(20):
        limits = get_limits(draw_counts())

        assert limits[0] > 12e6
        assert find_possible_outlier(sum_sizes(draw_counts()), limits) is None


@pytest.mark.parametrize("site_count", [3, 10])
def test_one_tiny_update_leaves_room_for_a_jump_of_the_others(site_count):
    assert min(get_limits([1.0] * (site_count - 1) + [5e-324])) > 100


def test_size_that_few_sites_have_is_not_limited():
    assert get_limits([0.0] * 8 + [1.0, 1.0]) == NO_LIMITS


def test_largest_sizes_do_not_overflow():
    assert get_limits([sys.float_info.max] * 10) == NO_LIMITS


@pytest.mark.parametrize("is_included", [False, True])
def test_limits_do_not_depend_on_the_last_bit_of_the_math_library(monkeypatch, is_included):
    """A site that moves to another node must get the same `UploadRequest` there."""
    sizes = [TypicalSizes(sum_sizes([2000.0] * count)) for count in range(3, 20)]
    expected = [item.get_limits(is_included=is_included) for item in sizes]
    for name in ("pow", "exp", "exp2", "log", "log2"):
        function = getattr(math, name)
        monkeypatch.setattr(
            math, name, lambda *values, f=function: math.nextafter(f(*values), math.inf)
        )

    assert [item.get_limits(is_included=is_included) for item in sizes] == expected


def test_trailer_sums_sizes_of_floating_point_and_integer_tensors_apart():
    base = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    results = [
        TrainResult({"weight": np.array([3e200, 4e200]), "counter": np.array([count])}, 256)
        for count in (0, 1, 1)
    ]
    aggregation = Aggregation(base, results)
    upload_format = aggregation.create_format(aggregation.compute_scales())
    trailer = aggregation.remove_masks(
        upload_format, aggregation.sum_uploads(upload_format), range(3)
    )

    sizes = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer)).sizes

    assert [item.site_count for item in sizes] == [3, 3, 2]
    assert [item.linear_sum for item in sizes] == pytest.approx([768, 15e200, 2])
    assert [item.root_sum for item in sizes] == pytest.approx([6, 3 * 5e200**0.125, 2], rel=0.03)


def test_many_tensors_do_not_sharpen_the_count_of_a_site_that_missed_the_calibration():
    generator = np.random.default_rng(0)
    base = {f"tensor_{index}": np.zeros(1, np.float32) for index in range(100)}
    results = [
        TrainResult({name: np.float32([generator.lognormal(0, 0.1)]) for name in base}, 10_000)
        for _ in range(6)
    ]
    main = Aggregation(base, results).compute_scales()
    errors = []
    for _ in range(30):
        calibration = Aggregation(base, results, survivors=list(range(5))).calibrate()
        ratios = np.array(calibration.magnitudes) / np.array(main.magnitudes)
        estimate = main.sample_count - 2 * calibration.sample_count * ratios.mean() / 1.5
        errors.append(math.fabs(estimate / 10_000 - 1))

    assert np.median(errors) > 0.15
