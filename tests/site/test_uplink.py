"""The estimate of the uplink's rate, from probes whose durations are given."""

import asyncio
import itertools
from unittest.mock import AsyncMock

import pytest

from secagg.protocol.rounds.requests import build_requests
from secagg.site import uplink
from tests.protocol import memory_run
from tests.site.scenario import OTHER_SITES, Scenario
from tests.support.polling import wait_until

SLOW_RATE = 250_000
LATENCY_SECONDS = 0.05


def estimate_rate(monkeypatch, model_bytes, round_seconds, link_rate, delays=(0.0,)):
    """Return the estimate and the probes' sizes. `delays` are added to the requests in turn."""
    estimator, sizes, delays = uplink.UplinkEstimator(None, None), [], itertools.cycle(delays)

    async def time_probe(size):
        sizes.append(size)
        return LATENCY_SECONDS + size / link_rate + next(delays)

    monkeypatch.setattr(estimator, "_time_probe", time_probe)
    monkeypatch.setattr(uplink, "_PROBE_INTERVAL_FRACTION", 0)
    asyncio.run(estimator._measure_rate(model_bytes, round_seconds))
    return estimator.meter.rate, [size for size in sizes if size]


def test_overstated_latency_does_not_multiply_the_rate_of_a_slow_link(monkeypatch):
    rate, sizes = estimate_rate(monkeypatch, 10**7, 60, SLOW_RATE, delays=(0.12, 0.0))

    assert SLOW_RATE <= rate < 1.3 * SLOW_RATE
    assert sum(sizes) < 0.09 * 10**7


def test_stall_of_the_last_probe_does_not_lower_the_rate(monkeypatch):
    delays = [0.0, 0.5] * 4 + [0.0, 0.0] + [0.0, 6.0]

    rate, _ = estimate_rate(monkeypatch, 80 * 10**6, 600, 400_000, delays)

    assert rate == pytest.approx(400_000, abs=1)


def test_fast_link_is_recognized_after_five_stalled_probes(monkeypatch):
    rate, _ = estimate_rate(monkeypatch, 10**7, 30, 10**8, [0.0, 0.9] * 5 + [0.0, 0.0])

    assert rate > 10**7


def test_probe_that_lasts_a_second_is_not_enlarged(monkeypatch):
    rate, sizes = estimate_rate(monkeypatch, 80 * 10**6, 600, SLOW_RATE)

    assert rate == pytest.approx(SLOW_RATE, abs=1)
    assert sizes == [312_500] * 6


def test_fast_link_is_probed_once(monkeypatch):
    assert estimate_rate(monkeypatch, 80 * 10**6, 600, 10**8)[1] == [312_500]


def test_upload_waits_for_the_probe_in_flight_and_ends_the_others(monkeypatch):
    estimator, sizes = uplink.UplinkEstimator(None, None), []
    estimator.meter.rate = SLOW_RATE // 3

    async def time_probe(size):
        sizes.append(size)
        await asyncio.sleep(0)
        return LATENCY_SECONDS + size / SLOW_RATE

    async def get_rate_at_upload():
        async with asyncio.TaskGroup() as group:
            group.create_task(estimator._measure_rate(80 * 10**6, 600))
            await asyncio.sleep(0)
            await estimator.suspend_probes()
            return estimator.meter.rate

    monkeypatch.setattr(estimator, "_time_probe", time_probe)
    monkeypatch.setattr(uplink, "_PROBE_INTERVAL_FRACTION", 0)

    assert asyncio.run(get_rate_at_upload()) == pytest.approx(SLOW_RATE, abs=1)
    assert sizes == [0, 312_500]


@pytest.mark.parametrize("is_main", [False, True])
def test_only_a_main_upload_ends_the_probes(tmp_path, caplog, monkeypatch, is_main):
    create_state, suspend_probes = memory_run.create_initial_state, AsyncMock()
    monkeypatch.setattr(uplink.UplinkEstimator, "suspend_probes", suspend_probes)
    monkeypatch.setattr(
        memory_run,
        "create_initial_state",
        lambda *arguments, has_scales: create_state(*arguments, has_scales=is_main),
    )
    scenario = Scenario(tmp_path / "federation", caplog)

    async def script():
        await scenario.close_shares()
        await scenario.send_requests(*build_requests(scenario.rounds.run, 0, 0.0))
        await wait_until(lambda: scenario.uploads)

    scenario.run_script(script)

    assert suspend_probes.called == is_main


@pytest.mark.parametrize("has_uploaded", [False, True])
def test_uplink_is_probed_again_only_after_a_missed_upload(scenario, monkeypatch, has_uploaded):
    probed_versions = []

    async def record_probes(estimator, model_bytes, round_seconds):
        probed_versions.append(estimator._connection.status.head_version)

    async def script():
        if has_uploaded:
            await scenario.close_upload()
            await wait_until(lambda: scenario.report.upload_bytes_left == 0)
        else:
            await scenario.close_shares()
            scenario.rounds.close_upload(OTHER_SITES)
        scenario.rounds.close_confirm()
        scenario.rounds.publish_version(scenario.rounds.collect_reveals())
        scenario.rounds.open_attempt()
        await scenario.close_shares()

    monkeypatch.setattr(uplink.UplinkEstimator, "_measure_rate", record_probes)
    scenario.status_changes = {"model_bytes": 10**6}
    scenario.run_script(script)

    assert probed_versions == ([0] if has_uploaded else [0, 1])
