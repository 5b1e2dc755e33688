"""A site's control connection, and its choice of node. Transfers use the same node."""

import asyncio
import contextlib
import logging
import random
import socket
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn, TypeVar

import aiohttp

from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    run_until_first_returns,
    sleep_excluding_stalls,
)
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.messages import (
    Endpoint,
    Endpoints,
    NodeMessage,
    Report,
    Request,
    SiteMessage,
    Status,
)
from secagg.protocol.settings import Settings
from secagg.protocol.wire import compute_digest, decode_message, encode
from secagg.site.guard import Guard
from secagg.site.observer import SiteObserver
from secagg.transport.client import CHUNK_BYTES, NodeClient, SocketFactory, translate_network_errors
from secagg.transport.errors import ErrorCode, RequestError
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_NODE_MESSAGE_BYTES = 16 * 2**20
_RETRANSMISSION_SECONDS = 2.0
"""Three lost copies of one segment delay a reply by less than this."""
_FIRST_HEDGE_SECONDS = 0.5
_RESTART_TIMEOUT_FACTOR = 3
_MAX_REQUEST_FAILURES = 3
_MAX_QUEUED_REQUESTS = 64
_UNACKNOWLEDGED_DATA_MILLISECONDS = 45_000
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
"""A Python built against old kernel headers, such as conda-forge's, lacks Linux's constant."""


def create_socket(address_info: Any, socket_factory: SocketFactory | None) -> socket.socket:
    """Keep the send queue short, so that progress is real, and notice a dead path."""
    sock = socket_factory(address_info) if socket_factory else socket.socket(*address_info[:3])
    sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * CHUNK_BYTES)
    if hasattr(socket, "TCP_USER_TIMEOUT"):  # Linux only.
        sock.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_DATA_MILLISECONDS
        )
    return sock


async def _close_websocket(websocket: aiohttp.ClientWebSocketResponse, code: int) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.2):
            await websocket.close(code=code)


