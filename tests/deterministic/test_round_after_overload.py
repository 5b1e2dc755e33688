"""What a round on a slow node has measured does not slow the next one, in virtual time."""

import asyncio

import pytest

from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**18
SLOW_UPLOAD_SECONDS, TRAINING_SECONDS = 22, 16
UPLOAD_SIZE = 3 * PARAMETER_COUNT
SITE_COUNT = 5


def run_rounds(slow_version, node_rate=None):
    """Return the attempts after `slow_version`, during which the node's link has `node_rate`."""
    layout = Layout(
        replica_count=1,
        site_count=SITE_COUNT,
        sample_size=SITE_COUNT,
        min_survivors=3,
        parameter_count=PARAMETER_COUNT,
    )
    with open_world(0, layout) as world:

        async def train(result):
            if world.checker.head_version >= slow_version:
                await asyncio.sleep(TRAINING_SECONDS)
            return result

        world.workload.bugs_by_site = dict.fromkeys(range(SITE_COUNT), train)
        world.checker.max_error = 2e-4
        world.checker.is_abort_allowed = True
        world.sites[0].uplink.bytes_per_second = UPLOAD_SIZE / SLOW_UPLOAD_SECONDS
        node = world.nodes[0]
        world.wait_for_version(slow_version - 1, 200)
        assert world.run_for(100, lambda: world.phase == "upload")
        node.set_link_rate(node_rate or node.nominal_bytes_per_second)
        world.wait_for_version(slow_version, 200)
        node.set_link_rate(node.nominal_bytes_per_second)
        world.wait_for_version(slow_version + 1, 200)
    return [item for item in world.checker.attempts if item.base_version == slow_version]


@pytest.mark.parametrize("slow_version", [1, 3])
def test_uploads_that_a_node_slowed_do_not_lengthen_the_next_round(slow_version):
    (expected,) = run_rounds(slow_version)
    (record,) = run_rounds(slow_version, SITE_COUNT * UPLOAD_SIZE / 38)

    assert record.survivor_count == SITE_COUNT
    assert not record.has_early_plan
    assert record.narrow_upload_bytes == expected.narrow_upload_bytes
    assert record.ended_at - record.opened_at < expected.ended_at - expected.opened_at + 1
