"""Resumable uploads from sites. Only a complete upload with a verified digest reaches the sum."""

import asyncio
import contextlib
import functools
import os
from collections.abc import Callable

from aiohttp import web

from secagg.coordinator.http import (
    create_response,
    get_content_length,
    parse_digest,
    parse_integer,
    read_body,
)
from secagg.coordinator.request_body import iterate_body
from secagg.coordinator.services import NodeServices
from secagg.coordinator.staging import StagedUpload
from secagg.coordinator.worker.admission import Admission
from secagg.coordinator.worker.mirroring import Mirroring
from secagg.coordinator.worker.open_run import find_open_run, wait_for_open_run
from secagg.coordinator.worker.transfer_queue import TransferQueue, is_slow_transfer
from secagg.coordinator.worker.upload_writer import UploadWriter
from secagg.errors import UnavailableError
from secagg.protocol.messages import MAX_PROBE_BYTES, UploadProgress
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.encoding import UPLOAD_DIGEST_BYTES
from secagg.protocol.wire import BytesLike
from secagg.storage.blobs import map_file
from secagg.transport.errors import ErrorCode, RequestError


class UploadHandlers:
    def __init__(self, services: NodeServices, admission: Admission, mirroring: Mirroring) -> None:
        self._services, self._admission, self._mirroring = services, admission, mirroring
        self._queue = TransferQueue(window_fraction=0.5)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/uploads/{run}", self.begin_upload),
            web.put("/v1/uploads/{run}", self.receive_upload),
            web.post("/v1/probe", self.receive_probe),
        ]

    async def receive_probe(self, request: web.Request) -> web.Response:
        await read_body(request, MAX_PROBE_BYTES)
        return web.Response()

    async def _authorize(self, request: web.Request) -> tuple[RunView, int]:
        index = self._admission.get_site_index(request)
        run = await wait_for_open_run(self._services.follower, parse_digest(request, "run"))
        position = run.context.position_by_index.get(index)
        if position is None or not run.participants[position]:
            raise RequestError(ErrorCode.FORBIDDEN, "this site is not a participant of the run")
        if run.committed[position]:
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "this site's upload is already committed")
        return run, position

    async def begin_upload(self, request: web.Request) -> web.Response:
        """Reserve disk space, and tell the site at which offset to continue."""
        run, position = await self._authorize(request)
        size = run.upload_format.get_upload_size(position)
        upload = self._services.staging.get_upload(run, position)
        sent_size = parse_integer(request, "sent", default=0)
        if upload.get_size() is None:
            rate = parse_integer(request, "rate", default=0)
            is_slow = is_slow_transfer(size, rate, run.attempt.settings)
            await self._reserve_space(run, size, is_urgent=is_slow or sent_size > 0)
            os.close(upload.open_partial())
        if sent_size > (upload.get_size() or 0):
            await self._mirroring.recover_upload(run, position)
        return create_response(
            UploadProgress(upload.get_size() or 0, upload.complete_path.exists())
        )

    async def _reserve_space(self, run: RunView, size: int, *, is_urgent: bool) -> None:
        staging = self._services.staging
        if size >= MIN_QUEUED_BYTES and not is_urgent:
            age_seconds = self._services.follower.clock.get_time() - run.attempt.opened_at
            has_backlog = functools.partial(staging.has_backlog, run)
            await self._queue.wait_for_turn(run.attempt.settings, age_seconds, has_backlog)
        if staging.has_free_space(run, size, is_urgent=is_urgent):
            return
        if staging.list_uploads(run):
            raise RequestError(ErrorCode.BUSY, "the staging area is full; try again shortly")
        raise UnavailableError(f"the disk has no room for an upload of {size} bytes")

    async def receive_upload(self, request: web.Request) -> web.Response:
        """The body is everything from `offset` to the end."""
        run, position = await self._authorize(request)
        upload_format = run.upload_format
        upload = self._services.staging.get_upload(run, position)
        size, offset = upload_format.get_upload_size(position), parse_integer(request, "offset")
        staged_size = upload.get_size()
        if offset + get_content_length(request, size) != size:
            raise RequestError(ErrorCode.BAD_REQUEST, f"offset plus Content-Length must be {size}")
        if staged_size is None or offset > staged_size or upload.complete_path.exists():
            raise RequestError(ErrorCode.WRONG_OFFSET, f"offset={offset}, staged={staged_size}")

        hasher = upload_format.create_hasher(position)
        digest = bytearray()
        hashed_size = 0

        def hash_chunk(chunk: BytesLike) -> None:
            nonlocal hashed_size
            split = max(0, size - UPLOAD_DIGEST_BYTES - hashed_size)
            hasher.update(memoryview(chunk)[:split])
            digest.extend(chunk[split:])
            hashed_size += len(chunk)

        def record_chunk(chunk: BytesLike) -> None:
            hash_chunk(chunk)
            transfer.add_bytes(len(chunk))

        if offset:
            await asyncio.to_thread(_hash_prefix, upload, offset, hash_chunk)
        is_open = functools.partial(find_open_run, self._services.follower, run.run.digest)
        with (
            self._queue.track_transfer() as transfer,
            self._mirroring.watch_upload(run, position),
            UploadWriter(upload, offset) as writer,
        ):
            chunks = iterate_body(request, offset)
            await writer.write_stream(chunks, run.attempt.settings, is_open, record_chunk)
            if hasher.digest() != digest:
                writer.discard()
                raise RequestError(ErrorCode.BAD_REQUEST, "the upload does not match its digest")
            writer.mark_complete()
        await self._wake_accumulator()
        return web.Response()

    async def _wake_accumulator(self) -> None:
        peers = self._services.peers
        # The accumulator also polls, so a lost wake-up costs only time.
        with contextlib.suppress(UnavailableError):
            endpoint = peers.get_core_endpoint(peers.config.address)
            await peers.client.request(endpoint, "POST", "/v1/staged", timeout_seconds=1.0)


def _hash_prefix(upload: StagedUpload, size: int, hash_chunk: Callable[[memoryview], None]) -> None:
    try:
        hash_chunk(map_file(upload.partial_path)[:size])
    except FileNotFoundError:
        raise RequestError(ErrorCode.WRONG_OFFSET, "the staged upload no longer exists") from None
