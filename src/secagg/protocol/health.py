"""Which nodes are degraded, from the work that they complete. No verdict affects safety.

A node's slowness at a task is the time that it takes, divided by the time that a round allows.
A node is suspected while that exceeds 1 and is several times that of a majority of the replicas,
so an overload of the whole cluster suspects nobody. A lasting suspicion is a verdict. Every replica
judges all nodes, and a node is degraded once a majority of the replicas agrees.

Completed work excuses a slow probe. A node that moves its share of the round's bytes is busy, and
so is one whose own processes use the CPU that its probe waits for. A disk must move that share
itself. While a majority of the replicas is saturated, a node that moves a comparable amount gets no
verdict at all, because its sites would only add to the others' load.

From the first slow probe on, the leader waits for the node's sites as in a failover. Peers skip a
degraded node, or ask it last, for mirrors, unmasking, blobs and reads. A node that was only
disconnected returns at once, and one that has recovered yields its verdict to one that is slow now.
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Self

from secagg.protocol.settings import Settings
from secagg.protocol.wire import Document

PROBE_SECONDS = 1.0
"""The time that a round allows for one fsync, one read of the store or one full transfer probe."""
MAX_PROBE_BYTES = 8 * 2**20
CPU_STEP_SECONDS = PROBE_SECONDS / 50
"""The time that a round allows for one step of the CPU probe, which needs about 1 ms."""
MIN_PROBE_BYTES = 16 * 1024
"""Several packets, like a state record."""
_MIN_PEER_RATIO = 4.0
_MIN_BUSY_DISK_RATE = 20e6
"""Bytes a second. Fewer bytes explain no slow fsync, however small that share is."""
_CONFIRMATION_INTERVALS = 2.5
"""Of the probe interval, so that three consecutive probes must agree."""
_MAX_CONFIRMATION_FRACTION = 1 / 8
"""Of `round_seconds`."""
_MIN_STALL_SECONDS = 5.0
_HOLD_GROWTH_FACTOR = 4
_MAX_HOLD_ROUNDS = 8

Degradations = dict[str, str]
"""The cause by node name."""


class HealthReport(Document, frozen=True, kw_only=True, omit_defaults=True):
    """One process's measurements. Rates are in bytes a second. Only a core runs probes."""

    received_rate: float = 0.0
    sent_rate: float = 0.0
    """Of responses. The receivers of this process's requests report those in `body_rates`."""
    body_rates: dict[str, float] = {}  # noqa: RUF012 - msgspec copies the default
    """Of the request bodies that this process receives, by the name of the sending node."""
    cpu_load: float = 0.0
    """CPU seconds for each second."""
    failure: str = ""
    worker_count: int = 0
    """That the supervisor started. Only a core reports it."""
    disk_seconds: float = 0.0
    disk_rate: float = math.inf
    """Of the block device that holds the data directory, or infinite if there is none."""
    store_seconds: float = 0.0
    step_seconds: float = 0.0
    """Elapsed, for each step of the CPU probe."""
    step_cpu_seconds: float = 0.0
    probe_rates: dict[str, float] = {}  # noqa: RUF012 - msgspec copies the default
    """Of one download from each other node, without the time that its distance explains."""
    is_replication_stalled: bool = False
    """For `Workload.stall_seconds`, too few replicas for a majority have accepted blob bytes."""
    certificate_expires_at: float | None = None
    """Unix seconds. It is for the status report, and affects no verdict."""
    is_refusing_sites: bool = False
    """Whether a worker has no descriptor for another site. It is also only for the report."""
    job_errors: dict[str, str] = {}  # noqa: RUF012
    """By job: which of its loops keeps restarting. That too affects no verdict."""


@dataclass(frozen=True)
class NodeSample:
    """The latest reports of the connected processes of a node."""

    core: HealthReport | None = None
    workers: Sequence[HealthReport] = ()
    delivered_rate: float = 0.0
    """The sum of all nodes' `body_rates` for this node."""

    @property
    def reports(self) -> list[HealthReport]:
        return [self.core, *self.workers] if self.core else list(self.workers)

    @property
    def total_rate(self) -> float:
        """Of all connections, in the busier direction."""
        return max(
            sum(report.received_rate for report in self.reports),
            sum(report.sent_rate for report in self.reports) + self.delivered_rate,
        )

    def find_missing_process(self) -> str | None:
        if self.core is None:
            return "its core process is not connected" if self.workers else "it is not connected"
        if not self.workers:
            return "none of its workers is connected"
        # A hung worker keeps its share of the node's connections, so no site can avoid it.
        is_complete = len(self.workers) >= self.core.worker_count
        return None if is_complete else "one of its workers is not connected"


