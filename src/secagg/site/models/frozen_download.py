"""Fetches the frozen part of the next round's base, independently of versions and attempts.

Until the site reports the part's digest, the leader neither draws it nor waits for it.
"""

import asyncio
import functools
import logging
import math
from collections.abc import Callable
from typing import NoReturn

from secagg.concurrency import (
    get_monotonic_time,
    run_in_thread_to_completion,
    run_until_first_returns,
    wait_until_cancelled,
)
from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.site.models.background_download import MIN_RANGE_BYTES, BackgroundDownloader
from secagg.site.models.frozen_cache import FrozenCache, FrozenPart
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_PROGRESS_LOG_SECONDS = 60.0


class FrozenDownloader:
    """Downloads the tensors of one job's model that no round changes, in the background.

    The job's agent names each new base with `set_base`, and `run` fetches its frozen part unless
    the cache has it.
    """

    def __init__(
        self,
        connection: JobConnection,
        link: Link,
        cache: FrozenCache,
        on_downloaded: Callable[[], None],
    ) -> None:
        """`on_downloaded` is called when a part that was incomplete has been verified."""
        self._connection = connection
        self._downloader = BackgroundDownloader(connection, link)
        self._cache = cache
        self._on_downloaded = on_downloaded
        self._base: Manifest | None = None
        """The newest verified base, or None before the first one."""
        self.held_blob: BlobRef | None = None
        self.held_part: FrozenPart | None = None
        self._is_loading = False
        """Whether the target's file may be complete, so that the wait for it is short."""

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
            if missing_size <= max(MIN_RANGE_BYTES, self._downloader.rate * heartbeat_seconds):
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
        get_offset = functools.partial(self._cache.get_downloaded_size, blob)
        append = functools.partial(self._cache.append_download, blob)
        if was_incomplete:
            append(b"")  # It raises without a request if the part does not fit.
        logged_at = -math.inf
        while (offset := get_offset()) < blob.size:
            if get_monotonic_time() > logged_at + _PROGRESS_LOG_SECONDS:
                logged_at = get_monotonic_time()
                logger.info(
                    "downloading the model's frozen part, without which the site joins no round: "
                    "%.1f of %.1f MB",
                    offset / 1e6,
                    blob.size / 1e6,
                )
            get_path = functools.partial(self._get_path, blob)
            await self._downloader.download_next_range(get_path, blob.size, get_offset, append)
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

    def _get_path(self, blob: BlobRef) -> str:
        assert self._base is not None
        return self._base.get_frozen_path(blob)
