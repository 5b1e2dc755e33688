"""One process's measurements, which its links carry to the judge on every replica."""

import time
from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.path_latencies import PathLatencies
from secagg.protocol.health import HealthReport
from secagg.restarts import LoopErrors
from secagg.storage.files import read_device_bytes
from secagg.transport.traffic import client_traffic, server_traffic


class HealthReporter:
    def __init__(self) -> None:
        self.report = HealthReport()
        self.latencies = PathLatencies()
        self.received_probe_bytes = 0
        """Probes are no evidence that a node is busy with the round."""
        self.suspected_names: Collection[str] = ()
        """The nodes that this replica's judge suspects, or counts as lost."""
        self.is_node_link_full = False
        """In a worker: what its core has last announced."""
        self._loop_errors: dict[tuple[str, str], LoopErrors] = {}
        self._is_idle = False
        self._disk_device: int | None = None
        self._failed_at = self._sampled_at = get_monotonic_time()
        self._totals = self._read_totals()
        self._body_bytes = server_traffic.count_body_bytes()

    def report_failure(self, cause: str) -> None:
        """Repeat the call while the failure lasts. Each one counts for one probe interval."""
        self._failed_at = get_monotonic_time()
        self.set_measurements(failure=cause)

    def get_loop_errors(self, job: str, loop_name: str) -> LoopErrors:
        return self._loop_errors.setdefault((job, loop_name), LoopErrors(loop_name))

    def set_disk_device(self, device: int) -> None:
        """Report `disk_rate` too, if `device` is a block device."""
        self._disk_device = device
        self._totals = self._read_totals() | self._totals

    def set_measurements(self, **values: Any) -> None:
        self.report = replace(self.report, **values)

    @property
    def is_link_full(self) -> bool:
        """An idle cluster's last probes may be minutes old, and include a handshake."""
        return not self._is_idle and self.latencies.is_link_full

    @property
    def has_standing_queue(self) -> bool:
        return not self._is_idle and self.latencies.has_standing_queue

    def set_idle(self, is_idle: bool) -> None:
        """Only a slow probe needs the rates, so an idle core's report stays unchanged."""
        if is_idle != self._is_idle:
            self._is_idle = is_idle
            self._totals, self._sampled_at = self._read_totals(), get_monotonic_time()
            self._body_bytes = server_traffic.count_body_bytes()
            self.set_measurements(**dict.fromkeys(self._totals, 0.0), body_rates={})

    def _read_totals(self) -> dict[str, float]:
        """Return the completed work, by the field of `HealthReport` that holds its rate."""
        received_bytes = server_traffic.received_bytes + client_traffic.received_bytes
        totals = {
            "received_rate": received_bytes - self.received_probe_bytes,
            "sent_rate": server_traffic.sent_bytes,
            "cpu_load": time.process_time(),
        }
        disk_bytes = None if self._disk_device is None else read_device_bytes(self._disk_device)
        return totals if disk_bytes is None else totals | {"disk_rate": disk_bytes}

    def refresh_report(self, interval_seconds: float) -> HealthReport:
        now = get_monotonic_time()
        if self.report.failure and now - self._failed_at > 1.5 * interval_seconds:
            self.set_measurements(failure="")
        items = self._loop_errors.items()
        job_errors = {job: text for (job, _), errors in items if (text := errors.description)}
        if job_errors != self.report.job_errors:
            self.set_measurements(job_errors=job_errors)
        seconds = now - self._sampled_at
        # A timer with this interval may expire just too early, which would double the interval.
        if not self._is_idle and seconds >= 0.9 * interval_seconds:
            previous, self._totals, self._sampled_at = self._totals, self._read_totals(), now
            previous_bodies, self._body_bytes = self._body_bytes, server_traffic.count_body_bytes()
            new_bytes = self._body_bytes - previous_bodies
            self.set_measurements(
                **{
                    key: max(0, total - previous.get(key, total)) / seconds
                    for key, total in self._totals.items()
                },
                body_rates={name: count / seconds for name, count in new_bytes.items()},
            )
        return self.report
