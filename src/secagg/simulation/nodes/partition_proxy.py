"""TCP port forwarding between nodes, with shaped paths, throttles and silent partitions.

Across a partition no byte, FIN or RST is delivered. Established connections continue after the
partition heals, as they do when TCP retransmits. The proxy runs on its own thread.
"""

import asyncio
import contextlib
import functools
import random
import socket
import threading
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Coroutine, Mapping
from typing import Any

import uvloop

from secagg.administration.authority.ports import LOOPBACK_HOST
from secagg.concurrency import Notifier, wait_until_cancelled
from secagg.simulation.nodes.replica_paths import CongestionWindow, ReplicaPath
from secagg.simulation.nodes.socket_owner import SocketOwners
from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES, Throttles

_BUFFER_BYTES = 256 * 1024
_POLL_SECONDS = 0.05
_MAX_QUEUED_QUANTUM_COUNT = 128
_TIMER_SECONDS = 0.001

Route = frozenset[str | None]
"""The names of both ends. None is a source that exited before it was identified."""


class PartitionProxy:
    """Carries the TCP connections between local nodes, so that a simulation can cut or slow them.

    `forward_port` puts the proxy in front of one port of a node. Call `close` to end its thread.
    """

    def __init__(
        self,
        get_node_names: Callable[[], Mapping[int, str]],
        throttles: Throttles,
        paths: Mapping[tuple[str, str], ReplicaPath] | None = None,
    ) -> None:
        """`get_node_names` returns the name of each running node by its process group ID.

        `paths` shapes the traffic from a source to a sink.
        """
        self._paths = paths or {}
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
            accepted_at = time.monotonic()
            addresses = map(writer.get_extra_info, ("peername", "sockname"))
            client_name = await self._owners.find_owner(*addresses)
            route = frozenset((name, client_name))
            if path := self._paths.get((client_name or "", name)):
                await _sleep_until(accepted_at + path.round_trip_seconds)  # The TCP handshake.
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
        route = frozenset((source, sink))

        async def wait_for_route() -> None:
            while not self._is_open(route):
                await self._changed.wait()

        quanta = self._read_quanta(source, sink, reader)
        if path := self._paths.get((source or "", sink or "")):
            quanta = _shape_stream(quanta, path)
        try:
            async with contextlib.aclosing(quanta):
                async for data in quanta:
                    await wait_for_route()
                    if writer.is_closing():
                        return
                    writer.write(data)
                    await writer.drain()
            await wait_for_route()
            if not writer.is_closing():
                writer.write_eof()
        except OSError:
            await wait_for_route()
            writer.close()

    async def _read_quanta(
        self, source: str | None, sink: str | None, reader: asyncio.StreamReader
    ) -> AsyncGenerator[bytes, None]:
        throttles = self._throttles
        while data := await reader.read(throttles.limit_quantum(source, sink, _BUFFER_BYTES)):
            is_oversized = len(data) > ETHERNET_SEGMENT_BYTES
            if is_oversized and source != sink and source in self.black_hole_names:
                await wait_until_cancelled()
            await throttles.pass_bytes(source, sink, len(data))
            yield data


async def _sleep_until(monotonic_time: float) -> None:
    if (seconds := monotonic_time - time.monotonic()) > _TIMER_SECONDS:
        await asyncio.sleep(seconds)


async def _shape_stream(
    chunks: AsyncIterator[bytes], path: ReplicaPath
) -> AsyncGenerator[bytes, None]:
    """Yield the bytes of `chunks` as they arrive at the other end of `path`."""
    window = CongestionWindow(path, random.Random())
    in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_QUEUED_QUANTUM_COUNT)

    async def send_chunks() -> OSError | None:
        failure = None
        try:
            async for data in chunks:
                while quantum := data[: window.quantum_bytes]:
                    data = data[len(quantum) :]
                    await _sleep_until(window.get_send_time(len(quantum), time.monotonic()))
                    departure_time, arrival_time = window.send(len(quantum), time.monotonic())
                    await in_flight.put((arrival_time, quantum))
                    await _sleep_until(departure_time)
        except OSError as error:
            failure = error
        await in_flight.put((time.monotonic() + path.round_trip_seconds / 2, b""))
        return failure

    sender = asyncio.create_task(send_chunks())
    try:
        while True:
            arrival_time, data = await in_flight.get()
            await _sleep_until(arrival_time)
            if not data:
                break
            yield data
        if error := await sender:
            raise error
    finally:
        sender.cancel()
