"""The leadership leaves a replica that is slow at its work, and stays among equal ones.

Rates are stated for the main job's model, and scaled to this one.
"""

import contextlib

import pytest

from secagg.coordinator import probes, replication
from secagg.coordinator.ingest import state
from secagg.coordinator.leader.links import LinkHub
from secagg.protocol import health
from secagg.storage.blobs import BlobStore
from tests.deterministic import faults, network
from tests.deterministic.federation import Layout
from tests.deterministic.world import SiteMonitor, open_world

PARAMETER_COUNT = 2**19
MODEL_FACTOR = PARAMETER_COUNT / 20e6
MBPS = 125_000 * MODEL_FACTOR
SITE_COUNT = 12
REGION_LATENCIES = (0.0017, 0.0217, 0.025)
"""With the network's jitter, the round trips are about 70, 80 and 140 ms."""
LAYOUT = Layout(
    site_count=SITE_COUNT,
    sample_size=SITE_COUNT,
    min_survivors=8,
    parameter_count=PARAMETER_COUNT,
    round_seconds=600,
)


@pytest.fixture(autouse=True)
def scale_rates(monkeypatch):
    for module, name in (
        (replication, "_HEDGE_BYTES_PER_SECOND"),
        (replication, "_DISTANT_HEDGE_BYTES_PER_SECOND"),
        (state, "_CHECKPOINT_BYTES_PER_SECOND"),
        (probes, "_DISK_PROBE_BYTES_PER_SECOND"),
        (health, "_MIN_BUSY_DISK_RATE"),
    ):
        monkeypatch.setattr(module, name, getattr(module, name) * MODEL_FACTOR)
    # Otherwise the connections of one pull would queue several seconds of segments.
    monkeypatch.setattr(network, "_SEGMENT_SECONDS", 0.01)


@contextlib.contextmanager
def open_regions(seed, **options):
    """Yield at the first attempt's opening. The sites' uploads take 30 to 90 s."""
    with open_world(seed, LAYOUT, **options) as world:
        world.checker.max_error = 2e-4
        latencies = world.generator.sample(REGION_LATENCIES, 3)
        for node, latency in zip(world.nodes, latencies, strict=True):
            node.latency = latency
            node.set_link_rate(1000 * MBPS)
        for index, site in enumerate(world.sites):
            site.uplink.bytes_per_second = (6 + index) * MBPS
        assert world.run_for(60, lambda: world.phase == "keys")
        yield world


def measure_publication_seconds(world):
    """Return the time from the last upload that a node receives to the next version."""
    upload_times, record_upload = [], SiteMonitor.on_upload_received

    def record_time(*arguments):
        upload_times.append(world.now)
        record_upload(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SiteMonitor, "on_upload_received", record_time)
        world.wait_for_version(world.checker.head_version + 1, LAYOUT.round_seconds)
    return world.now - upload_times[-1]


@pytest.mark.parametrize(("mbps", "has_sites"), [(50, False), (100, True)])
def test_leader_without_a_verdict_hands_over_once_if_its_link_is_slow(mbps, has_sites):
    """As the leader, it would need 40 to 100 s for the publication."""
    with open_regions(0) as world:
        node, epoch = world.leader, world.checker.state.epoch
        node.set_link_rate(mbps * MBPS)
        if not has_sites:
            faults.cut_off_sites(world, node, LAYOUT.round_seconds)

        assert measure_publication_seconds(world) < 15
        assert world.checker.state.epoch == epoch + 1


@pytest.mark.parametrize("mbps", [1000, 100])
def test_equal_replicas_keep_their_leader(mbps):
    with open_regions(0) as world:
        epoch = world.checker.state.epoch
        for node in world.nodes:
            node.set_link_rate(mbps * MBPS)
        world.wait_for_version(1, LAYOUT.round_seconds)

        assert world.checker.state.epoch == epoch


def test_throttled_disk_has_one_verdict_for_as_long_as_it_is_slow(monkeypatch):
    with open_regions(0) as world:
        node, verdicts, set_verdicts = world.leader, [False], LinkHub.set_verdicts
        judge_name = next(item.name for item in world.nodes if item is not node)

        def record_change(hub, causes):
            if hub._own_links.config.name == judge_name and verdicts[-1] != (node.name in causes):
                verdicts.append(node.name in causes)
            set_verdicts(hub, causes)

        monkeypatch.setattr(LinkHub, "set_verdicts", record_change)
        node.disk.set_limits(8 * 2**20 * MODEL_FACTOR)

        assert measure_publication_seconds(world) < 15
        world.run_for(40)
        assert verdicts == [False, True] and world.leader is not node
        node.disk.set_limits(None)
        assert world.run_for(30, lambda: not verdicts[-1])


def test_returning_replica_downloads_the_base_model_before_old_versions():
    """It may have to lead, and rounds would then wait for that model."""
    layout = Layout(parameter_count=2**17)
    with open_world(0, layout) as world:
        world.checker.max_error = 2e-4
        node = next(item for item in world.nodes if item is not world.nodes[0])
        node.crash()
        world.scheduler.call_later(0.1, node.crash)
        world.wait_for_version(8, 8 * layout.round_seconds)
        world.workload.bugs_by_site = dict.fromkeys(range(layout.site_count), faults.hang)
        model = world.checker.state.base_manifest.model
        node.set_link_rate(model.size / 2)
        node.boot()
        started_at, blobs = world.now, BlobStore(node.directory.blob_directory)

        assert world.run_for(40, lambda: blobs.has_blob(model))
        assert world.now - started_at < 14
