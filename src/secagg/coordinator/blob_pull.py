"""A distant replica downloads a blob from its sender's disk, instead of receiving one stream.

One process thus gets all connections of the transfer, and hashes the bytes before it writes them.
It rebuilds a model from its delta if it has an intact base. Either way, it confirms only after the
verified files are durable, so a pull counts toward a majority exactly as a received copy does.

If the sender's disk or workers fail, it sends the blobs from memory instead, on one connection
each. Checkpoints go to the leader and then to the nearest replicas, and a version goes to all
distant replicas at once.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.coordinator.distances import MAX_PULL_STREAM_COUNT
from secagg.errors import ProtocolError
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import DIGEST_BYTES, BlobRef, Document
from secagg.storage.blobs import BlobStore

logger = logging.getLogger(__name__)

PULL_PATH = "/v1/pulls"
PROGRESS_MARKER = b"."
STORED_MARKER = b"!"
"""The last byte of the response if all blobs are durable."""
_PULL_LOCK = BlobRef(attempt=0, digest=bytes(DIGEST_BYTES), size=0)
"""No blob has this digest. Its lock tells the node's other processes that a pull is running."""
_MAX_REPAIR_PAUSE_SECONDS = 10.0
_POLL_SECONDS = 0.1


class DerivedModel(Document, frozen=True):
    blob: BlobRef
    base: BlobRef


class Pull(Document, frozen=True):
    source_name: str
    stream_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PULL_STREAM_COUNT)]
    blob: BlobRef
    model: DerivedModel | None = None
    """If set, `blob` is the delta that yields this model, which the replica stores too."""


def rebuild_from_delta(store: BlobStore, base: BlobRef, delta: BlobRef, model: BlobRef) -> bool:
    """Store `model` durably. Return False if an input is missing or the result differs."""
    base_data, delta_data = (store.read_blob(blob.attempt, blob.digest) for blob in (base, delta))
    if base_data is None or delta_data is None:
        return False
    try:
        # The base is a private copy, so overwriting it saves the memory of one model.
        result = apply_delta(Model(memoryview(base_data.obj)), delta_data, overwrite_base=True)
        with store.create_writer(model.attempt, model.digest) as writer:
            writer.write_chunks([result.data])
            writer.commit()
    except ProtocolError as error:
        logger.error("cannot rebuild the model of attempt %d: %s", model.attempt, error)
        return False
    return True


def announce_pull(store: BlobStore) -> contextlib.AbstractAsyncContextManager[None]:
    return store.lock_blob(_PULL_LOCK, timeout_seconds=0)


async def wait_for_pulls(store: BlobStore) -> None:
    """A commit awaits each pull, and a repair's many connections would take most of the path."""
    resume_at = get_monotonic_time() + _MAX_REPAIR_PAUSE_SECONDS
    while get_monotonic_time() < resume_at:
        if not await asyncio.to_thread(store.is_blob_locked, _PULL_LOCK):
            return
        await asyncio.sleep(_POLL_SECONDS)


async def store_pulled_blobs(
    store: BlobStore, pull: Pull, download_blob: Callable[[BlobRef], Awaitable[object]]
) -> None:
    """The locks make the node's other processes wait for the files, instead of fetching them."""
    async with contextlib.AsyncExitStack() as stack:
        if (model := pull.model) is not None:
            await stack.enter_async_context(store.lock_blob(model.blob, timeout_seconds=0))
        async with store.lock_blob(pull.blob, timeout_seconds=0):
            await download_blob(pull.blob)
        if model is not None and not await run_in_thread_to_completion(
            lambda: rebuild_from_delta(store, model.base, pull.blob, model.blob)
        ):
            logger.warning("downloading the whole model of attempt %d", model.blob.attempt)
            await download_blob(model.blob)
