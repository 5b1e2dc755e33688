"""Measured link rates, from which the leader paces the round."""

from secagg.concurrency import get_monotonic_time
from secagg.protocol.rounds.pacing import MIN_PACED_BYTES

_MIN_PARTIAL_SECONDS = 1.0
MIN_SLOWDOWN_SECONDS = 5.0
"""One stall can make a younger transfer look slow."""
_MAX_BUFFERED_BYTES = 8 * 2**20
"""Socket buffers accept about this much at once, which makes a young upload look fast."""


class RateMeter:
    def __init__(self, *, is_download: bool = False) -> None:
        self.rate = 0
        """Bytes a second; 0 until measured."""
        self.byte_count = 0
        """Of the latest transfer."""
        self._is_download, self._started_at, self._measured_byte_count = is_download, 0.0, 0

    def start_transfer(self) -> None:
        self._started_at, self.byte_count = get_monotonic_time(), 0

    def add_bytes(self, byte_count: int) -> None:
        self.byte_count += byte_count
        seconds = get_monotonic_time() - self._started_at
        if seconds >= _MIN_PARTIAL_SECONDS and self.byte_count >= MIN_PACED_BYTES:
            rate = max(1, int(self.byte_count / seconds))
            is_reliable = self._is_download if rate > self.rate else seconds >= MIN_SLOWDOWN_SECONDS
            if is_reliable or self.rate == 0 or self.byte_count >= _MAX_BUFFERED_BYTES:
                self.rate = rate

    def finish_transfer(self) -> None:
        rate = max(1, int(self.byte_count / (get_monotonic_time() - self._started_at)))
        # Latency dominates a short transfer, such as a resumed tail: it is only a lower bound.
        min_byte_count = max(MIN_PACED_BYTES, self._measured_byte_count / 4)
        if self.byte_count >= min_byte_count or 0 < self.rate < rate:
            self._measured_byte_count = max(self._measured_byte_count, self.byte_count)
            self.rate = rate
