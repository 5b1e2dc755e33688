"""Fetches the frozen part of the next round's base, independently of versions and attempts.

Until the site reports the part's digest, the leader neither draws it nor waits for it. The download
consists of ranges that take a few seconds each, and a node starts each range only when no transfer
of a round waits. So it resumes on any node, and holds no node's bandwidth for long.
"""

import asyncio
import functools
import logging
from collections.abc import Callable
from typing import NoReturn

import aiohttp

from secagg.concurrency import (
    get_monotonic_time,
    run_in_thread_to_completion,
    run_until_first_returns,
    wait_until_cancelled,
)
from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import BlobRef
from secagg.site.models.frozen_cache import FrozenCache, FrozenPart
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.network.link_queue import PreemptedError
from secagg.site.observer import SiteObserver
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_RANGE_SECONDS = 5.0
_MIN_RANGE_BYTES = 2**20
_MAX_RANGE_BYTES = 64 * 2**20
_BUSY_RETRY_SECONDS = 0.05
_PROGRESS_LOG_SECONDS = 60.0


class FrozenDownloader:
    def __init__(
        self,
        connection: JobConnection,
        link: Link,
        cache: FrozenCache,
        observer: SiteObserver,
        on_downloaded: Callable[[], None],
    ) -> None:
        """`on_downloaded` is called when a part that was incomplete has been verified."""
        self._connection = connection
        self._downlink = link.download
        self._clock = link.clock
        self._cache = cache
        self._observer = observer
        self._on_downloaded = on_downloaded
        self._base: Manifest | None = None
        """The newest verified base, or None before the first one."""
        self.held_blob: BlobRef | None = None
        self.held_part: FrozenPart | None = None
        self._is_loading = False
        """Whether the target's file may be complete, so that the wait for it is short."""
        self._rate = 0
        """Of the last range, in bytes a second."""
        self._logged_at = 0.0

    @property
    def _target(self) -> BlobRef | None:
        return self._base.frozen if self._base else None

    @property
    def is_pending(self) -> bool:
        return self._target != self.held_blob

    def set_base(self, base: Manifest) -> None:
        """`base` must be verified, and must have its signed base applied."""
        self._is_loading |= base.frozen != self._target
        self._base = base
        self._connection.changed.notify()

    async def wait_for_part(self, blob: BlobRef) -> bool:
        """Return whether the site holds `blob`. Wait only for a download that is about to end."""
        changed, heartbeat_seconds = self._connection.changed, self._connection.heartbeat_seconds

        def is_decided() -> bool:
            return self.held_blob == blob or (self._target == blob and not self._is_loading)

        await changed.wait_until(is_decided)
        if self.held_blob != blob:
            missing_size = blob.size - self._cache.get_downloaded_size(blob)
            if missing_size <= max(_MIN_RANGE_BYTES, self._rate * heartbeat_seconds):
                await changed.wait_until(lambda: self.held_blob == blob, heartbeat_seconds)
        return self.held_blob == blob

    async def run(self) -> NoReturn:
        changed = self._connection.changed

        async def wait_for_other_target(target: BlobRef | None) -> None:
            await changed.wait_until(lambda: self._target != target)

        await changed.wait_until(lambda: self._base)
        while True:
            target = self._target
            await run_until_first_returns(wait_for_other_target(target), self._hold_part(target))

    async def _hold_part(self, blob: BlobRef | None) -> NoReturn:
        connection = self._connection
        self.held_blob = None
        self.held_part = None
        connection.changed.notify()
        while True:
            try:
                await run_in_thread_to_completion(lambda: self._cache.delete_other_parts(blob))
                if blob is not None:
                    await self._fetch_part(blob)
                await wait_until_cancelled()
            except (ProtocolError, RequestError, OSError) as error:
                logger.error("cannot hold the model's frozen part; trying again: %s", error)
                self._set_loading(False)
                if isinstance(error, RequestError):
                    connection.move_to_next_node()
                await asyncio.sleep(connection.heartbeat_seconds)

    def _set_loading(self, is_loading: bool) -> None:
        self._is_loading = is_loading
        self._connection.changed.notify()

    async def _fetch_part(self, blob: BlobRef) -> None:
        was_incomplete = self._cache.get_downloaded_size(blob) < blob.size
        self._set_loading(not was_incomplete)
        self._logged_at = float("-inf")
        while self._cache.get_downloaded_size(blob) < blob.size:
            await self._connection.changed.wait_until(lambda: self._clock.is_open)
            try:
                await run_until_first_returns(
                    self._connection.call(functools.partial(self._download_range, blob)),
                    self._connection.changed.wait_until(lambda: not self._clock.is_open),
                )
            except PreemptedError:
                continue
            except RequestError as error:
                if error.code is not ErrorCode.BUSY:
                    raise
                await asyncio.sleep(_BUSY_RETRY_SECONDS)
        try:
            self.held_part = await run_in_thread_to_completion(lambda: self._cache.load_part(blob))
        except ProtocolError:
            self._connection.move_to_next_node()  # This node may have sent the wrong bytes.
            raise
        self.held_blob = blob
        logger.info("verified the model's frozen part (%.1f MB)", blob.size / 1e6)
        if was_incomplete:
            self._on_downloaded()
        self._set_loading(False)
        await self._connection.send_report()

    async def _download_range(self, blob: BlobRef, endpoint: Endpoint) -> None:
        assert self._base is not None
        start = self._cache.get_downloaded_size(blob)
        size = min(max(int(self._rate * _RANGE_SECONDS), _MIN_RANGE_BYTES), _MAX_RANGE_BYTES)
        if (size := min(size, blob.size - start)) <= 0:
            return
        await self._downlink.wait_for_turn(size, is_background=True)
        if get_monotonic_time() > self._logged_at + _PROGRESS_LOG_SECONDS:
            self._logged_at = get_monotonic_time()
            logger.info(
                "downloading the model's frozen part, without which the site joins no round: "
                "%.1f of %.1f MB",
                start / 1e6,
                blob.size / 1e6,
            )
        async with self._connection.client.open_response(
            endpoint,
            "GET",
            self._base.get_frozen_path(blob),
            params={"rate": self._rate},
            headers={"Range": f"bytes={start}-{start + size - 1}"},
            timeout_seconds=max(10.0, 10 * self._connection.heartbeat_seconds),
        ) as response:
            if response.status != 206 or response.content_length != size:
                raise ProtocolError(f"{endpoint.name} did not answer with the requested range")
            started_at = get_monotonic_time()
            await self._downlink.run_background_transfer(
                size, self._store_body(blob, response.content)
            )
            self._rate = int(size / max(get_monotonic_time() - started_at, 1e-3))

    async def _store_body(self, blob: BlobRef, body: aiohttp.StreamReader) -> None:
        async for chunk in body.iter_any():
            self._cache.append_download(blob, chunk)
            self._downlink.add_bytes(len(chunk), is_background=True)
            self._observer.on_transferred(downloaded_bytes=len(chunk))
