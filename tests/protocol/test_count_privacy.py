"""A published version does not disclose the exact total sample count.

Survivor sets are public, so two totals that differ by one site would give that site's count.
"""

import math
from fractions import Fraction

import numpy as np
import pytest

from secagg.protocol.vector.delta import Delta
from secagg.protocol.vector.metric_weights import compute_metric_weight
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.wire import decode
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, create_gaussian_results
from tests.protocol.membership_fixtures import seed_urandom


def create_aggregation(site_count, value_count):
    base_arrays = {"weight": np.zeros(value_count, np.float32)}
    return Aggregation(base_arrays, create_gaussian_results(base_arrays, site_count, 1e-2, seed=0))


@pytest.mark.parametrize("site_count", [3, 12])
def test_histogram_of_delta_has_no_spectral_peak_at_total_sample_count(site_count):
    """Integers that are divided by `divisor` and rounded have a peak at that frequency."""
    aggregation = create_aggregation(site_count, 2 * BLOCK_VALUES)
    [step] = aggregation.create_format().encoding.steps

    version = aggregation.aggregate()

    [[delta_step]] = decode(version.delta, Delta).grids
    divisor = sum(item.sample_count for item in aggregation.results) * delta_step / step
    first, second = version.model.get_values(0).astype(np.float64).reshape(2, -1) / delta_step
    # A dither that repeats in each block would cancel in the difference.
    for integers in (first, second, first - second):
        amplitude = abs(np.exp(2j * np.pi * divisor * integers).mean())
        assert amplitude < 5 / np.sqrt(BLOCK_VALUES)


@pytest.mark.parametrize("step_factor", [2 ** (index / 8) for index in range(8)])
def test_dither_preserves_values_that_no_site_changed(step_factor):
    aggregation = create_aggregation(3, 4096)
    for result in aggregation.results:
        result.model["weight"][:2048] = 0
    aggregation = Aggregation(aggregation.base_arrays, aggregation.results)
    [step] = aggregation.create_format().encoding.steps

    version = aggregation.aggregate(aggregation.create_format(steps=(step * step_factor,)))

    assert not version.model.get_values(0)[:2048].any()


def test_delta_steps_of_narrow_uploads_do_not_resolve_the_total_sample_count():
    base = {str(index): np.zeros(1025) for index in range(16)}
    trained = {name: np.full(1025, -(2 ** (int(name) / 16))) for name in base}

    def create_round(sample_count):
        return Aggregation(base, [TrainResult(trained, sample_count)] * 4, narrow_positions=[0])

    upload_format = create_round(1140).create_format()
    deltas = [create_round(count).aggregate(upload_format).delta for count in (1030, 1080, 1140)]

    assert len({decode(delta, Delta).grids for delta in deltas}) == 1


def test_repeated_decoding_gives_identical_delta():
    aggregation = create_aggregation(3, 4096)

    assert aggregation.aggregate().delta == aggregation.aggregate().delta


def test_denominator_of_mean_accuracy_is_not_total_sample_count():
    counts = [(17_001, 20_011), (250_007, 300_017), (80_021, 90_019)]
    results = [
        TrainResult({"weight": np.ones(4)}, sample_count, {"loss": correct_count / sample_count})
        for correct_count, sample_count in counts
    ]
    exact_mean = Fraction(*map(sum, zip(*counts, strict=True)))

    mean = Aggregation({"weight": np.zeros(4)}, results).aggregate().metrics["loss"]

    assert mean == pytest.approx(float(exact_mean))
    assert Fraction(mean).limit_denominator(10**6) != exact_mean


@pytest.mark.parametrize(("reporter_count", "expected"), [(1, {}), (2, {}), (3, {"loss": 0.5})])
def test_metric_of_fewer_than_three_sites_is_not_published(reporter_count, expected):
    results = [
        TrainResult({"weight": np.ones(2)}, 100, {"loss": 0.5} if index < reporter_count else {})
        for index in range(5)
    ]

    assert Aggregation({"weight": np.zeros(2)}, results).aggregate().metrics == expected


def test_metric_of_one_site_does_not_give_the_coordinator_its_count():
    results = [TrainResult({"weight": np.ones(2)}, 123_457, {"loss": 0.5})]
    results += [TrainResult({"weight": np.ones(2)}, 1000)] * 4
    aggregation = Aggregation({"weight": np.zeros(2)}, results)
    upload_format = aggregation.create_format()

    trailer = aggregation.remove_masks(
        upload_format, aggregation.sum_uploads(upload_format), range(5)
    )

    assert (123_457).to_bytes(10, "little") not in upload_format.trailer.to_bytes(trailer)


