"""The round-trip time to each replica, and what follows from it for transfers and probes.

Each process sends WebSocket pings on its link to the replica, because the kernel's measurement
would end at a TCP proxy. The smallest of many samples excludes busy processes and short queues.
`journal/regions.md` has the measurements behind the constants.
"""

import math
import struct
from collections import defaultdict, deque

from secagg.concurrency import get_monotonic_time
from secagg.transport.tls_server import get_max_handshake_count

MAX_STREAM_COUNT = 32
MAX_PULL_STREAM_COUNT = 128
_PULL_BYTES_PER_SECOND = 45e6
"""A commit awaits each pull, whose connections start slowly and idle between their ranges."""
_STREAM_WINDOW_BYTES = 56_000
"""What CUBIC sends in each round trip at a packet loss of 0.1%."""
_TARGET_BYTES_PER_SECOND = 30e6
_MIN_DISTANT_SECONDS = 0.005
"""Data centers of one region are closer, and their links lose almost no packets."""
_MAX_ROUND_TRIP_SECONDS = 0.4
"""More is a standing queue, not distance."""
_MIN_SAMPLE_COUNT = 4
"""These pings follow each other at once. Fewer samples say too little about a busy process."""
_MAX_SAMPLE_COUNT = 64
_PING_INTERVAL_STEP_SECONDS = 0.5
"""Each sample lengthens the interval by this much, so the samples finally span half an hour."""
_PING_FORMAT = struct.Struct("d")


class Distances:
    def __init__(self) -> None:
        self._samples: dict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=_MAX_SAMPLE_COUNT)
        )
        """They outlast a link, whose replacement may begin in a queue."""
        self._seconds_by_name: dict[str, float] = {}
        self._next_ping_times: dict[str, float] = {}

    def create_ping(self, name: str) -> bytes | None:
        """Return the payload of a ping to the replica, if one is due."""
        if (now := get_monotonic_time()) < self._next_ping_times.get(name, now):
            return None
        sample_count = max(len(self._samples[name]), 1)
        self._next_ping_times[name] = now + _PING_INTERVAL_STEP_SECONDS * sample_count
        return _PING_FORMAT.pack(now)

    def record_pong(self, name: str, payload: bytes) -> None:
        if len(payload) != _PING_FORMAT.size:
            return  # RFC 6455 allows unsolicited pongs.
        samples = self._samples[name]
        samples.append(get_monotonic_time() - _PING_FORMAT.unpack(payload)[0])
        if len(samples) >= _MIN_SAMPLE_COUNT:
            self.set_round_trip_seconds(name, min(samples))
        else:
            self._next_ping_times.pop(name, None)

    def set_round_trip_seconds(self, name: str, seconds: float) -> None:
        self._seconds_by_name[name] = seconds

    def get_round_trip_seconds(self, name: str) -> float:
        """Return 0 unless the node is a distant replica."""
        seconds = self._seconds_by_name.get(name, 0.0)
        return min(seconds, _MAX_ROUND_TRIP_SECONDS) if seconds >= _MIN_DISTANT_SECONDS else 0.0

    def is_distant(self, name: str) -> bool:
        return self.get_round_trip_seconds(name) > 0

    def get_stream_count(self, name: str) -> int:
        """Return how many connections a large transfer needs, because loss limits each one."""
        return min(self._count_streams(name, _TARGET_BYTES_PER_SECOND), MAX_STREAM_COUNT)

    def get_pull_stream_count(self, name: str) -> int:
        """Return the count for a pull from this node, whose listener must accept all at once."""
        pull_count = max(sum(map(self.is_distant, self._seconds_by_name)), 2)
        max_count = min(max(get_max_handshake_count() // pull_count, 1), MAX_PULL_STREAM_COUNT)
        return min(self._count_streams(name, _PULL_BYTES_PER_SECOND), max_count)

    def _count_streams(self, name: str, bytes_per_second: float) -> int:
        window_bytes = bytes_per_second * self.get_round_trip_seconds(name)
        return max(math.ceil(window_bytes / _STREAM_WINDOW_BYTES), 1)
