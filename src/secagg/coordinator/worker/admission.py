"""Who may use the site port, and the limits that keep one client from holding up the others.

Limits apply to each client in each worker process.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, cast

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.descriptors import SiteConnectionLimits
from secagg.coordinator.http import HANDLER_OPTIONS
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.worker.permissions import require_permission
from secagg.errors import ProtocolError, UnavailableError
from secagg.identity.certificates import ClientIdentity, read_client_identity
from secagg.logs import warn_once
from secagg.protocol.membership import Roster
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

MAX_CONNECTIONS_PER_CLIENT = 16
CONNECTIONS_PER_FURTHER_JOB = 4
"""For its model, its frozen part, its documents and its upload."""
FIRST_REQUEST_TIMEOUT_SECONDS = 10.0
MAX_REQUESTS_PER_SECOND = 200.0
MAX_REQUEST_BURST = 2000.0
MAX_QUERY_BYTES_PER_SECOND = 2**20
MAX_QUERY_BURST_BYTES = 16 * 2**20


@dataclass
class ClientQuota:
    """A token bucket for requests and control messages, and the open connections."""

    transports: list[asyncio.Transport] = field(default_factory=list)
    control_transport: asyncio.Transport | None = None
    """That of the newest control session, without which all of a site's requests start again."""
    tokens: float = MAX_REQUEST_BURST
    refilled_at: float = field(default_factory=get_monotonic_time)
    query_allowed_at: float = float("-inf")

    def add_transport(self, transport: asyncio.Transport, job_count: int) -> None:
        """The oldest goes, because a site whose link failed cannot close its old connections."""
        transports = [item for item in self.transports if not item.is_closing()]
        max_count = MAX_CONNECTIONS_PER_CLIENT + CONNECTIONS_PER_FURTHER_JOB * (job_count - 1)
        if len(transports) >= max_count:
            transports.pop(1 if transports[0] is self.control_transport else 0).abort()
        self.transports = [*transports, transport]

    def consume_token(self) -> None:
        now = get_monotonic_time()
        refill = (now - self.refilled_at) * MAX_REQUESTS_PER_SECOND
        self.tokens, self.refilled_at = min(self.tokens + refill, MAX_REQUEST_BURST), now
        if self.tokens < 1:
            raise RequestError(
                ErrorCode.BUSY, f"rate exceeds {MAX_REQUESTS_PER_SECOND:g} requests a second"
            )
        self.tokens -= 1

    async def wait_for_query_budget(self) -> None:
        """Delay instead of refusing, because a site that reads a long chain must get all of it."""
        while (delay_seconds := self.query_allowed_at - get_monotonic_time()) > 0:
            await asyncio.sleep(delay_seconds)

    def charge_query(self, byte_count: int) -> None:
        earliest = get_monotonic_time() - MAX_QUERY_BURST_BYTES / MAX_QUERY_BYTES_PER_SECOND
        self.query_allowed_at = max(self.query_allowed_at, earliest)
        self.query_allowed_at += byte_count / MAX_QUERY_BYTES_PER_SECOND


class SiteConnections:
    """Bounds the connections of all sites together. Those of operators are not counted."""

    def __init__(self) -> None:
        self.limits = SiteConnectionLimits.from_descriptor_limit()
        self._idle: dict[asyncio.Transport, None] = {}
        """Those without a request in progress, the longest idle first."""
        self._busy: set[asyncio.Transport] = set()

    def add_transport(self, transport: asyncio.Transport) -> None:
        """Beyond the limit, the longest idle connection is closed, which may be the new one."""
        self._idle[transport] = None
        if len(self._idle) + len(self._busy) > self.limits.max_connection_count:
            self.remove_transport(oldest := next(iter(self._idle)))
            oldest.close()

    def remove_transport(self, transport: asyncio.Transport) -> None:
        self._idle.pop(transport, None)
        self._busy.discard(transport)

    @contextlib.contextmanager
    def mark_busy(self, transport: asyncio.Transport) -> Iterator[None]:
        if transport in self._idle:
            del self._idle[transport]
            self._busy.add(transport)
        try:
            yield
        finally:
            if transport in self._busy:
                self._busy.remove(transport)
                self._idle[transport] = None


