"""The bytes that nodes exchange, from the kernel's counters of their accepted connections."""

import struct
from collections.abc import Collection

from secagg.simulation.nodes.socket_diagnostics import iterate_connections

_TCP_INFO_BYTE_COUNTS = struct.Struct("=120xQQ")
"""tcpi_bytes_acked and tcpi_bytes_received."""


class PeerTraffic:
    """A connection's bytes after the last measurement before its close are not counted."""

    def __init__(self, listen_ports: Collection[int]) -> None:
        self._listen_ports = listen_ports
        self._sizes_by_cookie: dict[bytes, int] = {}
        self._total_size = 0

    def measure_bytes(self) -> int:
        """Return the TCP payload of both directions so far."""
        sizes = {
            cookie: sum(_TCP_INFO_BYTE_COUNTS.unpack_from(tcp_info))
            for cookie, _, tcp_info in iterate_connections(self._listen_ports)
        }
        for cookie, size in sizes.items():
            self._total_size += size - self._sizes_by_cookie.get(cookie, 0)
        self._sizes_by_cookie = sizes
        return self._total_size
