"""A path's rate is measured with few bytes, and a long round trip is not taken for a slow link."""

import asyncio

import pytest

from secagg.coordinator.probes import PathProbe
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
