"""Fast uploads wait for their turn during a slow one, and never delay it, in virtual time."""

import contextlib

import pytest

from secagg.coordinator.ingest.upload_pacer import UploadPacer
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=8, sample_size=8, min_survivors=6, parameter_count=2**21)
SLOW_UPLOAD_SECONDS = 25
SLOW_RATE = 3 * LAYOUT.parameter_count / SLOW_UPLOAD_SECONDS


@contextlib.contextmanager
def open_upload_phase():
    """Yield the world 1.8 s into the upload phase."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.workload.max_training_seconds = 1.0
        world.sites[0].uplink.bytes_per_second = SLOW_RATE
        assert world.run_for(2 * LAYOUT.round_seconds, lambda: world.phase == "upload")
        world.run_for(1.8)
        yield world


def count_sent_uploads(world):
    return sum(site.uplink.byte_count > 2 * LAYOUT.parameter_count for site in world.sites)


def measure_remaining_seconds(world):
    started_at = world.now
    world.wait_for_version(1, LAYOUT.round_seconds)
    return world.now - started_at


@pytest.fixture(scope="module")
def unpaced_seconds():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(UploadPacer, "can_start", lambda *_: True)
        with open_upload_phase() as world:
            assert count_sent_uploads(world) == LAYOUT.site_count - 1
            return measure_remaining_seconds(world)


def get_other_node(world):
    slow_node = world.nodes_by_site[world.sites[0]]
    nodes = [node for node in world.nodes_by_site.values() if node is not slow_node]
    return max(nodes, key=nodes.count)


@pytest.mark.parametrize("fault", [faults.crash, faults.isolate])
def test_waiting_uploads_are_counted_without_a_delay(unpaced_seconds, fault):
    with open_upload_phase() as world:
        assert count_sent_uploads(world) < LAYOUT.site_count - 1
        fault(world, get_other_node(world), 600)

        assert measure_remaining_seconds(world) < unpaced_seconds + 1
        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))]


def measure_time_after_departure():
    """The site that vanishes needs 42 s, two others need 20 s, and the paced ones 5 s."""
    durations = [42, 20, 20] + [5] * 13
    layout = Layout(
        replica_count=1, site_count=16, sample_size=16, min_survivors=12, parameter_count=2**18
    )
    with open_world(0, layout) as world:
        world.checker.max_error, world.checker.faulty_sites = 2e-4, {0}
        for site, seconds in zip(world.sites, durations, strict=True):
            site.uplink.bytes_per_second = 3 * layout.parameter_count / seconds
        assert world.run_for(2 * layout.round_seconds, lambda: world.phase == "upload")
        world.run_for(14)
        faults.lose_power(world, world.sites[0], 600)
        return measure_remaining_seconds(world)


def test_no_paced_upload_ends_last_if_the_slowest_site_vanishes(monkeypatch):
    monkeypatch.setattr("secagg.coordinator.ingest.transfer_queue.MIN_QUEUED_BYTES", 0)
    # The default buffers would hold most of these small uploads.
    monkeypatch.setattr("secagg.site.rounds.uploads.CHUNK_BYTES", 2**14)
    monkeypatch.setattr("tests.deterministic.network._SEND_BUFFER_BYTES", 2**14)
    paced_seconds = measure_time_after_departure()
    monkeypatch.setattr(UploadPacer, "can_start", lambda *_: True)

    assert paced_seconds < measure_time_after_departure() + 0.5
