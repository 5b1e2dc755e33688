import pytest

from secagg.errors import UnavailableError
from secagg.storage import blobs
from secagg.storage.blobs import BlobStore
from tests.support.corruption import CORRUPTIONS

DATA = bytes(range(251)) * 10_000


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
@pytest.mark.parametrize("method", ["read_blob", "verify_blob", "open_blob"])
def test_blob_of_several_pieces_is_verified_whole(tmp_path, method, damaged_index):
    store, data = BlobStore(tmp_path), bytearray(DATA)
    blob = store.write_blob(1, data)
    if damaged_index is not None:
        data[damaged_index] ^= 1
        store.get_path(1, blob.digest).write_bytes(data)

    assert (getattr(store, method)(1, blob.digest) is not None) == (damaged_index is None)
    assert store.read_blob(1, blob.digest) == (data if damaged_index is None else None)


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_loaded_bytes_do_not_change_with_the_file(tmp_path, corrupt_file):
    store = BlobStore(tmp_path)
    blob = store.write_blob(1, DATA)
    data = store.read_blob(1, blob.digest)

    corrupt_file(store.get_path(1, blob.digest), len(DATA) - 1)

    assert data == DATA


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_reader_refuses_a_piece_that_changed_after_it_was_opened(tmp_path, corrupt_file):
    store = BlobStore(tmp_path)
    blob = store.write_blob(1, DATA)
    reader = store.open_blob(1, blob.digest)

    corrupt_file(store.get_path(1, blob.digest), blobs.PIECE_BYTES + 5)

    assert reader.read_piece(3) == DATA[3 : blobs.PIECE_BYTES]
    with pytest.raises(UnavailableError, match=f"corrupt at offset={blobs.PIECE_BYTES}"):
        reader.read_piece(blobs.PIECE_BYTES)
    assert store.open_blob(1, blob.digest) is None
    store.write_known_blob(blob, DATA)
    assert reader.read_piece(2 * blobs.PIECE_BYTES) == DATA[2 * blobs.PIECE_BYTES :]
