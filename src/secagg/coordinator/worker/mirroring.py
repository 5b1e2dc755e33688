"""Copies of slow uploads on a second node, so that a lost node does not cut off their sites."""

import asyncio
import contextlib
import functools
import logging
import math
import os
from collections.abc import Iterator

from aiohttp import web

from secagg.concurrency import get_monotonic_time, run_until_first_returns, wait_for_event
from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response, get_content_length, parse_digest, parse_integer
from secagg.coordinator.request_body import iterate_body
from secagg.coordinator.services import NodeServices
from secagg.coordinator.staging import StagedUpload
from secagg.coordinator.worker.open_run import find_open_run, wait_for_open_run
from secagg.coordinator.worker.upload_writer import UploadWriter
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import decode

logger = logging.getLogger(__name__)

_PIECE_BYTES = 4 * 2**20
_MIRRORED_FRACTION = 0.1
"""An upload that takes more than this fraction of the time that is left is mirrored."""
_RECOVERY_WAIT_FRACTION = 0.2
"""Of the time since the upload phase began."""
_MIN_READ_TIMEOUT_SECONDS = 10.0
"""A read that times out makes the site repeat the rest, whereas a write is simply tried again."""


class Mirroring:
    def __init__(self, services: NodeServices) -> None:
        self._services, self._peers, self._follower = services, services.peers, services.follower
        self._tasks: dict[tuple[bytes, int], asyncio.Task[None]] = {}

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.put("/v1/mirrors/{run}/{position}", self.receive_piece),
            web.get("/v1/mirrors/{run}/{position}", self.send_piece),
            web.get("/v1/mirrors/{run}/{position}/size", self.send_size),
        ]

    async def _parse_upload(self, request: web.Request) -> tuple[RunView, int, StagedUpload]:
        run = await wait_for_open_run(self._follower, parse_digest(request, "run"))
        position = parse_integer(request, "position", maximum=run.context.size - 1)
        return run, position, self._services.staging.get_upload(run, position)

    async def receive_piece(self, request: web.Request) -> web.Response:
        """Answers with the staged size, from which the sender continues."""
        run, position, upload = await self._parse_upload(request)
        offset = parse_integer(request, "offset")
        get_content_length(request, run.upload_format.get_upload_size(position) - offset)
        is_needed = not (run.committed[position] or upload.complete_path.exists())
        if is_needed and offset <= (upload.get_size() or 0):
            with UploadWriter(upload, offset) as writer:
                is_open = functools.partial(find_open_run, self._follower, run.run.digest)
                await writer.write_stream(
                    iterate_body(request, offset), run.attempt.settings, is_open
                )
        return create_response(upload.get_size() or 0)

    async def send_piece(self, request: web.Request) -> web.Response:
        _, _, upload = await self._parse_upload(request)
        return web.Response(body=upload.read_range(parse_integer(request, "offset"), _PIECE_BYTES))

    async def send_size(self, request: web.Request) -> web.Response:
        _, _, upload = await self._parse_upload(request)
        return create_response(upload.get_size() or 0)

    @contextlib.contextmanager
    def watch_upload(self, run: RunView, position: int) -> Iterator[None]:
        """Mirror the upload if it proves slow. The copy goes on after the site's last byte."""
        key = (run.run.digest, position)
        if (previous := self._tasks.get(key)) is not None:
            previous.cancel()
        has_ended = asyncio.Event()
        task = self._tasks[key] = asyncio.create_task(self._mirror(run, position, has_ended))
        task.add_done_callback(lambda _: self._tasks.get(key) is task and self._tasks.pop(key))
        try:
            yield
        finally:
            has_ended.set()

    async def _mirror(self, run: RunView, position: int, has_ended: asyncio.Event) -> None:
        upload = self._services.staging.get_upload(run, position)
        size, settings = run.upload_format.get_upload_size(position), run.attempt.settings
        started_at, initial_size = get_monotonic_time(), upload.get_size() or 0
        is_slow, is_last_pass, mirrored_size = False, False, 0
        while not is_last_pass:
            await wait_for_event(has_ended, settings.heartbeat_seconds)
            is_last_pass, staged_size = has_ended.is_set(), upload.get_size() or 0
            elapsed_seconds = get_monotonic_time() - started_at
            repeat_seconds = elapsed_seconds * size / ((staged_size - initial_size) or math.inf)
            seconds_left = run.attempt.upload_deadline - self._follower.clock.get_time()
            is_slow |= elapsed_seconds >= settings.heartbeat_seconds and (
                repeat_seconds > _MIRRORED_FRACTION * seconds_left
            )
            # After a change of target, the first answer says where the new one's copy ends.
            while (
                is_slow
                and mirrored_size < staged_size
                and (nodes := self._peers.list_other_nodes())
            ):
                try:
                    piece = upload.read_range(mirrored_size, _PIECE_BYTES)
                    answer = await self._request(
                        nodes[0], run, position, "PUT", "", mirrored_size, piece
                    )
                except SecaggError as error:
                    logger.debug("cannot mirror an upload: %s", error)
                    break
                previous_size, mirrored_size = mirrored_size, decode(answer, int)
                if mirrored_size == previous_size:
                    break

    async def recover_upload(self, run: RunView, position: int) -> None:
        """Copy the longest prefix that another node holds, so that the site need not repeat it."""
        upload = self._services.staging.get_upload(run, position)

        sizes = await self._collect_sizes(run, position, has_prefix=bool(upload.get_size()))
        for node, size in sorted(sizes.items(), key=lambda item: -item[1]):
            with contextlib.suppress(SecaggError):
                while (offset := upload.get_size() or 0) < size:
                    piece = await self._request(node, run, position, "GET", "", offset)
                    if not piece:
                        break
                    with open(upload.open_partial(), "r+b") as file:
                        if file.seek(0, os.SEEK_END) >= offset:
                            file.seek(offset)
                            file.write(piece)

    async def _collect_sizes(
        self, run: RunView, position: int, *, has_prefix: bool
    ) -> dict[NodeAddress, int]:
        """While no copy is known, a slow node is awaited in proportion to what it may save."""
        sizes: dict[NodeAddress, int] = {}

        async def get_size(node: NodeAddress) -> None:
            with contextlib.suppress(SecaggError):
                sizes[node] = decode(await self._request(node, run, position, "GET", "/size"), int)

        async def wait_for_size_or_timeout() -> None:
            upload_seconds = self._follower.clock.get_time() - run.run.phase_started_at
            stop_at = get_monotonic_time() + _RECOVERY_WAIT_FRACTION * upload_seconds
            while True:
                await asyncio.sleep(run.attempt.settings.heartbeat_seconds)
                if has_prefix or any(sizes.values()) or get_monotonic_time() > stop_at:
                    return

        async def query_all_nodes() -> None:
            await asyncio.gather(*map(get_size, self._peers.list_other_nodes()))

        await run_until_first_returns(query_all_nodes(), wait_for_size_or_timeout())
        return sizes

    async def _request(
        self,
        node: NodeAddress,
        run: RunView,
        position: int,
        method: str,
        suffix: str,
        offset: int = 0,
        body: bytes | None = None,
    ) -> bytes:
        timeout_seconds = run.attempt.settings.silence_seconds
        if method == "GET":
            timeout_seconds = max(timeout_seconds, _MIN_READ_TIMEOUT_SECONDS)
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._peers.client.request(
                    self._peers.get_worker_endpoint(node),
                    method,
                    f"/v1/mirrors/{run.run.digest.hex()}/{position}{suffix}",
                    params={"offset": offset},
                    body=body,
                )
        except TimeoutError:
            raise UnavailableError(f"{node.name} did not answer in {timeout_seconds} s") from None
