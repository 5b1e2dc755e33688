"""Deletes the files of tasks: candidate models that operators have uploaded, and checkpoints."""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import NoReturn

from secagg.concurrency import repeat_forever, run_until_first_raises
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.tasks.checkpoints import read_checkpoint_task_id
from secagg.coordinator.tasks.routing import find_open_task
from secagg.protocol.tasks.records import get_task_key
from secagg.protocol.tasks.request import FILE_ATTEMPT
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import CORRUPT_SUFFIX, BlobStore

_INTERVAL_SECONDS = 30.0
MIN_FILE_AGE_SECONDS = 3600.0
"""A file is uploaded and replicated before its task opens."""


def delete_unused_files(store: BlobStore, used_digests: set[bytes]) -> None:
    """This includes what a killed writer has left. A quarantined copy goes with its task."""
    used_names = {digest.hex() for digest in used_digests}
    for path in (store.directory / str(FILE_ATTEMPT)).glob("*"):
        with contextlib.suppress(FileNotFoundError):
            is_old = time.time() - path.stat().st_mtime > MIN_FILE_AGE_SECONDS
            if path.stem not in used_names and (is_old or path.suffix == CORRUPT_SUFFIX):
                path.unlink()


def _list_checkpoint_paths(store: BlobStore) -> dict[bytes, list[Path]]:
    """Return this node's checkpoint files by task ID."""
    paths: dict[bytes, list[Path]] = {}
    for digest in store.list_digests(FILE_ATTEMPT):
        with contextlib.suppress(OSError):
            if task_id := read_checkpoint_task_id(path := store.get_path(FILE_ATTEMPT, digest)):
                paths.setdefault(task_id, []).append(path)
    return paths


async def _delete_checkpoints_of_ended_tasks(services: ProcessServices) -> None:
    """Only its record proves that a task has ended, because this node's state may precede it."""
    paths_by_task = await asyncio.to_thread(_list_checkpoint_paths, services.blobs.local)
    for task_id, paths in paths_by_task.items():
        if (federation := services.links.federation) is None or find_open_task(federation, task_id):
            continue
        key = get_task_key(task_id)
        if await services.default_job.catalog.list_records(key, key + "0", 1):
            for path in paths:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(path.unlink)


async def _delete_superseded_checkpoints(services: ProcessServices) -> NoReturn:
    """`links.federation` never returns to an earlier state. `prune_files` deletes missed blobs."""
    links, known = services.links, set[BlobRef]()

    def list_current_blobs() -> set[BlobRef]:
        open_tasks = links.federation.open_tasks if links.federation else ()
        return {blob for item in open_tasks for blob in item.list_checkpoint_blobs()}

    while True:
        await links.changed.wait_until(lambda: list_current_blobs() != known)  # noqa: B023
        previous, known = known, list_current_blobs()
        for blob in previous - known:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(services.blobs.local.delete_blob, blob)


async def prune_task_files_forever(services: ProcessServices) -> NoReturn:
    async def prune_files() -> None:
        if (federation := services.links.federation) is not None and services.links.has_leader:
            requests = (item.task.request for item in federation.open_tasks)
            digests = {blob.digest for item in requests for blob in item.list_uploaded_files()}
            for item in federation.open_tasks:
                digests.update(blob.digest for blob in item.list_checkpoint_blobs())
            await asyncio.to_thread(delete_unused_files, services.blobs.local, digests)
            await _delete_checkpoints_of_ended_tasks(services)

    await run_until_first_raises(
        repeat_forever(prune_files, _INTERVAL_SECONDS), _delete_superseded_checkpoints(services)
    )
