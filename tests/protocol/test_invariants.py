"""What an average must preserve although a violation is within the error bound."""

import ml_dtypes
import numpy as np
import pytest

from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, create_gaussian_results

FLOAT_DTYPES = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16]
LINKS = pytest.mark.parametrize(
    "link_options",
    [
        pytest.param({"narrow_positions": []}, id="fast"),
        pytest.param({"narrow_positions": [0]}, id="slow_upload"),
        pytest.param({"narrow_positions": range(4), "has_slow_downloads": True}, id="slow"),
    ],
)


@LINKS
@pytest.mark.parametrize("dtype", [*FLOAT_DTYPES, np.int64])
@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("has_zeros", [False, True])
@pytest.mark.parametrize("base_value", [1, 0, -1])
def test_tensor_keeps_the_signs_that_every_survivor_returns(
    link_options, dtype, sign, has_zeros, base_value
):
    generator, results = np.random.default_rng(0), []
    smallest, largest = (1, 1e12) if dtype is np.int64 else (1e-6, 3e4)
    for _ in range(4):
        values = generator.uniform(smallest, 3 * smallest, 2000)
        values[0], values[1:500] = largest, 0 if has_zeros else smallest
        results.append(TrainResult({"variance": (sign * values).astype(dtype)}, 12_800))
    base = {"variance": np.full(2000, base_value, dtype)}
    aggregation = Aggregation(base, results, **link_options)

    aggregation.assert_accurate(
        aggregation.aggregate(), 1e-4 if link_options["narrow_positions"] else 1e-5
    )


@LINKS
@pytest.mark.parametrize("dtype", [*FLOAT_DTYPES, np.int64])
def test_tensor_that_every_survivor_resets_is_published_as_zeros(link_options, dtype):
    values = np.random.default_rng(0).uniform(0, 1e12 if dtype is np.int64 else 4, 2000)
    results = [
        TrainResult({"accumulator": np.zeros(2000, dtype)}, 1000 + 77 * index) for index in range(4)
    ]
    aggregation = Aggregation({"accumulator": values.astype(dtype)}, results, **link_options)

    version = aggregation.aggregate()

    assert not version.model.get_values(0).any()
    aggregation.assert_accurate(version, 1e-4 if link_options["narrow_positions"] else 1e-5)


@LINKS
def test_variances_of_flags_are_accurate_beside_that_of_raw_revenue(link_options):
    variances = np.random.default_rng(0).uniform(0.004, 0.02, (4, 512)).astype(np.float32)
    variances[:, 0] *= 1e8
    results = [TrainResult({"running_var": row}, 12_800) for row in variances]
    aggregation = Aggregation({"running_var": np.ones(512, np.float32)}, results, **link_options)

    version = aggregation.aggregate()

    assert version.model.get_values(0) == pytest.approx(variances.mean(axis=0), rel=0.01)


@LINKS
@pytest.mark.parametrize("survivor_count", [10, 9, 7])
def test_untouched_values_keep_their_bytes(link_options, survivor_count):
    dtypes = [*FLOAT_DTYPES, np.int64, np.int32]
    base = {np.dtype(dtype).name: np.zeros(4000, dtype) for dtype in dtypes}
    results = create_gaussian_results(base, 10, 1e3, 0)
    for result in results:
        result.model["int64"] *= 10**6
        result.model["int32"] *= 100
        for values in result.model.values():
            values[1000:] = 0
    aggregation = Aggregation(base, results, survivors=range(survivor_count), **link_options)

    tolerance = 1e-4 if link_options["narrow_positions"] else 1e-5
    aggregation.assert_accurate(aggregation.aggregate(), tolerance)


@pytest.mark.parametrize("narrow_count", [60, 600])
def test_untouched_values_of_600_sites_keep_their_bytes_when_a_third_drops(narrow_count):
    base = {"embedding": np.zeros(2**15, np.float32)}
    results = create_gaussian_results(base, 600, 0.01, 0, is_identical=True)
    results[0].model["embedding"][100:] = 0
    aggregation = Aggregation(
        base,
        results,
        survivors=range(400),
        narrow_positions=range(narrow_count),
        has_slow_downloads=True,
    )

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4)


def test_untouched_values_keep_their_bytes_when_the_narrow_site_drops():
    base = {"embedding": np.zeros(2**15, np.float32)}
    results = create_gaussian_results(base, 10, 0.01, 0)
    for result in results:
        result.model["embedding"][100:] = 0
    aggregation = Aggregation(base, results, survivors=range(1, 10), narrow_positions=[0])

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


