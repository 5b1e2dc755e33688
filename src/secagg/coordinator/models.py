"""The model of any version, whether the replicas store it whole or as deltas."""

import asyncio
import contextlib
import math

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.archive import is_version_archived
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import BlobReader, BlobStore
from secagg.storage.history import is_kept_whole, is_snapshot, rebuild_model
from secagg.transport.errors import ErrorCode, RequestError

_CACHED_MODEL_COUNT = 4
_IN_MEMORY_MODEL_COUNT = 2
_IN_MEMORY_SECONDS = 60.0
_REBUILD_WAIT_SECONDS = 0.1
"""Below a client's hedge delay, so that one request does not make every replica rebuild."""
_DISK_ERROR_SECONDS = 30.0
"""How long a rebuild's disk error is repeated. A site leaves only after consecutive errors."""
_REBUILD_LOCK = BlobRef(0, bytes(32), 0)


class ModelReader:
    """Returns the verified model of any version of one job.

    If the replicas do not store that model whole, it is rebuilt from an earlier one and the deltas,
    or read from the archive.
    """

    def __init__(self, services: NodeServices) -> None:
        self._blobs, self._catalog = services.blobs, services.catalog
        self._follower, self._replica_count = services.follower, len(services.config.replicas)
        self.archive = ArchiveReader(services)
        self._cache = BlobStore(services.job_directory / "rebuilt")
        """Rebuilt models that clients are downloading, all under attempt 0."""
        self._in_memory_models: dict[BlobRef, memoryview] = {}
        """Rebuilt models that `_cache` could not store, oldest first."""
        self._rebuild: tuple[Manifest, asyncio.Task[None]] | None = None
        self._disk_error, self._disk_failed_at = "", -math.inf

    def is_kept_whole(self, manifest: Manifest) -> bool:
        state = self._follower.state
        head_version = state.head_manifest.version if state else manifest.version
        return is_kept_whole(manifest, head_version, self._replica_count)

    def is_archived(self, manifest: Manifest) -> bool:
        state = self._follower.state
        return state is not None and is_version_archived(state.archived_groups, manifest.version)

    async def load_model(self, manifest: Manifest) -> memoryview:
        """Return a verified copy. Missing and corrupt files are fetched from peers."""
        if manifest.version and self.is_archived(manifest):
            return await self.archive.load_model(manifest)
        steps: list[Manifest] = []
        item = manifest
        while (data := await self._read_whole_model(item)) is None:
            if not await self._has_delta(item):
                data = await self._load_if_available(item.model)
                break
            steps.append(item)
            item = await self._catalog.get_manifest(item.version - 1)
        for item in reversed(steps):
            if data is not None:
                data = await self._apply_step(data, item)
            if data is None:  # The replicas keep a model whole if its delta does not rebuild it.
                data = await self._load_if_available(item.model)
        if data is None:
            raise UnavailableError(
                f"no reachable replica has the model of version {manifest.version}, or all files "
                "that rebuild it"
            )
        return data

    async def _read_whole_model(self, manifest: Manifest) -> memoryview | None:
        blob = manifest.model
        if is_snapshot(manifest):
            return await self._load_if_available(blob)
        return await asyncio.to_thread(
            lambda: (
                self._blobs.local.read_blob(blob.attempt, blob.digest)
                or self._cache.read_blob(0, blob.digest)
            )
        )

    async def _has_delta(self, manifest: Manifest) -> bool:
        return manifest.delta is not None and (
            await asyncio.to_thread(self._blobs.local.has_blob, manifest.delta)
            or await self._load_if_available(manifest.delta) is not None
        )

    async def _apply_step(self, base: memoryview, manifest: Manifest) -> memoryview | None:
        delta = await self._load_if_available(manifest.delta) if manifest.delta else None
        return delta and await asyncio.to_thread(rebuild_model, base, delta, manifest)

    async def _load_if_available(self, blob: BlobRef) -> memoryview | None:
        """Raise `OSError` if this disk cannot store a peer's copy, because that is no loss."""
        try:
            return await self._blobs.load_blob(blob)
        except UnavailableError as error:
            if isinstance(error.__cause__, OSError):
                raise error.__cause__ from None
        return None

    async def open_model(self, manifest: Manifest) -> BlobReader | memoryview:
        """Raise BUSY during a rebuild. Clients can start only one at a time on a node."""
        blob = manifest.model
        if manifest.version and self.is_archived(manifest):
            return await self.archive.open_part(manifest, blob)
        if self.is_kept_whole(manifest):
            with contextlib.suppress(UnavailableError):
                return await self._blobs.open_blob(blob)
        while not (reader := await asyncio.to_thread(self._open_file, blob)):
            if (data := self._in_memory_models.get(blob)) is not None:
                return data
            if get_monotonic_time() < self._disk_failed_at + _DISK_ERROR_SECONDS:
                raise OSError(None, self._disk_error)
            if self._rebuild is None or (self._rebuild[1].done() and self._rebuild[0] != manifest):
                task = asyncio.create_task(self._cache_model(manifest))
                task.add_done_callback(lambda task: task.cancelled() or task.exception())
                self._rebuild = (manifest, task)
            target, task = rebuild = self._rebuild
            await asyncio.wait([task], timeout=_REBUILD_WAIT_SECONDS)
            if not task.done():
                raise RequestError(
                    ErrorCode.BUSY, f"the node is rebuilding version {target.version} from deltas"
                )
            if self._rebuild is rebuild:
                self._rebuild = None
            if target == manifest:
                task.result()
        return reader

    def _open_file(self, blob: BlobRef) -> BlobReader | None:
        reader = self._blobs.local.open_blob(blob.attempt, blob.digest)
        return reader or self._cache.open_blob(0, blob.digest)

    async def _cache_model(self, manifest: Manifest) -> None:
        try:
            await self._rebuild_to_disk_or_memory(manifest)
        except OSError as error:
            self._disk_error = error.strerror or str(error)
            self._disk_failed_at, self._rebuild = get_monotonic_time(), None
            raise

    async def _rebuild_to_disk_or_memory(self, manifest: Manifest) -> None:
        data, has_started = None, False
        try:
            async with self._cache.lock_blob(_REBUILD_LOCK):
                if has_started := not await asyncio.to_thread(self._open_file, manifest.model):
                    data = await self.load_model(manifest)
                    await asyncio.to_thread(self._write_to_cache, manifest.model, data)
        except OSError:
            # Peers serve a model that is kept whole, and the error makes sites move to them.
            if self.is_kept_whole(manifest) or (has_started and data is None):
                raise
            self._keep_in_memory(manifest.model, data or await self.load_model(manifest))

    def _keep_in_memory(self, blob: BlobRef, data: memoryview) -> None:
        models = self._in_memory_models
        models[blob] = data
        if len(models) > _IN_MEMORY_MODEL_COUNT:
            del models[next(iter(models))]
        asyncio.get_running_loop().call_later(_IN_MEMORY_SECONDS, models.pop, blob, None)

    def _write_to_cache(self, blob: BlobRef, data: memoryview) -> None:
        directory = self._cache.get_path(0, blob.digest).parent
        # Sites reach an evaluation's models at different times, and would evict each other's.
        state = self._follower.state
        requests = (item.task.request for item in (state.open_tasks if state else ()))
        pinned_names = {item.model.digest.hex() for request in requests for item in request.models}
        paths = [
            path
            for path in directory.iterdir()
            if path.suffix != ".lock" and path.name not in pinned_names
        ]
        for path in sorted(paths, key=lambda path: path.stat().st_mtime)[: 1 - _CACHED_MODEL_COUNT]:
            path.unlink(missing_ok=True)
        self._cache.write_known_blob(BlobRef(0, blob.digest, blob.size), data)
