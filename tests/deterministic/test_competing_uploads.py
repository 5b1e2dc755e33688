"""Two jobs' uploads wait for each other on one uplink. The checkers fail if a site is left out."""

import asyncio

from secagg.protocol.operations import AbortReason
from secagg.site.network import link, link_queue
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import JobWorld
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, parameter_count=2**18, round_seconds=60, back_to_back=False)


def test_site_is_counted_if_long_trainers_leave_time_for_only_one_of_its_uploads(monkeypatch):
    """The window has 54 s. The last reports come after 38 s, and each upload takes about 10 s."""
    for module in (link, link_queue):
        monkeypatch.setattr(module, "MIN_QUEUED_BYTES", module.MIN_QUEUED_BYTES // 76)

    async def delay_result(result):
        await asyncio.sleep(38)
        return result

    with open_world(0, LAYOUT, world_type=JobWorld) as world:
        world.sites[0].uplink.bytes_per_second = 4 * LAYOUT.parameter_count / 12
        for job, checker in world.checkers.items():
            checker.max_error = 6e-4
            checker.allowed_abort_reasons = {AbortReason.UPLOADS_DEFERRED}
            world.workloads[job].bugs_by_site[3] = delay_result
        world.create_second_job()

        world.wait_for_more_versions(2, 3 * LAYOUT.round_seconds)

        for checker in world.checkers.values():
            assert checker.survivor_sets == [{0, 1, 2, 3}] * 2
