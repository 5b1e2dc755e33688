import subprocess
import sys

from secagg.storage.blobs import BlobStore

ATTEMPT = 7
_KILLED_WRITER = f"""
import os, pathlib, signal, sys
from secagg.storage.blobs import BlobStore

writer = BlobStore(pathlib.Path(sys.argv[1])).create_writer({ATTEMPT}, None)
writer.write_chunks([b"unverified model"])
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_pruning_deletes_the_temporary_file_of_a_killed_writer(tmp_path):
    store = BlobStore(tmp_path)
    subprocess.run([sys.executable, "-c", _KILLED_WRITER, tmp_path], check=False)
    assert len(list(tmp_path.glob("*/*.tmp"))) == 1
    blob = store.write_blob(ATTEMPT, b"published model")
    store.prune_attempt(ATTEMPT, [blob.digest])
    assert list(tmp_path.glob("*/*")) == [store.get_path(ATTEMPT, blob.digest)]


def test_pruning_keeps_the_temporary_file_of_an_open_writer(tmp_path):
    store = BlobStore(tmp_path)
    blob = store.write_blob(ATTEMPT, b"published model")
    store.delete_blob(blob)
    with store.create_writer(ATTEMPT, blob.digest) as writer:
        writer.write_chunks([b"published model"])
        store.prune_attempt(ATTEMPT, [blob.digest])
        assert writer.commit() == blob
    assert store.has_blob(blob)
