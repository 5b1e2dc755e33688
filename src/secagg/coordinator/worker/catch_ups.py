"""Catch-up deltas, computed on demand, once for each node and pair of versions.

The workers of a node share them as files. They are never replicated, because any node can compute
them again, and a site verifies the model that it rebuilds.
"""

import asyncio
import contextlib
import logging
from pathlib import Path

from secagg.coordinator.catalog import Catalog
from secagg.coordinator.follower import Follower
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.catch_up import MAX_CATCH_UP_GAP, CatchUp
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.delta import create_delta, strip_blocks
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, decode, encode
from secagg.storage.blobs import BlobReader, BlobStore, lock_file
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_MEMORY_BUDGET_BYTES = 2**30
"""Of a node's concurrent computations. One always runs, whatever its model's size."""
_MODEL_COPY_COUNT = 2.5
_SLOT_TIMEOUT_SECONDS = 600.0
"""Only a hung worker holds a slot for that long."""

_Entry = tuple[CatchUp, BlobReader]


class CatchUpCache:
    """Provides the delta that takes a site from an older version directly to a recent one.

    It serves the head version, and the previous one for downloads that began before the head was
    published.
    """

    def __init__(
        self,
        blobs: BlobReplicator,
        catalog: Catalog,
        follower: Follower,
        directory: Path,
        slot_directory: Path,
    ) -> None:
        """All jobs and workers of a node share `slot_directory`."""
        self._slot_directory = slot_directory
        self._blobs, self._catalog, self._follower = blobs, catalog, follower
        self._files = BlobStore(directory)
        """Its attempt numbers are target versions."""
        self._tasks: dict[tuple[int, int], asyncio.Task[_Entry]] = {}
        self._delta_headers: dict[int, bytes] = {}
        self._computation_lock = asyncio.Lock()
        """A computation holds two models in memory."""

    async def open_catch_up(self, base_version: int, version: int) -> _Entry:
        """Raise RequestError: BUSY during the computation, BAD_REQUEST if there will be none."""
        state = self._follower.state
        if state is None or version > state.head_manifest.version:
            raise RequestError(ErrorCode.NOT_FOUND, f"version {version} is not published")
        oldest_version = state.head_manifest.version - 1
        if version < oldest_version or not 0 < version - base_version <= MAX_CATCH_UP_GAP:
            raise RequestError(
                ErrorCode.BAD_REQUEST,
                f"no catch-up leads from base={base_version} to version={version}, expected a "
                f"version of at least {oldest_version} and a gap of 1 to {MAX_CATCH_UP_GAP}",
            )
        self._forget_versions_before(oldest_version)
        key = (base_version, version)
        if (task := self._tasks.get(key)) is None:
            task = self._tasks[key] = asyncio.create_task(self._load_or_compute(*key))
            task.add_done_callback(_log_failure)
            retry_seconds = state.current_settings.liveness_timeout_seconds
            task.add_done_callback(lambda task: self._schedule_retry(key, task, retry_seconds))
        await asyncio.wait([task], timeout=state.current_settings.heartbeat_seconds)
        if not task.done():
            raise RequestError(ErrorCode.BUSY, "the catch-up is being computed; try again")
        if task.cancelled() or task.exception():
            raise RequestError(ErrorCode.BAD_REQUEST, "this node cannot compute the catch-up")
        catch_up, reader = task.result()
        if not await asyncio.to_thread(reader.path.exists):  # A read found it corrupt.
            self._tasks.pop(key, None)
            raise RequestError(ErrorCode.BUSY, "the catch-up is being computed; try again")
        return catch_up, reader

    def _schedule_retry(
        self, key: tuple[int, int], task: asyncio.Task[_Entry], delay_seconds: float
    ) -> None:
        """A failure stands, so that requests cannot repeat the work. A transient one expires."""

        def forget_task() -> None:
            if self._tasks.get(key) is task:
                del self._tasks[key]

        if not task.cancelled() and isinstance(task.exception(), UnavailableError | OSError):
            asyncio.get_running_loop().call_later(delay_seconds, forget_task)

    def _forget_versions_before(self, oldest_version: int) -> None:
        for key in [key for key in self._tasks if key[1] < oldest_version]:
            self._tasks.pop(key).cancel()
        for version in list(self._delta_headers):
            if version <= oldest_version - MAX_CATCH_UP_GAP:
                del self._delta_headers[version]

    async def _load_or_compute(self, base_version: int, version: int) -> _Entry:
        pages = self._catalog.iterate_manifest_pages(base_version, version)
        base, *later = [manifest async for page in pages for manifest in page]
        # The digests distinguish the versions that a restore has replaced.
        name = BlobRef(version, compute_digest(base.model.digest + later[-1].model.digest), 0)
        index_path = self._files.get_path(version, name.digest).with_suffix(".index")
        # Another worker's result need not wait for this worker's computations.
        if entry := await asyncio.to_thread(self._open_entry, index_path):
            return entry
        async with self._computation_lock, self._files.lock_blob(name):
            if entry := await asyncio.to_thread(self._open_entry, index_path):
                return entry
            headers = [await self._load_delta_header(manifest) for manifest in later]
            slot_path = self._slot_directory / f"catch-up-{_select_slot(base)}.lock"
            async with lock_file(slot_path, _SLOT_TIMEOUT_SECONDS):
                return await self._compute_entry(index_path, base, later[-1], headers)

    async def _compute_entry(
        self, index_path: Path, base: Manifest, target: Manifest, headers: list[bytes]
    ) -> _Entry:
        models = [Model(await self._blobs.load_blob(item.model)) for item in (base, target)]
        delta = await asyncio.to_thread(create_delta, models[0], models[1], headers)
        return await asyncio.to_thread(self._store_entry, index_path, base, target.version, delta)

    async def _load_delta_header(self, manifest: Manifest) -> bytes:
        if manifest.delta is None:  # Its base may have had other tensors.
            raise ProtocolError(f"version {manifest.version} has no delta")
        if (header := self._delta_headers.get(manifest.version)) is None:
            header = strip_blocks(await self._blobs.load_blob(manifest.delta))
            self._delta_headers[manifest.version] = header
        return header

    def _open_entry(self, index_path: Path) -> _Entry | None:
        with contextlib.suppress(FileNotFoundError, ProtocolError):
            catch_up = decode(index_path.read_bytes(), CatchUp)
            if reader := self._files.open_blob(catch_up.delta.attempt, catch_up.delta.digest):
                return catch_up, reader
        return None

    def _store_entry(
        self, index_path: Path, base: Manifest, version: int, delta: BytesLike
    ) -> _Entry:
        for other_version in self._files.list_attempts():
            if abs(other_version - version) > 1:
                self._files.prune_attempt(other_version, ())
        catch_up = CatchUp(base.model.digest, self._files.write_blob(version, delta))
        index_path.write_bytes(encode(catch_up))
        if (entry := self._open_entry(index_path)) is None:
            raise UnavailableError(f"the catch-up to version {version} is corrupt on disk")
        return entry


def _select_slot(base: Manifest) -> int:
    """A larger model has fewer slots, and shares them with the smaller ones."""
    slot_count = int(_MEMORY_BUDGET_BYTES / (_MODEL_COPY_COUNT * max(base.model.size, 1)))
    return base.version % min(max(slot_count, 1), MAX_CATCH_UP_GAP)


def _log_failure(task: asyncio.Task[_Entry]) -> None:
    if not task.cancelled() and (error := task.exception()):
        is_expected = isinstance(error, SecaggError | OSError)
        logger.warning(
            "cannot compute a catch-up delta, so its sites download more: %s",
            error,
            exc_info=None if is_expected else error,
        )
