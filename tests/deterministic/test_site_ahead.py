"""A site that has seen a version above the cluster's head reconnects for ever."""

from secagg.protocol.operations import Exclusion
from secagg.site.rounds.guard import open_guard
from tests.deterministic.checker import parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world


def test_site_that_is_ahead_delays_no_round_and_is_named():
    with open_world(0, Layout(back_to_back=False)) as world:
        world.checker.faulty_sites, site = {0}, world.sites[0]
        run_site = site.programs["main"]

        async def run_site_with_later_version():
            with open_guard(site.directory.data_directory) as guard:
                await guard.store_version(1000, bytes(32))
            await run_site()

        site.programs["main"] = run_site_with_later_version

        world.wait_for_version(2, 300)

        record = world.checker.attempts[-1]
        assert record.ended_at - record.opened_at < 2
        assert parse_indexes(record.exclusions[Exclusion.AHEAD_OF_CLUSTER]) == [0]
