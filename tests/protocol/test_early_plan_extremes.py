"""Early plans for every kind of dtype, while the updates and counts jump over their whole range.

A forecast that does not fit may cost one attempt, but never accuracy, and never a second attempt.
"""

import random
from unittest import mock

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import Phase
from secagg.site.training import TrainResult
from tests.protocol import membership_fixtures
from tests.protocol.memory_cluster import MemoryCluster

SITE_COUNT, MIN_SURVIVORS, VALUE_COUNT = 7, 4, 4
EXPONENT_RANGES = {
    "float64": (-1074, 940),
    "float32": (-149, 110),
    "float16": (-24, 8),
    "int64": (0, 50),
    "int32": (0, 22),
}
"""The binary exponents of the changes whose sum over all rounds fits each dtype."""
EXPONENT_STEPS = [0, 0, 0, 1, -1, 2, -2, 3, -3, 8, -8, 2000, -2000]
MAX_COUNT_EXPONENT = 44


class ExtendedPrecisionCluster(MemoryCluster):
    """Its check of the mean also holds for integers, and for the extremes of float64."""

    def _assert_mean(self, run, survivors, actual):
        results = [self._results[index] for index in survivors]
        values = np.array([result.model["weight"] for result in results], np.longdouble)
        counts = np.array([result.sample_count for result in results], np.longdouble)
        changes = np.abs(values - run.base_model.get_values(0))
        magnitude = np.average(changes.max(axis=1), weights=counts)
        errors = np.abs(actual - np.average(values, axis=0, weights=counts))
        is_integer = np.issubdtype(actual.dtype, np.integer)
        storage_error = 0.501 if is_integer else np.spacing(np.abs(actual))
        assert (errors <= 1e-5 * magnitude + storage_error).all()


def create_cluster(dtype, seed):
    model = membership_fixtures.create_model({"weight": np.zeros(VALUE_COUNT, dtype)})
    with mock.patch.object(membership_fixtures, "create_model", return_value=model):
        membership = membership_fixtures.Membership(SITE_COUNT, MIN_SURVIVORS, min_changed_sites=1)
    cluster = ExtendedPrecisionCluster(membership, seed=seed)
    cluster.training_seconds, cluster.forces_early_plan = {0: 40}, True
    return cluster


def create_trainer(change_scale, count_scale):
    def train(index, version, base_values):
        generator = np.random.default_rng([index, version])
        change = change_scale * generator.uniform(1, 4, VALUE_COUNT)
        sample_count = int(count_scale * generator.uniform(1, 3))
        return TrainResult({"weight": base_values + change.astype(base_values.dtype)}, sample_count)

    return train


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("dtype", EXPONENT_RANGES)
def test_each_round_meets_the_floor_within_two_attempts(dtype, seed):
    generator = random.Random(f"{dtype} {seed}")
    min_exponent, max_exponent = EXPONENT_RANGES[dtype]
    exponent = (min_exponent, 0, max_exponent)[seed % 3]
    count_exponent, sign = generator.choice([0, 10, 40]), 1
    with membership_fixtures.seed_urandom(seed):
        cluster = create_cluster(dtype, seed)
        for _ in range(6):
            cluster.train = create_trainer(sign * 2.0**exponent, 2**count_exponent)

            reasons = [record.abort_reason for record in cluster.run_round()]

            assert reasons in ([None], [AbortReason.EARLY_PLAN_MISMATCH, None])
            exponent += generator.choice(EXPONENT_STEPS)
            exponent = min(max(exponent, min_exponent), max_exponent)
            count_exponent += generator.choice([0, 0, 0, 1, -1, 3, -3])
            count_exponent = min(max(count_exponent, 0), MAX_COUNT_EXPONENT)
            sign *= generator.choice([1, 1, 1, -1])
            phase = generator.choice([None, None, Phase.REPORT, Phase.SIZE_CONFIRM])
            cluster.vanishes_at = {generator.randrange(1, SITE_COUNT): phase} if phase else {}

    assert any(record.has_early_plan for record in cluster.records)
