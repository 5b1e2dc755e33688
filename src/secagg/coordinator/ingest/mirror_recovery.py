"""Workers copy the longest prefix of an upload from another node, when its site has moved."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncGenerator, Callable, Collection, Coroutine
from typing import Any

import numpy as np
from aiohttp import web

from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response, parse_digest, parse_integer, send_pieces
from secagg.coordinator.ingest.messages import MIRRORS_PATH
from secagg.coordinator.ingest.open_run import wait_for_open_run
from secagg.coordinator.ingest.prefix_gap import MAX_PENDING_BYTES
from secagg.coordinator.ingest.staging import StagedRun
from secagg.coordinator.ingest.state import get_stall_seconds
from secagg.coordinator.range_download import iterate_ranges
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import BytesLike, decode
from secagg.storage.blobs import PIECE_BYTES
from secagg.transport.client import iterate_batches
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_FIRST_BATCH_BYTES = 8 * 1024


class MirrorRecovery:
    """Lets a site resume its upload on another node without sending the prefix again.

    `recover_upload` fetches the prefix from a peer, and the routes serve this node's prefixes to
    its peers.
    """

    def __init__(self, services: NodeServices) -> None:
        self._staging, self._peers = services.staging, services.peers
        self._follower = services.follower
        self._client = services.client
        self._background_copies: set[asyncio.Task[None]] = set()

    def list_routes(self) -> list[web.RouteDef]:
        path = MIRRORS_PATH + "/{run}/{slot}"
        return [web.get(path, self.send_prefix), web.get(f"{path}/size", self.send_size)]

    async def _find_file(self, request: web.Request) -> tuple[StagedRun, int, int]:
        run = await wait_for_open_run(self._follower, parse_digest(request, "run"))
        files, slot = self._staging.get_run(run), parse_integer(request, "slot")
        return files, slot, await asyncio.to_thread(files.get_size, slot)

    async def send_size(self, request: web.Request) -> web.Response:
        _, _, size = await self._find_file(request)
        return create_response(size)

    async def send_prefix(self, request: web.Request) -> web.StreamResponse:
        files, slot, size = await self._find_file(request)

        def read_piece(offset: int) -> memoryview:
            if not (piece := files.read_into(slot, offset, np.empty(PIECE_BYTES, np.uint8).data)):
                raise UnavailableError(f"the staged upload of slot={slot} was deleted")
            return piece

        return await send_pieces(request, size, lambda start: asyncio.to_thread(read_piece, start))

    async def start_recovery(
        self,
        recover_upload: Callable[..., Coroutine[Any, Any, None]],
        run: RunView,
        slot: int,
        offset: int,
        site_rate: int,
    ) -> int | None:
        """Return None after the copy, or at once the offset from which a slow site sends meanwhile.

        The copy must have begun by then. If it fails, the site returns to a nonzero `offset`, and
        waits for the next one.
        """
        copy_seconds = run.attempt.settings.liveness_timeout_seconds / 2
        may_overlap = not offset and 0 < site_rate * copy_seconds <= MAX_PENDING_BYTES
        prefix_size: asyncio.Future[int] = asyncio.get_running_loop().create_future()

        def record_progress(copied_size: int, size: int) -> bool:
            is_partial = copied_size < size < run.upload_format.get_upload_size(slot)
            if may_overlap and is_partial and not prefix_size.done():
                prefix_size.set_result(size)
            return prefix_size.done()

        task = asyncio.create_task(recover_upload(on_progress=record_progress))
        futures: list[asyncio.Future[Any]] = [task, prefix_size]
        try:
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        except asyncio.CancelledError:
            task.cancel()
            raise
        if task.done():
            task.result()
            return None
        self._background_copies.add(task)
        task.add_done_callback(self._end_background_copy)
        return prefix_size.result()

    def _end_background_copy(self, task: asyncio.Task[None]) -> None:
        self._background_copies.remove(task)
        if not task.cancelled() and (error := task.exception()):
            logger.warning("cannot copy the prefix of an upload: %s", error)

    async def recover_upload(
        self,
        run: RunView,
        slot: int,
        offset: int,
        sent_size: int,
        site_rate: int,
        slow_names: Collection[str] = (),
        *,
        on_progress: Callable[[int, int], bool] = lambda copied_size, size: False,
    ) -> None:
        """Extend the local file of `offset` bytes, whose site has sent `sent_size` bytes.

        The upload waits for it. So a node is abandoned once its copy lags a stall timeout behind
        what the site could have repeated at `site_rate`, in bytes a second. `on_progress` returns
        whether the site already sends the bytes behind the copy.

        The nodes in `slow_names` supply only what no other has, and may lag by one heartbeat
        interval. If such a copy would outlast the site's request, RequestError(BUSY) is raised.
        """
        files, path = self._staging.get_run(run), f"{MIRRORS_PATH}/{run.state.digest.hex()}/{slot}"
        repeat_seconds = get_transfer_seconds((sent_size - offset, site_rate))
        sizes = await self._collect_sizes(run, path, repeat_seconds)
        stall_seconds, loop = get_stall_seconds(run), asyncio.get_running_loop()
        busy_at = loop.time() + run.attempt.settings.liveness_timeout_seconds
        is_site_sending = False
        for node, size in sorted(
            sizes.items(), key=lambda item: (item[0].name in slow_names, -item[1])
        ):
            is_slow, is_busy = node.name in slow_names, False
            if size <= offset or (is_slow and is_site_sending):
                continue
            lag_seconds, batch_size = stall_seconds, PIECE_BYTES
            if is_slow:
                lag_seconds = run.attempt.settings.heartbeat_seconds
                batch_size = min(math.ceil(lag_seconds * site_rate) or PIECE_BYTES, PIECE_BYTES)
                batches = self._stream_prefix(node, path, offset, batch_size, stall_seconds)
            else:
                batches = self._download_prefix(node, path, offset, size, stall_seconds)
            first_offset, first_deadline = offset, loop.time() + lag_seconds
            with contextlib.suppress(SecaggError, TimeoutError):
                async with contextlib.aclosing(batches):
                    while offset < size and not (is_busy := is_slow and loop.time() > busy_at):
                        due_size = min(offset + batch_size, size) - first_offset
                        deadline = first_deadline + get_transfer_seconds((due_size, site_rate))
                        async with asyncio.timeout_at(deadline):
                            if (batch := await anext(batches, None)) is None:
                                break
                        await asyncio.to_thread(files.append_bytes, slot, offset, batch)
                        offset += len(batch)
                        is_site_sending = not is_slow and on_progress(offset, size)
            if is_busy:
                raise RequestError(ErrorCode.BUSY, "the upload's prefix is being copied; try again")

    async def _stream_prefix(
        self, node: NodeAddress, path: str, offset: int, batch_size: int, stall_seconds: float
    ) -> AsyncGenerator[BytesLike, None]:
        """Use one connection. Many would starve the other traffic of a slow node."""
        endpoint, headers = self._peers.get_worker_endpoint(node), {"Range": f"bytes={offset}-"}
        async with self._client.open_response(
            endpoint, "GET", path, headers=headers, timeout_seconds=stall_seconds
        ) as response:
            async for batch in iterate_batches(response.content, batch_size, stall_seconds):
                yield batch

    async def _download_prefix(
        self, node: NodeAddress, path: str, offset: int, size: int, stall_seconds: float
    ) -> AsyncGenerator[BytesLike, None]:
        if (stream_count := self._peers.distances.get_stream_count(node.name)) == 1:
            batches = self._stream_prefix(node, path, offset, PIECE_BYTES, stall_seconds)
            async with contextlib.aclosing(batches):
                async for batch in batches:
                    yield batch
            return
        client, endpoint = self._client, self._peers.get_worker_endpoint(node)
        # On the open connection, so that the site's start does not wait for new ones.
        first_size = min(_FIRST_BATCH_BYTES, size - offset)
        first_batch = await client.request(
            endpoint,
            "GET",
            path,
            headers={"Range": f"bytes={offset}-{offset + first_size - 1}"},
            timeout_seconds=stall_seconds,
            max_response_bytes=first_size,
        )
        yield first_batch
        ranges = iterate_ranges(
            client,
            endpoint,
            path,
            size=size,
            offset=offset + len(first_batch),
            stream_count=stream_count,
            timeout_seconds=stall_seconds,
        )
        async with contextlib.aclosing(ranges):
            async for pieces in ranges:
                yield b"".join(pieces)

    async def _collect_sizes(
        self, run: RunView, path: str, repeat_seconds: float
    ) -> dict[NodeAddress, int]:
        """While no copy is known, a slow node is awaited for as long as its copy may save."""
        sizes: dict[NodeAddress, int] = {}

        async def get_size(node: NodeAddress) -> None:
            with contextlib.suppress(SecaggError):
                endpoint = self._peers.get_worker_endpoint(node)
                answer = await self._client.request(endpoint, "GET", f"{path}/size")
                sizes[node] = decode(answer, int)

        async def wait_for_size_or_timeout() -> None:
            stop_at = get_monotonic_time() + repeat_seconds
            while True:
                await asyncio.sleep(run.attempt.settings.heartbeat_seconds)
                has_all_sizes = sizes.keys() >= set(self._peers.list_other_nodes())
                if has_all_sizes or any(sizes.values()) or get_monotonic_time() > stop_at:
                    return

        async def query_all_nodes() -> None:
            await asyncio.gather(*map(get_size, self._peers.list_other_nodes()))

        await run_until_first_returns(query_all_nodes(), wait_for_size_or_timeout())
        return sizes
