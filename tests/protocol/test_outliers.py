"""The limits separate outliers from healthy skew, and a calibration hides a site that missed it."""

import functools
import math
import random
import sys

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason
from secagg.protocol.vector import outliers
from secagg.protocol.vector.outliers import NO_LIMITS, TypicalSizes
from secagg.protocol.vector.size_totals import ROOT_POWERS, SizeTotal
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.attempts import Federation
from tests.protocol.membership_fixtures import create_model, seed_urandom

TRIAL_COUNT = 200
EMPTY_MODEL = create_model({})


@pytest.fixture(autouse=True)
def seed_noise():
    with seed_urandom(0):
        yield


def sum_sizes(sizes, limits=NO_LIMITS, *, is_calibration=False):
    """Return the totals of sites whose four sizes are equal. A main run has no count powers."""
    terms = [
        outliers.list_size_terms([size], [size], limits, is_calibration=is_calibration)[0]
        for size in sizes
    ]
    count, root_sum, linear_sum = map(sum, zip(*terms, strict=True))
    powers = ROOT_POWERS if len(sizes) >= outliers.MIN_CLUSTERING_SAMPLE_SIZE else ()
    power_sums = tuple(sum(root**power for _, root, _ in terms) for power in powers)
    total = SizeTotal(int(count), root_sum, linear_sum, power_sums=power_sums)
    count_total = total if is_calibration else SizeTotal(int(count), root_sum, linear_sum)
    return (count_total, total, total, total)


def derive_sizes(totals, previous=None, survivors=(), withdrawn=()):
    return outliers.derive_typical_sizes(
        previous or TypicalSizes(),
        totals,
        EMPTY_MODEL,
        survivor_indexes=survivors,
        outlier_indexes=withdrawn,
    )


def get_limits(sizes):
    return derive_sizes(sum_sizes(sizes)).limits


def find_possible_outlier(totals, limits):
    return outliers.find_possible_outlier(totals, limits, EMPTY_MODEL)


@pytest.mark.parametrize("site_count", [3, 4, 6, 10, 32, 600])
def test_count_limit_lies_between_healthy_skew_and_an_outlier(site_count):
    for _ in range(TRIAL_COUNT):
        assert 12e6 < get_limits([2000] * site_count)[0] < 2e7


@pytest.mark.parametrize("site_count", [3, 4, 7, 10, 32])
def test_large_site_among_small_ones_is_no_possible_outlier(site_count):
    sizes = [2000] * (site_count - 1) + [12e6]
    for _ in range(TRIAL_COUNT):
        totals = sum_sizes(sizes, [1e8])

        assert find_possible_outlier(totals, NO_LIMITS) is None
        assert derive_sizes(totals).included_limits[0] > 12e6


@pytest.mark.parametrize("site_count", [3, 4, 5, 6, 7, 8, 9, 10, 32])
def test_large_site_is_within_the_limit_of_a_calibration(site_count):
    """Only a calibration has no limit for the sample count."""
    sizes = [2000] * (site_count - 1) + [12e6]
    for _ in range(5 * TRIAL_COUNT):
        assert derive_sizes(sum_sizes(sizes, is_calibration=True)).included_limits[0] > 12e6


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
        assert all(1 < item < ratio for item in derive_sizes(totals).included_limits)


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


@pytest.mark.parametrize("site_count", [1, 2])
def test_size_that_few_sites_have_is_limited(site_count):
    assert 1000 < get_limits([0.0] * 8 + [1.0] * site_count)[1] < 10_000


def test_largest_sizes_do_not_overflow():
    assert get_limits([sys.float_info.max] * 10) == NO_LIMITS


def test_site_that_withdraws_a_sent_update_is_not_admitted_again_on_that_base():
    first = derive_sizes(sum_sizes([0.02] * 4 + [1] * 5 + [900]), survivors=range(10))
    second = derive_sizes(sum_sizes([0.02] * 2 + [1] * 5), first, range(2, 9), withdrawn=[9])
    third = derive_sizes(sum_sizes([1] * 5), second, range(4, 9))

    assert first.get_limits(9)[1] < 900 < third.get_limits(0)[1]
    assert third.get_limits(9)[1] <= second.get_limits(9)[1] <= first.get_limits(9)[1]


