import pytest

from secagg.protocol.messages import Report
from secagg.protocol.rounds.pacing import get_prefetch_delay, has_slow_downloads, plan_dropped_bits
from secagg.protocol.settings import Settings

MODEL_BYTES = 80_000_000


def to_rate(mbps):
    return int(mbps * 1e6 / 8)


def plan_widths(upload_mbps):
    reports = {index: Report(upload_rate=to_rate(mbps)) for index, mbps in enumerate(upload_mbps)}
    dropped_bits = plan_dropped_bits(
        reports,
        Settings(),
        sample_size=len(reports),
        parameter_count=MODEL_BYTES // 4,
        base_version=1,
        seconds_left=560,
    )
    return [32 - bits for bits in dropped_bits]


def test_only_the_slow_class_of_the_alliance_is_narrowed():
    widths = plan_widths([2] * 60 + [5] * 180 + [20] * 270 + [1000] * 90)

    assert widths == [26] * 60 + [32] * 540


def test_one_low_measurement_does_not_widen_the_other_slow_sites():
    widths = plan_widths([0.8] + [2] * 58 + [2.8] + [1000] * 540)

    assert widths[:60] == [26] * 60


@pytest.mark.parametrize("mbps", [0, 0.2, 20], ids=["unmeasured", "unusable", "fast"])
def test_no_site_is_narrowed_without_a_gain(mbps):
    assert set(plan_widths([mbps] * 60 + [1000] * 540)) == {32}


@pytest.mark.parametrize(("mbps", "expected"), [(0, False), (0.2, False), (2, True), (20, False)])
def test_delta_is_coarse_only_for_usable_slow_links(mbps, expected):
    reports = [Report(download_rate=to_rate(mbps))]

    assert has_slow_downloads(reports, Settings(), MODEL_BYTES) is expected


@pytest.mark.parametrize(
    ("mbps", "download_bytes_left", "expected_seconds"),
    [
        pytest.param(2, 0, 0, id="prefetched"),
        pytest.param(2, 50_000_000, 164, id="unfinished"),
        pytest.param(0.2, 50_000_000, 0, id="unusable"),
    ],
)
def test_round_waits_only_for_a_prefetch_that_helps(mbps, download_bytes_left, expected_seconds):
    rate = to_rate(mbps)
    report = Report(download_bytes_left=download_bytes_left, download_rate=rate, upload_rate=rate)

    delay_seconds = get_prefetch_delay(
        report, Settings(), head_version=1, delta_size=31_000_000, vector_size=MODEL_BYTES
    )

    assert delay_seconds == pytest.approx(expected_seconds)
