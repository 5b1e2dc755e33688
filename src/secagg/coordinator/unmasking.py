"""Mask removal spread over the cores of all nodes. A peer that fails or stalls only costs time."""

import asyncio
import bisect
import contextlib
import itertools
import math
import threading
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from secagg.cluster.cpu_quota import get_usable_core_count
from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response, read_body, send_bytes
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.kernel import add_masks
from secagg.protocol.sharing.keys import MaskSeeds, join_seeds
from secagg.protocol.sharing.recovery import DroppedSite, derive_pairwise_mask_removal
from secagg.protocol.vector.model import BLOCK_VALUES, split_range
from secagg.protocol.vector.trailer import sum_trailer_masks
from secagg.protocol.wire import Document, decode, encode

_MIN_PIECE_WORDS = 2**13
"""One tile of the kernel."""
_MAX_PIECE_MASK_BYTES = 2**32
"""60 to 250 ms of one thread. Each piece costs a wait for the GIL, which is 3 ms on busy cores."""
_MIN_PIECE_MASK_BYTES = 2**28
"""Down to this size, pieces are halved until each core has two."""
_MAX_CONSUMER_COUNT = 4
"""Threads in `on_block`. Decoding takes the GIL dozens of times a block, so more only contend."""
_WORDS_PER_REQUEST = 2**19
_MAX_DELEGATED_PIECE_WORDS = _WORDS_PER_REQUEST // 16
"""A peer divides each request into at least 16 pieces for its threads."""
_REQUESTS_PER_NODE = 2
_WORDS_PER_DISTANT_REQUEST = 2**17
"""Slow start and loss limit each connection, so a distant node gets many small requests."""
_MAX_LAG_FRACTION = 0.25
"""Of the pieces. The local threads compute that many before they redo one that they have passed."""
_MIN_DISTRIBUTED_MASK_BYTES = 8 * 2**30
_EXCHANGES_PER_REQUEST = 400
_MAX_SEED_REQUEST_COUNT = 48
_SECONDS_PER_EXCHANGE = 200e-6
_SEED_REQUEST_ROUND_TRIP_COUNT = 5
"""Of a new connection: two handshakes, and the slow start of the request and the response."""
_MAX_REQUEST_BYTES = 2**28


WordRanges = Sequence[tuple[int, int]]
"""The sorted, disjoint ranges of the vector that have masks. No site uploads the other words."""
_WHOLE_VECTOR = ((0, 2**62),)


def _clip_ranges(ranges: WordRanges, start: int, stop: int) -> list[tuple[int, int]]:
    first = bisect.bisect_right(ranges, start, key=lambda item: item[1])
    last = bisect.bisect_left(ranges, stop, key=lambda item: item[0])
    return [(max(item[0], start), min(item[1], stop)) for item in ranges[first:last]]


def _add_masks_in_ranges(
    words: NDArray[np.uint32], word_offset: int, seeds: MaskSeeds, ranges: WordRanges
) -> None:
    """`word_offset` is the index of the first of `words` in the vector."""
    for start, stop in _clip_ranges(ranges, word_offset, word_offset + len(words)):
        part = words[start - word_offset : stop - word_offset]
        add_masks(part, start, seeds.added, seeds.subtracted)


class _MaskRequest(Document, frozen=True):
    seeds: MaskSeeds
    start: int
    stop: int
    ranges: WordRanges = _WHOLE_VECTOR


class PairwiseMasks(Document, frozen=True):
    seeds: MaskSeeds
    trailer_mask: bytes
    """The sum of the seeds' trailer masks, little-endian."""

    def __repr__(self) -> str:
        return f"PairwiseMasks(seed_count={self.seeds.count})"


