"""One process's measurements, which its links carry to the judge on every replica."""

import time
from typing import Any

from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.path_latencies import PathLatencies
from secagg.protocol.health import HealthReport
from secagg.transport.traffic import TrafficCounter, client_traffic, server_traffic


class HealthReporter:
    def __init__(self) -> None:
        self.report = HealthReport()
        self.latencies = PathLatencies()
        self.probe_traffic = TrafficCounter()
        """Probes are no evidence that a node is busy with the round."""
        self._failed_at = self._sampled_at = get_monotonic_time()
        self._totals = self._read_totals()

    def report_failure(self, cause: str) -> None:
        """Repeat the call while the failure lasts. Each one counts for one probe interval."""
        self._failed_at = get_monotonic_time()
        self.set_measurements(failure=cause)

    def set_measurements(self, **values: Any) -> None:
        self.report = replace(self.report, **values)

    def _read_totals(self) -> dict[str, float]:
        """Return the completed work, by the field of `HealthReport` that holds its rate."""
        server, client, probes = server_traffic, client_traffic, self.probe_traffic
        return {
            "received_rate": server.received_bytes + client.received_bytes - probes.received_bytes,
            "sent_rate": server.sent_bytes + client.sent_bytes - probes.sent_bytes,
            "cpu_load": time.process_time(),
        }

    def refresh_report(self, interval_seconds: float) -> HealthReport:
        now = get_monotonic_time()
        if self.report.failure and now - self._failed_at > 1.5 * interval_seconds:
            self.set_measurements(failure="")
        if (seconds := now - self._sampled_at) >= interval_seconds:
            previous, self._totals, self._sampled_at = self._totals, self._read_totals(), now
            self.set_measurements(
                **{key: max(0, self._totals[key] - previous[key]) / seconds for key in previous}
            )
        return self.report
