import pytest

from secagg.coordinator.ingest.corruption import CorruptionHistory

ROUND_SECONDS = 600


@pytest.mark.parametrize(
    ("site_count", "corrupt_count", "is_faulty"),
    [(8, 2, False), (8, 3, True), (200, 19, False), (200, 20, True)],
)
def test_intact_uploads_do_not_excuse_frequent_corruption(site_count, corrupt_count, is_faulty):
    history = CorruptionHistory()
    for index in range(site_count):
        if index < corrupt_count:
            history.record_check(index, 0.0, ROUND_SECONDS, is_intact=False)
        history.record_check(index, 0.0, ROUND_SECONDS, is_intact=True)

    assert history.is_node_faulty(ROUND_SECONDS) == is_faulty
    assert not history.is_node_faulty(2 * ROUND_SECONDS)
