"""A worker's end of the task sessions. It passes frames on without decoding them."""

import asyncio
import contextlib
import itertools
import logging
from dataclasses import dataclass, field

import aiohttp
from aiohttp import WSMsgType, web

from secagg.concurrency import run_until_first_returns
from secagg.coordinator.link_messages import MAX_LINK_MESSAGE_BYTES
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.tasks.frames import RelayFrame, get_task_link_path
from secagg.coordinator.tasks.routing import find_open_task, parse_task_id
from secagg.coordinator.worker.admission import Admission
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.messages import MAX_SITE_MESSAGE_BYTES
from secagg.protocol.wire import decode, encode

logger = logging.getLogger(__name__)

_CONNECT_TIMEOUT_SECONDS = 5.0
_SPARE_MESSAGE_COUNT = 2
"""A site sends at most this many more messages than it gets, which bounds the leader's queue."""


@dataclass(eq=False)
class _Session:
    outbox: asyncio.Queue[bytes | None] = field(default_factory=asyncio.Queue)
    """A slow site must not delay the link. The leader sends little ahead of an answer."""
    credit: int = _SPARE_MESSAGE_COUNT


class _LeaderLink:
    def __init__(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        self.websocket = websocket
        self.sessions: dict[int, _Session] = {}

    async def send_frame(self, frame: RelayFrame) -> None:
        with contextlib.suppress(ConnectionError):  # The reader then ends every session.
            await self.websocket.send_bytes(encode(frame))

    async def receive_frames(self) -> None:
        while (message := await self.websocket.receive()).type is WSMsgType.BINARY:
            frame = decode(message.data, RelayFrame)
            if session := self.sessions.get(frame.session_id):
                session.credit += 1
                session.outbox.put_nowait(frame.data)


class TaskRelay:
    """A session lasts only as long as its link. The site then opens another."""

    def __init__(self, services: ProcessServices, admission: Admission) -> None:
        self._services = services
        self._admission = admission
        self._session_ids = itertools.count()
        self._links: dict[bytes, tuple[asyncio.Task[None], asyncio.Future[_LeaderLink | None]]] = {}
        """By task ID: what runs the link, and the link once it is open, or None if that failed."""

    async def handle_session(self, request: web.Request) -> web.StreamResponse:
        index = self._admission.get_site_index(request)
        with self._admission.reserve_task_session():
            return await self._relay_session(request, index)

    async def _relay_session(self, request: web.Request, index: int) -> web.StreamResponse:
        task_id = parse_task_id(request)
        if find_open_task(self._services.links.federation, task_id) is None:
            raise UnavailableError("this node knows no such open task")
        if task_id not in self._links:
            opening = asyncio.get_running_loop().create_future()
            self._links[task_id] = (asyncio.create_task(self._run_link(task_id, opening)), opening)
        runner, opening = self._links[task_id]
        if (link := await asyncio.shield(opening)) is None:
            raise UnavailableError("this node does not reach the task's leader")
        websocket = web.WebSocketResponse(
            max_msg_size=MAX_SITE_MESSAGE_BYTES, compress=False, timeout=0.1
        )
        await websocket.prepare(request)
        session_id, session = next(self._session_ids), _Session()

        async def forward_answers() -> None:
            await link.send_frame(RelayFrame(session_id, index, b""))
            while (message := await websocket.receive()).type is WSMsgType.BINARY:
                if session.credit <= 0 or not message.data:
                    return
                session.credit -= 1
                await link.send_frame(RelayFrame(session_id, index, message.data))

        async def forward_requests() -> None:
            with contextlib.suppress(ConnectionError):
                while (data := await session.outbox.get()) is not None:
                    await websocket.send_bytes(data)

        async def wait_for_link_end() -> None:
            await asyncio.wait([runner])

        link.sessions[session_id] = session
        try:
            await run_until_first_returns(
                forward_answers(), forward_requests(), wait_for_link_end()
            )
        finally:
            del link.sessions[session_id]
        return websocket

    async def _run_link(self, task_id: bytes, opening: asyncio.Future[_LeaderLink | None]) -> None:
        links, epoch = self._services.links, self._services.links.epoch

        async def wait_for_end() -> None:
            """The connection to a leader that has lost its power stays open."""
            await links.changed.wait_until(
                lambda: (
                    links.epoch != epoch
                    or not links.has_leader
                    or find_open_task(links.federation, task_id) is None
                )
            )

        async def use_link() -> None:
            websocket = await self._services.peers.client.connect_websocket(
                links.get_leader_endpoint(),
                get_task_link_path(task_id.hex()),
                timeout_seconds=_CONNECT_TIMEOUT_SECONDS,
                max_message_bytes=MAX_LINK_MESSAGE_BYTES,
            )
            try:
                opening.set_result(link := _LeaderLink(websocket))
                await link.receive_frames()
            finally:
                await websocket.close()

        try:
            await run_until_first_returns(use_link(), wait_for_end())
        except (SecaggError, OSError, aiohttp.ClientError) as error:
            logger.debug("the link of a task failed: %s", error)
        finally:
            del self._links[task_id]
            if not opening.done():
                opening.set_result(None)
