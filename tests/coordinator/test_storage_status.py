import pytest

from secagg.coordinator.storage_status import (
    combine_seconds_until_full,
    estimate_seconds_until_full,
    estimate_version_bytes,
    estimate_version_capacity,
    list_storage_problems,
)
from secagg.protocol.manifest import Manifest
from secagg.protocol.settings import Settings
from secagg.protocol.storage_status import RepairStatus, StorageStatus
from secagg.protocol.wire import BlobRef
from secagg.storage.history import format_versions

MODEL, DELTA, EVIDENCE = (BlobRef(1, bytes(32), size) for size in (1600, 290, 10))
MANIFESTS = [
    Manifest(version=version, model=MODEL, delta=DELTA, evidence=EVIDENCE, published_at=time)
    for version, time in enumerate([0, 30, 60, 9000, 9030], 1)
]


def test_version_size_follows_the_stored_form():
    assert estimate_version_bytes(MANIFESTS, 3) == 400
    assert estimate_version_bytes(MANIFESTS, 1) == 1900
    assert estimate_version_bytes([Manifest(version=0, model=MODEL)], 3) == 900


@pytest.mark.parametrize(
    ("settings", "expected_seconds"),
    [
        pytest.param(Settings(), 60_000, id="cadence"),
        pytest.param(Settings(back_to_back=True), 3000, id="measured_despite_a_pause"),
        pytest.param(Settings(max_versions=105), None, id="stops_first"),
        pytest.param(Settings(max_versions=106), 60_000, id="stops_too_late"),
    ],
)
def test_time_until_the_disk_is_full(settings, expected_seconds):
    assert estimate_seconds_until_full(MANIFESTS, settings, 100) == expected_seconds


@pytest.mark.parametrize(
    ("days", "repair", "expected_texts"),
    [
        (15, RepairStatus(), []),
        (2, RepairStatus(), ["will be full in 2.0 days"]),
        (15, RepairStatus((4, 5), 300), ["version(s) 4 to 5", "copying 300 versions"]),
    ],
)
def test_warnings(days, repair, expected_texts):
    storage = StorageStatus(
        free_bytes=1, bytes_per_version=1, seconds_until_full=days * 86_400, repair=repair
    )

    warnings = [problem.description for problem in list_storage_problems("a", storage)]
    for warning, text in zip(warnings, expected_texts, strict=True):
        assert text in warning


@pytest.mark.parametrize(
    ("head_version", "replica_count", "free_bytes", "expected_count"),
    [
        pytest.param(2, 3, 10_000, 5, id="full_before_the_first_compaction"),
        pytest.param(2, 3, 40_000, 56, id="eleven_more_whole_models"),
        pytest.param(50, 3, 40_000, 96, id="one_more_whole_model"),
        pytest.param(50, 3, 0, 0, id="full"),
        pytest.param(2, 1, 19_000, 10, id="single_replica"),
    ],
)
def test_capacity_includes_the_recent_whole_models(
    head_version, replica_count, free_bytes, expected_count
):
    head = Manifest(version=head_version, model=MODEL, delta=DELTA, evidence=EVIDENCE)
    assert estimate_version_capacity([head], replica_count, free_bytes) == expected_count


def test_long_list_of_versions_is_shortened():
    assert format_versions([9, 1, 2, 3, 5, 7, 8], 2) == "1 to 3, 5 and 3 more"


def test_jobs_fill_one_disk_together():
    assert combine_seconds_until_full([300.0, None, 600.0]) == pytest.approx(200.0)
    assert combine_seconds_until_full([0.0, 600.0]) == 0.0
    assert combine_seconds_until_full([None]) is None
