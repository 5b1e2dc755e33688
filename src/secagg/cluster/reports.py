"""What a supervisor tells its peers about itself, and what they last told it."""

import asyncio
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from secagg.cluster import rebuild_rules
from secagg.cluster.peer_messages import PeerReportsRequest, Report, ReportRequest
from secagg.cluster.peers import (
    CONNECTION_TIMEOUT_SECONDS,
    REPORT_TIMEOUT_SECONDS,
    SUMMARY_TIMEOUT_SECONDS,
    PeerClient,
    extend_timeout,
)
from secagg.cluster.rebuild_rules import LedgerSummary, RebuildPlan
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.concurrency import get_monotonic_time, sleep_aligned
from secagg.configuration import NodeConfig
from secagg.protocol.health import Degradations
from secagg.storage.ledger.entry import EntryHeader, EntryId

_STORE_FAILURE_SECONDS = 10.0
"""For this long after a failed write, a rebuild only reads this replica's disk."""
_STEADY_POLL_FACTOR = 16
"""The intervals of the requests to the peers and to etcd are this much longer in a steady state."""


@dataclass(frozen=True)
class RebuildInputs:
    """The replicas that this one can include in a rebuild."""

    summaries: dict[str, LedgerSummary]
    relay_names: dict[str, str] = field(default_factory=dict)
    """By target: the peer that reaches a replica which this one does not."""
    relayed_reports: dict[str, Report] = field(default_factory=dict)


