"""The weights follow lasting congestion of single nodes, and nothing else."""

import pytest

from secagg.protocol.health import HealthReport, NodeSample, Workload
from secagg.protocol.placement import MIN_WEIGHT, WeightController, is_slow_node
from secagg.protocol.settings import Settings

WORKLOAD = Workload.create(Settings(), 80 * 10**6, 600, 3)
TICK_SECONDS = 0.5
DEMAND = 240e6


class Cluster:
    """Each node gets its weight's share of the demand, and is congested beyond its capacity."""

    def __init__(self, *capacities):
        self.capacities = {f"node-{index}": value for index, value in enumerate(capacities)}
        self.controller, self.weights, self.now = WeightController(), {}, 0.0
        self.change_count, self.measurements = 0, {}

    def get_demands(self, demand=DEMAND):
        weights = {name: self.weights.get(name, 1.0) for name in self.capacities}
        return {name: demand * item / sum(weights.values()) for name, item in weights.items()}

    def run_for(self, seconds, demand=DEMAND):
        for _ in range(int(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            samples = {
                name: NodeSample(
                    HealthReport(
                        is_congested=rate > self.capacities[name],
                        received_rate=min(rate, self.capacities[name]),
                        **self.measurements.get(name, {}),
                    )
                )
                for name, rate in self.get_demands(demand).items()
            }
            weights = self.controller.adjust_weights(self.weights, samples, WORKLOAD, self.now)
            self.change_count += weights != self.weights
            self.weights = weights


@pytest.mark.parametrize("peer_count", [1, 2, 4])
@pytest.mark.parametrize("capacity", [6e6, 20e6, 31e6, 45e6])
def test_congestion_of_one_node_ends(peer_count, capacity):
    cluster = Cluster(capacity, *[500e6] * peer_count)
    cluster.run_for(30, DEMAND)

    assert cluster.weights.keys() == {"node-0"}
    assert cluster.get_demands()["node-0"] <= capacity or cluster.weights["node-0"] == MIN_WEIGHT


@pytest.mark.parametrize("capacities", [(500e6,) * 3, (40e6, 45e6, 50e6), (30e6,) * 5, (1e6,)])
def test_equal_nodes_keep_their_weights_under_any_load(capacities):
    cluster = Cluster(*capacities)
    for demand in (DEMAND, 0, 10 * DEMAND):
        cluster.run_for(600, demand)

    assert cluster.change_count == 0


@pytest.mark.parametrize("node_count", [2, 3])
def test_equal_nodes_that_are_congested_in_turn_are_never_slow(node_count):
    """Several jobs' bursts fill all links, and then a backlog keeps one of them full."""
    controller, weights, now = WeightController(), {}, 0.0
    names = [f"node-{index}" for index in range(node_count)]
    for congested_names in (names, names[:1], names, names[1:2]):
        samples = {
            name: NodeSample(
                HealthReport(is_congested=name in congested_names, received_rate=300e6)
            )
            for name in names
        }
        for _ in range(int(40 / TICK_SECONDS)):
            now += TICK_SECONDS
            weights = controller.adjust_weights(weights, samples, WORKLOAD, now)
            assert not any(is_slow_node(weights, name) for name in names)


def test_node_that_is_throttled_during_a_common_overload_becomes_slow():
    cluster = Cluster(60e6, 60e6, 60e6)
    cluster.run_for(60)
    cluster.capacities["node-0"] = 6e6
    cluster.run_for(15)

    assert is_slow_node(cluster.weights, "node-0")


def test_no_majority_is_slow():
    cluster = Cluster(6e6, 500e6, 500e6)
    cluster.run_for(60)
    cluster.capacities["node-1"] = 6e6
    for _ in range(120):
        cluster.run_for(1)
        assert sum(is_slow_node(cluster.weights, name) for name in cluster.capacities) <= 1


def test_short_congestion_changes_no_weight():
    cluster = Cluster(10e6, 500e6, 500e6)
    for _ in range(20):
        cluster.run_for(2)
        cluster.run_for(6, 0)

    assert cluster.change_count == 0


@pytest.mark.parametrize("peer_capacity", [75e6, 500e6])
def test_node_that_is_briefly_a_third_slower_keeps_its_weight(peer_capacity):
    cluster = Cluster(48e6, peer_capacity, peer_capacity)
    for _ in range(5):
        cluster.run_for(12)
        cluster.run_for(12, DEMAND / 2)

    assert cluster.change_count == 0


def test_overloaded_nodes_get_weights_in_proportion_to_their_capacities():
    cluster = Cluster(20e6, 60e6, 60e6)
    cluster.run_for(600)

    assert cluster.weights == {"node-0": pytest.approx(1 / 3, rel=0.05)}
    assert cluster.change_count == 1


@pytest.mark.parametrize(("peer_capacity", "seconds"), [(500e6, 760), (90e6, 40)])
def test_recovered_node_regains_its_share_sooner_if_its_peers_need_it(peer_capacity, seconds):
    cluster = Cluster(3e6, 500e6, 500e6)
    cluster.run_for(60)
    cluster.capacities = {"node-0": 500e6, "node-1": peer_capacity, "node-2": peer_capacity}
    cluster.run_for(seconds)

    assert not is_slow_node(cluster.weights, "node-0")
    assert cluster.get_demands()["node-1"] <= peer_capacity


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="PROM-96: a weight doubles only each quarter of a round unless a peer is congested",
)
def test_recovered_node_is_not_slow_after_half_a_round():
    cluster = Cluster(3e6, 500e6, 500e6)
    cluster.run_for(60)
    cluster.capacities["node-0"] = 500e6
    cluster.run_for(WORKLOAD.round_seconds / 2)

    assert not is_slow_node(cluster.weights, "node-0")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="PROM-96: a weight halves and doubles, so it misses the ratios between 0.5 and 1",
)
@pytest.mark.parametrize("capacities", [(110e6, 135e6), (70e6, 90e6, 90e6)])
def test_weights_converge_if_the_demand_barely_fits(capacities):
    cluster = Cluster(*capacities)
    cluster.run_for(2 * WORKLOAD.round_seconds)
    cluster.change_count = 0
    cluster.run_for(WORKLOAD.round_seconds)

    assert cluster.change_count <= 2


