"""One process's measurements, which its links carry to the judge on every replica."""

import time
from typing import Any

from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time
from secagg.protocol.health import HealthReport
from secagg.transport.traffic import server_traffic


class HealthReporter:
    def __init__(self) -> None:
        self.report = HealthReport()
        self._failed_at = self._sampled_at = get_monotonic_time()
        self._received_bytes = server_traffic.received_bytes
        self._sent_bytes = server_traffic.sent_bytes
        self._cpu_seconds = time.process_time()

    def report_failure(self, cause: str) -> None:
        """Repeat the call while the failure lasts. Each one counts for one probe interval."""
        self._failed_at = get_monotonic_time()
        self.set_measurements(failure=cause)

    def set_measurements(self, **values: Any) -> None:
        self.report = replace(self.report, **values)

    def exclude_sent_bytes(self, byte_count: int) -> None:
        """Probes are no evidence that a node is busy with the round."""
        self._sent_bytes += byte_count

    def refresh_report(self, interval_seconds: float) -> HealthReport:
        now = get_monotonic_time()
        if self.report.failure and now - self._failed_at > 1.5 * interval_seconds:
            self.set_measurements(failure="")
        if (seconds := now - self._sampled_at) >= interval_seconds:
            self.set_measurements(
                received_rate=(server_traffic.received_bytes - self._received_bytes) / seconds,
                sent_rate=max(0, server_traffic.sent_bytes - self._sent_bytes) / seconds,
                cpu_load=(time.process_time() - self._cpu_seconds) / seconds,
            )
            self._cpu_seconds = time.process_time()
            self._sampled_at = now
            self._received_bytes = server_traffic.received_bytes
            self._sent_bytes = server_traffic.sent_bytes
        return self.report
