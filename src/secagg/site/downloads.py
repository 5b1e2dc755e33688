"""Brings the site's model to the head version with the fewest bytes, resuming on any node."""

import asyncio
import functools
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import aiohttp

from secagg.concurrency import run_in_thread_to_completion
from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Endpoint
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES
from secagg.protocol.wire import BlobRef
from secagg.site.connection import Connection
from secagg.site.link import Link
from secagg.site.model_cache import ModelCache
from secagg.site.observer import SiteObserver
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_BUSY_RETRY_SECONDS = 0.05


@dataclass(frozen=True)
class _Step:
    manifest: Manifest
    blob: BlobRef

    @property
    def is_delta(self) -> bool:
        return self.blob is self.manifest.delta


class Downloader:
    def __init__(
        self,
        connection: Connection,
        link: Link,
        models: ModelCache,
        observer: SiteObserver,
        is_model_needed: Callable[[], bool],
    ) -> None:
        self.target_version: int | None = None
        self.bytes_left = 0
        self.held_digest: bytes | None = None
        self._connection, self._models, self._observer = connection, models, observer
        self._link, self._is_model_needed = link, is_model_needed
        self._failed_blob: BlobRef | None = None
        self._started_blobs: set[BlobRef] = set()
        """The unfinished downloads whose first byte this process wrote."""

    async def fetch_version(self, manifests: Sequence[Manifest]) -> None:
        """Hold the last of `manifests`, which are consecutive and verified."""
        held = await run_in_thread_to_completion(self._models.get_held_version)
        self.held_digest = held[1] if held else None
        steps = min(self._list_plans(manifests), key=self._count_missing_bytes)
        self._models.delete_other_downloads(step.blob for step in steps)
        self.target_version = manifests[-1].version
        self.bytes_left = self._count_missing_bytes(steps)
        await self._connection.send_report()
        for step in steps:
            while self._models.get_downloaded_size(step.blob) < step.blob.size:
                # Only a slow link prefetches, because two downloads cost more bytes than one.
                await self._connection.changed.wait_until(
                    lambda: self._is_model_needed() or self._link.is_slow
                )
                try:
                    await self._connection.call(functools.partial(self._download, step))
                except RequestError as error:
                    if error.code is not ErrorCode.BUSY:
                        raise
                    await asyncio.sleep(_BUSY_RETRY_SECONDS)
            install = self._models.install_delta if step.is_delta else self._models.install_model
            self.held_digest = None
            try:
                await run_in_thread_to_completion(functools.partial(install, step.manifest))
            except ProtocolError as error:
                if step.blob not in self._started_blobs:
                    # A power loss damages partial files, so neither node nor delta is suspect.
                    logger.info("repeating a download that began before a restart: %s", error)
                    return await self.fetch_version(manifests)
                self._failed_blob = step.blob  # If it is a delta, the retry takes a whole model.
                raise
            self._started_blobs.clear()
            self.held_digest = step.manifest.model.digest
        self._connection.changed.notify()

    def _list_plans(self, manifests: Sequence[Manifest]) -> list[list[_Step]]:
        plans, deltas = [], list[_Step]()
        for manifest in reversed(manifests):
            is_held = manifest.model.digest == self.held_digest
            plans.append(deltas if is_held else [_Step(manifest, manifest.model), *deltas])
            if manifest.delta is None or manifest.delta == self._failed_blob:
                break
            deltas = [_Step(manifest, manifest.delta), *deltas]
        return plans

    def _count_missing_bytes(self, steps: Sequence[_Step]) -> int:
        return sum(
            max(0, step.blob.size - self._models.get_downloaded_size(step.blob)) for step in steps
        )

    async def _download(self, step: _Step, endpoint: Endpoint) -> None:
        offset, size = self._models.get_downloaded_size(step.blob), step.blob.size
        if offset >= size:
            return
        if offset == 0:
            self._started_blobs.add(step.blob)
        downlink = self._link.download
        await downlink.end_probes(size - offset)
        async with self._connection.client.open_response(
            endpoint,
            "GET",
            f"/v1/versions/{step.manifest.version}/{'delta' if step.is_delta else 'model'}",
            params={"rate": downlink.rate} if size - offset >= MIN_QUEUED_BYTES else None,
            headers={"Range": f"bytes={offset}-{size - 1}"},
            timeout_seconds=max(10.0, 10 * self._connection.heartbeat_seconds),
        ) as response:
            if response.status != 206 or response.content_length != size - offset:
                raise ProtocolError(f"{endpoint.name} did not answer with the requested range")
            await downlink.run_transfer(
                endpoint, size - offset, self._store_body(step.blob, response.content)
            )

    async def _store_body(self, blob: BlobRef, body: aiohttp.StreamReader) -> None:
        async for chunk in body.iter_any():
            self._models.append_download(blob, chunk)
            self.bytes_left = max(0, self.bytes_left - len(chunk))
            self._link.download.add_bytes(len(chunk))
            self._observer.on_transferred(downloaded_bytes=len(chunk))
