"""The fields of the report that come from the periodic usage samples."""

from typing import Any

import numpy as np

from secagg.protocol.operations import AttemptRecord
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History

_MIN_MEASURED_SECONDS = 2.0
"""CPU time is counted in ticks, so a rate over a shorter time is noise."""


class UsageReporter:
    def __init__(self, history: History) -> None:
        self._history = history
        samples = sorted(history.list_events(events.UsageSampled), key=lambda item: item.time)
        self._columns = {
            name: np.array([getattr(sample, name) for sample in samples])
            for name in events.UsageSampled.__struct_fields__
        }

    def measure_idle_cores(self) -> float | None:
        periods = self._history.list_events(events.IdlePeriodEnded)
        return self._measure_cores(periods[0].start_time, periods[0].time) if periods else None

    def describe_attempt(
        self, record: AttemptRecord, start_time: float, end_time: float
    ) -> dict[str, Any]:
        """`start_time` is the end of the previous attempt, from which on sites prefetch."""
        start, stop = np.searchsorted(self._columns["time"], (record.opened_at, end_time))
        samples = slice(max(start - 1, 0), stop + 1)
        coordinator_seconds, site_seconds, simulator_seconds = (
            self._measure_increase(f"{name}_cpu_seconds", record.opened_at, end_time)
            for name in ("coordinator", "site", "simulator")
        )
        peer_bytes, bytes_from_sites, bytes_to_sites = (
            round(self._measure_increase(name, start_time, end_time))
            for name in ("peer_bytes", "bytes_from_sites", "bytes_to_sites")
        )
        return {
            "coordinator_cpu_seconds": coordinator_seconds,
            "coordinator_peak_rss_bytes": int(
                self._columns["coordinator_rss_bytes"][samples].max()
            ),
            "coordinator_peak_anonymous_bytes": int(
                self._columns["coordinator_anonymous_bytes"][samples].max()
            ),
            "site_cpu_seconds": site_seconds / max(record.sampled_count, 1),
            "simulator_cpu_seconds": simulator_seconds,
            "between_rounds_seconds": max(record.opened_at - start_time, 0.0),
            "between_rounds_cores": self._measure_cores(start_time, record.opened_at),
            "bytes_from_sites": bytes_from_sites,
            "bytes_to_sites": bytes_to_sites,
            "bytes_into_replicas": bytes_from_sites + peer_bytes,
            "bytes_out_of_replicas": bytes_to_sites + peer_bytes,
        }

    def _measure_increase(self, name: str, start_time: float, end_time: float) -> float:
        start, end = np.interp((start_time, end_time), self._columns["time"], self._columns[name])
        return float(end - start)

    def _measure_cores(self, start_time: float, end_time: float) -> float | None:
        if (seconds := end_time - start_time) < _MIN_MEASURED_SECONDS:
            return None
        return self._measure_increase("coordinator_cpu_seconds", start_time, end_time) / seconds
