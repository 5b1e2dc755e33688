"""A slow site sends its high bit planes last, and a round waits for them only after a jump."""

import contextlib
import dataclasses

import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic import faults
from tests.deterministic.checker import parse_bitmap
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(parameter_count=2**19, round_seconds=60)
SLOW_RATE = 4 * LAYOUT.parameter_count / 30
ALL_SITES = set(range(LAYOUT.site_count))


@contextlib.contextmanager
def open_second_round(jump):
    """Yield once the base parts of version 2 are in. Its updates are `jump` times as large."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.workload.scales_by_version.update(dict.fromkeys((1, 2), jump))
        world.sites[0].set_link_rate(SLOW_RATE)
        world.wait_for_version(1, 3 * LAYOUT.round_seconds)
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "publish")
        checkpoints = world.checker.state.attempt.run.checkpoints
        assert set().union(*(parse_bitmap(item.members) for item in checkpoints)) == ALL_SITES
        yield world


def test_steady_round_is_published_without_the_extension():
    with open_second_round(1) as world:
        faults.crash(world, world.sites[0], 1000)
        world.checker.is_exclusion_allowed = True

        world.wait_for_version(2, 1)

        assert not world.checker.attempts[1].waited_for_extensions
        assert world.checker.survivor_sets == [ALL_SITES] * 2


@pytest.mark.parametrize("jump", [12, 100])
@pytest.mark.parametrize("crashed_index", [None, 0, 1, 2])
def test_jump_waits_for_the_extension_while_any_replica_crashes(jump, crashed_index):
    with open_second_round(jump) as world:
        assert not world.run_for(1, lambda: world.checker.head_version == 2)
        if crashed_index is not None:
            faults.crash(world, world.nodes[crashed_index], 1000)

        world.wait_for_version(3, 2 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [ALL_SITES] * 3
        assert world.checker.attempts[1].waited_for_extensions or crashed_index is not None


def test_jump_aborts_once_if_the_slow_site_leaves_before_its_extension():
    with open_second_round(12) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        faults.crash(world, world.sites[0], 8)

        world.wait_for_version(2, 4 * LAYOUT.round_seconds)

        assert world.checker.attempts[1].abort_reason is AbortReason.EXTENSION_MISSING
        assert "site-1" in world.checker.attempts[1].abort_message
        assert world.checker.survivor_sets == [ALL_SITES] * 2


@contextlib.contextmanager
def open_world_with_late_extension(layout):
    """Version 3 needs the extension of site 0, whose uplink carries only its base part in time."""
    with open_world(0, layout) as world:
        world.checker.max_error = 2e-4
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.workload.scales_by_version.update(dict.fromkeys((2, 3), 100))
        bytes_per_round = 23 * layout.parameter_count / 8
        world.sites[0].uplink.bytes_per_second = bytes_per_round / layout.round_seconds
        yield world


def test_jump_aborts_once_if_the_extension_cannot_arrive_by_the_deadline():
    layout = dataclasses.replace(LAYOUT, site_count=8, sample_size=8, min_survivors=5)
    with open_world_with_late_extension(layout) as world:
        world.wait_for_version(3, 5 * layout.round_seconds)

        reasons = [record.abort_reason for record in world.checker.attempts]
        assert reasons == [None, None, AbortReason.EXTENSION_MISSING, None]


def test_no_later_retry_of_the_round_has_extensions():
    with open_world_with_late_extension(LAYOUT) as world:
        assert world.run_for(8 * LAYOUT.round_seconds, lambda: len(world.checker.attempts) == 5)

        reasons = [record.abort_reason for record in world.checker.attempts[2:]]
        assert reasons == [AbortReason.EXTENSION_MISSING, *[AbortReason.RETRY_RULE] * 2]
