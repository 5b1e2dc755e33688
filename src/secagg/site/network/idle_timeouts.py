"""Finds a proxy or a firewall that ends a connection during the site's long reporting intervals."""

from secagg.concurrency import get_monotonic_time

_MAX_LOSS_COUNT = 2
"""One lost connection may be due to a failed node."""


class IdleTimeoutDetector:
    def __init__(self) -> None:
        self._loss_count = 0
        self._longest_lost_seconds = 0.0
        self._received_at = get_monotonic_time()

    @property
    def has_idle_timeout(self) -> bool:
        return self._loss_count >= _MAX_LOSS_COUNT

    def record_connection(self) -> None:
        self._received_at = get_monotonic_time()

    def record_message(self) -> None:
        """A connection that outlasts as long a silence shows that the loss had another cause."""
        silent_seconds = get_monotonic_time() - self._received_at
        self._received_at += silent_seconds
        if not self.has_idle_timeout and silent_seconds >= self._longest_lost_seconds:
            self._loss_count, self._longest_lost_seconds = 0, 0.0

    def record_loss(self, heartbeat_seconds: float, report_seconds: float) -> None:
        """Only a silence that `heartbeat_seconds` would have prevented counts."""
        silent_seconds = min(get_monotonic_time() - self._received_at, report_seconds)
        if silent_seconds > heartbeat_seconds:
            self._loss_count += 1
            self._longest_lost_seconds = max(self._longest_lost_seconds, silent_seconds)
