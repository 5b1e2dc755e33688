from secagg.storage.blobs import BlobStore


def test_batch_stores_only_blobs_that_match_their_digest(tmp_path):
    source, target = BlobStore(tmp_path / "source"), BlobStore(tmp_path / "target")
    blobs = [source.write_blob(attempt, b"blob %d" % attempt) for attempt in range(3)]
    intact, corrupt, missing = blobs
    source.get_path(corrupt.attempt, corrupt.digest).write_bytes(b"blob x")
    source.delete_blob(missing)
    contents = dict(zip(blobs, source.read_unverified_blobs(blobs), strict=True))
    assert target.write_matching_blobs(contents) == [corrupt, missing]
    assert target.read_blob(intact.attempt, intact.digest) == b"blob 0"
    assert len(list(target.directory.glob("*/*"))) == 1
