"""The round-trip time to each replica, and what follows from it for transfers and probes.

The kernel measures it on this process's link to the replica, so neither a busy process nor a short
queue changes it. `journal/regions.md` has the measurements behind the constants.
"""

import contextlib
import math
import socket
import struct
from collections.abc import Iterator

MAX_STREAM_COUNT = 32
_STREAM_WINDOW_BYTES = 56_000
"""What CUBIC sends in each round trip at a packet loss of 0.1%."""
_TARGET_BYTES_PER_SECOND = 30e6
_MIN_DISTANT_SECONDS = 0.005
"""Data centers of one region are closer, and their links lose almost no packets."""
_MAX_ROUND_TRIP_SECONDS = 0.4
"""More is a standing queue, not distance."""
_MIN_RTT_FIELD = struct.Struct("148xI")
"""`tcpi_min_rtt` of Linux's `struct tcp_info`: microseconds, the minimum of the last 300 s."""


def read_round_trip_seconds(connection: socket.socket | None) -> float:
    """Return 0 if the kernel has no measurement."""
    if connection is not None:
        with contextlib.suppress(OSError, ValueError, struct.error):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_RTT_FIELD.size)
            microseconds: int = _MIN_RTT_FIELD.unpack(info)[0]
            return 0.0 if microseconds == 2**32 - 1 else microseconds / 1e6
    return 0.0


class Distances:
    def __init__(self) -> None:
        self._connections: dict[str, socket.socket | None] = {}

    @contextlib.contextmanager
    def track_connection(self, name: str, connection: socket.socket | None) -> Iterator[None]:
        self._connections[name] = connection
        try:
            yield
        finally:
            del self._connections[name]

    def get_round_trip_seconds(self, name: str) -> float:
        """Return 0 unless the node is a distant replica to which this process has a link."""
        seconds = read_round_trip_seconds(self._connections.get(name))
        return min(seconds, _MAX_ROUND_TRIP_SECONDS) if seconds >= _MIN_DISTANT_SECONDS else 0.0

    def is_distant(self, name: str) -> bool:
        return self.get_round_trip_seconds(name) > 0

    def get_stream_count(self, name: str) -> int:
        """Return how many connections a large transfer needs, because loss limits each one."""
        window_bytes = _TARGET_BYTES_PER_SECOND * self.get_round_trip_seconds(name)
        return min(max(math.ceil(window_bytes / _STREAM_WINDOW_BYTES), 1), MAX_STREAM_COUNT)
