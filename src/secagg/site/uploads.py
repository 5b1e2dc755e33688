"""Keeps every part of a masked upload on the site's node until a checkpoint commits it."""

import asyncio
import random
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from typing import NoReturn

from secagg.concurrency import run_until_first_returns
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.messages import Endpoint, UploadProgress
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.wire import BytesLike, decode
from secagg.site.connection import Connection
from secagg.site.link import Direction
from secagg.site.observer import SiteObserver
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import ErrorCode, RequestError

_POLL_HEARTBEATS = 3
_MAX_REJECTION_COUNT = 3


@dataclass
class _Part:
    upload: MaskedUpload
    bytes_left: int
    """0 only once a node has acknowledged the last byte."""
    sent_size: int = 0
    """The highest offset that any node may hold."""
    has_sent_last_byte: bool = False


class UploadTransfer:
    def __init__(
        self,
        connection: Connection,
        observer: SiteObserver,
        uplink: Direction,
        run: bytes,
        uploads: Sequence[MaskedUpload],
    ) -> None:
        """`uploads` are the base part, and the extension if there is one."""
        self._connection, self._observer, self._uplink = connection, observer, uplink
        self._run, self._path = run, f"/v1/uploads/{run.hex()}"
        self._parts = [_Part(upload, upload.size) for upload in uploads]
        self._base = self._parts[0]
        self._source_error: Exception | None = None

    @property
    def bytes_left(self) -> int:
        """Of the base part, which is all that the deadline concerns."""
        return self._base.bytes_left

    async def send_until_cancelled(self) -> NoReturn:
        """The caller cancels this once the upload is committed or no longer accepted."""
        rejection_count = 0
        await self._uplink.end_probes(self._base.upload.size)
        while True:
            try:
                await self._connection.call(lambda node: self._keep_parts(node, self._parts))
            except RequestError as error:
                rejection_count += error.code is ErrorCode.BAD_REQUEST
                if rejection_count > _MAX_REJECTION_COUNT:
                    raise
                delay_seconds = min(self._connection.heartbeat_seconds, 0.5)
                await asyncio.sleep(delay_seconds * random.uniform(0.2, 1.0))

    async def _keep_parts(self, endpoint: Endpoint, parts: Sequence[_Part]) -> NoReturn:
        """Send what the node lacks. If it loses the first part, the later ones give way."""
        part, *later_parts = parts
        progress = await self._get_progress(endpoint, part)
        while True:
            if progress is not None:
                await self._complete_part(endpoint, part, progress)
            progress = await run_until_first_returns(
                self._wait_until_lost(endpoint, part),
                *([self._keep_parts(endpoint, later_parts)] if later_parts else []),
            )

    async def _wait_until_lost(self, endpoint: Endpoint, part: _Part) -> UploadProgress:
        while True:
            await asyncio.sleep(_POLL_HEARTBEATS * self._connection.heartbeat_seconds)
            progress = await self._get_progress(endpoint, part)
            if progress is not None and not progress.is_complete:
                return progress

    async def _get_progress(self, endpoint: Endpoint, part: _Part) -> UploadProgress | None:
        """Return None if the node refuses a part that may be committed already."""
        params = {"part": part.upload.part, "sent": part.sent_size, "rate": self._uplink.rate}
        try:
            body = await self._connection.client.request(
                endpoint, "POST", self._path, params=params
            )
        except RequestError as error:
            if error.code is ErrorCode.UPLOAD_CLOSED and part.has_sent_last_byte:
                return None
            raise
        progress = decode(body, UploadProgress)
        if progress.offset > part.upload.size:
            raise ProtocolError(
                f"{endpoint.name} reports offset={progress.offset} of {part.upload.size}"
            )
        return progress

    async def _complete_part(
        self, endpoint: Endpoint, part: _Part, progress: UploadProgress
    ) -> None:
        if not progress.is_complete:
            part.bytes_left = max(1, part.upload.size - progress.offset)
            await self._uplink.run_transfer(
                endpoint, part.bytes_left, self._send_body(endpoint, part, progress.offset)
            )
        if part.bytes_left:
            part.bytes_left = 0
            if part is self._base:
                self._observer.on_base_part_received(self._run, part.upload.digest)
            if part is self._parts[-1]:
                self._observer.on_upload_received(
                    self._run, self._base.upload.digest, endpoint.name
                )
            await self._connection.send_report()

    async def _send_body(self, endpoint: Endpoint, part: _Part, offset: int) -> None:
        try:
            await self._connection.client.request(
                endpoint,
                "PUT",
                self._path,
                params={"part": part.upload.part, "offset": offset},
                headers={"Content-Length": str(part.upload.size - offset)},
                body=self._iterate_chunks(part, offset),
                timeout_seconds=120,
            )
        except UnavailableError:
            # aiohttp reports an exception of the body as a connection error.
            if self._source_error is not None:
                raise self._source_error from None
            raise
        except RequestError as error:
            if error.code is ErrorCode.BAD_REQUEST:
                # A copy on another node may be the damaged one, so none is claimed.
                part.sent_size = 0
            raise

    async def _iterate_chunks(self, part: _Part, offset: int) -> AsyncIterator[BytesLike]:
        """The next block is masked in a thread while this one is sent."""
        upload, loop = part.upload, asyncio.get_running_loop()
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
                if part is self._base:
                    await self._observer.before_upload_chunk(self._run, offset, upload.size)
                offset += len(chunk)
                part.sent_size = max(part.sent_size, offset)
                part.has_sent_last_byte |= offset == upload.size
                # A lower bound: the chunk is under way for as long as the next line blocks.
                part.bytes_left = max(1, upload.size - offset)
                yield chunk
                self._uplink.add_bytes(len(chunk))
                self._observer.on_transferred(uploaded_bytes=len(chunk))
