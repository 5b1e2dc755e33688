"""The HTTP server of every port: error responses, parameter parsing and ranged bodies."""

import asyncio
import functools
import logging
import re
import secrets
from collections.abc import Awaitable, Callable, Iterable
from operator import methodcaller
from typing import Any, NoReturn, cast

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from cryptography import x509

from secagg.concurrency import open_in_thread
from secagg.coordinator.request_body import close_after_bypass
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.identity.certificates import parse_subject
from secagg.identity.revocations import RevocationSet
from secagg.identity.server_tls import ServerCredentials
from secagg.protocol.operations import COMMAND_ID_BYTES
from secagg.protocol.wire import DIGEST_BYTES, BytesLike, encode
from secagg.storage.blobs import PIECE_BYTES, BlobReader
from secagg.storage.store import StoreDamageError
from secagg.transport.client import CHUNK_BYTES, ArchiveUnavailableError, read_limited
from secagg.transport.errors import (
    HTTP_STATUS_BY_CODE,
    ErrorBody,
    ErrorCode,
    RedirectError,
    RequestError,
)
from secagg.transport.listeners import create_listener
from secagg.transport.tls_server import accept_forever
from secagg.transport.traffic import server_traffic

logger = logging.getLogger(__name__)

HANDLER_OPTIONS: dict[str, Any] = {
    "access_log": None,
    "auto_decompress": False,
    "keepalive_timeout": 75.0,
    "lingering_time": 1.0,
    "read_bufsize": CHUNK_BYTES,
}
_BODY_TIMEOUT_SECONDS = 60.0
_UNAVAILABLE_ERRORS = (
    UnavailableError,
    StoreDamageError,
    TimeoutError,
    ConnectionError,
    aiohttp.ClientError,
)


@web.middleware
async def _render_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except RedirectError as error:
        return create_error_response(ErrorBody(error.code, error.message, node=error.node_name))
    except RequestError as error:
        code, message = error.code, error.message
    except ArchiveUnavailableError as error:
        code, message = ErrorCode.ARCHIVE_UNAVAILABLE, str(error)
    except _UNAVAILABLE_ERRORS as error:
        code, message = ErrorCode.UNAVAILABLE, str(error) or type(error).__name__
    except FileNotFoundError as error:  # Pruning does not wait for the transfers of an attempt.
        logger.info("a file was deleted during %s %s: %s", request.method, request.path, error)
        code, message = ErrorCode.UNAVAILABLE, "a file of this request was deleted"
    except OSError as error:
        logger.error("disk error in %s %s: %s", request.method, request.path, error)
        code, message = ErrorCode.UNAVAILABLE, f"disk error: {error.strerror}"
    except SecaggError as error:
        code, message = ErrorCode.BAD_REQUEST, str(error)
    if request.writer.output_size and request.transport is not None:
        request.transport.abort()  # The response has begun, so only a broken stream can signal it.
    return create_error_response(ErrorBody(code, message))


def create_error_response(body: ErrorBody) -> web.Response:
    return web.json_response(msgspec.to_builtins(body), status=HTTP_STATUS_BY_CODE[body.code])


def _create_revocation_check(revocations: RevocationSet) -> Middleware:
    @web.middleware
    async def refuse_revoked_key(request: web.Request, handler: Handler) -> web.StreamResponse:
        if (transport := request.transport) is None:
            raise ConnectionResetError("the client has disconnected")
        certificate = transport.get_extra_info("peer_certificate")
        if refusal := revocations.admit_connection(transport, certificate, methodcaller("abort")):
            entry = revocations.find_revocation_by_time(certificate)
            return create_error_response(ErrorBody(ErrorCode.FORBIDDEN, refusal, entry or b""))
        return await handler(request)

    return refuse_revoked_key


@functools.lru_cache(maxsize=64)
def _find_node_name(certificate: bytes) -> str | None:
    role, name = parse_subject(x509.load_der_x509_certificate(certificate).subject)
    return name if role == "node" else None


