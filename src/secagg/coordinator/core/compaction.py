"""Deletion of a replica's whole models that deltas rebuild.

Invariant: a model is deleted only after this replica has rebuilt its digest from the previous model
and its delta, and after a majority of replicas has verified the snapshot and the deltas it needs.
A model that its delta does not rebuild stays whole on every replica.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

import msgspec

from secagg.concurrency import repeat_forever, retry_until_available, run_until_first_raises
from secagg.coordinator.models import ModelReader
from secagg.coordinator.replication import get_blob_path
from secagg.coordinator.services import NodeServices
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef, decode, encode
from secagg.storage.files import CorruptFileError, read_state_file, write_state_file
from secagg.storage.history import (
    RECENT_VERSION_COUNT,
    SNAPSHOT_INTERVAL,
    is_snapshot,
    list_stored_blobs,
    rebuild_model,
)
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_PASS_INTERVAL_SECONDS = 0.5
_RETRY_INTERVAL_SECONDS = 10.0


class _Progress(msgspec.Struct):
    """Stored, so that a restart does not rebuild the whole history again."""

    last_version: int = 0
    last_model: BlobRef | None = None
    """Identifies the chain, which a restore may have replaced."""
    unchecked_versions: set[int] = set()
    """Up to `last_version`, those whose files were unavailable."""
    whole_versions: set[int] = set()
    """Those that their delta does not rebuild."""


class ModelCompactor:
    """Deletes the whole models of one job's old versions, so that the replica keeps their deltas.

    `BlobRepairer` calls `run` as a background task. `is_kept_whole` tells which models this
    replica must still have.
    """

    def __init__(self, services: NodeServices, models: ModelReader) -> None:
        self._services, self._follower = services, services.follower
        self._models, self._local = models, services.blobs.local
        self._path = services.job_directory / "compaction.bin"
        self._progress = _Progress()
        self._next_version = 1
        """The first version that was still recent in the last pass."""
        self._postponed: dict[int, Manifest] = {}
        self._base: tuple[int, memoryview] | None = None
        """The last rebuilt version and its model, which the next delta overwrites."""
        self._replicated_blobs: set[BlobRef] = set()
        self._lock = asyncio.Lock()

    def is_kept_whole(self, manifest: Manifest) -> bool:
        is_exception = manifest.version in self._progress.whole_versions
        return is_exception or self._models.is_kept_whole(manifest)

    async def run(self) -> NoReturn:
        follower = self._follower
        await follower.changed.wait_until(lambda: follower.has_leader and follower.view)
        await retry_until_available(self._load_progress, _PASS_INTERVAL_SECONDS)
        await run_until_first_raises(
            repeat_forever(self._compact_new_versions, _PASS_INTERVAL_SECONDS),
            repeat_forever(self._retry_postponed_versions, _RETRY_INTERVAL_SECONDS),
        )

    def _get_head_version(self) -> int:
        return self._follower.get_loaded_state().head_manifest.version

    async def _load_progress(self) -> None:
        """Without a readable file, every delta is checked again before its model is deleted."""
        with contextlib.suppress(OSError, CorruptFileError, ProtocolError, RequestError):
            progress = decode(await asyncio.to_thread(read_state_file, self._path), _Progress)
            manifest = await self._services.catalog.get_manifest(progress.last_version)
            if manifest.model == progress.last_model:
                self._progress = progress

    async def _compact_new_versions(self) -> None:
        head_version = self._get_head_version()
        # The head's files may still be on their way to this replica.
        async for page in self._services.catalog.iterate_manifest_pages(
            self._next_version, head_version - 1
        ):
            await self._compact_versions(page)
        self._next_version = max(1, head_version - RECENT_VERSION_COUNT + 1)
        await self._follower.changed.wait_until(lambda: self._get_head_version() > head_version)

    async def _retry_postponed_versions(self) -> None:
        await self._compact_versions([self._postponed[key] for key in sorted(self._postponed)])

    async def _compact_versions(self, manifests: list[Manifest]) -> None:
        """`manifests` are in ascending order."""
        async with self._lock:
            previous_data = encode(self._progress)
            try:
                for manifest in manifests:
                    try:
                        await self._compact_version(manifest)
                        self._postponed.pop(manifest.version, None)
                    except (SecaggError, OSError) as error:
                        level = logging.WARNING if isinstance(error, OSError) else logging.DEBUG
                        logger.log(level, "cannot compact version %d: %s", manifest.version, error)
                        self._postponed[manifest.version] = manifest
            finally:
                self._base = None
            if (data := encode(self._progress)) != previous_data:
                await asyncio.to_thread(write_state_file, self._path, data)

    async def _compact_version(self, manifest: Manifest) -> None:
        progress, version = self._progress, manifest.version
        if version > progress.last_version:
            progress.last_version, progress.last_model = version, manifest.model
            if not is_snapshot(manifest):
                progress.unchecked_versions.add(version)
        if self._models.is_archived(manifest):  # Its delta was checked before it moved.
            progress.unchecked_versions.discard(version)
            return
        if version in progress.unchecked_versions:
            await self._check_delta(manifest)
            progress.unchecked_versions.remove(version)
        if not self.is_kept_whole(manifest) and await asyncio.to_thread(
            self._local.has_blob, manifest.model
        ):
            await self._require_replicated_inputs(version)
            await asyncio.to_thread(self._local.delete_blob, manifest.model)

    async def _check_delta(self, manifest: Manifest) -> None:
        version, blobs = manifest.version, self._services.blobs
        delta = await blobs.load_blob(manifest.delta) if manifest.delta else b""
        if self._base is None or self._base[0] != version - 1:
            previous = await self._services.catalog.get_manifest(version - 1)
            self._base = None
            base = await self._load_writable_model(previous)
        else:
            base = self._base[1]
            self._base = None
        data = await asyncio.to_thread(rebuild_model, base, delta, manifest, overwrite_base=True)
        if data is None:
            logger.error("the delta of version %d does not rebuild it; keeping it whole", version)
            self._progress.whole_versions.add(version)
            await blobs.verify_blob(manifest.model)
        else:
            self._base = (version, data)

    async def _load_writable_model(self, manifest: Manifest) -> memoryview:
        """Concurrent callers share the result of `load_model`, so only a direct read is private."""
        blob = manifest.model
        if data := await asyncio.to_thread(self._local.read_blob, blob.attempt, blob.digest):
            return memoryview(data.obj)
        shared_data = await self._models.load_model(manifest)
        return memoryview(await asyncio.to_thread(lambda: bytearray(shared_data)))

    async def _require_replicated_inputs(self, version: int) -> None:
        inputs = [
            blob
            async for page in self._services.catalog.iterate_manifest_pages(
                version - version % SNAPSHOT_INTERVAL, version
            )
            for manifest in page
            for blob in list_stored_blobs(manifest, is_whole=self.is_kept_whole(manifest))
        ]
        self._replicated_blobs.intersection_update(inputs)
        for blob in inputs:
            if blob not in self._replicated_blobs:
                await self._require_majority(blob)
                self._replicated_blobs.add(blob)

    async def _require_majority(self, blob: BlobRef) -> None:
        """With `verify`, a peer serves a byte only after it has read the file from its disk."""
        peers = self._services.peers
        await self._services.blobs.verify_blob(blob)
        copy_count = 1
        for replica in peers.list_replicas():
            if copy_count < peers.majority_size and replica.name != peers.config.name:
                with contextlib.suppress(SecaggError):
                    await self._services.blobs.client.request(
                        peers.get_worker_endpoint(replica),
                        "GET",
                        get_blob_path(blob.attempt, blob.digest),
                        params={"verify": 1},
                        headers={"Range": "bytes=0-0"},
                    )
                    copy_count += 1
        if copy_count < peers.majority_size:
            raise UnavailableError(
                f"blob {blob.digest.hex()} has copy_count={copy_count}, "
                f"expected {peers.majority_size}"
            )
