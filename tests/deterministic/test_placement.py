"""A slow follower costs the scaled main job hardly any time, and a restarted one gets its share."""

import fcntl
import os
import pickle

import pytest

from tests.deterministic import faults
from tests.deterministic.scaled_job import open_scaled_job

OPTIONS = {"sample_size": 20, "site_count": 20}
MAX_ADDED_SECONDS = 25


def wait_for_phase(world, phase):
    assert world.run_for(world.layout.round_seconds, lambda: world.phase == phase)


def list_sites(world, node):
    return [site for site in world.sites if world.nodes_by_site[site] is node]


def select_follower(world):
    """Return the one with the slowest link among its sites, or else with the most sites."""
    followers = (node for node in world.nodes if node is not world.leader)

    def get_rank(node):
        rates = [site.uplink.bytes_per_second for site in list_sites(world, node)]
        return min(rates), -len(rates)

    return min(followers, key=get_rank)


def run_first_round(phase, delay_seconds=0, mbps=None):
    with open_scaled_job(0, **OPTIONS) as job:
        world = job.world
        wait_for_phase(world, "keys")
        node = select_follower(world)

        def throttle_follower():
            if world.phase != phase:
                world.scheduler.call_later(1, throttle_follower)
            elif mbps:
                world.scheduler.call_later(delay_seconds, job.set_node_mbps, node, mbps)

        throttle_follower()
        return job.run_round()


@pytest.fixture(scope="module")
def get_round_result(tmp_path_factory):
    """Like `run_first_round`, but all xdist workers share one run for each list of arguments."""
    directory = tmp_path_factory.getbasetemp()
    directory = directory.parent if "PYTEST_XDIST_WORKER" in os.environ else directory

    def get_result(*arguments):
        with (directory / f"placement-{'-'.join(map(str, arguments))}").open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            if not (data := file.read()):
                file.write(data := pickle.dumps(run_first_round(*arguments)))
        return pickle.loads(data)

    return get_result


def test_no_site_moves_without_a_fault(get_round_result):
    assert get_round_result("keys").move_count == 0


@pytest.mark.parametrize(
    ("phase", "delay_seconds", "mbps", "max_repeated_fraction"),
    [("keys", 0, 250, 0.02), ("upload", 30, 150, 0.1)],
)
def test_slow_follower_hardly_delays_the_round(
    get_round_result, phase, delay_seconds, mbps, max_repeated_fraction
):
    """A follower that is throttled late holds prefixes that their sites can repeat sooner."""
    result, baseline = get_round_result(phase, delay_seconds, mbps), get_round_result("keys")

    assert (result.abort_count, result.cut_off_count) == (0, 0)
    assert result.seconds < baseline.seconds + MAX_ADDED_SECONDS
    assert result.uploaded_gigabytes < (1 + max_repeated_fraction) * baseline.uploaded_gigabytes
    assert result.move_count <= OPTIONS["site_count"] / 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="PROM-96: sites repeat the prefixes that have no mirror",
)
def test_follower_that_is_throttled_during_the_uploads_makes_no_site_repeat_bytes(get_round_result):
    result, baseline = get_round_result("upload", 30, 150), get_round_result("keys")

    assert result.uploaded_gigabytes < 1.01 * baseline.uploaded_gigabytes


def test_restarted_follower_takes_its_share_of_the_uploads_within_the_attempt():
    with open_scaled_job(0, **OPTIONS) as job:
        world = job.world
        wait_for_phase(world, "report")
        node = select_follower(world)
        home_sites = list_sites(world, node)
        faults.crash(world, node, 30)
        world.run_for(25)
        assert list_sites(world, node) == []
        wait_for_phase(world, "upload")

        assert len(list_sites(world, node)) >= len(home_sites) / 2


def test_site_that_reaches_only_the_slow_follower_is_counted():
    with open_scaled_job(0, **OPTIONS) as job:
        world = job.world
        wait_for_phase(world, "keys")
        node = select_follower(world)
        site = min(list_sites(world, node), key=lambda item: item.uplink.bytes_per_second)
        for other in world.nodes:
            if other is not node:
                world.network.block_path(site, other, 10 * world.layout.round_seconds)
        job.set_node_mbps(node, 400)
        result = job.run_round()

        assert (result.abort_count, result.cut_off_count) == (0, 0)
        assert world.nodes_by_site[site] is node
        assert len(list_sites(world, node)) <= 2
