"""Blobs across nodes: stored on a majority of replicas, and fetched from any that has them."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import Counter
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Hashable,
    Iterable,
    Iterator,
    Sequence,
)
from pathlib import Path
from typing import Any, TypeVar, cast
from weakref import WeakValueDictionary

import aiohttp
import numpy as np
from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time, retry_until_available
from secagg.configuration import NodeAddress
from secagg.coordinator.blob_offers import BlobOffers
from secagg.coordinator.blob_pull import (
    BYTES_PER_MARKER,
    PULL_PATH,
    STORED_MARKER,
    DerivedModel,
    DerivedSum,
    Pull,
    PullReceiver,
    SumBuilder,
    SumPatch,
    VersionSummary,
    announce_pull,
    wait_for_pulls,
    write_batches,
)
from secagg.coordinator.blob_stream import BlobStream, wrap_bytes
from secagg.coordinator.model_rebuild import frame_chunks
from secagg.coordinator.peers import Peers
from secagg.coordinator.range_download import RANGE_BYTES, iterate_ranges
from secagg.coordinator.replication_progress import ReplicationProgress
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import StateView, list_required_blobs
from secagg.protocol.vector.model import get_header_size
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, decode, encode
from secagg.storage.blobs import PIECE_BYTES, BlobReader, BlobStore
from secagg.transport.client import CHUNK_BYTES, Body, iterate_batches, iterate_chunks
from secagg.transport.job_client import JobClient, create_job_client

logger = logging.getLogger(__name__)

_HEDGE_SECONDS = 0.5
_HEDGE_BYTES_PER_SECOND = 100e6
_DISTANT_HEDGE_BYTES_PER_SECOND = 15e6
_SHARED_TRANSFER_COUNT = 4
"""A transfer that serves all processes of a node is hedged later, because each one repeats it."""
_STALL_SECONDS = 30.0
_REPLICATION_RETENTION_SECONDS = 60.0
_MAX_PARALLEL_BYTES = 2**20
_MAX_BACKGROUND_COPY_COUNT = 16
"""Each holds a connection and its blob. A replica fetches what it misses when it needs it."""
_WRITE_BATCH_BYTES = 2 * 2**20
_TRANSFER_ERRORS = (SecaggError, OSError, aiohttp.ClientError)

ContentT = TypeVar("ContentT")


def get_blob_path(attempt: int, digest: bytes) -> str:
    return f"/v1/blobs/{attempt}/{digest.hex()}"


def _select_header(data: BytesLike) -> BytesLike:
    """Return a model's header, in a buffer that does not keep its values in memory."""
    size = get_header_size(data)
    return data if len(data) == size else bytes(data[:size])


