"""The supervisor of one of several replicas: it answers its peers, and keeps etcd running.

Whenever etcd does not run, the replica joins the generation of a running majority. If there is
none, it coordinates a rebuild as soon as the rules of `rebuild_rules.py` permit one. A join
that keeps failing ends in a rebuild too, by the rule of `progress.py`.
"""

import asyncio
import contextlib
import logging
import random
from typing import NoReturn, assert_never

from secagg.cluster import membership
from secagg.cluster import peer_messages as messages
from secagg.cluster.election import ElectingGateway
from secagg.cluster.etcd_binary import find_version_conflict
from secagg.cluster.etcd_process import create_local_gateway_context
from secagg.cluster.participant import Participant
from secagg.cluster.peers import PeerClient, serve_peers
from secagg.cluster.processes import ChildGroup, RestartBackoff
from secagg.cluster.progress import ProgressWatchdog
from secagg.cluster.rebuild import RebuildCoordinator
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.cluster.reports import ReportExchange
from secagg.cluster.restart_causes import Restart, is_member_healthy
from secagg.cluster.runtime import ReplicaRuntime
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import get_monotonic_time, repeat_forever, run_until_first_raises
from secagg.configuration import NodeAddress, NodeDirectory
from secagg.errors import UnavailableError
from secagg.identity.tls import create_peer_client_context, create_peer_server_context

logger = logging.getLogger(__name__)

READ_ONLY_DELAY_SECONDS = 2.0
"""An ordinary start enters a generation sooner, and then starts its children only once."""
WAIT_WARNING_SECONDS = 5.0
_EARLY_POLL_SECONDS = 0.05
_POLL_SECONDS = 0.3
_RECORD_POLL_SECONDS = 1.0


