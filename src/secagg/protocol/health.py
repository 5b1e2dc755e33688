"""Which nodes are degraded, from the work that they complete. No verdict affects safety.

A node is suspected when work that it must commit is overdue, and only then do probes run. They
decide when it returns. Every replica
judges all nodes, and a node is degraded once a majority of the replicas agrees.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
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
COMMIT_TIMEOUT_SECONDS = 5.0
_CONFIRMATION_INTERVALS = 2.5
"""Of the probe interval, so that three consecutive probes must agree."""
_MAX_CONFIRMATION_FRACTION = 1 / 8
"""Of `round_seconds`."""
_MIN_STALL_SECONDS = 5.0
_HOLD_GROWTH_FACTOR = 4
_MAX_HOLD_ROUNDS = 8

Degradations = dict[str, str]
"""The cause by node name."""


class HealthReport(Document, frozen=True, kw_only=True):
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


def _passes_probes(
    name: str, samples: Mapping[str, NodeSample], replica_names: Collection[str], workload: Workload
) -> bool:
    core = samples[name].core or HealthReport()
    rate = statistics.median_low(core.probe_rates.get(peer, math.inf) for peer in replica_names)
    return (
        rate >= workload.flow_rate
        and max(core.disk_seconds, core.store_seconds) <= PROBE_SECONDS
        and core.step_seconds <= CPU_STEP_SECONDS
    )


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
        self._histories: dict[str, _NodeHistory] = defaultdict(_NodeHistory)

    def update(self, samples: Mapping[str, NodeSample], workload: Workload, now: float) -> None:
        samples = dict.fromkeys(self._replica_names, NodeSample()) | dict(samples)
        missing_nodes: Degradations = {}
        held_nodes: Degradations = {}
        suspected_names, confirmed_names = set(), set()
        for name, sample in sorted(samples.items()):
            history, missing_process = self._histories[name], sample.find_missing_process()
            failure = next((item.failure for item in sample.reports if item.failure), None)
            if now < history.held_until and not _passes_probes(
                name, samples, self._replica_names, workload
            ):
                failure = history.cause
            cause = missing_process or failure
            # The probes of a node that has just returned date from its absence. But a slow link
            # also breaks the node's connections, and each return would restart the confirmation.
            has_returned = history.is_missing and not missing_process and not history.was_slow
            if not missing_process:
                history.was_slow = bool(failure)
            if not cause or has_returned:
                history.suspected_since = None
            elif history.suspected_since is None:
                history.suspected_since = now
            elif (
                not missing_process
                or now - history.suspected_since >= workload.confirmation_seconds
            ):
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
