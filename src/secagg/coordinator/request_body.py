"""Streams a large request body from the TLS transport, without aiohttp's parser.

A server whose handlers call `iterate_body` must run `close_after_bypass` before each response.
"""

from collections.abc import AsyncGenerator, Callable

from aiohttp import web

from secagg.concurrency import get_aligned_delay
from secagg.protocol.wire import BytesLike
from secagg.transport.tls_server import TlsTransport

URGENT_READ_COUNT = 8
"""For each interval of `iterate_body`, while something waits for the body's next bytes."""
_MIN_BYPASSED_BYTES = 2**20
"""A smaller body would not repay the setup of a bypass."""
_MAX_SKIPPED_BYTES = 8 * 2**20
"""Up to this size, advancing the parser costs the server less than the client's next handshake."""
_FILLER = bytes(2**16)
_IS_PARSER_BYPASSED = web.RequestKey("is_parser_bypassed", bool)


async def close_after_bypass(request: web.Request, response: web.StreamResponse) -> None:
    """aiohttp's parser still expects the bypassed bytes, so it cannot find the next request."""
    if request.get(_IS_PARSER_BYPASSED):
        response.force_close()
        response.headers["Connection"] = "close"


def _advance_parser(request: web.Request, bypassed_size: int) -> None:
    """Pass `bypassed_size` zeros through the parser, so that the connection stays usable."""
    for offset in range(0, bypassed_size, len(_FILLER)):
        request.protocol.data_received(_FILLER[: bypassed_size - offset])
        request.content.read_nowait()
    request[_IS_PARSER_BYPASSED] = not request.content.at_eof()


async def iterate_body(
    request: web.Request, interval_seconds: float, is_urgent: Callable[[], bool] = lambda: False
) -> AsyncGenerator[BytesLike, None]:
    """Yield the body in chunks, each valid until the next. The caller must close the generator.

    A large body bypasses aiohttp's parser and its copies. The bytes of an incomplete chunk then
    wait in the socket until a multiple of `interval_seconds`, at most 1.5 intervals, so that all
    slow bodies of a process share one wake-up. While `is_urgent()`, the interval is divided by
    `URGENT_READ_COUNT`.
    """
    remaining_size, transport = request.content_length or 0, request.transport
    if remaining_size < _MIN_BYPASSED_BYTES or not isinstance(transport, TlsTransport):
        async for chunk in request.content.iter_any():
            yield chunk
        return
    # Nothing is yielded before the bypass, or the parser would keep receiving meanwhile.
    parsed = b"".join(iter(request.content.read_nowait, b""))
    if not (remaining_size := remaining_size - len(parsed)):
        yield parsed
        return
    request[_IS_PARSER_BYPASSED] = True
    bypassed_size = remaining_size
    with transport.bypass_protocol():
        if parsed:
            yield parsed
        del parsed
        while remaining_size > 0:
            seconds = interval_seconds / (URGENT_READ_COUNT if is_urgent() else 1)
            delay_seconds = get_aligned_delay(seconds)
            if delay_seconds < seconds / 2:  # A fast body then still fills its chunk.
                delay_seconds += seconds
            async with transport.receive_chunk(remaining_size, delay_seconds) as records:
                data = records[:remaining_size]
                remaining_size -= len(records)
                if data:
                    yield data
        # Any bytes behind the body are lost, so the connection must then close after the response.
        if remaining_size == 0 and bypassed_size <= _MAX_SKIPPED_BYTES:
            _advance_parser(request, bypassed_size)