@dataclass(frozen=True)
class Workload:
    """What a round demands of each node. Rates are in bytes a second."""

    flow_rate: float
    """Of one transfer, so that a model crosses it in half of the reserve for publication."""
    node_rate: float
    """Of all connections in one direction, so that the node's share of the uploads fits."""
    interval_seconds: float
    round_seconds: float
    stall_seconds: float
    """How long work may make no progress at all, under any load."""

    @property
    def disk_rate(self) -> float:
        """A disk that is busy at this rate gets no verdict."""
        return max(self.node_rate, _MIN_BUSY_DISK_RATE)

    @property
    def confirmation_seconds(self) -> float:
        """A round of a few seconds has the time for two probes only."""
        max_seconds = _MAX_CONFIRMATION_FRACTION * self.round_seconds
        return min(_CONFIRMATION_INTERVALS * self.interval_seconds, max_seconds)

    @classmethod
    def create(
        cls, settings: Settings, model_bytes: int, sample_size: int, node_count: int
    ) -> Self:
        window_seconds = settings.upload_window_seconds
        probe_bytes = PROBE_SECONDS * 2 * model_bytes / (settings.round_seconds - window_seconds)
        flow_rate = min(max(probe_bytes, MIN_PROBE_BYTES), MAX_PROBE_BYTES) / PROBE_SECONDS
        return cls(
            flow_rate=flow_rate,
            # The probes themselves take up to half of a link that barely passes them.
            node_rate=max(flow_rate / 2, sample_size * model_bytes / node_count / window_seconds),
            interval_seconds=min(max(settings.heartbeat_seconds, PROBE_SECONDS), 2 * PROBE_SECONDS),
            round_seconds=settings.round_seconds,
            stall_seconds=max(_MIN_STALL_SECONDS, settings.liveness_timeout_seconds),
        )


def _divide(required: float, actual: float) -> float:
    return required / actual if actual > 0 else math.inf


@dataclass(frozen=True)
class _Task:
    slowness: float
    """As measured. This is what other nodes are compared with."""
    load_limit: float
    """What remains of any slowness, given the work that the node completes meanwhile."""
    description: str


def _get_majority_rate(rates: Mapping[str, float], replica_names: Collection[str]) -> float:
    """A replica that is not in `rates`, such as the node itself, counts as fast."""
    return statistics.median_low(rates.get(name, math.inf) for name in replica_names)


def _measure_tasks(
    name: str,
    samples: Mapping[str, NodeSample],
    replica_names: Collection[str],
    workload: Workload,
    busy_rate: float,
) -> list[tuple[str, _Task]]:
    """Return each task with its resource, the most specific cause first.

    A direction counts by its fastest majority of the replicas, so a slow node or one broken path
    implicates no other.
    """
    sample, core = samples[name], samples[name].core or HealthReport()
    failure = next((report.failure for report in sample.reports if report.failure), "")
    outbound_rates = {
        peer_name: item.core.probe_rates.get(name, math.inf) if item.core else 0.0
        for peer_name, item in samples.items()
    }
    outbound_rate = _get_majority_rate(outbound_rates, replica_names)
    inbound_rate = _get_majority_rate(core.probe_rates, replica_names)
    # Saturation in either direction can fail any probe, so total throughput decides.
    disk_limit = _divide(max(busy_rate, _MIN_BUSY_DISK_RATE), sample.total_rate)
    # Received bytes may stay in memory, so only the device's throughput excuses a slow fsync.
    fsync_limit = max(disk_limit, _divide(max(busy_rate, _MIN_BUSY_DISK_RATE), core.disk_rate))
    # The node's own work shows how much CPU time it gets, of which a step can use one core.
    core_count = min(1.0, sum(report.cpu_load for report in sample.reports))

    def create_path_task(verb: str, rate: float) -> _Task:
        """A link that carries one full transfer suffices, because placement limits its load."""
        return _Task(
            _divide(workload.flow_rate, rate),
            _divide(min(busy_rate, workload.flow_rate), sample.total_rate),
            f"it {verb} other nodes at {rate * 8e-6:.3g} Mbps, "
            f"expected at least {workload.flow_rate * 8e-6:.3g}",
        )

    cpu_task = _Task(
        core.step_seconds / CPU_STEP_SECONDS,
        _divide(core.step_cpu_seconds / CPU_STEP_SECONDS, core_count),
        f"its CPU needs {1000 * core.step_seconds:.0f} ms for a probe step, "
        f"expected at most {1000 * CPU_STEP_SECONDS:.0f}",
    )
    replication_task = _Task(
        math.inf if core.is_replication_stalled else 0.0,
        math.inf,
        "it cannot store blobs on a majority of the replicas",
    )
    disk_description = f"an fsync takes {core.disk_seconds:.1f} s or more"
    store_description = f"its etcd member answers no read within {PROBE_SECONDS:g} s"
    return [
        ("failure", _Task(math.inf if failure else 0.0, disk_limit, failure)),
        ("cpu", cpu_task),
        ("disk", _Task(core.disk_seconds / PROBE_SECONDS, fsync_limit, disk_description)),
        # One resource for both directions: a node receives slowly while its peers send slowly.
        ("network", create_path_task("sends to", outbound_rate)),
        ("network", create_path_task("receives from", inbound_rate)),
        ("store", _Task(core.store_seconds / PROBE_SECONDS, disk_limit, store_description)),
        ("replication", replication_task),
    ]


