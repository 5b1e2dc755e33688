import asyncio

import pytest

from secagg.coordinator.staging import StagedUpload
from secagg.coordinator.worker.upload_writer import UploadWriter
from secagg.protocol.settings import Settings


async def iterate_chunks(chunks):
    for chunk in chunks:
        if isinstance(chunk, Exception):
            raise chunk
        yield chunk


def create_upload(directory, position):
    return StagedUpload(directory / f"{position}.part", directory / f"{position}.done")


def receive_upload(upload, *chunks, offset=0):
    with UploadWriter(upload, offset) as writer:
        asyncio.run(writer.write_stream(iterate_chunks(chunks), Settings(), lambda: True))
        writer.mark_complete()


def test_broken_upload_resumes_at_its_offset(tmp_path):
    upload = create_upload(tmp_path, 0)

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
