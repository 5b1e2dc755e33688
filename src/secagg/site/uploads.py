"""Sends a masked upload until a checkpoint commits it."""

import asyncio
import random
from collections.abc import AsyncIterator
from typing import NoReturn

from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.messages import Endpoint, UploadProgress
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.wire import BytesLike, decode
from secagg.site.connection import Connection
from secagg.site.link import Direction
from secagg.site.observer import SiteObserver
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import ErrorCode, RequestError

_COMMIT_HEARTBEATS = 15
"""A node that holds the upload for this long without committing it is abandoned."""


class UploadTransfer:
    def __init__(
        self,
        connection: Connection,
        observer: SiteObserver,
        uplink: Direction,
        run: bytes,
        upload: MaskedUpload,
    ) -> None:
        self.bytes_left = upload.size
        self._connection, self._observer, self._uplink = connection, observer, uplink
        self._run, self._upload, self._path = run, upload, f"/v1/uploads/{run.hex()}"
        self._sent_size = 0
        self._source_error: Exception | None = None

    async def send_until_cancelled(self) -> NoReturn:
        """The caller cancels this once the upload is committed or the phase has closed."""
        rejection_count = 0
        await self._uplink.end_probes(self._upload.size)
        while True:
            try:
                await self._connection.call(self._send_to_node)
            except RequestError as error:
                if error.code is ErrorCode.BAD_REQUEST:
                    # A copy on another node may be the damaged one, so none is claimed.
                    self._sent_size = 0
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
            params = {"sent": self._sent_size, "rate": self._uplink.rate}
            progress = decode(
                await client.request(endpoint, "POST", self._path, params=params), UploadProgress
            )
            if progress.offset > size:
                raise ProtocolError(f"{endpoint.name} reports offset={progress.offset} of {size}")
            if not progress.is_complete:
                self.bytes_left = max(1, size - progress.offset)
                await self._uplink.run_transfer(
                    endpoint, self.bytes_left, self._send_body(endpoint, progress.offset)
                )
            if self.bytes_left:
                self.bytes_left = 0
                self._observer.on_upload_received(self._run, self._upload.digest, endpoint.name)
                await connection.send_report()
            await asyncio.sleep(3 * connection.heartbeat_seconds)
        connection.move_to_next_node()

    async def _send_body(self, endpoint: Endpoint, offset: int) -> None:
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
                self._uplink.add_bytes(len(chunk))
                self._observer.on_transferred(uploaded_bytes=len(chunk))
