"""Where an attempt's time went: the `timeline` field of the report.

It needs only the history, so it also serves runs on separate machines. Times are seconds from the
attempt's opening. Shares are measured up to the *mark*, at which 90% of the survivors had uploaded.
contributing/simulation.md defines every field.
"""

import bisect
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from statistics import fmean
from typing import Any, TypeVar

import numpy as np

from secagg.protocol.operations import AttemptRecord
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import Scenario

Interval = tuple[float, float]
EventT = TypeVar("EventT", bound=events.Event)

_MARK_PERCENTILE = 90
_LAST_SITE_COUNT = 3
_DOWNLOAD_ROUTE = re.compile(r"GET /v1/(versions/\*/(model|delta|base|frozen/\*)|catch-ups/.*)")
_UPLOAD_ROUTE = re.compile(r"PUT /v1/uploads/.*")


def get_percentile(values: Collection[float], percentile: float) -> float:
    """Return the least of `values` that at least `percentile` percent of them do not exceed."""
    return float(np.percentile(list(values), percentile, method="inverted_cdf"))


def attribute_time(intervals: Mapping[str, Sequence[Interval]], span: Interval) -> dict[str, float]:
    """Return each state's seconds in `span`. Where states overlap, the earlier key counts."""
    start_time, stop_time = span
    bounds = {bound for items in intervals.values() for item in items for bound in item}
    times = sorted({*span, *(bound for bound in bounds if start_time < bound < stop_time)})
    seconds = dict.fromkeys([*intervals, "other"], 0.0)
    for start, stop in itertools.pairwise(times):
        states = (state for state, items in intervals.items() if _contains_time(items, start))
        seconds[next(states, "other")] += stop - start
    return seconds


def _contains_time(intervals: Iterable[Interval], time: float) -> bool:
    return any(start <= time < stop for start, stop in intervals)


def _get_body_interval(request: events.RequestEnded) -> Interval | None:
    """Return when a request moved the bytes of a model or of an upload."""
    if _UPLOAD_ROUTE.fullmatch(request.route):
        return request.time - request.seconds, request.time
    if _DOWNLOAD_ROUTE.fullmatch(request.route) and request.body_seconds is not None:
        return request.time - request.body_seconds, request.time
    return None


def _count_interruptions(requests: Sequence[events.RequestEnded]) -> int:
    """An upload that omits slices cancels its last body once its ending is acknowledged."""
    failure_count = sum(not item.is_complete for item in requests if _get_body_interval(item))
    has_ending = any(item.is_complete and item.route.endswith("/ending") for item in requests)
    return max(0, failure_count - has_ending)


def _select_events(items: Sequence[EventT], span: Interval) -> Sequence[EventT]:
    """`items` are sorted by time."""
    start, stop = (bisect.bisect(items, bound, key=lambda item: item.time) for bound in span)
    return items[start:stop]


@dataclass
class _SiteTimes:
    """One site in one attempt. The keys are steps, and "commit"."""

    started_at: dict[str, float] = field(default_factory=dict)
    finished_at: dict[str, float] = field(default_factory=dict)

    def get_answer_intervals(self) -> dict[str, Interval]:
        """A report cannot start before the trainer has returned."""
        started_at = dict(self.started_at)
        if "report" in started_at:
            started_at["report"] = max(started_at["report"], self.finished_at.get("training", 0.0))
        return {
            step: (started_at[step], time)
            for step, time in self.finished_at.items()
            if step in started_at and step not in ("training", "upload")
        }

    def list_intervals(self, requests: Sequence[events.RequestEnded]) -> dict[str, list[Interval]]:
        started, finished = self.started_at, self.finished_at

        def join_times(start: float | None, stop: float | None) -> list[Interval]:
            return [] if start is None or stop is None else [(start, stop)]

        def list_bodies(route: re.Pattern[str]) -> list[Interval]:
            matches = (item for item in requests if route.fullmatch(item.route))
            return list(filter(None, map(_get_body_interval, matches)))

        return {
            "uploading": list_bodies(_UPLOAD_ROUTE),
            "downloading": list_bodies(_DOWNLOAD_ROUTE),
            "training": join_times(started.get("training"), finished.get("training")),
            "answering": list(self.get_answer_intervals().values()),
            "waiting_for_download_slot": [
                (item.time - item.seconds, item.time)
                for item in requests
                if _DOWNLOAD_ROUTE.fullmatch(item.route)
            ],
            "waiting_for_upload_slot": join_times(started.get("upload"), finished.get("upload")),
            "waiting_for_other_reports": join_times(finished.get("report"), started.get("upload")),
            "waiting_for_checkpoint": join_times(finished.get("upload"), finished.get("commit")),
            "waiting_for_other_uploads": join_times(finished.get("upload"), np.inf),
        }


