"""The JSON report of a simulation. contributing/simulation.md defines every field."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from statistics import fmean
from typing import Any, TypeVar

import numpy as np

from secagg.protocol.operations import AttemptRecord
from secagg.protocol.settings import Settings
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History
from secagg.simulation.records.timeline import TimelineReporter
from secagg.simulation.records.usage_report import UsageReporter, get_peak_window_seconds
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import FAULT_PHASES, Scenario

AttemptEventT = TypeVar(
    "AttemptEventT",
    events.SiteDropped,
    events.BuggyUpdateProduced,
    events.PhaseStarted,
    events.BytesTransferred,
)


def build_report(
    scenario: Scenario, parameter_count: int, history: History, violations: list[str]
) -> dict[str, Any]:
    records = history.list_records()
    reporter = _AttemptReporter(scenario, parameter_count, history)
    version_count = max((record.version or 0 for record in records), default=0)
    start_time = records[0].opened_at if records else history.events[0].time
    planned_attempts = {event.attempt for event in history.list_events(events.AttemptPlanned)}
    unfinished_attempt = len(records) + 1
    is_unfinished = unfinished_attempt in planned_attempts and version_count < scenario.versions
    return {
        "passed": version_count >= scenario.versions and not violations,
        "seed": scenario.seed,
        "version_count": version_count,
        "violations": violations,
        "attempts": [reporter.describe_attempt(record) for record in records],
        "idle_cores": reporter.usage.measure_idle_cores(),
        "unfinished_attempt": unfinished_attempt if is_unfinished else None,
        "faults": [
            {
                "index": event.fault_index,
                "action": scenario.faults[event.fault_index].action,
                "replicas": event.replicas,
                "progress": event.progress,
                "at_seconds": event.time - start_time,
            }
            for event in history.list_events(events.FaultInjected)
            if event.fault_index < len(scenario.faults)  # The others are a script's.
        ],
    }


def _group_by_attempt(items: Iterable[AttemptEventT]) -> dict[int, list[AttemptEventT]]:
    groups: dict[int, list[AttemptEventT]] = defaultdict(list)
    for item in items:
        groups[item.attempt].append(item)
    return groups


class _AttemptReporter:
    def __init__(self, scenario: Scenario, parameter_count: int, history: History) -> None:
        self._link_count, self._parameter_count = len(scenario.links) or 1, parameter_count
        self._is_alone = not scenario.jobs
        self._population, list_events = Population(scenario), history.list_events
        self._samples = {item.attempt: item.sample for item in list_events(events.AttemptPlanned)}
        self._audits = {item.attempt: item for item in list_events(events.VersionAudited)}
        self._accuracies = {item.version: item for item in list_events(events.AccuracyMeasured)}
        self._dropout_events = _group_by_attempt(list_events(events.SiteDropped))
        self._bug_events = _group_by_attempt(list_events(events.BuggyUpdateProduced))
        self._phase_starts = _group_by_attempt(list_events(events.PhaseStarted))
        self._transfers = _group_by_attempt(list_events(events.BytesTransferred))
        self._upload_times = {
            (item.run, item.site): item.time for item in list_events(events.UploadEnding)
        } | {(item.run, item.site): item.time for item in list_events(events.UploadReceived)}
        self._manifests, self._read_times = history.get_manifests(), history.get_first_read_times()
        for record in history.list_records():
            if record.version:
                self._read_times.setdefault(record.version, record.ended_at)
        self._read_times.pop(0, None)
        self.usage = UsageReporter(history)
        round_seconds = scenario.timing.round_seconds or Settings().round_seconds
        self._peak_seconds = get_peak_window_seconds(round_seconds)
        self._timelines = TimelineReporter(scenario, history)
        self._end_times = {
            record.attempt: self._read_times.get(record.version or 0, record.ended_at)
            for record in history.list_records()
        }
        for item in list_events(events.SitesReady):
            self._end_times[0] = item.time
        self._storage_events = list_events(events.StorageMeasured)

    def describe_attempt(self, record: AttemptRecord) -> dict[str, Any]:
        version, sample = record.version or 0, self._samples.get(record.attempt, ())
        start_time = self._end_times.get(record.attempt - 1, record.opened_at)
        end_time = self._end_times[record.attempt]
        previous_time = self._read_times.get(version - 1)
        dropped = {event.site for event in self._dropout_events[record.attempt]}
        buggy = {event.site for event in self._bug_events[record.attempt]}
        audit, accuracy = self._audits.get(record.attempt), self._accuracies.get(version)
        delta = self._manifests[version].delta if audit else None
        return {
            "attempt": record.attempt,
            "outcome": "published" if version else "aborted",
            "abort_reason": record.abort_reason,
            "abort_message": record.abort_message,
            "version": record.version,
            "sampled_count": record.sampled_count,
            "vanished_count": len(dropped),
            "buggy_count": len(buggy),
            "survivor_count": len(audit.survivors) if audit else record.survivor_count,
            "sampled_by_link": self._count_by_link(sample),
            **self._describe_cut_offs(set(sample) - dropped - buggy, audit),
            "exclusions": {
                str(reason): len(unpack_indexes(indexes))
                for reason, indexes in record.exclusions.items()
            },
            "round_seconds": end_time - record.opened_at,
            "publish_seconds": end_time - self._find_cutoff_time(record, audit) if audit else None,
            "publish_interval_seconds": end_time - previous_time if previous_time else None,
            "phase_seconds": self._measure_phases(record, end_time),
            "upload_bytes": record.upload_bytes,
            "narrow_upload_bytes": record.narrow_upload_bytes,
            "has_early_plan": record.has_early_plan,
            "mask_degree": record.mask_degree,
            "max_abs_error": accuracy.max_abs_error if accuracy else None,
            "max_relative_error": accuracy.max_relative_error if accuracy else None,
            "error_bound": self._manifests[version].error_bound if audit else None,
            "delta_bits_per_parameter": 8 * delta.size / self._parameter_count if delta else None,
            "stored_bytes": max(
                (item.sizes_by_attempt.get(record.attempt, 0) for item in self._storage_events),
                default=None,
            ),
            # The usage of several jobs cannot be separated; their report has it by period.
            **(self.usage.describe_attempt(record, start_time, end_time) if self._is_alone else {}),
            **(
                self.usage.describe_peaks(start_time, end_time, self._peak_seconds)
                if self._is_alone
                else {}
            ),
            **self._describe_transfers(record.attempt, audit.survivors if audit else sample),
            "timeline": self._timelines.describe_attempt(record, audit.survivors, end_time)
            if audit
            else None,
        }

    def _count_by_link(self, sites: Iterable[int]) -> list[int]:
        link_indexes = self._population.link_indexes[list(sites)]
        return [int(count) for count in np.bincount(link_indexes, minlength=self._link_count)]

    def _describe_cut_offs(
        self, live_sites: set[int], audit: events.VersionAudited | None
    ) -> dict[str, Any]:
        if audit is None:
            return dict.fromkeys(("cut_off_count", "cut_off_by_link", "included_weight_fraction"))
        cut_off = live_sites.difference(audit.survivors)
        live_weight, cut_off_weight = (
            sum(self._population.sample_counts[list(sites)].tolist())
            for sites in (live_sites, cut_off)
        )
        return {
            "cut_off_count": len(cut_off),
            "cut_off_by_link": self._count_by_link(cut_off),
            "included_weight_fraction": 1 - cut_off_weight / max(live_weight, 1),
        }

    def _find_cutoff_time(self, record: AttemptRecord, audit: events.VersionAudited) -> float:
        upload_times = (self._upload_times.get((audit.run, site), 0.0) for site in audit.survivors)
        return max(record.opened_at, record.upload_cutoff_at or 0.0, *upload_times)

    def _measure_phases(self, record: AttemptRecord, end_time: float) -> dict[str, float]:
        """A phase lasts from its first request to the first request of a later phase."""
        seconds = {}
        for phase in reversed(FAULT_PHASES):
            starts = [
                item.time for item in self._phase_starts[record.attempt] if item.phase == phase
            ]
            if starts:
                start_time = min(end_time, *starts)
                seconds[phase], end_time = end_time - start_time, start_time
        return {"opening": end_time - record.opened_at, **dict(reversed(seconds.items()))}

    def _describe_transfers(self, attempt: int, sites: Sequence[int]) -> dict[str, Any]:
        fields: dict[str, Any] = {}
        for direction in ("upload", "download"):
            totals = dict.fromkeys(sites, 0)
            for transfer in self._transfers[attempt]:
                if transfer.site in totals:
                    totals[transfer.site] += getattr(transfer, f"{direction}ed_bytes")
            bits_by_link: list[list[float]] = [[] for _ in range(self._link_count)]
            for site, size in totals.items():
                link_index = self._population.link_indexes[site]
                bits_by_link[link_index].append(8 * size / self._parameter_count)
            fields[f"{direction}_bytes_per_site"] = round(fmean(totals.values() or [0]))
            fields[f"{direction}_bits_per_parameter_by_link"] = [
                fmean(bits) if bits else None for bits in bits_by_link
            ]
        return fields
