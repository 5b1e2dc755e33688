"""Sends a masked upload until a checkpoint commits it, and measures the uplink."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from secagg.concurrency import wait_for_event, wait_until_cancelled
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.masking import MaskedUpload
from secagg.protocol.messages import MAX_PROBE_BYTES, Endpoint, UploadProgress
from secagg.protocol.pacing import MIN_PACED_BYTES
from secagg.protocol.wire import BytesLike, decode
from secagg.site.connection import Connection
from secagg.site.observer import SiteObserver
from secagg.site.rates import RateMeter
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import ErrorCode, RequestError

_PROBE_COUNT = 6
_AWAITED_PROBE_COUNT = 3
_PROBE_FRACTION = 1 / 256
"""Of the model's size."""
_MIN_PROBE_BYTES = 16 * 1024
_FAST_UPLOAD_FRACTION = 0.1
"""Of `round_seconds`. A link that is proved this fast needs no better measurement."""
_PROBE_INTERVAL_FRACTION = 0.005
_COMMIT_HEARTBEATS = 15
"""A node that holds the upload for this long without committing it is abandoned."""


class Uploader:
    def __init__(self, connection: Connection, observer: SiteObserver) -> None:
        self.meter = RateMeter()
        self._connection, self._observer = connection, observer
        self._has_probed = asyncio.Event()

    async def wait_for_rate(self, timeout_seconds: float) -> None:
        await wait_for_event(self._has_probed, timeout_seconds)

    async def probe_when_sampled(self) -> NoReturn:
        """Probe the uplink once, so that a slow site's width is known before its first upload."""
        connection = self._connection
        while not ((status := connection.status) and (status.run or status.is_in_next_sample)):
            await connection.changed.wait()
        if status.model_bytes >= MIN_PACED_BYTES:
            with contextlib.suppress(RequestError, ProtocolError):
                await self._measure_rate(status.model_bytes, status.round_seconds)
        self._has_probed.set()
        await wait_until_cancelled()

    async def _measure_rate(self, model_bytes: int, round_seconds: float) -> None:
        """Keep the best times, because a stall can only make a request look slower.

        A busy machine can stall several requests in a row, so a link that looks slow is probed
        again at intervals, until a real upload measures it.
        """
        size = min(max(int(model_bytes * _PROBE_FRACTION), _MIN_PROBE_BYTES), MAX_PROBE_BYTES)
        fast_rate = model_bytes / (_FAST_UPLOAD_FRACTION * round_seconds)
        latency_seconds = seconds = math.inf
        for index in range(_PROBE_COUNT):
            latency_seconds = min(latency_seconds, await self._time_probe(0))
            seconds = min(seconds, await self._time_probe(size))
            if self.meter.has_started:
                return
            self.meter.rate = max(1, int(size / max(seconds - latency_seconds, seconds / 4)))
            # The first empty request includes the handshake, so it overstates the latency.
            if (self.meter.rate if index else size / seconds) >= fast_rate:
                return
            if index + 1 >= _AWAITED_PROBE_COUNT:
                self._has_probed.set()
                await asyncio.sleep(_PROBE_INTERVAL_FRACTION * round_seconds)

    async def _time_probe(self, size: int) -> float:
        async def send_probe(endpoint: Endpoint) -> float:
            started_at = time.monotonic()
            await self._connection.client.request(
                endpoint, "POST", "/v1/probe", body=bytes(size), timeout_seconds=120
            )
            self._observer.on_transferred(uploaded_bytes=size)
            return time.monotonic() - started_at

        return await self._connection.call(send_probe)


class UploadTransfer:
    def __init__(
        self,
        connection: Connection,
        observer: SiteObserver,
        meter: RateMeter,
        run: bytes,
        upload: MaskedUpload,
    ) -> None:
        self.bytes_left = upload.size
        self._connection, self._observer, self._meter = connection, observer, meter
        self._run, self._upload, self._path = run, upload, f"/v1/uploads/{run.hex()}"
        self._sent_size = 0
        self._source_error: Exception | None = None

    async def send_until_cancelled(self) -> NoReturn:
        """The caller cancels this once the upload is committed or the phase has closed."""
        rejection_count = 0
        while True:
            try:
                await self._connection.call(self._send_to_node)
            except RequestError as error:
                if error.code is ErrorCode.BAD_REQUEST:
                    rejection_count += 1
                    if rejection_count > 3:
                        raise
                is_busy = error.code is ErrorCode.BUSY
                delay_seconds = 0.5 if is_busy else min(self._connection.heartbeat_seconds, 1.0)
                await asyncio.sleep(delay_seconds * random.uniform(0.2, 1.0))

    async def _send_to_node(self, endpoint: Endpoint) -> None:
        """Send what the node lacks, then watch that it keeps the upload until it commits it."""
        connection, client, size = self._connection, self._connection.client, self._upload.size
        for _ in range(_COMMIT_HEARTBEATS // 3):
            params = {"sent": self._sent_size, "rate": self._meter.rate}
            progress = decode(
                await client.request(endpoint, "POST", self._path, params=params), UploadProgress
            )
            if progress.offset > size:
                raise ProtocolError(f"{endpoint.name} reports offset={progress.offset} of {size}")
            if not progress.is_complete:
                self.bytes_left = max(1, size - progress.offset)
                await self._send_body(endpoint, progress.offset)
            if self.bytes_left:
                self.bytes_left = 0
                self._observer.on_upload_received(self._run, self._upload.digest, endpoint.name)
                await connection.send_report()
            await asyncio.sleep(3 * connection.heartbeat_seconds)
        connection.move_to_next_node()

    async def _send_body(self, endpoint: Endpoint, offset: int) -> None:
        self._meter.start_transfer()
        try:
            await self._connection.client.request(
                endpoint,
                "PUT",
                self._path,
                params={"offset": offset},
                headers={"Content-Length": str(self._upload.size - offset)},
                body=self._iterate_chunks(offset),
                timeout_seconds=120,
            )
        except UnavailableError:
            # aiohttp reports an exception of the body as a connection error.
            if self._source_error is not None:
                raise self._source_error from None
            raise
        self._meter.finish_transfer()

    async def _iterate_chunks(self, offset: int) -> AsyncIterator[BytesLike]:
        """The next block is masked in a thread while this one is sent."""
        upload, loop = self._upload, asyncio.get_running_loop()
        reading = (
            loop.run_in_executor(None, upload.read_from, offset) if offset < upload.size else None
        )
        while reading is not None:
            try:
                block = memoryview(await reading)
            except Exception as error:
                self._source_error = error
                raise
            end = offset + len(block)
            reading = (
                loop.run_in_executor(None, upload.read_from, end) if end < upload.size else None
            )
            for start in range(0, len(block), CHUNK_BYTES):
                chunk = block[start : start + CHUNK_BYTES]
                await self._observer.before_upload_chunk(self._run, offset, upload.size)
                offset += len(chunk)
                self._sent_size = max(self._sent_size, offset)
                yield chunk
                self.bytes_left = max(1, upload.size - offset)
                self._meter.add_bytes(len(chunk))
                self._observer.on_transferred(uploaded_bytes=len(chunk))
