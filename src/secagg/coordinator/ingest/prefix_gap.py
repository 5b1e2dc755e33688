"""Accepts a moved site's next bytes while its prefix is still being copied from a mirror.

A staged file has no gaps, so those bytes wait in memory. The copy may run in another worker, and
only the file's size shows its progress.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.ingest.staging import Appender, StagedRun
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import ErrorCode, RequestError

MAX_PENDING_BYTES = 8 * 2**20
"""Of one upload. Its site waits beyond this."""
_POLL_SECONDS = 0.1


async def _wait_for_prefix(files: StagedRun, slot: int, offset: int, stall_seconds: float) -> None:
    previous_size, timeout_at = 0, 0.0
    while (size := await asyncio.to_thread(files.get_size, slot)) < offset:
        if size > previous_size:
            previous_size, timeout_at = size, get_monotonic_time() + stall_seconds
        elif not size or get_monotonic_time() > timeout_at:
            message = f"slot={slot} has a prefix of size={size}, expected offset={offset}"
            raise RequestError(ErrorCode.WRONG_OFFSET, message)
        await asyncio.sleep(_POLL_SECONDS)


@contextlib.asynccontextmanager
async def open_gap_appender(
    files: StagedRun, slot: int, offset: int, stall_seconds: float
) -> AsyncIterator[Appender]:
    """Like `StagedRun.open_appender`, but a nonempty file may still be growing toward `offset`.

    All bytes are in the file once the context has ended without an error.
    """
    pending_chunks: deque[tuple[int, bytes]] = deque()
    flushing: asyncio.Task[None] | None = None

    async def flush_chunks() -> None:
        await _wait_for_prefix(files, slot, offset, stall_seconds)
        while pending_chunks:
            await append_bytes(*pending_chunks.popleft())

    async def append_or_hold(start: int, data: BytesLike) -> int:
        nonlocal flushing
        if flushing is not None and (flushing.done() or start - offset > MAX_PENDING_BYTES):
            await flushing
        if flushing is None or flushing.done():
            try:
                return await append_bytes(start, data)
            except RequestError:
                if start != offset or flushing is not None:
                    raise
            flushing = asyncio.create_task(flush_chunks())
        pending_chunks.append((start, bytes(data)))
        return start + len(data)

    async with files.open_appender(slot, min(offset, 1)) as append_bytes:
        try:
            yield append_or_hold
            if flushing is not None:
                await flushing
        finally:
            if flushing is not None:  # Its write must end before the file closes.
                flushing.cancel()
                await asyncio.gather(flushing, return_exceptions=True)
