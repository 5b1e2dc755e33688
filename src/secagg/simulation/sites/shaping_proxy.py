"""An HTTP CONNECT proxy that gives each site the rates, delay and resets of its link.

The user name of the proxy URL is the site index. Each connection reserves the site's link for one
quantum at a time, so concurrent connections share it equally. Rates apply to TCP payload.
"""

import asyncio
import base64
import contextlib
import logging
import re
import socket
import struct
import time
from collections.abc import Callable, Mapping
from ipaddress import IPv4Address

from secagg.administration.authority.ports import LOOPBACK_HOST
from secagg.concurrency import accept_connection
from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES
from secagg.simulation.sites.link_model import (
    MAX_QUANTUM_BYTES,
    QUANTUM_SECONDS,
    Pacer,
    RateProcess,
)
from secagg.simulation.sites.relay import TICK_SECONDS, Relay
from secagg.simulation.workload.population import Stream, create_generator
from secagg.simulation.workload.scenario import Link

logger = logging.getLogger(__name__)

_IP_BIND_ADDRESS_NO_PORT = 24
_FIRST_SITE_ADDRESS = IPv4Address("127.1.0.1")
_MAX_HEADER_BYTES = 8192
_ACCEPT_RETRY_SECONDS = 0.5
_MIN_DELIVERY_BUFFER_BYTES = 2**16
_REQUEST_PATTERN = re.compile(
    rb"CONNECT (\S+):(\d+) .*?\r\nProxy-Authorization: Basic (\S+)\r\n", re.DOTALL | re.IGNORECASE
)


def format_proxy_url(port: int, site_index: int) -> str:
    return f"http://{site_index}:site@{LOOPBACK_HOST}:{port}"


def _get_delivery_buffer_size(link: Link) -> int:
    """For each end of the hop from the proxy to a site, which has no delay.

    A site process drains every socket in each iteration of its loop. With autotuned buffers, a few
    hundred downloads would make one iteration outlast the heartbeats' timeout.
    """
    size = int(link.down_mbps * 1e6 / 8 * TICK_SECONDS)
    return min(max(size, _MIN_DELIVERY_BUFFER_BYTES), MAX_QUANTUM_BYTES)


def limit_site_buffers(endpoint: socket.socket, link: Link) -> None:
    """Size a site's buffers for its link. Autotuning on loopback would hold seconds of data."""
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _get_delivery_buffer_size(link))
    size = int(link.up_mbps * 1e6 / 8 * (link.rtt_ms / 1000 + 2 * QUANTUM_SECONDS))
    if size < MAX_QUANTUM_BYTES:
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, max(size, 8192))


def bind_site_address(endpoint: socket.socket, site_index: int) -> None:
    """Give the site its own loopback address. One address has too few ports for 24,000 sites."""
    endpoint.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
    endpoint.bind((str(_FIRST_SITE_ADDRESS + site_index), 0))


class _SiteLink:
    def __init__(self, link: Link, seed: int, site_index: int) -> None:
        self.site_index = site_index
        rates = RateProcess(link, seed, site_index, time.monotonic())
        self.pacers = (Pacer(link.up_mbps, rates), Pacer(link.down_mbps, rates))
        self.connection_tasks: set[asyncio.Task[None]] = set()


class ShapingProxy:
    """Serves the sites of one link class. It connects only to the ports in `node_names`."""

    def __init__(
        self,
        link: Link,
        seed: int,
        node_names: Mapping[int, str],
        relay: Relay,
        get_distance_seconds: Callable[[int, str], float] = lambda site_index, node_name: 0.0,
    ) -> None:
        """`get_distance_seconds` returns what a site's region adds to its round trip to a node."""
        self._get_distance_seconds = get_distance_seconds
        self._link, self._seed = link, seed
        self._node_names, self._relay = node_names, relay
        self._sites: dict[int, _SiteLink] = {}
        self._listener = _create_socket(link.up_mbps)
        self._listener.setsockopt(
            socket.SOL_SOCKET, socket.SO_SNDBUF, _get_delivery_buffer_size(link)
        )
        self._listener.bind((LOOPBACK_HOST, 0))
        self._listener.listen(socket.SOMAXCONN)
        self.port: int = self._listener.getsockname()[1]

    async def serve_forever(self) -> None:
        with self._listener:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    try:
                        client, _ = await accept_connection(self._listener)
                    except OSError as error:
                        logger.warning("the proxy cannot accept a connection: %s", error)
                        await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                    else:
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
            with _create_socket(self._link.down_mbps) as server:
                task = tasks.create_task(self._tunnel_connection(client, server, port, site))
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

    async def _tunnel_connection(
        self, client: socket.socket, server: socket.socket, port: int, site: _SiteLink
    ) -> None:
        loop, rtt_seconds = asyncio.get_running_loop(), self._link.rtt_ms / 1000
        rtt_seconds += self._get_distance_seconds(site.site_index, self._node_names[port])
        is_closed_cleanly = False
        try:
            await asyncio.sleep(rtt_seconds)  # The TCP handshake.
            bind_site_address(server, site.site_index)
            await loop.sock_connect(server, (LOOPBACK_HOST, port))
            await loop.sock_sendall(client, b"HTTP/1.1 200 OK\r\n\r\n")
            await self._relay.copy_connection(
                client, server, site.pacers, rtt_seconds / 2, self._node_names[port]
            )
            is_closed_cleanly = True
        except OSError:
            pass
        finally:
            if not is_closed_cleanly:
                for endpoint in (client, server):  # A zero linger time makes close send RST.
                    endpoint.setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )


def _create_socket(receive_mbps: float) -> socket.socket:
    """With loopback's 64 KiB segments, the sender's kernel would buffer seconds of a slow link."""
    quantum_bytes = Pacer(receive_mbps).quantum_bytes
    endpoint = socket.socket()
    endpoint.setblocking(False)
    endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if quantum_bytes < MAX_QUANTUM_BYTES:
        segment_bytes = min(max(quantum_bytes // 8, ETHERNET_SEGMENT_BYTES), 32_000)
        endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max(2 * quantum_bytes, 8192))
    return endpoint
