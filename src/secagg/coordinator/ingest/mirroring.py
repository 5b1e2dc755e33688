"""Copies the prefixes of slow uploads to a second node, so that a lost node does not delay them.

One request carries the pieces of all uploads, on one persistent connection between two cores.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import NoReturn

import numpy as np

from secagg.configuration import NodeAddress
from secagg.coordinator.ingest.messages import MIRRORS_PATH, MirrorBatch, MirrorPiece
from secagg.coordinator.ingest.state import IngestState, MirrorRange
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.wire import decode, encode
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

MAX_BATCH_BYTES = 3 * 2**20
"""Of the pieces' data. From 4 MiB on, the allocator would map new pages for each batch."""


class Mirroring:
    def __init__(
        self, services: NodeServices, state: IngestState, is_congested: Callable[[], bool]
    ) -> None:
        self._services, self._state, self._is_congested = services, state, is_congested
        self._files = services.staging.get_run(state.run)
        self._target: NodeAddress | None = None
        self._expected_end = state.run.attempt.upload_deadline

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._state.run.attempt.settings.heartbeat_seconds)
            try:
                await self._send_ranges(self._plan_ranges(), queries_only=True)
                await self._send_ranges(self._plan_ranges(), queries_only=False)
            except (SecaggError, OSError) as error:
                logger.debug("cannot mirror uploads: %s", error)

    def _select_target(self) -> NodeAddress | None:
        return next(iter(self._services.peers.list_other_nodes()), None)

    def _plan_ranges(self) -> list[MirrorRange]:
        state, follower = self._state, self._services.follower
        if (target := self._select_target()) != self._target:
            self._target = target
            state.forget_mirrors()
        if has_hints := follower.hints.run == state.run.run.digest:
            self._expected_end = follower.hints.expected_upload_end
        return state.plan_mirrors(
            follower.clock.get_time(),
            self._expected_end,
            should_flush=has_hints and follower.hints.should_flush,
            is_congested=self._is_congested(),
        )

    async def _send_ranges(self, ranges: list[MirrorRange], *, queries_only: bool) -> None:
        peers, run = self._services.peers, self._state.run
        ranges = [item for item in ranges if (item.start == item.stop) == queries_only]
        while ranges and self._target is not None and self._target == self._select_target():
            batch, ranges = _split_batch(ranges)
            answer = await peers.client.request(
                peers.get_core_endpoint(self._target),
                "POST",
                MIRRORS_PATH,
                body=await asyncio.to_thread(self._encode_batch, batch),
                timeout_seconds=run.attempt.settings.silence_seconds,
            )
            sizes = decode(answer, list[int])
            for item, size in zip(batch, sizes, strict=True):
                self._state.get_upload(item.slot).mirrored_size = size
            incomplete = {
                item.slot for item, size in zip(batch, sizes, strict=True) if size < item.stop
            }
            ranges = [item for item in ranges if item.slot not in incomplete]

    def _encode_batch(self, ranges: list[MirrorRange]) -> bytes:
        pieces = [
            MirrorPiece(
                slot, start, self._files.read_into(slot, start, np.empty(stop - start, "u1").data)
            )
            for slot, start, stop in ranges
        ]
        return encode(MirrorBatch(self._state.run.run.digest, pieces))

    async def receive_batch(self, pieces: list[MirrorPiece]) -> list[int]:
        """Return the size of this node's copy for each piece."""
        state = self._state
        if not state.has_mirror_space(sum(len(piece.data) for piece in pieces)):
            raise UnavailableError("the staging area has no space for mirrors")
        accepted = [
            piece
            for piece in pieces
            if piece.offset + len(piece.data) < state.get_upload(piece.slot).size
        ]
        sizes = await asyncio.to_thread(self._write_pieces, accepted)
        for slot, size in sizes.items():
            state.record_file_size(slot, size, self._services.follower.clock.get_time())
        return [sizes.get(piece.slot, 0) for piece in pieces]

    def _write_pieces(self, pieces: list[MirrorPiece]) -> dict[int, int]:
        sizes = {}
        for piece in pieces:
            sizes[piece.slot] = self._files.create_file(piece.slot)
            with contextlib.suppress(RequestError):  # The sender continues from the returned size.
                sizes[piece.slot] = self._files.append_bytes(piece.slot, piece.offset, piece.data)
        return sizes


def _split_batch(ranges: list[MirrorRange]) -> tuple[list[MirrorRange], list[MirrorRange]]:
    """Return the first `MAX_BATCH_BYTES` of `ranges`, and the rest."""
    free_size = MAX_BATCH_BYTES
    for index, item in enumerate(ranges):
        if (split := item.start + free_size) < item.stop:
            return (
                [*ranges[:index], item._replace(stop=split)],
                [item._replace(start=split), *ranges[index + 1 :]],
            )
        free_size -= item.stop - item.start
    return ranges, []
