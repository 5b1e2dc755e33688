"""A node whose heartbeats pass, but whose transfers do not, loses its sites and its leadership."""

import asyncio
import dataclasses

import pytest

from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.probes import PathProbe
from secagg.protocol.health import Judge
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.network import Network, Transport
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=9, sample_size=9, min_survivors=9, parameter_count=4000)


class Firewall:
    """Drops the packets of the connections whose (source, target, port) is in `routes`."""

    def __init__(self, monkeypatch):
        self.routes, self.mode = set(), "drop"
        connect, send_segment = Network.connect, Transport._send_segment

        async def connect_unless_blocked(network, loop, sock, create_protocol):
            host, port = network.addresses_by_socket[sock]
            route = (loop.machine, network.machines_by_host.get(host), port)
            with sock:
                if route in self.routes and self.mode != "drop_body":
                    if self.mode == "reject":
                        raise ConnectionRefusedError
                    await asyncio.Future()
                transport, protocol = await connect(network, loop, sock, create_protocol)
            transport.route = transport.peer.route = route
            return transport, protocol

        def send_unless_blocked(transport):
            is_blocked = getattr(transport, "route", None) in self.routes
            is_small = self.mode in ("drop_large", "drop_body") and transport._unsent_size < 8000
            if not is_blocked or is_small or self.mode == "drop_new":
                send_segment(transport)
            elif self.mode == "reject":
                transport.reset_both_ends()
            elif self.mode == "drop_body":  # The node gets the headers, and times out first.
                transport.peer._receive_segment(b"".join(transport._unsent)[:1000])

        monkeypatch.setattr(Network, "connect", connect_unless_blocked)
        monkeypatch.setattr(Transport, "_send_segment", send_unless_blocked)

    def block_port(self, sources, targets, port_name, mode="drop"):
        self.mode = mode
        self.routes |= {
            (source, target, getattr(target.directory.config.address.ports, port_name))
            for source in sources
            for target in targets
        }


@pytest.fixture
def firewall(monkeypatch):
    return Firewall(monkeypatch)


def add_reader_traffic(monkeypatch, node):
    refresh_report = HealthReporter.refresh_report

    def add_sent_rate(reporter, interval_seconds):
        refresh_report(reporter, interval_seconds)
        if get_process_loop().machine is node:
            reporter.set_measurements(sent_rate=56e6)
        return reporter.report

    monkeypatch.setattr(HealthReporter, "refresh_report", add_sent_rate)


def list_followers(world):
    """The follower with the most sites comes first."""
    followers = [node for node in world.nodes if node is not world.leader]
    return sorted(followers, key=list(world.nodes_by_site.values()).count, reverse=True)


def wait_for_phase(world, phase):
    world.wait_for_version(1, world.layout.round_seconds)
    assert world.run_for(world.layout.round_seconds, lambda: world.phase == phase)


def check_complete_rounds(world):
    world.wait_for_version(world.checker.head_version + 2, 2.5 * world.layout.round_seconds)
    assert not any(record.abort_reason or record.exclusions for record in world.checker.attempts)


@pytest.mark.parametrize(
    ("replica_count", "phase", "mode"),
    [(3, "keys", "drop"), (3, "keys", "reject"), (3, "publish", "drop"), (5, "keys", "drop")],
)
def test_busy_leader_that_cannot_replicate_is_replaced_although_its_probes_pass(
    firewall, monkeypatch, replica_count, phase, mode
):
    async def return_required_rate(probe, required_rate, **options):
        return required_rate

    monkeypatch.setattr(PathProbe, "measure_rate", return_required_rate)
    with open_world(0, dataclasses.replace(LAYOUT, replica_count=replica_count)) as world:
        wait_for_phase(world, phase)
        leader, followers = world.leader, list_followers(world)
        add_reader_traffic(monkeypatch, leader)
        firewall.block_port([leader], followers[: replica_count // 2 + 1], "peer", mode)

        assert world.run_for(15, lambda: world.leader is not leader)
        check_complete_rounds(world)


def test_node_that_reaches_only_the_leader_loses_its_sites():
    with open_world(0, dataclasses.replace(LAYOUT, replica_count=5)) as world:
        wait_for_phase(world, "shares")
        node, *others = list_followers(world)
        for other in others:
            world.network.block_path(node, other, 600)

        assert world.run_for(10, lambda: node not in world.nodes_by_site.values())
        check_complete_rounds(world)


@pytest.mark.parametrize("seed", range(2))
def test_leader_that_hears_neither_its_successor_nor_the_store_releases_its_sites(
    monkeypatch, seed
):
    """Its link to the third replica returns just after the takeover, and no verdict arrives."""
    monkeypatch.setattr(Judge, "update", lambda *arguments: None)
    layout = dataclasses.replace(LAYOUT, min_survivors=5, round_seconds=600)
    with open_world(seed, layout) as world:
        wait_for_phase(world, "keys")
        leader, followers, has_quorum = world.leader, list_followers(world), world.store.has_quorum
        world.store.has_quorum = lambda node: node is not leader and has_quorum(node)
        for machine in (*followers, *world.sites):
            world.network.block_path(leader, machine, 3.5)
        assert world.run_for(10, lambda: world.leader is not leader)
        world.network.block_path(leader, world.leader, 600)

        assert world.run_for(12, lambda: leader not in world.nodes_by_site.values())
        check_complete_rounds(world)


def test_busy_node_that_cannot_fetch_the_tables_loses_its_sites(firewall, monkeypatch):
    with open_world(0, LAYOUT) as world:
        wait_for_phase(world, "keys")
        node, other = list_followers(world)
        add_reader_traffic(monkeypatch, node)
        firewall.block_port([node], [world.leader, other], "peer")
        firewall.block_port([world.leader, other], [node], "peer")

        check_complete_rounds(world)


@pytest.mark.parametrize("mode", ["drop_new", "drop_large", "drop_body"])
@pytest.mark.parametrize("parameter_count", [4000, 100_000])
@pytest.mark.parametrize("phase", ["idle", "upload"])
def test_sites_leave_a_node_on_which_their_requests_time_out(
    firewall, mode, parameter_count, phase
):
    layout = dataclasses.replace(LAYOUT, parameter_count=parameter_count, back_to_back=False)
    with open_world(0, layout) as world:
        wait_for_phase(world, phase)
        node = list_followers(world)[0]
        firewall.block_port(world.sites, [node], "site", mode)

        check_complete_rounds(world)
        world.run_for(10)
        # A measured transfer is replaced before its timeout, which does not delay the return.
        if (mode, parameter_count) != ("drop_body", 100_000):
            assert node not in world.nodes_by_site.values()


def test_attempt_ends_at_its_deadline_although_no_node_can_replicate(firewall):
    with open_world(0, dataclasses.replace(LAYOUT, round_seconds=40)) as world:
        wait_for_phase(world, "keys")
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        firewall.block_port(world.nodes, world.nodes, "peer")

        assert world.run_for(43, lambda: world.checker.attempts[-1].abort_reason)
