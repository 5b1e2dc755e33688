"""Copies the prefixes of slow uploads to a second node, so that a lost node does not delay them.

One request carries the pieces of all uploads, on one persistent connection between two cores. To a
distant node, the uploads are divided among several connections, because loss limits each one.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable
from typing import NoReturn

import numpy as np
from aiohttp import StreamReader

from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.configuration import NodeAddress
from secagg.coordinator.ingest.messages import MIRRORS_PATH, MirrorBatch, MirrorRange
from secagg.coordinator.ingest.state import IngestState, get_stall_seconds
from secagg.coordinator.range_download import RANGE_BYTES
from secagg.coordinator.services import NodeServices
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.wire import decode, encode
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_MAX_BATCH_BYTES = 3 * 2**20
"""From 4 MiB on, the allocator would map new pages for each batch."""


async def read_batch(stream: StreamReader) -> tuple[MirrorBatch, memoryview]:
    """Return the header and the bytes of its ranges."""
    header_size = int.from_bytes(await stream.readexactly(4))
    batch = decode(await stream.readexactly(min(header_size, _MAX_BATCH_BYTES)), MirrorBatch)
    if (size := sum(abs(item.stop - item.start) for item in batch.ranges)) > _MAX_BATCH_BYTES:
        raise ProtocolError(f"mirror batch has size={size}, expected at most {_MAX_BATCH_BYTES}")
    data, offset = np.empty(size, np.uint8).data, 0
    while offset < size:
        if not (chunk := await stream.read(size - offset)):
            raise ProtocolError(f"mirror batch ends after {offset} bytes, expected {size}")
        data[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
    return batch, data


def _split_data(ranges: list[MirrorRange], data: memoryview) -> list[memoryview]:
    offsets = itertools.accumulate((item.stop - item.start for item in ranges), initial=0)
    return [data[start:stop] for start, stop in itertools.pairwise(offsets)]


class Mirroring:
    """Sends and receives the mirrors of one run, which are second copies of unfinished uploads.

    `run` sends the ranges that `IngestState.plan_mirrors` selects, and the peer passes them to
    `receive_batch`. Mirrors are optional: without one, a site repeats its bytes.
    """

    def __init__(
        self, services: NodeServices, state: IngestState, is_congested: Callable[[], bool]
    ) -> None:
        self._services, self._state, self._is_congested = services, state, is_congested
        self._files = services.staging.get_run(state.run)
        self._target: NodeAddress | None = None
        self._failed_targets: set[str] = set()
        self._failed_kinds: set[bool] = set()
        """The values of `is_narrow` whose last update has failed."""
        self._avoided_names: set[str] = set()
        self._expected_end = state.run.attempt.upload_deadline

    async def run(self) -> NoReturn:
        follower, settings = self._services.follower, self._state.run.attempt.settings

        async def wait_for_new_target() -> None:
            await follower.changed.wait_until(lambda: self._select_target() != self._target)

        is_distant_leader = False
        while True:
            next_time = get_monotonic_time() + settings.heartbeat_seconds
            if (target := self._select_target()) != self._target:
                self._target = target
                self._state.forget_mirrors()
                should_pause = is_distant_leader
                is_distant_leader = self._is_target_distant_leader()
                if should_pause and not self._services.peers.tolerates_two_losses:
                    # All followers would repeat their mirrors while the leader's sites recover.
                    await asyncio.sleep(get_stall_seconds(self._state.run))
                    continue
            if target is not None and self._plan_ranges():
                await run_until_first_returns(self._update_mirrors(target), wait_for_new_target())
            await asyncio.sleep(next_time - get_monotonic_time())

    def _is_target_distant_leader(self) -> bool:
        peers, name = self._services.peers, self._target.name if self._target else ""
        return peers.distances.is_distant(name) and name == peers.leader_name

    async def _update_mirrors(self, target: NodeAddress) -> None:
        """A target with little space accepts only the narrow uploads, so they have own batches."""
        await self._update_kind(target, is_narrow=True)
        await self._update_kind(target, is_narrow=False)

    async def _update_kind(self, target: NodeAddress, *, is_narrow: bool) -> None:
        def plan_ranges() -> list[MirrorRange]:
            return [item for item in self._plan_ranges() if self._is_narrow(item) == is_narrow]

        try:
            # One empty request shows whether all streams would fail again.
            if is_narrow in self._failed_kinds:
                probes = [item._replace(stop=item.start) for item in plan_ranges()[:1]]
                await self._send_ranges(target, probes)
                self._failed_kinds.remove(is_narrow)
            queries = [item for item in plan_ranges() if item.start == item.stop]
            await self._send_ranges(target, queries)
            await self._send_ranges(target, plan_ranges())
        except (SecaggError, OSError) as error:
            self._failed_kinds.add(is_narrow)
            level = logging.DEBUG if target.name in self._failed_targets else logging.WARNING
            self._failed_targets.add(target.name)
            logger.log(level, "cannot mirror uploads to %s: %s", target.name, error)

    def _is_narrow(self, item: MirrorRange) -> bool:
        return self._state.run.upload_format.is_narrow(item.slot)

    def _select_target(self) -> NodeAddress | None:
        """A slow node's recovery changes no target, because every prefix would be sent again."""
        peers = self._services.peers
        nodes = peers.list_other_nodes()
        self._avoided_names.update(node.name for node in nodes if peers.has_low_weight(node.name))
        return min(nodes, key=lambda node: node.name in self._avoided_names, default=None)

    def _plan_ranges(self) -> list[MirrorRange]:
        state, follower = self._state, self._services.follower
        if follower.hints.run == state.run.state.digest:
            self._expected_end = follower.hints.expected_upload_end
        return state.plan_mirrors(
            follower.clock.get_time(),
            self._expected_end,
            is_congested=self._is_congested(),
            is_link_full=self._services.health.latencies.is_link_full,
        )

    async def _send_ranges(self, target: NodeAddress, ranges: list[MirrorRange]) -> None:
        count = self._services.peers.distances.get_stream_count(target.name)
        # A distant path may need longer than the timeout for a large batch in the send buffer.
        batch_size = _MAX_BATCH_BYTES if count == 1 else 4 * RANGE_BYTES
        outcomes = await asyncio.gather(
            *(
                self._send_batches(target, ranges[index::count], batch_size)
                for index in range(min(count, len(ranges)))
            ),
            return_exceptions=True,
        )
        if error := next(filter(None, outcomes), None):
            raise error

    async def _send_batches(
        self, target: NodeAddress, ranges: list[MirrorRange], batch_size: int
    ) -> None:
        peers, run = self._services.peers, self._state.run
        while ranges:
            batch, ranges = _split_batch(ranges, batch_size)
            answer = await peers.client.request(
                peers.get_core_endpoint(target),
                "POST",
                MIRRORS_PATH,
                body=await asyncio.to_thread(self._encode_batch, batch),
                timeout_seconds=run.attempt.settings.liveness_timeout_seconds,
            )
            sizes = decode(answer, list[int])
            for item, size in zip(batch, sizes, strict=True):
                self._state.get_upload(item.slot).mirrored_size = size
            incomplete = {
                item.slot for item, size in zip(batch, sizes, strict=True) if size < item.stop
            }
            ranges = [item for item in ranges if item.slot not in incomplete]

    def _encode_batch(self, ranges: list[MirrorRange]) -> memoryview:
        """The files are read straight into the body, whose copies would cost more than TLS."""
        run = self._state.run.state.digest
        data_start = offset = 4 + len(encode(MirrorBatch(run, ranges)))
        body = np.empty(offset + sum(item.stop - item.start for item in ranges), np.uint8).data
        read_ranges = []
        for slot, start, stop in ranges:
            size = len(self._files.read_into(slot, start, body[offset : offset + stop - start]))
            read_ranges.append(MirrorRange(slot, start, start + size))
            offset += size
        header = encode(MirrorBatch(run, read_ranges))  # It shrinks if a file has.
        body[data_start - 4 - len(header) : data_start] = len(header).to_bytes(4) + header
        return body[data_start - 4 - len(header) : offset]

    async def receive_batch(self, ranges: list[MirrorRange], data: memoryview) -> list[int]:
        """Return the size of this node's copy for each range."""
        state = self._state
        if not state.has_mirror_space(len(data), all(map(self._is_narrow, ranges))):
            raise UnavailableError("the staging area has no space for mirrors")
        pieces = {
            item: piece
            for item, piece in zip(ranges, _split_data(ranges, data), strict=True)
            if item.stop < state.get_upload(item.slot).size
        }
        sizes = await asyncio.to_thread(self._write_pieces, pieces)
        for slot, size in sizes.items():
            state.record_file_size(slot, size, self._services.follower.clock.get_time())
        return [sizes.get(item.slot, 0) for item in ranges]

    def _write_pieces(self, pieces: dict[MirrorRange, memoryview]) -> dict[int, int]:
        sizes = {}
        for (slot, start, _), piece in pieces.items():
            if not start:
                self._files.create_file(slot)
            try:
                sizes[slot] = self._files.append_bytes(slot, start, piece)
            except RequestError:  # The sender continues from the returned size.
                sizes[slot] = self._files.create_file(slot)
        return sizes


def _split_batch(
    ranges: list[MirrorRange], free_size: int
) -> tuple[list[MirrorRange], list[MirrorRange]]:
    """Return the first `free_size` bytes of `ranges`, and the rest."""
    for index, item in enumerate(ranges):
        if (split := item.start + free_size) < item.stop:
            return (
                [*ranges[:index], item._replace(stop=split)],
                [item._replace(start=split), *ranges[index + 1 :]],
            )
        free_size -= item.stop - item.start
    return ranges, []
