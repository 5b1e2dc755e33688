"""A transfer that outlasts its attempt."""

import asyncio

from aiohttp.test_utils import make_mocked_request

from secagg.coordinator.http import _render_errors
from secagg.storage.blobs import BlobStore


def test_pruned_file_is_not_reported_as_a_disk_error(tmp_path, caplog):
    async def write_pruned_blob(request):
        with (store := BlobStore(tmp_path)).create_writer(1, None) as writer:
            store.prune_attempt(1, ())
            writer.commit()

    async def send_request():
        return await _render_errors(make_mocked_request("PUT", "/v1/blobs"), write_pruned_blob)

    response = asyncio.run(send_request())

    assert response.status == 503
    assert "disk error" not in response.text + caplog.text