def test_node_that_stays_slow_is_tried_ever_less():
    cluster = Cluster(31e6, 500e6, 500e6)
    cluster.run_for(2 * WORKLOAD.round_seconds)
    cluster.change_count = 0
    cluster.run_for(20 * WORKLOAD.round_seconds)

    assert 0 < cluster.change_count <= 40
    cluster.capacities["node-0"] = 500e6
    cluster.run_for(4 * WORKLOAD.round_seconds)
    assert cluster.weights == {}


def test_node_returns_with_its_full_weight_unless_its_absence_was_brief():
    controller, weights = WeightController(), {"node-0": MIN_WEIGHT, "node-1": 0.25}
    results = [
        controller.reset_absent_nodes(
            weights, {"node-1"}, WORKLOAD, fraction * WORKLOAD.stall_seconds
        )
        for fraction in (0, 0.5, 1)
    ]

    assert results == [weights, weights, {"node-1": 0.25}]


def test_falling_throughput_after_a_reduction_does_not_compound_it():
    controller, weights = WeightController(), {}
    for step in range(1, 29):
        rate = 45e6 * weights.get("node-0", 1.0)
        samples = {"node-0": NodeSample(HealthReport(is_congested=True, received_rate=rate))}
        samples |= dict.fromkeys(("node-1", "node-2"), NodeSample(HealthReport(received_rate=1e8)))
        weights = controller.adjust_weights(weights, samples, WORKLOAD, step * TICK_SECONDS)

    assert 1 / 16 < weights["node-0"] < 1 / 2


def test_one_congested_peer_needs_a_recovered_node():
    cluster = Cluster(3e6, 500e6, 500e6)
    cluster.run_for(60)
    cluster.capacities = {"node-0": 500e6, "node-1": 100e6, "node-2": 500e6}
    cluster.run_for(30)

    assert cluster.weights.get("node-0", 1.0) >= 1 / 8


def test_new_controller_continues_from_the_published_weights():
    cluster = Cluster(31e6, 500e6, 500e6)
    cluster.run_for(30)
    cluster.controller, cluster.change_count = WeightController(), 0
    cluster.run_for(60)

    assert is_slow_node(cluster.weights, "node-0")
    assert cluster.change_count == 0


@pytest.mark.parametrize(
    ("measurements", "is_slow"),
    [
        ({"disk_seconds": 2.0}, True),
        ({"step_seconds": 0.1}, True),
        ({"queued_demand_rate": 120e6}, True),
        ({"queued_demand_rate": 90e6}, False),
        ({"probe_rates": {"node-1": 1e6, "node-2": 1e6}}, True),
        ({"probe_rates": {"node-1": 1e6, "node-2": 1e8}}, False),
    ],
)
def test_slow_probes_count_as_congestion_unless_one_path_explains_them(measurements, is_slow):
    cluster = Cluster(500e6, 500e6, 500e6)
    cluster.measurements = {
        "node-0": measurements,
        "node-1": {"probe_rates": {"node-0": 1e8, "node-2": 1e8}},
        "node-2": {"probe_rates": {"node-0": 1e8, "node-1": 1e8}},
    }
    cluster.run_for(30)

    assert cluster.weights.keys() == ({"node-0"} if is_slow else set())
    assert is_slow_node(cluster.weights, "node-0") == is_slow
