"""Writes one request's body to a staged upload."""

import asyncio
import contextlib
import os
from collections.abc import AsyncGenerator, Callable
from typing import Self

from secagg.coordinator.staging import StagedUpload
from secagg.protocol.settings import Settings
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import ErrorCode, RequestError

_CHECK_SECONDS = 0.25


class UploadWriter:
    def __init__(self, upload: StagedUpload, offset: int) -> None:
        self._upload, self._offset = upload, offset
        self._descriptor = upload.open_partial()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        os.close(self._descriptor)

    async def write_stream(
        self,
        chunks: AsyncGenerator[BytesLike, None],
        settings: Settings,
        is_open: Callable[[], object],
        on_chunk: Callable[[BytesLike], None] = lambda chunk: None,
    ) -> None:
        if os.fstat(self._descriptor).st_size < self._offset:
            raise RequestError(ErrorCode.WRONG_OFFSET, "offset is beyond the staged bytes")
        loop, stall_seconds = asyncio.get_running_loop(), 2 * settings.silence_seconds
        checked_at = loop.time()
        async with asyncio.timeout(stall_seconds) as timeout, contextlib.aclosing(chunks):
            async for chunk in chunks:
                on_chunk(chunk)
                remaining = memoryview(chunk)
                while remaining:
                    size = os.pwrite(self._descriptor, remaining, self._offset)
                    remaining, self._offset = remaining[size:], self._offset + size
                if (now := loop.time()) > checked_at + _CHECK_SECONDS:
                    checked_at = now
                    timeout.reschedule(now + stall_seconds)
                    if not is_open():
                        raise RequestError(ErrorCode.UPLOAD_CLOSED, "the upload phase has closed")

    def mark_complete(self) -> None:
        # Another connection of the site may have completed the upload first.
        with contextlib.suppress(FileNotFoundError):
            self._upload.partial_path.replace(self._upload.complete_path)

    def discard(self) -> None:
        self._upload.partial_path.unlink(missing_ok=True)
