"""An HTTP CONNECT proxy that gives each site the rates, delay and resets of its link.

The user name of the proxy URL is the site index. Each connection reserves the site's link for one
quantum at a time, so concurrent connections share it equally. Rates apply to TCP payload.
"""

import asyncio
import base64
import contextlib
import math
import re
import socket
import struct
import time
from collections.abc import Mapping

from secagg.administration.ports import LOOPBACK_HOST
from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES, Throttles, get_departure_time
from secagg.simulation.workload.population import Stream, create_generator
from secagg.simulation.workload.scenario import Link

_QUANTUM_SECONDS = 0.04
_MIN_QUANTUM_BYTES = 512
_MAX_QUANTUM_BYTES = 512 * 1024
_MAX_HEADER_BYTES = 8192
_REQUEST_PATTERN = re.compile(
    rb"CONNECT (\S+):(\d+) .*?\r\nProxy-Authorization: Basic (\S+)\r\n", re.DOTALL | re.IGNORECASE
)


def format_proxy_url(port: int, site_index: int) -> str:
    return f"http://{site_index}:site@{LOOPBACK_HOST}:{port}"


def limit_send_buffer(endpoint: socket.socket, link: Link) -> None:
    """Size a site's buffer for its link. Autotuning on loopback would hold seconds of data."""
    size = int(link.up_mbps * 1e6 / 8 * (link.rtt_ms / 1000 + 2 * _QUANTUM_SECONDS))
    if size < _MAX_QUANTUM_BYTES:
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, max(size, 8192))


class Pacer:
    """One direction of one site's link."""

    def __init__(self, mbps: float) -> None:
        self._bytes_per_second = mbps * 1e6 / 8
        quantum_bytes = int(self._bytes_per_second * _QUANTUM_SECONDS)
        self.quantum_bytes = min(max(quantum_bytes, _MIN_QUANTUM_BYTES), _MAX_QUANTUM_BYTES)
        self.quantum_seconds = self.quantum_bytes / self._bytes_per_second
        self._free_at = float("-inf")

    def reserve_bytes(self, size: int, now: float, rate_factor: float = 1.0) -> float:
        """Return the time at which the last of `size` bytes has left."""
        seconds = size / (self._bytes_per_second * rate_factor)
        self._free_at = get_departure_time(self._free_at, seconds, now)
        return max(self._free_at, now)


class RateProcess:
    """The factor of both rates of one site's link, as a function of time."""

    def __init__(self, link: Link, seed: int, site_index: int, start_time: float) -> None:
        self._link, self._factor = link, 1.0
        self._generator = create_generator(seed, Stream.RATES, site_index)
        self._next_draw_time = start_time

    def get_factor(self, now: float) -> float:
        """`now` must not decrease between calls."""
        link = self._link
        while link.rate_range and self._next_draw_time <= now:
            self._factor = self._generator.uniform(*link.rate_range)
            self._next_draw_time += (
                self._generator.exponential(link.rate_seconds) if link.rate_seconds else math.inf
            )
        return self._factor


class _SiteLink:
    def __init__(self, link: Link, seed: int, site_index: int) -> None:
        self.rates = RateProcess(link, seed, site_index, time.monotonic())
        self.up, self.down = Pacer(link.up_mbps), Pacer(link.down_mbps)
        self.connection_tasks: set[asyncio.Task[None]] = set()


