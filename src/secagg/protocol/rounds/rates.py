"""The rate of one direction of one link, from the bytes that the receiver acknowledged.

The caller passes the time. Rates are in bytes a second, and 0 means not measured.
"""

import math
from collections import deque
from typing import NamedTuple

MIN_MEASURED_BYTES = 128 * 1024
"""Latency dominates a smaller transfer, so its duration says nothing about the link."""
SAMPLE_SECONDS = 1.0
"""Jitter or a policer's burst can multiply the rate of a shorter interval."""
STALL_SECONDS = 5.0
"""One stall can dominate a shorter interval, so such an interval cannot lower the rate."""
_WINDOW_SAMPLE_COUNT = 300
_SUSTAINED_SAMPLE_COUNT = 5
"""A stall yields one sample, however long it lasts."""
_MAX_LOCAL_DELAY_FRACTION = 0.5
"""A transfer that the site itself delayed for more of its duration gives no upper bound."""
_FULL_NODE_FACTOR = 2.0
"""By how much a node's full link is assumed to slow a transfer. The leader tolerates an error of
this factor, and a link that has become far slower is still noticed."""


class _Progress(NamedTuple):
    time: float
    byte_count: int
    full_node_seconds: float = 0.0


class RateEstimator:
    """Estimates the rate of a link from one transfer at a time.

    The caller calls `start_transfer`, then `add_bytes` repeatedly, and at the end
    `finish_transfer`, `abandon_transfer` or `discard_transfer`.
    """

    def __init__(self) -> None:
        self.rate = 0
        """The mean over the window of the latest transfer that was long enough."""
        self.max_rate = math.inf
        """An upper bound of the link's rate. Only probes and a sustained transfer lower it."""
        self.measured_at = float("-inf")
        self.byte_count = 0
        """Of the latest transfer."""
        self._progress: deque[_Progress] = deque([_Progress(0.0, 0)], _WINDOW_SAMPLE_COUNT)
        self._intervals: deque[tuple[float, int]] = deque(maxlen=_WINDOW_SAMPLE_COUNT)
        """For each recent sample: its duration, and the rate over the last `STALL_SECONDS`."""
        self._started_at, self._is_filling_buffers = 0.0, False
        self._sustained_at, self._local_delay_seconds = math.inf, 0.0
        self._full_node_seconds = self._received_at = 0.0
        """Of the latest transfer: for how long the node's link was full, and its last progress."""
        self._previous = (self.rate, self.max_rate, self.measured_at)

    @property
    def peak_rate(self) -> int:
        """The best rate that the link has recently sustained."""
        return max([self.rate, *(rate for _, rate in self._intervals)])

    @property
    def observed_seconds(self) -> float:
        """The transfer time from which `peak_rate` was taken."""
        return sum(seconds for seconds, _ in self._intervals)

    def clear(self) -> None:
        self.rate, self.max_rate, self.measured_at = self._previous = (0, math.inf, -math.inf)
        self._intervals.clear()

    def add_lower_bound(self, rate: float, now: float) -> None:
        """Record a measurement that a stall or the latency may have reduced, such as a probe."""
        if rate > self.rate:
            self.rate, self.measured_at = max(1, int(rate)), now

    def set_upper_bound(self, rate: float) -> None:
        self.max_rate = max(rate, self.rate)

    def start_transfer(
        self, now: float, *, is_buffered: bool = False, sustained_seconds: float = math.inf
    ) -> None:
        """`is_buffered`: the caller counts bytes as it writes them to a socket.

        Once the buffers are full, each written byte replaces an acknowledged one. The first
        sample is therefore skipped, until `finish_transfer` shows that all bytes have arrived.
        After `sustained_seconds`, the transfer's rate replaces `max_rate`.
        """
        self._started_at, self._is_filling_buffers, self.byte_count = now, is_buffered, 0
        self._sustained_at, self._local_delay_seconds = now + sustained_seconds, 0.0
        self._full_node_seconds, self._received_at = 0.0, now
        self._previous = (self.rate, self.max_rate, self.measured_at)
        self._progress.clear()
        self._progress.append(_Progress(now, 0))

    def add_local_delay(self, seconds: float) -> None:
        """The transfer has waited for the site's own CPU or disk."""
        self._local_delay_seconds += seconds

    def add_bytes(self, byte_count: int, now: float, *, is_node_link_full: bool = False) -> None:
        self.byte_count += byte_count
        self._full_node_seconds += is_node_link_full * (now - self._received_at)
        self._received_at = now
        sample_seconds = now - self._progress[-1].time
        if sample_seconds < SAMPLE_SECONDS:
            return
        self._progress.append(_Progress(now, self.byte_count, self._full_node_seconds))
        if self._is_filling_buffers:
            self._is_filling_buffers = False
            self._progress.popleft()
            return
        self._update_rate(self._progress[0], now)
        starts = (item for item in reversed(self._progress) if now - item.time >= STALL_SECONDS)
        start = next(starts, None)
        self._intervals.append((sample_seconds, self._get_rate_since(start, now) if start else 0))

    def finish_transfer(self, now: float) -> None:
        """The receiver has acknowledged the last byte."""
        if now > self._started_at:
            self._update_rate(_Progress(self._started_at, 0), now)

    def abandon_transfer(self, pending_byte_count: int, now: float) -> None:
        """Lower the rate to an upper bound. A collapsed link may have yielded no sample at all."""
        if (seconds := now - self._started_at) >= STALL_SECONDS:
            self.rate = min(self.rate, math.ceil((self.byte_count + pending_byte_count) / seconds))

    def discard_transfer(self) -> None:
        """The connection or the peer limited the latest transfer, so it is only a lower bound."""
        if self.rate < self._previous[0]:
            self.rate, self.max_rate, self.measured_at = self._previous

    def _get_rate_since(self, start: _Progress, now: float) -> int:
        return max(1, int((self.byte_count - start.byte_count) / (now - start.time)))

    def _estimate_link_rate(self, start: _Progress, now: float) -> int:
        """Time on a node's full link counts less, but that never raises the previous rate."""
        full_seconds = self._full_node_seconds - start.full_node_seconds
        link_rate = self._get_rate_since(start, now - full_seconds * (1 - 1 / _FULL_NODE_FACTOR))
        return max(self._get_rate_since(start, now), min(link_rate, self._previous[0]))

    def _update_rate(self, start: _Progress, now: float) -> None:
        if (byte_count := self.byte_count - start.byte_count) < MIN_MEASURED_BYTES:
            return
        rate = self._estimate_link_rate(start, now)
        # A receiver finds a short remainder in its socket buffer, whatever the link's rate.
        is_faster = rate > self.rate and byte_count >= self.rate * SAMPLE_SECONDS
        if is_faster or now - start.time >= STALL_SECONDS:
            self.rate = rate
            is_sustained = (
                now >= self._sustained_at
                and len(self._progress) > _SUSTAINED_SAMPLE_COUNT
                and self._local_delay_seconds
                <= _MAX_LOCAL_DELAY_FRACTION * (now - self._started_at)
            )
            self.max_rate = rate if is_sustained else max(self.max_rate, rate)
        self.measured_at = now
