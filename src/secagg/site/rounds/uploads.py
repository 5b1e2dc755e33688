"""Keeps a masked upload on a node until a checkpoint commits it."""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncIterator
from typing import NoReturn

from secagg.concurrency import get_monotonic_time, run_until_first_returns, wait_until_cancelled
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint, UploadProgress
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.plane_writer import PlaneWriter
from secagg.protocol.wire import BytesLike, decode
from secagg.site.network.connection import get_request_timeout
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Direction
from secagg.site.network.link_queue import PreemptedError
from secagg.site.observer import SiteObserver
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import ErrorCode, RequestError

_POLL_HEARTBEATS = 3
_KEEPALIVE_SECONDS = 20.0
"""`HttpClient` closes a connection that has been idle for 30 s."""
_MAX_REJECTION_COUNT = 4
"""Two of five replicas may each corrupt the upload, and its mirror on another node."""


async def keep_connection_open(connection: JobConnection) -> NoReturn:
    """Keep an idle HTTPS connection in the pool, so that the upload starts without handshakes."""

    async def repeat_request(endpoint: Endpoint) -> NoReturn:
        while True:
            with contextlib.suppress(SecaggError):  # The upload reports a failure that persists.
                await connection.client.request(endpoint, "GET", "/v1/head")
            await asyncio.sleep(_KEEPALIVE_SECONDS)

    while True:
        await connection.call(repeat_request)


