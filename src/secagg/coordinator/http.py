"""The HTTP server of every port: error responses, parameter parsing and ranged bodies."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Callable, Iterable
from typing import Any, NoReturn, cast

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.identity.server_tls import ServerCredentials
from secagg.protocol.wire import DIGEST_BYTES, BytesLike, encode
from secagg.transport.client import CHUNK_BYTES, iterate_chunks, read_limited
from secagg.transport.errors import HTTP_STATUS_BY_CODE, ErrorCode, RequestError
from secagg.transport.tls_records import allocate_buffer
from secagg.transport.tls_server import TlsTransport, accept_forever, create_listener

logger = logging.getLogger(__name__)

HANDLER_OPTIONS: dict[str, Any] = {
    "access_log": None,
    "auto_decompress": False,
    "keepalive_timeout": 75.0,
    "lingering_time": 1.0,
    "read_bufsize": CHUNK_BYTES,
}
_BODY_TIMEOUT_SECONDS = 60.0
_RESPONSE_CHUNK_BYTES = 2**20
"""The server's transport does not copy a chunk, so a large one only saves calls."""
_MIN_BYPASSED_BYTES = 2**20
"""A bypass costs the client a new connection, which a smaller body would not repay."""
_BODY_CHUNK_BYTES = 2**19
_BODY_CHUNK_SECONDS = 0.25
_IS_PARSER_BYPASSED = web.RequestKey("is_parser_bypassed", bool)


async def _close_after_bypass(request: web.Request, response: web.StreamResponse) -> None:
    """aiohttp's parser still expects the bypassed bytes, so it cannot find the next request."""
    if request.get(_IS_PARSER_BYPASSED):
        response.force_close()
        response.headers["Connection"] = "close"


@web.middleware
async def _render_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except RequestError as error:
        code, message = error.code, error.message
    except (UnavailableError, TimeoutError, ConnectionError, aiohttp.ClientError) as error:
        code, message = ErrorCode.UNAVAILABLE, str(error) or type(error).__name__
    except OSError as error:
        logger.error("disk error in %s %s: %s", request.method, request.path, error)
        code, message = ErrorCode.UNAVAILABLE, f"disk error: {error.strerror}"
    except SecaggError as error:
        code, message = ErrorCode.BAD_REQUEST, str(error)
    if request.writer.output_size and request.transport is not None:
        request.transport.abort()  # The response has begun, so only a broken stream can signal it.
    return web.json_response({"code": code, "message": message}, status=HTTP_STATUS_BY_CODE[code])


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
    application = web.Application(middlewares=[_render_errors, *middlewares])
    application.add_routes(routes)
    application.on_response_prepare.append(_close_after_bypass)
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


async def iterate_body(request: web.Request, offset: int = 0) -> AsyncGenerator[BytesLike, None]:
    """Yield the body in chunks, each valid until the next. The caller must close the generator.

    A large body bypasses aiohttp's parser and its copies. Its chunks end at multiples of
    `_BODY_CHUNK_BYTES` in a file where it begins at `offset`, so the page cache uses large folios.
    """
    remaining_size, transport = request.content_length or 0, request.transport
    if remaining_size < _MIN_BYPASSED_BYTES or not isinstance(transport, TlsTransport):
        async for chunk in request.content.iter_any():
            yield chunk
        return
    stop = offset + remaining_size
    while chunk := request.content.read_nowait():
        offset += len(chunk)
        yield chunk
    if offset == stop:
        return
    request[_IS_PARSER_BYPASSED] = True
    buffer = allocate_buffer(_BODY_CHUNK_BYTES)
    with transport.bypass_protocol():
        while offset < stop:
            size = min(stop - offset, _BODY_CHUNK_BYTES - offset % _BODY_CHUNK_BYTES)
            if size := await transport.receive_into(buffer[:size], _BODY_CHUNK_SECONDS):
                offset += size
                yield buffer[:size]


def create_response(document: object) -> web.Response:
    return web.Response(body=encode(document))


async def send_bytes(
    request: web.Request, data: BytesLike, on_sent: Callable[[int], None] = lambda size: None
) -> web.StreamResponse:
    """Stream `data`, or the part that a Range header selects."""
    try:
        start, stop, _ = request.http_range.indices(len(data))
    except ValueError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, f"invalid Range header: {error}") from None
    response = web.StreamResponse()
    if "Range" in request.headers:
        if start >= stop:
            return web.json_response(
                {"code": ErrorCode.BAD_REQUEST, "message": f"Range exceeds size={len(data)}"},
                status=416,
                headers={"Content-Range": f"bytes */{len(data)}"},
            )
        response.set_status(206)
        response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(data)}"
    response.content_length = stop - start
    if request.method == "HEAD":  # `web.get` routes it here, and `write` would send a body.
        return response
    await response.prepare(request)
    async for chunk in iterate_chunks(memoryview(data)[start:stop], _RESPONSE_CHUNK_BYTES):
        await response.write(chunk)
        on_sent(len(chunk))
        await asyncio.sleep(0)  # A fast reader never blocks the write; let control messages pass.
    return response
