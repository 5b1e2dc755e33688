"""The report of a scenario with several jobs: each job's own, and the totals of each period.

Period N ends when the last job has published version N, and starts at the end of the period
before. It therefore contains one round of each job, and the downloads that precede them.
"""

from collections.abc import Mapping
from typing import Any

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History
from secagg.simulation.records.usage_report import UsageReporter, get_peak_window_seconds

_SHARED_FIELDS = ("seed", "faults", "idle_cores")


def combine_reports(
    reports: Mapping[str, dict[str, Any]], history: History, round_seconds: float
) -> dict[str, Any]:
    """`reports` has the result of `build_report` for each job."""
    version_count = min(report["version_count"] for report in reports.values())
    return {
        "passed": all(report["passed"] for report in reports.values()),
        "version_count": version_count,
        "violations": [
            violation if violation.startswith("run:") else f"job {job}: {violation}"
            for job, report in reports.items()
            for violation in report["violations"]
        ],
        **{name: reports[DEFAULT_JOB][name] for name in _SHARED_FIELDS},
        "periods": [
            _describe_period(version, reports, history, round_seconds)
            for version in range(1, version_count + 1)
        ],
        "jobs": {
            job: {name: value for name, value in report.items() if name not in _SHARED_FIELDS}
            for job, report in reports.items()
        },
    }


def _find_period_end(version: int, history: History) -> float:
    if version == 0:
        return history.list_events(events.SitesReady)[0].time
    return max(record.ended_at for record in history.list_records() if record.version == version)


def _describe_period(
    version: int, reports: Mapping[str, dict[str, Any]], history: History, round_seconds: float
) -> dict[str, Any]:
    attempts = [
        attempt
        for report in reports.values()
        for attempt in report["attempts"]
        if attempt["version"] == version
    ]
    return {
        "version": version,
        "abort_count": sum(
            record.base_version == version - 1 and not record.version
            for record in history.list_records()
        ),
        **{
            name: sum(attempt[name] or 0 for attempt in attempts)
            for name in ("sampled_count", "vanished_count", "survivor_count", "cut_off_count")
        },
        **UsageReporter(history).describe_period(
            _find_period_end(version - 1, history),
            _find_period_end(version, history),
            get_peak_window_seconds(round_seconds),
        ),
    }
