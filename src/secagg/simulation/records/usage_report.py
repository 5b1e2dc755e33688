"""The fields of the report that come from the periodic usage samples."""

from typing import Any

import numpy as np

from secagg.protocol.operations import AttemptRecord
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History

_MIN_MEASURED_SECONDS = 2.0
"""CPU time is counted in ticks, so a rate over a shorter time is noise."""


def get_peak_window_seconds(round_seconds: float) -> float:
    """Return the time over which a peak rate is averaged: 10 s in a round of 600 s."""
    return max(round_seconds / 60, 1.0)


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

    def describe_period(
        self, start_time: float, end_time: float, window_seconds: float
    ) -> dict[str, Any]:
        """Return the totals of all jobs. `window_seconds` is the length of a peak."""
        start, stop = np.searchsorted(self._columns["time"], (start_time, end_time))
        samples = slice(max(start - 1, 0), stop + 1)
        fields: dict[str, Any] = {"seconds": end_time - start_time}
        for name in ("coordinator_cpu_seconds", "site_cpu_seconds", "simulator_cpu_seconds"):
            fields[name] = self._measure_increase(name, start_time, end_time)
        for name in ("rss", "anonymous"):
            peak_bytes = self._columns[f"coordinator_{name}_bytes"][samples].max()
            fields[f"coordinator_peak_{name}_bytes"] = int(peak_bytes)
        for name in ("bytes_from_sites", "bytes_to_sites", "peer_bytes"):
            fields[name] = round(self._measure_increase(name, start_time, end_time))
        return fields | self.describe_peaks(start_time, end_time, window_seconds)

    def describe_peaks(
        self, start_time: float, end_time: float, window_seconds: float
    ) -> dict[str, float]:
        fields = {}
        for name in ("from_sites", "to_sites"):
            rate = self.measure_peak_rate(f"bytes_{name}", start_time, end_time, window_seconds)
            fields[f"peak_mbps_{name}"] = 8e-6 * rate
        return fields

    def measure_peak_rate(
        self, name: str, start_time: float, end_time: float, window_seconds: float
    ) -> float:
        """Return the highest growth rate of column `name`, of the windows centered in that time."""
        times, values = self._columns["time"], self._columns[name]
        middles = np.append(times[(start_time <= times) & (times < end_time)], end_time)
        stops = np.interp(middles + window_seconds / 2, times, values)
        rates = (stops - np.interp(middles - window_seconds / 2, times, values)) / window_seconds
        return float(rates.max())

    def measure_last_rate(self, name: str, window_seconds: float) -> float:
        end_time = self._columns["time"][-1]
        return self._measure_increase(name, end_time - window_seconds, end_time) / window_seconds

    def _measure_increase(self, name: str, start_time: float, end_time: float) -> float:
        start, end = np.interp((start_time, end_time), self._columns["time"], self._columns[name])
        return float(end - start)

    def _measure_cores(self, start_time: float, end_time: float) -> float | None:
        if (seconds := end_time - start_time) < _MIN_MEASURED_SECONDS:
            return None
        return self._measure_increase("coordinator_cpu_seconds", start_time, end_time) / seconds
