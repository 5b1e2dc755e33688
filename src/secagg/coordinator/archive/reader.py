"""The files and models of archived versions, from this disk, the buckets or another replica."""

import asyncio
import contextlib
import functools
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from aiohttp import web

from secagg.coordinator.http import parse_digest, parse_integer, send_bytes
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.incarnation import MAX_ATTEMPT
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef, compute_digest
from secagg.storage.archive.buckets import LostBlobError
from secagg.storage.archive.destination import STALL_SECONDS
from secagg.storage.blobs import BlobReader, BlobStore
from secagg.storage.history import is_snapshot, rebuild_model
from secagg.transport.client import ArchiveUnavailableError
from secagg.transport.errors import ARCHIVE_LOAD_MESSAGE, ErrorCode, RequestError

_PATH = "/v1/archive/blobs"
_PREFETCH_COUNT = 3
_MAX_LOAD_COUNT = 2
"""Of concurrent loads for clients in one process. Each holds two models and a few deltas."""
_CACHED_FILE_COUNT = 8
_LOAD_WAIT_SECONDS = 0.1
"""Below a client's hedge delay, so that one request does not make every replica read a bucket."""
_ERROR_SECONDS = 2.0
_IN_MEMORY_SECONDS = 60.0
_MIN_PEER_BYTES_PER_SECOND = 1e6


