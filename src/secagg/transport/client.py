"""HTTP and WebSocket clients. Every network failure becomes an `UnavailableError`."""

import asyncio
import contextlib
import errno
import functools
import os
import socket
import ssl
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator, Mapping
from typing import Any, Self, cast

import aiohttp
import msgspec
from aiohttp.client_proto import ResponseHandler
from yarl import URL

from secagg.configuration import ClientDirectory, format_url
from secagg.errors import ProtocolError, UnavailableError
from secagg.identity.tls import create_client_context, create_named_node_context
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import (
    ConnectTimeoutError,
    ErrorBody,
    ErrorCode,
    RedirectError,
    RequestError,
    RequestTimeoutError,
)
from secagg.transport.node_routing import RoutingConnector, find_shared_addresses
from secagg.transport.proxy import select_proxy
from secagg.transport.rate_limit import RateLimitedConnector
from secagg.transport.traffic import client_traffic

CHUNK_BYTES = 256 * 1024
"""The size of one write. Larger writes cost more CPU per byte in the TLS layer."""
MAX_RESPONSE_BYTES = 64 * 2**20
POSITION_HEADER = "Secagg-Position"
"""The `ReadPosition` of an answer, in hexadecimal."""

SocketFactory = Callable[[Any], socket.socket]
Body = BytesLike | AsyncIterable[BytesLike] | None
Params = Mapping[str, str | int] | None


class ServerError(UnavailableError):
    """The node answered, but could not serve the request."""


class ArchiveUnavailableError(ServerError):
    """The node answered, but cannot read an archived version from any destination."""


class LocalEndpoint(Endpoint, frozen=True):
    """A port of this node. Its certificate names the advertised host, not the listen address."""

    certificate_host: str


def _get_server_hostname(endpoint: Endpoint) -> str | None:
    return endpoint.certificate_host if isinstance(endpoint, LocalEndpoint) else None


def _describe_network_error(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientResponseError):
        return f"HTTP status {error.status}"  # Its text holds the proxy URL with the password.
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return str(error.certificate_error)
    if isinstance(error, aiohttp.ClientConnectorDNSError):
        return f"cannot resolve {error.host}: {error.strerror}"
    if isinstance(error, aiohttp.ClientConnectorError):
        cause = error.os_error
        # asyncio replaces strerror with the socket address. An SSLError's errno is OpenSSL's.
        has_errno = not isinstance(cause, ssl.SSLError)
        text = os.strerror(cause.errno) if has_errno and cause.errno else str(cause)
        prefix = "cannot connect to the proxy: " * isinstance(
            error, aiohttp.ClientProxyConnectionError
        )
        return prefix + (text or type(cause).__name__)
    return str(error) or type(error).__name__


def _get_error_type(error: Exception) -> type[UnavailableError]:
    if isinstance(error, aiohttp.ConnectionTimeoutError):
        return ConnectTimeoutError
    is_kernel_timeout = isinstance(error, OSError) and error.errno == errno.ETIMEDOUT
    is_timeout = is_kernel_timeout or isinstance(error, TimeoutError)
    return RequestTimeoutError if is_timeout else UnavailableError


@contextlib.contextmanager
def translate_network_errors(endpoint: Endpoint) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, TimeoutError, ConnectionError, ssl.SSLError) as error:
        raise _get_error_type(error)(
            f"{endpoint.name} at {endpoint.host}:{endpoint.port} is unavailable: "
            f"{_describe_network_error(error)}"
        ) from None


async def read_limited(stream: aiohttp.StreamReader, max_bytes: int) -> bytes:
    chunks, size = [], 0
    async for chunk in stream.iter_any():
        size += len(chunk)
        if size > max_bytes:
            raise ProtocolError(f"body exceeds the limit of {max_bytes} bytes")
        chunks.append(chunk)
    return b"".join(chunks)


async def iterate_batches(
    stream: aiohttp.StreamReader, min_size: int, stall_seconds: float
) -> AsyncIterator[bytearray]:
    """Join the chunks, because a thread that writes them waits for the GIL twice for each."""
    while not stream.at_eof():
        batch = bytearray()
        while len(batch) < min_size and not stream.at_eof():
            async with asyncio.timeout(stall_seconds):
                batch += await stream.readany()
        yield batch


async def iterate_chunks(data: BytesLike, size: int = CHUNK_BYTES) -> AsyncIterator[BytesLike]:
    """Let heartbeats run after each chunk, because a write to a fast peer never suspends."""
    view = memoryview(data)
    for start in range(0, len(view), size):
        yield view[start : start + size]
        await asyncio.sleep(0)


