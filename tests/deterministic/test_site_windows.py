"""A site whose window opens and closes while the others train, in virtual time."""

import functools
import time

from secagg.site.agent import SiteAgent
from secagg.site.options import SiteOptions
from tests.deterministic.federation import Layout
from tests.deterministic.machine import UNIX_TIME_AT_START
from tests.deterministic.world import SiteMonitor, World, open_world

LAYOUT = Layout(
    replica_count=1,
    site_count=5,
    sample_size=4,
    parameter_count=2**16,
    round_seconds=25,
    back_to_back=False,
)
MODEL_BYTES = 4 * LAYOUT.parameter_count
OPENS_AT = 120 - UNIX_TIME_AT_START % 60
CLOSES_AT = OPENS_AT + 180


class WindowWorld(World):
    async def _run_site(self, machine, index):
        times = (time.localtime(UNIX_TIME_AT_START + item) for item in (OPENS_AT, CLOSES_AT))
        window = "-".join(time.strftime("%H:%M", item) for item in times)
        await SiteAgent(
            machine.directory,
            functools.partial(self.workload.produce_update, index),
            observer=SiteMonitor(self, machine),
            options=SiteOptions.parse(None, window if index == 0 else None),
        ).run()


def test_site_is_sampled_and_transfers_models_only_inside_its_window():
    with open_world(0, LAYOUT, world_type=WindowWorld) as world:
        site = world.sites[0]

        def count_bytes_until(end_time):
            byte_count = site.uplink.byte_count + site.downlink.byte_count
            world.run_for(end_time - world.now)
            return site.uplink.byte_count + site.downlink.byte_count - byte_count

        assert count_bytes_until(OPENS_AT) < MODEL_BYTES / 2
        assert count_bytes_until(CLOSES_AT) > 2 * MODEL_BYTES
        assert count_bytes_until(CLOSES_AT + 75) < MODEL_BYTES / 2

        records = world.checker.attempts
        assert all(record.survivor_count == 4 and not record.exclusions for record in records)
        opening_times = [
            record.opened_at - UNIX_TIME_AT_START
            for record, survivors in zip(records, world.checker.survivor_sets, strict=True)
            if 0 in survivors
        ]
        assert min(opening_times) >= OPENS_AT
        assert max(opening_times) + LAYOUT.round_seconds <= CLOSES_AT