def test_metric_weight_hides_the_magnitude_and_the_divisors_of_the_count():
    with seed_urandom(0):
        weights = [compute_metric_weight(123_457, bytes([item]) * 16, 0) for item in range(200)]

    assert np.std([weight.bit_length() for weight in weights]) > 100
    assert sum(weight % 123_457 == 0 for weight in weights) <= 1


def test_noise_of_the_weights_keeps_seven_digits_of_a_mean_that_nearly_cancels():
    values = (1.0, -1.0, 3e-7)
    results = [TrainResult({"weight": np.ones(2)}, 1000, {"loss": item}) for item in values]

    assert Aggregation({"weight": np.zeros(2)}, results).aggregate().metrics == {"loss": 1e-7}


def test_size_sum_holds_nothing_but_the_bins_of_skewed_counts():
    def sum_sizes(counts):
        results = [TrainResult({"weight": np.ones(2)}, count) for count in counts]
        return Aggregation({"weight": np.zeros(2)}, results).size_sum

    first = sum_sizes([12_000_000, *[1500] * 9])

    assert np.array_equal(first, sum_sizes([*range(2000, 2009), 16_000_000]))
    assert not np.array_equal(first, sum_sizes([11_000_000, *[1500] * 9]))


def test_sums_hide_the_count_of_the_only_small_site():
    """Its count may change by 40% without any effect on the size sum or on the plan."""

    def create_round(count):
        results = [TrainResult({"weight": np.ones(2)}, item) for item in (count, *[10**8] * 4)]
        return Aggregation({"weight": np.zeros(2)}, results)

    first, second = create_round(1030), create_round(1440)

    assert np.array_equal(first.size_sum, second.size_sum)
    assert first.create_format().encoding == second.create_format().encoding


def test_many_tensors_do_not_sharpen_the_count_of_a_site_that_vanished_after_the_bound_sum():
    generator = np.random.default_rng(0)
    base = {f"tensor_{index}": np.zeros(1, np.float32) for index in range(100)}
    results = [
        TrainResult({name: np.float32([generator.lognormal(0, 0.1)]) for name in base}, 10_000)
        for _ in range(6)
    ]
    errors = []
    for seed in range(30):
        aggregation = Aggregation(base, results, survivors=range(5), seed=seed)
        bounds = aggregation.bounds
        weight = np.mean(bounds.tensor_bounds / aggregation.compute_magnitudes())
        estimate = weight / ((1 + bounds.max_factor) / 2) - 50_000
        errors.append(math.fabs(estimate / 10_000 - 1))

    assert np.median(errors) > 0.15


def test_float_tensor_of_one_site_does_not_give_the_coordinator_its_count():
    base, products = {"head": np.ones(2, np.float32)}, []
    for change in (0.0123, 0.0456, 0.0789):
        results = [TrainResult({"head": base["head"] + np.float32(change)}, 1237)]
        aggregation = Aggregation(base, results + [TrainResult(base, 1000)] * 4)
        totals = aggregation.compute_totals(aggregation.create_format())
        products.append(round(totals.magnitudes[0] * totals.sample_count * 2**23))

    assert math.gcd(*products) % 1237


@pytest.mark.xfail(strict=True, reason="SEC-25: the exact sum is a multiple of the count")
def test_integer_tensor_of_one_site_does_not_give_the_coordinator_its_count():
    base = {"counter": np.zeros(2, np.int64)}
    results = [TrainResult({"counter": np.array([2, 3])}, 1237), *[TrainResult(base, 1000)] * 4]
    aggregation = Aggregation(base, results)
    upload_format = aggregation.create_format()
    total = aggregation.sum_uploads(upload_format)

    aggregation.remove_masks(upload_format, total, range(5))

    assert np.gcd.reduce(total.words & (1 << upload_format.word_widths[0][0]) - 1) != 1237


def test_new_result_of_one_site_in_an_equal_set_does_not_give_its_count():
    base = {f"layer_{index}.weight": np.ones(2, np.float32) for index in range(4)}

    def create_result(change, sample_count):
        items = enumerate(base.items(), start=1)
        model = {name: values + np.float32(index * change) for index, (name, values) in items}
        return TrainResult(model, sample_count)

    def sum_magnitudes(change):
        results = [create_result(change, 1237), *[create_result(0.0123, 1000)] * 6]
        aggregation = Aggregation(base, results)
        totals = aggregation.compute_totals(aggregation.create_format())
        return np.rint(np.array(totals.magnitudes) * totals.sample_count * 2**23).astype(np.int64)

    assert np.gcd.reduce(sum_magnitudes(0.0456) - sum_magnitudes(0.0078)) % 1237
