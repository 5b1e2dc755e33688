"""A connection pool that shrinks after a burst, and resets abandoned connections."""

import contextlib
import socket
import struct

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey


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

    def _release(
        self, key: ConnectionKey, protocol: ResponseHandler, *, should_close: bool = False
    ) -> None:
        # An incomplete response shows only in `protocol`. A WebSocket's close frame must arrive.
        if (should_close or protocol.should_close) and not protocol.upgraded:
            _reset_connection(protocol)
        super()._release(key, protocol, should_close=should_close)
        if (connections := self._conns.get(key)) and connections[-1][0] is protocol:
            connections.rotate()
