"""A blob that is hashed and replicated while it is still being produced."""

import asyncio
import bisect
from collections.abc import AsyncIterator

from blake3 import blake3

from secagg.concurrency import Notifier
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.transport.client import iterate_chunks


class BlobStream:
    """Keeps every chunk, so that each reader starts at the first and has its own rate."""

    def __init__(self, attempt: int, header: BytesLike) -> None:
        self.attempt = attempt
        self._chunks = [header]
        self._offsets = [0, len(header)]
        self.is_complete = False
        self._changed = Notifier()

    @property
    def size(self) -> int:
        return self._offsets[-1]

    def append_chunk(self, chunk: BytesLike) -> None:
        """`chunk` must never change."""
        self._chunks.append(chunk)
        self._offsets.append(self.size + len(chunk))
        self._changed.notify()

    def mark_complete(self) -> None:
        self.is_complete = True
        self._changed.notify()

    async def read_range(self, start: int, stop: int) -> bytes:
        """Wait for the bytes. The result is shorter only if the complete stream is."""
        await self._changed.wait_until(lambda: self.is_complete or self.size >= stop)
        offsets, chunks = self._offsets, self._chunks
        first = bisect.bisect_right(offsets, start) - 1
        last = min(bisect.bisect_left(offsets, stop), len(chunks))
        return b"".join(
            memoryview(chunks[index])[max(start - offsets[index], 0) : stop - offsets[index]]
            for index in range(first, last)
        )

    async def iterate_batches(self) -> AsyncIterator[list[BytesLike]]:
        """Each batch holds all chunks that were appended since the previous one."""
        chunk_count = 0
        while chunk_count < len(self._chunks) or not self.is_complete:
            if batch := self._chunks[chunk_count:]:
                chunk_count += len(batch)
                yield batch
            else:
                await self._changed.wait()

    async def iterate_chunks(self) -> AsyncIterator[BytesLike]:
        """Yield the bytes in the size of one network write."""
        async for batch in self.iterate_batches():
            for data in batch:
                async for chunk in iterate_chunks(data):
                    yield chunk

    async def compute_blob_ref(self) -> BlobRef:
        """Return once the stream is complete."""
        hasher = blake3()
        async for batch in self.iterate_batches():
            await asyncio.to_thread(list, map(hasher.update, batch))
        return BlobRef(self.attempt, hasher.digest(), self.size)


def wrap_bytes(attempt: int, data: BytesLike) -> BlobStream:
    """Return the complete stream of `data`, which must never change."""
    stream = BlobStream(attempt, data)
    stream.mark_complete()
    return stream