class _SeedRequest(Document, frozen=True):
    run: bytes
    trailer_size: int
    sites: Sequence[DroppedSite]

    def derive_masks(self) -> PairwiseMasks:
        seeds = join_seeds(derive_pairwise_mask_removal(self.run, site) for site in self.sites)
        trailer_mask = sum_trailer_masks(self.trailer_size, seeds)
        return PairwiseMasks(seeds, trailer_mask.to_bytes(self.trailer_size, "little"))


def _select_piece_words(seeds: MaskSeeds, total_word_count: int) -> int:
    """Return a divisor of `BLOCK_VALUES`."""
    balanced_size = 4 * total_word_count * seeds.count // (2 * get_usable_core_count())
    max_size = min(max(balanced_size, _MIN_PIECE_MASK_BYTES), _MAX_PIECE_MASK_BYTES)
    word_count = BLOCK_VALUES
    while word_count > _MIN_PIECE_WORDS and 4 * word_count * seeds.count > max_size:
        word_count //= 2
    return word_count


def list_unmasking_routes(services: NodeServices) -> list[web.RouteDef]:
    async def send_masks(request: web.Request) -> web.StreamResponse:
        job = decode(await read_body(request, _MAX_REQUEST_BYTES), _MaskRequest)
        words = np.zeros(job.stop - job.start, dtype=np.uint32)

        def expand_piece(piece: tuple[int, int]) -> None:
            start, stop = piece
            _add_masks_in_ranges(words[start:stop], job.start + start, job.seeds, job.ranges)

        piece_words = min(_select_piece_words(job.seeds, len(words)), _MAX_DELEGATED_PIECE_WORDS)
        pieces = split_range(len(words), piece_words)
        loop, pool = asyncio.get_running_loop(), services.compute_pool
        # A cancellation drops the queued pieces, which would delay this node's copy of the version.
        await asyncio.gather(*(loop.run_in_executor(pool, expand_piece, item) for item in pieces))
        return await send_bytes(request, words.view(np.uint8).data)

    async def send_seeds(request: web.Request) -> web.Response:
        job = decode(await read_body(request, _MAX_REQUEST_BYTES), _SeedRequest)
        return create_response(await asyncio.to_thread(job.derive_masks))

    return [web.post("/v1/masks", send_masks), web.post("/v1/seeds", send_seeds)]


