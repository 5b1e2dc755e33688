"""What one direction of a node can carry, from the rates of its sites' transfers. No I/O.

Each site states the rate of its own link. A node is saturated if its transfers get much less than
that, and less than those of its peers. Its throughput is then its capacity, whether its link, its
CPU or its disk is the cause. So neither pacing nor an overload of all nodes lowers a capacity.

A node that is not saturated shows only a lower bound. Its capacity therefore grows with time, until
it is saturated again.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection

_MAX_SERVICE_RATIO = 0.5
"""Of the peers' ratio. Busy sites and overstated rates explain a smaller difference."""
_MAX_FULL_LINK_RATIO = 0.75
"""The same if the node's link has a queue."""
_MAX_SHORTFALL_FRACTION = 1 / 7
"""Of the throughput, for each transfer. So a few sites' own links cannot saturate a node."""
_CONFIRMATION_COUNT = 3
"""Of consecutive measurements, which overlap. Those of the peers may be one interval older."""
_MAX_DOUBLING_COUNT = 64


class RateWindow:
    """The recent rate of one transfer, from the total number of bytes that it has delivered."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._samples: deque[tuple[float, int]] = deque()

    def add_sample(self, size: int, now: float) -> None:
        samples = self._samples
        samples.append((now, size))
        while len(samples) > 2 and now - samples[1][0] >= self._seconds:
            samples.popleft()

    def clear(self) -> None:
        self._samples.clear()

    @property
    def _elapsed_seconds(self) -> float:
        return self._samples[-1][0] - self._samples[0][0] if self._samples else 0.0

    @property
    def is_full(self) -> bool:
        return self._elapsed_seconds >= self._seconds

    @property
    def rate(self) -> float:
        if not (seconds := self._elapsed_seconds):
            return 0.0
        return max(0, self._samples[-1][1] - self._samples[0][1]) / seconds


def compute_service_ratio(throughput: float, shortfalls: Collection[float]) -> float:
    """Return the part of the sites' stated rates that the node serves; 1 without evidence."""
    limit = _MAX_SHORTFALL_FRACTION * throughput
    shortfall = sum(min(max(item, 0.0), limit) for item in shortfalls)
    return throughput / (throughput + shortfall) if throughput else 1.0


def is_underserved(ratio: float, peer_ratios: Collection[float], *, is_link_full: bool) -> bool:
    """Busy sites lower the ratios of all nodes but an idle one, which counts only with a queue."""
    if not peer_ratios:
        return False
    usual_ratio = statistics.median_low(peer_ratios)
    if not is_link_full:
        return ratio < _MAX_SERVICE_RATIO * usual_ratio
    return ratio < max(_MAX_FULL_LINK_RATIO * usual_ratio, _MAX_SERVICE_RATIO * max(peer_ratios))


class CapacityEstimator:
    def __init__(self) -> None:
        self._capacity, self._measured_at = math.inf, 0.0
        self._underserved_count = 0

    @property
    def is_saturated(self) -> bool:
        return self._underserved_count >= _CONFIRMATION_COUNT

    def add_measurement(self, throughput: float, now: float, *, is_underserved: bool) -> None:
        self._underserved_count = self._underserved_count + 1 if is_underserved else 0
        if self.is_saturated:
            self._capacity, self._measured_at = throughput, now

    def get_capacity(self, now: float, doubling_seconds: float) -> float:
        """Return bytes a second; infinity if the node has never been saturated."""
        doubling_count = min((now - self._measured_at) / doubling_seconds, _MAX_DOUBLING_COUNT)
        return self._capacity * math.exp2(doubling_count)