class ClientConnection(web.RequestHandler):
    """Reads the client's identity once, after the TLS handshake."""

    identity: ClientIdentity
    quota: ClientQuota
    accepted_transport: asyncio.Transport
    """Unlike `transport`, it stays set after the connection has closed."""

    def __init__(
        self,
        server: web.Server,
        quotas: dict[ClientIdentity, ClientQuota],
        site_connections: SiteConnections,
        job_count: int,
    ) -> None:
        super().__init__(server, loop=asyncio.get_running_loop(), **HANDLER_OPTIONS)
        self._quotas, self._site_connections = quotas, site_connections
        self._job_count = job_count
        self._request_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.accepted_transport = cast(asyncio.Transport, transport)
        try:
            certificate = transport.get_extra_info("peer_certificate")
            self.identity = read_client_identity(certificate)
        except ProtocolError:
            self.force_close()
            return
        self.quota = self._quotas.setdefault(self.identity, ClientQuota())
        self.quota.add_transport(self.accepted_transport, self._job_count)
        if self.identity.role == "site":
            self._site_connections.add_transport(self.accepted_transport)
        self._request_timer = asyncio.get_running_loop().call_later(
            FIRST_REQUEST_TIMEOUT_SECONDS, self.force_close
        )

    def connection_lost(self, exc: BaseException | None) -> None:
        self.cancel_request_timer()
        self._site_connections.remove_transport(self.accepted_transport)
        super().connection_lost(exc)

    def cancel_request_timer(self) -> None:
        if self._request_timer is not None:
            self._request_timer.cancel()
            self._request_timer = None

    def log_exception(self, *args: Any, **kw: Any) -> None:
        """Malformed HTTP bypasses the rate limit, so it must not fill the log with tracebacks."""
        if isinstance(kw.get("exc_info"), HttpProcessingError):
            logger.debug("%s sent a malformed request", self.identity.name)
        else:
            super().log_exception(*args, **kw)


def get_connection(request: web.Request) -> ClientConnection:
    return cast(ClientConnection, request.protocol)


def find_site_index(roster: Roster, identity: ClientIdentity) -> int | None:
    index = roster.index_by_site_id.get(identity.name)
    if identity.role != "site" or index is None:
        return None
    entry = roster.sites[index]
    return index if entry.identity_key == identity.public_key and not entry.is_revoked else None


class Admission:
    def __init__(self, links: ReplicaLinks) -> None:
        self._links = links
        self._quotas: dict[ClientIdentity, ClientQuota] = {}
        self._site_connections = SiteConnections()
        self._session_count = 0
        self._task_session_count = 0

    def create_protocol(self, server: web.Server) -> ClientConnection:
        job_count = len(federation.job_names) if (federation := self._links.federation) else 1
        return ClientConnection(server, self._quotas, self._site_connections, job_count)

    def get_site_index(self, request: web.Request) -> int:
        view = self._links.view
        if view is None:
            raise UnavailableError("this node has not reached a leader yet")
        identity = get_connection(request).identity
        index = find_site_index(view.roster, identity)
        if index is not None:
            return index
        if identity.role == "site" and identity.public_key not in view.roster.revoked_keys:
            # The authority has certified the key, so a restore or --offline explains this.
            raise UnavailableError(
                f"the cluster's roster lacks this key of {identity.name}; "
                "ask the authority to run `secagg authority sync`"
            )
        raise RequestError(
            ErrorCode.FORBIDDEN,
            f"{identity.role} {identity.name} with this key is not an enrolled site",
        )

    @contextlib.contextmanager
    def _reserve_session(self) -> Iterator[None]:
        max_count, health = self._site_connections.limits.max_session_count, self._links.health
        if self._session_count >= max_count:
            message = f"a worker's limit on open files allows only {max_count} sites"
            warn_once(logger, f"refusing further sites: {message}")
            health.set_measurements(is_refusing_sites=True)
            raise UnavailableError(message)
        self._session_count += 1
        try:
            yield
        finally:
            self._session_count -= 1
            health.set_measurements(is_refusing_sites=False)

    @contextlib.contextmanager
    def reserve_task_session(self) -> Iterator[None]:
        """Tasks get only the connections that neither control sessions nor transfers need."""
        max_count = self._site_connections.limits.max_session_count
        if self._session_count + self._task_session_count >= max_count:
            message = f"a worker's limit on open files allows only {max_count} sessions"
            warn_once(logger, f"refusing the sessions of tasks: {message}")
            raise UnavailableError(message)
        self._task_session_count += 1
        try:
            yield
        finally:
            self._task_session_count -= 1

    def create_middleware(self) -> Middleware:
        @web.middleware
        async def admit_request(request: web.Request, handler: Handler) -> web.StreamResponse:
            connection = get_connection(request)
            connection.cancel_request_timer()
            connection.quota.consume_token()
            if connection.identity.role != "operator":
                self.get_site_index(request)
            require_permission(request, connection.identity.role)
            with contextlib.ExitStack() as stack:
                stack.enter_context(self._site_connections.mark_busy(connection.accepted_transport))
                if request.path == "/v1/session":
                    stack.enter_context(self._reserve_session())
                    connection.quota.control_transport = connection.accepted_transport
                return await handler(request)

        return admit_request
