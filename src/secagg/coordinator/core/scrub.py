"""A replica rereads its files slowly, so that a damaged copy is replaced while good ones exist."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import NoReturn

from secagg.concurrency import repeat_forever
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef, Count, decode, encode

_BYTES_PER_SECOND = 4e6
_MIN_VERSION_SECONDS = 1.0
_PASS_INTERVAL_SECONDS = 5.0


class BlobScrubber:
    """A pass can take days, so its position is stored and outlives a restart."""

    def __init__(
        self,
        services: NodeServices,
        list_state_blobs: Callable[[], Awaitable[Iterable[BlobRef]]],
        list_version_blobs: Callable[[Manifest], list[BlobRef]],
        scrub_blob: Callable[[BlobRef, Manifest | None], Awaitable[None]],
    ) -> None:
        self._services, self._scrub_blob = services, scrub_blob
        self._list_state_blobs, self._list_version_blobs = list_state_blobs, list_version_blobs
        self._path = services.job_directory / "scrub.bin"
        self._next_version = 0

    async def run(self) -> NoReturn:
        with contextlib.suppress(OSError, SecaggError):
            self._next_version = decode(await asyncio.to_thread(self._path.read_bytes), Count)
        await repeat_forever(self._finish_pass, _PASS_INTERVAL_SECONDS)

    async def _finish_pass(self) -> None:
        state = self._services.follower.state
        async for page in self._services.catalog.iterate_manifest_pages(
            self._next_version, state.head_manifest.version if state else -1
        ):
            for manifest in page:
                size = sum(blob.size for blob in self._list_version_blobs(manifest))
                await asyncio.sleep(max(_MIN_VERSION_SECONDS, size / _BYTES_PER_SECOND))
                for blob in self._list_version_blobs(manifest):
                    await self._scrub_blob(blob, manifest)
                await self._store_position(manifest.version + 1)
        for blob in await self._list_state_blobs():
            await asyncio.sleep(blob.size / _BYTES_PER_SECOND)
            await self._scrub_blob(blob, None)
        await self._store_position(0)

    async def _store_position(self, next_version: int) -> None:
        """The file needs no fsync or checksum, because a pass may start at any version."""
        self._next_version = next_version
        with contextlib.suppress(OSError):  # The scrub must continue while the disk is full.
            await asyncio.to_thread(self._path.write_bytes, encode(next_version))
