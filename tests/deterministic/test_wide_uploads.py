"""A nonnegative tensor near 0 takes about three times the usual bits, as Adam's second moment."""

import asyncio
import time

from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, parameter_count=2**18)
SLOW_SITE = 0


def test_trainer_that_uses_its_deadline_has_time_for_a_wide_upload():
    with open_world(0, LAYOUT) as world:
        workload, produce_update = world.workload, world.workload.produce_update
        workload.scales_by_version = dict.fromkeys(range(3), -1.0)  # All values rise from 0.
        create_result = workload.create_result

        def create_sparse_result(*arguments):
            result = create_result(*arguments)
            result.model["weight"][0] = 0
            return result

        async def train(index, model, context):
            if index == SLOW_SITE and not context.version:
                raise RuntimeError("so that the site learns nothing from an upload of its own")
            if index == SLOW_SITE:
                await asyncio.sleep(context.deadline - time.time())
            return await produce_update(index, model, context)

        workload.create_result, workload.produce_update = create_sparse_result, train
        world.sites[SLOW_SITE].uplink.bytes_per_second = 4 * LAYOUT.parameter_count / 8
        world.checker.faulty_sites = {SLOW_SITE}
        world.wait_for_version(3, 200)

    assert all(item.upload_bytes > 7 * LAYOUT.parameter_count for item in world.checker.attempts)
    assert world.checker.survivor_sets[1:] == [set(range(LAYOUT.site_count))] * 2
