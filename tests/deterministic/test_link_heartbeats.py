"""Few links carry frequent heartbeats, but every kind of silence is still found in time."""

from collections import Counter
from types import SimpleNamespace

import pytest

from secagg.coordinator.replica_links import ReplicaLinks
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(worker_count=2, round_seconds=600, back_to_back=False)


@pytest.fixture
def links(monkeypatch):
    """The follower of each process by its event loop's name, and the updates that it received."""
    record = SimpleNamespace(followers={}, update_counts=Counter())
    apply_update = ReplicaLinks._apply_update

    def record_update(follower, link, update):
        name = get_process_loop().name
        record.followers[name] = follower
        record.update_counts[name, link.replica.name] += 1
        apply_update(follower, link, update)

    monkeypatch.setattr(ReplicaLinks, "_apply_update", record_update)
    return record


def enter_period(world, period):
    """`period` is "idle" or "report"."""
    if period == "report":
        world.workload.max_training_seconds = 1000.0
        assert world.run_for(60, lambda: world.phase == "report")
    else:
        world.wait_for_version(1, 60)
    world.run_for(5.0)
    assert world.phase == period


def select_follower_node(world):
    return next(node for node in world.nodes if node is not world.leader)


@pytest.mark.parametrize(
    ("period", "core_interval", "worker_interval"), [("idle", 2, 16), ("report", 0.5, 2)]
)
def test_only_cores_in_an_attempt_get_a_heartbeat_at_every_tick(
    links, period, core_interval, worker_interval
):
    with open_world(0, LAYOUT) as world:
        enter_period(world, period)
        links.update_counts.clear()

        world.run_for(32.0)

    assert len(links.update_counts) == 27
    for (name, _), count in links.update_counts.items():
        assert count == 32 / (worker_interval if "worker" in name else core_interval), name


@pytest.mark.parametrize(("period", "timeout_seconds"), [("idle", 4.7), ("report", 2.8)])
@pytest.mark.parametrize("delay_seconds", [0.0, 0.7, 1.4])
def test_workers_lose_a_silent_leader_as_soon_as_their_core(
    links, period, timeout_seconds, delay_seconds
):
    with open_world(0, LAYOUT) as world:
        enter_period(world, period)
        world.run_for(delay_seconds)
        node = select_follower_node(world)
        workers = [links.followers[f"{node.name} worker-{index}"] for index in range(2)]

        node.isolate(60)

        def has_lost_peers():
            return not any(worker.has_leader or worker.reaches_majority for worker in workers)

        assert world.run_for(timeout_seconds, has_lost_peers)


def test_worker_finds_the_silence_of_only_its_own_link(links):
    with open_world(0, LAYOUT) as world:
        enter_period(world, "report")
        worker = links.followers[f"{select_follower_node(world).name} worker-0"]
        link = worker._leader_link

        link.websocket._response.connection.transport.pause_reading()

        assert world.run_for(4.7, lambda: worker._leader_link is not link)
        assert world.run_for(5.0, lambda: worker.has_leader)


def test_node_with_a_hung_worker_counts_as_lost(links):
    with open_world(0, LAYOUT) as world:
        enter_period(world, "report")
        node = select_follower_node(world)

        node.loops["worker-0"].block_until(world.now + 60)

        assert world.run_for(13.0, lambda: node.name in world.degraded_names)
