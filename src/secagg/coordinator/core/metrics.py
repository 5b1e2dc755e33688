"""The core process's Prometheus metrics, derived from the committed states that it follows.

Nothing here runs on the upload or commit path, and no label identifies a site or an organization.

Each metric of a job is exported as `secagg_job_NAME` with the label `job_name`, because Prometheus
sets `job` to the name of its scrape job. The default job's are also exported as `secagg_NAME`.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NoReturn

from aiohttp import web
from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import Metric
from prometheus_client.metrics import disable_created_metrics

from secagg.coordinator.gauges import MetricList, create_gauge, create_labelled_gauge
from secagg.coordinator.services import NodeServices
from secagg.coordinator.storage_status import build_storage_status
from secagg.errors import SecaggError
from secagg.protocol.archive import count_archived_versions
from secagg.protocol.jobs import DEFAULT_JOB, get_job_path
from secagg.protocol.operations import (
    VOLUNTARY_EXCLUSIONS,
    AbortReason,
    AttemptRecord,
    ClusterStatus,
    Exclusion,
)
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.verdict import (
    NO_LEADER_PROBLEM,
    Problem,
    ProblemCode,
    compute_verdict,
    create_unknown_storage_problem,
)
from secagg.protocol.wire import decode, unpack_indexes
from secagg.release import SOFTWARE_VERSION

STATUS_TIMEOUT_SECONDS = 1.0
SITE_STATES = (
    "connected",
    "downloading",
    "training",
    "reported",
    "uploading",
    "committed",
    *Exclusion,
)
_ROUND_BUCKETS = (1, 2.5, 5, 10, 30, 60, 120, 240, 360, 480, 600, 1200, 3600, 14400, 86400)
_PUBLISH_BUCKETS = (0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 30, 60, 120)

disable_created_metrics()  # type: ignore[no-untyped-call]


class AttemptCounters:
    """Counts the attempts that end after the first observed state."""

    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        self._attempts = Counter(
            "secagg_attempts", "Ended attempts by outcome.", ["outcome"], registry=registry
        )
        self._cut_offs = Counter(
            "secagg_cut_offs", "Sampled sites left out, by reason.", ["reason"], registry=registry
        )
        self._round_duration = Histogram(
            "secagg_round_duration_seconds",
            "Time from the opening of an attempt to its version.",
            buckets=_ROUND_BUCKETS,
            registry=registry,
        )
        self._publish_duration = Histogram(
            "secagg_publish_duration_seconds",
            "Time from the end of the upload phase to the version.",
            buckets=_PUBLISH_BUCKETS,
            registry=registry,
        )
        # A series must exist at 0, or `increase` misses its first event.
        for outcome in ("published", *AbortReason):
            self._attempts.labels(outcome)
        for reason in Exclusion:
            if reason not in VOLUNTARY_EXCLUSIONS:
                self._cut_offs.labels(reason)
        self._counted_attempt: int | None = None
        self._upload_end_by_attempt: dict[int, float] = {}

    def observe_state(self, state: ClusterState) -> None:
        record = state.last_attempt
        if record and self._counted_attempt is not None and record.attempt > self._counted_attempt:
            self._count_attempt(record)
        self._counted_attempt = record.attempt if record else 0
        if (attempt := state.attempt) and attempt.run.phase is Phase.CONFIRM:
            self._upload_end_by_attempt = {attempt.number: attempt.run.phase_started_at}

    def _count_attempt(self, record: AttemptRecord) -> None:
        self._attempts.labels(record.abort_reason or "published").inc()
        for reason, packed_indexes in record.failures.items():
            self._cut_offs.labels(reason).inc(len(unpack_indexes(packed_indexes)))
        if record.version is not None:
            self._round_duration.observe(record.ended_at - record.opened_at)
            if (upload_end := self._upload_end_by_attempt.get(record.attempt)) is not None:
                self._publish_duration.observe(record.ended_at - upload_end)


class CoreMetrics:
    def __init__(self, services: NodeServices) -> None:
        self._services, self._follower = services, services.follower
        self._counters: dict[str, AttemptCounters] = defaultdict(AttemptCounters)

    async def run(self) -> NoReturn:
        await self._services.process.run_for_each_job("attempt counter", self._count_attempts)

    async def _count_attempts(self, services: NodeServices) -> NoReturn:
        follower = services.follower
        while True:
            if follower.state is not None:
                self._counters[services.job].observe_state(follower.state)
            await follower.changed.wait()

    async def send_metrics(self, request: web.Request) -> web.Response:
        states = self._follower.links.states
        active_jobs = [job for job, state in states.items() if not state.is_archived]
        jobs = list(dict.fromkeys([DEFAULT_JOB, *active_jobs]))
        problems, statuses = await asyncio.gather(
            self._list_storage_problems(), asyncio.gather(*map(self._fetch_leader_status, jobs))
        )
        status = statuses[0]
        problems += status.problems if status else (NO_LEADER_PROBLEM,)
        by_job = {
            job: list(self._list_job_metrics(job, item))
            for job, item in zip(jobs, statuses, strict=True)
        }
        verdicts = {
            job: compute_verdict(item.problems).level
            for job, item in zip(jobs, statuses, strict=True)
            if item and job in active_jobs
        }
        metrics = MetricList(
            *self._list_node_gauges(),
            *_list_cluster_gauges(status),
            *_list_verdict_gauges(problems),
            *_list_archive_gauges(states),
            *by_job[DEFAULT_JOB],
            *_label_jobs({job: by_job[job] for job in active_jobs}),
            create_labelled_gauge("job_verdict", "The leader's verdict.", "job_name", verdicts),
        )
        return web.Response(body=generate_latest(metrics))

    def _list_job_metrics(self, job: str, status: ClusterStatus | None) -> Iterator[Metric]:
        if (state := self._services.process.get_job(job).follower.state) is not None:
            yield from _list_state_gauges(state)
        if status is not None:
            yield from _list_status_gauges(status)
        yield from self._counters[job].registry.collect()

    async def _fetch_leader_status(self, job: str) -> ClusterStatus | None:
        with contextlib.suppress(SecaggError, TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                endpoint = self._follower.links.get_leader_endpoint()
                path = get_job_path(job, "/v1/status")
                body = await self._services.peers.client.request(endpoint, "GET", path)
                return decode(body, ClusterStatus)
        return None

    async def _list_storage_problems(self) -> tuple[Problem, ...]:
        if self._services.config.is_replica:
            with contextlib.suppress(SecaggError, OSError):
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    return (await build_storage_status(self._services)).problems
            return (create_unknown_storage_problem(self._services.config.name),)
        return ()

    def _list_node_gauges(self) -> Iterator[Metric]:
        yield create_labelled_gauge(
            "build_info", "1 for the release of this node.", "version", {SOFTWARE_VERSION: 1}
        )
        is_leader = self._services.peers.leader_name == self._services.config.name
        yield create_gauge(
            "has_leader", "1 if a leader is reachable.", self._follower.links.has_leader
        )
        yield create_gauge("is_leader", "1 if this node is the leader.", is_leader)
        is_degraded = self._follower.links.degradation is not None
        yield create_gauge("degraded", "1 if this node counts as lost.", is_degraded)
        if self._follower.state is not None:
            yield create_gauge(
                "epoch", "Increases with every election.", self._follower.state.epoch
            )


def _list_verdict_gauges(problems: tuple[Problem, ...]) -> Iterator[Metric]:
    level = compute_verdict(problems).level
    yield create_gauge("verdict", "0 is healthy, 1 is a warning, 2 is stalled.", level)
    levels: dict[str, float] = {
        code: compute_verdict(item for item in problems if item.code is code).level
        for code in ProblemCode
    }
    yield create_labelled_gauge("problem", "The verdict for one kind of problem.", "code", levels)


def _list_state_gauges(state: ClusterState) -> Iterator[Metric]:
    head, attempt, settings = state.head_manifest, state.attempt, state.settings
    for name, description, value in (
        ("head_version", "The newest version that this node knows.", head.version),
        ("head_published_timestamp_seconds", "When it was published.", head.published_at),
        ("head_survivors", "Sites in its average.", head.survivor_count),
        ("head_error_bound", "Worst-case absolute error of its values.", head.error_bound),
        ("consecutive_aborts", "Aborted attempts since that version.", state.abort_count),
        ("round_limit_seconds", "The setting round_seconds.", settings.round_seconds),
        ("paused", "1 if training is paused.", settings.paused),
    ):
        yield create_gauge(name, description, value)
    yield create_labelled_gauge(
        "training_metric", "Training metrics of the newest version.", "name", head.metrics
    )
    phase = attempt.run.phase if attempt else "idle"
    yield create_labelled_gauge(
        "phase", "1 for the current phase.", "phase", {p: p == phase for p in ("idle", *Phase)}
    )
    if attempt:
        yield create_gauge(
            "attempt_deadline_timestamp_seconds", "Deadline of the open attempt.", attempt.deadline
        )


def _list_archive_gauges(states: Mapping[str, ClusterState]) -> Iterator[Metric]:
    """An archived job has versions in the buckets too."""
    counts = {job: count_archived_versions(state.archived_groups) for job, state in states.items()}
    yield create_labelled_gauge(
        "job_archived_versions", "Versions that are in the buckets.", "job_name", counts
    )


def _label_jobs(metrics_by_job: Mapping[str, list[Metric]]) -> Iterator[Metric]:
    def rename_metric(name: str) -> str:
        return name.replace("secagg_", "secagg_job_", 1)

    families: dict[str, Metric] = {}
    for job, metrics in metrics_by_job.items():
        for metric in metrics:
            name = rename_metric(metric.name)
            family = families.setdefault(name, Metric(name, metric.documentation, metric.type))
            for sample in metric.samples:
                labels = {"job_name": job, **sample.labels}
                family.add_sample(rename_metric(sample.name), labels, sample.value)
    yield from families.values()


def _list_status_gauges(status: ClusterStatus) -> Iterator[Metric]:
    counts = status.attempt.site_counts if status.attempt else {}
    yield create_labelled_gauge(
        "sampled_sites",
        "Sites of the open attempt by state.",
        "state",
        dict.fromkeys(SITE_STATES, 0) | counts,
    )
    yield create_gauge(
        "connected_sites", "Sites connected to any node.", status.connected_site_count
    )
    yield create_gauge(
        "closed_sites", "Connected sites outside their windows.", status.closed_site_count
    )


def _list_cluster_gauges(status: ClusterStatus | None) -> Iterator[Metric]:
    if status is None:
        return
    yield create_gauge(
        "expiring_site_certificates",
        "Sites whose certificates end within 30 days.",
        status.expiring_site_count,
    )
    yield create_gauge(
        "connected_replicas",
        "Replicas that follow the leader, itself included.",
        sum(node.is_replica and node.is_connected for node in status.nodes),
    )
