"""The probes of one of three replicas with the alliance's workload, on a simulated clock."""

import asyncio
import math
from pathlib import Path
from types import SimpleNamespace

import pytest

from secagg.concurrency import Notifier, get_monotonic_time
from secagg.coordinator import probe_schedule
from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.probes import Probes
from secagg.protocol.health import Workload
from secagg.protocol.settings import Settings

WORKLOAD = Workload.create(Settings(), model_bytes=80_000_000, sample_size=600, node_count=3)
DAY_SECONDS = 86_400
CONNECTION_BYTES = 8000
"""A handshake with certificates in both directions, and the headers of one request."""


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Skips to the next timer instead of waiting for it."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector.select = self._advance_time

    def _advance_time(self, timeout_seconds):
        self._now += timeout_seconds
        return []

    def time(self):
        return self._now


class Node(Probes):
    def __init__(self, monkeypatch, latency_seconds=0.001, link_rate=100e6):
        self.latency_seconds, self.link_rate, self.is_disk_slow = latency_seconds, link_rate, False
        self.download_sizes, self.disk_probe_times, self.opens_at = [], [], math.inf
        self.links = SimpleNamespace(
            states={"job": SimpleNamespace(attempt=None)},
            workload=WORKLOAD,
            epoch=1,
            degradation=None,
            changed=Notifier(),
            health=HealthReporter(),
            clock=SimpleNamespace(get_time=get_monotonic_time),
        )
        monkeypatch.setattr(probe_schedule, "get_idle_seconds", lambda _, now: self.opens_at - now)
        replicas = [type("Address", (), {"name": name}) for name in "abc"]
        services = SimpleNamespace(
            directory=SimpleNamespace(data_directory=Path()),
            links=self.links,
            health=self.links.health,
            config=SimpleNamespace(name="a", replicas=replicas, is_replica=True),
            peers=SimpleNamespace(linked_nodes=replicas, degradations={}),
        )
        super().__init__(services, None)

    async def _probe_cpu(self):
        return True

    _check_replication = _probe_cpu

    async def _write_disk(self, size):
        self.disk_probe_times.append(get_monotonic_time())
        await asyncio.sleep(1.5 * self.is_disk_slow)
        return True

    def _get_distance_seconds(self, node):
        return 0.0

    async def _download(self, node, size):
        received_size = min(size, self.link_rate * (1 - self.latency_seconds))
        self.download_sizes.append(received_size)
        return received_size / (self.latency_seconds + received_size / self.link_rate)

    async def count_disk_probes(self, seconds):
        count = len(self.disk_probe_times)
        self.links.changed.notify()
        await asyncio.sleep(seconds)
        return len(self.disk_probe_times) - count


def run_node(monkeypatch, check, **options):
    async def run_check():
        node = Node(monkeypatch, **options)
        task = asyncio.create_task(node.run())
        await asyncio.sleep(15)
        await check(node)
        assert not task.done()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_check())


@pytest.mark.parametrize("latency_seconds", [0.001, 0.4])
def test_idle_probes_of_three_replicas_send_under_200_megabytes_a_day(monkeypatch, latency_seconds):
    async def check(node):
        assert await node.count_disk_probes(DAY_SECONDS) <= DAY_SECONDS / 60 + 1
        assert min(node.links.health.report.probe_rates.values()) >= WORKLOAD.flow_rate
        assert 50e6 < 3 * sum(size + CONNECTION_BYTES for size in node.download_sizes) < 150e6

    run_node(monkeypatch, check, latency_seconds=latency_seconds)


def test_idle_path_that_stays_slow_is_measured_ever_more_rarely(monkeypatch):
    async def check(node):
        await asyncio.sleep(DAY_SECONDS)
        assert max(node.links.health.report.probe_rates.values()) < WORKLOAD.flow_rate
        assert 80 <= sum(size > 1e6 for size in node.download_sizes) / 2 < 160

    run_node(monkeypatch, check, link_rate=1.25e6)


def test_idle_node_repeats_a_slow_probe_until_it_passes(monkeypatch):
    async def check(node):
        node.is_disk_slow = True
        await asyncio.sleep(60)
        assert node.links.health.report.disk_seconds > 1
        assert await node.count_disk_probes(20) == 10

        node.is_disk_slow = False
        assert await node.count_disk_probes(50) == 1
        assert node.links.health.report.disk_seconds == 0

    run_node(monkeypatch, check)


@pytest.mark.parametrize("change", ["suspicion", "election"])
def test_idle_node_probes_for_a_while_after_a_change(monkeypatch, change):
    async def check(node):
        if change == "suspicion":
            node.links.health.suspected_names = {"b"}
        else:
            node.links.epoch += 1

        assert await node.count_disk_probes(15) in (5, 6, 7)
        assert await node.count_disk_probes(40) == 0

    run_node(monkeypatch, check)


def test_probes_begin_in_time_for_a_verdict_before_the_attempt_and_last_while_it_is_open(
    monkeypatch,
):
    async def check(node):
        node.opens_at = get_monotonic_time() + 30
        assert await node.count_disk_probes(19) == 0
        assert await node.count_disk_probes(11) >= 5

        node.links.states["job"].attempt = object()
        assert await node.count_disk_probes(100) == 50

    run_node(monkeypatch, check)


async def measure_degraded_seconds(node, workload, model_bytes, disk_rate):
    """Return how long the disk's probes stay slow after one delayed fsync has earned a verdict."""

    async def write_disk(size):
        await asyncio.sleep(1.5 * node.is_disk_slow + size / disk_rate)
        return True

    node._write_disk, node.links.workload = write_disk, workload
    manifest = SimpleNamespace(model=SimpleNamespace(size=model_bytes))
    node.links.states["job"] = SimpleNamespace(attempt=object(), base_manifest=manifest)
    node.is_disk_slow, node.links.degradation = True, "an fsync takes 1.5 s or more"
    await node.count_disk_probes(14)
    node.is_disk_slow = False
    for seconds in range(int(4 * workload.round_seconds)):
        if node.links.health.report.disk_seconds <= 1:
            return seconds
        await asyncio.sleep(1)
    return math.inf


def test_modest_disk_that_suffices_for_the_round_returns_at_once(monkeypatch):
    workload = Workload.create(Settings(round_seconds=300), 6_000_000, sample_size=6, node_count=3)

    async def check(node):
        assert await measure_degraded_seconds(node, workload, 6_000_000, disk_rate=4e6) < 10

    run_node(monkeypatch, check)


def test_disk_below_the_rounds_rate_returns_after_two_rounds_of_each_verdict(monkeypatch):
    async def check(node):
        for _ in range(2):
            seconds = await measure_degraded_seconds(node, WORKLOAD, 80_000_000, disk_rate=20e6)
            assert seconds == pytest.approx(2 * WORKLOAD.round_seconds, abs=20)
            await asyncio.sleep(60)
            assert node.links.health.report.disk_seconds == 0
            node.links.degradation = None
            await asyncio.sleep(10)

    run_node(monkeypatch, check)
