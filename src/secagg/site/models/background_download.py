"""Downloads a file that no round waits for, in ranges that take a few seconds each.

The node and the site start a range only when no transfer of a round waits. So the download resumes
on any node, and holds no bandwidth for long. It pauses outside the site's available hours.
"""

import asyncio
import logging
import weakref
from collections.abc import Callable

import aiohttp

from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Direction, Link
from secagg.site.network.link_queue import PreemptedError
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

MIN_RANGE_BYTES = 2**20
_MAX_RANGE_BYTES = 64 * 2**20
_RANGE_SECONDS = 5.0
_BUSY_RETRY_SECONDS = 0.05
_FAILURE_RETRY_SECONDS = 0.5
_range_locks: weakref.WeakKeyDictionary[Direction, asyncio.Lock] = weakref.WeakKeyDictionary()
"""A job's downlink has only one background transfer at a time."""


class BackgroundDownloader:
    def __init__(
        self, connection: JobConnection, link: Link, *, changes_nodes: bool = True
    ) -> None:
        """Without `changes_nodes`, a failure is retried on the node that the site's rounds use."""
        self._changes_nodes = changes_nodes
        self._connection = connection
        self._downlink = link.download
        self._clock = link.clock
        self.rate = 0
        """Of the last range, in bytes a second."""

    async def download_next_range(
        self,
        get_path: Callable[[], str],
        size: int,
        get_offset: Callable[[], int],
        append: Callable[[bytes], None],
    ) -> None:
        """Pass some of the file's bytes from `get_offset()` on to `append`, or none if busy."""
        changed = self._connection.changed
        await changed.wait_until(lambda: self._clock.is_open)

        async def download(endpoint: Endpoint) -> None:
            try:
                await self._download_range(get_path, size, get_offset, append, endpoint)
            except (UnavailableError, RequestError) as error:
                is_refused = (
                    isinstance(error, RequestError) and error.code is not ErrorCode.NOT_FOUND
                )
                if self._changes_nodes or is_refused:
                    raise
                logger.debug("a background download failed: %s", error)
                await asyncio.sleep(_FAILURE_RETRY_SECONDS)

        try:
            async with _range_locks.setdefault(self._downlink, asyncio.Lock()):
                await run_until_first_returns(
                    self._connection.call(download),
                    changed.wait_until(lambda: not self._clock.is_open),
                )
        except PreemptedError:
            pass
        except RequestError as error:
            if error.code is not ErrorCode.BUSY:
                raise
            await asyncio.sleep(_BUSY_RETRY_SECONDS)

    async def _download_range(
        self,
        get_path: Callable[[], str],
        file_size: int,
        get_offset: Callable[[], int],
        append: Callable[[bytes], None],
        endpoint: Endpoint,
    ) -> None:
        start = get_offset()
        size = min(max(int(self.rate * _RANGE_SECONDS), MIN_RANGE_BYTES), _MAX_RANGE_BYTES)
        if (size := min(size, file_size - start)) <= 0:
            return
        await self._downlink.wait_for_turn(size, is_background=True)
        async with self._connection.client.open_response(
            endpoint,
            "GET",
            get_path(),
            params={"rate": self.rate},
            headers={"Range": f"bytes={start}-{start + size - 1}"},
            timeout_seconds=max(10.0, 10 * self._connection.heartbeat_seconds),
        ) as response:
            if response.status != 206 or response.content_length != size:
                raise ProtocolError(f"{endpoint.name} did not answer with the requested range")
            started_at = get_monotonic_time()
            await self._downlink.run_background_transfer(
                size, self._store_body(response.content, append)
            )
            self.rate = int(size / max(get_monotonic_time() - started_at, 1e-3))

    async def _store_body(
        self, body: aiohttp.StreamReader, append: Callable[[bytes], None]
    ) -> None:
        async for chunk in body.iter_any():
            append(chunk)
            self._downlink.add_bytes(len(chunk), is_background=True)
            self._connection.observer.on_transferred(downloaded_bytes=len(chunk))
