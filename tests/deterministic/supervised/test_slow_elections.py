"""An election between two saturated replicas takes one durable write, and has one winner."""

import pytest

from tests.deterministic import faults
from tests.deterministic.supervised.test_staged_faults import open_idle_world

DETECTION_SECONDS = 5.0


@pytest.mark.parametrize(("fsync_seconds", "cpu_slowdown"), [(4.0, 1), (10.0, 30)])
def test_claim_that_waits_for_a_slow_disk_is_not_superseded(fsync_seconds, cpu_slowdown):
    with open_idle_world() as (world, (leader, first, second)):
        first.disk.fsync_seconds, second.cpu_slowdown = fsync_seconds, cpu_slowdown
        world.run_for(10.0)
        expected_epoch = world.checker.state.epoch + 1

        faults.isolate(world, leader, 1000.0)

        timeout_seconds = DETECTION_SECONDS + 2 * fsync_seconds  # The file and its directory
        assert world.run_for(timeout_seconds, lambda: world.checker.state.epoch == expected_epoch)
        world.run_for(timeout_seconds)
        assert world.checker.state.epoch == expected_epoch
