"""A path's rate is measured with few bytes, and a long round trip is not taken for a slow link."""

import asyncio
import itertools
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from secagg.coordinator import probes
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.probes import PathProbe, measure_cpu_step
from secagg.protocol.health import PROBE_SECONDS

REQUIRED_RATE = 5e6


class SimulatedPath:
    def __init__(self, rate, latency_seconds):
        self.rate, self.latency_seconds, self.sizes = rate, latency_seconds, []
        self._probe = PathProbe(self._download)

    async def _download(self, size):
        self.sizes.append(size)
        seconds = self.latency_seconds + size / self.rate
        return min(size / seconds, self.rate * (PROBE_SECONDS - self.latency_seconds))

    def list_sufficient_results(self, count):
        rates = [asyncio.run(self._probe.measure_rate(REQUIRED_RATE)) for _ in range(count)]
        return [rate >= REQUIRED_RATE for rate in rates]


@pytest.mark.parametrize(
    ("rate", "latency_seconds", "is_sufficient", "expected_full_count"),
    [
        pytest.param(100e6, 0.001, True, 0, id="local"),
        pytest.param(100e6, 0.4, True, 1, id="distant"),
        pytest.param(1.25e6, 0.001, False, 5, id="throttled"),
        pytest.param(1e4, 0.001, False, 0, id="congested"),
    ],
)
def test_full_probe_runs_only_while_the_short_one_proves_nothing(
    rate, latency_seconds, is_sufficient, expected_full_count
):
    path = SimulatedPath(rate, latency_seconds)

    assert path.list_sufficient_results(5) == [is_sufficient] * 5
    assert path.sizes.count(REQUIRED_RATE * PROBE_SECONDS) == expected_full_count


def test_distant_path_is_measured_again_once_it_slows_down():
    path = SimulatedPath(100e6, 0.1)
    assert path.list_sufficient_results(2) == [True, True]

    path.rate = 0.5e6

    assert path.list_sufficient_results(1) == [False]


@pytest.mark.parametrize(
    ("first_seconds", "later_seconds", "expected_step_count", "expected_seconds"),
    [
        pytest.param(0.001, 0.001, 1, 0.001, id="healthy"),
        pytest.param(0.09, 0.0, 5, 0.018, id="one_preemption"),
        pytest.param(0.125, 0.125, 8, 0.125, id="slow"),
    ],
)
def test_cpu_steps_repeat_only_while_they_are_behind_schedule(
    monkeypatch, first_seconds, later_seconds, expected_step_count, expected_seconds
):
    durations, elapsed = itertools.chain([first_seconds], itertools.repeat(later_seconds)), []
    monkeypatch.setattr(probes, "run_cpu_step", lambda: elapsed.append(next(durations)))
    monkeypatch.setattr(probes, "get_monotonic_time", lambda: sum(elapsed))

    seconds, _ = asyncio.run(measure_cpu_step())

    assert (len(elapsed), seconds) == (expected_step_count, pytest.approx(expected_seconds))


def create_disk_services(data_directory):
    return SimpleNamespace(
        directory=SimpleNamespace(data_directory=data_directory),
        follower=SimpleNamespace(state=None),
        links=None,
        peers=None,
        staging=Staging(data_directory / "staging"),
        health=Mock(report=SimpleNamespace(disk_seconds=0.0, failure="")),
    )


def test_disk_probe_reports_an_unusable_staging_directory(tmp_path):
    services = create_disk_services(tmp_path)
    assert asyncio.run(probes.Probes(services, None)._write_disk())
    (tmp_path / "staging").rmdir()
    (tmp_path / "staging").touch()

    assert not asyncio.run(probes.Probes(services, None)._write_disk())
    assert str(tmp_path / "staging") in services.health.report_failure.call_args.args[0]


def test_disk_probe_includes_a_stall_of_the_staging_directory(tmp_path):
    services, is_measured, outcomes = create_disk_services(tmp_path), threading.Event(), []
    services.staging.probe_directory = lambda: outcomes.append(is_measured.wait(60))
    services.health.set_measurements = lambda disk_seconds: is_measured.set()
    node_probes = probes.Probes(services, None)

    asyncio.run(node_probes._time_probe("disk_seconds", node_probes._write_disk()))

    assert outcomes == [True]


@pytest.mark.parametrize(("link_rate", "is_sufficient"), [(37e6, True), (1.25e6, False)])
def test_round_trips_of_a_distant_path_are_no_fault_but_a_slow_link_is(link_rate, is_sufficient):
    round_trip_counts, sizes = itertools.cycle([9, 2, 11, 4]), []

    async def download(size):
        sizes.append(size)
        return size / (0.15 * next(round_trip_counts) + size / link_rate)

    probe = PathProbe(download)
    rates = [asyncio.run(probe.measure_rate(REQUIRED_RATE, distance_seconds=1.8)) for _ in range(8)]

    assert {rate >= REQUIRED_RATE for rate in rates} == {is_sufficient}
    assert sizes.count(REQUIRED_RATE * PROBE_SECONDS) == (1 if is_sufficient else 8)
