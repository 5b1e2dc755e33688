"""Decisions from slack, with the sizes of the alliance: 20M parameters and a window of 570 s."""

import pytest

from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Report
from secagg.protocol.rounds.pacing import Pacing, assume_peak_rates, get_slack_seconds, is_slow
from secagg.protocol.settings import Settings
from secagg.protocol.vector.encoding import estimate_upload_size
from secagg.protocol.wire import create_blob_ref

PACING = Pacing(
    window_seconds=570,
    small_sum_seconds=15,
    base_version=1,
    model_size=80_000_000,
    delta_size=31_000_000,
    upload_size=80_000_000,
    narrow_upload_size=50_000_000,
)


def to_rate(mbps):
    return int(mbps * 1e6 / 8)


def create_report(download_mbps, upload_mbps, **fields):
    return Report(download_rate=to_rate(download_mbps), upload_rate=to_rate(upload_mbps), **fields)


def select_narrow(upload_mbps):
    reports = {index: create_report(0, mbps) for index, mbps in enumerate(upload_mbps)}
    return PACING.select_narrow_positions(reports)


def test_slack_subtracts_the_measured_transfers():
    assert get_slack_seconds(100, (60, 2), (500, 0), (80, 1)) == -10


def test_transfer_is_slow_above_a_third_of_the_time():
    assert (is_slow(90, (30, 1)), is_slow(90, (31, 1))) == (False, True)


def test_peak_rates_are_limited_and_leave_an_unmeasured_rate_unmeasured():
    report = Report(upload_rate=10, peak_upload_rate=50, peak_download_rate=50)

    assert assume_peak_rates(report).upload_rate == 50
    assert assume_peak_rates(report, 2).upload_rate == 20
    assert assume_peak_rates(report).download_rate == 0


@pytest.mark.parametrize("itemsize", [1, 2, 8])
def test_upload_size_does_not_depend_on_the_dtype(itemsize):
    head = Manifest(version=0, model=create_blob_ref(0, bytes(1000 * itemsize)))

    pacing = Pacing.from_manifest(head, 1000, Settings())

    assert pacing.model_size == 1000 * itemsize
    assert pacing.upload_size == estimate_upload_size(1000, is_narrow=False)


def test_only_the_slow_class_of_the_alliance_is_narrowed():
    assert select_narrow([2] * 60 + [5] * 180 + [20] * 270 + [1000] * 90) == list(range(60))


def test_one_low_measurement_does_not_widen_the_other_slow_sites():
    assert select_narrow([0.8] + [2] * 58 + [2.8] + [1000] * 540) == list(range(60))


def test_slow_link_that_ends_long_before_the_others_leaves_them_the_noise_budget():
    assert select_narrow([1.4] * 60 + [3] * 20 + [1000] * 520) == list(range(60))


def test_site_that_meets_the_deadline_but_lengthens_the_round_is_narrowed():
    assert select_narrow([3] + [1000] * 599) == [0]


@pytest.mark.parametrize("mbps", [0, 0.2, 5], ids=["unmeasured", "unusable", "fast"])
def test_no_site_is_narrowed_without_a_gain(mbps):
    assert select_narrow([mbps] * 60 + [1000] * 540) == []


@pytest.mark.parametrize(
    ("download_mbps", "upload_mbps", "expected"),
    [(0, 0, False), (0.2, 0, False), (2, 0, True), (16, 1.5, True), (20, 5, False)],
)
def test_delta_is_coarse_only_for_usable_slow_links(download_mbps, upload_mbps, expected):
    assert PACING.has_slow_links([create_report(download_mbps, upload_mbps)]) is expected


def test_accuracy_is_spent_only_once_one_site_has_proven_its_link_slow():
    unproven, proven = create_report(2, 2, may_have_fast_link=True), create_report(2, 2)

    assert not PACING.has_slow_links([unproven, unproven])
    assert PACING.select_narrow_positions({0: unproven, 1: unproven}) == []
    assert PACING.select_narrow_positions({0: unproven, 1: proven}) == [0, 1]


@pytest.mark.parametrize(
    ("mbps", "target_version", "download_bytes_left", "expected_seconds"),
    [
        pytest.param(2, 0, 0, 0, id="prefetched"),
        pytest.param(2, 0, 50_000_000, 200, id="unfinished"),
        pytest.param(2, 1, 80_000_000, 196, id="cold"),
        pytest.param(4, 1, 80_000_000, 70, id="until_the_rest_is_not_slow"),
        pytest.param(20, 1, 80_000_000, 0, id="fast"),
        pytest.param(1, 0, 50_000_000, 0, id="misses_a_warm_round"),
        pytest.param(0.2, 0, 50_000_000, 0, id="unusable"),
    ],
)
def test_round_waits_only_for_a_prefetch_that_helps(
    mbps, target_version, download_bytes_left, expected_seconds
):
    report = create_report(
        mbps, mbps, target_version=target_version, download_bytes_left=download_bytes_left
    )

    assert PACING.get_opening_delay(report) == pytest.approx(expected_seconds)


@pytest.mark.parametrize(
    ("upload_mbps", "last_upload_seconds", "expected_seconds"),
    [
        pytest.param([2, 5, 1000], 0, 570 - 15 - 1.25 * 200, id="alliance"),
        pytest.param([1000] * 3, 0, 570 - 15 - 1.25 * 0.64, id="only_fast_links"),
        pytest.param([0.2, 20], 0, 570 - 15 - 1.25 * 32, id="unusable_link"),
        pytest.param([0, 0], 0, 570 - 15, id="unmeasured"),
        pytest.param([1000] * 3, 100, 570 - 15 - 1.25 * 100, id="busy_nodes"),
        pytest.param([1], 0, 570 / 2, id="half_of_the_window"),
    ],
)
def test_report_deadline_leaves_time_for_the_links_of_the_sample(
    upload_mbps, last_upload_seconds, expected_seconds
):
    reports = [create_report(0, mbps) for mbps in upload_mbps]

    seconds = PACING.get_report_seconds(reports, last_upload_seconds)

    assert seconds == pytest.approx(expected_seconds)


def test_small_plan_narrows_no_upload_and_leaves_the_window_to_training():
    pacing, report = PACING.scale_uploads(25_000), create_report(2, 2)

    assert pacing.select_narrow_positions({0: report}) == []
    assert pacing.get_report_seconds([report], 0) > 554


@pytest.mark.parametrize(
    ("bits", "narrow_bits", "expected_bits"),
    [
        pytest.param(8, 0, (32, 20), id="small_plan"),
        pytest.param(45, 0, (45, 33), id="wide_tensors_are_not_narrowed"),
        pytest.param(45, 41, (45, 41), id="known_narrow_size"),
    ],
)
def test_estimate_includes_the_wide_tensors_of_the_last_plan(bits, narrow_bits, expected_bits):
    bit_size = PACING.upload_size // 32

    pacing = PACING.include_wide_tensors(bits * bit_size, narrow_bits * bit_size)

    assert (pacing.upload_size / bit_size, pacing.narrow_upload_size / bit_size) == expected_bits
