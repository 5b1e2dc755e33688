"""Healthy workloads that a stricter outlier rule or a wider plan must not harm.

Each one is a counterexample to an attempt in journal/outlier-medians.md.
"""

import numpy as np
import pytest

from secagg.protocol.rounds.state import Phase
from secagg.protocol.vector.size_report import find_disputed_size
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.attempts import Federation
from tests.protocol.membership_fixtures import seed_urandom
from tests.protocol.test_attempts import create_cluster, list_reasons
from tests.protocol.test_early_plan import run_until
from tests.protocol.test_outliers import add_changes, publish_changes


@pytest.fixture(autouse=True)
def seed_secrets():
    with seed_urandom(0):
        yield


def create_norm_trainer(norms):
    def train(index, version, base_values):
        change = np.float32(norms[index] / len(base_values) ** 0.5)
        return TrainResult({"weight": base_values - change}, 1000)

    return train


def test_common_jump_of_three_unequal_sites_costs_no_attempt():
    cluster = create_cluster(3, 3)
    for rate in (1, 1, 100, 100):
        cluster.train = create_norm_trainer([rate * norm for norm in (1e-4, 0.014, 0.7)])

        assert list_reasons(cluster.run_round()) == [None]


def test_one_absence_excludes_no_site_from_later_versions():
    cluster = create_cluster(9, 6)
    cluster.train = create_norm_trainer([0.001, 0.0015, 0.002, 0.003, 0.03, 0.1, 0.5, 2, 20])
    assert cluster.run_round()[-1].survivor_count == 9
    cluster.vanishes_at = {6: Phase.REPORT}
    assert cluster.run_round()[-1].survivor_count < 9
    cluster.vanishes_at = {}

    assert [cluster.run_round()[-1].survivor_count for _ in range(3)] == [9] * 3


def test_only_site_with_data_in_one_column_of_a_statistic_is_counted():
    model = {"weight": np.ones(2500), "revenue_var": np.full(32, 1e6), "ratio_var": np.ones(32)}
    common = {"weight": 3e-3, "revenue_var": 1e5, "ratio_var": np.append(np.full(31, 0.05), 0)}
    rows = [common | {"ratio_var": np.append(np.full(31, 0.05), 300**2)}] + [common] * 5
    federation = Federation(model, 6)

    assert publish_changes(federation, rows.__getitem__) == []


def test_direction_of_a_scalar_bias_does_not_invalidate_the_limits_of_an_early_plan():
    """A disputed size aborts the attempt, which loses the uploads of sites that have left."""
    model = {"weight": np.ones(2500), "running_var": np.ones(8), "bias": np.full(1, 0.5)}
    growing = {"weight": 1e-3, "running_var": 0.01, "bias": 1e-3}
    shrinking = growing | {"bias": -1e-3}
    previous, current = (
        Aggregation(model, [add_changes(rows.__getitem__, model, index) for index in range(10)])
        for rows in ([growing] * 10, [shrinking | {"running_var": 1e9}] + [shrinking] * 9)
    )

    disputed_size = find_disputed_size(
        current.size_sum, 10, current.policy, current.sizes.limits, previous.sizes.limits
    )

    assert (list(current.outlier_errors), disputed_size) == ([0], None)


@pytest.mark.parametrize("max_base_value", [0, 0.1])
def test_one_nonnegative_result_does_not_widen_a_sparse_embedding(max_base_value):
    def measure_width(small_site_change):
        def train(index, version, base_values):
            values = np.linspace(0, max_base_value, len(base_values), dtype=np.float32)
            values[index] += -0.11 if index else small_site_change
            return TrainResult({"weight": values}, 1000 if index else 100)

        cluster = create_cluster(6, 4, value_count=40_000)
        cluster.train = train
        run_until(cluster, lambda run: run.state.phase is Phase.UPLOAD)
        return cluster.view.run.upload_format.encoding.widths[0]

    assert measure_width(0.11) <= measure_width(-0.11) + 1
