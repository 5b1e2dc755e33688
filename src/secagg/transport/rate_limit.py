"""Limits the bytes of all connections of one client together, in each direction.

Each TCP connection is relayed to a local socket pair, on which aiohttp runs TLS. So the limit
covers handshakes, WebSockets and proxies, and to every layer above it looks like a slow link.
"""

import asyncio
import contextlib
import socket
from typing import Any

from aiohttp.client_proto import ResponseHandler

from secagg.concurrency import get_monotonic_time
from secagg.transport.node_routing import RoutingConnector

_PIECE_SECONDS = 0.02
"""Connections take turns in pieces of this duration, so a heartbeat waits no longer for one."""
_MIN_PIECE_BYTES = 1024
_MAX_PIECE_BYTES = 256 * 1024
_RECEIVE_BUFFER_SECONDS = 0.125
"""Linux doubles it. The buffer bounds a sender's burst, and must cover one round trip."""
_MIN_RECEIVE_BUFFER_BYTES = 8 * 1024
_MAX_RECEIVE_BUFFER_BYTES = 208 * 1024
"""Linux's default `rmem_max`. Only its automatic tuning gives a larger buffer."""


class RateLimiter:
    """A token bucket that serves its callers in order. `rate` is in bytes a second."""

    def __init__(self, rate: int) -> None:
        self._rate = rate
        self.piece_size = min(max(int(rate * _PIECE_SECONDS), _MIN_PIECE_BYTES), _MAX_PIECE_BYTES)
        self._reserved_until = 0.0

    async def acquire_bytes(self, byte_count: int) -> None:
        now = get_monotonic_time()
        start = max(self._reserved_until, now - _PIECE_SECONDS)
        self._reserved_until = start + byte_count / self._rate
        await asyncio.sleep(self._reserved_until - now)


async def _relay_bytes(
    source: asyncio.StreamReader, target: asyncio.StreamWriter, limiter: RateLimiter
) -> None:
    """Closing `target` also ends the opposite direction, which reads from it."""
    with contextlib.suppress(OSError), contextlib.closing(target):
        while piece := await source.read(limiter.piece_size):
            await limiter.acquire_bytes(len(piece))
            if target.is_closing():
                return
            target.write(piece)
            await target.drain()


class RateLimitedConnector(RoutingConnector):
    def __init__(self, rate: int, **options: Any) -> None:
        """`rate` is in bytes a second of TCP payload."""
        super().__init__(**options)
        self._uplink = RateLimiter(rate)
        self._downlink = RateLimiter(rate)
        self._buffer_size = max(int(rate * _RECEIVE_BUFFER_SECONDS), _MIN_RECEIVE_BUFFER_BYTES)
        self._relays: set[asyncio.Task[None]] = set()
        create_socket = self._socket_factory or (lambda info: socket.socket(*info[:3]))
        self._socket_factory = lambda info: self._limit_receive_buffer(create_socket(info))

    def _limit_receive_buffer(self, sock: socket.socket) -> socket.socket:
        if self._buffer_size <= _MAX_RECEIVE_BUFFER_BYTES:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self._buffer_size)
        return sock

    async def _wrap_create_connection(
        self, *arguments: Any, addr_infos: Any, req: Any, timeout: Any, **options: Any
    ) -> tuple[asyncio.Transport, ResponseHandler]:
        reader = asyncio.StreamReader(self._downlink.piece_size)
        protocol = asyncio.StreamReaderProtocol(reader)
        error_option = {key: options[key] for key in options.keys() & {"client_error"}}
        transport, _ = await super()._wrap_create_connection(
            lambda: protocol, addr_infos=addr_infos, req=req, timeout=timeout, **error_option
        )
        writer = asyncio.StreamWriter(transport, protocol, reader, self._loop)
        with contextlib.ExitStack() as stack:
            stack.callback(transport.abort)
            client_end, relay_end = map(stack.enter_context, socket.socketpair())
            # Bytes in this buffer count as sent.
            client_end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._uplink.piece_size)
            local_reader, local_writer = await asyncio.open_unix_connection(
                sock=relay_end, limit=self._uplink.piece_size
            )
            stack.pop_all()
        for relay in (
            _relay_bytes(local_reader, writer, self._uplink),
            _relay_bytes(reader, local_writer, self._downlink),
        ):
            self._relays.add(task := asyncio.create_task(relay))
            task.add_done_callback(self._relays.discard)
        return await self._wrap_existing_connection(
            *arguments, sock=client_end, req=req, timeout=timeout, **options
        )

    async def close(self, **options: Any) -> None:
        await super().close(**options)
        for task in self._relays:
            task.cancel()
        await asyncio.gather(*self._relays, return_exceptions=True)