class TimelineReporter:
    def __init__(self, scenario: Scenario, history: History) -> None:
        self._scenario, self._population = scenario, Population(scenario)
        self._manifests = history.get_manifests()
        self._requests = sorted(history.list_events(events.RequestEnded), key=lambda e: e.time)
        self._samples = sorted(history.list_events(events.ActivitySampled), key=lambda e: e.time)
        self._times: dict[int, dict[int, _SiteTimes]] = defaultdict(lambda: defaultdict(_SiteTimes))
        for start in history.list_events(events.StepStarted):
            self._times[start.attempt][start.site].started_at.setdefault(start.step, start.time)
        for end in history.list_events(events.StepFinished):
            self._times[end.attempt][end.site].finished_at.setdefault(end.step, end.time)
        attempts = {item.run: item.attempt for item in history.list_events(events.VersionAudited)}
        # A commit can overtake the acknowledgement, and a lost node makes a site upload again.
        uploads: list[events.UploadEnding | events.UploadReceived | events.UploadCommitted] = [
            *history.list_events(events.UploadEnding),
            *history.list_events(events.UploadReceived),
            *history.list_events(events.UploadCommitted),
        ]
        for item in sorted(uploads, key=lambda event: event.time):
            if item.run in attempts:
                step = "commit" if isinstance(item, events.UploadCommitted) else "upload"
                self._times[attempts[item.run]][item.site].finished_at[step] = item.time

    def describe_attempt(
        self, record: AttemptRecord, survivors: Sequence[int], end_time: float
    ) -> dict[str, Any] | None:
        """Return None if no upload of a survivor was recorded."""
        times, opened_at = self._times[record.attempt], record.opened_at
        upload_times = {
            site: time for site in survivors if (time := times[site].finished_at.get("upload"))
        }
        if not upload_times:
            return None
        mark = get_percentile(upload_times.values(), _MARK_PERCENTILE)
        requests = _select_events(self._requests, (opened_at, end_time))
        requests_by_site = defaultdict(list)
        for request in requests:
            requests_by_site[request.site].append(request)
        intervals = {site: times[site].list_intervals(requests_by_site[site]) for site in survivors}
        state_seconds: Counter[str] = Counter()
        for items in intervals.values():
            state_seconds.update(attribute_time(items, (opened_at, mark)))
        samples = _select_events(self._samples, (opened_at, mark))
        tail_links = self._population.link_indexes[
            [site for site, time in upload_times.items() if time > mark]
        ]
        last_sites = sorted(upload_times, key=upload_times.__getitem__)[
            : -_LAST_SITE_COUNT - 1 : -1
        ]
        return {
            "link_limit_seconds": self._compute_limit(record, survivors),
            "mark_seconds": mark - opened_at,
            "phases": _describe_phases(times.values(), opened_at),
            "requests": _describe_requests(requests, times.values()),
            "site_fractions": {
                state: seconds / state_seconds.total() for state, seconds in state_seconds.items()
            },
            **_describe_site_load(samples, record.sampled_count, mark - opened_at),
            "replicas": _describe_replicas(samples, requests, mark - opened_at),
            "tail_by_link": np.bincount(tail_links, minlength=len(self._scenario.links)).tolist(),
            "last_sites": [
                {
                    "site": site,
                    "link": int(self._population.link_indexes[site]),
                    "interrupted_transfer_count": _count_interruptions(requests_by_site[site]),
                    "seconds": attribute_time(intervals[site], (opened_at, upload_times[site])),
                }
                for site in last_sites
            ],
        }

    def _compute_limit(self, record: AttemptRecord, survivors: Sequence[int]) -> float:
        """Return the most that a survivor needs for the delta, training and the smallest upload."""
        base = self._manifests.get(record.base_version)
        download_size = base.delta.size if base and base.delta else 0
        upload_size = record.narrow_upload_bytes or record.upload_bytes or 0
        return max(
            self._population.compute_min_round_seconds(site, download_size, upload_size)
            for site in survivors
        )


