"""The fault schedules keep every promise if replicas pull their blobs and rebuild their models."""

from unittest.mock import Mock

import pytest

from secagg.coordinator import range_download, replication
from secagg.coordinator.distances import Distances
from secagg.coordinator.model_rebuild import ModelRebuilder
from secagg.coordinator.probes import Probes
from secagg.protocol.jobs import DEFAULT_JOB
from tests.deterministic import faults
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import JobWorld
from tests.deterministic.schedules import inject_fault, run_schedule, select_node
from tests.deterministic.world import open_world


@pytest.fixture
def rebuild(monkeypatch):
    """Make every other node distant, and every blob large. Return the spy of the rebuilds."""

    def get_round_trip_seconds(distances, name):
        return 0.0 if name == get_process_loop().machine.name else 0.03

    monkeypatch.setattr(Distances, "get_round_trip_seconds", get_round_trip_seconds)
    monkeypatch.setattr(replication, "RANGE_BYTES", 0)
    monkeypatch.setattr(range_download, "RANGE_BYTES", 2**14)
    spy = Mock(wraps=ModelRebuilder.commit_blobs)
    monkeypatch.setattr(ModelRebuilder, "commit_blobs", lambda *arguments: spy(*arguments))
    return spy


@pytest.mark.parametrize("kind", ["minority", "mixed", "rival_leader"])
@pytest.mark.parametrize("seed", range(4))
def test_schedules_keep_every_promise(rebuild, kind, seed):
    world = run_schedule(kind, seed)

    assert world.checker.head_version >= 1
    assert rebuild.called or len(world.nodes) == 1


def test_idle_cluster_sends_few_probe_bytes_and_degrades_no_node(monkeypatch):
    sizes, download = [], Probes._download

    def record_size(probes, node, size):
        sizes.append(size)
        return download(probes, node, size)

    monkeypatch.setattr(Probes, "_download", record_size)
    with open_world(0, Layout(round_seconds=600, back_to_back=False)) as world:
        world.wait_for_version(1, 600)
        world.run_for(10)
        sizes.clear()
        world.run_for(200)

        assert world.phase == "idle"
        assert not world.degraded_names
    assert len(sizes) <= 6


@pytest.mark.parametrize(
    ("fault", "timeout_seconds"),
    [(faults.slow_down_disk, 75), (faults.fill_disk, 75), (faults.cut_off_peers, 10)],
)
def test_idle_cluster_finds_a_fault_and_its_end(fault, timeout_seconds):
    """Only a disk fault waits for the next idle probe. The links detect a silent peer."""
    with open_world(0, Layout(round_seconds=600, back_to_back=False)) as world:
        world.wait_for_version(1, 600)
        world.run_for(20)
        node = select_node(world, is_leader=False)
        inject_fault(world, fault, node, 80)

        assert world.run_for(timeout_seconds, lambda: node not in world.nodes_by_site.values())
        assert world.degraded_names <= {node.name}
        assert world.run_for(200, lambda: node in world.nodes_by_site.values())
        assert world.phase == "idle"


def test_link_that_slows_down_between_attempts_is_found_before_the_next():
    layout = Layout(round_seconds=120, back_to_back=False, parameter_count=2**17)
    with open_world(0, layout) as world:
        world.wait_for_version(1, 120)
        world.run_for(20)
        leader = world.leader
        inject_fault(world, faults.slow_down_link, leader, 600)

        assert world.run_for(120, lambda: world.phase != "idle")
        assert world.leader is not leader


class BusyJobsWorld(JobWorld):
    other_jobs = tuple(f"job-{index}" for index in range(1, 8))


def test_distant_replica_keeps_its_vote_beside_several_busy_jobs():
    with open_world(0, Layout(site_count=3, sample_size=3), world_type=BusyJobsWorld) as world:
        for job in world.other_jobs:
            world.create_second_job(job)
        near, distant = (node for node in world.nodes if node is not world.leader)
        distant.latency = 0.05

        assert not world.run_for(8, lambda: distant.name not in world.ledger.tail.voters)

        for checker in world.checkers.values():
            checker.is_abort_allowed = checker.is_exclusion_allowed = True
        near.crash()
        world.wait_for_more_versions(1, world.layout.round_seconds, [DEFAULT_JOB])