async def derive_pairwise_masks(
    services: NodeServices, run: bytes, trailer_size: int, sites: Sequence[DroppedSite]
) -> list[PairwiseMasks]:
    """Key exchanges hold the GIL, so large batches go to the workers of near enough nodes."""
    exchange_count = sum(len(site.neighbor_keys) for site in sites)
    # Even if one worker got a third of the batches, it would finish within this time.
    compute_seconds = exchange_count * _SECONDS_PER_EXCHANGE / 3
    nodes = [
        node
        for node in services.peers.connected_nodes
        if services.peers.distances.get_round_trip_seconds(node.name)
        <= compute_seconds / _SEED_REQUEST_ROUND_TRIP_COUNT
    ]
    if not nodes or exchange_count < 2 * _EXCHANGES_PER_REQUEST:
        return [await asyncio.to_thread(_SeedRequest(run, trailer_size, sites).derive_masks)]
    request_count = min(exchange_count // _EXCHANGES_PER_REQUEST, _MAX_SEED_REQUEST_COUNT)

    async def derive_batch(node: NodeAddress, job: _SeedRequest) -> PairwiseMasks:
        with contextlib.suppress(SecaggError, TimeoutError):
            async with asyncio.timeout(0.3 + compute_seconds):
                endpoint = services.peers.get_worker_endpoint(node)
                body = await services.peers.client.request(
                    endpoint, "POST", "/v1/seeds", body=encode(job)
                )
                return decode(body, PairwiseMasks)
        return await asyncio.to_thread(job.derive_masks)

    jobs = [
        _SeedRequest(run, trailer_size, sites[index::request_count])
        for index in range(request_count)
    ]
    return await asyncio.gather(*map(derive_batch, itertools.cycle(nodes), jobs))


class PieceQueue:
    """Local threads take the pieces in ascending order, so that the version streams in order.

    They never wait for a peer: they pass its pieces, and compute them if they are still missing
    much later, or at the end. Only they write to `words`, and they apply each piece once.
    """

    def __init__(
        self,
        words: NDArray[np.uint32],
        seeds: MaskSeeds,
        on_block: Callable[[int], None],
        word_offset: int = 0,
        ranges: WordRanges = _WHOLE_VECTOR,
        max_piece_words: int = BLOCK_VALUES,
    ) -> None:
        self._word_offset, self._ranges = word_offset, ranges
        self._words, self._seeds, self._on_block = words, seeds, on_block
        self._piece_words = min(_select_piece_words(seeds, len(words)), max_piece_words)
        self.pieces = split_range(len(words), self._piece_words)
        self._unclaimed = set(range(len(self.pieces)))
        self._next_index = self._computed_count = 0
        self._max_lag_count = math.ceil(_MAX_LAG_FRACTION * len(self.pieces))
        self._passed: deque[tuple[int, int]] = deque()
        """Each delegated piece before `_next_index`, with the `_computed_count` when it is late."""
        self._delegated: set[int] = set()
        self._delivered: deque[tuple[int, NDArray[np.uint32]]] = deque()
        self._missing_counts = Counter(start // BLOCK_VALUES for start, _ in self.pieces)
        self._complete_blocks: deque[int] = deque()
        self._consumer_count = 0
        self._lock = threading.Lock()

    def _take_piece(self) -> tuple[int, NDArray[np.uint32] | None] | None:
        with self._lock:
            if self._delivered:
                return self._delivered.popleft()
            while True:
                is_exhausted = self._next_index == len(self.pieces)
                if self._passed and (is_exhausted or self._passed[0][1] <= self._computed_count):
                    if (index := self._passed.popleft()[0]) in self._delegated:
                        self._delegated.remove(index)
                        return index, None
                    continue
                if is_exhausted:
                    return None
                index, self._next_index = self._next_index, self._next_index + 1
                if index in self._unclaimed:
                    self._unclaimed.remove(index)
                    self._computed_count += 1
                    return index, None
                self._passed.append((index, self._computed_count + self._max_lag_count))

    def process_locally(self) -> None:
        while (piece := self._take_piece()) is not None:
            index, masks = piece
            start, stop = self.pieces[index]
            if masks is None:
                word_offset = self._word_offset + start
                _add_masks_in_ranges(
                    self._words[start:stop], word_offset, self._seeds, self._ranges
                )
            else:
                self._words[start:stop] += masks
            block_index = start // BLOCK_VALUES
            with self._lock:
                self._missing_counts[block_index] -= 1
                if self._missing_counts[block_index] > 0:
                    continue
                self._complete_blocks.append(block_index)
                if self._consumer_count == _MAX_CONSUMER_COUNT:
                    continue
                self._consumer_count += 1
            self._consume_blocks()

    def _consume_blocks(self) -> None:
        """The last consumer returns only when no complete block is left."""
        while True:
            with self._lock:
                if not self._complete_blocks:
                    self._consumer_count -= 1
                    return
                block_index = self._complete_blocks.popleft()
            self._on_block(block_index)

    def delegate_range(
        self, word_count: int = _WORDS_PER_REQUEST, *, is_ahead: bool = False
    ) -> tuple[int, int] | None:
        """Return the first unclaimed words. A range that `is_ahead` has twice the time."""
        piece_count = max(word_count // self._piece_words, 1)
        with self._lock:
            indexes = range(self._next_index + is_ahead * self._max_lag_count, len(self.pieces))
            indexes_from_first = itertools.dropwhile(
                lambda item: item not in self._unclaimed, indexes
            )
            free_indexes = itertools.takewhile(self._unclaimed.__contains__, indexes_from_first)
            if not (claimed := list(itertools.islice(free_indexes, piece_count))):
                return None
            self._unclaimed.difference_update(claimed)
            self._delegated.update(claimed)
        return self.pieces[claimed[0]][0], self.pieces[claimed[-1]][1]

    def deliver_masks(self, start: int, masks: NDArray[np.uint32]) -> bool:
        """`masks` is the sum of all masks over a delegated range. Return whether it is in time."""
        is_timely = True
        with self._lock:
            for offset, stop in split_range(len(masks), self._piece_words):
                if (index := (start + offset) // self._piece_words) in self._delegated:
                    self._delegated.remove(index)
                    self._delivered.append((index, masks[offset:stop]))
                else:
                    is_timely = False
        return is_timely

    def stop(self) -> None:
        with self._lock:
            self._unclaimed.clear()
            self._delegated.clear()
            self._delivered.clear()
            self._complete_blocks.clear()


async def remove_masks(
    services: NodeServices,
    words: NDArray[np.uint32],
    seeds: MaskSeeds,
    ranges: WordRanges,
    on_block: Callable[[int], None] = lambda block_index: None,
    word_offset: int = 0,
    *,
    uses_distant_nodes: bool = True,
    prepare_words: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """`on_block` runs in a pool thread, once for each unmasked block of `BLOCK_VALUES`.

    `word_offset` is the index of the first of `words` in the vector. `words` is untouched until
    `prepare_words` has returned, while the peers already serve their first requests.
    """
    loop, words_prepared = asyncio.get_running_loop(), asyncio.Event()
    masked_ranges = _clip_ranges(ranges, word_offset, word_offset + len(words))
    mask_size = 4 * seeds.count * sum(stop - start for start, stop in masked_ranges)

    distances = services.peers.distances
    is_distant = distances.is_distant

    async def process_remotely(node: NodeAddress) -> None:
        word_count = _WORDS_PER_DISTANT_REQUEST if is_distant(node.name) else _WORDS_PER_REQUEST
        is_ahead = is_distant(node.name)  # A new connection starts slowly.
        with contextlib.suppress(SecaggError):
            while (word_range := queue.delegate_range(word_count, is_ahead=is_ahead)) is not None:
                start, stop = (word_offset + item for item in word_range)
                body = await services.peers.client.request(
                    services.peers.get_worker_endpoint(node),
                    "POST",
                    "/v1/masks",
                    body=encode(
                        _MaskRequest(seeds, start, stop, _clip_ranges(ranges, start, stop))
                    ),
                )
                is_ahead = not queue.deliver_masks(word_range[0], np.frombuffer(body, np.uint32))
                await words_prepared.wait()  # Until then, delivered masks accumulate in memory.

    # Nodes on this machine have no cores to add.
    nodes = [
        node
        for node in services.peers.list_other_nodes()
        if node.host != services.config.address.host
        and mask_size >= _MIN_DISTRIBUTED_MASK_BYTES
        and (uses_distant_nodes or not is_distant(node.name))
    ]
    has_distant_node = any(is_distant(node.name) for node in nodes)
    max_piece_words = _WORDS_PER_DISTANT_REQUEST if has_distant_node else BLOCK_VALUES
    queue = PieceQueue(words, seeds, on_block, word_offset, ranges, max_piece_words)
    counts = [max(distances.get_stream_count(node.name) // 2, _REQUESTS_PER_NODE) for node in nodes]
    tasks = [
        asyncio.create_task(process_remotely(node))
        for index in range(max(counts, default=0))
        for node, count in zip(nodes, counts, strict=True)
        if index < count
    ]
    try:
        if prepare_words is not None:
            await prepare_words()
        words_prepared.set()
        await asyncio.gather(
            *(
                loop.run_in_executor(services.compute_pool, queue.process_locally)
                for _ in range(min(get_usable_core_count(), len(queue.pieces)))
            )
        )
    finally:
        queue.stop()
        for task in tasks:
            task.cancel()
