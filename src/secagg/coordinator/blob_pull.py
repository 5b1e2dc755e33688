"""A distant replica downloads a blob from its sender's memory, instead of receiving one stream.

One process thus gets all connections of the transfer, and hashes the bytes before it writes them.
It rebuilds a model from its delta if it has an intact base, and a checkpoint's sum from a patch if
it has the mirrors. Either way, it confirms only after the verified files are durable, so a pull
counts toward a majority exactly as a received copy does.

If a pull fails, the sender pushes the blobs instead, on one connection each. Checkpoints go to the
leader and then to the nearest replicas, and a version goes to all distant replicas at once.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Annotated, NamedTuple, Protocol

import msgspec

from secagg.concurrency import (
    get_monotonic_time,
    run_in_thread_to_completion,
    run_until_first_returns,
    wait_for_event,
    wait_until_cancelled,
)
from secagg.coordinator.blob_offers import get_offer_path
from secagg.coordinator.distances import MAX_PULL_STREAM_COUNT
from secagg.coordinator.model_rebuild import ModelRebuilder
from secagg.coordinator.range_download import iterate_ranges
from secagg.errors import ProtocolError, SecaggError
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import DIGEST_BYTES, BlobRef, BytesLike, Document, decode
from secagg.storage.blobs import BlobStore
from secagg.transport.client import HttpClient

logger = logging.getLogger(__name__)

PULL_PATH = "/v1/pulls"
PROGRESS_MARKER = b"."
BYTES_PER_MARKER = 2**15
STORED_MARKER = b"!"
"""The last byte of the response if all blobs are durable."""
_PULL_LOCK = BlobRef(attempt=0, digest=bytes(DIGEST_BYTES), size=0)
"""No blob has this digest. Its lock tells the node's other processes that a pull is running."""
_MAX_REPAIR_PAUSE_SECONDS = 10.0
_POLL_SECONDS = 0.1
_REBUILD_BYTES_PER_SECOND = 1e9
_HEDGE_FACTOR = 2
_MAX_REBUILD_SECONDS = 0.5
"""A fast path may deliver the sum sooner than a longer rebuild, so a download competes at once."""


class DerivedModel(Document, frozen=True):
    """A model that the sender is still decoding."""

    attempt: int
    base: BlobRef
    frames_offer_id: int
    """Of its delta, as `frame_chunks` returns it."""
    summary_offer_id: int


class VersionSummary(Document, frozen=True):
    """The sender completes this offer only once the version has passed its checksum."""

    model: BlobRef
    delta: BlobRef
    frames_size: int


class UploadRemainder(NamedTuple):
    """The mirror has the bytes before `start`. Those from `stop` to the vector's end are zeros."""

    slot: int
    start: int
    stop: int


class DerivedSum(Document, frozen=True):
    """A checkpoint's sum, as `previous` plus some uploads."""

    run: bytes
    previous: BlobRef | None
    remainders: tuple[UploadRemainder, ...]
    patch_size: int
    patch_offer_id: int = 0
    download_seconds: float = math.inf
    """What this replica needed for the sender's last whole sum."""


class SumPatch(NamedTuple):
    derived: DerivedSum
    data: bytes
    """The bytes of each remainder, followed by the ending of its upload."""


class SumBuilder(Protocol):
    async def has_inputs(self, derived: DerivedSum) -> bool: ...

    async def build_sum(self, derived: DerivedSum, patch: bytes) -> memoryview:
        """The caller must verify the result."""


class Pull(Document, frozen=True):
    source_name: str
    stream_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PULL_STREAM_COUNT)]
    offer_id: int
    """Of the whole blob or model."""
    blob: BlobRef | None = None
    model: DerivedModel | None = None
    """Exactly one of the two is set."""
    derived_sum: DerivedSum | None = None
    """Another way to obtain `blob`."""


def announce_pull(store: BlobStore) -> contextlib.AbstractAsyncContextManager[None]:
    return store.lock_blob(_PULL_LOCK, timeout_seconds=0)


async def wait_for_pulls(store: BlobStore) -> None:
    """A commit awaits each pull, and a repair's many connections would take most of the path."""
    resume_at = get_monotonic_time() + _MAX_REPAIR_PAUSE_SECONDS
    while get_monotonic_time() < resume_at:
        if not await asyncio.to_thread(store.is_blob_locked, _PULL_LOCK):
            return
        await asyncio.sleep(_POLL_SECONDS)


async def write_batches(
    store: BlobStore,
    attempt: int,
    expected_digest: bytes | None,
    batches: AsyncIterator[Sequence[BytesLike]],
) -> BlobRef:
    """Return only after the blob is durable."""
    writer = await asyncio.to_thread(store.create_writer, attempt, expected_digest)
    try:
        await _consume_batches(batches, writer.write_chunks)
        return await run_in_thread_to_completion(writer.commit)
    finally:
        await run_in_thread_to_completion(writer.close)


async def _consume_batches(
    batches: AsyncIterator[Sequence[BytesLike]],
    consume: Callable[[Sequence[BytesLike]], None],
    first_batch: Sequence[BytesLike] | None = None,
) -> None:
    """A thread consumes each batch while the next one arrives."""
    batch = await anext(batches, None) if first_batch is None else first_batch
    while batch is not None:
        task = asyncio.create_task(run_in_thread_to_completion(functools.partial(consume, batch)))
        try:
            batch = await anext(batches, None)
        finally:
            await task


