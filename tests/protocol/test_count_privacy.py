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
from secagg.protocol.vector.outliers import TypicalSizes, derive_typical_sizes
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
    scales = aggregation.compute_scales()
    [step] = aggregation.create_format(scales).encoding.steps

    version = aggregation.aggregate(scales)

    [[delta_step]] = decode(version.delta, Delta).grids
    divisor = scales.sample_count * delta_step / step
    first, second = version.model.get_values(0).astype(np.float64).reshape(2, -1) / delta_step
    # A dither that repeats in each block would cancel in the difference.
    for integers in (first, second, first - second):
        amplitude = abs(np.exp(2j * np.pi * divisor * integers).mean())
        assert amplitude < 5 / np.sqrt(BLOCK_VALUES)


@pytest.mark.parametrize("previous_factor", [2 ** (index / 8) for index in range(8)])
def test_dither_preserves_values_that_no_site_changed(previous_factor):
    aggregation = create_aggregation(3, 4096)
    for result in aggregation.results:
        result.model["weight"][:2048] = 0
    aggregation = Aggregation(aggregation.base_arrays, aggregation.results)

    version = aggregation.aggregate(aggregation.compute_scales(previous_factor))

    assert not version.model.get_values(0)[:2048].any()


def test_delta_steps_of_narrow_uploads_do_not_resolve_the_total_sample_count():
    base = {str(index): np.zeros(4) for index in range(16)}
    trained = {name: np.full(4, 2 ** (int(name) / 16)) for name in base}

    def create_round(sample_count):
        results = [TrainResult(trained, sample_count)] * 4
        return Aggregation(base, results, dropped_bits=bytes([3, 0, 0, 0]))

    scales = create_round(1024).compute_scales()
    deltas = [create_round(count).aggregate(scales).delta for count in (1030, 1080, 1140)]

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
    upload_format = aggregation.create_format(aggregation.compute_scales())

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


@pytest.mark.parametrize(
    "sample_count",
    [
        200_000,
        pytest.param(
            12_000_000,
            marks=pytest.mark.xfail(
                strict=True, reason="SEC-46: a run after extreme skew has them"
            ),
        ),
    ],
)
def test_only_a_calibration_sums_the_powers_of_healthy_counts(sample_count):
    base = {"weight": np.zeros(2), "counter": np.zeros(1, np.int64)}
    results = [TrainResult({"weight": np.ones(2), "counter": np.array([5])}, 2000)] * 9
    counter = np.array([sample_count // 400])
    results.append(TrainResult({"weight": np.ones(2), "counter": counter}, sample_count))
    aggregation = Aggregation(base, results, narrow_positions=[])
    calibration = aggregation.compute_totals(aggregation.create_calibration_format())
    aggregation.typical_sizes = derive_typical_sizes(
        TypicalSizes(), calibration.sizes, aggregation.base, survivor_indexes=(), outlier_indexes=()
    )

    main = aggregation.compute_totals(aggregation.create_format(aggregation.compute_scales()))

    assert all(total.power_sums for total in calibration.sizes)
    expected = [
        False,
        True,
        False,
        True,
        *(not item.is_integer for item in aggregation.base.tensors),
    ]
    assert [bool(total.power_sums) for total in main.sizes] == expected


@pytest.mark.xfail(strict=True, reason="SEC-25: the exact magnitude is a multiple of the count")
def test_float_tensor_of_one_site_does_not_give_the_coordinator_its_count():
    base, products = {"head": np.ones(2, np.float32)}, []
    for change in (0.0123, 0.0456, 0.0789):
        results = [TrainResult({"head": base["head"] + np.float32(change)}, 1237)]
        aggregation = Aggregation(base, results + [TrainResult(base, 1000)] * 4)
        totals = aggregation.compute_totals(aggregation.create_format(aggregation.compute_scales()))
        products.append(round(totals.magnitudes[0] * totals.sample_count * 2**23))

    assert math.gcd(*products) % 1237


@pytest.mark.xfail(strict=True, reason="SEC-25: the exact sum is a multiple of the count")
def test_integer_tensor_of_one_site_does_not_give_the_coordinator_its_count():
    base = {"counter": np.zeros(2, np.int64)}
    results = [TrainResult({"counter": np.array([2, 3])}, 1237), *[TrainResult(base, 1000)] * 4]
    aggregation = Aggregation(base, results)
    upload_format = aggregation.create_format(aggregation.compute_scales())
    total = aggregation.sum_uploads(upload_format)

    aggregation.remove_masks(upload_format, total, range(5))

    assert np.gcd.reduce(total.words) != 1237


@pytest.mark.xfail(strict=True, reason="SEC-46: the sum of the roots has one term")
def test_calibration_hides_the_count_of_the_only_site_within_the_limit():
    results = [TrainResult({"weight": np.ones(2)}, count) for count in (1237, *[10**8] * 4)]
    aggregation = Aggregation(
        {"weight": np.zeros(2)}, results, typical_sizes=TypicalSizes(limits=(1e7,))
    )

    total = aggregation.compute_totals(aggregation.create_calibration_format()).sizes[0]

    assert total.get_untrimmed_limit(1.0, is_included=False) != pytest.approx(1237, rel=0.3)


@pytest.mark.xfail(strict=True, reason="SEC-54: the magnitudes differ by multiples of the count")
def test_new_result_of_one_site_in_an_equal_set_does_not_give_its_count():
    base = {f"layer_{index}.weight": np.ones(2, np.float32) for index in range(4)}

    def create_result(change, sample_count):
        items = enumerate(base.items(), start=1)
        model = {name: values + np.float32(index * change) for index, (name, values) in items}
        return TrainResult(model, sample_count)

    def sum_magnitudes(change):
        results = [create_result(change, 1237), *[create_result(0.0123, 1000)] * 6]
        aggregation = Aggregation(base, results)
        totals = aggregation.compute_totals(aggregation.create_format(aggregation.compute_scales()))
        return np.rint(np.array(totals.magnitudes) * totals.sample_count * 2**23).astype(np.int64)

    assert np.gcd.reduce(sum_magnitudes(0.0456) - sum_magnitudes(0.0078)) % 1237
