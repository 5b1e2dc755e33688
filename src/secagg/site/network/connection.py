"""A site's control connection and its heartbeats. All jobs share one session.

A session is replaced, not closed, when its node is silent, has no leader or lets requests time out.
If every node is merely busy, the old session answers first, and nothing is repeated; see
journal/overload.md.

A TLS handshake costs a node about ten heartbeats, so reconnecting sites would keep a cluster
overloaded. The timeout therefore grows while no node completes a handshake, and idle sites retry
less often than sampled ones.
"""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn, TypeVar

import aiohttp

from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    run_until_first_returns,
)
from secagg.errors import ProtocolError, UnavailableError
from secagg.logs import set_logged_job
from secagg.protocol.messages import (
    NODE_BEHIND_CLOSE_CODE,
    Credentials,
    Endpoint,
    Endpoints,
    HeadDocuments,
    NodeFrame,
    Report,
    Status,
    UnknownJob,
    unwrap_message,
)
from secagg.protocol.settings import Settings
from secagg.protocol.wire import decode_message
from secagg.site.network.idle_timeouts import IdleTimeoutDetector
from secagg.site.network.job_connection import (
    DEFAULT_HEARTBEAT_SECONDS,
    JobConnection,
    NodeBehindError,
)
from secagg.site.network.node_selection import NodeSelector
from secagg.site.network.session_opening import Session, SessionOpener, close_websocket
from secagg.site.observer import SiteObserver
from secagg.site.rounds.guard import Guard
from secagg.transport.client import NodeClient, ServerError, translate_network_errors
from secagg.transport.errors import (
    ConnectTimeoutError,
    ErrorCode,
    RequestError,
    RequestTimeoutError,
)

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_RETRANSMISSION_SECONDS = 2.0
"""Three lost copies of one segment delay a reply by less than this."""
_MAX_REQUEST_FAILURES = 3
_MIN_REQUEST_TIMEOUT_SECONDS = 10.0
_MAX_REQUEST_TIMEOUT_SECONDS = 120.0
_LATE_RESPONSE_HEARTBEATS = 5
"""One liveness timeout."""
_MIN_UPLOAD_RATE = 8000
"""Bytes a second. A body that leaves the socket's buffers at this rate is not stalled."""
_STALLED_NODE_ROUND_COUNT = 8
"""Each return to a node on which requests time out costs those timeouts again."""


def get_request_timeout(status: Status | None, body_size: int = 0) -> float:
    """Return how long a request may show no progress. Buffers hide the progress of its body."""
    settings = Settings(round_seconds=status.round_seconds) if status else Settings()
    seconds = max(_MIN_REQUEST_TIMEOUT_SECONDS, 2 * settings.liveness_timeout_seconds)
    return min(seconds + body_size / _MIN_UPLOAD_RATE, _MAX_REQUEST_TIMEOUT_SECONDS)