@web.middleware
async def _count_peer_bodies(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A large body shows that its sender is busy, which only the receiver can measure."""
    certificate = request.get_extra_info("peer_certificate")
    is_arriving = certificate and not request.content.is_eof()
    if not (is_arriving and (name := _find_node_name(certificate))):
        return await handler(request)
    with server_traffic.track_body(name, request.content):
        return await handler(request)


async def serve_forever(
    routes: Iterable[web.AbstractRouteDef],
    host: str,
    port: int,
    credentials: ServerCredentials,
    *,
    middlewares: Iterable[Middleware] = (),
    create_protocol: Callable[[web.Server], asyncio.Protocol] = lambda server: server(),
) -> NoReturn:
    """All workers of a node listen on the same ports."""
    application = web.Application(
        middlewares=[
            _render_errors,
            _create_revocation_check(credentials.revocations),
            _count_peer_bodies,
            *middlewares,
        ]
    )
    application.add_routes(routes)
    application.on_response_prepare.append(close_after_bypass)
    runner = web.AppRunner(application, handler_cancellation=True, **HANDLER_OPTIONS)
    await runner.setup()
    server = cast(web.Server, runner.server)  # It is None only before `setup`.
    try:
        listener = create_listener(host, port)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from None
    await accept_forever(listener, credentials.get_context, lambda: create_protocol(server))


def parse_integer(
    request: web.Request, name: str, *, default: int | None = None, maximum: int = 10**12 - 2000
) -> int:
    text = request.match_info.get(name) or request.query.get(name)
    if text is None and default is not None:
        return default
    if (
        text is None
        or not (text.isascii() and text.isdigit() and len(text) < 20)
        or int(text) > maximum
    ):
        raise RequestError(ErrorCode.BAD_REQUEST, f"{name} must be an integer from 0 to {maximum}")
    return int(text)


def parse_digest(request: web.Request, name: str) -> bytes:
    try:
        digest = bytes.fromhex(request.match_info[name])
    except ValueError:
        digest = b""
    if len(digest) != DIGEST_BYTES:
        raise RequestError(ErrorCode.BAD_REQUEST, f"{name} must be {DIGEST_BYTES} bytes in hex")
    return digest


def parse_avoided_names(request: web.Request) -> frozenset[str] | None:
    """Return the nodes to which a transfer must not be redirected; None forbids any redirect."""
    text = request.query.get("avoid")
    return None if text is None else frozenset(filter(None, text.split(",")))


def parse_command_id(request: web.Request) -> bytes:
    """A command without the parameter `id` gets a new one."""
    if (text := request.query.get("id")) is None:
        return secrets.token_bytes(COMMAND_ID_BYTES)
    if not re.fullmatch(f"[0-9a-f]{{{2 * COMMAND_ID_BYTES}}}", text):
        raise RequestError(ErrorCode.BAD_REQUEST, f"id must be {COMMAND_ID_BYTES} bytes in hex")
    return bytes.fromhex(text)


def parse_range(request: web.Request, size: int) -> tuple[int, int]:
    """Return the start and the end of the requested part of `size` bytes."""
    try:
        start, stop, _ = request.http_range.indices(size)
    except ValueError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, f"invalid Range header: {error}") from None
    return start, stop


def get_content_length(request: web.Request, max_bytes: int) -> int:
    length = request.content_length if request.body_exists else 0
    if length is None or length > max_bytes:
        raise RequestError(
            ErrorCode.TOO_LARGE, f"Content-Length={length}, expected at most {max_bytes}"
        )
    return length


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
        return await read_limited(request.content, get_content_length(request, max_bytes))


def create_response(document: object) -> web.Response:
    return web.Response(body=encode(document))


async def send_bytes(request: web.Request, data: BytesLike) -> web.StreamResponse:
    async def read_piece(offset: int) -> memoryview:
        return memoryview(data)[offset : offset + PIECE_BYTES]

    return await send_pieces(request, len(data), read_piece)


async def send_blob(
    request: web.Request, reader: BlobReader, on_sent: Callable[[int], None] = lambda size: None
) -> web.StreamResponse:
    """Only a piece that is not in the page cache costs a switch of threads."""

    async def read_piece(offset: int) -> memoryview:
        piece = reader.read_cached_piece(file, offset)
        return piece or await asyncio.to_thread(reader.read_piece, offset)

    async with open_in_thread(reader.open_file) as file:
        return await send_pieces(request, reader.size, read_piece, on_sent)


async def send_pieces(
    request: web.Request,
    size: int,
    read_piece: Callable[[int], Awaitable[memoryview]],
    on_sent: Callable[[int], None] = lambda size: None,
) -> web.StreamResponse:
    """Stream all `size` bytes, or the part that a Range header selects.

    `read_piece` returns at least one byte from the given offset.
    """
    start, stop = parse_range(request, size)
    response = web.StreamResponse()
    if "Range" in request.headers:
        if start >= stop:
            return web.json_response(
                {"code": ErrorCode.BAD_REQUEST, "message": f"Range exceeds size={size}"},
                status=416,
                headers={"Content-Range": f"bytes */{size}"},
            )
        response.set_status(206)
        response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
    response.content_length = stop - start
    if request.method == "HEAD":  # `web.get` routes it here, and `write` would send a body.
        return response
    while start < stop:
        await asyncio.sleep(0)  # A write to a fast peer never suspends; let heartbeats run.
        piece = (await read_piece(start))[: stop - start]
        await response.prepare(request)
        await response.write(piece)
        on_sent(len(piece))
        start += len(piece)
    return response