def _credit_senders(samples: Mapping[str, NodeSample]) -> dict[str, NodeSample]:
    rates: dict[str, float] = defaultdict(float)
    for receiver_name, sample in samples.items():
        for report in sample.reports:
            for name, rate in report.body_rates.items():
                rates[name] += rate * (name != receiver_name)
    return {name: replace(item, delivered_rate=rates[name]) for name, item in samples.items()}


class _RecentMaximum:
    def __init__(self) -> None:
        self.value = 0.0
        self._samples: deque[tuple[float, float]] = deque()

    def add_value(self, value: float, now: float, window_seconds: float) -> None:
        self._samples.append((now, value))
        while self._samples[0][0] < now - window_seconds:
            self._samples.popleft()
        self.value = max(value for _, value in self._samples)


class PeerComparison:
    """Compares each node with the fastest majority of the replicas, at their slowest of late.

    Under overload the slowest node changes at random, which a single comparison would mistake for
    a fault a few times an hour.
    """

    def __init__(self, replica_names: Collection[str]) -> None:
        self._replica_names = replica_names
        self._references: dict[str, _RecentMaximum] = defaultdict(_RecentMaximum)
        self._total_rates: dict[str, _RecentMaximum] = defaultdict(_RecentMaximum)

    def find_slow_nodes(
        self, samples: Mapping[str, NodeSample], workload: Workload, now: float
    ) -> Degradations:
        """A node that lacks a process is neither compared nor a reference."""
        samples = _credit_senders(samples)
        busy_rate = self._get_busy_rate(samples, workload)
        tasks_by_name = {
            name: _measure_tasks(name, samples, self._replica_names, workload, busy_rate)
            for name, sample in samples.items()
            if not sample.find_missing_process()
        }
        for name, sample in samples.items():
            self._total_rates[name].add_value(sample.total_rate, now, workload.confirmation_seconds)
        replicas = [tasks_by_name[name] for name in self._replica_names if name in tasks_by_name]
        majority_size = len(self._replica_names) // 2 + 1
        if len(replicas) < majority_size:
            return {}
        for resource in dict(replicas[0]):
            values = sorted(
                max(task.slowness for key, task in tasks if key == resource) for tasks in replicas
            )
            reference = values[majority_size - 1]
            self._references[resource].add_value(reference, now, workload.confirmation_seconds)
        causes: Degradations = {}
        for name, tasks in tasks_by_name.items():
            outliers = [
                (resource, task)
                for resource, task in tasks
                if task.slowness > max(1, _MIN_PEER_RATIO * self._references[resource].value)
            ]
            for resource, task in outliers:
                if resource == "replication" and self._references["disk"].value > 1:
                    continue  # No other node could store a blob on these disks either.
                # A busy node's checkpoint may be late, unless a probe shows why it will stay so.
                if task.load_limit > 1 or (resource == "failure" and len(outliers) > 1):
                    causes.setdefault(name, task.description)
        return causes

    def shares_overload(self, name: str, workload: Workload) -> bool:
        """Whether the replicas are saturated, and the node completes a comparable amount of work.

        Its sites would then only add to the others' load, whatever its fault. The store is no
        evidence, because one member can stall all of them.
        """
        peer_rate = statistics.median(self._total_rates[item].value for item in self._replica_names)
        return (
            peer_rate >= workload.flow_rate
            and any(self._references[item].value > 1 for item in ("cpu", "disk", "network"))
            and _MIN_PEER_RATIO * self._total_rates[name].value >= peer_rate
        )

    def _get_busy_rate(self, samples: Mapping[str, NodeSample], workload: Workload) -> float:
        """A node is busy if it moves its share of the bytes, or half as much as loaded peers."""
        peer_rate = statistics.median(
            samples.get(name, NodeSample()).total_rate for name in self._replica_names
        )
        is_loaded = peer_rate / 2 >= workload.flow_rate
        return min(workload.node_rate, peer_rate / 2) if is_loaded else workload.node_rate