class Connection:
    """Keeps a site connected to one node, and moves to another when that node fails.

    Each job gets a `JobConnection` from `add_job`. `run` maintains the WebSocket session, and
    `call` repeats an HTTP operation on whichever node is current.
    """

    def __init__(
        self,
        site_id: str,
        client: NodeClient,
        select_endpoints: Callable[[Endpoints], list[Endpoint]] = lambda message: [],
    ) -> None:
        self.client = client
        self.credentials = Credentials()
        self.changed = Notifier()
        self._jobs: dict[str, JobConnection] = {}
        self._is_node_ready = True
        """As the latest `Status` of any job says."""
        self._select_endpoints = select_endpoints
        self._nodes = NodeSelector(site_id, client.endpoints)
        self._opener = SessionOpener(client, self._jobs.keys())
        self._endpoint = self._nodes.endpoints[0]
        self._websocket: aiohttp.ClientWebSocketResponse | None = None
        self._move_count = 0
        self._has_session_broken = False
        self._idle_timeouts = IdleTimeoutDetector()
        self._is_reply_due = False
        self._missed_reply_count = 0
        self._suspicion: str | None = None
        """Why the session should be replaced."""
        self._stall_cause: str | None = None
        """A suspicion that no heartbeat ends, because it concerns the requests."""
        self._suspicion_changed = Notifier()
        self._next_session: Session | None = None
        """The open replacement of `_websocket`."""

    def add_job(
        self, job: str, guard: Guard, observer: SiteObserver, build_report: Callable[[], Report]
    ) -> JobConnection:
        """Call this before `run`."""
        self._jobs[job] = JobConnection(self, job, guard, observer, build_report)
        return self._jobs[job]

    def _list_statuses(self) -> list[Status]:
        return [job.status for job in self._jobs.values() if job.status]

    @property
    def status(self) -> Status | None:
        """That of the job with the shortest heartbeat interval, which sets all timeouts."""
        return min(self._list_statuses(), key=lambda item: item.heartbeat_seconds, default=None)

    @property
    def heartbeat_seconds(self) -> float:
        intervals = (job.heartbeat_seconds for job in self._jobs.values() if job.status)
        return min(intervals, default=DEFAULT_HEARTBEAT_SECONDS)

    def _get_report_seconds(self, job: JobConnection) -> float:
        return job.heartbeat_seconds if self._idle_timeouts.has_idle_timeout else job.report_seconds

    @property
    def _report_seconds(self) -> float:
        intervals = (self._get_report_seconds(job) for job in self._jobs.values() if job.status)
        return min(intervals, default=DEFAULT_HEARTBEAT_SECONDS)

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

    @property
    def max_moves_per_job(self) -> float:
        """In each of its attempts, a job that shares the connection may try every node once."""
        return len(self._nodes.endpoints) if len(self._jobs) > 1 else math.inf

    def move_to_next_node(self) -> None:
        self._nodes.record_failure(self._endpoint.name, get_monotonic_time())
        self._move_to(self._nodes.list_by_suspicion()[0])

    def find_announced_node(self, name: str) -> Endpoint | None:
        return self._nodes.find_announced_node(name)

    def _move_to(self, endpoint: Endpoint) -> None:
        self._endpoint, self._move_count = endpoint, self._move_count + 1
        self.changed.notify()

    async def send_frame(self, data: bytes) -> bool:
        """Return whether `data` was written to a session."""
        if self._websocket is not None:
            with contextlib.suppress(ConnectionError, aiohttp.ClientError):
                await self._websocket.send_bytes(data)
                return True
        return False

    async def call(
        self,
        operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]],
        move_to_next_node: Callable[[], None] | None = None,
    ) -> ResultT:
        """Repeat `operation` on the current node until it succeeds or is refused."""
        failure_count, failed_at, has_timed_out = 0, 0.0, False
        while True:
            await self.changed.wait_until(lambda: self._websocket)
            move_count, started_at = self._move_count, get_monotonic_time()
            try:
                return await run_until_first_returns(
                    operation(self._endpoint), self._raise_on_new_session()
                )
            except (UnavailableError, RequestError) as error:
                is_lagging = isinstance(error, RequestError) and error.code is ErrorCode.NOT_FOUND
                if isinstance(error, RequestError) and not is_lagging:
                    raise
                logger.debug("request failed: %s", error)
                if move_count != self._move_count:
                    failure_count, has_timed_out = 0, False
                    continue
                # One timeout may be due to a pooled connection that a firewall has dropped.
                is_timeout = self._is_timeout(error, get_monotonic_time() - started_at)
                if isinstance(error, ConnectTimeoutError) or (is_timeout and has_timed_out):
                    self._suspect_stalled_node(str(error))
                has_timed_out |= is_timeout
            # Failures far apart are link resets, which another node would not cure.
            is_recent = get_monotonic_time() - failed_at < 2 * self.heartbeat_seconds
            failure_count, failed_at = failure_count * is_recent + 1, get_monotonic_time()
            if failure_count > _MAX_REQUEST_FAILURES:
                failure_count = 0
                (move_to_next_node or self.move_to_next_node)()
            await asyncio.sleep(0.05 * failure_count)

    def _is_timeout(self, error: Exception, elapsed_seconds: float) -> bool:
        """A late error response means that the node's own timeout expired first."""
        if isinstance(error, ServerError):
            return elapsed_seconds >= _LATE_RESPONSE_HEARTBEATS * self._reply_seconds
        return isinstance(error, RequestTimeoutError)

    def _suspect_stalled_node(self, cause: str) -> None:
        """If heartbeats fail too, the site's own link or a general overload may be the cause."""
        is_session_healthy = self._websocket is not None and not self._suspicion
        if is_session_healthy and self.status and len(self._nodes.endpoints) > 1:
            logger.warning("changing nodes, because requests time out: %s", cause)
            delay_seconds = _STALLED_NODE_ROUND_COUNT * self.status.round_seconds
            self._nodes.delay_return(self._endpoint.name, get_monotonic_time() + delay_seconds)
            self._stall_cause = cause
            self._set_suspicion(cause)

    async def _raise_on_new_session(self) -> NoReturn:
        """A request may be half open after the failure that ended the control connection."""
        move_count, websocket = self._move_count, self._websocket
        await self.changed.wait_until(
            lambda: self._move_count != move_count or self._websocket not in (None, websocket)
        )
        raise UnavailableError("the site has a new control connection")

    async def run(self) -> NoReturn:
        failure_count, refusal_count = 0, 0
        while True:
            move_count, started_at = self._move_count, get_monotonic_time()
            try:
                websocket = await self._connect()
                move_count = self._move_count
                await self._use_node(self._endpoint, websocket)
                # A connection that merely broke is tried again first, to keep the staged upload.
                has_lasted = get_monotonic_time() - started_at > self.heartbeat_seconds / 5
                if has_lasted and not self._suspicion:
                    self._has_session_broken = move_count == self._move_count
                    failure_count = refusal_count = 0
                    continue
                cause = self._suspicion or f"{self._endpoint.name} closed the connection"
            except RequestError as error:
                refusal_count, cause = refusal_count + 1, str(error)
                if refusal_count >= 2 * len(self._nodes.endpoints):
                    raise
            except (UnavailableError, ProtocolError) as error:
                cause = str(error)
            if self._next_session is not None:
                failure_count = refusal_count = 0
                continue
            if get_monotonic_time() - started_at > 10 * self.heartbeat_seconds:
                failure_count = 0
            failure_count += 1
            if move_count == self._move_count:
                self.move_to_next_node()
            await self._wait_before_retry(failure_count, cause)

    async def _wait_before_retry(self, failure_count: int, cause: str) -> None:
        """Wait only after every node has failed once more."""
        logger.debug("session failed: %s", cause)
        cycle_count, remainder = divmod(failure_count, len(self._nodes.endpoints))
        if remainder == 0:
            if cycle_count >= 4 and cycle_count.bit_count() == 1:
                logger.warning("no node is reachable; still trying. Last error: %s", cause)
            # Idle sites have a longer heartbeat interval, so sampled sites reconnect first.
            delay_seconds = min(0.1 * 2 ** min(cycle_count, 7), self._reply_seconds)
            delay_seconds *= self.heartbeat_seconds / self._reply_seconds
            await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.0))

    async def _connect(self) -> aiohttp.ClientWebSocketResponse:
        try:
            endpoint, websocket = self._next_session or await self._open_session(self._endpoint)
        finally:
            self._has_session_broken = False
        self._next_session = None
        if endpoint != self._endpoint:
            self._move_to(endpoint)
        return websocket

    async def _open_session(self, first: Endpoint) -> Session:
        """The current node is no hedge, because its new session would displace the old one."""
        excluded_names = (first.name, self._endpoint.name)
        others = [item for item in self._nodes.list_hedges() if item.name not in excluded_names]
        endpoint, websocket = await self._opener.open_session(
            [first, *others],
            self._reply_seconds if self.status else None,
            lambda hedge: self._nodes.record_failure(hedge.name, get_monotonic_time()),
            is_reconnection=self._has_session_broken,
        )
        if endpoint != first:
            self._nodes.record_failure(first.name, get_monotonic_time())
        return endpoint, websocket

    def _set_suspicion(self, suspicion: str | None) -> None:
        if suspicion != self._suspicion:
            self._suspicion = suspicion
            self._suspicion_changed.notify()

    async def _replace_suspected_session(self) -> None:
        while self._next_session is None:
            await self._suspicion_changed.wait_until(lambda: self._suspicion)
            await run_until_first_returns(
                self._open_next_session(str(self._suspicion)),
                self._suspicion_changed.wait_until(lambda: not self._suspicion),
            )

    async def _open_next_session(self, cause: str) -> None:
        endpoint, failure_count = self._endpoint, 0
        while self._next_session is None:
            failure_count += 1
            self._nodes.record_failure(endpoint.name, get_monotonic_time())
            await self._wait_before_retry(failure_count, cause)
            # The current node gets one try in each cycle, because that displaces the old session.
            endpoints = self._nodes.list_by_suspicion()
            others = (item for item in endpoints if item.name != self._endpoint.name)
            current = (item for item in endpoints if item.name == self._endpoint.name)
            endpoint = next(others if failure_count % len(endpoints) else current, endpoints[0])
            if endpoint.name == self._endpoint.name and self._is_node_awaiting_leader():
                continue
            try:
                self._next_session = await self._open_session(endpoint)
            except (UnavailableError, RequestError) as error:
                cause = str(error)

    def _is_node_awaiting_leader(self) -> bool:
        """Such a node refuses a new session, until it announces its recovery on the current one."""
        is_responsive = not self._missed_reply_count and not self._stall_cause
        return is_responsive and not self._is_node_ready

    async def _use_node(
        self, endpoint: Endpoint, websocket: aiohttp.ClientWebSocketResponse
    ) -> None:
        """Return if the connection broke or the site moved; raise if the node is at fault."""
        move_count = self._move_count
        self._websocket, self._suspicion, self._missed_reply_count = websocket, None, 0
        self._stall_cause = None
        self._idle_timeouts.record_connection()
        for job in self._jobs.values():
            job.observer.on_connected(endpoint.name)
        self.changed.notify()
        close_code: int = aiohttp.WSCloseCode.OK
        try:
            with translate_network_errors(endpoint):
                await run_until_first_returns(
                    self._receive_messages(websocket),
                    self._send_heartbeats(),
                    self._replace_suspected_session(),
                    self.changed.wait_until(lambda: self._move_count != move_count),
                )
        except NodeBehindError:
            close_code = NODE_BEHIND_CLOSE_CODE
            for job in self._jobs.values():
                await job.send_receipt()
            raise
        except asyncio.CancelledError:
            close_code = aiohttp.WSCloseCode.GOING_AWAY  # The leader then need not wait for it.
            raise
        finally:
            self._websocket = None
            self._idle_timeouts.record_loss(self.heartbeat_seconds, self._report_seconds)
            await close_websocket(websocket, close_code)

    async def _send_heartbeats(self) -> NoReturn:
        def is_interval_shorter() -> bool:
            return self._report_seconds < interval_seconds

        reported_at = dict.fromkeys(self._jobs.values(), -math.inf)
        while True:
            self._is_reply_due = True
            for job in self._jobs.values():
                # A job with a longer interval uses the last heartbeat before that interval ends.
                next_heartbeat_at = get_monotonic_time() + self._report_seconds
                if next_heartbeat_at >= reported_at[job] + self._get_report_seconds(job):
                    # The heartbeats of a job with a shorter interval show that the site is alive.
                    is_redundant = self._get_report_seconds(job) > self._report_seconds
                    is_first = reported_at[job] == -math.inf
                    reported_at[job] = get_monotonic_time()
                    await job.send_report(skips_unchanged=is_redundant and not is_first)
            interval_seconds, reply_seconds = self._report_seconds, self._reply_seconds
            if await self.changed.wait_until(is_interval_shorter, reply_seconds):
                continue
            if self._is_reply_due:
                self._missed_reply_count += 1
                if self._missed_reply_count > (max_count := self._get_max_missed_replies()):
                    self._set_suspicion(f"{self._endpoint.name} missed {max_count} heartbeats")
            elif interval_seconds > reply_seconds:
                await self.changed.wait_until(is_interval_shorter, interval_seconds - reply_seconds)

    async def _receive_messages(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        async for frame in websocket:
            if frame.type is not aiohttp.WSMsgType.BINARY:
                return
            self._is_reply_due, self._missed_reply_count = False, 0
            self._idle_timeouts.record_message()
            name, message = unwrap_message(
                decode_message(frame.data, NodeFrame, self._endpoint.name)
            )
            if isinstance(message, Endpoints | Credentials):
                name = next(iter(self._jobs))
            if (job := self._jobs.get(name)) is None:
                raise ProtocolError(f"this site does not run job={name!r}, but got its message")
            set_logged_job(name)
            job.observer.on_transferred(downloaded_bytes=len(frame.data))
            job.observer.on_received(message)
            if isinstance(message, Status):
                self._apply_status(job, message)
            elif isinstance(message, HeadDocuments):
                job.head_documents.append(message)
            elif isinstance(message, UnknownJob):
                job.record_unknown_job()
                self._set_suspicion(self._stall_cause)
            elif isinstance(message, Endpoints):
                self._apply_endpoints(message)
            elif isinstance(message, Credentials):
                self.credentials = message
                self.changed.notify()
            else:
                await job.queue_request(message)

    def _apply_status(self, job: JobConnection, status: Status) -> None:
        previous = job.status
        job.adopt_status(status, self._endpoint.name)
        self._is_node_ready = status.is_node_ready
        self.client.connect_timeout_seconds = get_request_timeout(self.status)
        self._set_suspicion(
            self._stall_cause
            if status.is_node_ready
            else f"{self._endpoint.name} does not reach a leader"
        )
        self._nodes.confirm_announced_nodes(get_monotonic_time())
        is_between_rounds = previous is not None and status.head_version > previous.head_version
        is_sampled = any(
            item.run is not None and not (item is status and is_between_rounds)
            for item in self._list_statuses()
        )
        # While a duplicated site moves, its other process would pass for the only one.
        if not is_sampled and not status.is_duplicated:
            self._rebalance()

    def _apply_endpoints(self, message: Endpoints) -> None:
        self._nodes.set_announced_nodes(self._select_endpoints(message), get_monotonic_time())
        self.changed.notify()
        if message.is_sender_degraded:
            raise UnavailableError(f"{self._endpoint.name} is degraded")

    def _rebalance(self) -> None:
        home = self._nodes.select_home_node(
            self._endpoint, 5 * self._reply_seconds, get_monotonic_time()
        )
        if home != self._endpoint:
            self._move_to(home)
