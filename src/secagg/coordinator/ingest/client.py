"""A worker's link to the core of its node, which decides when each large transfer may start."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from typing import NoReturn, cast

import aiohttp
from aiohttp import web

from secagg.concurrency import Notifier, get_aligned_delay, run_until_first_returns
from secagg.coordinator.ingest import messages
from secagg.coordinator.ingest.bandwidth import SAMPLE_SECONDS
from secagg.coordinator.ingest.messages import Reply, Reservation, UploadId
from secagg.coordinator.services import NodeServices
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.settings import Settings
from secagg.protocol.wire import decode, encode
from secagg.transport.client import MAX_RESPONSE_BYTES, translate_network_errors
from secagg.transport.errors import ErrorCode, RedirectError, RequestError
from secagg.transport.tls_server import TlsTransport

logger = logging.getLogger(__name__)

_WRITE_SECONDS = 0.05
"""A report follows the chunks of the slow uploads by this time, so that it includes them."""


def get_chunk_seconds(settings: Settings) -> float:
    """Return the interval at which a worker reads its slow uploads, and reports its transfers."""
    return settings.heartbeat_seconds / 2


def get_report_seconds(settings: Settings) -> float:
    return max(SAMPLE_SECONDS, get_chunk_seconds(settings))


@dataclass(eq=False)
class Transfer:
    key: UploadId | int
    first_offset: int
    offset: int
    reported_offset: int
    request: web.Request | None = None
    """The site's request, if a redirect may end it."""

    def _count_delivered_bytes(self) -> int:
        request = self.request
        if isinstance(self.key, UploadId) or request is None or request.transport is None:
            return self.offset - self.first_offset
        undelivered_size = cast(TlsTransport, request.transport).count_undelivered_bytes()
        return max(0, request.writer.output_size - undelivered_size)

    def stop(self) -> None:
        if self.request is not None and self.request.transport is not None:
            cast(TlsTransport, self.request.transport).reset()

    def add_bytes(self, byte_count: int) -> None:
        self.offset += byte_count

    def create_report(self, *, has_ended: bool) -> messages.TransferProgress:
        byte_count, self.reported_offset = self.offset - self.reported_offset, self.offset
        return messages.TransferProgress(
            self.key, self.offset, byte_count, has_ended, self._count_delivered_bytes()
        )


class IngestClient:
    """Lets a worker ask its node's core for permission to start an upload or a download.

    `run` maintains the link to the core's `IngestOwner`. A worker reserves a transfer first, and
    then reports its progress through `track_transfer`.
    """

    def __init__(self, services: NodeServices) -> None:
        self._peers, self._links = services.peers, services.links
        self._numbers = itertools.count()
        self._calls: dict[int, tuple[messages.Call, asyncio.Future[Reply]]] = {}
        self._transfers: dict[Transfer, None] = {}
        self._outbox: asyncio.Queue[messages.WorkerMessage] | None = None
        """None without a link."""
        self._transfer_started = Notifier()

    async def reserve_upload(
        self,
        upload: UploadId,
        rate: int,
        *,
        is_resumed: bool,
        avoided_names: frozenset[str] | None = None,
    ) -> Reservation:
        call = messages.ReserveUpload(next(self._numbers), upload, rate, is_resumed, avoided_names)
        if (reservation := (await self._call_core(call)).reservation) is None:
            raise ProtocolError(f"the core's reply for slot={upload.slot} has no reservation")
        return reservation

    async def complete_upload(self, upload: UploadId) -> None:
        """A core that misses this finds the file when it starts, or when the site polls."""
        with contextlib.suppress(UnavailableError):
            await self._call_core(messages.CompleteUpload(next(self._numbers), upload))

    @contextlib.asynccontextmanager
    async def reserve_download(
        self,
        size: int,
        rate: int,
        *,
        is_background: bool = False,
        model: messages.ModelDownload | None = None,
        job: str = DEFAULT_JOB,
        request: web.Request | None = None,
    ) -> AsyncIterator[Transfer]:
        """Versions are served without a core too."""
        number = next(self._numbers)
        if self._outbox is not None:
            with contextlib.suppress(UnavailableError):
                call = messages.ReserveDownload(number, size, rate, is_background, model, job)
                await self._call_core(call)
        with self.track_transfer(number, 0, request) as transfer:
            yield transfer

    @contextlib.contextmanager
    def track_transfer(
        self, key: UploadId | int, offset: int, request: web.Request | None = None
    ) -> Iterator[Transfer]:
        self._transfers[transfer := Transfer(key, offset, offset, offset, request)] = None
        self._transfer_started.notify()
        try:
            yield transfer
        finally:
            del self._transfers[transfer]
            self._send_progress([transfer.create_report(has_ended=True)])

    def _send_progress(self, transfers: list[messages.TransferProgress]) -> None:
        cpu_load = self._links.health.report.cpu_load
        self._send_message(messages.ProgressReport(transfers, cpu_load))

    def _send_message(self, message: messages.WorkerMessage) -> None:
        if self._outbox is not None:
            self._outbox.put_nowait(message)

    async def _call_core(self, call: messages.Call) -> Reply:
        """The core answers within the liveness timeout. A restarted one receives the call again."""
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._calls[call.number] = (call, future)
        self._send_message(call)
        try:
            async with asyncio.timeout(2 * self._links.longest_liveness_seconds):
                reply = await future
        except TimeoutError:
            raise UnavailableError("the core of this node does not answer") from None
        finally:
            del self._calls[call.number]
            if future.cancelled():
                self._send_message(messages.CancelCall(call.number))
        if reply.redirect_target is not None:
            raise RedirectError(reply.redirect_target)
        if reply.error is None:
            return reply
        code, message = reply.error
        raise (
            UnavailableError(message)
            if code is ErrorCode.UNAVAILABLE
            else RequestError(code, message)
        )

    async def run(self) -> NoReturn:
        endpoint = self._peers.get_core_endpoint(self._peers.config.address)
        while True:
            try:
                websocket = await self._peers.client.connect_websocket(
                    endpoint,
                    messages.INGEST_PATH,
                    timeout_seconds=None,
                    max_message_bytes=MAX_RESPONSE_BYTES,
                )
                with translate_network_errors(endpoint):
                    await self._use_link(websocket)
            except UnavailableError as error:
                logger.debug("the link to the core failed: %s", error)
            await asyncio.sleep(SAMPLE_SECONDS / 2)

    async def _use_link(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        outbox = self._outbox = asyncio.Queue()
        for call, _ in self._calls.values():
            outbox.put_nowait(call)

        async def send_messages() -> None:
            while True:
                await websocket.send_bytes(encode(await outbox.get()))

        async def receive_replies() -> None:
            while (frame := await websocket.receive()).type is aiohttp.WSMsgType.BINARY:
                message = decode(frame.data, messages.CoreMessage)
                if isinstance(message, messages.StopTransfer):
                    for transfer in self._transfers:
                        if transfer.key == message.transfer:
                            transfer.stop()
                elif (entry := self._calls.get(message.number)) and not entry[1].done():
                    entry[1].set_result(message)

        async def report_progress() -> None:
            while True:
                await self._transfer_started.wait_until(lambda: self._transfers)
                interval_seconds = get_report_seconds(self._links.settings)
                await asyncio.sleep(get_aligned_delay(interval_seconds) + _WRITE_SECONDS)
                if reports := [item.create_report(has_ended=False) for item in self._transfers]:
                    self._send_progress(reports)

        try:
            await run_until_first_returns(send_messages(), receive_replies(), report_progress())
        finally:
            self._outbox = None
            await websocket.close()
