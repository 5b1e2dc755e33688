"""The forecast of a bound sum, and the checks of an early plan and of early limits."""

import functools
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.forecast import (
    DEFAULT_MARGINS,
    Margins,
    create_forecast,
    find_plan_error,
)
from secagg.protocol.vector.outliers import Size, measure_sizes
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.size_report import find_disputed_size
from secagg.protocol.wire import encode
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation

SITE_COUNT, VALUE_COUNT = 6, 70_000
NARROW_POSITIONS = (0, 1)


@functools.cache
def create_round(trunk_scale=1.0, head_scale=1.0, head_sign=-1.0):
    """All sites change each value alike, so the sum reaches its bound."""
    changes = np.linspace(0, 1, VALUE_COUNT, dtype=np.float32)
    base = {"head": np.zeros(VALUE_COUNT, np.float32), "trunk": np.zeros(VALUE_COUNT, np.float32)}
    model = {"head": head_sign * head_scale * changes, "trunk": -trunk_scale * changes}
    return Aggregation(base, [TrainResult(model, 100 + index) for index in range(SITE_COUNT)])


def forecast_rounds(*rounds):
    forecast = None
    for version, item in enumerate(rounds):
        forecast = create_forecast(
            forecast, item.sizes, item.bounds, item.policy, base_version=version, is_reliable=True
        )
    return forecast


def create_early_format(forecast, current, narrow_positions=(), margins=DEFAULT_MARGINS):
    encoding = plan_encoding(
        current.base,
        forecast.sizes,
        forecast.predict_bounds(current.base, margins),
        current.policy,
        site_count=SITE_COUNT,
        narrow_positions=narrow_positions,
        metric_names=("loss",),
    )
    return UploadFormat(current.membership.create_context(), encode(encoding), current.base)


def find_error(upload_format, current):
    return find_plan_error(
        upload_format, current.base, current.bounds, current.policy, current.bound_set
    )


@pytest.mark.parametrize(
    ("previous_options", "options", "expected_error"),
    [
        pytest.param({}, {"trunk_scale": 4.0, "head_scale": 0.4}, None, id="within_the_margins"),
        pytest.param({}, {"head_scale": 8.0}, "'head' have grown", id="growth"),
        pytest.param({}, {"trunk_scale": 1e-3}, "'trunk' have become too small", id="decline"),
        pytest.param({"head_scale": 0.0}, {}, "omits tensor 'head'", id="first_change"),
        pytest.param({}, {"head_scale": 0.0}, None, id="no_change"),
        pytest.param({}, {"head_sign": 1.0}, "'head' has become nonnegative", id="nonnegative"),
        pytest.param({"head_sign": 1.0}, {}, None, id="negative"),
    ],
)
@pytest.mark.parametrize("narrow_positions", [(), NARROW_POSITIONS], ids=["full", "narrow"])
def test_early_plan_is_checked_against_the_bound_sum(
    previous_options, options, expected_error, narrow_positions
):
    forecast, current = forecast_rounds(create_round(**previous_options)), create_round(**options)

    error = find_error(create_early_format(forecast, current, narrow_positions), current)

    assert error is None if expected_error is None else expected_error in error


@pytest.mark.parametrize(
    ("previous_options", "options", "margins"),
    [
        pytest.param({"head_scale": 0.0}, {}, Margins(covers_new_tensors=True), id="first_change"),
        pytest.param({}, {"head_sign": 1.0}, Margins(covers_sign_changes=True), id="nonnegative"),
        pytest.param({}, {"head_scale": 200.0}, Margins(growth_bits=6), id="growth"),
        pytest.param({}, {"head_scale": 0.008}, Margins(decline_bits=4), id="decline"),
    ],
)
@pytest.mark.parametrize("narrow_positions", [(), NARROW_POSITIONS], ids=["full", "narrow"])
def test_wider_margins_accept_what_the_default_ones_reject(
    previous_options, options, margins, narrow_positions
):
    forecast, current = forecast_rounds(create_round(**previous_options)), create_round(**options)

    assert find_error(create_early_format(forecast, current, narrow_positions), current)
    assert not find_error(
        create_early_format(forecast, current, narrow_positions, margins), current
    )


def create_small_round(name, base_value, change):
    """The round changes `trunk`, and the small tensor `name` unless `change` is 0."""
    dtype = np.int64 if name == "counter" else np.float32
    base = {name: np.full(1, base_value, dtype), "trunk": np.zeros(VALUE_COUNT, np.float32)}
    model = {name: base[name] + change, "trunk": base["trunk"] - 0.001}
    return Aggregation(base, [TrainResult(model, 100 + index) for index in range(SITE_COUNT)])


@pytest.mark.parametrize(
    ("name", "previous_values", "values"),
    [
        pytest.param("bias", (-0.003, 0.002), (-0.001, 0.002), id="crosses_zero"),
        pytest.param("bias", (-1.0, 0.0), (-1.0, 1e-5), id="first_change"),
        pytest.param("bias", (0.0, 0.0), (0.0, 1e-3), id="first_change_is_nonnegative"),
        pytest.param("counter", (0, 0), (0, 1), id="first_count"),
        pytest.param("counter", (0, 0), (0, 1000), id="first_large_count"),
    ],
)
def test_default_margins_cover_small_tensors(name, previous_values, values):
    forecast = forecast_rounds(create_small_round(name, *previous_values))
    current = create_small_round(name, *values)

    assert find_error(create_early_format(forecast, current), current) is None


def test_tensor_that_one_round_left_unchanged_stays_in_the_plan():
    forecast = forecast_rounds(create_round(), create_round(head_scale=0.0))

    assert find_error(create_early_format(forecast, create_round()), create_round()) is None


def test_headroom_follows_the_recent_variation_up_to_six_bits():
    steady, jump = [create_round()] * 12, create_round(trunk_scale=1e-3)

    assert forecast_rounds(*steady).headroom_bits < 2.1
    assert forecast_rounds(*steady, jump).headroom_bits == 6


@settings(max_examples=100, derandomize=True, deadline=None)
@given(
    st.sampled_from([Size.SAMPLE_COUNT, Size.FLOAT_NORM]),
    *[st.floats(-3, 3).map(math.exp) | st.just(math.inf)] * 2,
)
def test_limits_without_a_disputed_size_select_the_same_sites(size, first_ratio, second_ratio):
    current = create_round()
    values = [measure_sizes(current.base.tensors, item)[size] for item in current.updates]
    first, second = first_ratio * values[2], second_ratio * values[2]

    disputed_size = find_disputed_size(
        current.size_sum, SITE_COUNT, current.policy, {size: first}, {size: second}
    )

    if any((value > first) != (value > second) for value in values):
        assert disputed_size is size
    elif first == second or min(first, second) > 4 * max(values):
        assert disputed_size is None