async def _limit_write_time(
    chunks: AsyncIterable[BytesLike], timeout: asyncio.Timeout, timeout_seconds: float
) -> AsyncIterator[BytesLike]:
    """aiohttp has no write timeout, and starts `sock_read` only after the body's last byte."""
    loop = asyncio.get_running_loop()
    async for chunk in chunks:
        timeout.reschedule(loop.time() + timeout_seconds)
        yield chunk
        if timeout.expired():
            return
        timeout.reschedule(None)


async def _refuse_redirect(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """`ws_connect` has no `allow_redirects`, and would follow one to any host, without TLS."""
    response = await send_request(request)
    if 300 <= response.status < 400:
        response.close()
        raise aiohttp.ClientResponseError(response.request_info, (), status=response.status)
    return response


async def _explain_refused_upgrade(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """`ws_connect` discards the body, which names the cause."""
    response = await send_request(request)
    if response.status == 503 and "Upgrade" in request.headers:
        with contextlib.closing(response):
            if error := await _read_error_body(response):
                raise aiohttp.ClientError(error.message)
    return response


class _Request(aiohttp.ClientRequest):
    async def write_bytes(self, *arguments: Any, **options: Any) -> None:
        """Nothing awaits this task if the connection closes, which the response reports."""
        with contextlib.suppress(aiohttp.ClientConnectionError, ConnectionError):
            await super().write_bytes(*arguments, **options)


class _CountingHandler(ResponseHandler):
    def data_received(self, data: bytes) -> None:
        client_traffic.received_bytes += len(data)
        super().data_received(data)


class _ShortQueueHandler(_CountingHandler):
    """By default the TLS layer queues two more chunks, which count as sent and die with a reset."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        cast(asyncio.Transport, transport).set_write_buffer_limits(CHUNK_BYTES // 4)
        super().connection_made(transport)


class HttpClient:
    """Sends HTTP requests and opens WebSockets to nodes, over TLS and through an optional proxy.

    Use it as an async context manager, or call `close`. A node's refusal raises `RequestError`, and
    a network failure raises `UnavailableError`, which the caller may retry.
    """

    _handler_type: type[ResponseHandler] = _CountingHandler

    def __init__(
        self,
        ssl_context: ssl.SSLContext,
        *,
        get_proxy: Callable[[Endpoint], URL | None] = lambda endpoint: None,
        socket_factory: SocketFactory | None = None,
        max_rate: int | None = None,
    ) -> None:
        """`max_rate` limits each direction of all connections together, in bytes a second."""
        self.ssl_context = ssl_context
        self.connect_timeout_seconds: float | None = None
        """If set, it replaces the `timeout_seconds` of each request for the handshakes."""
        self._get_proxy = get_proxy
        create_connector: Callable[..., RoutingConnector] = (
            functools.partial(RateLimitedConnector, max_rate) if max_rate else RoutingConnector
        )
        connector = self._connector = create_connector(
            ssl=ssl_context, limit=0, keepalive_timeout=30, socket_factory=socket_factory
        )
        # aiohttp's tracing reports only the bodies that are read whole.
        connector._factory = functools.partial(self._handler_type, loop=asyncio.get_running_loop())
        self._session = aiohttp.ClientSession(
            connector=connector,
            request_class=_Request,
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            auto_decompress=False,
            read_bufsize=CHUNK_BYTES,
            middlewares=(_refuse_redirect, _explain_refused_upgrade),
        )

    def _select_context(self, endpoint: Endpoint) -> ssl.SSLContext:
        """Each context has its own pool of connections."""
        return self.ssl_context

    def retain_connections(self, endpoint: Endpoint, count: int) -> None:
        """Keep up to `count` idle connections to `endpoint` until their keep-alive timeout."""
        self._connector.set_idle_count(endpoint.host, endpoint.port, count)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    @contextlib.asynccontextmanager
    async def open_response(
        self,
        endpoint: Endpoint,
        method: str,
        path: str,
        *,
        params: Params = None,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        timeout_seconds: float | None = 30.0,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """`timeout_seconds` bounds the connection, each read and each write, not the transfer."""
        if isinstance(body, BytesLike) and len(body) > CHUNK_BYTES:
            headers = {**(headers or {}), "Content-Length": str(len(body))}
            body = iterate_chunks(body)
        write_timeout = asyncio.timeout(None)
        if isinstance(body, AsyncIterable) and timeout_seconds is not None:
            body = _limit_write_time(body, write_timeout, timeout_seconds)
        with translate_network_errors(endpoint):
            request = self._session.request(
                method,
                format_url(endpoint.host, endpoint.port) + path,
                params=params,
                headers=headers,
                data=body,
                proxy=self._get_proxy(endpoint),
                ssl=self._select_context(endpoint),
                server_hostname=_get_server_hostname(endpoint),
                timeout=aiohttp.ClientTimeout(
                    connect=self.connect_timeout_seconds or timeout_seconds,
                    sock_read=timeout_seconds,
                ),
            )
            async with write_timeout, request as response:
                if response.status >= 300:
                    raise await _read_error(endpoint, response)
                yield response

    async def request(
        self,
        endpoint: Endpoint,
        method: str,
        path: str,
        *,
        params: Params = None,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        timeout_seconds: float | None = 30.0,
        max_response_bytes: int = MAX_RESPONSE_BYTES,
    ) -> bytes:
        async with self.open_response(
            endpoint,
            method,
            path,
            params=params,
            headers=headers,
            body=body,
            timeout_seconds=timeout_seconds,
        ) as response:
            return await read_limited(response.content, max_response_bytes)

    async def connect_websocket(
        self,
        endpoint: Endpoint,
        path: str,
        *,
        timeout_seconds: float | None,
        max_message_bytes: int,
        receives_pongs: bool = False,
    ) -> aiohttp.ClientWebSocketResponse:
        with translate_network_errors(endpoint):
            try:
                async with asyncio.timeout(timeout_seconds):
                    return await self._session.ws_connect(
                        format_url(endpoint.host, endpoint.port) + path,
                        proxy=self._get_proxy(endpoint),
                        ssl=self._select_context(endpoint),
                        server_hostname=_get_server_hostname(endpoint),
                        max_msg_size=max_message_bytes,
                        autoping=not receives_pongs,
                        timeout=aiohttp.ClientWSTimeout(ws_close=0.1),
                    )
            except aiohttp.WSServerHandshakeError as error:
                if error.status != 403:
                    raise
        raise RequestError(
            ErrorCode.FORBIDDEN,
            f"{endpoint.name} refused this certificate: its key is revoked or not in the roster",
        )


async def _read_error_body(response: aiohttp.ClientResponse) -> ErrorBody | None:
    try:
        return msgspec.json.decode(await read_limited(response.content, 2**16), type=ErrorBody)
    except (msgspec.DecodeError, UnicodeDecodeError, ProtocolError):
        return None


async def _read_error(endpoint: Endpoint, response: aiohttp.ClientResponse) -> Exception:
    if (error := await _read_error_body(response)) is None:
        return ServerError(f"{endpoint.name} answered with HTTP status {response.status}")
    if error.code is ErrorCode.UNAVAILABLE:
        return ServerError(f"{endpoint.name} is unavailable: {error.message}")
    if error.code is ErrorCode.ARCHIVE_UNAVAILABLE:
        return ArchiveUnavailableError(f"{endpoint.name}: {error.message}")
    if error.code is ErrorCode.REDIRECT:
        return RedirectError(error.node)
    return RequestError(error.code, error.message, error.signed_revocation)


class NodeClient(HttpClient):
    """The client of a site or an operator. Without `proxy`, HTTPS_PROXY and NO_PROXY apply."""

    _handler_type = _ShortQueueHandler

    def __init__(
        self,
        directory: ClientDirectory,
        *,
        proxy: str | None = None,
        socket_factory: SocketFactory | None = None,
        max_rate: int | None = None,
    ) -> None:
        self.endpoints = directory.config.endpoints
        for endpoint in self.endpoints:
            select_proxy(endpoint, proxy)  # An invalid URL fails here, not in a retry loop.
        super().__init__(
            create_client_context(directory),
            get_proxy=lambda endpoint: select_proxy(endpoint, proxy),
            socket_factory=socket_factory,
            max_rate=max_rate,
        )
        self._directory = directory
        self._shared_addresses = find_shared_addresses(self.endpoints)
        self._contexts_by_name: dict[str, ssl.SSLContext] = {}
        self._connector.node_count = len(self.endpoints)

    def _select_context(self, endpoint: Endpoint) -> ssl.SSLContext:
        if (endpoint.host, endpoint.port) not in self._shared_addresses:
            return self.ssl_context
        contexts, name = self._contexts_by_name, endpoint.name
        if name not in contexts:
            contexts[name] = create_named_node_context(self._directory, name)
            self._connector.node_count = max(self._connector.node_count, len(contexts))
        return contexts[name]
