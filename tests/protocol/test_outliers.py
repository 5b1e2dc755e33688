"""The limits separate outliers from healthy skew in the first attempt; see docs/outliers.md."""

import functools
import random
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.protocol.vector.outliers import Size
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.attempts import Federation

SIZE_BY_NAME = {
    "sample_count": Size.SAMPLE_COUNT,
    "counter": Size.INTEGER_NORM,
    "weight": Size.FLOAT_NORM,
}


def run_size_sum(name, sizes, **options):
    """Return a run in which position i has the size `sizes[i]` of one kind."""
    base = {"weight": np.zeros(1), "counter": np.zeros(1, np.int64)}
    rows = [{"weight": 1.0, name: size if name == "weight" else round(size)} for size in sizes]
    results = [add_changes(rows.__getitem__, base, index) for index in range(len(rows))]
    return Aggregation(base, results, **options)


def list_outliers(name, sizes, **options):
    return sorted(run_size_sum(name, sizes, **options).outlier_errors)


@pytest.mark.parametrize(
    ("name", "healthy_ratio"), [("sample_count", 7000), ("counter", 7000), ("weight", 2500)]
)
@settings(derandomize=True, deadline=None, max_examples=60)
@given(exponents=st.lists(st.floats(0, 22), min_size=3, max_size=12), data=st.data())
def test_limit_lies_between_healthy_skew_and_an_outlier(name, healthy_ratio, exponents, data):
    sizes = sorted(round(2**exponent) for exponent in exponents)
    median = sizes[(len(sizes) - 1) // 2]
    for index in range((len(sizes) + 1) // 2, len(sizes)):
        sizes[index] = median * data.draw(st.sampled_from([1, 30, healthy_ratio, 10_001, 10**7]))

    run = run_size_sum(name, sizes)

    expected = [index for index, size in enumerate(sizes) if size > 10_000 * median]
    assert sorted(run.outlier_errors) == expected
    assert all(error.size is SIZE_BY_NAME[name] for error in run.outlier_errors.values())
    assert run.sizes.may_have_outliers or not expected


@pytest.mark.parametrize(
    ("site_count", "large_count"),
    [(3, 1), (4, 1), (7, 1), (10, 2), (30, 3), (32, 1), (70, 6), (600, 1), (600, 6)],
)
def test_large_sites_among_small_ones_are_counted(site_count, large_count):
    counts = [2000] * (site_count - large_count) + [12e6] * large_count

    assert list_outliers("sample_count", counts) == []


@pytest.mark.parametrize("site_count", [3, 7, 10, 32, 600])
@pytest.mark.parametrize("ratio", [1e4, 1e30, 1e300])
def test_outlier_of_any_size_is_left_out(site_count, ratio):
    assert list_outliers("weight", [ratio] + [1.0] * (site_count - 1)) == [0]


@pytest.mark.parametrize("site_count", [10, 600, 6000])
def test_alliance_counts_need_no_wait_for_outliers(site_count):
    generator = random.Random(site_count)
    counts = [2000 * 500 ** generator.random() for _ in range(site_count - 1)] + [12e6]

    assert not run_size_sum("sample_count", counts).sizes.may_have_outliers


@pytest.mark.parametrize("site_count", [3, 10])
def test_one_tiny_update_excludes_no_other_site(site_count):
    assert list_outliers("weight", [100.0] * (site_count - 1) + [5e-324]) == []


def test_largest_sizes_have_no_limit():
    run = run_size_sum("weight", [sys.float_info.max] * 10)

    assert Size.FLOAT_NORM not in run.sizes.limits
    assert not run.outlier_errors


def test_withdrawal_names_the_size_the_limit_and_the_remedy():
    [error] = run_size_sum("sample_count", [1024, 1024, 123_456_789]).outlier_errors.values()

    assert (error.size, error.limit) == (Size.SAMPLE_COUNT, 7000 * 1024)
    assert "sample_count exceeds the limit of 7.17e+06" in str(error)
    assert "sample_count=1.3e+08" in str(error)
    assert "admitted_sample_count" in str(error)
    assert "1.23" not in str(error)


@pytest.mark.parametrize(
    ("name", "setting"),
    [
        ("sample_count", "admitted_sample_count"),
        ("counter", "admitted_update_norm"),
        ("weight", "admitted_update_norm"),
    ],
)
def test_signed_limit_admits_a_site_up_to_its_value(name, setting):
    sizes, changes = [10**8, 2 * 10**8, 10, 10, 10, 10], {setting: 10**8}

    run = run_size_sum(name, sizes, policy_changes=changes)

    assert list_outliers(name, sizes) == [0, 1]
    assert list(run.outlier_errors) == [1]
    run.assert_accurate(run.aggregate(), 1e-5)


@pytest.mark.parametrize(
    ("name", "setting"), [("sample_count", "max_sample_count"), ("weight", "max_update_norm")]
)
def test_signed_maximum_excludes_a_site_within_the_measured_limits(name, setting):
    run = run_size_sum(name, [101, 100, 10, 10], policy_changes={setting: 100})

    assert list(run.outlier_errors) == [0]
    assert f"{setting}=100" in str(run.outlier_errors[0])


def add_changes(get_changes, model, site_index):
    """`get_changes(site_index)` maps tensor names, and optionally `sample_count`, to numbers."""
    changes = get_changes(site_index)
    trained = {name: values + changes.get(name, 0) for name, values in model.items()}
    return TrainResult(trained, changes.get("sample_count", 2000))


def publish_changes(federation, get_changes):
    """Return the sites that stayed out of the next version as outliers."""
    federation.publish_version(functools.partial(add_changes, get_changes))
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

    assert publish_changes(federation, lambda site: healthy if site else buggy) == [0]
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

            assert publish_changes(federation, rows.__getitem__) == expected


@pytest.mark.parametrize("active_count", [0, 1, 2])
@pytest.mark.parametrize("healthy_version_count", [0, 1])
@pytest.mark.parametrize("dtype", [np.int64, np.float32])
def test_absurd_size_that_few_sites_have_is_left_out(active_count, healthy_version_count, dtype):
    federation = Federation({"values": np.zeros(4, dtype)}, 10)
    rows = [{"values": int(site < active_count)} for site in range(10)]
    for _ in range(healthy_version_count):
        assert publish_changes(federation, rows.__getitem__) == []
    rows[0] = {"values": 10**15}

    assert publish_changes(federation, rows.__getitem__) == [0]


@pytest.mark.xfail(strict=True, reason="WRONG-27: a public limit must not disclose so few sizes")
@pytest.mark.parametrize("site_count", [1, 2])
def test_size_that_few_sites_have_is_limited(site_count):
    run = run_size_sum("weight", [0.0] * 8 + [1.0] * site_count)

    assert 1000 < run.sizes.limits[Size.FLOAT_NORM] < 10_000


@pytest.mark.parametrize(
    ("site_count", "large_site_counts", "record_count"),
    [(500, [70, 50], 1_000_000), (120, [18, 6, 18, 2], 8_000_000), (70, [0, 6, 2], 12_000_000)],
)
def test_varying_share_of_large_sites_costs_no_attempt(site_count, large_site_counts, record_count):
    federation = Federation({"weight": np.zeros(2)}, site_count)
    for count in large_site_counts:
        rows = [{"sample_count": record_count}] * count + [{}] * (site_count - count)

        assert publish_changes(federation, rows.__getitem__) == []


def test_several_buggy_sites_are_left_out_in_consecutive_versions():
    federation = Federation({"weight": np.zeros(2)}, 10)
    publish_changes(federation, lambda site: {"weight": 1.0})
    rows = [{"weight": 1e4}] * 3 + [{"weight": 1.0}] * 7

    assert [publish_changes(federation, rows.__getitem__) for _ in range(3)] == [[0, 1, 2]] * 3


def test_common_jump_near_the_limit_counts_every_site():
    federation = Federation({"weight": np.zeros(2)}, 10)
    publish_changes(federation, lambda site: {"weight": 1 + site / 10})

    assert publish_changes(federation, lambda site: {"weight": 2100 * (1 + site / 10)}) == []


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

    assert publish_changes(federation, rows.__getitem__) == [0]


@pytest.mark.parametrize(
    ("head_magnitude", "trunk_change", "policy_changes"),
    [(0.0, 1.0, {"admitted_update_norm": 1e6}), (0.08, 1000.0, {})],
)
def test_only_site_that_trains_a_head_on_unscaled_targets_is_counted(
    head_magnitude, trunk_change, policy_changes
):
    """With 100,000 times the others' norm, it equals a bug in frozen weights and needs a limit."""
    weights = np.linspace(-1, 1, 64)
    model = {"head": head_magnitude * weights, "trunk": 0.08 * weights, "variance": np.ones(8)}
    federation = Federation(model, 10, policy_changes=policy_changes)
    common = {"trunk": trunk_change, "variance": 1e5}
    rows = [common | {"head": 1e5, "sample_count": 20}] + [common] * 9

    assert [publish_changes(federation, rows.__getitem__) for _ in range(3)] == [[]] * 3


def test_buffer_does_not_hide_an_outlier_that_exceeds_the_largest_weight():
    federation = Federation(
        {"running_var": np.ones(8), "weight": np.linspace(-0.08, 0.08, 2000)}, 6
    )
    healthy = {"running_var": 100.0, "weight": 1e-5}
    publish_changes(federation, lambda site: healthy)
    rows = [healthy | {"weight": 0.1}] + [healthy] * 5

    assert publish_changes(federation, rows.__getitem__) == [0]


def test_buffer_does_not_hide_an_outlier_below_the_largest_weight():
    federation = Federation(
        {"running_var": np.ones(8), "weight": np.linspace(-0.08, 0.08, 2000)}, 6
    )
    healthy = {"running_var": 100.0, "weight": 1e-6}
    publish_changes(federation, lambda site: healthy)
    rows = [healthy | {"weight": 0.03}] + [healthy] * 5

    assert publish_changes(federation, rows.__getitem__) == [0]


def test_two_buggy_sites_in_a_cold_start_are_left_out():
    rows = [{"weight": 1e4}] * 2 + [{"weight": 1.0}] * 8

    assert publish_changes(Federation({"weight": np.zeros(2)}, 10), rows.__getitem__) == [0, 1]


@pytest.mark.parametrize(
    ("site_count", "large_count"), [(6, 2), (7, 2), (10, 2), (10, 3), (60, 20)]
)
@pytest.mark.parametrize("name", ["sample_count", "weight", "counter"])
def test_cold_start_separates_several_outliers_from_several_large_sites(
    site_count, large_count, name
):
    model = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64), "variance": np.ones(1)}
    healthy = {"sample_count": 2000, "weight": 1.0, "counter": 10, "variance": 1e9}
    buggy, large = healthy | {name: healthy[name] * 10_000}, healthy | {"sample_count": 12_000_000}
    for changes, expected in ((buggy, list(range(large_count))), (large, [])):
        federation = Federation(model, site_count)
        rows = [changes] * large_count + [healthy] * (site_count - large_count)
        for _ in range(2):
            assert publish_changes(federation, rows.__getitem__) == expected


