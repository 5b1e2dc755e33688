"""The server learning rate and momentum, and the average that a reader derives from them."""

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import SecaggError
from secagg.protocol.manifest import ServerStep
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.server_step import derive_average
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, compute_ulps, create_gaussian_results
from tests.protocol.membership_fixtures import create_model


def create_aggregation(base, previous, results, rate=2.0, momentum=0.4, **options):
    changes = {"server_learning_rate": rate, "server_momentum": momentum}
    return Aggregation(
        base,
        results,
        policy_changes=changes | options.pop("policy_changes", {}),
        previous=previous and create_model(previous),
        **options,
    )


def compute_average(results, name):
    values = [np.asarray(item.model[name], np.float64) for item in results]
    return np.average(values, axis=0, weights=[item.sample_count for item in results])


def assert_average_is_derivable(aggregation, version, tolerance):
    assert bytes(apply_delta(aggregation.base, version.delta).data) == bytes(version.model.data)
    aggregation.assert_invariants(version)
    step = version.server_step
    derived = derive_average(step, version.model, aggregation.base, aggregation.previous)
    results = [aggregation.results[position] for position in aggregation.survivors]
    for index, tensor in enumerate(aggregation.base.tensors):
        errors = np.abs(derived[tensor.name] - compute_average(results, tensor.name))
        ulps = np.maximum(
            *(compute_ulps(item.get_values(index)) for item in (version.model, aggregation.base))
        )
        floor = tolerance * aggregation.compute_magnitudes()[index]
        assert np.all(errors <= floor + 2 * ulps / min(1, step.learning_rate))
        assert np.all(errors <= version.error_bounds.overall)


@settings(max_examples=40, deadline=None)
@given(
    st.sampled_from([np.float32, np.float64, np.float16, ml_dtypes.bfloat16]),
    st.sampled_from([0.05, 0.7, 1.0, 2.0, 10.0]),
    st.sampled_from([0.1, 0.5, 0.99]),
    st.sampled_from([None, 1e-2]),
    st.booleans(),
    st.integers(0, 2**16),
)
def test_derived_average_meets_the_floor(dtype, rate, momentum, tolerance, is_slow, seed):
    generator = np.random.default_rng(seed)
    values = generator.normal(size=20_000)
    base = {"w": values.astype(dtype)}
    previous = {"w": (values + 0.02 * generator.normal(size=len(values))).astype(dtype)}
    results = create_gaussian_results(base, 6, 0.05, seed + 1)
    for result in results:
        result.model["w"][:1000] = base["w"][:1000]
    aggregation = create_aggregation(
        base,
        previous,
        results,
        rate,
        momentum,
        narrow_positions=[0] * is_slow,
        has_slow_downloads=is_slow,
        policy_changes={"tolerance": tolerance},
    )

    version = aggregation.aggregate()

    assert_average_is_derivable(aggregation, version, tolerance or (1e-4 if is_slow else 1e-5))


def test_version_follows_the_formula():
    base = {"w": np.array([-1.0, 2.0, 3.0, 4.0], np.float32)}
    previous = {"w": np.array([-2.0, 2.5, 1.0, 4.0], np.float32)}
    results = [TrainResult({"w": np.array([-0.5, 2.5, 3.0, 3.0], np.float32)}, 10)] * 4

    version = create_aggregation(base, previous, results).aggregate()

    # No site changed the third value, so it gets no momentum.
    np.testing.assert_allclose(version.model.get_values(0), [0.4, 2.8, 3.0, 2.0], atol=1e-5)
    assert (version.server_step.learning_rate, version.server_step.momentum) == (2.0, 0.4)


@pytest.mark.parametrize("dtype", [np.float32, ml_dtypes.bfloat16])
def test_terms_that_cancel_leave_the_average_derivable(dtype):
    base = {"w": np.array([-8.0, 0.0, 4.0], dtype)}
    previous = {"w": np.array([-6.0, 2.0, 6.0], dtype)}
    results = [TrainResult({"w": np.array([-7.0, 1.0, 5.0], dtype)}, 10)] * 4
    aggregation = create_aggregation(base, previous, results, 1.0, 0.5)

    version = aggregation.aggregate()

    assert np.all(version.model.get_values(0) != base["w"])
    assert_average_is_derivable(aggregation, version, 1e-5)


@pytest.mark.parametrize(
    ("previous_value", "value", "rate"), [(None, 36_000.0, 10.0), (-60_000.0, 31_000.0, 1.0)]
)
def test_tensor_whose_step_could_exceed_the_dtype_is_the_plain_average(previous_value, value, rate):
    base = {"w": np.array([-1.0, 30_000.0], np.float16)}
    previous = previous_value and {"w": np.array([-1.0, previous_value], np.float16)}
    results = [TrainResult({"w": np.array([-1.0, value], np.float16)}, 10)] * 4
    aggregation = create_aggregation(base, previous, results, rate)

    version = aggregation.aggregate()

    np.testing.assert_array_equal(version.model.get_values(0), results[0].model["w"])
    assert_average_is_derivable(aggregation, version, 1e-5)


def test_average_of_a_saturated_version_of_an_earlier_release_is_refused():
    base, model = (
        create_model({"w": np.array([-1.0, value], np.float16)}) for value in (30_000, 65_504)
    )
    step = ServerStep(learning_rate=10.0, momentum=0.0, tensors=b"\x01")

    with pytest.raises(SecaggError, match="'w' to the limit of its dtype"):
        derive_average(step, model, base, None)


def test_unchanged_value_at_the_limit_of_the_dtype_leaves_the_average_derivable():
    base = {"w": np.array([-65_504.0, 2.0], np.float16)}
    results = [TrainResult({"w": np.array([-65_504.0, 3.0], np.float16)}, 10)] * 4
    aggregation = create_aggregation(base, None, results)

    version = aggregation.aggregate()

    average = derive_average(version.server_step, version.model, aggregation.base, None)
    np.testing.assert_allclose(average["w"], [-65_504.0, 3.0], atol=1e-2)
    assert version.model.get_values(0)[1] == pytest.approx(4.0, abs=1e-2)


def test_step_without_a_previous_version_has_no_momentum():
    base = {"w": np.array([-1.0, 2.0], np.float32)}
    results = [TrainResult({"w": np.array([-2.0, 2.5], np.float32)}, 10)] * 4

    version = create_aggregation(base, None, results).aggregate()

    np.testing.assert_allclose(version.model.get_values(0), [-3.0, 3.0], atol=1e-5)
    assert version.server_step.momentum == 0


def test_variances_and_integers_stay_plain_averages_despite_one_negative_value():
    base = {"count": np.array([-5, 5]), "variance": np.array([0.2, 1.0], np.float32)}
    previous = {"count": np.array([-1, 1]), "variance": np.array([1.0, 1.0], np.float32)}
    trained = {"count": np.array([-9, 9]), "variance": np.array([0.1, 1.0], np.float32)}
    buggy = trained | {"variance": np.array([-0.02, 1.0], np.float32)}
    results = [TrainResult(trained, 10)] * 5 + [TrainResult(buggy, 10)]
    aggregation = create_aggregation(base, previous, results)

    version = aggregation.aggregate()

    assert version.server_step.tensors == b"\0"
    aggregation.assert_accurate(version, 1e-5)


def test_default_policy_publishes_no_step():
    base = {"w": np.array([-1.0, 2.0], np.float32)}

    version = Aggregation(base, create_gaussian_results(base, 4, 0.1, 0)).aggregate()

    assert version.server_step is None
