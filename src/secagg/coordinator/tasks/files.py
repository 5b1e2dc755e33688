"""Deletes the candidate models that operators have uploaded for evaluations."""

import asyncio
import contextlib
import time
from typing import NoReturn

from secagg.concurrency import repeat_forever
from secagg.coordinator.services import ProcessServices
from secagg.protocol.tasks.request import FILE_ATTEMPT
from secagg.storage.blobs import BlobStore

_INTERVAL_SECONDS = 300.0
MIN_FILE_AGE_SECONDS = 3600.0
"""A file is uploaded and replicated before its task opens."""


def delete_unused_files(store: BlobStore, used_digests: set[bytes]) -> None:
    for digest in set(store.list_digests(FILE_ATTEMPT)) - used_digests:
        with contextlib.suppress(FileNotFoundError):
            path = store.get_path(FILE_ATTEMPT, digest)
            if time.time() - path.stat().st_mtime > MIN_FILE_AGE_SECONDS:
                path.unlink()


async def prune_task_files_forever(services: ProcessServices) -> NoReturn:
    async def prune_files() -> None:
        if (federation := services.links.federation) is not None and services.links.has_leader:
            requests = (item.task.request for item in federation.open_tasks)
            digests = {blob.digest for item in requests for blob in item.list_uploaded_files()}
            await asyncio.to_thread(delete_unused_files, services.blobs.local, digests)

    await repeat_forever(prune_files, _INTERVAL_SECONDS)