class ReportExchange:
    """Polls the other supervisors for their `Report`, and creates this replica's.

    Its public flags are the fields of `Report`, and other parts of the supervisor set them. Queries
    such as `has_running_majority` use the replies of the last `collect_reports`.
    """

    def __init__(
        self,
        config: NodeConfig,
        disk: ReplicaDisk,
        peers: PeerClient,
        get_degradations: Callable[[], Degradations],
    ) -> None:
        self.name = config.name
        self._replica_names = [replica.name for replica in config.replicas]
        self._disk = disk
        self._peers = peers
        self._get_degradations = get_degradations
        self._store_failure_time = -_STORE_FAILURE_SECONDS
        self._alert_count = 0
        """Of the requests from peers that knew of a fault."""
        self._recorded_id: EntryId | None = None
        """This replica's acknowledged entry at the last `record_acknowledgements`."""
        self._own_summary = LedgerSummary()
        self._peer_summaries: Mapping[str, LedgerSummary] = {}
        """Like `_own_summary`, these are the last ones that were read."""
        self.majority_size = rebuild_rules.get_majority_size(len(config.replicas))
        self.reports: Mapping[str, Report] = {}
        """The last reports of the reachable replicas, this one included."""
        self.start: EntryHeader | None = None
        self.has_leader = False
        self.voter_names: Collection[str] = ()
        """Those of the newest entry in etcd. They are current only while a replica is absent."""
        self.is_coordinating = False
        self.is_joining = False
        self.is_restart_planned = False
        self.deferred_names: set[str] = set()
        """The successors that may join only after the planned restart. No report has them."""

    def create_report(self) -> Report:
        return Report(
            name=self.name,
            start=self.start,
            has_leader=self.has_leader,
            running_names=self.list_running_names(),
            can_release=self.has_leader and self.has_running_voters(),
            is_coordinating=self.is_coordinating,
            is_joining=self.is_joining,
            is_restart_planned=self.is_restart_planned,
            rejected_ids=self._disk.rejected_ids,
            acknowledged_id=self._disk.evidence.acknowledged_entry.read_id(),
            degradations=self._get_degradations(),
            entry_count=self._disk.entry_count,
        )

    async def collect_reports(self, names: Collection[str] | None = None) -> Mapping[str, Report]:
        """Asking only the `names` that have just answered avoids a timeout for a silent replica."""
        names = self._replica_names if names is None else names
        request = ReportRequest(self.is_steady())
        replies = await self._peers.request_all(names, request, Report, REPORT_TIMEOUT_SECONDS)
        reports = {name: report for name, report in replies.items() if report.name == name}
        self.reports = reports | {self.name: self.create_report()}
        return self.reports

    def list_peer_reports(self) -> list[Report]:
        return [report for name, report in sorted(self.reports.items()) if name != self.name]

    def find_running_generation(self) -> EntryHeader | None:
        """Return the start entry of the generation in which a majority of the others runs."""
        starts = (report.start for report in self.list_peer_reports())
        return rebuild_rules.find_running_generation(starts, len(self._replica_names))

    def _find_witness(self) -> Report | None:
        """Return a peer that has seen a majority run in its generation, without this replica."""
        reports = self.list_peer_reports()
        witnesses = (r for r in reports if len(r.running_names - {self.name}) >= self.majority_size)
        return next(witnesses, None)

    def find_joinable_generation(self) -> EntryHeader | None:
        """This is only a forecast, because a witness's knowledge may be outdated."""
        witness = self._find_witness()
        return self.find_running_generation() or (witness.start if witness else None)

    async def confirm_running_generation(self) -> EntryHeader | None:
        """Like `find_running_generation`, from reports that are all requested after this call.

        If this replica reaches too few of the others, a peer requests them.
        """
        await self.collect_reports(self.reports.keys())
        if (start := self.find_running_generation()) or not (witness := self._find_witness()):
            return start
        reports = await self._peers.send_request(
            witness.name, PeerReportsRequest(), list[Report], CONNECTION_TIMEOUT_SECONDS
        )
        starts = (report.start for report in reports if report.name != self.name)
        return rebuild_rules.find_running_generation(starts, len(self._replica_names))

    def list_running_names(self) -> frozenset[str]:
        """Return the replicas whose etcd runs in this replica's generation, this one included."""
        names = (report.name for report in self.list_peer_reports() if report.start == self.start)
        return frozenset((self.name, *names) if self.start else ())

    def has_running_majority(self) -> bool:
        return len(self.list_running_names()) >= self.majority_size

    def has_absent_replica(self) -> bool:
        return len(self.list_running_names()) < len(self._replica_names)

    def has_running_voters(self) -> bool:
        """A removed replica counts toward etcd's quorum, but not toward a release."""
        voter_count = len(self.list_running_names().intersection(self.voter_names))
        return voter_count >= self.majority_size or not self.has_absent_replica()

    def can_any_release(self) -> bool:
        return any(item.can_release for item in (self.create_report(), *self.list_peer_reports()))

    def has_coordinator(self) -> bool:
        return self.is_coordinating or any(r.is_coordinating for r in self.list_peer_reports())

    def has_quorum_of_peers(self) -> bool:
        return sum(report.has_leader for report in self.list_peer_reports()) >= self.majority_size

    def is_steady(self) -> bool:
        """Whether every replica serves in this generation, and none is degraded or restarting."""
        reports = [*self.list_peer_reports(), self.create_report()]
        return len(reports) == len(self._replica_names) and all(
            report.start == self.start
            and report.has_leader
            and not (report.is_coordinating or report.is_restart_planned or report.degradations)
            for report in reports
        )

    async def wait_for_next_poll(self, interval_seconds: float) -> None:
        """A steady state lengthens the wait, until a child, a peer or another poll ends it."""
        alert_count = self._alert_count
        for _ in range(_STEADY_POLL_FACTOR):
            await sleep_aligned(interval_seconds)
            if not self.is_steady() or self._alert_count != alert_count:
                return

    def answer_request(self, request: ReportRequest) -> Report:
        self._alert_count += not request.is_steady
        return self.create_report()

    async def record_acknowledgements(self) -> None:
        """Durably note how far each disk has got. An idle cluster needs no request or write."""
        start, evidence = self.start, self._disk.evidence
        if start is None or (own_id := evidence.acknowledged_entry.read_id()) == self._recorded_id:
            return
        entry_ids = {
            name: report.acknowledged_id
            for name, report in (await self.collect_reports()).items()
            if report.start == start and report.acknowledged_id
        }
        await asyncio.to_thread(evidence.record_acknowledgements, start.recovery_ids, entry_ids)
        self._recorded_id = own_id

    def is_ledger_superseded(self) -> bool:
        headers = [item for summary in self._peer_summaries.values() for item in summary.headers]
        headers += filter(None, (report.start for report in self.list_peer_reports()))
        return rebuild_rules.is_superseded(self._own_summary, headers)

    def record_store_failure(self) -> None:
        self._store_failure_time = get_monotonic_time()

    async def create_summary(self, *, rereads_entries: bool = False) -> LedgerSummary:
        summary = await asyncio.to_thread(
            self._disk.create_summary, rereads_entries=rereads_entries
        )
        self._own_summary = summary
        has_failed = get_monotonic_time() < self._store_failure_time + _STORE_FAILURE_SECONDS
        return replace(summary, can_store=False) if has_failed else summary

    @property
    def summary_timeout_seconds(self) -> float:
        return extend_timeout(SUMMARY_TIMEOUT_SECONDS, self.reports)

    async def collect_summaries(self) -> dict[str, LedgerSummary]:
        """Return those of the reachable replicas that can read their disks. Nothing is stopped."""
        summaries, own_summary = await asyncio.gather(
            self._peers.fetch_summaries(self.reports.keys(), self.summary_timeout_seconds),
            self.create_summary(),
        )
        self._peer_summaries = summaries
        return summaries | {self.name: own_summary}

    async def add_relayed_replicas(self, summaries: dict[str, LedgerSummary]) -> RebuildInputs:
        """If `summaries` permit no rebuild, add the replicas that only a peer reaches.

        The ledger keeps such a replica as a member. Of three replicas, that peer reaches all.
        """
        absent_names = set(self._replica_names) - self.reports.keys() - summaries.keys()
        if (
            not absent_names
            or not 2 < self.majority_size <= len(summaries)
            or isinstance(rebuild_rules.plan_rebuild(self._replica_names, summaries), RebuildPlan)
        ):
            return RebuildInputs(summaries)
        replies = await self._peers.request_all(
            summaries.keys(), PeerReportsRequest(), list[Report], 2 * REPORT_TIMEOUT_SECONDS
        )
        relay_names, reports = {}, {}
        for peer_name, peer_reports in reversed(replies.items()):  # The first to answer is kept.
            for report in peer_reports:
                if report.name in absent_names:
                    relay_names[report.name], reports[report.name] = peer_name, report
        peers = self._peers.create_relayed_client(relay_names)
        relayed = await peers.fetch_summaries(relay_names, self.summary_timeout_seconds)
        return RebuildInputs(summaries | relayed, relay_names, reports)

    async def forecast_rebuild(self) -> RebuildPlan | None:
        inputs = await self.add_relayed_replicas(await self.collect_summaries())
        plan = rebuild_rules.plan_rebuild(self._replica_names, inputs.summaries)
        return None if isinstance(plan, str) else plan
