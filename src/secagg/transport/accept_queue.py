"""The connections that wait for a TLS handshake, newest first.

In order of arrival, an overloaded server reaches each connection only as its client gives up. It
then completes none, and the clients' retries keep it overloaded; see journal/simulator.md.
"""

import asyncio
import contextlib
import itertools
import socket
from collections import deque
from typing import Any

from secagg.concurrency import accept_connection

_TCP_ESTABLISHED = 1


class AcceptQueue:
    def __init__(self, listener: socket.socket, max_count: int) -> None:
        """Beyond `max_count` waiting connections, the oldest is closed."""
        self._listener, self._max_count = listener, max_count
        self._connections: deque[tuple[int, socket.socket, Any]] = deque()
        self._indexes = itertools.count()

    def close(self) -> None:
        while self._connections:
            self._connections.pop()[1].close()

    async def take_newest(self) -> tuple[int, socket.socket, Any]:
        """Return the index of arrival, the socket and the peer's address.

        Every call yields to the loop, so that handshakes cannot starve established connections.
        """
        while True:
            if self._connections:
                await asyncio.sleep(0)
            else:
                self._add_connection(*await accept_connection(self._listener))
            with contextlib.suppress(OSError):  # `accept_connection` raises a persistent error.
                for _ in range(socket.SOMAXCONN):
                    self._add_connection(*self._listener.accept())
            while self._connections:
                index, sock, peer_address = self._connections.pop()
                if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED:
                    return index, sock, peer_address
                sock.close()  # Its client has given up.

    def _add_connection(self, sock: socket.socket, peer_address: Any) -> None:
        sock.setblocking(False)
        self._connections.append((next(self._indexes), sock, peer_address))
        if len(self._connections) > self._max_count:
            self._connections.popleft()[1].close()
