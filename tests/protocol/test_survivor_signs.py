"""The survivors' signs decide a tensor's accuracy, although the plan precedes the dropouts."""

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import Phase
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import seed_urandom
from tests.protocol.test_attempts import create_cluster, list_reasons


@pytest.mark.parametrize(
    ("value_count", "first_reasons"),
    [(100, [None]), (40_000, [AbortReason.MISSED_FLOOR, None])],
    ids=["small", "large"],
)
def test_negative_value_of_a_dropout_leaves_the_relative_accuracy(value_count, first_reasons):
    def train(index, version, base_values):
        values = np.logspace(-10, 0, value_count, dtype=np.float32) * (1 + version)
        values[0] *= -1 if index == 0 else 1
        return TrainResult({"weight": values}, 100)

    with seed_urandom(0):
        cluster = create_cluster(6, 4, value_count=value_count)
        cluster.train, cluster.vanishes_at = train, {0: Phase.UPLOAD}
        for version, expected_reasons in enumerate([first_reasons, [None], [None]]):
            assert list_reasons(cluster.run_round()) == expected_reasons
            expected_values = train(1, version, None).model["weight"]
            np.testing.assert_allclose(cluster.view.base_model.get_values(0), expected_values, 0.01)
