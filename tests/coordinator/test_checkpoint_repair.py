import asyncio
from types import SimpleNamespace
from unittest import mock

from secagg.coordinator.tasks.checkpoint_repair import CheckpointRepairer
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.tasks.request import create_file_ref
from secagg.storage.blobs import BlobStore


def test_replica_fetches_the_candidate_model_of_an_open_task_or_reports_it(tmp_path):
    blob, task = create_file_ref(b"model"), mock.Mock(task_id=b"\x07")
    task.list_checkpoint_blobs.return_value = []
    task.task.request.list_uploaded_files.return_value = [blob]
    verify_blob = mock.AsyncMock(side_effect=[UnavailableError("no replica"), None])
    repairer = CheckpointRepairer(
        SimpleNamespace(
            follower=SimpleNamespace(state=SimpleNamespace(job=DEFAULT_JOB, open_tasks=[task])),
            is_read_only=False,
            blobs=SimpleNamespace(local=BlobStore(tmp_path), verify_blob=verify_blob),
        )
    )

    for expected_files in (["a file of task 07"], []):
        asyncio.run(repairer.fetch_missing_blobs())
        assert repairer.list_missing_files() == expected_files
    verify_blob.assert_awaited_with(blob)
