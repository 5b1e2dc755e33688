"""A replica fails during uploads that the wait for trainers has moved to the end of the attempt.

The checker raises on an abort, and on a live site that is left out.
"""

import asyncio
import collections
import time

import pytest

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**16
UPLOAD_BYTES = 3.3 * PARAMETER_COUNT
HUNG_SITE = 4


def run_late_failover(round_seconds, upload_seconds, base_version, *, has_hung_trainer):
    """Without a hung trainer, all trainers of `base_version` return at `context.deadline`."""
    layout = Layout(
        site_count=5,
        sample_size=5,
        min_survivors=3,
        parameter_count=PARAMETER_COUNT,
        round_seconds=round_seconds,
    )
    with open_world(0, layout) as world:
        produce_update = world.workload.produce_update

        async def train(index, model, context):
            if context.version == base_version and not has_hung_trainer:
                await asyncio.sleep(context.deadline - time.time())
            elif context.version == base_version and index == HUNG_SITE:
                await asyncio.Event().wait()
            return await produce_update(index, model, context)

        world.workload.produce_update = train
        world.checker.faulty_sites = {HUNG_SITE} if has_hung_trainer else set()
        sites = world.sites[:HUNG_SITE]
        for site in sites:
            site.uplink.bytes_per_second = UPLOAD_BYTES / upload_seconds
        world.wait_for_version(base_version, round_seconds)
        assert world.run_for(2 * round_seconds, lambda: world.phase == "upload")
        world.run_for(0.85 * upload_seconds)
        [(node, _)] = collections.Counter(map(world.nodes_by_site.get, sites)).most_common(1)
        assert world.phase == "upload"

        faults.pause(world, node, round_seconds)
        world.wait_for_version(base_version + 1, round_seconds)

    assert len(world.checker.attempts) == base_version + 1
    return world.checker.survivor_sets[-1]


@pytest.mark.parametrize(
    ("round_seconds", "upload_seconds", "base_version"), [(60, 3.8, 0), (120, 4.2, 0), (600, 10, 1)]
)
def test_hung_trainer_leaves_time_for_a_failover(round_seconds, upload_seconds, base_version):
    survivors = run_late_failover(
        round_seconds, upload_seconds, base_version, has_hung_trainer=True
    )

    assert survivors == set(range(4))


@pytest.mark.parametrize(("round_seconds", "upload_seconds"), [(120, 3.2), (120, 4.8)])
def test_trainers_that_use_their_deadline_leave_time_for_a_failover(round_seconds, upload_seconds):
    survivors = run_late_failover(round_seconds, upload_seconds, 1, has_hung_trainer=False)

    assert survivors == set(range(5))
