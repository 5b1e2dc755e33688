"""TCP port forwarding between nodes, with throttles, and partitions that behave as a black hole.

Across a partition no byte, FIN or RST is delivered. Established connections continue after the
partition heals, as they do when TCP retransmits. The proxy runs on its own thread.
"""

import asyncio
import contextlib
import functools
import socket
import threading
from collections.abc import Callable, Collection, Coroutine, Mapping
from typing import Any

import uvloop

from secagg.administration.ports import LOOPBACK_HOST
from secagg.concurrency import Notifier, wait_until_cancelled
from secagg.simulation.nodes.socket_owner import SocketOwners
from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES, Throttles

_BUFFER_BYTES = 256 * 1024
_POLL_SECONDS = 0.05

Route = frozenset[str | None]
"""The names of both ends. None is a source that exited before it was identified."""


class PartitionProxy:
    def __init__(
        self, get_node_names: Callable[[], Mapping[int, str]], throttles: Throttles
    ) -> None:
        """`get_node_names` returns the name of each running node by its process group ID."""
        self._owners, self._throttles = SocketOwners(get_node_names), throttles
        self._isolated_names: frozenset[str] = frozenset()
        self._cut_routes: set[Route] = set()
        self.black_hole_names: set[str] = set()
        """A connection stalls for good once one of these nodes sends more than one segment."""
        self._changed = Notifier()
        self._servers: list[asyncio.Server] = []
        self._connection_tasks: set[asyncio.Task[None]] = set()
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def forward_port(self, node_name: str, listener: socket.socket, target_port: int) -> None:
        """Take ownership of `listener`, and forward its connections to the node."""

        async def start_server() -> None:
            accept = functools.partial(self._accept_connection, node_name, target_port)
            self._servers.append(
                await asyncio.start_server(accept, sock=listener, backlog=1024, limit=_BUFFER_BYTES)
            )

        self._run_on_loop(start_server())

    def set_isolated_nodes(self, node_names: Collection[str]) -> None:
        """Cut each of `node_names` off from every other node, and heal all other paths."""
        self._isolated_names = frozenset(node_names)
        self._loop.call_soon_threadsafe(self._changed.notify)

    def cut_route(self, first_name: str, second_name: str) -> None:
        self._cut_routes.add(frozenset((first_name, second_name)))

    def close(self) -> None:
        async def cancel_connections() -> None:
            for server in self._servers:
                server.close()
            for task in self._connection_tasks:
                task.cancel()
            await asyncio.gather(*self._connection_tasks, return_exceptions=True)

        self._run_on_loop(cancel_connections())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_on_loop(self, coroutine: Coroutine[Any, Any, None]) -> None:
        asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _is_open(self, route: Route) -> bool:
        if route in self._cut_routes:
            return False
        if None in route:
            return not self._isolated_names
        return len(route) == 1 or route.isdisjoint(self._isolated_names)

    def _accept_connection(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._serve_connection(name, port, reader, writer))
        self._connection_tasks.add(task)
        task.add_done_callback(self._connection_tasks.discard)

    async def _serve_connection(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            addresses = map(writer.get_extra_info, ("peername", "sockname"))
            client_name = await self._owners.find_owner(*addresses)
            route = frozenset((name, client_name))
            early_data = b""
            while not self._is_open(route):
                with contextlib.suppress(TimeoutError):
                    data = await asyncio.wait_for(reader.read(_BUFFER_BYTES), _POLL_SECONDS)
                    if not data:
                        return  # The client gave up, as it would after unanswered SYNs.
                    early_data += data
            node_reader, node_writer = await asyncio.open_connection(
                LOOPBACK_HOST, port, limit=_BUFFER_BYTES
            )
            with contextlib.closing(node_writer):
                # An autotuned buffer would hold seconds of a throttled link's data.
                for stream in (writer, node_writer):
                    if not stream.is_closing():
                        endpoint = stream.get_extra_info("socket")
                        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
                node_writer.write(early_data)
                await asyncio.gather(
                    self._copy_stream(client_name, name, reader, node_writer),
                    self._copy_stream(name, client_name, node_reader, writer),
                )

    async def _copy_stream(
        self,
        source: str | None,
        sink: str | None,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        route, throttles = frozenset((source, sink)), self._throttles

        async def wait_for_route() -> None:
            while not self._is_open(route):
                await self._changed.wait()

        try:
            while True:
                data = await reader.read(throttles.limit_quantum(source, sink, _BUFFER_BYTES))
                is_oversized = len(data) > ETHERNET_SEGMENT_BYTES
                if is_oversized and source != sink and source in self.black_hole_names:
                    await wait_until_cancelled()
                await throttles.pass_bytes(source, sink, len(data))
                await wait_for_route()
                if writer.is_closing():
                    return
                if not data:
                    writer.write_eof()
                    return
                writer.write(data)
                await writer.drain()
        except OSError:
            await wait_for_route()
            writer.close()
