"""Resumable uploads from sites. A worker writes the bytes; the core admits and verifies them."""

import asyncio
import contextlib
import functools

from aiohttp import web

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.http import (
    create_response,
    get_content_length,
    parse_avoided_names,
    parse_digest,
    parse_integer,
    read_body,
)
from secagg.coordinator.ingest.client import IngestClient, Transfer, get_chunk_seconds
from secagg.coordinator.ingest.messages import UploadId
from secagg.coordinator.ingest.mirror_recovery import MirrorRecovery
from secagg.coordinator.ingest.open_run import find_open_run, wait_for_open_run
from secagg.coordinator.ingest.prefix_gap import open_gap_appender
from secagg.coordinator.ingest.staging import Appender
from secagg.coordinator.ingest.state import get_stall_seconds
from secagg.coordinator.request_body import URGENT_READ_COUNT, iterate_body
from secagg.coordinator.services import NodeServices
from secagg.coordinator.worker.admission import Admission
from secagg.protocol.messages import MAX_PROBE_BYTES, UploadProgress
from secagg.protocol.rounds.view import RunView
from secagg.storage.blobs import PIECE_BYTES
from secagg.transport.errors import ErrorCode, RequestError


class UploadHandlers:
    """The HTTP handlers with which a worker receives masked uploads and uplink probes.

    A site calls `begin_upload` to learn its offset, and then sends the rest to `receive_upload`. A
    successful response does not mean that the upload is committed.
    """

    def __init__(
        self,
        services: NodeServices,
        admission: Admission,
        ingest: IngestClient,
        recovery: MirrorRecovery,
    ) -> None:
        self._follower, self._staging = services.follower, services.staging
        self._admission, self._ingest, self._recovery = admission, ingest, recovery

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/uploads/{run}", self.begin_upload),
            web.put("/v1/uploads/{run}", self.receive_upload),
            web.put("/v1/uploads/{run}/ending", self.receive_ending),
            web.post("/v1/probe", self.receive_probe),
        ]

    async def receive_probe(self, request: web.Request) -> web.Response:
        await read_body(request, MAX_PROBE_BYTES)
        return web.Response()

    async def _authorize(self, request: web.Request) -> tuple[RunView, UploadId]:
        index = self._admission.get_site_index(request)
        run = await wait_for_open_run(self._follower, parse_digest(request, "run"))
        position = run.context.position_by_index.get(index)
        if position is None or not run.uploaders[position]:
            raise RequestError(ErrorCode.FORBIDDEN, "this site is not in the run's bound set")
        upload = UploadId(run.state.digest, position)
        self._validate_open_slot(upload)
        return run, upload

    def _validate_open_slot(self, upload: UploadId) -> None:
        run = find_open_run(self._follower, upload.run)
        if run is None or not run.open_slots[upload.slot]:
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "this upload is committed or too late")

    async def begin_upload(self, request: web.Request) -> web.Response:
        """Wait for the core's admission, and tell the site at which offset to continue."""
        run, upload = await self._authorize(request)
        sent_size = parse_integer(request, "sent", default=0)
        rate = parse_integer(request, "rate", default=0)
        avoided_names = parse_avoided_names(request)
        reservation = await self._ingest.reserve_upload(
            upload, rate, is_resumed=sent_size > 0, avoided_names=avoided_names
        )
        if sent_size > reservation.offset and reservation.may_use_mirror:
            recover_upload = functools.partial(
                self._recovery.recover_upload,
                run,
                upload.slot,
                reservation.offset,
                sent_size,
                rate,
                avoided_names or (),
            )
            if offset := await self._recovery.start_recovery(
                recover_upload, run, upload.slot, reservation.offset, rate
            ):
                return create_response(UploadProgress(offset, is_complete=False))
            reservation = await self._ingest.reserve_upload(upload, rate, is_resumed=True)
        return create_response(UploadProgress(reservation.offset, reservation.is_complete))

    async def receive_upload(self, request: web.Request) -> web.Response:
        """The body is everything from `offset` to the end."""
        run, upload = await self._authorize(request)
        size = run.upload_format.get_upload_size(upload.slot)
        offset = parse_integer(request, "offset")
        if offset + get_content_length(request, size) != size:
            raise RequestError(ErrorCode.BAD_REQUEST, f"offset plus Content-Length must be {size}")
        files, seconds = self._staging.get_run(run), run.attempt.settings.liveness_timeout_seconds
        async with open_gap_appender(files, upload.slot, offset, seconds) as append_bytes:
            with self._ingest.track_transfer(upload, offset, request) as transfer:
                await self._write_body(request, run, upload, transfer, append_bytes)
        await self._ingest.complete_upload(upload)
        return web.Response()

    async def receive_ending(self, request: web.Request) -> web.Response:
        """The body follows the vector, whose slices from `offset` on are omitted, and so zeros.

        The last bytes before `offset` may still be arriving on the site's other connection, which
        another worker may serve.
        """
        run, upload = await self._authorize(request)
        offset, files = parse_integer(request, "offset"), self._staging.get_run(run)
        *slice_offsets, vector_size = run.upload_format.list_slice_offsets(upload.slot)
        ending_size = run.upload_format.get_upload_size(upload.slot) - vector_size
        ending = await read_body(request, ending_size)
        if offset not in slice_offsets or len(ending) != ending_size:
            raise RequestError(
                ErrorCode.BAD_REQUEST,
                f"offset={offset} must be that of a slice, and Content-Length={len(ending)} "
                f"must be {ending_size}",
            )
        timeout_at = get_monotonic_time() + get_stall_seconds(run)
        while await asyncio.to_thread(files.get_size, upload.slot) < offset:
            if get_monotonic_time() > timeout_at:
                raise RequestError(
                    ErrorCode.WRONG_OFFSET, f"the upload ends before offset={offset}"
                )
            await asyncio.sleep(get_chunk_seconds(run.attempt.settings) / URGENT_READ_COUNT)
            self._validate_open_slot(upload)
        async with files.open_appender(upload.slot, offset) as append_bytes:
            for start in range(offset, vector_size, PIECE_BYTES):
                await append_bytes(start, bytes(min(PIECE_BYTES, vector_size - start)))
            await append_bytes(vector_size, ending)
        await self._ingest.complete_upload(upload)
        return web.Response()

    async def _write_body(
        self,
        request: web.Request,
        run: RunView,
        upload: UploadId,
        transfer: Transfer,
        append_bytes: Appender,
    ) -> None:
        loop, stall_seconds = asyncio.get_running_loop(), get_stall_seconds(run)

        def may_stop_early() -> bool:
            """The body then stalls before its end, and the round waits for its last bytes."""
            current = find_open_run(self._follower, upload.run)
            return current is not None and current.get_slice_limit(upload.slot) is not None

        chunks = iterate_body(request, get_chunk_seconds(run.attempt.settings), may_stop_early)
        async with asyncio.timeout(stall_seconds) as timeout, contextlib.aclosing(chunks):
            async for chunk in chunks:
                timeout.reschedule(loop.time() + stall_seconds)
                self._validate_open_slot(upload)
                await append_bytes(transfer.offset, chunk)
                transfer.add_bytes(len(chunk))
