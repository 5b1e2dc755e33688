"""A trainer that returns by `context.deadline` has trained, and its upload arrives in time."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time
from secagg.protocol.messages import KeysRequest
from secagg.protocol.vector.encoding import estimate_upload_size
from secagg.site.network import link
from secagg.site.trainers.trainer_deadline import TrainerDeadline
from tests.site.test_link import MODEL_BYTES, SLOW_RATE, create_link
from tests.site.test_link import STATUS as FIRST_STATUS
from tests.support.polling import wait_until

STATUS = replace(FIRST_STATUS, queue_seconds=0.0)
"""The nodes have measured no queue, so a site has only its own assumptions."""
WINDOW_SECONDS = 570
FAST_RATE = 125_000_000


def read_training_seconds(
    scenario, monkeypatch, rate, upload_bytes, probe_seconds=0.0, queue_seconds=0.0
):
    """Return the time from the agent's call of the trainer until `context.deadline`.

    The report deadline is the latest possible, so that the site's own reserves decide.
    """

    async def set_rate(direction, transfer_size, settings):
        await asyncio.sleep(probe_seconds)
        direction.estimator.add_lower_bound(rate, get_monotonic_time())

    async def script():
        await wait_until(lambda: probe_seconds or (scenario.report and scenario.report.upload_rate))
        request = replace(scenario.get_request(KeysRequest), report_seconds_left=WINDOW_SECONDS)
        await scenario.send_requests(request)
        await wait_until(lambda: scenario.training_seconds_left)

    monkeypatch.setattr(link.Direction, "_send_probes", set_rate)
    scenario.status_changes = {"upload_bytes": upload_bytes, "queue_seconds": queue_seconds}
    scenario.run_script(script)
    return scenario.training_seconds_left[0]


def test_deadline_reserves_the_queue_of_the_sample(scenario, monkeypatch):
    seconds = read_training_seconds(scenario, monkeypatch, FAST_RATE, 5 * MODEL_BYTES)
    assert WINDOW_SECONDS / 2 < seconds < WINDOW_SECONDS - 4 * 5 * MODEL_BYTES / (FAST_RATE / 10)


@pytest.mark.parametrize("queue_seconds", [None, 0.0])
def test_call_waits_for_the_upload_rate(scenario, monkeypatch, queue_seconds):
    seconds = read_training_seconds(
        scenario, monkeypatch, SLOW_RATE, MODEL_BYTES, 2.0, queue_seconds
    )
    assert 100 < seconds < WINDOW_SECONDS - MODEL_BYTES / SLOW_RATE


@pytest.mark.parametrize("queue_seconds", [None, 0.0])
def test_site_that_needs_a_narrow_upload_has_time_to_train(scenario, monkeypatch, queue_seconds):
    rate = MODEL_BYTES / WINDOW_SECONDS
    seconds = read_training_seconds(
        scenario, monkeypatch, rate, MODEL_BYTES, queue_seconds=queue_seconds
    )
    narrow_size = estimate_upload_size(MODEL_BYTES * 8 // 28, is_narrow=True)
    assert 0 < seconds < WINDOW_SECONDS - narrow_size / rate


def count_late_uploads(deadlines, ingest_rate, status):
    """Every trainer runs until its deadline, and the nodes take the uploads in order of arrival."""
    start_times = {
        item: item.plan_training_seconds(WINDOW_SECONDS, len(deadlines), status)
        for item in deadlines
    }
    ended_at, late_count = 0.0, 0
    for deadline in sorted(deadlines, key=start_times.get):
        assert start_times[deadline] > WINDOW_SECONDS / 10
        ended_at = max(ended_at, start_times[deadline]) + status.upload_bytes / ingest_rate
        deadline.record_upload(min(ended_at, WINDOW_SECONDS) - start_times[deadline])
        late_count += ended_at > WINDOW_SECONDS
    return late_count


@pytest.mark.parametrize("queue_seconds", [None, 0.0])
@pytest.mark.parametrize("seed", range(20))
def test_simultaneous_uploads_fit_the_window(seed, queue_seconds):
    generator = random.Random(seed)
    sample_size, queue_fraction = generator.randint(4, 600), generator.uniform(0.05, 0.8)
    ingest_rate = generator.uniform(12.5e6, 500e6)
    upload_bytes = int(queue_fraction * WINDOW_SECONDS * ingest_rate / sample_size)
    status = replace(STATUS, upload_bytes=upload_bytes, queue_seconds=queue_seconds)
    deadlines = [TrainerDeadline(create_link(10 * FAST_RATE)) for _ in range(sample_size)]

    late_counts = [count_late_uploads(deadlines, ingest_rate, status) for _ in range(60)]

    assert not any(late_counts[0 if queue_fraction <= 0.5 else 3 :])


@pytest.mark.parametrize(("ingest_rate", "queue_fraction"), [(100e6, 0.7), (5e6, 0.3)])
def test_first_uploads_fit_the_window_on_slow_nodes(ingest_rate, queue_fraction):
    sample_size = 100
    upload_bytes = int(queue_fraction * WINDOW_SECONDS * ingest_rate / sample_size)
    deadlines = [TrainerDeadline(create_link(FAST_RATE)) for _ in range(sample_size)]

    for queue_seconds in (None, queue_fraction * WINDOW_SECONDS):  # Before and after the first.
        status = replace(STATUS, upload_bytes=upload_bytes, queue_seconds=queue_seconds)
        assert count_late_uploads(deadlines, ingest_rate, status) == 0


def test_one_outage_shortens_the_training_by_little_and_not_for_good():
    deadline = TrainerDeadline(create_link(FAST_RATE))
    seconds = []
    for upload_seconds in [3600] + [1] * 40:
        seconds.append(deadline.plan_training_seconds(WINDOW_SECONDS, 4, STATUS))
        deadline.record_upload(upload_seconds)

    assert 0.9 * seconds[0] < seconds[1] < seconds[0] == seconds[-1]


def test_deadline_assumes_the_full_width_for_integers():
    deadline = TrainerDeadline(create_link(MODEL_BYTES / (0.96 * WINDOW_SECONDS)))
    seconds = deadline.plan_training_seconds(WINDOW_SECONDS, 4, STATUS, integer_fraction=1.0)
    assert 0 < seconds < 0.04 * WINDOW_SECONDS


def test_missed_upload_after_a_late_start_does_not_lengthen_the_training():
    deadline = TrainerDeadline(create_link(FAST_RATE))
    for _ in range(3):
        deadline.plan_training_seconds(WINDOW_SECONDS, 4, STATUS)
        deadline.record_upload(WINDOW_SECONDS)
    expected_seconds = deadline.plan_training_seconds(WINDOW_SECONDS, 4, STATUS)

    deadline.record_upload(30 - deadline.plan_training_seconds(30, 4, STATUS))

    assert deadline.plan_training_seconds(WINDOW_SECONDS, 4, STATUS) <= expected_seconds
