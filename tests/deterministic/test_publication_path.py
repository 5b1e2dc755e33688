"""What lies between the last upload and the version in three regions, in virtual time."""

import asyncio
import contextlib
import math

import pytest
from msgspec.structs import replace

from secagg.coordinator import blob_pull
from secagg.coordinator.blob_pull import PullReceiver
from secagg.coordinator.ingest.sum_patch import MirroredSums
from tests.deterministic.federation import Layout
from tests.deterministic.world import SiteMonitor, open_world
from tests.support.corruption import flip_bit

LAYOUT = Layout(
    site_count=5, sample_size=5, min_survivors=4, parameter_count=2**17, round_seconds=120
)
MODEL_BYTES = 4 * LAYOUT.parameter_count
NODE_LATENCIES = (0.0017, 0.0217, 0.025)
"""With the network's jitter, the round trips are about 70, 80 and 140 ms."""
UPLOAD_SECONDS = 40


class Trace:
    def __init__(self, world):
        self.world = world
        self.uploaded_at = 0.0
        self.download_phases = []
        """For each sum that a replica has begun to download whole."""

    def measure_publication_seconds(self):
        world = self.world
        world.wait_for_version(world.checker.head_version + 1, LAYOUT.round_seconds)
        assert len(world.checker.survivor_sets[-1]) == LAYOUT.site_count
        assert not any(record.abort_reason for record in world.checker.attempts)
        return world.now - self.uploaded_at


@contextlib.contextmanager
def open_second_upload_phase(monkeypatch):
    on_upload_received, download_blob = SiteMonitor.on_upload_received, PullReceiver._download_blob

    def record_upload(*arguments):
        trace.uploaded_at = trace.world.now
        on_upload_received(*arguments)

    def record_download(receiver, blob):
        trace.download_phases.append(trace.world.phase)
        return download_blob(receiver, blob)

    monkeypatch.setattr(SiteMonitor, "on_upload_received", record_upload)
    monkeypatch.setattr(PullReceiver, "_download_blob", record_download)
    with open_world(0, LAYOUT) as world:
        trace = Trace(world)
        for node, latency in zip(world.nodes, NODE_LATENCIES, strict=True):
            node.latency = latency
        for site in world.sites:
            site.uplink.bytes_per_second = MODEL_BYTES / UPLOAD_SECONDS
        world.checker.max_error = 2e-4
        world.wait_for_version(1, LAYOUT.round_seconds)
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "upload")
        assert set(world.nodes_by_site.values()) == set(world.nodes)
        trace.download_phases.clear()
        yield trace


def test_no_sum_of_slow_uploads_crosses_a_path(monkeypatch):
    with open_second_upload_phase(monkeypatch) as trace:
        assert trace.measure_publication_seconds() < 3
        assert not trace.download_phases


def test_sum_is_downloaded_if_its_rebuild_fails_stalls_or_is_wrong(monkeypatch):
    build_sum = MirroredSums.build_sum

    def build_from_corrupt_mirror(sums, derived, patch):
        files = sums._staging.get_run(sums._follower.view.run)
        flip_bit(files._get_path(derived.remainders[0].slot), 9)
        return build_sum(sums, derived, patch)

    async def build_zeros(sums, derived, patch):
        return memoryview(bytes(sums._follower.view.run.upload_format.sum_size))

    faults = [build_from_corrupt_mirror, build_zeros, lambda *arguments: asyncio.Future()]
    with open_second_upload_phase(monkeypatch) as trace:
        monkeypatch.setattr(
            MirroredSums,
            "build_sum",
            lambda *arguments: (faults.pop() if faults else build_sum)(*arguments),
        )

        assert trace.measure_publication_seconds() < 5
        assert not faults
        assert len(trace.download_phases) >= 3


@pytest.mark.parametrize("download_seconds", [math.inf, 1.0], ids=["unmeasured", "fast_path"])
def test_long_rebuild_delays_no_download(monkeypatch, download_seconds):
    store_sum, builds = PullReceiver._store_sum, []

    def store_with_duration(receiver, blob, derived, builder):
        derived = replace(derived, download_seconds=download_seconds)
        return store_sum(receiver, blob, derived, builder)

    def stall_build(*arguments):
        builds.append(arguments)
        return asyncio.Future()

    with open_second_upload_phase(monkeypatch) as trace:
        monkeypatch.setattr(blob_pull, "_REBUILD_BYTES_PER_SECOND", MODEL_BYTES / 10)
        monkeypatch.setattr(PullReceiver, "_store_sum", store_with_duration)
        monkeypatch.setattr(MirroredSums, "build_sum", stall_build)

        assert trace.measure_publication_seconds() < 3
        assert bool(builds) == math.isinf(download_seconds)
