"""A node's disk error never reaches a client as the loss of a version."""

import asyncio
import errno
from unittest import mock

import pytest

from secagg.coordinator.models import ModelReader
from secagg.coordinator.worker.queries import _report_missing_file
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import create_blob_ref
from secagg.storage.blobs import BlobStore
from tests.coordinator.test_compaction_rules import create_services


@pytest.mark.parametrize("part", ["model", "evidence"])
def test_failed_write_of_a_fetched_file_is_a_disk_error(tmp_path, monkeypatch, part):
    monkeypatch.setattr("secagg.coordinator.models._REBUILD_WAIT_SECONDS", 3600)
    manifest = Manifest(version=0, model=create_blob_ref(0, b"model"))
    services = create_services(BlobStore(tmp_path / "blobs"), [manifest])
    services.blobs._fetch = mock.AsyncMock(side_effect=OSError(errno.ENOSPC, "No space"))

    async def send_requests():
        models = ModelReader(services)
        for _ in range(2):  # The second request for a model gets the stored error.
            with pytest.raises(OSError, match="No space"), _report_missing_file(manifest, part):
                await (
                    models.open_model(manifest)
                    if part == "model"
                    else services.blobs.open_blob(manifest.model)
                )

    asyncio.run(send_requests())