@dataclass(frozen=True)
class PullReceiver:
    """Performs one pull. Its locks make the node's other processes wait, instead of fetching."""

    store: BlobStore
    client: HttpClient
    endpoint: Endpoint
    """Of the sender's core."""
    pull: Pull
    report_progress: Callable[[bytes], Awaitable[None]]
    timeout_seconds: float
    sum_builder: SumBuilder | None

    async def store_blobs(self) -> None:
        if self.pull.model is not None:
            await self._store_version(self.pull.model)
        elif (blob := self.pull.blob) is not None:
            async with self.store.lock_blob(blob, timeout_seconds=0):
                derived, builder = self.pull.derived_sum, self.sum_builder
                if derived and builder and await builder.has_inputs(derived):
                    await self._store_sum(blob, derived, builder)
                else:
                    await self._download_blob(blob)
        else:
            raise ProtocolError("a pull needs blob or model")

    async def _iterate_offer(
        self, offer_id: int, size: int | asyncio.Future[int]
    ) -> AsyncGenerator[list[bytes], None]:
        batches = iterate_ranges(
            self.client,
            self.endpoint,
            get_offer_path(offer_id),
            size=size,
            stream_count=self.pull.stream_count,
            timeout_seconds=self.timeout_seconds,
        )
        async with contextlib.aclosing(batches):
            async for batch in batches:
                await self.report_progress(
                    PROGRESS_MARKER * math.ceil(sum(map(len, batch)) / BYTES_PER_MARKER)
                )
                yield batch

    async def _download_blob(self, blob: BlobRef) -> None:
        async with contextlib.aclosing(self._iterate_offer(self.pull.offer_id, blob.size)) as items:
            await write_batches(self.store, blob.attempt, blob.digest, items)

    async def _store_sum(self, blob: BlobRef, derived: DerivedSum, builder: SumBuilder) -> None:
        """Start with the way that is probably faster. The other one competes if that is late."""
        rebuild_seconds = (len(derived.remainders) + 2) * blob.size / _REBUILD_BYTES_PER_SECOND
        prefers_download = derived.download_seconds < _HEDGE_FACTOR * rebuild_seconds
        has_patch, has_failed = asyncio.Event(), asyncio.Event()

        async def iterate_result() -> AsyncIterator[list[BytesLike]]:
            batches = self._iterate_offer(derived.patch_offer_id, derived.patch_size)
            async with contextlib.aclosing(batches):
                patch = b"".join([piece async for batch in batches for piece in batch])
            has_patch.set()
            yield [await builder.build_sum(derived, patch)]

        async def rebuild_sum() -> None:
            if prefers_download:
                await asyncio.sleep(_HEDGE_FACTOR * derived.download_seconds)
            try:
                await write_batches(self.store, blob.attempt, blob.digest, iterate_result())
            except (SecaggError, OSError) as error:
                logger.warning("downloading the whole sum of attempt %d: %s", blob.attempt, error)
                has_patch.set()
                has_failed.set()
                await wait_until_cancelled()

        async def download_sum() -> None:
            if not prefers_download:
                await has_patch.wait()  # A download would take a slow link from the patch.
                if rebuild_seconds <= _MAX_REBUILD_SECONDS:
                    await wait_for_event(has_failed, rebuild_seconds + _MAX_REBUILD_SECONDS)
            await self._download_blob(blob)

        await run_until_first_returns(rebuild_sum(), download_sum())

    async def _store_version(self, model: DerivedModel) -> None:
        async with contextlib.AsyncExitStack() as locks, contextlib.AsyncExitStack() as stack:
            summaries: list[VersionSummary] = []

            async def fetch_frames_size() -> int:
                path = get_offer_path(model.summary_offer_id)
                body = await self.client.request(
                    self.endpoint, "GET", path, timeout_seconds=self.timeout_seconds
                )
                summaries.append(summary := decode(body, VersionSummary))
                for blob in (summary.model, summary.delta):
                    await locks.enter_async_context(self.store.lock_blob(blob, timeout_seconds=0))
                return summary.frames_size

            @functools.cache
            def get_rebuilder() -> ModelRebuilder:
                """An empty first batch loads the base while the connections open."""
                rebuilder = ModelRebuilder(self.store, model.attempt, model.base)
                stack.push_async_callback(run_in_thread_to_completion, rebuilder.close)
                return rebuilder

            size = asyncio.create_task(fetch_frames_size())
            stack.push_async_callback(lambda: asyncio.gather(size, return_exceptions=True))
            stack.callback(size.cancel)
            batches = self._iterate_offer(model.frames_offer_id, size)
            async with contextlib.aclosing(batches):
                await _consume_batches(
                    batches, lambda batch: get_rebuilder().write_frames(batch), first_batch=[]
                )
            await size
            (summary,) = summaries
            if not await run_in_thread_to_completion(
                lambda: get_rebuilder().commit_blobs(summary.delta, summary.model)
            ):
                logger.warning("downloading the whole model of attempt %d", model.attempt)
                await self._download_blob(summary.model)
