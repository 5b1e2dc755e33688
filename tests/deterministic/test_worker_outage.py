"""The leader keeps running while no worker accepts sites."""

import pytest

from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

OUTAGE_SECONDS = 15


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(
    "phase", ["keys", "report", "size_reveal", "bound_confirm", "upload", "reveal"]
)
def test_attempt_resumes_after_an_outage_of_all_workers(phase, replica_count):
    layout = Layout(replica_count=replica_count, round_seconds=40)
    with open_world(0, layout) as world:
        world.wait_for_version(1, layout.round_seconds)
        assert world.run_for(layout.round_seconds, lambda: world.phase == phase)

        restart_time = world.now + OUTAGE_SECONDS
        for node in world.nodes:
            node.can_start_programs = lambda: world.now >= restart_time
            node.kill_process("worker-0")
        world.wait_for_version(2, layout.round_seconds)

    assert [record.survivor_count for record in world.checker.attempts] == [4, 4]