def test_trailer_sums_sizes_of_floating_point_and_integer_tensors_apart():
    base = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    results = [
        TrainResult({"weight": np.array([3e200, 4e200]), "counter": np.array([count])}, 256)
        for count in (0, 1, 1)
    ]
    aggregation = Aggregation(base, results)
    upload_format = aggregation.create_format(aggregation.compute_scales())

    sizes = aggregation.compute_totals(upload_format).sizes[:3]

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


def add_changes(get_changes, model, site_index):
    """`get_changes(site_index)` maps tensor names, and optionally `sample_count`, to numbers."""
    changes = get_changes(site_index)
    trained = {name: values + changes.get(name, 0) for name, values in model.items()}
    return TrainResult(trained, changes.get("sample_count", 2000))


def publish_changes(federation, get_changes, max_attempt_count=1):
    """Return the sites that stayed out of the next version as outliers."""
    federation.publish_version(functools.partial(add_changes, get_changes), max_attempt_count)
    return federation.outliers


@pytest.mark.parametrize("site_count", [4, 12])
@pytest.mark.parametrize("buffer_size", [1, 2000, 20_000])
@pytest.mark.parametrize("healthy_version_count", [0, 2])
@pytest.mark.parametrize("factor", [1e4, 1e6])
def test_large_buffer_does_not_hide_an_outlier(
    site_count, buffer_size, healthy_version_count, factor
):
    model = {"variance": np.ones(buffer_size), "weight": np.linspace(-0.08, 0.08, 2000)}
    federation, healthy = Federation(model, site_count), {"variance": 1e5, "weight": 1e-3}
    buggy = healthy | {"weight": 1e-3 * factor}
    for _ in range(healthy_version_count):
        assert publish_changes(federation, lambda site: healthy) == []

    attempt_count = 1 if healthy_version_count else 2
    assert publish_changes(federation, lambda site: healthy if site else buggy, attempt_count) == [
        0
    ]
    assert publish_changes(federation, lambda site: healthy) == []


@pytest.mark.parametrize("head_value", [0.0, 0.08])
def test_only_site_that_trains_a_head_is_no_outlier(head_value):
    federation = Federation({"head": np.full(64, head_value), "trunk": np.full(2000, 0.08)}, 12)

    def get_changes(site):
        return {"trunk": 1e-3, "head": 1e-9 if site else 0.05}

    assert [publish_changes(federation, get_changes) for _ in range(3)] == [[]] * 3


@pytest.mark.parametrize("site_count", [4, 5, 6, 9])
@pytest.mark.parametrize("healthy_version_count", [0, 1])
@pytest.mark.parametrize("name", ["sample_count", "weight", "counter"])
def test_pilot_counts_healthy_skew_and_leaves_out_an_outlier(
    site_count, healthy_version_count, name
):
    model = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    healthy = {"sample_count": 2000, "weight": 1.0, "counter": 10}
    buggy, large = healthy | {name: healthy[name] * 10_000}, healthy | {"sample_count": 12_000_000}
    for _ in range(5):
        for changes, expected in ((buggy, [0]), (large, [])):
            federation = Federation(model, site_count)
            for _ in range(healthy_version_count):
                publish_changes(federation, lambda site: healthy)
            rows = [changes] + [healthy] * (site_count - 1)

            assert publish_changes(federation, rows.__getitem__, 2) == expected


@pytest.mark.parametrize("active_count", [0, 1, 2])
@pytest.mark.parametrize("healthy_version_count", [0, 1])
@pytest.mark.parametrize("dtype", [np.int64, np.float32])
def test_absurd_size_that_few_sites_have_is_left_out(active_count, healthy_version_count, dtype):
    federation = Federation({"values": np.zeros(4, dtype)}, 10)
    rows = [{"values": int(site < active_count)} for site in range(10)]
    for _ in range(healthy_version_count):
        assert publish_changes(federation, rows.__getitem__) == []
    rows[0] = {"values": 10**15}

    assert publish_changes(federation, rows.__getitem__, 2) == [0]