class BlobReplicator:
    """Reads and writes one job's blobs across the nodes.

    The `store_*` methods return once a majority of replicas has fsynced the blob, and only then may
    a commit name it. The `load_*` methods verify the digest, and fetch a missing or corrupt file
    from a peer.
    """

    def __init__(self, local: BlobStore, peers: Peers, *, should_hold_model: bool = True) -> None:
        """Without `should_hold_model`, or of an archived job, a view has only a model header."""
        self.local, self._peers = local, peers
        self.progress = ReplicationProgress(
            lambda name: peers.distances.get_round_trip_seconds(name)
        )
        self.offers = BlobOffers()
        """Only a core serves them, and only a core stores blobs on other nodes."""
        self.federation_blobs = self
        """The default job's replicator, whose directory also holds the rosters and renewals."""
        self._job = DEFAULT_JOB
        self._should_hold_model = should_hold_model
        self._shared_tasks: dict[Hashable, asyncio.Task[object]] = {}
        # The leader's view and the follower's view in one process share their copies.
        self._view_blobs: WeakValueDictionary[bytes, memoryview] = WeakValueDictionary()
        self._background_tasks: list[asyncio.Task[None]] = []
        """The oldest first."""
        self._replications: dict[BlobRef, asyncio.Task[None]] = {}
        self._pulled_sizes: Counter[str] = Counter()
        """The bytes that each replica has pulled, by name."""
        self._last_pulls: dict[str, tuple[int, float]] = {}
        """The size and the seconds of each replica's last pull of a large, whole blob, by name."""

    def select_job(self, job: str, directory: Path) -> "BlobReplicator":
        """Return the replicator of `job`, whose blobs are in `directory` on every node."""
        if job == self._job:
            return self
        other = BlobReplicator(
            BlobStore(directory), self._peers, should_hold_model=self._should_hold_model
        )
        other.progress, other.offers = self.progress, self.offers
        other.federation_blobs = self
        other._job = job
        return other

    @property
    def client(self) -> JobClient:
        return create_job_client(self._peers.client, self._job)

    @property
    def is_peer_distant(self) -> bool:
        """Whether the preferred peer, which gets the first copy of each blob, is distant."""
        return any(
            self._peers.distances.is_distant(node.name) for node in self._list_other_replicas()[:1]
        )

    def _get_hedge_seconds(self, blob: BlobRef, transfer_count: int) -> float:
        """Return the time for `transfer_count` transfers from or to the preferred peer."""
        rate = _DISTANT_HEDGE_BYTES_PER_SECOND if self.is_peer_distant else _HEDGE_BYTES_PER_SECOND
        return _HEDGE_SECONDS + transfer_count * blob.size / rate

    async def load_view(
        self, state: ClusterState, previous: StateView | None, *, with_tables: bool = True
    ) -> StateView:
        """The view holds private copies, so that no later change of a file affects it."""
        required = list_required_blobs(state)
        if state.attempt is not None and not with_tables:
            required = [blob for blob in required if blob.attempt != state.attempt.number]
        is_training = state.attempt is not None or not state.is_archived
        model = None if self._should_hold_model and is_training else state.base_manifest.model
        blobs: dict[bytes, BytesLike] = {
            blob.digest: data
            for blob in required
            if blob != model and (data := self._view_blobs.get(blob.digest)) is not None
        }
        if model and previous and previous.has_model and state.keeps_header(previous.state):
            # The next round need not wait for the new file.
            blobs[model.digest] = _select_header(
                previous.blobs[previous.state.base_manifest.model.digest]
            )
        missing = [blob for blob in required if blob.digest not in blobs]
        rosters = (state.roster, state.attempt.roster if state.attempt else None)

        def load_content(blob: BlobRef) -> Awaitable[memoryview]:
            if blob == model:
                return self._load_model_header(blob)
            return (self.federation_blobs if blob in rosters else self).load_despite_disk_errors(
                blob
            )

        contents = await asyncio.gather(*map(load_content, missing))
        for blob, data in zip(missing, contents, strict=True):
            blobs[blob.digest] = data
            if blob != model:
                self._view_blobs[blob.digest] = data
        return StateView(state, blobs, self._peers.config.authority_key, previous)

    async def load_view_without_model(
        self, state: ClusterState, previous: StateView | None
    ) -> StateView:
        roster = await self.federation_blobs.load_despite_disk_errors(state.roster)
        blobs = {state.roster.digest: roster}
        return StateView(state, blobs, self._peers.config.authority_key, previous)

    async def load_blob(self, blob: BlobRef) -> memoryview:
        """Return a verified copy, after repairing the local file if it is missing or corrupt."""
        return await self._read_once(self.local.read_blob, blob)

    async def open_blob(self, blob: BlobRef) -> BlobReader:
        """Like `load_blob`, for a caller that needs one piece at a time."""
        return await self._read_once(self.local.open_blob, blob)

    async def verify_blob(self, blob: BlobRef) -> None:
        """Read the whole file from the disk, and repair it if it is missing or damaged."""
        await self._read_once(self.local.verify_on_disk, blob, is_urgent=False)

    async def _read_once(
        self,
        read: Callable[[int, bytes], ContentT | None],
        blob: BlobRef,
        *,
        is_urgent: bool = True,
    ) -> ContentT:
        task = self._start_once(
            (read, blob), lambda: self._read_or_request_repair(read, blob, is_urgent)
        )
        return await asyncio.shield(task)

    def _start_once(
        self, key: Hashable, operation: Callable[[], Coroutine[Any, Any, ContentT]]
    ) -> asyncio.Task[ContentT]:
        """Concurrent callers with the same `key` share one task."""
        if (task := self._shared_tasks.get(key)) is None:
            task = self._shared_tasks[key] = asyncio.create_task(operation())
            task.add_done_callback(lambda _: self._shared_tasks.pop(key))
            task.add_done_callback(_consume_exception)
        return cast(asyncio.Task[ContentT], task)

    async def open_local_blob(self, attempt: int, digest: bytes) -> BlobReader | None:
        """Repair nothing. The concurrent range requests of a peer share one verification."""
        task = self._start_once(
            (attempt, digest), lambda: asyncio.to_thread(self.local.open_blob, attempt, digest)
        )
        return await asyncio.shield(task)

    async def load_despite_disk_errors(self, blob: BlobRef) -> memoryview:
        """Like `load_blob`, but keep the bytes only in memory if the local disk fails or stalls."""
        return await self._load_or_download(blob, lambda: self.load_blob(blob))

    async def _load_model_header(self, blob: BlobRef) -> memoryview:
        async def read_prefix() -> memoryview:
            reader, prefix = await self.open_blob(blob), b""
            while len(prefix) < min(get_header_size(prefix), reader.size):
                prefix += await asyncio.to_thread(reader.read_piece, len(prefix))
            return memoryview(prefix)

        data = await self._load_or_download(blob, read_prefix)
        return memoryview(bytes(data[: get_header_size(data)]))

    async def _load_or_download(
        self, blob: BlobRef, load_locally: Callable[[], Awaitable[memoryview]]
    ) -> memoryview:
        bodies: list[BytesLike] = []

        async def load() -> None:
            bodies.append(await load_locally())

        async def fetch(node: NodeAddress) -> None:
            if (stream_count := self._peers.distances.get_stream_count(node.name)) > 1:
                batches = self._iterate_ranges(node, blob, stream_count)
                body = b"".join([data async for batch in batches for data in batch])
            else:
                body = await self.client.request(
                    self._peers.get_worker_endpoint(node),
                    "GET",
                    get_blob_path(blob.attempt, blob.digest),
                    max_response_bytes=blob.size,
                )
            if await asyncio.to_thread(compute_digest, body) != blob.digest:
                raise ProtocolError(f"received bytes do not match blob {blob.digest.hex()}")
            bodies.append(body)

        loads = itertools.chain([load()], map(fetch, self._list_other_replicas()))
        await self._run_hedged(
            blob, loads, 1, hedge_seconds=self._get_hedge_seconds(blob, _SHARED_TRANSFER_COUNT)
        )
        return memoryview(bodies[0])

    async def fetch_batch(self, blobs: list[BlobRef]) -> list[BlobRef]:
        """Store small blobs with one request for each peer. Return those that are still missing."""
        for node in self._list_other_replicas():
            with contextlib.suppress(SecaggError, OSError):
                endpoint = self._peers.get_worker_endpoint(node)
                body = await self.client.request(
                    endpoint, "POST", "/v1/blobs", body=encode(blobs), timeout_seconds=5.0
                )
                contents = dict(zip(blobs, decode(body, list[bytes]), strict=True))
                blobs = await asyncio.to_thread(self.local.write_matching_blobs, contents)
            if not blobs:
                break
        return blobs

    def _list_other_replicas(self) -> list[NodeAddress]:
        name = self._peers.config.name
        return [node for node in self._peers.list_replicas() if node.name != name]

    async def _read_or_request_repair(
        self, read: Callable[[int, bytes], ContentT | None], blob: BlobRef, is_urgent: bool
    ) -> ContentT:
        try:
            return await self._read_or_fetch_blob(read, blob, is_urgent)
        except (UnavailableError, OSError):
            replica_names = [node.name for node in self._peers.list_replicas()]
            if is_urgent and self._peers.config.name in replica_names:  # A repair is not urgent.
                await asyncio.to_thread(self.local.request_repair, blob.attempt, blob.digest)
            raise

    async def _read_or_fetch_blob(
        self, read: Callable[[int, bytes], ContentT | None], blob: BlobRef, is_urgent: bool
    ) -> ContentT:
        failed_inode, data = await asyncio.to_thread(
            lambda: (self.local.get_inode(blob), read(blob.attempt, blob.digest))
        )
        if data is None:
            # One process fetches while the others, which need the same blob, wait for the file.
            timeout_seconds = self._get_hedge_seconds(blob, _SHARED_TRANSFER_COUNT)
            async with self.local.lock_blob(blob, timeout_seconds):
                await asyncio.to_thread(self.local.restore_quarantined_blob, blob)
                if await asyncio.to_thread(self.local.get_inode, blob) in (None, failed_inode):
                    has_response = asyncio.Event()
                    fetches = (
                        self._fetch(node, blob, has_response, is_urgent)
                        for node in self._list_other_replicas()
                    )
                    # A repair fills this node's link, so a second source would only slow it down.
                    await self._run_hedged(
                        blob,
                        fetches,
                        1,
                        should_hedge=lambda: is_urgent or not has_response.is_set(),
                    )
            data = await asyncio.to_thread(read, blob.attempt, blob.digest)
        if data is None:
            raise UnavailableError(f"blob {blob.digest.hex()} was deleted")
        return data

    async def _fetch(
        self, node: NodeAddress, blob: BlobRef, has_response: asyncio.Event, is_urgent: bool
    ) -> None:
        if (stream_count := self._peers.distances.get_stream_count(node.name)) > 1:
            return await self._fetch_ranges(node, blob, stream_count, has_response, is_urgent)
        async with self.client.open_response(
            self._peers.get_worker_endpoint(node),
            "GET",
            get_blob_path(blob.attempt, blob.digest),
            timeout_seconds=_STALL_SECONDS,
        ) as response:
            has_response.set()
            await self.receive_blob(blob.attempt, blob.digest, response.content)

    async def _fetch_ranges(
        self,
        node: NodeAddress,
        blob: BlobRef,
        stream_count: int,
        has_response: asyncio.Event,
        is_urgent: bool,
    ) -> None:
        async def iterate_reported_batches() -> AsyncIterator[Sequence[BytesLike]]:
            async for batch in batches:
                has_response.set()
                yield batch

        batches = self._iterate_ranges(node, blob, stream_count, is_urgent=is_urgent)
        async with contextlib.aclosing(batches):
            await write_batches(self.local, blob.attempt, blob.digest, iterate_reported_batches())

    def _iterate_ranges(
        self, node: NodeAddress, blob: BlobRef, stream_count: int, *, is_urgent: bool = True
    ) -> AsyncGenerator[list[bytes], None]:
        async def yield_to_pulls() -> None:
            store = self.federation_blobs.local
            await asyncio.shield(self._start_once(wait_for_pulls, lambda: wait_for_pulls(store)))

        return iterate_ranges(
            self.client,
            self._peers.get_worker_endpoint(node),
            get_blob_path(blob.attempt, blob.digest),
            size=blob.size,
            stream_count=stream_count,
            timeout_seconds=_STALL_SECONDS,
            before_range=None if is_urgent else yield_to_pulls,
        )

    async def receive_blob(
        self, attempt: int, expected_digest: bytes | None, stream: aiohttp.StreamReader
    ) -> BlobRef:
        """Return only after the blob is durable on the local disk."""
        return await write_batches(self.local, attempt, expected_digest, _iterate_batches(stream))

    async def store_on_majority(self, blob: BlobRef, data: BytesLike, *, copy_to_all: bool) -> None:
        """Return once a majority of replicas has fsynced `data`.

        Writes may outlive this call, so writable `data` is copied, and read-only `data` must never
        change. With `copy_to_all`, the remaining replicas get their copies afterwards.
        """
        if not memoryview(data).readonly:
            data = (await asyncio.to_thread(np.frombuffer(data, np.uint8).copy)).data
        copies = (self._store(replica, blob, data) for replica in self._peers.list_replicas())
        await self._run_hedged(blob, copies, self._peers.majority_size, run_all=copy_to_all)

    async def store_sum_on_majority(
        self, blob: BlobRef, data: memoryview, patch: SumPatch | None, *, is_last: bool
    ) -> None:
        """Like `store_on_majority` for a checkpoint's read-only sum, if the peers are distant.

        The version waits for a sum that `is_last`, so a slow local disk or a slow follower causes
        an early hedge. A copy to the leader is needed anyway, and a second one would divide this
        node's link, so it is hedged only if it stalls.
        """
        peers, replicas = self._peers, self._peers.list_replicas()
        names = {node.name for node in replicas[: peers.majority_size]} - {peers.config.name}

        async def store_copy(replica: NodeAddress) -> None:
            await self._store(replica, blob, data, patch)
            names.discard(replica.name)  # A finished copy has no progress, but is not late.

        copies = map(store_copy, replicas)
        if not is_last or blob.size <= RANGE_BYTES:
            return await self._run_hedged(blob, copies, peers.majority_size)
        interval_seconds = _HEDGE_SECONDS + blob.size / _HEDGE_BYTES_PER_SECOND
        started_at, first_sizes = get_monotonic_time(), self._pulled_sizes.copy()
        progress = dict.fromkeys(names, (0, started_at))

        def is_late(name: str) -> bool:
            now, size = get_monotonic_time(), self._pulled_sizes[name] - first_sizes[name]
            if size > progress[name][0]:
                progress[name] = (size, now)
            stalled_seconds = now - progress[name][1]
            if name == peers.leader_name:
                return stalled_seconds >= self._get_hedge_seconds(blob, 1)
            # The first interval is for the handshakes and the slow start.
            seconds = now - started_at - interval_seconds
            is_slow = size < seconds * _DISTANT_HEDGE_BYTES_PER_SECOND
            return seconds > interval_seconds / 2 and (is_slow or stalled_seconds > 0)

        def should_hedge() -> bool:
            is_writing = blob in self._shared_tasks
            return (
                is_writing or peers.list_replicas() != replicas or any(map(is_late, sorted(names)))
            )

        await self._run_hedged(
            blob,
            copies,
            peers.majority_size,
            hedge_seconds=interval_seconds,
            should_hedge=should_hedge,
        )

    async def _stream_to_majority(self, blob: BlobRef) -> None:
        """Copy the local file in constant memory. Repair brings it to the remaining replicas."""
        reader = await self.open_blob(blob)

        async def iterate_pieces() -> AsyncIterator[BytesLike]:
            for offset in range(0, reader.size, PIECE_BYTES):
                yield await asyncio.to_thread(reader.read_piece, offset)

        copies = (
            self._send_blob(replica, blob, iterate_pieces())
            for replica in self._list_other_replicas()
        )
        await self._run_hedged(blob, copies, self._peers.majority_size - 1)

    async def replicate_blob(
        self, blob: BlobRef, timeout_seconds: float, *, is_streamed: bool = False
    ) -> bool:
        """Copy a blob from any replica to a majority. Return False if that takes longer.

        The copy then continues, and a later call waits for the same one. A copy that `is_streamed`
        is never in memory, and needs this replica's disk.
        """

        async def replicate() -> None:
            if is_streamed:
                return await self._stream_to_majority(blob)
            data = await self.load_despite_disk_errors(blob)
            await self.store_on_majority(blob, data, copy_to_all=True)

        def forget_task(task: asyncio.Task[None]) -> None:
            if self._replications.get(blob) is task:
                del self._replications[blob]

        if (task := self._replications.get(blob)) is None:
            task = self._replications[blob] = asyncio.create_task(replicate())
            task.add_done_callback(_consume_exception)
            call_later = asyncio.get_running_loop().call_later
            task.add_done_callback(
                lambda task: call_later(_REPLICATION_RETENTION_SECONDS, forget_task, task)
            )
        await asyncio.wait([task], timeout=timeout_seconds)
        if task.done() and (error := task.exception()):
            forget_task(task)
            raise error
        return task.done()

    async def store_stream_on_majority(self, stream: BlobStream) -> BlobRef:
        """Like `store_on_majority` with `copy_to_all`, but near copies start with the first chunk.

        A replica counts only if the digest that it computed is that of the complete `stream`.
        """
        (blob,) = await self._store_streams([stream], None)
        return blob

    async def store_model_on_majority(
        self, model: BlobStream, delta: BlobStream, base: BlobRef
    ) -> tuple[BlobRef, BlobRef]:
        """Like `store_stream_on_majority` for both. A distant replica gets only `delta`.

        Its first chunk must be the header, and each other one a block. The replica applies them as
        they arrive, and counts once it has verified and fsynced the model rebuilt from `base`.
        """
        delta_blob, model_blob = await self._store_streams([delta, model], base)
        return model_blob, delta_blob

    async def _store_streams(
        self, streams: Sequence[BlobStream], base: BlobRef | None
    ) -> list[BlobRef]:
        """`streams` is one blob, or a delta and the model that it yields from `base`."""
        peers, replicas = self._peers, self._peers.list_replicas()
        distant_names = {node.name for node in replicas if peers.distances.is_distant(node.name)}
        early_copies = {
            (replica.name, stream): asyncio.create_task(self._store_stream(replica, stream, None))
            for replica in replicas[: peers.majority_size]
            if replica.name not in distant_names
            for stream in streams
        }
        for task in early_copies.values():
            task.add_done_callback(_consume_exception)
        frames, summary = (BlobStream(streams[0].attempt, b"") for _ in range(2))
        early_pulls: dict[str, asyncio.Task[bool]] = {}

        async def request_pull(replica: NodeAddress) -> bool:
            if base is None:
                return await self._request_pull(replica, streams[-1], blob=blobs[-1])
            with (
                self.offers.offer_stream(frames) as frames_id,
                self.offers.offer_stream(summary) as summary_id,
            ):
                model = DerivedModel(frames.attempt, base, frames_id, summary_id)
                return await self._request_pull(replica, streams[-1], model=model)

        async def complete_pull(replica: NodeAddress) -> bool:
            """A pull that has failed by now may have timed out while the source was slow."""
            task = early_pulls.pop(replica.name, None)
            if task is None or (task.done() and not task.result()):
                return await request_pull(replica)
            return await task

        async def complete_stream(replica: NodeAddress, stream: BlobStream, blob: BlobRef) -> None:
            with contextlib.suppress(*_TRANSFER_ERRORS):
                early_copy = early_copies.pop((replica.name, stream), None)
                if early_copy is not None and await early_copy == blob:
                    return
            await self._store_stream(replica, stream, blob)

        async def complete_copy(replica: NodeAddress) -> None:
            if not (
                replica.name in distant_names
                and blobs[-1].size > RANGE_BYTES
                and await complete_pull(replica)
            ):
                await _gather_or_cancel(
                    complete_stream(replica, *pair) for pair in zip(streams, blobs, strict=True)
                )

        framing = None
        if base is not None and distant_names:
            framing = asyncio.create_task(frame_chunks(streams[0], frames))
            for replica in replicas:
                if replica.name in distant_names and base.size > RANGE_BYTES:
                    early_pulls[replica.name] = asyncio.create_task(request_pull(replica))
        try:
            blobs = await _gather_or_cancel(stream.compute_blob_ref() for stream in streams)
            if framing is not None:
                await framing
                summary.append_chunk(encode(VersionSummary(blobs[-1], blobs[0], frames.size)))
                summary.mark_complete()
            await retry_until_available(
                lambda: self._run_hedged(
                    blobs[-1],
                    map(complete_copy, replicas),
                    peers.majority_size,
                    run_all=True,
                    # A distant replica would otherwise learn of the version, and fetch all of it.
                    is_parallel=bool(distant_names),
                ),
                0.1,
            )
        finally:
            for pending_task in (*early_copies.values(), *early_pulls.values(), framing):
                if pending_task is not None:
                    pending_task.cancel()
        return blobs

    async def _request_pull(
        self,
        replica: NodeAddress,
        stream: BlobStream,
        *,
        blob: BlobRef | None = None,
        model: DerivedModel | None = None,
        derived_sum: DerivedSum | None = None,
    ) -> bool:
        """Make `replica` download `stream`. Return whether it is durable there."""
        peers, last_chunk = self._peers, b""
        stream_count = peers.distances.get_pull_stream_count(replica.name)
        compared_blob = None if derived_sum else blob  # A rebuild does not measure the path.
        try:
            with (
                self.offers.offer_stream(stream) as offer_id,
                self.progress.track_transfer(replica.name, stream, blob=compared_blob) as transfer,
            ):
                async with self.client.open_response(
                    peers.get_worker_endpoint(replica),
                    "POST",
                    PULL_PATH,
                    body=encode(
                        Pull(peers.config.name, stream_count, offer_id, blob, model, derived_sum)
                    ),
                    timeout_seconds=_STALL_SECONDS,
                ) as response:
                    async for chunk in response.content.iter_any():
                        last_chunk, transfer.has_progress = chunk, True
                        self._pulled_sizes[replica.name] += len(chunk) * BYTES_PER_MARKER
                if not last_chunk.endswith(STORED_MARKER):
                    transfer.blob = None  # The duration of a failure is no reference.
        except _TRANSFER_ERRORS as error:
            logger.info(
                "%s cannot pull a blob of attempt %d: %s", replica.name, stream.attempt, error
            )
        return last_chunk.endswith(STORED_MARKER)

    async def pull_blob(
        self,
        pull: Pull,
        report_progress: Callable[[bytes], Awaitable[None]],
        sum_builder: SumBuilder | None,
    ) -> None:
        """Return only after the blobs of `pull` are durable on the local disk."""
        nodes = (*self._peers.list_replicas(), *self._peers.linked_nodes)
        if (
            source := next((item for item in nodes if item.name == pull.source_name), None)
        ) is None:
            raise UnavailableError(f"source_name={pull.source_name!r} is not a linked node")

        # A version's delta follows the last checkpoint within seconds, and saves the handshakes.
        client, endpoint = self._peers.client, self._peers.get_core_endpoint(source)
        client.retain_connections(endpoint, pull.stream_count)
        receiver = PullReceiver(
            self.local, client, endpoint, pull, report_progress, _STALL_SECONDS, sum_builder
        )
        async with announce_pull(self.federation_blobs.local):
            await receiver.store_blobs()

    async def _store_stream(
        self, replica: NodeAddress, stream: BlobStream, blob: BlobRef | None
    ) -> BlobRef:
        """`blob` is None while the digest of `stream` is unknown."""
        if replica.name == self._peers.config.name:
            digest = blob.digest if blob else None
            return await write_batches(self.local, stream.attempt, digest, stream.iterate_batches())
        if blob is not None:
            await self._send_blob(replica, blob, stream.iterate_chunks())
            return blob
        path = f"/v1/blobs/{stream.attempt}"
        body = await self._send_body(replica, "POST", path, {}, stream.iterate_chunks())
        return decode(body, BlobRef)

    async def _store(
        self, replica: NodeAddress, blob: BlobRef, data: BytesLike, patch: SumPatch | None = None
    ) -> None:
        if replica.name == self._peers.config.name:
            local_copy = self._start_once(
                blob, lambda: asyncio.to_thread(self.local.write_known_blob, blob, data)
            )
            return await asyncio.shield(local_copy)
        if blob.size > RANGE_BYTES and self._peers.distances.is_distant(replica.name):
            with contextlib.ExitStack() as stack:
                derived = None
                if patch is not None:
                    offer = self.offers.offer_stream(wrap_bytes(blob.attempt, patch.data))
                    size, seconds = self._last_pulls.get(replica.name, (0, math.inf))
                    derived = replace(
                        patch.derived,
                        patch_offer_id=stack.enter_context(offer),
                        download_seconds=seconds if size == blob.size else math.inf,
                    )
                stream, started_at = wrap_bytes(blob.attempt, data), get_monotonic_time()
                if await self._request_pull(replica, stream, blob=blob, derived_sum=derived):
                    if (
                        derived is None
                        and blob.size >= self._last_pulls.get(replica.name, (0,))[0] / 2
                    ):
                        seconds = get_monotonic_time() - started_at
                        self._last_pulls[replica.name] = (blob.size, seconds)
                    return
        await self._send_blob(replica, blob, data)

    async def _send_blob(self, replica: NodeAddress, blob: BlobRef, body: Body) -> None:
        path = get_blob_path(blob.attempt, blob.digest)
        await self._send_body(replica, "PUT", path, {"Content-Length": str(blob.size)}, body, blob)

    async def _send_body(
        self,
        replica: NodeAddress,
        method: str,
        path: str,
        headers: dict[str, str],
        body: Body,
        blob: BlobRef | None = None,
    ) -> bytes:
        if isinstance(body, BytesLike) and len(body) > CHUNK_BYTES:
            body = iterate_chunks(body)
        with self.progress.track_transfer(replica.name, blob=blob) as transfer:
            return await self.client.request(
                self._peers.get_worker_endpoint(replica),
                method,
                path,
                headers=headers,
                body=transfer.track_chunks(body) if isinstance(body, AsyncIterable) else body,
                timeout_seconds=_STALL_SECONDS,
            )

    async def _run_hedged(
        self,
        blob: BlobRef,
        operations: Iterator[Coroutine[Any, Any, None]],
        required_count: int,
        *,
        run_all: bool = False,
        is_parallel: bool = False,
        hedge_seconds: float | None = None,
        should_hedge: Callable[[], bool] = lambda: True,
    ) -> None:
        """Start the next operation whenever one fails, or by default when one should have ended."""
        running: set[asyncio.Task[None]] = set()
        errors: list[str] = []
        disk_error: OSError | None = None
        hedge_seconds = hedge_seconds or self._get_hedge_seconds(blob, 1)

        # Large copies share this process's core, so those that a commit waits for go first.
        is_parallel |= run_all and blob.size <= _MAX_PARALLEL_BYTES

        def start_next() -> bool:
            if (operation := next(operations, None)) is not None:
                running.add(task := asyncio.create_task(operation))
                task.add_done_callback(_consume_exception)
            return operation is not None

        try:
            while required_count > 0:
                while (is_parallel or len(running) < required_count) and start_next():
                    pass
                if len(running) < required_count:
                    raise UnavailableError(
                        f"too few replicas for blob {blob.digest.hex()[:16]}: {'; '.join(errors)}"
                    ) from disk_error
                done, _ = await asyncio.wait(
                    running, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
                )
                if not done and should_hedge():
                    start_next()
                running -= done
                for task in done:
                    try:
                        task.result()
                        required_count -= 1
                    except _TRANSFER_ERRORS as error:
                        errors.append(str(error) or type(error).__name__)
                        disk_error = error if isinstance(error, OSError) else disk_error
            while run_all and start_next():
                pass
        finally:
            for task in running:
                if run_all and required_count <= 0:
                    self._add_background_copy(task, blob)
                else:
                    task.cancel()

    def _add_background_copy(self, task: asyncio.Task[None], blob: BlobRef) -> None:
        """Copies to a slow replica would pile up. One that a commit needs may take any time."""
        timer = asyncio.get_running_loop().call_later(_STALL_SECONDS + blob.size / 1e6, task.cancel)
        task.add_done_callback(lambda _: timer.cancel())
        task.add_done_callback(self._background_tasks.remove)
        self._background_tasks.append(task)
        for old_task in self._background_tasks[:-_MAX_BACKGROUND_COPY_COUNT]:
            if not old_task.cancelling():
                old_task.cancel()


async def _iterate_batches(stream: aiohttp.StreamReader) -> AsyncIterator[list[BytesLike]]:
    async for batch in iterate_batches(stream, _WRITE_BATCH_BYTES, _STALL_SECONDS):
        yield [batch]


async def _gather_or_cancel(operations: Iterable[Coroutine[Any, Any, ContentT]]) -> list[ContentT]:
    """Like `asyncio.gather`, but a failure cancels the other operations."""
    tasks = [asyncio.create_task(operation) for operation in operations]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


def _consume_exception(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()):
        logger.debug("blob transfer failed: %s", error)
