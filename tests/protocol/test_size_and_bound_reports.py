"""The size report and the bound report, summed in the field of the packed shares."""

import math
from fractions import Fraction
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ProtocolError
from secagg.protocol.sharing.field import FIELD_PRIME
from secagg.protocol.vector.bound_report import (
    create_bound_report,
    decode_bounds,
    get_bound_report_length,
)
from secagg.protocol.vector.outliers import Size
from secagg.protocol.vector.size_report import (
    SizeSummary,
    create_size_report,
    get_size_report_length,
    summarize_sizes,
)
from secagg.protocol.wire import decode, encode
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.membership_fixtures import create_model, seed_urandom

DTYPES = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16, np.int64, np.int8]
SAMPLE_SIZES = [3, 4, 7, 8, 600, 1023, 1024, 2**16 - 1]
seeded = settings(derandomize=True, deadline=None, max_examples=60)


def create_policy(sample_size):
    return SimpleNamespace(
        sample_size=sample_size,
        admitted_sample_count=None,
        admitted_update_norm=None,
        min_changed_sites=3,
    )


def draw_value(dtype, generator):
    if np.dtype(dtype).kind == "i":
        return generator.integers(np.iinfo(dtype).min, np.iinfo(dtype).max) >> generator.integers(8)
    limits = ml_dtypes.finfo(dtype)
    exponent = generator.uniform(limits.minexp - limits.nmant - 1, min(limits.maxexp - 1, 940))
    return generator.choice([-1, 0, 1, 1]) * 2.0**exponent


@seeded
@given(st.sampled_from(DTYPES), st.integers(3, 9), st.integers(0, 2**32))
def test_bounds_exceed_the_exact_sums_by_at_most_the_private_factor(dtype, site_count, seed):
    generator = np.random.default_rng(seed)
    base = {name: np.zeros(1, dtype) for name in "abc"}
    results = [
        TrainResult(
            {name: np.array([draw_value(dtype, generator)]).astype(dtype) for name in base},
            round(2 ** generator.uniform(0, 48)),
        )
        for _ in range(site_count)
    ]
    aggregation = Aggregation(base, results, seed=seed)
    aggregation.bound_set = range(site_count)

    bounds = aggregation.bounds

    count = sum(item.sample_count for item in results)
    assert count <= bounds.sample_count <= count * bounds.max_factor
    for index, name in enumerate(base):
        values = [Fraction(float(item.model[name][0])) for item in results]
        exact = sum(abs(x) * item.sample_count for x, item in zip(values, results, strict=True))
        upper_bound = exact * Fraction(bounds.max_factor) + Fraction(math.ulp(0.0)) * (exact > 0)
        assert exact <= bounds.tensor_bounds[index] <= upper_bound
        assert bounds.nonnegative_flags[index] == (min(values) >= 0)
        assert bounds.changed_flags[index] == any(values)


@pytest.mark.parametrize("sample_size", SAMPLE_SIZES)
@pytest.mark.parametrize("dtype", DTYPES[1:])
def test_largest_reports_of_a_whole_sample_do_not_wrap_in_the_field(sample_size, dtype):
    limits = np.iinfo(dtype) if np.dtype(dtype).kind == "i" else ml_dtypes.finfo(dtype)
    base = create_model({"weight": np.array([limits.min], dtype)})
    update = TrainedUpdate(base, TrainResult({"weight": np.array([limits.max], dtype)}, 2**48))
    with seed_urandom(0):
        size_report = create_size_report(base, update, sample_size)
        bound_report = create_bound_report(base, update, sample_size)

    size_sum, bound_sum = (item * sample_size % FIELD_PRIME for item in (size_report, bound_report))
    sizes = summarize_sizes(size_sum, sample_size, create_policy(sample_size))
    bounds = decode_bounds(bound_sum, base, sample_size)

    assert len(size_report) == get_size_report_length(sample_size)
    assert len(bound_report) == get_bound_report_length(base, sample_size)
    assert sizes.count_histogram == ((96, sample_size),)
    ratio = bounds.tensor_bounds[0] / (sample_size * 2**48 * update.magnitudes[0])
    assert 1 <= ratio <= bounds.max_factor


def test_flags_of_the_bound_sum_do_not_count_the_sites():
    base = create_model({"weight": np.zeros(1)})
    update = TrainedUpdate(base, TrainResult({"weight": -np.ones(1)}, 1))

    with seed_urandom(0):
        flags = np.array([create_bound_report(base, update, 3)[-2:] for _ in range(200)])

    assert flags.min() > 0
    assert np.abs(flags.mean(axis=0) / FIELD_PRIME - 0.5).max() < 0.1


def test_summary_survives_serialization():
    results = [TrainResult({"weight": np.full(2, 10.0**index)}, 7) for index in range(6)]
    sizes = Aggregation({"weight": np.zeros(2)}, results).sizes

    assert decode(encode(sizes), SizeSummary) == sizes
    assert set(sizes.limits) == set(Size) - {Size.UPDATE_NORM}


def test_sum_of_another_number_of_size_reports_is_refused():
    aggregation = Aggregation({"weight": np.zeros(2)}, [TrainResult({"weight": np.ones(2)}, 7)] * 4)

    with pytest.raises(ProtocolError, match="holds 4 sites, expected reporter_count=3"):
        summarize_sizes(aggregation.size_sum, 3, aggregation.policy)


@seeded
@given(st.sampled_from(SAMPLE_SIZES), st.integers(-1, 1), st.booleans(), st.integers(0, 2**32))
def test_arbitrary_sums_are_decoded_or_refused(sample_size, length_change, is_zero, seed):
    base, generator = create_model({"weight": np.zeros(2)}), np.random.default_rng(seed)

    def draw_elements(length):
        return generator.integers(1 if is_zero else FIELD_PRIME, size=length + length_change)

    with pytest.raises(ProtocolError):
        total = draw_elements(get_size_report_length(sample_size))
        summarize_sizes(total, sample_size, create_policy(sample_size))
    total = draw_elements(get_bound_report_length(base, sample_size))
    if length_change or is_zero:
        with pytest.raises(ProtocolError):
            decode_bounds(total, base, sample_size)
    else:
        assert math.isfinite(decode_bounds(total, base, sample_size).tensor_bounds[0])
