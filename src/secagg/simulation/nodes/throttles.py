"""The rate limit of each node's network interface, shared by all proxy processes through a file."""

import asyncio
import fcntl
import mmap
import time
from collections.abc import Sequence
from pathlib import Path

_MAX_TIMER_DELAY_SECONDS = 0.1
"""Link time lost to a timer that is late by at most this much is recovered."""
ETHERNET_SEGMENT_BYTES = 1448
_QUANTUM_SECONDS = 0.002
"""Short, because a small message waits for one quantum of every other connection of the node."""
_RATE, _SEND_TIME, _RECEIVE_TIME = _FIELDS = range(3)


def get_departure_time(free_at: float, seconds: float, now: float) -> float:
    """Return the end of a transmission of `seconds` on a link that is busy until `free_at`."""
    return (now if now - free_at > _MAX_TIMER_DELAY_SECONDS else free_at) + seconds


class Throttles:
    """An end of a connection is a node name, or None for a site or an unidentified process."""

    def __init__(self, path: Path, node_names: Sequence[str]) -> None:
        self.path = path
        self._offsets = {name: index * len(_FIELDS) for index, name in enumerate(node_names)}
        self._file = path.open("a+b")
        self._file.truncate(8 * len(_FIELDS) * len(node_names))
        self._values = memoryview(mmap.mmap(self._file.fileno(), 0)).cast("d")

    def close(self) -> None:
        self._file.close()

    def set_rate(self, node_name: str, mbps: float | None) -> None:
        """Limit each direction to `mbps`. None removes the limit."""
        self._values[self._offsets[node_name] + _RATE] = (mbps or 0) * 1e6 / 8

    def limit_quantum(self, source: str | None, sink: str | None, size: int) -> int:
        """Return how many of `size` bytes a connection may reserve at once."""
        for _, rate in self._list_limits(source, sink):
            size = min(size, max(int(rate * _QUANTUM_SECONDS), ETHERNET_SEGMENT_BYTES))
        return size

    async def pass_bytes(self, source: str | None, sink: str | None, size: int) -> None:
        """Wait until `size` bytes have passed. A read from before the limit exceeds a quantum."""
        while size:
            quantum = self.limit_quantum(source, sink, size)
            if departure_time := self.reserve_bytes(source, sink, quantum):
                await asyncio.sleep(departure_time - time.monotonic())
            size -= quantum

    def reserve_bytes(self, source: str | None, sink: str | None, size: int) -> float:
        """Return the monotonic time at which the bytes have passed; 0 if there is no limit."""
        departure_time = 0.0
        for index, rate in self._list_limits(source, sink):
            fcntl.flock(self._file, fcntl.LOCK_EX)
            free_at = get_departure_time(self._values[index], size / rate, time.monotonic())
            self._values[index] = free_at
            fcntl.flock(self._file, fcntl.LOCK_UN)
            departure_time = max(departure_time, free_at)
        return departure_time

    def _list_limits(self, source: str | None, sink: str | None) -> list[tuple[int, float]]:
        """Return the index of the reservation and the bytes per second of each throttled end."""
        return [
            (self._offsets[name] + field, rate)
            for name, field in ((source, _SEND_TIME), (sink, _RECEIVE_TIME))
            if name and source != sink and (rate := self._values[self._offsets[name] + _RATE])
        ]