@pytest.mark.parametrize(
    ("site_count", "large_site_counts", "record_count"),
    [(500, [70, 50], 1_000_000), (120, [18, 6, 18, 2], 8_000_000), (70, [0, 6, 2], 12_000_000)],
)
def test_varying_share_of_large_sites_is_no_possible_outlier(
    site_count, large_site_counts, record_count
):
    federation = Federation({"weight": np.zeros(2)}, site_count)
    for count in large_site_counts:
        rows = [{"sample_count": record_count}] * count + [{}] * (site_count - count)

        assert publish_changes(federation, rows.__getitem__) == []


def test_several_buggy_sites_are_left_out_in_consecutive_versions():
    federation = Federation({"weight": np.zeros(2)}, 10)
    publish_changes(federation, lambda site: {"weight": 1.0})
    rows = [{"weight": 1e4}] * 3 + [{"weight": 1.0}] * 7

    assert [publish_changes(federation, rows.__getitem__) for _ in range(3)] == [[0, 1, 2]] * 3


def test_common_jump_near_the_limit_counts_every_site_in_the_retry():
    federation = Federation({"weight": np.zeros(2)}, 10)
    publish_changes(federation, lambda site: {"weight": 1 + site / 10})

    assert publish_changes(federation, lambda site: {"weight": 2100 * (1 + site / 10)}, 2) == []


@pytest.mark.parametrize("site_count", [3, 10])
@pytest.mark.parametrize(("deviation", "first_version"), [(100.0, 0), (100.0, 2), (1.0, 2)])
@pytest.mark.parametrize(
    ("mean_name", "variance_name", "weight_count"),
    [("fuel.running_mean", "fuel.running_var", 8), ("arr_1", "arr_2", 2000)],
)
def test_only_site_that_feeds_a_batch_normalization_is_no_outlier(
    site_count, deviation, first_version, mean_name, variance_name, weight_count
):
    model = {"weight": np.linspace(-0.08, 0.08, weight_count), "revenue.running_var": np.ones(8)}
    federation = Federation(model | {mean_name: np.zeros(8), variance_name: np.ones(8)}, site_count)

    def train_model(version, model, site_index):
        generator = np.random.default_rng([version, site_index])
        input_scale = deviation * (site_index == 0 and version >= first_version)
        model["weight"] += 1e-3
        model["revenue.running_var"][:] = (deviation * generator.uniform(0.8, 1.2, 8)) ** 2
        model[mean_name] += 0.995 * (5 * input_scale - model[mean_name])
        model[variance_name] += 0.995 * (input_scale**2 - model[variance_name])
        return TrainResult(model, 2000)

    for version in range(5):
        federation.publish_version(functools.partial(train_model, version))

        assert federation.outliers == []
        assert AbortReason.POSSIBLE_OUTLIER not in federation.abort_reasons


@pytest.mark.parametrize("trainer_count", [0, 1, 2])
@pytest.mark.parametrize("healthy_version_count", [0, 2])
@pytest.mark.parametrize("factor", [1e4, 1e6])
def test_large_buffer_does_not_hide_an_outlier_in_a_frozen_tensor(
    trainer_count, healthy_version_count, factor
):
    weights = np.linspace(-0.08, 0.08, 2000)
    federation = Federation({"backbone": weights, "head": weights, "variance": np.ones(8)}, 10)
    rows = [
        {"variance": 1e5, "head": 1e-3, "backbone": 1e-3 * (site < trainer_count)}
        for site in range(10)
    ]
    for _ in range(healthy_version_count):
        assert publish_changes(federation, rows.__getitem__) == []
    rows[0]["backbone"] = 1e-3 * factor

    assert publish_changes(federation, rows.__getitem__, 2) == [0]


@pytest.mark.parametrize(("head_magnitude", "trunk_change"), [(0.0, 1.0), (0.08, 1000.0)])
def test_only_site_that_trains_a_head_on_unscaled_targets_is_no_outlier(
    head_magnitude, trunk_change
):
    weights = np.linspace(-1, 1, 64)
    model = {"head": head_magnitude * weights, "trunk": 0.08 * weights, "variance": np.ones(8)}
    federation, common = Federation(model, 10), {"trunk": trunk_change, "variance": 1e5}
    rows = [common | {"head": 1e5, "sample_count": 20}] + [common] * 9

    assert [publish_changes(federation, rows.__getitem__) for _ in range(3)] == [[]] * 3