@pytest.mark.parametrize("largest_factor", [1e5, 1e6, 1e8, 1e12, 1e30, 1e200])
def test_largest_outlier_does_not_hide_two_smaller_ones(largest_factor):
    rows = [{"weight": item} for item in (1e4, 1e4, largest_factor, *[1.0] * 7)]

    assert publish_changes(Federation({"weight": np.zeros(2)}, 10), rows.__getitem__) == [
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

    assert publish_changes(federation, rows.__getitem__) == [0, 1, 2]


@pytest.mark.parametrize("tiny_count", [1, 2, 3, 4])
def test_outlier_and_tiny_sizes_together_do_not_exclude_healthy_sites(tiny_count):
    assert list_outliers("weight", [1e4] + [1e-40] * tiny_count + [1.0] * (9 - tiny_count)) == [0]


def test_large_sites_that_become_a_minority_are_counted():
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
        assert publish_changes(federation, [changes, *[healthy] * 9].__getitem__) == expected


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

    assert publish_changes(federation, rows.__getitem__) == list(range(buggy_count))


def publish_single_change(name, values, change, **policy_changes):
    """Only site 0 changes tensor `name`, beside buffers whose updates dominate the whole norms."""
    model = {"weight": np.linspace(-0.08, 0.08, 64), "variance": np.ones(8), name: values}
    model["total"] = np.zeros(1, np.int64)
    federation = Federation(model, 10, policy_changes=policy_changes)
    healthy = {"weight": 1e-3, "variance": 1e5, "total": 10**12}
    publish_changes(federation, [healthy | {name: change}, *[healthy] * 9].__getitem__)
    return federation


@pytest.mark.parametrize(
    ("name", "values", "change"),
    [
        ("arr_1", np.ones(64), 10**5),
        ("running_var", np.ones(64), 10**5),
        ("position_ids", np.arange(64), 10_000 * 2000 // 8),
        ("running_mean", np.zeros(8), 10**9),
    ],
)
def test_buffer_does_not_hide_an_outlier_in_a_tensor_that_no_other_site_changes(
    name, values, change
):
    assert publish_single_change(name, values, change).outliers == [0]


@pytest.mark.parametrize(
    ("name", "values"), [("position_ids", np.arange(64)), ("running_mean", np.zeros(8))]
)
def test_change_that_a_buffers_only_user_could_make_is_counted_and_reported(name, values):
    """No rule on results separates this from a bug; journal/size-report.md has the proof."""
    federation = publish_single_change(name, values, 10**5)

    assert federation.outliers == []
    assert federation.version.rarely_changed_tensors == (name,)


def test_signed_limit_admits_the_only_user_of_a_large_buffer():
    """Its result equals that of a bug in frozen weights, so it is left out by default."""
    assert publish_single_change("arr_1", np.eye(8), 10**5).outliers == [0]
    assert publish_single_change("arr_1", np.eye(8), 10**5, admitted_update_norm=1e6).outliers == []


def test_verdict_does_not_depend_on_tensor_names():
    names = ("running_var", "layer.weight", "arr_1")
    for values, expected in ((np.ones(8), []), (np.ones((8, 8)), [0])):
        assert all(publish_single_change(x, values, 10**5).outliers == expected for x in names)


def test_two_buggy_sites_in_a_cold_start_of_six_are_left_out():
    rows = [{"weight": 1e4}] * 2 + [{"weight": 1.0}] * 4

    assert publish_changes(Federation({"weight": np.zeros(2)}, 6), rows.__getitem__) == [0, 1]


@pytest.mark.parametrize(
    ("sample_size", "buggy_count", "absent_count"),
    [(7, 2, 2), (9, 3, 1), (9, 3, 3), (12, 4, 1), (12, 4, 5)],
)
def test_absent_sites_do_not_make_outliers_typical(sample_size, buggy_count, absent_count):
    changes = [1e6] * buggy_count + [1.0] * (sample_size - buggy_count)
    reporters = range(sample_size - absent_count)

    assert list_outliers("weight", changes, reporters=reporters) == list(range(buggy_count))


@pytest.mark.parametrize("name", ["sample_count", "counter", "weight"])
def test_minority_that_grows_over_several_rounds_is_left_out(name):
    federation = Federation({"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}, 10)
    healthy = {"weight": 1.0, name: 2000}
    for factor in (1, 2, 20, 200, 2000, 20_000, 200_000):
        rows = [healthy | {name: 2000 * factor}] * 3 + [healthy] * 7

        assert publish_changes(federation, rows.__getitem__) == [0, 1, 2] * (factor > 10_000)


def test_minority_whose_counts_jump_from_a_mild_skew_is_left_out():
    federation = Federation({"weight": np.zeros(2)}, 10)
    for factor in (20, 12_000):
        rows = [{"sample_count": 2000 * factor}] * 3 + [{}] * 7
        absent_sites = publish_changes(federation, rows.__getitem__)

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

        assert publish_changes(federation, rows.__getitem__) == expected


def publish_factors(name, rounds):
    """Return each version's outliers. A round holds each site's multiple of the size `name`."""
    model = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    federation, versions = Federation(model, len(rounds[0])), []
    for factors in rounds:
        rows = [{"weight": 1.0, name: round(2000 * factor)} for factor in factors]
        versions.append(publish_changes(federation, rows.__getitem__))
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

    assert publish_factors("sample_count", rounds)[-1] == list(range(len(factors)))


def test_third_of_the_sample_is_left_out_beside_diverse_counts():
    generator = random.Random(0)
    for _ in range(20):
        factors = [generator.lognormvariate(0, 1.5) for _ in range(8)]
        factor = 11_000 * sorted(factors)[5]  # The lower median of all 12 sites.
        rounds = [[3 * factor / 11_000] * 4 + factors, [factor] * 4 + factors]

        assert publish_factors("sample_count", rounds) == [[], [0, 1, 2, 3]]


@pytest.mark.xfail(strict=True, reason="WRONG-48: the outliers raise the median")
def test_third_of_the_sample_is_left_out_at_11000_times_the_power_mean_of_the_others():
    generator = random.Random(0)
    for _ in range(20):
        factors = [generator.lognormvariate(0, 1.5) for _ in range(8)]
        factor = 11_000 * (sum(item**0.125 for item in factors) / 8) ** 8
        rounds = [[3 * factor / 11_000] * 4 + factors, [factor] * 4 + factors]

        assert publish_factors("sample_count", rounds) == [[], [0, 1, 2, 3]]


def test_halved_norms_beside_large_sites_cost_no_attempt():
    rounds = [[1500 * rate] * 5 + [rate] * 10 for rate in (1, 1, 0.5, 0.5, 0.25, 0.125)]

    assert publish_factors("weight", rounds) == [[]] * 6


def test_unequal_minority_is_left_out_if_the_other_counts_fall_in_the_same_round():
    federation = Federation({"weight": np.zeros(2)}, 7)
    publish_changes(federation, lambda site: {})
    rows = [{"sample_count": count} for count in (2_200_000, 12_000_000, *[200] * 5)]

    assert publish_changes(federation, rows.__getitem__) == [0, 1]


@pytest.mark.parametrize(
    ("site_count", "factor"),
    [(10, 12_000), (12, 11_000), (15, 12_000), (6, 11_000), (7, 11_000), (9, 11_000)],
)
def test_healthy_counts_near_the_limit_do_not_hide_an_outlier(site_count, factor):
    large_count = site_count // 3
    factors = [factor] + [6000] * large_count + [1] * (site_count - large_count - 1)
    for _ in range(20):
        assert publish_factors("sample_count", [factors] * 2) == [[0]] * 2


def test_tiny_and_large_counts_do_not_hide_an_outlier():
    factors = [12_000] + [1] * 6 + [0.0005] + [500] * 4

    assert publish_factors("sample_count", [factors]) == [[0]]


@pytest.mark.parametrize(
    "ratios",
    [
        (1, 1, 1, 1, 1, 62, 307, 500),
        (0.01, 1, 1, 1, 1, 120, 600, 1000),
    ],
)
def test_common_jump_beside_large_sites_excludes_no_site(ratios):
    rounds = [[ratio * rate for ratio in ratios] for rate in (4, 1, 1, 20) * 15]

    assert publish_factors("weight", rounds) == [[]] * len(rounds)


@pytest.mark.parametrize(("site_count", "outlier_count"), [(4, 1), (5, 2), (6, 2), (10, 4)])
def test_minority_of_outliers_does_not_raise_the_limit(site_count, outlier_count):
    counts = [20_000_000] * outlier_count + [2000] * (site_count - outlier_count)

    assert 12e6 < run_size_sum("sample_count", counts).sizes.limits[Size.SAMPLE_COUNT] < 20e6


def test_signed_maximum_excludes_outliers_beside_a_majority_of_large_sites():
    """These are also the sizes of five healthy sites beside four idle ones, so all are counted."""
    norms = [12] * 3 + [2] * 2 + [0.001] * 4

    assert list_outliers("weight", norms) == []
    assert list_outliers("weight", norms, policy_changes={"max_update_norm": 10}) == [0, 1, 2]


def test_hundredfold_jump_keeps_a_healthy_large_site():
    rounds = [[200 * rate] + [rate] * 9 for rate in (1, 100)]

    assert publish_factors("weight", rounds) == [[], []]


def list_outliers_beside_idle_sites(idle_rows, rows):
    base = {"weight": np.zeros(1), "counter": np.zeros(1, np.int64)}
    rows = [*rows, *idle_rows]
    results = [add_changes(rows.__getitem__, base, index) for index in range(len(rows))]
    return sorted(Aggregation(base, results).outlier_errors)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    idle_count=st.integers(1, 40),
    active_count=st.integers(2, 8),
    idle_row=st.fixed_dictionaries(
        {"sample_count": st.sampled_from([1, 50_000]), "counter": st.sampled_from([0, 1])}
    ),
    bug=st.sampled_from([{}, {"weight": 11.0}, {"weight": 1e6}, {"sample_count": 10**9}]),
)
def test_idle_sites_neither_hide_an_outlier_nor_make_one(idle_count, active_count, idle_row, bug):
    row = {"weight": 1e-3, "sample_count": 50_000, "counter": 50_000}

    outliers = list_outliers_beside_idle_sites(
        [idle_row] * idle_count, [row | bug] + [row] * active_count
    )

    assert outliers == [0] * bool(bug)


def test_idle_site_is_an_outlier_only_beside_all_counts():
    idle_rows = [{"sample_count": count} for count in (10**14, 10**7, 10**7, 10**7, 10**7)]

    outliers = list_outliers_beside_idle_sites(idle_rows, [{"weight": 1.0, "sample_count": 10}] * 3)

    assert outliers == [3]


@pytest.mark.parametrize("active_count", [1, 2])
def test_limits_disclose_no_size_of_fewer_sites_than_a_version_needs(active_count):
    base = {"weight": np.zeros(1), "counter": np.zeros(1, np.int64)}

    def derive_limits(row):
        rows = [row] * active_count + [{"sample_count": 1}] * 5
        results = [add_changes(rows.__getitem__, base, index) for index in range(len(rows))]
        run = Aggregation(base, results)
        assert not run.outlier_errors
        return run.sizes.limits

    small = derive_limits({"weight": 1e-3, "sample_count": 100})

    assert derive_limits({"weight": 0.5, "sample_count": 700_000}) == small


STATISTICS_MODEL = {"weight": np.ones(2500), "running_mean": np.ones(8), "running_var": np.ones(8)}
HEALTHY_STATISTICS = {"weight": 1e-3, "running_mean": 1e-3, "running_var": 1e5}
DIVERGED_STATISTICS = HEALTHY_STATISTICS | {"running_mean": 1e5}


@pytest.mark.xfail(strict=True, reason="WRONG-27: the buffer sets the median of the norms")
@pytest.mark.parametrize("healthy_version_count", [0, 2])
@pytest.mark.parametrize(("buggy_count", "idle_count"), [(1, 0), (2, 0), (1, 7)])
def test_large_buffer_does_not_hide_an_outlier_in_a_statistic(
    healthy_version_count, buggy_count, idle_count
):
    federation = Federation(STATISTICS_MODEL, 6 + idle_count)
    rows = [HEALTHY_STATISTICS] * 6 + [{}] * idle_count
    for _ in range(healthy_version_count):
        assert publish_changes(federation, rows.__getitem__) == []
    rows[:buggy_count] = [DIVERGED_STATISTICS] * buggy_count

    assert publish_changes(federation, rows.__getitem__) == list(range(buggy_count))


def run_statistics_size_sum(rows):
    results = [add_changes(rows.__getitem__, STATISTICS_MODEL, index) for index in range(len(rows))]
    return Aggregation(STATISTICS_MODEL, results)


@pytest.mark.parametrize(
    "other_change", [0, -0.1, -1, 5, 1e5], ids=["unused", "decay", "reset", "large", "equal"]
)
def test_statistic_that_the_others_do_not_update_regularly_needs_no_limits_phase(other_change):
    rows = [DIVERGED_STATISTICS] + [HEALTHY_STATISTICS | {"running_mean": other_change}] * 5

    assert not run_statistics_size_sum(rows).sizes.may_have_outliers


def test_statistic_within_the_limit_of_the_weights_is_not_diverged():
    row = {"weight": 1.0, "running_mean": 1e-3, "running_var": 1e-3}

    run = run_statistics_size_sum([row | {"running_var": 2e4}] + [row] * 5)

    assert not run.sizes.may_have_outliers


@pytest.mark.xfail(strict=True, reason="WRONG-48: large sites and outliers form the median")
@pytest.mark.parametrize("large_change", [0.2, 0.5])
def test_outliers_beside_large_sites_are_left_out(large_change):
    federation = Federation({"weight": np.zeros(100)}, 9)
    healthy = [{"weight": 1e-4}] * 4 + [{"weight": large_change}] * 2 + [{"weight": 1e-4}] * 3
    diverged = healthy[:6] + [{"weight": 6 * large_change}] * 3

    outliers = [
        publish_changes(federation, rows.__getitem__)
        for rows in (healthy, diverged, diverged, healthy)
    ]

    assert outliers == [[], [6, 7, 8], [6, 7, 8], []]


@pytest.mark.parametrize("jump", [10**exponent for exponent in range(1, 7)])
def test_common_jump_beside_nearly_idle_sites_excludes_no_site(jump):
    federation = Federation({"weight": np.zeros(1)}, 9)
    for rate in (1, jump, jump):
        rows = [{"weight": item} for item in (*[1e-9] * 4, rate, rate, *[30 * rate] * 3)]

        assert publish_changes(federation, rows.__getitem__) == []


@pytest.mark.xfail(strict=True, reason="WRONG-27: a buffer's only user sends the same result")
@pytest.mark.parametrize(
    ("name", "values"), [("position_ids", np.arange(64)), ("running_mean", np.zeros(8))]
)
def test_buffer_does_not_hide_an_outlier_in_a_tensor_without_a_limit(name, values):
    assert publish_single_change(name, values, 10**5).outliers == [0]


@pytest.mark.xfail(strict=True, reason="WRONG-27: the buffer sets the median of the norms")
@pytest.mark.parametrize(("size", "change"), [(8, 0), (1, -1e-3)], ids=["frozen", "shrinking"])
def test_other_vector_does_not_hide_an_outlier_in_a_statistic(size, change):
    federation = Federation(STATISTICS_MODEL | {"bias": np.ones(size)}, 6)
    rows = [row | {"bias": change} for row in [DIVERGED_STATISTICS] + [HEALTHY_STATISTICS] * 5]

    assert publish_changes(federation, rows.__getitem__) == [0]


@pytest.mark.xfail(strict=True, reason="WRONG-48: large sites and outliers form the median")
def test_outliers_beside_large_sites_are_left_out_in_a_cold_start():
    assert list_outliers("weight", [12] * 3 + [2] * 2 + [0.001] * 4) == [0, 1, 2]


@pytest.mark.xfail(strict=True, reason="PROM-32: a bug in frozen weights sends the same result")
def test_only_user_of_a_large_buffer_with_an_unknown_name_is_no_outlier():
    assert publish_single_change("arr_1", np.eye(8), 10**5).outliers == []


@pytest.mark.xfail(strict=True, reason="PROM-32: its sizes equal those of a diverged site")
def test_only_site_that_trains_a_large_head_needs_no_signed_limit():
    weights = np.linspace(-1, 1, 64)
    model = {"head": 0 * weights, "trunk": 0.08 * weights, "variance": np.ones(8)}
    common = {"trunk": 1.0, "variance": 1e5}
    rows = [common | {"head": 1e5, "sample_count": 20}] + [common] * 9

    assert publish_changes(Federation(model, 10), rows.__getitem__) == []