class ReplicaMember:
    """Keeps one replica in the newest generation, which is one etcd cluster on the ledger.

    The supervisor of a replicated cluster calls `run_forever`. This object answers the other
    supervisors, and decides when to join a generation or to rebuild. `Participant`,
    `RebuildCoordinator` and `ReplicaRuntime` execute those decisions.
    """

    def __init__(self, directory: NodeDirectory, status: StatusWriter, children: ChildGroup):
        config = directory.config
        self._config = config
        self._status = status
        self._server_context = create_peer_server_context(directory)
        self._peers = PeerClient(config, create_peer_client_context(directory))
        self._gateway = ElectingGateway(config, create_local_gateway_context(directory))
        self._disk = disk = ReplicaDisk(directory)
        self._exchange = ReportExchange(config, disk, self._peers, children.collect_degradations)
        self._runtime = ReplicaRuntime(
            directory, self._gateway, self._exchange, disk.evidence, children, status
        )
        self._participant = Participant(config, disk, self._peers, self._exchange, self._runtime)
        self._coordinator = RebuildCoordinator(
            config, disk, self._peers, self._exchange, self._handle_request
        )

    async def run_forever(self) -> NoReturn:
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._disk.evidence.store_final_mark)
            stack.push_async_callback(self._peers.close)
            stack.push_async_callback(self._gateway.close)
            await stack.enter_async_context(
                serve_peers(self._config, self._server_context, self._handle_request)
            )
            await run_until_first_raises(
                self._runtime.run_forever(),
                self._restart_etcd_forever(),
                ProgressWatchdog(self._exchange, self._coordinator).run_forever(),
                repeat_forever(self._update_disk_records, _RECORD_POLL_SECONDS),
            )

    async def _restart_etcd_forever(self) -> NoReturn:
        backoff = RestartBackoff()
        while True:
            await self._wait_for_launch()
            await self._runtime.etcd.wait_until_stopped()
            await asyncio.sleep(self._runtime.last_restart.delay_seconds)
            await backoff.wait_before_restart()

    async def _wait_for_launch(self) -> None:
        etcd = self._runtime.etcd
        start_time = get_monotonic_time()
        warned_reason = ""
        while etcd.requested is None:
            reason = await self._attempt_launch()
            waited_seconds = get_monotonic_time() - start_time
            if reason and etcd.requested is None:
                self._status.set_status(SupervisorState.WAITING, reason)
                if waited_seconds > WAIT_WARNING_SECONDS and reason != warned_reason:
                    warned_reason = reason
                    logger.warning("not serving: %s", reason)
                if waited_seconds > READ_ONLY_DELAY_SECONDS and not self._participant.is_busy:
                    self._runtime.update_read_only_children()
            is_early = waited_seconds < WAIT_WARNING_SECONDS
            # Two replicas that yield to each other must not retry in step.
            poll_seconds = _EARLY_POLL_SECONDS if is_early else _POLL_SECONDS
            await etcd.wait_until_requested(random.uniform(0.2, 1.8) * poll_seconds)

    async def _attempt_launch(self) -> str | None:
        """Return the reason to wait, if there is a new one."""
        exchange = self._exchange
        await exchange.collect_reports()
        has_coordinator = exchange.has_coordinator()
        try:
            await self._participant.reject_own_recovery()
            if exchange.has_coordinator() and self._participant.is_in_rebuild:
                return None
            if self._runtime.last_restart.needs_rebuild and not has_coordinator:
                self._runtime.last_restart = Restart(self._runtime.last_restart.reason)
                await self._coordinator.attempt_rebuild(is_forced=True)
            elif exchange.find_joinable_generation():
                await self._participant.join_generation()
            elif not has_coordinator and self._runtime.etcd.requested is None:
                await self._coordinator.attempt_rebuild()
        except UnavailableError as error:
            return str(error)
        except OSError as error:
            return f"its disk fails: {error or 'it does not answer'}"
        return None

    async def _update_disk_records(self) -> None:
        """A replica that has lost its disk gets the rejected recoveries back from its peers."""
        if self._exchange.has_leader:
            reports = self._exchange.reports.values()
            rejected_ids = frozenset[bytes]().union(*(report.rejected_ids for report in reports))
            if rejected_ids:  # The reports include this replica's, so a damaged file is repaired.
                await asyncio.to_thread(self._disk.add_rejections, rejected_ids)
            await asyncio.to_thread(self._disk.delete_used_token)
            await self._exchange.record_acknowledgements()

    async def _handle_request(self, request: messages.AnyRequest) -> object:
        match request:
            case messages.ReportRequest():
                return self._exchange.answer_request(request)
            case messages.PeerReportsRequest():
                return list((await self._exchange.collect_reports()).values())
            case messages.SummaryRequest():
                return await self._exchange.create_summary()
            case messages.EntriesRequest():
                return await asyncio.to_thread(self._read_entries, request)
            case messages.OfferRequest():
                return await self._create_offer(request)
            case messages.ConfirmRequest():
                await self._participant.confirm_start(request)
            case messages.LaunchRequest():
                await self._participant.launch_generation(request)
            case messages.RejectRequest():
                await self._reject_recoveries(request.recovery_ids)
            case messages.JoinRequest():
                return await self._admit_replica(request)
            case messages.RelayRequest():
                return await self._peers.forward_request(request)
            case _:
                assert_never(request)
        return None

    def _read_entries(self, request: messages.EntriesRequest) -> list[bytes]:
        if request.skips_entry:
            return self._disk.read_chain_page(self._disk.find_preceding_entry(request.entry_id))
        return self._disk.read_chain_page(request.entry_id)

    def _check_address(self, address: NodeAddress) -> None:
        """This also keeps a replaced machine from evicting its replacement."""
        if address not in (self._config.address, *self._config.replicas):
            raise UnavailableError(
                f"its node.json has another address for {address.name}; make the two agree"
            )

    async def _is_in_quorum(self) -> bool:
        return self._exchange.has_running_majority() and await is_member_healthy(self._gateway)

    async def _can_release_without(self, name: str) -> bool:
        """The leader may be the only replica that reaches a majority of the voters."""
        exchange = self._exchange
        if any(item.can_release for item in exchange.list_peer_reports() if item.name != name):
            return True
        return exchange.has_running_voters() and await is_member_healthy(self._gateway)

    async def _reject_recoveries(self, recovery_ids: frozenset[bytes]) -> None:
        start = self._exchange.start
        if start is None or recovery_ids & {*start.recovery_ids} or not await self._is_in_quorum():
            raise UnavailableError("it is in no serving majority of another history")
        await asyncio.to_thread(self._disk.add_rejections, recovery_ids)

    async def _create_offer(self, request: messages.OfferRequest) -> messages.Offer:
        """A replica that reaches only a part of a working quorum must not stop that quorum."""
        self._check_address(request.sender)
        if (start := self._exchange.start) and start.id not in request.known_start_ids:
            raise UnavailableError("it has entered a generation meanwhile")
        if not request.is_forced and await self._can_release_without(request.sender.name):
            raise UnavailableError(f"it runs in a quorum that {request.sender.name} does not reach")
        return await self._participant.create_offer()

    async def _admit_replica(self, request: messages.JoinRequest) -> dict[str, str]:
        self._check_address(request.sender)
        if request.sender.name in self._exchange.deferred_names:
            raise UnavailableError("its etcd first restarts for a revocation")
        if not await is_member_healthy(self._gateway):
            raise UnavailableError("its etcd has no leader yet")
        cluster_version = await self._gateway.get_cluster_version()
        if conflict := find_version_conflict(request.etcd_version, cluster_version):
            raise UnavailableError(f"{request.sender.name} {conflict}")
        start = self._exchange.start
        peer_urls = await membership.replace_member(self._gateway, self._config, request.sender)
        # A joiner must not take a member of one generation for one of another.
        if start is None or start.id != request.start_id or self._exchange.start != start:
            raise UnavailableError("it has left that generation")
        return peer_urls