def test_buffer_does_not_hide_an_outlier_that_exceeds_the_largest_weight():
    federation = Federation(
        {"running_var": np.ones(8), "weight": np.linspace(-0.08, 0.08, 2000)}, 6
    )
    healthy = {"running_var": 100.0, "weight": 1e-5}
    publish_changes(federation, lambda site: healthy)
    rows = [healthy | {"weight": 0.1}] + [healthy] * 5

    assert publish_changes(federation, rows.__getitem__, 2) == [0]


def test_buffer_does_not_hide_an_outlier_below_the_largest_weight():
    federation = Federation(
        {"running_var": np.ones(8), "weight": np.linspace(-0.08, 0.08, 2000)}, 6
    )
    healthy = {"running_var": 100.0, "weight": 1e-6}
    publish_changes(federation, lambda site: healthy)
    rows = [healthy | {"weight": 0.03}] + [healthy] * 5

    assert publish_changes(federation, rows.__getitem__, 3) == [0]


def test_two_buggy_sites_in_a_calibration_are_left_out():
    rows = [{"weight": 1e4}] * 2 + [{"weight": 1.0}] * 8

    assert publish_changes(Federation({"weight": np.zeros(2)}, 10), rows.__getitem__, 3) == [0, 1]


@pytest.mark.parametrize(
    ("site_count", "large_count"), [(6, 2), (7, 2), (10, 2), (10, 3), (60, 20)]
)
@pytest.mark.parametrize("name", ["sample_count", "weight", "counter"])
def test_calibration_separates_several_outliers_from_several_large_sites(
    site_count, large_count, name
):
    model = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64), "variance": np.ones(1)}
    healthy = {"sample_count": 2000, "weight": 1.0, "counter": 10, "variance": 1e9}
    buggy, large = healthy | {name: healthy[name] * 10_000}, healthy | {"sample_count": 12_000_000}
    for changes, expected in ((buggy, list(range(large_count))), (large, [])):
        federation = Federation(model, site_count)
        rows = [changes] * large_count + [healthy] * (site_count - large_count)
        for _ in range(2):
            assert publish_changes(federation, rows.__getitem__, 1 + bool(expected)) == expected
            assert AbortReason.POSSIBLE_OUTLIER not in federation.abort_reasons


@pytest.mark.parametrize("largest_factor", [1e5, 1e6, 1e8, 1e12, 1e30, 1e200])
def test_largest_outlier_does_not_hide_two_smaller_ones(largest_factor):
    rows = [{"weight": item} for item in (1e4, 1e4, largest_factor, *[1.0] * 7)]

    assert publish_changes(Federation({"weight": np.zeros(2)}, 10), rows.__getitem__, 3) == [
        0,
        1,
        2,
    ]


