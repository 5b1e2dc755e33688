"""The delay, rate and packet loss between replicas, as pure functions of time.

A proxy carries a byte stream and cannot drop a packet. So each connection gets a model of the
congestion window that TCP would have on such a path, and a lost segment arrives a round trip late.
"""

import math
import random
from collections import deque

from secagg.simulation.nodes.throttles import ETHERNET_SEGMENT_BYTES, get_departure_time
from secagg.simulation.workload.scenario import ReplicaLink, Scenario

_INITIAL_WINDOW_BYTES = 10 * ETHERNET_SEGMENT_BYTES
_MIN_WINDOW_BYTES = 2 * ETHERNET_SEGMENT_BYTES
_MAX_WINDOW_BYTES = 4 * 2**20
"""Linux's default limit of a send buffer."""
_MAX_QUANTUM_BYTES = 64 * 1024
_DECREASE_FACTOR = 0.7
_INCREASE_BYTES = 3 * (1 - _DECREASE_FACTOR) / (1 + _DECREASE_FACTOR) * ETHERNET_SEGMENT_BYTES
"""For each round trip. Both are those of CUBIC's Reno-friendly region (RFC 9438, section 4.3)."""
_MIN_RETRANSMISSION_SECONDS = 0.2


class ReplicaPath:
    """One direction of a link. All connections on it share its rate."""

    def __init__(self, link: ReplicaLink) -> None:
        self.round_trip_seconds = link.rtt_ms / 1000
        self.loss_rate = link.loss
        self._bytes_per_second = link.mbps * 1e6 / 8
        self._free_at = -math.inf

    def reserve_bytes(self, size: int, now: float) -> float:
        """Return the time at which the last of `size` bytes has left."""
        self._free_at = get_departure_time(self._free_at, size / self._bytes_per_second, now)
        return max(self._free_at, now)


class CongestionWindow:
    """One direction of one connection. For each quantum, call `get_send_time`, then `send`."""

    def __init__(self, path: ReplicaPath, generator: random.Random) -> None:
        self._path, self._generator = path, generator
        self._window_bytes: float = _INITIAL_WINDOW_BYTES
        self._slow_start_limit = math.inf
        self._in_flight: deque[tuple[float, int, bool]] = deque()
        """The time of its acknowledgment, its size and whether it lost a segment, by quantum."""
        self._in_flight_bytes = 0
        self._recovered_at = -math.inf
        """Further losses until this time belong to the same congestion event."""
        self._sent_at = -math.inf

    @property
    def quantum_bytes(self) -> int:
        return min(max(int(self._window_bytes / 8), ETHERNET_SEGMENT_BYTES), _MAX_QUANTUM_BYTES)

    def get_send_time(self, size: int, now: float) -> float:
        """Return when the window has room for `size` more bytes."""
        is_idle = now > self._sent_at + self._path.round_trip_seconds + _MIN_RETRANSMISSION_SECONDS
        while self._in_flight and (
            self._in_flight[0][0] <= now or self._in_flight_bytes + size > self._window_bytes
        ):
            now = max(now, self._in_flight[0][0])
            self._acknowledge(*self._in_flight.popleft())
        if is_idle:
            self._window_bytes = min(self._window_bytes, _INITIAL_WINDOW_BYTES)
        return now

    def _acknowledge(self, time: float, size: int, has_loss: bool) -> None:
        self._in_flight_bytes -= size
        if has_loss and time >= self._recovered_at:
            self._window_bytes = max(_DECREASE_FACTOR * self._window_bytes, _MIN_WINDOW_BYTES)
            self._slow_start_limit = self._window_bytes
            self._recovered_at = time + self._path.round_trip_seconds
        else:
            is_slow_start = self._window_bytes < self._slow_start_limit
            growth = size if is_slow_start else _INCREASE_BYTES * size / self._window_bytes
            self._window_bytes = min(self._window_bytes + growth, _MAX_WINDOW_BYTES)

    def send(self, size: int, now: float) -> tuple[float, float]:
        """Return when the bytes have left, and when they arrive."""
        path = self._path
        self._sent_at = path.reserve_bytes(size, now)
        segment_count = math.ceil(size / ETHERNET_SEGMENT_BYTES)
        has_loss = self._generator.random() >= (1 - path.loss_rate) ** segment_count
        self._in_flight.append((self._sent_at + path.round_trip_seconds, size, has_loss))
        self._in_flight_bytes += size
        return self._sent_at, self._sent_at + (1.5 if has_loss else 0.5) * path.round_trip_seconds


def create_replica_paths(scenario: Scenario) -> dict[tuple[str, str], ReplicaPath]:
    """Return the path of each shaped pair of a source and a sink.

    The replicas of two regions share one path in each direction, if the link names those regions.
    """
    shared_paths: dict[tuple[str, str], ReplicaPath] = {}
    paths = {}
    for source in scenario.replica_names:
        for sink in scenario.replica_names:
            if source != sink and (match := scenario.find_replica_link(source, sink)):
                link, ends = match
                paths[source, sink] = shared_paths.setdefault(ends, ReplicaPath(link))
    return paths
