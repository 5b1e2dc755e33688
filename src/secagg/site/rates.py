"""Measured link rates, from which the leader paces the round."""

import time

from secagg.protocol.rounds.pacing import MIN_PACED_BYTES

_MIN_PARTIAL_SECONDS = 1.0
_MAX_BUFFERED_BYTES = 8 * 2**20
"""Socket buffers accept about this much at once, which makes a young transfer look fast."""


class RateMeter:
    def __init__(self) -> None:
        self.rate = 0
        """Bytes a second; 0 until measured."""
        self._started_at, self._byte_count, self._measured_byte_count = 0.0, 0, 0

    @property
    def has_started(self) -> bool:
        return self._started_at > 0

    def start_transfer(self) -> None:
        self._started_at, self._byte_count = time.monotonic(), 0

    def add_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        seconds = time.monotonic() - self._started_at
        if seconds >= _MIN_PARTIAL_SECONDS and self._byte_count >= MIN_PACED_BYTES:
            rate = max(1, int(self._byte_count / seconds))
            if self.rate == 0 or self._byte_count >= _MAX_BUFFERED_BYTES:
                self.rate = rate
            elif seconds >= 5 * _MIN_PARTIAL_SECONDS:
                self.rate = min(self.rate, rate)

    def finish_transfer(self) -> None:
        rate = max(1, int(self._byte_count / (time.monotonic() - self._started_at)))
        # Latency dominates a short transfer, such as a resumed tail: it is only a lower bound.
        min_byte_count = max(MIN_PACED_BYTES, self._measured_byte_count / 4)
        if self._byte_count >= min_byte_count or 0 < self.rate < rate:
            self._measured_byte_count = max(self._measured_byte_count, self._byte_count)
            self.rate = rate
