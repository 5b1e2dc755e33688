"""Sites keep their sessions while no node is better than their own, in virtual time."""

import pytest

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import SiteMonitor, open_world

LAYOUT = Layout(site_count=9, sample_size=6, min_survivors=4, round_seconds=300, back_to_back=False)


@pytest.fixture
def world():
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, LAYOUT.round_seconds)
        world.run_for(30)  # The sites return to their home nodes.
        yield world


@pytest.fixture
def reconnected_sites(world, monkeypatch):
    sites, record_connection = [], SiteMonitor.on_connected

    def record_site(monitor, node_name):
        sites.append(monitor._machine)
        record_connection(monitor, node_name)

    monkeypatch.setattr(SiteMonitor, "on_connected", record_site)
    return sites


def test_no_site_reconnects_after_a_stall_of_every_node(world, reconnected_sites):
    for node in world.nodes:
        faults.pause(world, node, 12)
    world.run_for(30)

    assert reconnected_sites == []


def test_slow_election_moves_only_the_sites_of_the_lost_node(world, reconnected_sites):
    leader = world.leader
    expected_sites = {site for site, node in world.nodes_by_site.items() if node is leader}
    faults.crash(world, leader, 600)
    for _ in range(50):
        world.store.start_election()
        world.run_for(0.2)
    world.run_for(20)

    assert world.leader is not leader
    assert set(reconnected_sites) == expected_sites != set()


@pytest.mark.parametrize("fault", [faults.pause, faults.isolate, faults.cut_off_peers])
def test_sites_leave_the_only_faulty_node_within_the_failover_time(world, fault):
    node = next(node for node in world.nodes_by_site.values() if node is not world.leader)
    fault(world, node, 600)

    assert world.run_for(15, lambda: node not in world.nodes_by_site.values())
