"""A connection pool that shrinks after a burst, and resets abandoned connections."""

import asyncio
import contextlib
import socket
import struct
import time
from collections.abc import Mapping

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey

MAX_IDLE_COUNT = 2
"""The connections to one endpoint that stay open for the whole keep-alive timeout."""
SURPLUS_TIMEOUT_SECONDS = 1.0
"""The others close after one to two times this. A peer's pause of seconds leaves dozens."""


def _reset_connection(protocol: ResponseHandler) -> None:
    """Discard unsent bytes. A graceful close sends up to 1.5 MiB, in competition with the retry."""
    if (transport := protocol.transport) is not None and not transport.is_closing():
        if (sock := transport.get_extra_info("socket")) is not None:
            with contextlib.suppress(OSError):  # The peer may have reset the connection already.
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        protocol.abort()


class LifoConnector(aiohttp.TCPConnector):
    """Reuses the most recently released connection, so that surplus ones reach their timeout.

    aiohttp reuses the oldest. Steady requests then keep every connection of the largest burst
    open, each with a TLS buffer of 256 KiB.
    """

    _surplus_timer: asyncio.TimerHandle | None = None
    _idle_counts: Mapping[tuple[str, int | None], int] = {}
    """By host and port, where it is not `MAX_IDLE_COUNT`."""

    def set_idle_count(self, host: str, port: int, count: int) -> None:
        """Keep up to `count` connections to that endpoint for the whole keep-alive timeout."""
        self._idle_counts = {**self._idle_counts, (host.lower(), port): count}

    def _get_idle_count(self, key: ConnectionKey) -> int:
        return max(self._idle_counts.get((key.host, key.port), 0), MAX_IDLE_COUNT)

    def _release(
        self, key: ConnectionKey, protocol: ResponseHandler, *, should_close: bool = False
    ) -> None:
        # An incomplete response shows only in `protocol`. A WebSocket's close frame must arrive.
        if (should_close or protocol.should_close) and not protocol.upgraded:
            _reset_connection(protocol)
        super()._release(key, protocol, should_close=should_close)
        if (connections := self._conns.get(key)) and connections[-1][0] is protocol:
            connections.rotate()
            if len(connections) > self._get_idle_count(key):
                self._start_surplus_timer()

    def _start_surplus_timer(self) -> None:
        if self._surplus_timer is None:
            self._surplus_timer = self._loop.call_later(
                SURPLUS_TIMEOUT_SECONDS, self._close_surplus_connections
            )

    def _close_surplus_connections(self) -> None:
        self._surplus_timer = None
        max_release_time = time.monotonic() - SURPLUS_TIMEOUT_SECONDS
        for key, connections in self._conns.items():
            idle_count = self._get_idle_count(key)
            while len(connections) > idle_count and connections[-1][1] <= max_release_time:
                connections.pop()[0].close()
            if len(connections) > idle_count:
                self._start_surplus_timer()
