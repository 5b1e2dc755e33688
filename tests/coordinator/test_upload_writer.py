import asyncio

import pytest

from secagg.coordinator.staging import StagedUpload
from secagg.coordinator.upload_writer import UploadWriter
from secagg.protocol.settings import Settings


class Stream:
    def __init__(self, *chunks):
        self._chunks = chunks

    async def iter_any(self):
        for chunk in self._chunks:
            if isinstance(chunk, Exception):
                raise chunk
            yield chunk


def create_upload(directory, position):
    return StagedUpload(directory / f"{position}.part", directory / f"{position}.done")


def receive_upload(upload, *chunks, offset=0):
    with UploadWriter(upload, offset, may_reuse_file=True) as writer:
        asyncio.run(writer.write_stream(Stream(*chunks), Settings(), lambda: True))
        writer.mark_complete()


def test_file_is_reused_only_after_its_upload_was_deleted(tmp_path):
    first, second, third = (create_upload(tmp_path, position) for position in range(3))
    receive_upload(first, b"first upload")
    receive_upload(second, b"second")
    assert first.complete_path.read_bytes() == b"first upload"
    inode = first.complete_path.stat().st_ino

    first.delete()
    receive_upload(third, b"third")

    assert third.complete_path.stat().st_ino == inode
    assert third.complete_path.read_bytes() == b"third"
    assert second.complete_path.read_bytes() == b"second"


def test_concurrent_uploads_get_different_files(tmp_path):
    first, second = create_upload(tmp_path, 0), create_upload(tmp_path, 1)
    with UploadWriter(first, 0, may_reuse_file=True) as writer:
        asyncio.run(writer.write_stream(Stream(b"first"), Settings(), lambda: True))
        receive_upload(second, b"other")
        writer.mark_complete()

    assert first.complete_path.read_bytes() == b"first"


def test_broken_upload_resumes_without_the_old_contents(tmp_path):
    old, upload = create_upload(tmp_path, 0), create_upload(tmp_path, 1)
    receive_upload(old, b"x" * 100)
    old.delete()

    with pytest.raises(ConnectionError):
        receive_upload(upload, b"abc", ConnectionResetError())
    assert upload.get_size() == 3
    receive_upload(upload, b"def", offset=3)

    assert upload.complete_path.read_bytes() == b"abcdef"


def test_stale_connection_does_not_replace_a_longer_prefix(tmp_path):
    upload = create_upload(tmp_path, 0)
    upload.partial_path.write_bytes(b"abcdef")

    with pytest.raises(ConnectionError):
        receive_upload(upload, b"abc", ConnectionResetError())

    assert upload.partial_path.read_bytes() == b"abcdef"