@pytest.mark.parametrize("largest_factor", [10**5, 10**6, 10**8, 10**11])
@pytest.mark.parametrize("name", ["sample_count", "counter"])
def test_largest_count_does_not_hide_two_smaller_outliers(largest_factor, name):
    federation = Federation({"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}, 10)
    factors = (10**4, 10**4, largest_factor, *[1] * 7)
    rows = [{"weight": 1.0, name: 2000 * factor} for factor in factors]

    assert publish_changes(federation, rows.__getitem__, 3) == [0, 1, 2]
    assert not federation.typical_sizes.has_count_skew


@pytest.mark.parametrize("tiny_count", [1, 2, 3, 4])
def test_outlier_and_tiny_sizes_together_do_not_exclude_healthy_sites(tiny_count):
    assert 10 < get_limits([1e4] + [1e-40] * tiny_count + [1.0] * (9 - tiny_count))[1] < 1e4


def test_large_sites_that_become_a_minority_are_no_possible_outlier():
    federation = Federation({"weight": np.zeros(2)}, 10)
    for count in (5, 3, 4, 2, 4, 1):
        rows = [{"sample_count": 12_000_000}] * count + [{}] * (10 - count)

        assert publish_changes(federation, rows.__getitem__) == []


@pytest.mark.parametrize("name_format", ["layer{}.weight", "arr_{}"])
@pytest.mark.parametrize("frozen_count", [0, 20])
def test_statistic_does_not_hide_a_small_outlier_in_many_tensors(name_format, frozen_count):
    names = [name_format.format(index) for index in range(40)]
    model = dict.fromkeys(names, np.linspace(-0.08, 0.08, 16)) | {"running_var": np.ones(8)}
    healthy, buggy = (
        dict.fromkeys(names[frozen_count:], change) | {"running_var": 100.0}
        for change in (1e-6, 1e-2)
    )
    federation = Federation(model, 10)
    for changes, expected in ((buggy, [0]), (healthy, []), (buggy, [0])):
        assert publish_changes(federation, [changes, *[healthy] * 9].__getitem__, 2) == expected


@pytest.mark.parametrize("buggy_count", [1, 3])
@pytest.mark.parametrize("healthy_version_count", [0, 1])
@pytest.mark.parametrize(("name", "value"), [("norm.weight", 1.0), ("norm.bias", 0.0)])
def test_statistic_does_not_hide_an_outlier_in_a_constant_parameter(
    buggy_count, healthy_version_count, name, value
):
    model = {name: np.full(64, value), "head": np.linspace(-0.08, 0.08, 64), "variance": np.ones(8)}
    federation, healthy = Federation(model, 10), {"variance": 1e5, "head": 1e-3}
    for _ in range(healthy_version_count):
        publish_changes(federation, lambda site: healthy)
    rows = [healthy | {name: 10.0}] * buggy_count + [healthy] * (10 - buggy_count)

    assert publish_changes(federation, rows.__getitem__, 2) == list(range(buggy_count))


def list_outliers_after_single_change(name, values):
    """Only site 0 changes tensor `name`, beside buffers whose updates dominate the whole norms."""
    model = {"weight": np.linspace(-0.08, 0.08, 64), "variance": np.ones(8), name: values}
    federation = Federation(model | {"total": np.zeros(1, np.int64)}, 10)
    healthy = {"weight": 1e-3, "variance": 1e5, "total": 10**6}
    publish_changes(federation, lambda site: healthy)
    return publish_changes(federation, [healthy | {name: 10**5}, *[healthy] * 9].__getitem__, 3)


@pytest.mark.xfail(strict=True, reason="WRONG-27: a buffer's only user sends the same result")
@pytest.mark.parametrize(
    ("name", "values"),
    [("arr_1", np.ones(64)), ("position_ids", np.arange(64)), ("running_mean", np.zeros(8))],
)
def test_buffer_does_not_hide_an_outlier_in_a_tensor_without_a_limit(name, values):
    assert list_outliers_after_single_change(name, values) == [0]


@pytest.mark.xfail(strict=True, reason="PROM-32: a bug in frozen weights sends the same result")
def test_only_user_of_a_large_buffer_with_an_unknown_name_is_no_outlier():
    assert list_outliers_after_single_change("arr_1", np.eye(8)) == []


def test_two_buggy_sites_in_a_calibration_of_six_are_left_out():
    rows = [{"weight": 1e4}] * 2 + [{"weight": 1.0}] * 4

    assert publish_changes(Federation({"weight": np.zeros(2)}, 6), rows.__getitem__, 3) == [0, 1]


@pytest.mark.parametrize(
    ("sample_size", "buggy_count", "absent_count"),
    [(7, 2, 2), (9, 3, 1), (9, 3, 3), (12, 4, 1), (12, 4, 5)],
)
def test_absent_sites_do_not_make_outliers_typical(sample_size, buggy_count, absent_count):
    changes = [1e6] * buggy_count + [1.0] * (sample_size - buggy_count)
    results = [TrainResult({"weight": np.full(1, item)}, 2000) for item in changes]
    survivors = range(sample_size - absent_count)
    run = Aggregation({"weight": np.zeros(1)}, results, survivors=survivors)

    totals = run.compute_totals(run.create_calibration_format()).sizes
    sizes = outliers.derive_typical_sizes(
        TypicalSizes(), totals, run.base, survivor_indexes=survivors, outlier_indexes=()
    )

    assert 1000 < sizes.get_limits(0)[1] < 10_000


@pytest.mark.parametrize("name", ["sample_count", "counter", "weight"])
def test_minority_that_grows_over_several_rounds_is_left_out(name):
    federation = Federation({"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}, 10)
    healthy = {"weight": 1.0, name: 2000}
    for factor in (1, 2, 20, 200, 2000, 20_000, 200_000):
        rows = [healthy | {name: 2000 * factor}] * 3 + [healthy] * 7

        assert publish_changes(federation, rows.__getitem__, 3) == [0, 1, 2] * (factor > 10_000)


def test_minority_whose_counts_jump_from_a_mild_skew_is_left_out():
    federation = Federation({"weight": np.zeros(2)}, 10)
    for factor in (20, 12_000):
        rows = [{"sample_count": 2000 * factor}] * 3 + [{}] * 7
        absent_sites = publish_changes(federation, rows.__getitem__, 3)

    assert absent_sites == [0, 1, 2]


@pytest.mark.parametrize("factor", [8, 40, 0.5, 0.1])
def test_common_jump_keeps_a_healthy_minority_of_large_updates(factor):
    federation = Federation({"weight": np.zeros(2), "head.weight": np.zeros(2)}, 13)
    for rate in (1, 1, factor, factor):
        large = {"weight": 500 * rate, "head.weight": 500 * rate, "sample_count": 1_000_000}
        rows = [large] * 4 + [{"weight": rate}] * 9

        assert publish_changes(federation, rows.__getitem__) == []


def test_healthy_large_updates_do_not_hide_an_outlier():
    federation = Federation({"weight": np.zeros(2)}, 10)
    for change, expected in ((1000, []), (10_000, [0])):
        rows = [{"weight": item} for item in (change, 1000, 1000, *[1] * 7)]

        assert publish_changes(federation, rows.__getitem__, 2) == expected


def publish_factors(name, rounds, max_attempt_count=3):
    """Return each version's outliers. A round holds each site's multiple of the size `name`."""
    model = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    federation, versions = Federation(model, len(rounds[0])), []
    for factors in rounds:
        rows = [{"weight": 1.0, name: round(2000 * factor)} for factor in factors]
        versions.append(publish_changes(federation, rows.__getitem__, max_attempt_count))
    return versions


@pytest.mark.parametrize("name", ["sample_count", "counter", "weight"])
@pytest.mark.parametrize("healthy_version_count", [0, 2])
@pytest.mark.parametrize(
    ("site_count", "large_count", "factor"),
    [(6, 1, 12_000), (13, 4, 20_000), (12, 4, 30_000), (10, 2, 10_000), (30, 10, 10_000)],
)
def test_large_sites_do_not_hide_the_outlier_of_a_small_site(
    name, healthy_version_count, site_count, large_count, factor
):
    healthy = [1] * (site_count - large_count) + [500] * large_count
    rounds = [healthy] * healthy_version_count + [[factor, *healthy[1:]]] * 2

    assert publish_factors(name, rounds) == [[]] * healthy_version_count + [[0]] * 2


def test_tiny_and_large_updates_do_not_hide_a_later_outlier():
    healthy = [1] * 7 + [0.0005] + [500] * 4

    assert publish_factors("weight", [healthy, [20_000, *healthy[1:]]]) == [[], [0]]


@pytest.mark.parametrize("name", ["sample_count", "counter"])
@pytest.mark.parametrize(("large_factor", "factor"), [(2000, 40_000), (6000, 12_000)])
def test_count_does_not_pass_the_limit_in_two_steps(name, large_factor, factor):
    rounds = [[1] * 12, [1000] * 4 + [1] * 8, [factor] + [large_factor] * 3 + [1] * 8]

    assert publish_factors(name, rounds) == [[], [], [0]]


@pytest.mark.parametrize("factors", [(2000, 2000, 2000), (2000, 4000)])
def test_minority_is_left_out_if_the_other_counts_fall_in_the_same_round(factors):
    rounds = [[1] * 10, [*factors] + [0.1] * (10 - len(factors))]

    assert publish_factors("sample_count", rounds, 4)[-1] == list(range(len(factors)))


def test_third_of_the_sample_is_left_out_beside_diverse_counts():
    generator = random.Random(0)
    for _ in range(20):
        factors = [generator.lognormvariate(0, 1.5) for _ in range(8)]
        factor = 11_000 * (sum(item**0.125 for item in factors) / 8) ** 8
        rounds = [[3 * factor / 11_000] * 4 + factors, [factor] * 4 + factors]

        assert publish_factors("sample_count", rounds) == [[], [0, 1, 2, 3]]


def test_halved_norms_beside_large_sites_cost_no_attempt():
    rounds = [[1500 * rate] * 5 + [rate] * 10 for rate in (1, 1, 0.5, 0.5, 0.25, 0.125)]

    assert publish_factors("weight", rounds, 1) == [[]] * 6


@pytest.mark.xfail(strict=True, reason="WRONG-38: the sums equal those of fewer healthy sites")
def test_unequal_minority_is_left_out_if_the_other_counts_fall_in_the_same_round():
    federation = Federation({"weight": np.zeros(2)}, 7)
    publish_changes(federation, lambda site: {})
    rows = [{"sample_count": count} for count in (2_200_000, 12_000_000, *[200] * 5)]

    assert publish_changes(federation, rows.__getitem__, 3) == [0, 1]


@pytest.mark.parametrize(
    ("site_count", "factor"),
    [(10, 12_000), (12, 11_000), (15, 12_000)]
    + [
        pytest.param(site_count, 11_000, marks=pytest.mark.xfail(strict=True, reason=reason))
        for site_count, reason in (
            (6, "WRONG-48: the small sites are no majority"),
            (7, "WRONG-39: a calibration's noise can hide the cluster"),
            (9, "WRONG-39: a calibration's noise can hide the cluster"),
        )
    ],
)
def test_healthy_counts_near_the_limit_do_not_hide_an_outlier(site_count, factor):
    large_count = site_count // 3
    factors = [factor] + [6000] * large_count + [1] * (site_count - large_count - 1)
    for _ in range(20):
        assert publish_factors("sample_count", [factors] * 2) == [[0]] * 2


@pytest.mark.xfail(strict=True, reason="WRONG-39: the sums determine only three clusters")
def test_tiny_and_large_counts_do_not_hide_an_outlier():
    factors = [12_000] + [1] * 6 + [0.0005] + [500] * 4

    assert publish_factors("sample_count", [factors]) == [[0]]


@pytest.mark.parametrize(
    "ratios",
    [
        (1, 1, 1, 1, 1, 62, 307, 500),
        pytest.param(
            (0.01, 1, 1, 1, 1, 120, 600, 1000),
            marks=pytest.mark.xfail(strict=True, reason="HANG-81: a tiny norm lowers the limit"),
        ),
    ],
)
def test_common_jump_beside_large_sites_excludes_no_site(ratios):
    rounds = [[ratio * rate for ratio in ratios] for rate in (4, 1, 1, 20) * 15]

    assert publish_factors("weight", rounds) == [[]] * len(rounds)


def calibrate_counts(counts, previous, survivors):
    results = [TrainResult({"weight": np.ones(1)}, count) for count in counts]
    run = Aggregation({"weight": np.zeros(1)}, results, survivors=survivors, typical_sizes=previous)
    totals = run.compute_totals(run.create_calibration_format()).sizes
    return outliers.derive_typical_sizes(
        previous, totals, run.base, survivor_indexes=survivors, outlier_indexes=()
    )


@pytest.mark.parametrize(("site_count", "outlier_count"), [(4, 1), (6, 2), (10, 4), (5, 5), (9, 9)])
def test_sizes_above_the_limit_do_not_raise_it_in_a_calibration(site_count, outlier_count):
    counts = [20_000_000] * outlier_count + [2000] * (site_count - outlier_count)

    sizes = calibrate_counts(counts, TypicalSizes(limits=(15.5e6,)), range(site_count))

    assert 12e6 < sizes.get_limits(0)[0] < 20e6


def test_retry_keeps_its_power_sums_if_large_sites_miss_its_calibration():
    aborted = derive_sizes(sum_sizes([2000] * 7 + [12e6]), survivors=range(8))

    assert calibrate_counts([2000] * 8, aborted, range(7)).has_count_skew


@pytest.mark.xfail(strict=True, reason="WRONG-29: below 6 sites the trailer has no power sums")
def test_two_buggy_sites_in_a_calibration_of_five_exceed_the_limit():
    sizes = calibrate_counts([20_000_000] * 2 + [2000] * 3, TypicalSizes(), range(5))

    assert sizes.get_limits(0)[0] < 20e6


@pytest.mark.xfail(strict=True, reason="PROM-67: the limits precede the jump")
def test_hundredfold_jump_keeps_a_healthy_large_site():
    rounds = [[200 * rate] + [rate] * 9 for rate in (1, 100)]

    assert publish_factors("weight", rounds) == [[], []]
