"""Fetches the models of an evaluation, one at a time, and verifies each against its digest.

The trainer's caches are only read, and the guard's highest version is not touched, so an old model
never reaches training. A trained part stays in memory. A frozen part that training does not hold
is stored, because the next evaluation is likely to need it again.
"""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from secagg.concurrency import run_in_thread_to_completion
from secagg.errors import ProtocolError
from secagg.protocol.tasks.request import FILE_ATTEMPT, TaskModel
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike, verify_digest
from secagg.site.models.background_download import BackgroundDownloader
from secagg.site.models.frozen_cache import (
    FROZEN_DIRECTORY_NAME,
    DiskFrozenCache,
    FrozenPart,
    ModelWithFrozenPart,
    find_loaded_part,
)
from secagg.site.models.model_cache import read_held_model
from secagg.site.tasks.interface import JobAccess

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
_FROZEN_DIRECTORY_NAME = "evaluation"
_MAX_DOWNLOAD_COUNT = 3


class EvaluationModels:
    def __init__(self, job: JobAccess, job_directory: Path) -> None:
        # No node serves the files of an ended task, which must not cost the site its connection.
        self._downloader = BackgroundDownloader(job.connection, job.link, changes_nodes=False)
        self._job_directory = job_directory
        self._stored_parts = DiskFrozenCache(job_directory / _FROZEN_DIRECTORY_NAME)
        self._frozen_part: FrozenPart | None = None
        """Of the previous model. This reference keeps it loaded."""

    async def fetch_model(self, item: TaskModel) -> Model:
        trained = await self._repeat_if_corrupt(self._load_trained_part, item.model)
        if item.frozen is None:
            return Model(trained)
        part = find_loaded_part(item.frozen.digest)
        self._frozen_part = None
        self._frozen_part = part or await self._repeat_if_corrupt(
            self._load_frozen_part, item.frozen
        )
        return ModelWithFrozenPart(trained, self._frozen_part)

    async def _repeat_if_corrupt(
        self, load: Callable[[BlobRef], Awaitable[ResultT]], blob: BlobRef
    ) -> ResultT:
        for _ in range(_MAX_DOWNLOAD_COUNT - 1):
            try:
                return await load(blob)
            except ProtocolError as error:
                logger.warning("repeating the download of a model to evaluate: %s", error)
        return await load(blob)

    async def _download_file(
        self, blob: BlobRef, get_offset: Callable[[], int], append: Callable[[bytes], None]
    ) -> None:
        path = f"/v1/tasks/files/{blob.digest.hex()}"
        while get_offset() < blob.size:
            await self._downloader.download_next_range(lambda: path, blob.size, get_offset, append)

    async def _download_to_memory(self, blob: BlobRef) -> BytesLike:
        data = bytearray()
        await self._download_file(blob, data.__len__, data.extend)
        await asyncio.to_thread(verify_digest, data, blob.digest, "the model to evaluate")
        return data

    async def _load_trained_part(self, blob: BlobRef) -> BytesLike:
        data = await asyncio.to_thread(read_held_model, self._job_directory, blob.digest)
        return data or await self._download_to_memory(blob)

    async def _load_frozen_part(self, blob: BlobRef) -> FrozenPart:
        if blob.attempt == FILE_ATTEMPT:  # A candidate's own part is needed only once.
            return await asyncio.to_thread(FrozenPart, blob, [await self._download_to_memory(blob)])
        training_parts = DiskFrozenCache(self._job_directory / FROZEN_DIRECTORY_NAME)
        if training_parts.get_downloaded_size(blob) == blob.size:
            await run_in_thread_to_completion(lambda: self._stored_parts.delete_other_parts(None))
            pieces = training_parts.iterate_pieces(blob, blob.size)
            try:
                return await asyncio.to_thread(FrozenPart, blob, pieces)
            except ProtocolError as error:
                logger.warning("cannot use the trainer's file for an evaluation: %s", error)
        cache = self._stored_parts
        await run_in_thread_to_completion(lambda: cache.delete_other_parts(blob))
        await self._download_file(
            blob,
            functools.partial(cache.get_downloaded_size, blob),
            functools.partial(cache.append_download, blob),
        )
        return await run_in_thread_to_completion(lambda: cache.load_part(blob))
