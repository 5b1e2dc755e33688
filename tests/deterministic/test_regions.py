"""Three regions, each with one replica and a third of the sites. The leader's region is lost."""

import asyncio

import pytest

from secagg.coordinator.model_rebuild import ModelRebuilder
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.operations import AbortReason
from secagg.protocol.wire import decode
from tests.deterministic import faults
from tests.deterministic.checker import parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS, inject_fault
from tests.deterministic.world import open_world

REPLICA_LATENCIES = (0.004, 0.008, 0.045)
"""With the network's jitter, the round trips are about 35, 150 and 160 ms."""
PARAMETER_COUNT = 2**17
UPLOAD_SECONDS = 20
MAX_PUBLICATION_SECONDS = 10


def create_layout(site_count, min_survivors):
    return Layout(
        site_count=site_count,
        sample_size=9,
        min_survivors=min_survivors,
        parameter_count=PARAMETER_COUNT,
        round_seconds=600,
    )


def start_regions(world):
    latencies = world.generator.sample(REPLICA_LATENCIES, 3)
    for node, latency in zip(world.nodes, latencies, strict=True):
        node.latency = latency
    for site in world.sites:
        site.uplink.bytes_per_second = 4 * PARAMETER_COUNT / UPLOAD_SECONDS
    world.network.loss_rate = 0.001
    world.checker.max_error = 2e-4
    world.wait_for_version(1, world.layout.round_seconds)


def lose_region(world, phase, site_indexes):
    assert world.run_for(world.layout.round_seconds, lambda: world.phase == phase)
    if phase == "upload":
        world.run_for(world.generator.uniform(0.2, 0.6) * UPLOAD_SECONDS)
    assert world.phase == phase
    world.checker.faulty_sites.update(site_indexes)
    for machine in (world.leader, *(world.sites[index] for index in site_indexes)):
        inject_fault(world, faults.lose_power, machine, FOREVER_SECONDS)


def measure_publication_seconds(world):
    """Return the time from the next survivor set to its version."""
    assert world.run_for(world.layout.round_seconds, lambda: world.phase == "confirm")
    started_at = world.now
    world.wait_for_version(world.checker.head_version + 1, world.layout.round_seconds)
    return world.now - started_at


@pytest.mark.parametrize(
    ("phase", "seed"), [("upload", 0), ("upload", 1), ("upload", 2), ("report", 3), ("reveal", 4)]
)
def test_lost_region_costs_no_attempt_while_min_survivors_remain(monkeypatch, phase, seed):
    rebuilt_models, rebuild = [], ModelRebuilder.commit_blobs

    def record_rebuild(rebuilder, delta, model):
        rebuilt_models.append(model)
        return rebuild(rebuilder, delta, model)

    monkeypatch.setattr(ModelRebuilder, "commit_blobs", record_rebuild)
    with open_world(seed, create_layout(9, min_survivors=6)) as world:
        start_regions(world)
        lose_region(world, phase, world.generator.sample(range(9), 3))

        assert measure_publication_seconds(world) < MAX_PUBLICATION_SECONDS

    assert not any(record.abort_reason for record in world.checker.attempts)
    assert len(world.checker.survivor_sets[1]) == (9 if phase == "reveal" else 6)
    assert rebuilt_models, "no replica measured its distance"


@pytest.mark.parametrize("seed", range(2))
def test_lost_region_costs_one_attempt_if_too_few_sampled_sites_remain(seed):
    with open_world(seed, create_layout(15, min_survivors=7)) as world:
        start_regions(world)
        assert world.run_for(600, lambda: world.phase == "upload")
        descriptor = decode(world.checker.state.attempt.run.descriptor, Descriptor)
        sample = parse_indexes(descriptor.sample)
        others = sorted(set(range(15)).difference(sample))
        world.checker.is_abort_allowed = True
        lose_region(world, "upload", [*sample[:3], *others[:2]])

        assert measure_publication_seconds(world) < MAX_PUBLICATION_SECONDS

    reasons = [record.abort_reason for record in world.checker.attempts]
    assert reasons == [None, AbortReason.TOO_FEW_SURVIVORS, None]


@pytest.mark.parametrize("base_version", [0, 1])
def test_hung_trainer_leaves_time_to_publish_between_distant_replicas(base_version):
    """The leader waits for nearly the whole upload window. The later phases take 12 s."""
    round_seconds = 60
    with open_world(0, Layout(round_seconds=round_seconds)) as world:
        for node in world.nodes:
            node.latency = 0.04
        world.wait_for_version(base_version, round_seconds)
        world.checker.faulty_sites = {0}
        world.workload.bugs_by_site[0] = faults.hang

        world.wait_for_version(base_version + 1, 2 * round_seconds)

    assert len(world.checker.attempts) == base_version + 1


def test_one_distant_replica_takes_no_time_from_a_long_trainer():
    async def train_long(result):
        await asyncio.sleep(46)
        return result

    with open_world(0, Layout(round_seconds=60)) as world:
        world.nodes[2].latency = 0.1
        world.wait_for_version(2, 120)
        assert world.leader is not world.nodes[2]
        world.workload.bugs_by_site[0] = train_long

        world.wait_for_version(4, 150)

    assert [record.survivor_count for record in world.checker.attempts] == [4] * 4
