import pytest

from secagg.coordinator.core.repair import iterate_batches
from secagg.protocol.wire import BlobRef


@pytest.mark.parametrize(
    ("blob_count", "blob_size", "expected_lengths"),
    [(0, 1, []), (250, 1000, [100, 100, 50]), (9, 128 * 1024, [4, 4, 1])],
)
def test_batch_is_limited_by_count_and_by_bytes(blob_count, blob_size, expected_lengths):
    blobs = [BlobRef(attempt, bytes(32), blob_size) for attempt in range(blob_count)]

    batches = list(iterate_batches(blobs))

    assert list(map(len, batches)) == expected_lengths
    assert [blob for batch in batches for blob in batch] == blobs
