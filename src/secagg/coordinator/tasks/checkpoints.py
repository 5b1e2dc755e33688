"""Stores one task's checkpoints on a majority of replicas, and loads an earlier leader's."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from secagg.concurrency import (
    get_monotonic_time,
    retry_until_available,
    run_until_first_returns,
    wait_for_event,
)
from secagg.coordinator.replication import BlobReplicator
from secagg.protocol.privacy.spending import SpendingRecord
from secagg.protocol.tasks.checkpoint import Abort, AttemptSetup, TaskCheckpoint, TaskProgress
from secagg.protocol.tasks.request import TASK_ID_BYTES, OpenTask, create_file_ref
from secagg.protocol.wire import BlobRef, decode, encode

logger = logging.getLogger(__name__)

_MIN_INTERVAL_SECONDS = 0.5
_BYTES_PER_SECOND = 4e6
"""Each checkpoint repeats the whole sum, so the interval grows with its size."""
_INTERVAL_FACTOR = 9
"""Times the duration of the previous checkpoint, during which no upload advanced."""
_RETRY_SECONDS = 0.5
_MIN_LOAD_TIMEOUT_SECONDS = 120.0
_FILE_PREFIX = b"secagg/5/task-checkpoint\0"
"""A blob holds this, the task's ID and the encoded document."""
_HEADER_BYTES = len(_FILE_PREFIX) + TASK_ID_BYTES


def read_checkpoint_task_id(path: Path) -> bytes | None:
    """Return None if the file is no checkpoint."""
    with path.open("rb") as file:
        header = file.read(_HEADER_BYTES)
    is_checkpoint = len(header) == _HEADER_BYTES and header.startswith(_FILE_PREFIX)
    return header[-TASK_ID_BYTES:] if is_checkpoint else None


class CheckpointStore:
    """Both methods return early once `should_stop` is set, but never interrupt a commit."""

    def __init__(
        self,
        open_task: OpenTask,
        blobs: BlobReplicator,
        commit_task: Callable[[OpenTask, SpendingRecord | None], Awaitable[None]],
    ) -> None:
        self._open_task = open_task
        self._blobs = blobs
        self._commit_task = commit_task
        self._setup: AttemptSetup | None = None
        """The content of `_open_task.setup`."""
        self._due_at = 0.0

    @property
    def is_due(self) -> bool:
        """Whether further uploads alone justify a checkpoint."""
        return get_monotonic_time() >= self._due_at

    async def load_checkpoint(
        self, timeout_seconds: float, should_stop: asyncio.Event
    ) -> TaskCheckpoint | None:
        """If no replica supplies an intact copy in time, the result records an abort."""
        if (progress_blob := self._open_task.progress) is None:
            return None
        timeout_seconds = max(timeout_seconds, _MIN_LOAD_TIMEOUT_SECONDS)

        async def load_blobs() -> TaskCheckpoint:
            progress = decode(await self._load_blob(progress_blob), TaskProgress)
            if (setup_blob := self._open_task.setup) is not None:
                self._setup = decode(await self._load_blob(setup_blob), AttemptSetup)
            return TaskCheckpoint(progress, self._setup)

        async def wait_for_timeout() -> None:
            await wait_for_event(should_stop, timeout_seconds)

        checkpoint = await run_until_first_returns(load_blobs(), wait_for_timeout())
        if checkpoint is not None or should_stop.is_set():
            return checkpoint
        task_id = self._open_task.task_id
        cause = f"no replica supplied an intact copy of its checkpoint in {timeout_seconds:.0f} s"
        logger.error("an attempt of task %s aborted: %s", task_id.hex(), cause)
        progress = TaskProgress(
            task_id=task_id,
            epoch=0,
            aborts=[Abort(cause)],
            failures={},
            exclusions={},
            attempt=None,
        )
        await self._commit_task(replace(self._open_task, progress=None, setup=None), None)
        return TaskCheckpoint(progress, None)

    async def _load_blob(self, blob: BlobRef) -> memoryview:
        data = await retry_until_available(
            lambda: self._blobs.load_despite_disk_errors(blob), _RETRY_SECONDS
        )
        return data[_HEADER_BYTES:]

    async def commit_checkpoint(
        self,
        checkpoint: TaskCheckpoint,
        spending: SpendingRecord | None,
        should_stop: asyncio.Event,
    ) -> None:
        async def store_blobs() -> OpenTask:
            setup = self._open_task.setup if checkpoint.setup else None
            if checkpoint.setup is not None and checkpoint.setup is not self._setup:
                setup = await self._store_document(checkpoint.setup)
            progress = await self._store_document(checkpoint.progress)
            return replace(self._open_task, progress=progress, setup=setup)

        async def wait_for_stop() -> None:
            await should_stop.wait()

        started_at, has_same_setup = get_monotonic_time(), checkpoint.setup is self._setup
        if changed := await run_until_first_returns(store_blobs(), wait_for_stop()):
            await self._commit_task(changed, spending)
            self._open_task, self._setup = changed, checkpoint.setup
            now, size = get_monotonic_time(), changed.progress.size if changed.progress else 0
            self._due_at = now + max(
                _MIN_INTERVAL_SECONDS + size / _BYTES_PER_SECOND,
                _INTERVAL_FACTOR * (now - started_at) if has_same_setup else 0.0,
            )

    async def _store_document(self, document: AttemptSetup | TaskProgress) -> BlobRef:
        header = _FILE_PREFIX + self._open_task.task_id
        data = await asyncio.to_thread(lambda: header + encode(document))
        blob = await asyncio.to_thread(create_file_ref, data)
        await retry_until_available(
            lambda: self._blobs.store_on_majority(blob, data, copy_to_all=True), _RETRY_SECONDS
        )
        return blob
