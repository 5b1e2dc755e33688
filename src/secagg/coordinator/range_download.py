"""Downloads one file over several connections, because packet loss limits the rate of each."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable

from secagg.errors import ProtocolError
from secagg.protocol.messages import Endpoint
from secagg.transport.client import HttpClient
from secagg.transport.job_client import JobClient

RANGE_BYTES = 256 * 1024
"""The largest range. A request costs one idle round trip."""
_MIN_RANGE_BYTES = 48 * 1024
"""About one congestion window of a lossy path."""
_REMAINING_RANGES_PER_STREAM = 3
_BUFFERED_RANGES_PER_STREAM = 8
"""How far the other connections may run ahead of a slow one."""


def plan_ranges(offset: int, size: int, stream_count: int) -> list[tuple[int, int]]:
    """The ranges shrink toward `size`, because the slowest connection's last one ends the file."""
    ranges = []
    while offset < size:
        range_size = (size - offset) // (_REMAINING_RANGES_PER_STREAM * stream_count)
        stop = min(offset + min(max(range_size, _MIN_RANGE_BYTES), RANGE_BYTES), size)
        ranges.append((offset, stop))
        offset = stop
    return ranges


async def iterate_ranges(
    client: JobClient | HttpClient,
    endpoint: Endpoint,
    path: str,
    *,
    size: int | asyncio.Future[int],
    offset: int = 0,
    stream_count: int,
    timeout_seconds: float,
    before_range: Callable[[], Awaitable[None]] | None = None,
) -> AsyncGenerator[list[bytes], None]:
    """Yield the bytes from `offset` to `size`, in batches of all ranges that are complete.

    `size` is a future if the file still grows. The server then delays each response until it has
    the range. The caller must close the generator, and verify the bytes.
    """
    streams = asyncio.Semaphore(stream_count)
    last_ranges: deque[tuple[int, int]] | None = None

    def take_range() -> tuple[int, int] | None:
        nonlocal offset, last_ranges
        if last_ranges is None:
            if not isinstance(size, int) and not size.done():
                offset += RANGE_BYTES
                return offset - RANGE_BYTES, offset
            final_size = size if isinstance(size, int) else size.result()
            last_ranges = deque(plan_ranges(offset, final_size, stream_count))
        return last_ranges.popleft() if last_ranges else None

    async def download_next_range() -> bytes:
        async with streams:  # It is fair, so the tasks take the ranges in their order.
            if (byte_range := take_range()) is None:
                return b""
            start, stop = byte_range
            if before_range is not None:
                await before_range()
            body = await client.request(
                endpoint,
                "GET",
                path,
                headers={"Range": f"bytes={start}-{stop - 1}"},
                timeout_seconds=timeout_seconds,
                max_response_bytes=stop - start,
            )
        if len(body) != stop - start and not isinstance(size, int):
            stop = max(start, min(stop, await asyncio.shield(size)))
        if len(body) != stop - start:
            raise ProtocolError(
                f"{endpoint.name} sent {len(body)} bytes at offset={start}, expected {stop - start}"
            )
        return body

    max_count = _BUFFERED_RANGES_PER_STREAM * stream_count
    if isinstance(size, int):
        last_ranges = deque(plan_ranges(offset, size, stream_count))
        max_count = min(max_count, len(last_ranges))
    downloads: deque[asyncio.Task[bytes]] = deque()
    try:
        while last_ranges is None or last_ranges or downloads:
            while (last_ranges is None or last_ranges) and len(downloads) < max_count:
                downloads.append(task := asyncio.create_task(download_next_range()))
                task.add_done_callback(lambda task: task.cancelled() or task.exception())
            batch = [await downloads.popleft()]
            while downloads and downloads[0].done():
                batch.append(downloads.popleft().result())
            if any(batch):
                yield batch
    finally:
        for task in downloads:
            task.cancel()
