"""The main job's transfers go where the capacity is, in virtual time."""

import contextlib

import pytest

from tests.deterministic import faults
from tests.deterministic.scaled_job import LINK_MBPS, NODE_MBPS, open_scaled_job

SITE_COUNT = len(LINK_MBPS)
MAX_UPLOAD_SECONDS = 255
"""From the first upload to the version. The links of 2 Mbps need 220 s."""


@contextlib.contextmanager
def open_job():
    with open_scaled_job(0, sample_size=SITE_COUNT, site_count=SITE_COUNT) as job:
        yield job


def wait_for_phase(world, phase):
    assert world.run_for(2 * world.layout.round_seconds, lambda: world.phase == phase)


def get_busiest_follower(world):
    nodes = [node for node in world.nodes_by_site.values() if node is not world.leader]
    return max(nodes, key=nodes.count)


def finish_round(job, started_at):
    result = job.run_round()
    assert (result.abort_count, result.cut_off_count) == (0, 0)
    assert job.world.now - started_at < MAX_UPLOAD_SECONDS
    return result


@pytest.mark.parametrize(("mbps", "delay_seconds"), [(250, 0), (300, 30)])
def test_slow_follower_does_not_delay_the_uploads(mbps, delay_seconds):
    with open_job() as job:
        wait_for_phase(world := job.world, "upload")
        started_at = world.now
        world.run_for(delay_seconds)
        job.set_node_mbps(get_busiest_follower(world), mbps)

        finish_round(job, started_at)


def test_slow_follower_keeps_a_site_that_reaches_no_other_node():
    with open_job() as job:
        wait_for_phase(world := job.world, "upload")
        node = get_busiest_follower(world)
        site = next(item for item in world.sites if world.nodes_by_site[item] is node)
        for other in set(world.nodes) - {node}:
            world.network.block_path(site, other, world.layout.round_seconds)
        job.set_node_mbps(node, 400)

        finish_round(job, world.now)


def test_redirected_uploads_survive_the_loss_of_their_node():
    with open_job() as job:
        wait_for_phase(world := job.world, "upload")
        started_at, node = world.now, get_busiest_follower(world)
        job.set_node_mbps(node, 250)
        world.run_for(60)
        job.set_node_mbps(node, NODE_MBPS)
        [target] = set(world.nodes) - {node, world.leader}
        faults.isolate(world, target, world.layout.round_seconds)

        finish_round(job, started_at)


def test_returning_replica_takes_its_share_within_the_attempt():
    with open_job() as job:
        wait_for_phase(world := job.world, "keys")
        node = get_busiest_follower(world)
        faults.isolate(world, node, 100)
        wait_for_phase(world, "upload")
        for item in set(world.nodes) - {node}:
            job.set_node_mbps(item, 500)

        result = job.run_round()

        assert (result.abort_count, result.cut_off_count) == (0, 0)
        assert result.received_gigabytes[world.nodes.index(node)] > result.uploaded_gigabytes / 2
