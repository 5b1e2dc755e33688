"""TCP port forwarding between nodes, with partitions that behave as a black hole.

Across a partition no byte, FIN or RST is delivered. Established connections continue after the
partition heals, as they do when TCP retransmits.
"""

import contextlib
import socket
import threading
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from secagg.administration.ports import LOOPBACK_HOST
from secagg.simulation.socket_owner import find_peer_group

_BUFFER_BYTES = 256 * 1024


@dataclass(eq=False)
class _Connection:
    destination_name: str
    sockets: list[socket.socket]
    source_name: str | None = None


class PartitionProxy:
    def __init__(self, get_node_names: Callable[[], Mapping[int, str]]) -> None:
        """`get_node_names` returns the name of each running node by its process group ID."""
        self._get_node_names = get_node_names
        self._condition = threading.Condition()
        self._isolated_names: frozenset[str] = frozenset()
        self._connections: set[_Connection] = set()
        self._listeners: list[socket.socket] = []

    def forward_port(self, node_name: str, listener: socket.socket, target_port: int) -> None:
        """Take ownership of `listener`, and forward its connections to the node."""
        self._listeners.append(listener)
        _start_thread(self._accept_connections, node_name, listener, target_port)

    def set_isolated_nodes(self, node_names: Collection[str]) -> None:
        """Cut each of `node_names` off from every other node, and heal all other paths."""
        with self._condition:
            self._isolated_names = frozenset(node_names)
            self._condition.notify_all()

    def close(self) -> None:
        for listener in self._listeners:
            _shut_down(listener, socket.SHUT_RDWR)
            listener.close()
        self.set_isolated_nodes(())
        with self._condition:
            for connection in self._connections:
                for endpoint in connection.sockets:
                    _shut_down(endpoint, socket.SHUT_RDWR)

    def _is_blocked(self, connection: _Connection) -> bool:
        if not self._isolated_names:
            return False
        # An unknown source has closed its socket already, and may have been an isolated node.
        names = {connection.source_name, connection.destination_name}
        return None in names or (len(names) == 2 and not names.isdisjoint(self._isolated_names))

    def _wait_for_path(self, connection: _Connection) -> None:
        with self._condition:
            self._condition.wait_for(lambda: not self._is_blocked(connection))

    def _accept_connections(self, name: str, listener: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                connection = _Connection(name, [listener.accept()[0], socket.socket()])
                _start_thread(self._serve_connection, connection, target_port)

    def _serve_connection(self, connection: _Connection, target_port: int) -> None:
        client, server = connection.sockets
        with self._condition:
            self._connections.add(connection)
        with client, server:
            with contextlib.suppress(OSError):
                names = self._get_node_names()
                connection.source_name = names.get(find_peer_group(client, names) or 0)
                self._wait_for_path(connection)
                server.connect((LOOPBACK_HOST, target_port))
                for endpoint in connection.sockets:
                    endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                reverse_thread = _start_thread(self._copy_stream, connection, server, client)
                self._copy_stream(connection, client, server)
                reverse_thread.join()
            with self._condition:
                self._connections.discard(connection)

    def _copy_stream(
        self, connection: _Connection, source: socket.socket, destination: socket.socket
    ) -> None:
        buffer = memoryview(bytearray(_BUFFER_BYTES))
        try:
            while size := source.recv_into(buffer):
                self._wait_for_path(connection)
                destination.sendall(buffer[:size])
            direction = socket.SHUT_WR
        except OSError:
            direction = socket.SHUT_RDWR
        self._wait_for_path(connection)
        _shut_down(destination, direction)


def _shut_down(endpoint: socket.socket, direction: int) -> None:
    with contextlib.suppress(OSError):
        endpoint.shutdown(direction)


def _start_thread(function: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