def _describe_phases(sites: Iterable[_SiteTimes], opened_at: float) -> dict[str, Any]:
    """A download has finished when the trainer is called."""
    seconds_by_phase = defaultdict(list)
    for site in sites:
        for step, time in site.finished_at.items():
            seconds_by_phase[step].append(time - opened_at)
        if "training" in site.started_at:
            seconds_by_phase["download"].append(site.started_at["training"] - opened_at)
    return {
        phase: {
            "site_count": len(seconds),
            "p50": get_percentile(seconds, 50),
            "p90": get_percentile(seconds, 90),
            "last": max(seconds),
        }
        for phase, seconds in sorted(seconds_by_phase.items(), key=lambda item: max(item[1]))
    }


def _describe_requests(
    requests: Iterable[events.RequestEnded], sites: Iterable[_SiteTimes]
) -> dict[str, Any]:
    """Refused and interrupted requests are left out."""
    seconds_by_name = defaultdict(list)
    for item in requests:
        if item.is_complete and item.body_seconds is None:
            seconds_by_name[item.route].append(item.seconds)
        elif item.is_complete and item.body_seconds is not None:
            seconds_by_name[f"{item.route} headers"].append(item.seconds - item.body_seconds)
            seconds_by_name[f"{item.route} body"].append(item.body_seconds)
    for site in sites:
        for step, (start, stop) in site.get_answer_intervals().items():
            seconds_by_name[f"answer {step}"].append(stop - start)
    return {
        name: {
            "count": len(seconds),
            "p50": get_percentile(seconds, 50),
            "p99": get_percentile(seconds, 99),
        }
        for name, seconds in sorted(seconds_by_name.items())
    }


def _describe_site_load(
    samples: Iterable[events.ActivitySampled], site_count: int, seconds: float
) -> dict[str, float | None]:
    """The work of unsampled sites is included, because they share the processes."""
    if not (own := [item for item in samples if item.replica is None]):
        return {"site_cpu_fraction": None, "site_disk_fraction": None}
    cpu_seconds = sum(sum(item.cpu_seconds_by_role.values()) for item in own)
    # Each machine with sites takes its own samples.
    disk_seconds = sum(item.disk_thread_count * item.seconds for item in own)
    return {
        "site_cpu_fraction": cpu_seconds / (site_count * seconds),
        "site_disk_fraction": disk_seconds / (site_count * seconds),
    }


def _describe_replicas(
    samples: Iterable[events.ActivitySampled],
    requests: Iterable[events.RequestEnded],
    seconds: float,
) -> dict[str, Any]:
    bodies, samples_by_replica = defaultdict(list), defaultdict(list)
    for request in requests:
        if interval := _get_body_interval(request):
            bodies[request.node_name].append(interval)
    for sample in samples:
        if sample.replica is not None:
            samples_by_replica[sample.replica].append(sample)

    def get_state(sample: events.ActivitySampled) -> str:
        if sample.runnable_thread_count:
            return "computing"
        if sample.disk_thread_count:
            return "on_disk"
        is_transferring = _contains_time(bodies[sample.replica or ""], sample.time)
        return "waiting_for_links" if is_transferring else "waiting_for_sites"

    replicas = {}
    for name, own in sorted(samples_by_replica.items()):
        cpu_seconds: Counter[str] = Counter()
        for sample in own:
            cpu_seconds.update(sample.cpu_seconds_by_role)
        states = Counter(map(get_state, own))
        replicas[name] = {
            "sample_count": len(own),
            "fractions": {state: count / len(own) for state, count in sorted(states.items())},
            "mean_disk_threads": fmean(sample.disk_thread_count for sample in own),
            "cores_by_role": {role: value / seconds for role, value in sorted(cpu_seconds.items())},
        }
    return replicas
