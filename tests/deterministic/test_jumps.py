"""Updates grow while a site on a slow link vanishes. No attempt may abort."""

import contextlib

import pytest

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(parameter_count=2**19, round_seconds=60)
SLOW_RATE = 4 * LAYOUT.parameter_count / 30
ALL_SITES = set(range(LAYOUT.site_count))


@contextlib.contextmanager
def open_second_round(jump):
    """Yield in the upload phase of version 2, whose updates are `jump` times as large."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.workload.scales_by_version.update(dict.fromkeys((1, 2), jump))
        world.sites[0].set_link_rate(SLOW_RATE)
        world.wait_for_version(1, 3 * LAYOUT.round_seconds)
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "upload")
        yield world


@pytest.mark.parametrize("jump", [1, 12, 100])
@pytest.mark.parametrize("down_seconds", [0.01, 1000], ids=["restarts", "stays_down"])
def test_slow_survivor_that_vanishes_is_counted(jump, down_seconds):
    with open_second_round(jump) as world:
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "confirm")
        faults.crash(world, world.sites[0], down_seconds)

        world.wait_for_version(2, 1)

        assert world.checker.survivor_sets == [ALL_SITES] * 2


@pytest.mark.parametrize("sent_bits", [1, 12, 18, 20, 22, 24])
def test_slow_site_that_vanishes_during_its_upload_costs_no_attempt(sent_bits):
    with open_second_round(100) as world:
        world.checker.faulty_sites, uplink = {0}, world.sites[0].uplink
        byte_count = uplink.byte_count + sent_bits * LAYOUT.parameter_count // 8
        assert world.run_for(LAYOUT.round_seconds, lambda: uplink.byte_count >= byte_count)
        world.sites[0].crash()

        world.wait_for_version(2, LAYOUT.round_seconds)

        assert [record.version for record in world.checker.attempts] == [1, 2]


@pytest.mark.parametrize("jump", [12, 100])
@pytest.mark.parametrize("crashed_index", range(3))
def test_jump_counts_the_slow_site_while_any_replica_crashes(jump, crashed_index):
    with open_second_round(jump) as world:
        uplink = world.sites[0].uplink
        byte_count = uplink.byte_count + 22 * LAYOUT.parameter_count // 8
        assert world.run_for(LAYOUT.round_seconds, lambda: uplink.byte_count >= byte_count)
        faults.crash(world, world.nodes[crashed_index], 1000)

        world.wait_for_version(3, 2 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [ALL_SITES] * 3


def test_jump_costs_no_attempt_if_an_uplink_carries_only_most_of_the_upload_in_time():
    with open_world(0, LAYOUT) as world:
        world.checker.max_error, world.checker.faulty_sites = 2e-4, {0}
        world.workload.scales_by_version.update(dict.fromkeys((2, 3), 100))
        bytes_per_round = 23 * LAYOUT.parameter_count / 8
        world.sites[0].uplink.bytes_per_second = bytes_per_round / LAYOUT.round_seconds

        world.wait_for_version(3, 5 * LAYOUT.round_seconds)

        assert [record.version for record in world.checker.attempts] == [1, 2, 3]
