"""The survivors' signs decide a tensor's accuracy, although the plan precedes the dropouts."""

import numpy as np
import pytest

from secagg.protocol.rounds.state import Phase
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import seed_urandom
from tests.protocol.test_attempts import create_cluster, list_reasons

SMALL_VALUE_COUNT, LARGE_VALUE_COUNT = 100, 40_000


def create_values(value_count, version):
    return np.logspace(-10, 0, value_count, dtype=np.float32) * (1 + version)


def create_cluster_with_negative_dropout(value_count):
    def train(index, version, base_values):
        values = create_values(value_count, version)
        values[0] *= -1 if index == 0 else 1
        return TrainResult({"weight": values}, 100)

    cluster = create_cluster(6, 4, value_count=value_count)
    cluster.train, cluster.vanishes_at = train, {0: Phase.UPLOAD}
    return cluster


@pytest.mark.parametrize(
    "value_count",
    [
        pytest.param(SMALL_VALUE_COUNT, id="small"),
        pytest.param(
            LARGE_VALUE_COUNT,
            id="large",
            marks=pytest.mark.xfail(
                strict=True, reason="WRONG-67: no earlier round shows that it is nonnegative"
            ),
        ),
    ],
)
def test_negative_value_of_a_dropout_leaves_the_relative_accuracy(value_count):
    with seed_urandom(0):
        cluster = create_cluster_with_negative_dropout(value_count)
        for version in range(3):
            assert list_reasons(cluster.run_round()) == [None]
            expected_values = create_values(value_count, version)
            np.testing.assert_allclose(cluster.view.base_model.get_values(0), expected_values, 0.01)


def test_large_tensor_that_has_been_nonnegative_keeps_the_relative_accuracy():
    with seed_urandom(0):
        cluster = create_cluster_with_negative_dropout(LARGE_VALUE_COUNT)
        train = cluster.train
        cluster.train = lambda index, version, base_values: train(
            index if version else 1, version, base_values
        )
        for version in range(3):
            assert list_reasons(cluster.run_round()) == [None]
            expected_values = create_values(LARGE_VALUE_COUNT, version)
            np.testing.assert_allclose(cluster.view.base_model.get_values(0), expected_values, 0.01)


def test_negative_value_of_a_dropout_causes_no_abort_in_a_large_tensors_first_round():
    with seed_urandom(0):
        cluster = create_cluster_with_negative_dropout(LARGE_VALUE_COUNT)
        assert list_reasons(cluster.run_round()) == [None]

    values = cluster.view.base_model.get_values(0)
    expected_values = create_values(LARGE_VALUE_COUNT, 0)
    np.testing.assert_allclose(values, expected_values, rtol=0, atol=1e-5)
    assert values.min() >= 0


@pytest.mark.xfail(strict=True, reason="WRONG-67: the plan precedes the signs")
@pytest.mark.parametrize("first_version", [0, 1])
def test_negative_dropout_leaves_the_relative_accuracy_under_an_early_plan(
    monkeypatch, first_version
):
    """Before `first_version`, all sites return a negative value. No wider margin fits."""
    monkeypatch.setattr("secagg.protocol.rounds.plans.MARGIN_EXTENSIONS", ())

    def train(index, version, base_values):
        values = create_values(LARGE_VALUE_COUNT, version)
        if index == 0 or version < first_version:
            values[0] = -1
        return TrainResult({"weight": values}, 100)

    with seed_urandom(0):
        cluster = create_cluster_with_negative_dropout(LARGE_VALUE_COUNT)
        cluster.train = train
        cluster.run_round()
        cluster.training_seconds, cluster.forces_early_plan = {0: 500}, True
        cluster.vanishes_at = {0: Phase.SIZE_CONFIRM}
        [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (True, 5)
    expected_values = create_values(LARGE_VALUE_COUNT, 1)
    np.testing.assert_allclose(cluster.view.base_model.get_values(0), expected_values, 0.01)