class Connection:
    def __init__(
        self,
        site_id: str,
        client: NodeClient,
        guard: Guard,
        observer: SiteObserver,
        build_report: Callable[[], Report],
    ) -> None:
        self.client = client
        self.status: Status | None = None
        self.changed = Notifier()
        self.requests: asyncio.Queue[Request] = asyncio.Queue(_MAX_QUEUED_REQUESTS)
        self._site_id, self._guard, self._observer = site_id, guard, observer
        self._build_report = build_report
        self._endpoints = self._rank_endpoints(client.endpoints)
        self._endpoint = self._endpoints[0]
        self._preferred_endpoint: Endpoint | None = None
        self._announced_endpoints: tuple[Endpoint, ...] = ()
        self._websocket: aiohttp.ClientWebSocketResponse | None = None
        self._move_count = 0
        self._unhedged_attempt_count = 0
        """Consecutive connection attempts that failed before their first hedge."""
        self._suspected_at: dict[str, float] = {}
        self._absent_names: list[str] = []
        self._is_reply_due = False

    @property
    def heartbeat_seconds(self) -> float:
        return max(0.05, self.status.heartbeat_seconds) if self.status else 1.0

    @property
    def _reply_seconds(self) -> float:
        """The heartbeat interval of an active site. An idle site expects replies just as soon."""
        if self.status is None:
            return self.heartbeat_seconds
        settings = Settings(round_seconds=self.status.round_seconds)
        return min(self.heartbeat_seconds, settings.heartbeat_seconds)

    def _get_max_missed_replies(self) -> int:
        """One, or enough to outlast retransmissions if the round has the time."""
        round_seconds = self.status.round_seconds if self.status else 0.0
        seconds = min(_RETRANSMISSION_SECONDS, round_seconds / 16)
        return max(1, round(seconds / self._reply_seconds) - 1)

    def _rank_endpoints(self, endpoints: tuple[Endpoint, ...]) -> list[Endpoint]:
        """Rendezvous hashing spreads the sites evenly, also those of a lost node."""
        return sorted(
            endpoints, key=lambda item: compute_digest(f"{self._site_id}/{item.name}".encode())
        )

    def move_to_next_node(self) -> None:
        """Choose the node that has gone longest without failing or being reported absent."""
        self._suspected_at[self._endpoint.name] = get_monotonic_time()
        self._move_to(self._list_nodes_by_suspicion()[0])

    def _list_nodes_by_suspicion(self) -> list[Endpoint]:
        return sorted(self._endpoints, key=lambda item: self._suspected_at.get(item.name, 0))

    def _move_to(self, endpoint: Endpoint) -> None:
        self._endpoint, self._move_count = endpoint, self._move_count + 1
        self.changed.notify()

    async def send(self, message: SiteMessage) -> None:
        """A message that cannot be sent is dropped: the next connection repeats the request."""
        await self._observer.before_send(message)
        if self._websocket is not None:
            data = encode(message)
            with contextlib.suppress(ConnectionError, aiohttp.ClientError):
                await self._websocket.send_bytes(data)
                self._observer.on_sent(message)
                self._observer.on_transferred(uploaded_bytes=len(data))

    async def send_report(self) -> None:
        await self.send(self._build_report())

    async def call(self, operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]]) -> ResultT:
        """Repeat `operation` on the current node until it succeeds or is refused."""
        failure_count, failed_at = 0, 0.0
        while True:
            await self.changed.wait_until(lambda: self._websocket)
            move_count = self._move_count
            try:
                return await run_until_first_returns(
                    operation(self._endpoint), self._raise_on_move()
                )
            except (UnavailableError, RequestError) as error:
                is_lagging = isinstance(error, RequestError) and error.code is ErrorCode.NOT_FOUND
                if isinstance(error, RequestError) and not is_lagging:
                    raise
                logger.debug("request failed: %s", error)
            if move_count != self._move_count:
                failure_count = 0
                continue
            # Failures far apart are link resets, which another node would not cure.
            is_recent = get_monotonic_time() - failed_at < 2 * self.heartbeat_seconds
            failure_count, failed_at = failure_count * is_recent + 1, get_monotonic_time()
            if failure_count > _MAX_REQUEST_FAILURES:
                failure_count = 0
                self.move_to_next_node()
            await asyncio.sleep(0.05 * failure_count)

    async def _raise_on_move(self) -> NoReturn:
        move_count = self._move_count
        await self.changed.wait_until(lambda: self._move_count != move_count)
        raise UnavailableError("the site moved to another node")

    async def run(self) -> NoReturn:
        failure_count, refusal_count = 0, 0
        while True:
            move_count, started_at = self._move_count, get_monotonic_time()
            try:
                websocket = await self._connect()
                move_count = self._move_count
                await self._use_node(self._endpoint, websocket)
                # A connection that merely broke is tried again first, to keep the staged upload.
                if get_monotonic_time() - started_at > self.heartbeat_seconds / 5:
                    failure_count = refusal_count = 0
                    continue
                cause = f"{self._endpoint.name} closed the connection"
            except RequestError as error:
                refusal_count, cause = refusal_count + 1, str(error)
                if refusal_count >= 2 * len(self._endpoints):
                    raise
            except (UnavailableError, ProtocolError) as error:
                cause = str(error)
            if get_monotonic_time() - started_at > 10 * self.heartbeat_seconds:
                failure_count = 0
            failure_count += 1
            if move_count == self._move_count:
                self.move_to_next_node()
            cycle_count, remainder = divmod(failure_count, len(self._endpoints))
            if remainder == 0:
                if cycle_count >= 4 and cycle_count.bit_count() == 1:
                    logger.warning("no node is reachable; still trying. Last error: %s", cause)
                # Idle sites have a longer heartbeat interval, so sampled sites reconnect first.
                delay_seconds = min(0.1 * 2 ** min(cycle_count, 7), self.heartbeat_seconds)
                await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.0))

    async def _connect(self) -> aiohttp.ClientWebSocketResponse:
        """While the current node is silent, also try the others. The first answer wins."""
        first = self._endpoint
        others = [item for item in self._list_nodes_by_suspicion() if item.name != first.name]
        hedge_seconds = self._reply_seconds if self.status else _FIRST_HEDGE_SECONDS
        timeout_seconds = max(5.0, 3 * self._reply_seconds) if self.status else 15.0
        if self._unhedged_attempt_count >= len(self._endpoints):
            # Every node refused promptly, so all sites will return at once. Hedging against the
            # resulting queue would multiply it.
            hedge_seconds *= _RESTART_TIMEOUT_FACTOR
            timeout_seconds *= _RESTART_TIMEOUT_FACTOR
        self._unhedged_attempt_count += 1
        sessions: list[tuple[Endpoint, aiohttp.ClientWebSocketResponse]] = []

        async def open_session(endpoint: Endpoint) -> None:
            websocket = await self.client.connect_websocket(
                endpoint,
                "/v1/session",
                timeout_seconds=None,
                max_message_bytes=_MAX_NODE_MESSAGE_BYTES,
            )
            sessions.append((endpoint, websocket))

        async def open_later(endpoint: Endpoint, delay_seconds: float) -> None:
            while True:
                await sleep_excluding_stalls(delay_seconds)
                self._unhedged_attempt_count = 0
                with contextlib.suppress(UnavailableError, RequestError):
                    return await open_session(endpoint)

        async def raise_on_timeout() -> NoReturn:
            await sleep_excluding_stalls(timeout_seconds)
            with translate_network_errors(first):
                raise TimeoutError

        try:
            await run_until_first_returns(
                open_session(first),
                *(open_later(item, index * hedge_seconds) for index, item in enumerate(others, 1)),
                raise_on_timeout(),
            )
            endpoint, websocket = sessions.pop(0)
            self._unhedged_attempt_count = 0
        finally:
            for _, unused_websocket in sessions:
                await _close_websocket(unused_websocket, aiohttp.WSCloseCode.OK)
        if endpoint != self._endpoint:
            self._suspected_at[first.name] = get_monotonic_time()
            self._move_to(endpoint)
        return websocket

    async def _use_node(
        self, endpoint: Endpoint, websocket: aiohttp.ClientWebSocketResponse
    ) -> None:
        """Return if the connection broke or the site moved; raise if the node is at fault."""
        move_count = self._move_count
        self._websocket, watchdog = websocket, Watchdog(endpoint.name)
        self._observer.on_connected(endpoint.name)
        self.changed.notify()
        close_code = aiohttp.WSCloseCode.OK
        try:
            with translate_network_errors(endpoint):
                await run_until_first_returns(
                    self._receive_messages(websocket, watchdog),
                    self._send_heartbeats(watchdog),
                    self.changed.wait_until(lambda: self._move_count != move_count),
                )
        except asyncio.CancelledError:
            close_code = aiohttp.WSCloseCode.GOING_AWAY  # The leader then need not wait for it.
            raise
        finally:
            self._websocket = None
            await _close_websocket(websocket, close_code)

    async def _send_heartbeats(self, watchdog: Watchdog) -> NoReturn:
        def is_interval_shorter() -> bool:
            return self.heartbeat_seconds < interval_seconds

        while True:
            self._is_reply_due = True
            await self.send_report()
            interval_seconds, reply_seconds = self.heartbeat_seconds, self._reply_seconds
            if await self.changed.wait_until(is_interval_shorter, reply_seconds):
                continue
            if self._is_reply_due:
                watchdog.tick(self._get_max_missed_replies())
            elif interval_seconds > reply_seconds:
                await self.changed.wait_until(is_interval_shorter, interval_seconds - reply_seconds)

    async def _receive_messages(
        self, websocket: aiohttp.ClientWebSocketResponse, watchdog: Watchdog
    ) -> None:
        async for frame in websocket:
            if frame.type is not aiohttp.WSMsgType.BINARY:
                return
            watchdog.reset()
            self._is_reply_due = False
            message = decode_message(frame.data, NodeMessage, self._endpoint.name)
            self._observer.on_transferred(downloaded_bytes=len(frame.data))
            self._observer.on_received(message)
            if isinstance(message, Status):
                self._apply_status(message)
            elif isinstance(message, Endpoints):
                self._apply_endpoints(message.endpoints)
            else:
                await self.requests.put(message)

    def _apply_status(self, status: Status) -> None:
        if status.head_version < self._guard.state.version:
            raise UnavailableError(
                f"{self._endpoint.name} is behind: it has version {status.head_version}, and this "
                f"site has seen version {self._guard.state.version}; if the operator confirms "
                "that versions were lost, run `secagg accept-loss`"
            )
        previous, self.status = self.status, status
        self._suspected_at.update(dict.fromkeys(self._absent_names, get_monotonic_time()))
        is_between_rounds = previous is not None and status.head_version > previous.head_version
        if status.run is None or is_between_rounds:
            self._rebalance()
        if status != previous:
            self.changed.notify()

    def _apply_endpoints(self, endpoints: tuple[Endpoint, ...]) -> None:
        # The configured address of a node wins, because it may be the only route from this site.
        by_name = {endpoint.name: endpoint for endpoint in (*endpoints, *self.client.endpoints)}
        self._endpoints = self._rank_endpoints(tuple(by_name.values()))
        live_names = {endpoint.name for endpoint in endpoints}
        self._endpoints.sort(key=lambda endpoint: endpoint.name not in live_names)
        self._absent_names = [name for name in by_name if name not in live_names]
        if endpoints != self._announced_endpoints:
            self._announced_endpoints, self._preferred_endpoint = endpoints, self._endpoints[0]
            if self.status is not None and self.status.run is None:
                self._rebalance()

    def _rebalance(self) -> None:
        """Try the preferred node once for each change of the node list."""
        preferred, self._preferred_endpoint = self._preferred_endpoint, None
        if preferred is not None and preferred != self._endpoint:
            self._move_to(preferred)
