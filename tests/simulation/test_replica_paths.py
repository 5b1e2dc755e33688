"""The model of a path between replicas, on a simulated clock."""

import math
import random

import pytest

from secagg.simulation.nodes.replica_paths import (
    CongestionWindow,
    ReplicaPath,
    create_replica_paths,
)
from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import ReplicaLink, parse_scenario

SCENARIO = parse_scenario("""
versions = 1
federation = {sites = 100, replicas = 5}
model = {parameters = 100}
regions = [
    {name = "east", replicas = 2, site_fraction = 0.5},
    {name = "west", replicas = 2},
    {name = "north"},
]
replica_links = [
    {between = ["replica-5", "replica-1"], rtt_ms = 10},
    {between = ["east", "west"], rtt_ms = 30},
    {rtt_ms = 150},
]
""")


def measure_seconds(link, size):
    """Return when the last of `size` bytes arrives on a new connection."""
    window = CongestionWindow(ReplicaPath(link), random.Random(0))
    now = last_arrival_time = 0.0
    while size:
        size -= (quantum_size := min(size, window.quantum_bytes))
        now, arrival_time = window.send(quantum_size, window.get_send_time(quantum_size, now))
        last_arrival_time = max(last_arrival_time, arrival_time)
    return last_arrival_time


@pytest.mark.parametrize(("size", "round_trip_count"), [(100, 0.5), (14_000, 0.5), (90_000, 2.5)])
def test_new_connection_doubles_its_window_in_each_round_trip(size, round_trip_count):
    assert measure_seconds(ReplicaLink(rtt_ms=100), size) == pytest.approx(0.1 * round_trip_count)


def test_rate_limits_a_path_without_loss():
    assert 8 < measure_seconds(ReplicaLink(rtt_ms=30, mbps=80), 80_000_000) < 8.3


@pytest.mark.parametrize(("rtt_ms", "loss"), [(30, 0.001), (150, 0.001), (30, 0.01)])
def test_loss_limits_a_connection_as_the_formula_of_mathis_predicts(rtt_ms, loss):
    size = 200_000_000
    rate = size / measure_seconds(ReplicaLink(rtt_ms=rtt_ms, loss=loss), size)

    expected_rate = 1.22 * ETHERNET_SEGMENT_BYTES / (rtt_ms / 1000 * math.sqrt(loss))
    assert rate == pytest.approx(expected_rate, rel=0.25)


def test_first_matching_link_applies_and_regions_share_its_path():
    paths = create_replica_paths(SCENARIO)

    round_trips = [paths["replica-1", f"replica-{number}"].round_trip_seconds for number in (3, 5)]
    assert round_trips == [0.03, 0.01]
    assert paths["replica-2", "replica-5"].round_trip_seconds == 0.15
    assert ("replica-1", "replica-2") not in paths
    assert paths["replica-1", "replica-3"] is paths["replica-2", "replica-4"]
    assert paths["replica-1", "replica-3"] is not paths["replica-3", "replica-1"]


def test_sites_fill_the_regions_and_are_as_distant_as_their_region():
    population = Population(SCENARIO)

    east, west, north = (
        population.select_sites(range(100), [name]) for name in ("east", "west", "north")
    )

    assert (len(east), len(west), len(north)) == (50, 25, 25)
    distances = [
        population.get_distance_seconds(min(east), name) for name in SCENARIO.replica_names
    ]
    assert distances == [0, 0, 0.03, 0.03, 0.15]
