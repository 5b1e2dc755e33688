"""Five distant replicas lose two during slow uploads, in virtual time."""

import contextlib

import pytest

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.test_promise_limits import mark_known_failure
from tests.deterministic.world import open_world

LAYOUT = Layout(
    replica_count=5,
    site_count=12,
    sample_size=12,
    min_survivors=7,
    parameter_count=2**17,
    round_seconds=120,
)
SLOW_RATE = 3.3 * LAYOUT.parameter_count / 80
"""No site has the time to repeat its upload after 55 s."""


@contextlib.contextmanager
def open_late_uploads():
    """Yield the world, and for each replica the indexes of its sites."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.checker.is_exclusion_allowed = world.checker.is_abort_allowed = True
        world.workload.max_training_seconds = 1.0
        for node in world.nodes:
            node.latency = 0.01
        for site in world.sites:
            site.uplink.bytes_per_second = SLOW_RATE
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "upload")
        world.run_for(55)
        assert world.phase == "upload"
        indexes_by_node = {node: set() for node in world.nodes}
        for index, site in enumerate(world.sites):
            indexes_by_node[world.nodes_by_site[site]].add(index)
        yield world, indexes_by_node


def find_mirror_node(world, source, site_indexes):
    names = {f"{index}.part" for index in site_indexes}

    def has_prefix(node):
        paths = (path for path in node.disk.list_files() if path.name in names)
        return any(path.stat().st_size > 40 * SLOW_RATE for path in paths)

    [mirror] = [node for node in world.nodes if node is not source and has_prefix(node)]
    return mirror


@pytest.fixture(scope="module")
def outcome():
    """The indexes of the leader's sites, and of those that the attempt omits."""
    with open_late_uploads() as (world, indexes_by_node):
        leader, checker = world.leader, world.checker
        mirror = find_mirror_node(world, leader, indexes_by_node[leader])
        assert indexes_by_node[mirror]
        for node in (leader, mirror):
            faults.crash(world, node, 600)
        assert world.run_for(LAYOUT.round_seconds, lambda: checker.attempts)
        survivors = set() if checker.attempts[0].abort_reason else checker.survivor_sets[0]
        return indexes_by_node[leader], set(range(LAYOUT.site_count)) - survivors


def test_loss_of_the_leader_and_its_mirror_node_omits_only_sites_of_the_leader(outcome):
    leader_indexes, omitted_indexes = outcome

    assert omitted_indexes <= leader_indexes


@mark_known_failure("PROM-142: an upload has one mirror, although two of five replicas may fail")
def test_loss_of_the_leader_and_its_mirror_node_omits_no_site(outcome):
    _, omitted_indexes = outcome

    if omitted_indexes:
        pytest.fail(f"live sites were cut off: omitted_indexes={sorted(omitted_indexes)}")