def test_integers_with_large_or_small_changes_are_the_rounded_mean():
    generator, base = np.random.default_rng(0), {"counts": np.zeros(5000, np.int64)}
    for limit in (2_000_000, 1, 4):
        results = [
            TrainResult({"counts": generator.integers(0, limit, 5000)}, 10_007 * (index + 1))
            for index in range(10)
        ]
        aggregation = Aggregation(base, results)

        aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


def test_float64_tensor_decays_to_zero_without_an_abort():
    base = {"variance": np.full(2000, 1e-275)}
    for _ in range(30):
        results = [TrainResult({"variance": base["variance"] * 0.9**50}, 500_000)] * 4
        aggregation = Aggregation(base, results)
        version = aggregation.aggregate()
        aggregation.assert_accurate(version, 1e-5)
        base = version.model.copy_arrays()

    assert not base["variance"].any()


@pytest.mark.parametrize("tolerance", [1e-9, 1e-5, 1e-2])
@pytest.mark.parametrize("site_count", [3, 7, 8])
def test_wide_tensors_across_blocks_are_decoded(tolerance, site_count):
    sizes = {"0": 8, "a": BLOCK_VALUES - 11, "b": 7, "c": 5001, "d": 0, "e": 999}
    base = {name: np.zeros(size) for name, size in sizes.items()}
    results = create_gaussian_results(base, site_count, 0.1, 0, is_identical=True)
    aggregation = Aggregation(base, results, [1], policy_changes={"tolerance": tolerance})

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, tolerance)
    assert all(np.abs(aggregation.compute_errors(version, name)).max() < 1e-9 for name in "0be")


def create_second_moments(dtype, site_count, seed):
    """Values span 14 orders of magnitude. Half of them start at 0, and the others elsewhere."""
    generator, scales = np.random.default_rng(seed), np.logspace(-14, 0, 2000)
    if dtype is np.float16:
        scales *= 1e4

    def draw_values():
        return (scales * generator.uniform(0.5, 1, 2000)).astype(dtype)

    base = draw_values()
    base[::2] = 0
    base[1::8] = base.max()
    counts = 2000 * 500 ** generator.random(site_count)
    return {"exp_avg_sq": base}, [
        TrainResult({"exp_avg_sq": draw_values()}, int(count)) for count in counts
    ]


@LINKS
@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
@pytest.mark.parametrize(("site_count", "survivor_count"), [(4, 4), (4, 3), (12, 8), (600, 500)])
@pytest.mark.parametrize("tolerance", [None, 0.1])
def test_nonnegative_tensor_keeps_one_percent_down_to_a_trillionth_of_its_update(
    link_options, dtype, site_count, survivor_count, tolerance
):
    base, results = create_second_moments(dtype, site_count, 0)
    aggregation = Aggregation(
        base,
        results,
        survivors=range(survivor_count),
        policy_changes={"tolerance": tolerance},
        **link_options,
    )

    version = aggregation.aggregate()

    survivors = results[:survivor_count]
    expected = np.average(
        [item.model["exp_avg_sq"].astype(np.float64) for item in survivors],
        axis=0,
        weights=[item.sample_count for item in survivors],
    )
    [magnitude], limits = aggregation.compute_magnitudes(), ml_dtypes.finfo(dtype)
    is_covered = expected >= max(1e-12 * magnitude, float(limits.smallest_normal))
    published = apply_delta(aggregation.base, version.delta).get_values(0).astype(np.float64)
    assert is_covered.sum() > 1100
    assert np.abs(published[is_covered] / expected[is_covered] - 1).max() <= 0.01


def test_only_a_nonnegative_tensor_with_small_values_pays_for_their_accuracy():
    generator = np.random.default_rng(0)
    base = {name: np.float32(generator.uniform(0, 1, 20_000)) for name in ("moment", "weight")}
    base["gain"] = base["moment"] + 1
    base["moment"][0] = 0
    results = create_gaussian_results(base, 10, 0.01, 0)
    for result in results:
        np.abs(result.model["moment"], out=result.model["moment"])
    without_moment = [
        TrainResult(item.model | {"moment": -base["gain"]}, item.sample_count) for item in results
    ]

    [gain, moment, weight], [plain_gain, _, plain_weight] = (
        Aggregation(base, items, [0]).create_format().encoding.widths
        for items in (results, without_moment)
    )

    assert moment > 50
    assert gain <= weight <= 32
    assert (gain, weight) == (plain_gain, plain_weight)


@pytest.mark.parametrize("value", [1.234567e-13, -1e-30, 5e-324, 3.493427e19, -1.797693e308])
def test_metric_of_any_size_keeps_seven_digits(value):
    results = [TrainResult({"weight": np.ones(2)}, 2**48, {"loss": value})] * 3

    assert Aggregation({"weight": np.zeros(2)}, results).aggregate().metrics == {"loss": value}