class UploadTransfer:
    """Sends one masked upload, and resumes it after any failure of the connection or the node.

    A node may lose an upload until it is committed, so `send_until_cancelled` does not return when
    the last byte is acknowledged.
    """

    def __init__(
        self,
        connection: JobConnection,
        observer: SiteObserver,
        uplink: Direction,
        run: bytes,
        upload: MaskedUpload,
    ) -> None:
        self._connection, self._observer, self._uplink = connection, observer, uplink
        self._run, self._upload, self._path = run, upload, f"/v1/uploads/{run.hex()}"
        self.bytes_left = self._count_bytes_left(0)
        """0 only once a node has acknowledged the last byte."""
        self._sent_size = 0
        """The highest offset that any node may hold."""
        self._has_sent_last_byte = False
        self._source_error: Exception | None = None
        self._started_at, self._received_at = get_monotonic_time(), math.inf

    @property
    def elapsed_seconds(self) -> float:
        """Until a node first held the whole upload, with the wait for its turn."""
        return min(self._received_at, get_monotonic_time()) - self._started_at

    @property
    def assured_offset(self) -> int:
        """The value of `Report.upload_offset`."""
        planes = self._upload.planes
        return min(self._sent_size, planes.omitted_range.start) if planes else 0

    def _count_bytes_left(self, offset: int) -> int:
        """Optional slices do not count, because they make no site late."""
        planes = self._upload.planes
        return max(1, self._upload.size - offset - (planes.optional_size if planes else 0))

    async def send_until_cancelled(self) -> NoReturn:
        """The caller cancels this once the upload is committed or no longer accepted."""
        rejection_count, route = 0, self._uplink.route
        route.reset()
        await self._uplink.end_probes(self._upload.size)
        while True:
            try:
                await route.call(self._keep_upload)
            except RequestError as error:
                rejection_count += error.code is ErrorCode.BAD_REQUEST
                if rejection_count > _MAX_REJECTION_COUNT:
                    raise
                # Another job's upload would restart on the next node, and its commit frees space.
                if error.code is ErrorCode.BAD_REQUEST or (
                    error.code is ErrorCode.NO_SPACE
                    and (route.is_redirected or not self._uplink.has_admitted_upload)
                ):
                    route.leave_node()
                delay_seconds = min(self._connection.heartbeat_seconds, 0.5)
                await asyncio.sleep(delay_seconds * random.uniform(0.2, 1.0))

    async def _keep_upload(self, endpoint: Endpoint) -> NoReturn:
        """Send what the node lacks, and repeat that if it loses the upload."""
        await self._uplink.wait_for_turn(self.bytes_left)
        progress = await self._get_progress(endpoint)
        with self._uplink.record_admission():
            while True:
                with contextlib.suppress(PreemptedError):
                    if progress is not None:
                        await self._complete_upload(endpoint, progress)
                    await asyncio.sleep(_POLL_HEARTBEATS * self._connection.heartbeat_seconds)
                await self._uplink.wait_for_turn(self.bytes_left)
                progress = await self._get_progress(endpoint)

    async def _get_progress(self, endpoint: Endpoint) -> UploadProgress | None:
        """Return None if the node refuses an upload that may be committed already."""
        rate = self._uplink.get_effective_rate(self._upload.size)
        params = {"sent": self._sent_size, "rate": rate, **self._uplink.route.get_parameters()}
        try:
            body = await self._connection.client.request(
                endpoint, "POST", self._path, params=params
            )
        except RequestError as error:
            if error.code is ErrorCode.UPLOAD_CLOSED and self._has_sent_last_byte:
                return None
            raise
        progress = decode(body, UploadProgress)
        if progress.offset > self._upload.size:
            raise ProtocolError(
                f"{endpoint.name} reports offset={progress.offset} of {self._upload.size}"
            )
        return progress

    async def _complete_upload(self, endpoint: Endpoint, progress: UploadProgress) -> None:
        if not progress.is_complete:
            self.bytes_left = self._count_bytes_left(progress.offset)
            await self._uplink.run_transfer(
                endpoint, self.bytes_left, self._send_body(endpoint, progress.offset)
            )
        if self.bytes_left:
            self.bytes_left = 0
            self._received_at = min(self._received_at, get_monotonic_time())
            self._observer.on_upload_received(self._run, self._upload.digest, endpoint.name)
            await self._connection.send_report()

    async def _send_body(self, endpoint: Endpoint, offset: int) -> None:
        """The body stalls at the first omitted slice, and a second request completes the upload.

        Closing the first connection before that would lose the bytes in its buffers.
        """
        size, is_at_omitted_slice = self._upload.size - offset, asyncio.Event()
        timeout_seconds = get_request_timeout(self._connection.status, size)

        async def send_slices() -> None:
            await self._connection.client.request(
                endpoint,
                "PUT",
                self._path,
                params={"offset": offset},
                headers={"Content-Length": str(size)},
                body=self._iterate_chunks(offset, is_at_omitted_slice),
                timeout_seconds=timeout_seconds,
            )

        async def send_ending(planes: PlaneWriter) -> None:
            await is_at_omitted_slice.wait()
            await self._send_ending(endpoint, planes.omitted_range, timeout_seconds)

        try:
            if (planes := self._upload.planes) is None:
                await send_slices()
            else:
                await run_until_first_returns(send_slices(), send_ending(planes))
        except UnavailableError:
            # aiohttp reports an exception of the body as a connection error.
            if self._source_error is not None:
                raise self._source_error from None
            raise
        except RequestError as error:
            if error.code is ErrorCode.BAD_REQUEST:
                # A copy on another node may be the damaged one, so none is claimed.
                self._sent_size = 0
            raise

    async def _send_ending(
        self, endpoint: Endpoint, omitted: range, timeout_seconds: float
    ) -> None:
        upload, loop = self._upload, asyncio.get_running_loop()
        ending = await loop.run_in_executor(None, upload.read_from, omitted.stop)
        await self._observer.before_upload_chunk(self._run, omitted.stop, upload.size)
        self._has_sent_last_byte = True
        await self._connection.client.request(
            endpoint,
            "PUT",
            f"{self._path}/ending",
            params={"offset": omitted.start},
            body=ending,
            timeout_seconds=timeout_seconds,
        )
        self._observer.on_transferred(uploaded_bytes=len(ending))

    def _select_slice_limit(self) -> int | None:
        """Without spare time, the site begins no slice beyond the plan."""
        status, planes = self._connection.status, self._upload.planes
        if planes is None:
            return None
        if status and status.run == self._run and status.slice_limit is not None:
            return status.slice_limit
        return 0 if planes.has_reached_plan and not self._uplink.has_spare_time else None

    def _start_reading(self, offset: int) -> asyncio.Future[BytesLike] | None:
        upload, slice_limit = self._upload, self._select_slice_limit()

        def read_block() -> BytesLike:
            if slice_limit is not None:
                upload.limit_slices(slice_limit)
            return upload.read_from(offset)

        loop = asyncio.get_running_loop()
        return loop.run_in_executor(None, read_block) if offset < upload.size else None

    async def _iterate_chunks(
        self, offset: int, is_at_omitted_slice: asyncio.Event
    ) -> AsyncIterator[BytesLike]:
        """The next block is masked in a thread while this one is sent."""
        upload, reading = self._upload, self._start_reading(offset)
        while reading is not None:
            started_at = get_monotonic_time()
            try:
                block = memoryview(await reading)
            except Exception as error:
                self._source_error = error
                raise
            self._uplink.add_local_delay(get_monotonic_time() - started_at)
            if upload.planes and offset in upload.planes.omitted_range:
                is_at_omitted_slice.set()
                await wait_until_cancelled()
            reading = self._start_reading(offset + len(block))
            for start in range(0, len(block), CHUNK_BYTES):
                chunk = block[start : start + CHUNK_BYTES]
                await self._observer.before_upload_chunk(self._run, offset, upload.size)
                offset += len(chunk)
                self._sent_size = max(self._sent_size, offset)
                self._has_sent_last_byte |= offset == upload.size
                # A lower bound: the chunk is under way for as long as the next line blocks.
                self.bytes_left = self._count_bytes_left(offset)
                yield chunk
                self._uplink.add_bytes(len(chunk))
                self._observer.on_transferred(uploaded_bytes=len(chunk))
