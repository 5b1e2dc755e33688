"""The rates of one site's link, as pure functions of time."""

import math

from secagg.simulation.nodes.throttles import get_departure_time
from secagg.simulation.workload.population import Stream, create_generator
from secagg.simulation.workload.scenario import Link

QUANTUM_SECONDS = 0.04
MAX_QUANTUM_BYTES = 512 * 1024
_MIN_QUANTUM_BYTES = 512


class RateProcess:
    """The factor of both rates of one site's link."""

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


class Pacer:
    """One direction of one site's link. Its connections reserve one quantum at a time."""

    def __init__(self, mbps: float, rates: RateProcess | None = None) -> None:
        self._bytes_per_second, self._rates = mbps * 1e6 / 8, rates
        quantum_bytes = int(self._bytes_per_second * QUANTUM_SECONDS)
        self.quantum_bytes = min(max(quantum_bytes, _MIN_QUANTUM_BYTES), MAX_QUANTUM_BYTES)
        self.quantum_seconds = self.quantum_bytes / self._bytes_per_second
        self._free_at = -math.inf

    def reserve_bytes(self, size: int, now: float) -> float:
        """Return the time at which the last of `size` bytes has left."""
        rate = self._bytes_per_second * (self._rates.get_factor(now) if self._rates else 1.0)
        self._free_at = get_departure_time(self._free_at, size / rate, now)
        return max(self._free_at, now)
