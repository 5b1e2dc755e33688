"""Asks the peers until the admission rule lets the member resume, or rejoin as a learner."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from secagg.cluster import admission, membership
from secagg.cluster.admission import Action, DiskCondition, GuardState, Report, get_quorum_size
from secagg.cluster.data_replacement import finish_replacement
from secagg.cluster.etcd_binary import find_version_conflict
from secagg.cluster.etcd_process import get_peer_url, probe_etcd
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.offline_store import override_with_own_log
from secagg.cluster.override import find_override_delay
from secagg.cluster.peers import BarrierReply, PeerClient
from secagg.cluster.reports import ReportExchange
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway

logger = logging.getLogger(__name__)

START_POLL_SECONDS = 0.03
PEER_POLL_SECONDS = 0.25
BOOTSTRAP_STAGGER_SECONDS = 0.1
"""A new etcd member queries its peers before it answers them, with a timeout of 1 s each."""
WAIT_WARNING_SECONDS = 5.0
FAILURE_RETRY_SECONDS = 20.0


@dataclass(frozen=True)
class Launch:
    flags: Sequence[str] = ()
    learner_id: int = 0
    voter_name: str = ""
    """The voter through which the learner is promoted."""


def _find_version_conflict(reports: Mapping[str, Report]) -> str | None:
    states = [report.state for report in reports.values()]
    _, cluster_version = max((state.generation, state.cluster_version) for state in states)
    versions = {name: r.state.etcd_version for name, r in reports.items() if r.state.revision}
    return find_version_conflict(cluster_version, versions)


@dataclass(frozen=True)
class LaunchPlanner:
    directory: NodeDirectory
    disk: GuardedDisk
    exchange: ReportExchange
    peers: PeerClient
    gateways: Mapping[str, EtcdGateway]
    status: StatusWriter
    stop_children: Callable[[], Awaitable[None]]

    async def wait_for_admission(self) -> Launch:
        """Return with `exchange.is_running` set."""
        start_time = time.monotonic()
        warned_reason = ""
        while isinstance(outcome := await self._request_admission(), str):
            self.exchange.is_running = False
            waited_seconds = time.monotonic() - start_time
            self.status.set_status(SupervisorState.WAITING, outcome)
            if waited_seconds > WAIT_WARNING_SECONDS and outcome != warned_reason:
                warned_reason = outcome
                logger.warning("not serving: %s", outcome)
            if waited_seconds > FAILURE_RETRY_SECONDS:
                # Without a quorum to rejoin, try the local data again.
                self.exchange.failure_count = 0
            is_early = waited_seconds < WAIT_WARNING_SECONDS
            # Two members that refuse because of each other must not retry in step.
            poll_seconds = START_POLL_SECONDS if is_early else PEER_POLL_SECONDS
            await asyncio.sleep(random.uniform(0.2, 1.8) * poll_seconds)
        self.exchange.is_running, self.exchange.blocking_names = True, frozenset()
        self.disk.loaded_log_position = None
        state = SupervisorState.REJOINING if outcome.learner_id else SupervisorState.STARTING
        self.status.set_status(state, "catching up with the quorum")
        return outcome

    async def request_barriers(self) -> dict[str, BarrierReply]:
        """Return the replies of a quorum of the other voters, or raise `UnavailableError`."""
        reports = self.exchange.reports
        names = admission.list_verified_peers(
            self.directory.config.name, len(self.gateways), reports
        )
        quorum_size = admission.get_membership(self.gateways, reports).quorum_size
        replies = await self.peers.request_barriers(names) if len(names) >= quorum_size else {}
        applied = {name: reply for name, reply in replies.items() if not reply.refusal}
        quorum_sizes = [get_quorum_size(reply.voter_count) for reply in applied.values()]
        if len(applied) < max([quorum_size, *quorum_sizes]):
            refusals = [f"{name}: {r.refusal}" for name, r in sorted(replies.items()) if r.refusal]
            raise UnavailableError("; ".join(refusals))
        return applied

    async def _request_admission(self) -> Launch | str:
        """Return how to start etcd, or the reason to wait."""
        name, replica_count, exchange = (
            self.directory.config.name,
            len(self.gateways),
            self.exchange,
        )
        finish_replacement(self.directory)  # A disk error may have interrupted `_override_cluster`.
        await self.disk.reload_state()
        reports = await exchange.collect_reports()
        if conflict := (
            self._find_override_conflict(reports)
            or admission.find_history_conflict(name, replica_count, reports)
        ):
            await self.stop_children()
            return conflict
        if conflict := await asyncio.to_thread(_find_version_conflict, reports):
            exchange.failure_count = 0  # The executable explains them, not the data.
            return conflict
        own_report = await exchange.create_report(with_log_position=True)
        disk_error = admission.find_disk_error(
            own_report, admission.select_current_history(replica_count, reports)
        )
        if disk_error:
            await self.stop_children()

        exchange.is_running = not disk_error
        try:
            replies = await self.request_barriers()
        except UnavailableError as refusals:
            exchange.is_running = exchange.is_rejoining = False
            outcome = await self._start_without_quorum()
            has_refusals = isinstance(outcome, str) and str(refusals)
            return f"{outcome} ({refusals})" if has_refusals else outcome
        if admission.predates_majority(own_report, replica_count):
            disk_error = disk_error or admission.PREDATES_MEMBERS
        if not all(reply.is_requester_voter for reply in replies.values()):
            disk_error = disk_error or "belongs to no voter"
        if not disk_error:
            return Launch()
        exchange.is_running = False
        return await self._prepare_rejoin(reports[min(replies)], disk_error)

    def _find_override_conflict(self, reports: Mapping[str, Report]) -> str | None:
        if self.exchange.is_override_rejected:
            return (
                "the override on this disk was rejected, because the other replicas were or are a "
                f"serving majority. To keep their data, stop this replica, delete {self.disk.path} "
                "and start it; to discard their data, stop all replicas and repeat the override"
            )
        return find_override_delay(reports[self.directory.config.name], reports.values())

    async def _start_without_quorum(self) -> Launch | str:
        name = self.directory.config.name
        # Only the second decision counts. The first keeps a member that must wait from
        # reporting `is_running`, which could make the others wait too.
        for self.exchange.is_running in (False, True):
            reports = await self.exchange.collect_reports(with_log_position=True)
            if conflict := self._find_override_conflict(reports):
                return conflict
            decision = admission.decide_without_quorum(name, self.gateways, reports)
            self.exchange.blocking_names = decision.blocking_names
            if decision.action is Action.WAIT:
                return decision.reason
        if decision.action is Action.RESUME:
            return Launch()
        if decision.action is Action.OVERRIDE:
            return await self._override_cluster()
        await asyncio.sleep(BOOTSTRAP_STAGGER_SECONDS * sorted(reports).index(name))
        await asyncio.to_thread(self.disk.discard_log)
        self.disk.condition = DiskCondition.PRESENT
        peer_urls = {
            replica.name: get_peer_url(replica) for replica in self.directory.config.replicas
        }
        return Launch(membership.format_join_flags(peer_urls, "new"))

    async def _override_cluster(self) -> str:
        """Return the reason to request admission again. A failure raises `UnavailableError`."""
        reason = f"{self.directory.config.name} is the last voter with a usable disk"
        logger.warning("forming a new cluster from the local log: %s", reason)
        self.status.set_status(SupervisorState.WAITING, f"{reason}, and forms a new cluster")
        await self.stop_children()
        try:
            await override_with_own_log(self.directory)
        except (ConfigurationError, UnavailableError, OSError) as error:
            raise UnavailableError(f"{reason}, but cannot form a new cluster: {error}") from None
        return f"{reason}, and has formed a new cluster"

    async def _prepare_rejoin(self, voter: Report, disk_error: str) -> Launch | str:
        """Replace the member with a learner. A quorum without it has just passed a barrier."""
        name, exchange = self.directory.config.name, self.exchange
        await self.stop_children()
        if not exchange.blocking_names and (
            failure := await probe_etcd(self.directory, self.disk.path)
        ):
            exchange.is_rejoining = False
            return f"the disk of {name} {disk_error}, but etcd cannot rejoin: {failure}"
        # etcd allows one learner. Each replica announces itself before it looks, so at least one
        # of two sees the other.
        exchange.is_rejoining = True
        reports = await exchange.collect_reports()
        if competitors := [r for r in reports.values() if r.is_rejoining and r.name != name]:
            exchange.is_rejoining = all(not r.is_running and r.name > name for r in competitors)
            exchange.blocking_names = frozenset(report.name for report in competitors)
            return f"{competitors[0].name} rejoins first"
        logger.warning("rejoining as a learner: the disk of %s %s", name, disk_error)
        # The log stays usable until the learner exists, in case the quorum ends first.
        learner_id, flags = await membership.add_as_learner(
            self.gateways[voter.name], self.directory.config
        )
        self.disk.condition = DiskCondition.UNUSABLE
        await asyncio.to_thread(self.disk.discard_log)
        await self.disk.update_state(
            lambda _: GuardState(
                generation=voter.state.generation,
                history_id=voter.state.history_id,
                is_unchecked_copy=True,
                peer_revisions=voter.state.peer_revisions,
            )
        )
        exchange.failure_count, exchange.observed_condition = 0, DiskCondition.PRESENT
        return Launch(flags, learner_id, voter.name)