@dataclass
class _NodeHistory:
    suspected_since: float | None = None
    is_missing: bool = False
    was_slow: bool = False
    """Whether it was slow when its processes were last connected."""
    cause: str = ""
    """Of the last verdict for slowness, which lasts until `held_until`."""
    held_until: float = -math.inf
    hold_seconds: float = 0.0


class Judge:
    """One replica's verdicts. A slow node stays out for a time that grows with each relapse."""

    def __init__(self, replica_names: Collection[str]) -> None:
        self.verdicts: Degradations = {}
        self.suspected_names: Collection[str] = ()
        """The nodes with a verdict, and those whose suspicion is not confirmed yet."""
        self._replica_names = replica_names
        self._comparison = PeerComparison(replica_names)
        self._histories: dict[str, _NodeHistory] = defaultdict(_NodeHistory)

    def update(self, samples: Mapping[str, NodeSample], workload: Workload, now: float) -> None:
        samples = dict.fromkeys(self._replica_names, NodeSample()) | dict(samples)
        slow_nodes = self._comparison.find_slow_nodes(samples, workload, now)
        missing_nodes: Degradations = {}
        held_nodes: Degradations = {}
        suspected_names, confirmed_names = set(), set()
        for name, sample in sorted(samples.items()):
            history, missing_process = self._histories[name], sample.find_missing_process()
            cause = missing_process or slow_nodes.get(name)
            # The probes of a node that has just returned date from its absence. But a slow link
            # also breaks the node's connections, and each return would restart the confirmation.
            has_returned = history.is_missing and not missing_process and not history.was_slow
            if not missing_process:
                history.was_slow = name in slow_nodes
            if not cause or has_returned or self._comparison.shares_overload(name, workload):
                history.suspected_since = None
            elif history.suspected_since is None:
                history.suspected_since = now
            elif now - history.suspected_since >= workload.confirmation_seconds:
                if missing_process:
                    missing_nodes[name] = cause
                else:
                    confirmed_names.add(name)
                    _hold_node(history, cause, workload, now)
            history.is_missing = bool(missing_process)
            if now < history.held_until and name not in missing_nodes:
                held_nodes[name] = history.cause
            if cause:
                suspected_names.add(name)
        if 2 * len(missing_nodes.keys() & self._replica_names) >= len(self._replica_names):
            self.verdicts = {}  # This replica may be the one that is cut off.
        else:
            # A node that has recovered, and is merely held, yields to one that is slow now.
            ordered = sorted(
                held_nodes.items(),
                key=lambda item: (item[0] not in confirmed_names, item[0] not in self.verdicts),
            )
            self.verdicts = _keep_majority([*missing_nodes.items(), *ordered], self._replica_names)
        self.suspected_names = suspected_names | self.verdicts.keys()


def _hold_node(history: _NodeHistory, cause: str, workload: Workload, now: float) -> None:
    if now >= history.held_until:
        max_hold_seconds = _MAX_HOLD_ROUNDS * workload.round_seconds
        is_relapse = now < history.held_until + max_hold_seconds
        grown_seconds = min(_HOLD_GROWTH_FACTOR * history.hold_seconds, max_hold_seconds)
        history.hold_seconds = grown_seconds if is_relapse else 2 * workload.confirmation_seconds
        history.cause = cause
    history.held_until = now + history.hold_seconds


def _keep_majority(
    candidates: Iterable[tuple[str, str]], replica_names: Collection[str]
) -> Degradations:
    """Drop the later replicas of `candidates` as far as a majority must remain."""
    degradations: Degradations = {}
    remaining_count = (len(replica_names) - 1) // 2
    for name, cause in candidates:
        if name in replica_names:
            remaining_count -= 1
        if name not in replica_names or remaining_count >= 0:
            degradations[name] = cause
    return degradations


def combine_verdicts(
    verdicts_by_replica: Mapping[str, Degradations], replica_names: Collection[str]
) -> Degradations:
    """Return the nodes that a majority of the replicas judges degraded."""
    causes_by_name: dict[str, list[str]] = defaultdict(list)
    for _, verdicts in sorted(verdicts_by_replica.items()):
        for name, cause in verdicts.items():
            causes_by_name[name].append(cause)
    agreed = (
        (name, causes[0])
        for name, causes in sorted(causes_by_name.items())
        if 2 * len(causes) > len(replica_names)
    )
    return _keep_majority(agreed, replica_names)
