import pytest

from secagg.coordinator.ingest.upload_pacer import UploadPacer

SIZE = 60_000_000
RATE = 2_500_000
WAITING_SIZE = 10 * SIZE
DEADLINE = 400.0


@pytest.mark.parametrize(
    ("now", "expected_end", "rate", "can_start"),
    [
        pytest.param(3, 200, RATE, False, id="paced"),
        pytest.param(3, 200, 0, True, id="unmeasured_link"),
        pytest.param(3, 200, 600_000, True, id="late_at_half_of_its_rate"),
        pytest.param(127, 200, RATE, True, id="ends_at_the_target_time"),
        pytest.param(3, 90, RATE, True, id="slowest_site_has_left"),
        pytest.param(3, DEADLINE, RATE, True, id="no_estimate_or_no_slack"),
    ],
)
def test_only_an_upload_with_slack_waits_on_a_busy_node(now, expected_end, rate, can_start):
    pacer = UploadPacer(0.0, DEADLINE, 570.0, lambda: now)
    pacer.expected_end = 300.0
    for _ in range(10):
        pacer.record_start(SIZE, RATE, WAITING_SIZE)
    pacer.expected_end = expected_end

    assert pacer.can_start(SIZE, rate, WAITING_SIZE) is can_start


@pytest.mark.parametrize(("now", "can_start"), [(1.0, False), (2.0, True)])
def test_idle_node_starts_an_upload_once_the_requests_have_arrived(now, can_start):
    pacer = UploadPacer(0.0, DEADLINE, 570.0, lambda: now)
    pacer.expected_end = 200.0

    assert pacer.can_start(SIZE, RATE, SIZE) is can_start


@pytest.mark.parametrize(
    ("now", "expected_end", "has_slack"),
    [(3, 200, True), (150, 200, False), (3, 90, False), (3, DEADLINE, False)],
)
def test_only_a_paced_upload_may_wait_for_a_buffer(now, expected_end, has_slack):
    pacer = UploadPacer(0.0, DEADLINE, 570.0, lambda: now)
    pacer.expected_end = expected_end

    assert pacer.has_slack(SIZE, RATE, 6.0) is has_slack
