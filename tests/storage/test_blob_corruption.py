import pytest

from secagg.storage import blobs
from secagg.storage.blobs import BlobStore


@pytest.mark.parametrize("is_repaired", [False, True])
def test_slow_reader_of_a_corrupt_blob_leaves_the_other_readers_result(
    tmp_path, monkeypatch, is_repaired
):
    store, other_store = BlobStore(tmp_path), BlobStore(tmp_path)
    blob = store.write_blob(1, b"correct")
    path = store.get_path(1, blob.digest)
    path.write_bytes(b"damaged")

    def compute_digest_after_other_reader(data):
        monkeypatch.undo()
        assert other_store.read_blob(1, blob.digest) is None
        if is_repaired:
            other_store.write_known_blob(blob, b"correct")
        return blobs.compute_digest(data)

    monkeypatch.setattr(blobs, "compute_digest", compute_digest_after_other_reader)

    assert store.read_blob(1, blob.digest) is None
    assert store.read_blob(1, blob.digest) == (b"correct" if is_repaired else None)
    assert path.with_suffix(".corrupt").read_bytes() == b"damaged"


@pytest.mark.parametrize("damaged_index", [None, 0, -1])
def test_blob_larger_than_the_hash_window_is_verified_whole(tmp_path, monkeypatch, damaged_index):
    monkeypatch.setattr(blobs, "_HASH_WINDOW_BYTES", 2**16)
    store, data = BlobStore(tmp_path), bytearray(range(251)) * 1000
    blob = store.write_blob(1, data)
    if damaged_index is not None:
        data[damaged_index] ^= 1
        store.get_path(1, blob.digest).write_bytes(data)

    assert store.read_blob(1, blob.digest) == (data if damaged_index is None else None)