class ArchiveReader:
    """Loads the files and models of archived versions for clients and for this node.

    Every result is verified against its digest. A read never stores a file among the replica's
    blobs.
    """

    def __init__(self, services: NodeServices) -> None:
        self._services = services
        self._cache = BlobStore(services.job_directory / "archive-cache")
        """The files that clients are downloading, all under attempt 0."""
        self._loads: dict[BlobRef, asyncio.Task[memoryview | None]] = {}
        """A finished load stays for a while if it failed, or if `_cache` could not store it."""

    def list_peer_routes(self) -> list[web.RouteDef]:
        return [web.get(f"{_PATH}/{{attempt}}/{{digest}}", self._send_blob)]

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        """Aggregators and replicas without a configuration read the archive through this route."""
        blob = BlobRef(
            parse_integer(request, "attempt", maximum=MAX_ATTEMPT),
            parse_digest(request, "digest"),
            parse_integer(request, "size", maximum=2**62),
        )
        try:
            data = await self._load_own_copy(blob)
        except LostBlobError as error:
            raise RequestError(ErrorCode.NOT_FOUND, str(error)) from None
        return await send_bytes(request, data)

    async def _load_own_copy(self, blob: BlobRef) -> memoryview:
        services, local = self._services, self._services.blobs.local
        if (data := await asyncio.to_thread(self._read_file, blob)) is not None:
            return data
        try:
            buckets = await services.process.bucket_loader.load_buckets(is_read_only=True)
        except ConfigurationError as error:
            raise UnavailableError(str(error)) from None
        bad_blobs: set[BlobRef] = set()
        try:
            return await buckets.read_blob(services.job, blob, lambda: bad_blobs.add(blob))
        finally:
            if bad_blobs:  # The core then repairs that destination without waiting for the scrub.
                await asyncio.to_thread(local.request_repair, blob.attempt, blob.digest)

    def _read_file(self, blob: BlobRef) -> memoryview | None:
        data = self._services.blobs.local.read_blob(blob.attempt, blob.digest)
        return data or self._cache.read_blob(0, blob.digest)

    async def load_blob(self, blob: BlobRef) -> memoryview:
        """Raise `LostBlobError` only if a replica has found the file in none of its destinations.

        Any other failure raises `UnavailableError`, because the file may be intact.
        """
        services, causes = self._services, []
        try:
            return await self._load_own_copy(blob)
        except UnavailableError as error:
            causes.append(str(error))
            is_lost = isinstance(error, LostBlobError)
        for replica in services.peers.list_replicas():
            if replica.name == services.config.name:
                continue
            try:
                body = await services.client.request(
                    services.peers.get_worker_endpoint(replica),
                    "GET",
                    f"{_PATH}/{blob.attempt}/{blob.digest.hex()}",
                    params={"size": blob.size},
                    timeout_seconds=2 * STALL_SECONDS + blob.size / _MIN_PEER_BYTES_PER_SECOND,
                    max_response_bytes=blob.size,
                )
            except SecaggError as error:
                causes.append(str(error))
                is_lost |= isinstance(error, RequestError) and error.code is ErrorCode.NOT_FOUND
            else:
                if await asyncio.to_thread(compute_digest, body) == blob.digest:
                    return memoryview(body)
        raise (LostBlobError if is_lost else UnavailableError)("; ".join(dict.fromkeys(causes)))

    async def load_snapshot(self, blob: BlobRef) -> memoryview:
        """The model of version 0 was uploaded, so it stays with the replicas."""
        return await (self.load_blob if blob.attempt else self._services.blobs.load_blob)(blob)

    async def load_model(self, manifest: Manifest) -> memoryview:
        """Rebuild the model from the nearest earlier one, while the next deltas download."""
        steps: deque[tuple[Manifest, BlobRef]] = deque()
        item = manifest
        while (data := await asyncio.to_thread(self._read_file, item.model)) is None:
            if is_snapshot(item) or item.delta is None:
                break
            steps.appendleft((item, item.delta))
            item = await self._services.catalog.get_manifest(item.version - 1)
        unrequested = (blob for _, blob in steps)
        downloads: deque[asyncio.Task[memoryview]] = deque()

        def start_downloads() -> None:
            while len(downloads) < _PREFETCH_COUNT and (blob := next(unrequested, None)):
                downloads.append(asyncio.create_task(self.load_blob(blob)))

        try:
            start_downloads()
            model = data or await self.load_snapshot(item.model)
            for step, _ in steps:
                delta = await downloads.popleft()
                start_downloads()
                if (data := await asyncio.to_thread(rebuild_model, model, delta, step)) is None:
                    raise LostBlobError(f"the delta of version {step.version} does not rebuild it")
                model = data
        finally:
            for task in downloads:
                task.cancel()
            await asyncio.gather(*downloads, return_exceptions=True)
        return model

    async def open_part(self, manifest: Manifest, blob: BlobRef) -> BlobReader | memoryview:
        """Open the model or the delta of `manifest` for a client. Raise BUSY while it loads."""
        load = functools.partial(self.load_blob, blob)
        if blob == manifest.model:
            load = functools.partial(self.load_model, manifest)
        description = f"version {manifest.version} is archived"
        while not (reader := await asyncio.to_thread(self._open_file, blob)):
            task = self._loads.get(blob) or self._start_load(blob, load)
            if task is not None:
                await asyncio.wait([task], timeout=_LOAD_WAIT_SECONDS)
            if task is None or not task.done():
                raise RequestError(
                    ErrorCode.BUSY, f"version {manifest.version} {ARCHIVE_LOAD_MESSAGE}"
                )
            try:
                if (data := task.result()) is not None:
                    return data
            except LostBlobError as error:
                raise RequestError(ErrorCode.NOT_FOUND, f"{description}, but {error}") from None
            except UnavailableError as error:
                message = f"{description}, and the archive is unavailable: {error}"
                raise ArchiveUnavailableError(message) from None
        return reader

    def _open_file(self, blob: BlobRef) -> BlobReader | None:
        reader = self._services.blobs.local.open_blob(blob.attempt, blob.digest)
        return reader or self._cache.open_blob(0, blob.digest)

    def _start_load(
        self, blob: BlobRef, load: Callable[[], Coroutine[Any, Any, memoryview]]
    ) -> asyncio.Task[memoryview | None] | None:
        async def load_into_cache() -> memoryview | None:
            data = await load()
            try:
                await asyncio.to_thread(self._write_to_cache, blob, data)
            except OSError:  # A full disk must not make the archive unreadable.
                return data
            return None

        def discard_load(task: asyncio.Task[memoryview | None]) -> None:
            if task.cancelled() or (not task.exception() and task.result() is None):
                del self._loads[blob]
            else:
                seconds = _ERROR_SECONDS if task.exception() else _IN_MEMORY_SECONDS
                asyncio.get_running_loop().call_later(seconds, self._discard_load, blob, task)

        if sum(not task.done() for task in self._loads.values()) >= _MAX_LOAD_COUNT:
            return None
        for key in [key for key, task in self._loads.items() if _holds_data(task)][:-1]:
            del self._loads[key]
        task = self._loads[blob] = asyncio.create_task(load_into_cache())
        task.add_done_callback(discard_load)
        return task

    def _discard_load(self, blob: BlobRef, task: asyncio.Task[memoryview | None]) -> None:
        if self._loads.get(blob) is task:
            del self._loads[blob]

    def _write_to_cache(self, blob: BlobRef, data: memoryview) -> None:
        self._cache.write_known_blob(BlobRef(0, blob.digest, blob.size), data)
        with contextlib.suppress(FileNotFoundError):  # Another process is evicting files too.
            paths = self._cache.get_path(0, blob.digest).parent.iterdir()
            for path in sorted(paths, key=lambda path: path.stat().st_mtime)[:-_CACHED_FILE_COUNT]:
                path.unlink(missing_ok=True)


def _holds_data(task: asyncio.Task[memoryview | None]) -> bool:
    return task.done() and not task.cancelled() and not task.exception() and bool(task.result())
