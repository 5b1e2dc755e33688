"""Fast downloads wait for their turn during a slow one, and never delay it, in virtual time."""

import asyncio
import dataclasses

import numpy as np
import pytest

from secagg.coordinator.ingest import download_pacer, rate_reservations
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, parameter_count=2**19, round_seconds=240)
SLOW_RATE = 17_000


def run_third_round(monkeypatch, restarts_node):
    """Return the number of sites that hold the model after 6 s, and the round's duration."""
    monkeypatch.setattr("secagg.site.models.downloads.MIN_QUEUED_BYTES", 2**18)
    monkeypatch.setattr(download_pacer, "_MIN_RATE", 1e4)
    monkeypatch.setattr(rate_reservations, "_MAX_RATE_FRACTION", 1.0)
    # The two runs would otherwise differ by up to 1.5 s through the jitter of their reconnections.
    monkeypatch.setattr("random.uniform", lambda low, high: high)
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.workload.max_training_seconds = 1.0
        world.sites[0].downlink.bytes_per_second = SLOW_RATE
        world.wait_for_version(2, 3 * LAYOUT.round_seconds)
        started_at, sizes = world.now, [site.downlink.byte_count for site in world.sites]
        world.run_for(6)
        served_count = sum(
            site.downlink.byte_count - size > LAYOUT.parameter_count
            for site, size in zip(world.sites, sizes, strict=True)
        )
        if restarts_node:
            faults.crash(world, world.leader, 1)
        world.wait_for_version(3, LAYOUT.round_seconds)
        assert world.checker.survivor_sets[-1] == set(range(LAYOUT.site_count))
        return served_count, world.now - started_at


@pytest.mark.parametrize("restarts_node", [False, True])
def test_waiting_downloads_are_counted_without_a_delay(monkeypatch, restarts_node):
    paced_count, paced_seconds = run_third_round(monkeypatch, restarts_node)
    monkeypatch.setattr(download_pacer.DownloadPacer, "add_request", lambda *_: False)
    unpaced_count, unpaced_seconds = run_third_round(monkeypatch, restarts_node)

    assert paced_count < unpaced_count == LAYOUT.site_count - 1
    assert paced_seconds < unpaced_seconds + 1


def test_fast_links_fetch_the_first_model_in_turn_while_the_opening_awaits_a_slow_one():
    model_size, completed_at = 4 * LAYOUT.parameter_count, {}

    def record_downloads():
        for index, site in enumerate(world.sites):
            if site.downlink.byte_count > model_size:
                completed_at.setdefault(index, world.now)
        return world.phase == "report"

    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.sites[0].downlink.bytes_per_second = SLOW_RATE
        assert world.run_for(2 * LAYOUT.round_seconds, record_downloads)
        times = [completed_at[index] for index in range(1, LAYOUT.site_count)]
        assert min(np.diff([*times, world.now])) > 5

        world.wait_for_version(1, LAYOUT.round_seconds)
        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))]
        assert max(site.downlink.byte_count for site in world.sites) < 1.5 * model_size


def test_site_that_has_never_trained_needs_only_a_delta_when_its_attempt_opens():
    layout = dataclasses.replace(LAYOUT, site_count=12)
    model_size = 4 * layout.parameter_count
    with open_world(0, layout) as world:
        world.checker.max_error = 2e-4
        produce_update, sizes_at_training = world.workload.produce_update, {}

        async def train_slowly(index, model, context):
            sizes_at_training[index] = world.sites[index].downlink.byte_count
            await asyncio.sleep(0.6 * layout.round_seconds)
            return await produce_update(index, model, context)

        world.workload.produce_update = train_slowly
        world.wait_for_version(1, 2 * layout.round_seconds)
        sizes = [site.downlink.byte_count for site in world.sites]
        world.wait_for_version(2, 2 * layout.round_seconds)

        first_sample, second_sample = world.checker.survivor_sets
        assert second_sample - first_sample
        for index in second_sample - first_sample:
            assert sizes[index] > model_size
            assert sizes_at_training[index] - sizes[index] < 0.8 * model_size
        for index in set(range(layout.site_count)) - first_sample - second_sample:
            assert sizes[index] < model_size / 2


def test_announced_sites_fetch_their_base_once_in_the_pause_before_the_opening():
    layout = dataclasses.replace(LAYOUT, round_seconds=60, back_to_back=False)

    def count_bytes():
        return np.array([site.downlink.byte_count for site in world.sites])

    with open_world(0, layout) as world:
        world.wait_for_version(1, layout.round_seconds)
        sizes_at_version, delta_size = count_bytes(), world.checker.state.head_manifest.delta.size
        assert world.run_for(layout.round_seconds, lambda: world.phase != "idle")
        sizes_at_opening = count_bytes()
        world.wait_for_version(2, layout.round_seconds)

        assert all(sizes_at_opening - sizes_at_version > 0.8 * delta_size)
        assert all(count_bytes() - sizes_at_opening < 0.2 * delta_size)