class ShapingProxy:
    """Serves the sites of one link class. It connects only to the ports in `node_names`."""

    def __init__(
        self, link: Link, seed: int, node_names: Mapping[int, str], throttles: Throttles
    ) -> None:
        self._link, self._seed = link, seed
        self._node_names, self._throttles = node_names, throttles
        self._sites: dict[int, _SiteLink] = {}
        self._listener = _create_socket(link.up_mbps)
        self._listener.bind((LOOPBACK_HOST, 0))
        self._listener.listen(socket.SOMAXCONN)
        self.port: int = self._listener.getsockname()[1]

    async def serve_forever(self) -> None:
        loop = asyncio.get_running_loop()
        with self._listener:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    client, _ = await loop.sock_accept(self._listener)
                    tasks.create_task(self._serve_connection(client, tasks))

    async def _reset_connections(self, site_index: int, mean_seconds: float) -> None:
        generator = create_generator(self._seed, Stream.RESETS, site_index)
        while True:
            await asyncio.sleep(generator.exponential(mean_seconds))
            for task in self._sites[site_index].connection_tasks:
                task.cancel()

    async def _serve_connection(self, client: socket.socket, tasks: asyncio.TaskGroup) -> None:
        with client, contextlib.suppress(OSError, ValueError):
            site_index, port = await self._read_request(client)
            if site_index not in self._sites:
                self._sites[site_index] = _SiteLink(self._link, self._seed, site_index)
                if self._link.reset_seconds:
                    tasks.create_task(self._reset_connections(site_index, self._link.reset_seconds))
            site = self._sites[site_index]
            task = tasks.create_task(self._tunnel_connection(client, port, site))
            site.connection_tasks.add(task)
            task.add_done_callback(site.connection_tasks.discard)
            await task

    async def _read_request(self, client: socket.socket) -> tuple[int, int]:
        loop, header = asyncio.get_running_loop(), b""
        while b"\r\n\r\n" not in header and len(header) < _MAX_HEADER_BYTES:
            if not (data := await loop.sock_recv(client, _MAX_HEADER_BYTES)):
                break
            header += data
        match = _REQUEST_PATTERN.match(header)
        if not match or match[1] != LOOPBACK_HOST.encode() or int(match[2]) not in self._node_names:
            await loop.sock_sendall(client, b"HTTP/1.1 403 Forbidden\r\n\r\n")
            raise ValueError("the request is not a CONNECT to a node of the simulation")
        return int(base64.b64decode(match[3]).partition(b":")[0]), int(match[2])

    async def _tunnel_connection(self, client: socket.socket, port: int, site: _SiteLink) -> None:
        loop, rtt_seconds = asyncio.get_running_loop(), self._link.rtt_ms / 1000
        with _create_socket(self._link.down_mbps) as server:
            is_closed_cleanly = False
            try:
                await asyncio.sleep(rtt_seconds)  # The TCP handshake.
                await loop.sock_connect(server, (LOOPBACK_HOST, port))
                await loop.sock_sendall(client, b"HTTP/1.1 200 OK\r\n\r\n")
                async with asyncio.TaskGroup() as tasks:
                    for source, sink, pacer, ends in (
                        (client, server, site.up, (None, self._node_names[port])),
                        (server, client, site.down, (self._node_names[port], None)),
                    ):
                        in_flight_count = int(rtt_seconds / 2 / pacer.quantum_seconds) + 16
                        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(in_flight_count)
                        tasks.create_task(self._pace_stream(source, pacer, site.rates, ends, queue))
                        tasks.create_task(_deliver_stream(queue, sink, rtt_seconds / 2))
                is_closed_cleanly = True
            except* OSError:
                pass
            finally:
                if not is_closed_cleanly:
                    for endpoint in (client, server):  # A zero linger time makes close send RST.
                        endpoint.setsockopt(
                            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                        )

    async def _pace_stream(
        self,
        source: socket.socket,
        pacer: Pacer,
        rates: RateProcess,
        ends: tuple[str | None, str | None],
        queue: asyncio.Queue[tuple[float, bytes]],
    ) -> None:
        while True:
            size = self._throttles.limit_quantum(*ends, pacer.quantum_bytes)
            try:
                data = source.recv(size)
            except BlockingIOError:
                data = await asyncio.get_running_loop().sock_recv(source, size)
            await self._throttles.pass_bytes(*ends, len(data))
            now = time.monotonic()
            departure_time = pacer.reserve_bytes(len(data), now, rates.get_factor(now))
            await queue.put((departure_time, data))
            if not data:
                return
            await asyncio.sleep(departure_time - time.monotonic())


def _create_socket(receive_mbps: float) -> socket.socket:
    """With loopback's 64 KiB segments, the sender's kernel would buffer seconds of a slow link."""
    quantum_bytes = Pacer(receive_mbps).quantum_bytes
    endpoint = socket.socket()
    endpoint.setblocking(False)
    endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if quantum_bytes < _MAX_QUANTUM_BYTES:
        segment_bytes = min(max(quantum_bytes // 8, ETHERNET_SEGMENT_BYTES), 32_000)
        endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max(2 * quantum_bytes, 8192))
    return endpoint


async def _deliver_stream(
    queue: asyncio.Queue[tuple[float, bytes]], sink: socket.socket, delay_seconds: float
) -> None:
    while True:
        departure_time, data = await queue.get()
        await asyncio.sleep(departure_time + delay_seconds - time.monotonic())
        if not data:
            sink.shutdown(socket.SHUT_WR)
            return
        await asyncio.get_running_loop().sock_sendall(sink, data)
