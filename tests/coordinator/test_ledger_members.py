"""When a removed replica becomes a member again."""

import pytest

from secagg.coordinator.ledger.members import MAX_ABSENT_SECONDS, ReplicaProgress, select_members


@pytest.mark.parametrize(
    ("late_count", "expected_seconds"), [(0, 0), (1, 0), (2, 4), (3, 8), (100, MAX_ABSENT_SECONDS)]
)
def test_only_a_replica_that_was_late_repeatedly_returns_with_a_delay(late_count, expected_seconds):
    progress = {name: ReplicaProgress(stored_offset=1) for name in "abc"}
    for _ in range(late_count):
        progress["c"].record_lateness()

    for seconds in range(60):  # noqa: B007 - the assertion reads it
        if "c" in select_members("ab", progress):
            break
        for item in progress.values():
            item.advance_time(1.0)
            item.record_acknowledgement(1)

    assert seconds == expected_seconds
