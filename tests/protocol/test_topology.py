from itertools import combinations, product

import numpy as np
import pytest

from secagg.errors import ProtocolError
from secagg.protocol.parameters import Parameters, compute_parameters
from secagg.protocol.topology import Topology

DIGEST = bytes(range(32))
SMALL_RING = Parameters(12, 8, 1, 2, 1, 5, 4)
# Test vector for DIGEST and sample_size=12, from an implementation with plain integers.
RING_ORDER = [7, 8, 2, 3, 11, 4, 9, 5, 0, 1, 6, 10]


def is_connected(adjacency, positions):
    pending = set(positions)
    frontier = [pending.pop()]
    while frontier:
        reached = adjacency[frontier.pop()] & pending
        pending -= reached
        frontier.extend(reached)
    return not pending


def build_adjacency(topology):
    positions = range(topology.parameters.sample_size)
    return [set(topology.get_neighbors(position).tolist()) for position in positions]


def test_topology_matches_test_vector():
    topology = Topology(DIGEST, SMALL_RING)

    assert topology.committee.tolist() == [7, 10, 2, 3, 9]
    for index, position in enumerate(RING_ORDER):
        expected = sorted(RING_ORDER[(index + offset) % 12] for offset in (-2, -1, 1, 2))
        assert topology.get_neighbors(position).tolist() == expected


@pytest.mark.parametrize("policy", [(3, 3, 0), (4, 3, 0), (33, 22, 1), (40, 39, 37), (100, 67, 5)])
def test_graph_is_regular_and_symmetric(policy):
    parameters = compute_parameters(*policy, "malicious")
    adjacency = build_adjacency(Topology(DIGEST, parameters))

    for position, neighbors in enumerate(adjacency):
        assert len(neighbors - {position}) == len(neighbors) == parameters.degree
        assert all(position in adjacency[neighbor] for neighbor in neighbors)


@pytest.mark.parametrize("policy", [(600, 400, 30), (65535, 43690, 3276)])
def test_member_index_inverts_committee(policy):
    topology = Topology(DIGEST, compute_parameters(*policy, "malicious"))
    expected = {position: index for index, position in enumerate(topology.committee.tolist())}

    assert len(expected) == topology.parameters.committee_size
    for position in range(policy[0]):
        assert topology.get_member_index(position) == expected.get(position)


def test_ring_and_committee_are_uniform_and_independent():
    topologies = [Topology(seed.to_bytes(32, "little"), SMALL_RING) for seed in range(4000)]

    membership = np.bincount(np.concatenate([item.committee for item in topologies])) / 4000
    adjacent = [item.committee[1] in item.get_neighbors(item.committee[0]) for item in topologies]
    assert membership == pytest.approx([5 / 12] * 12, abs=0.03)
    assert np.mean(adjacent) == pytest.approx(4 / 11, abs=0.03)


def test_window_check_matches_definition_for_every_survivor_set():
    topology = Topology(DIGEST, Parameters(12, 8, 3, 4, 2, 12, 8))

    for survivors in product([False, True], repeat=12):
        expected = all(
            sum(survivors[RING_ORDER[(start + offset) % 12]] for offset in range(4)) >= 2
            for start in range(12)
        )
        assert topology.has_dense_windows(np.array(survivors)) == expected


@pytest.mark.parametrize(("colluder_count", "expected_connected"), [(3, True), (4, False)])
def test_accepted_set_stays_connected_below_twice_the_window_minimum(
    colluder_count, expected_connected
):
    topology = Topology(DIGEST, Parameters(12, 8, colluder_count, 3, 2, 12, 8))
    adjacency = build_adjacency(topology)
    accepted_sets = [
        set(np.flatnonzero(survivors).tolist())
        for survivors in product([False, True], repeat=12)
        if topology.has_dense_windows(np.array(survivors))
    ]

    is_always_connected = all(
        is_connected(adjacency, survivors.difference(colluders))
        for survivors in accepted_sets
        for colluders in combinations(survivors, colluder_count)
    )
    assert is_always_connected == expected_connected


def test_window_check_accepts_random_dropouts_and_rejects_isolation():
    topology = Topology(DIGEST, compute_parameters(600, 400, 30, "malicious"))
    generator = np.random.default_rng(0)
    isolating_set = np.ones(600, bool)
    isolating_set[topology.get_neighbors(17)] = False

    assert all(topology.has_dense_windows(generator.permutation(600) < 400) for _ in range(1000))
    assert not topology.has_dense_windows(isolating_set)


def test_complete_graph_has_no_window_check():
    topology = Topology(DIGEST, compute_parameters(10, 7, 1, "malicious"))

    assert topology.has_dense_windows(np.zeros(10, bool))


@pytest.mark.parametrize("method_name", ["get_neighbors", "get_member_index"])
@pytest.mark.parametrize("position", [-1, 12])
def test_position_outside_sample_is_rejected(method_name, position):
    with pytest.raises(ProtocolError, match=f"position={position} "):
        getattr(Topology(DIGEST, SMALL_RING), method_name)(position)


@pytest.mark.parametrize("survivors", [np.ones(13, bool), np.arange(12)])
def test_malformed_survivor_array_is_rejected(survivors):
    with pytest.raises(ProtocolError, match="expected bool and"):
        Topology(DIGEST, SMALL_RING).has_dense_windows(survivors)
