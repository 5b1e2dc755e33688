"""Mask removal spread over the cores of all nodes. A peer that fails or stalls only costs time."""

import asyncio
import contextlib
import itertools
import threading
from collections.abc import Sequence

import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response, read_body, send_bytes
from secagg.coordinator.node import get_core_count
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.kernel import add_masks
from secagg.protocol.keys import MaskSeeds, join_seeds
from secagg.protocol.model import split_range
from secagg.protocol.recovery import DroppedSite, derive_pairwise_mask_removal
from secagg.protocol.wire import Document, decode, encode

_PIECE_WORDS = 2**15
_PIECES_PER_REQUEST = 16
_REQUESTS_PER_NODE = 2
_MIN_DISTRIBUTED_MASK_BYTES = 8 * 2**30
_EXCHANGES_PER_REQUEST = 400
_MAX_SEED_REQUEST_COUNT = 48
_SECONDS_PER_EXCHANGE = 200e-6
_MAX_REQUEST_BYTES = 2**28


class _MaskRequest(Document, frozen=True):
    seeds: MaskSeeds
    start: int
    stop: int


class _SeedRequest(Document, frozen=True):
    run: bytes
    sites: Sequence[DroppedSite]

    def derive_seeds(self) -> MaskSeeds:
        return join_seeds(derive_pairwise_mask_removal(self.run, site) for site in self.sites)


def list_unmasking_routes(services: NodeServices) -> list[web.RouteDef]:
    async def send_masks(request: web.Request) -> web.StreamResponse:
        job = decode(await read_body(request, _MAX_REQUEST_BYTES), _MaskRequest)
        words = np.zeros(job.stop - job.start, dtype=np.uint32)

        def expand_piece(piece: tuple[int, int]) -> None:
            start, stop = piece
            add_masks(words[start:stop], job.start + start, job.seeds.added, job.seeds.subtracted)

        pieces = services.compute_pool.map(expand_piece, split_range(len(words), _PIECE_WORDS))
        await asyncio.to_thread(list, pieces)
        return await send_bytes(request, words.view(np.uint8).data)

    async def send_seeds(request: web.Request) -> web.Response:
        job = decode(await read_body(request, _MAX_REQUEST_BYTES), _SeedRequest)
        return create_response(await asyncio.to_thread(job.derive_seeds))

    return [web.post("/v1/masks", send_masks), web.post("/v1/seeds", send_seeds)]


async def derive_pairwise_masks(
    services: NodeServices, run: bytes, sites: Sequence[DroppedSite]
) -> MaskSeeds:
    """Key exchanges hold the GIL, so large batches go to worker processes."""
    exchange_count = sum(len(site.neighbor_keys) for site in sites)
    request_count = min(exchange_count // _EXCHANGES_PER_REQUEST, _MAX_SEED_REQUEST_COUNT)
    nodes = services.peers.connected_nodes
    if request_count < 2 or not nodes:
        return await asyncio.to_thread(_SeedRequest(run, sites).derive_seeds)

    async def derive_batch(node: NodeAddress, job: _SeedRequest) -> MaskSeeds:
        with contextlib.suppress(SecaggError, TimeoutError):
            # Even if one worker got a third of the batches, it would finish within this time.
            async with asyncio.timeout(0.3 + exchange_count * _SECONDS_PER_EXCHANGE / 3):
                endpoint = services.peers.get_worker_endpoint(node)
                body = await services.peers.client.request(
                    endpoint, "POST", "/v1/seeds", body=encode(job)
                )
                return decode(body, MaskSeeds)
        return await asyncio.to_thread(job.derive_seeds)

    jobs = [_SeedRequest(run, sites[index::request_count]) for index in range(request_count)]
    return join_seeds(await asyncio.gather(*map(derive_batch, itertools.cycle(nodes), jobs)))


class _PieceQueue:
    """Local threads work from the front and peers from the back; the first result counts.

    The local threads never wait for a peer: they also compute what a peer has not delivered.
    """

    def __init__(self, words: NDArray[np.uint32], seeds: MaskSeeds) -> None:
        self._words, self._seeds = words, seeds
        self._pieces = split_range(len(words), _PIECE_WORDS)
        self._front, self._back = 0, len(self._pieces)
        self._is_taken = [False] * len(self._pieces)
        self._lock = threading.Lock()

    def _take_piece(self, index: int) -> bool:
        with self._lock:
            was_taken, self._is_taken[index] = self._is_taken[index], True
        return not was_taken

    def process_locally(self) -> None:
        while True:
            with self._lock:
                index, self._front = self._front, self._front + 1
            if index >= len(self._pieces):
                return
            if self._take_piece(index):
                start, stop = self._pieces[index]
                add_masks(self._words[start:stop], start, self._seeds.added, self._seeds.subtracted)

    def stop(self) -> None:
        with self._lock:
            self._front = len(self._pieces)

    async def process_remotely(self, services: NodeServices, node: NodeAddress) -> None:
        with contextlib.suppress(SecaggError):
            while self._back - _PIECES_PER_REQUEST > self._front:
                self._back -= _PIECES_PER_REQUEST
                indexes = range(self._back, self._back + _PIECES_PER_REQUEST)
                job = _MaskRequest(
                    self._seeds, self._pieces[indexes[0]][0], self._pieces[indexes[-1]][1]
                )
                body = await services.peers.client.request(
                    services.peers.get_worker_endpoint(node), "POST", "/v1/masks", body=encode(job)
                )
                masks = np.frombuffer(body, dtype=np.uint32)
                for index in filter(self._take_piece, indexes):
                    start, stop = self._pieces[index]
                    self._words[start:stop] += masks[start - job.start : stop - job.start]


async def remove_masks(services: NodeServices, words: NDArray[np.uint32], seeds: MaskSeeds) -> None:
    if seeds.count == 0 or len(words) == 0:
        return
    queue, loop = _PieceQueue(words, seeds), asyncio.get_running_loop()
    # Nodes on this machine have no cores to add.
    nodes = [
        node
        for node in services.peers.list_other_nodes()
        if node.host != services.config.address.host
        and seeds.count * words.nbytes >= _MIN_DISTRIBUTED_MASK_BYTES
    ]
    tasks = [
        asyncio.create_task(queue.process_remotely(services, node))
        for node in nodes * _REQUESTS_PER_NODE
    ]
    thread_count = min(get_core_count(), 1 + len(words) // _PIECE_WORDS)
    try:
        await asyncio.gather(
            *(
                loop.run_in_executor(services.compute_pool, queue.process_locally)
                for _ in range(thread_count)
            )
        )
    finally:
        queue.stop()
        for task in tasks:
            task.cancel()
