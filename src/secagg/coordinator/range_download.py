"""Downloads one file over several connections, because packet loss limits the rate of each."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable

from secagg.errors import ProtocolError
from secagg.protocol.messages import Endpoint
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
    client: JobClient,
    endpoint: Endpoint,
    path: str,
    *,
    size: int,
    offset: int = 0,
    stream_count: int,
    timeout_seconds: float,
    before_range: Callable[[], Awaitable[None]] | None = None,
) -> AsyncGenerator[list[bytes], None]:
    """Yield the bytes from `offset` to `size`, in batches of all ranges that are complete.

    The caller must close the generator, and verify the bytes.
    """
    streams = asyncio.Semaphore(stream_count)

    async def download_range(start: int, stop: int) -> bytes:
        async with streams:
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
        if len(body) != stop - start:
            raise ProtocolError(
                f"{endpoint.name} sent {len(body)} bytes at offset={start}, expected {stop - start}"
            )
        return body

    ranges = deque(plan_ranges(offset, size, stream_count))
    downloads: deque[asyncio.Task[bytes]] = deque()
    try:
        while ranges or downloads:
            while ranges and len(downloads) < _BUFFERED_RANGES_PER_STREAM * stream_count:
                downloads.append(task := asyncio.create_task(download_range(*ranges.popleft())))
                task.add_done_callback(lambda task: task.cancelled() or task.exception())
            batch = [await downloads.popleft()]
            while downloads and downloads[0].done():
                batch.append(downloads.popleft().result())
            yield batch
    finally:
        for task in downloads:
            task.cancel()
