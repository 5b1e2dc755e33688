"""The life cycle of a replica's etcd member: admission, start, verification and restart.

Every start of etcd passes the admission rule, because a disk can lose data under a running
supervisor too. A planned restart on a log that has lost nothing equals a pause, so the member
stays admitted. The children outlive a restart unless there is evidence against the disk.
"""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from msgspec.structs import replace

from secagg.cluster import membership
from secagg.cluster.admission import (
    DiskCondition,
    get_quorum_size,
    is_last_voter,
    list_verified_peers,
)
from secagg.cluster.etcd_process import (
    EtcdProcess,
    build_etcd_command,
    create_local_gateway_context,
    get_client_url,
    get_local_gateway_url,
    probe_etcd,
    start_etcd,
)
from secagg.cluster.etcd_wal import LogPosition, read_log_position
from secagg.cluster.eviction import EVICTION_POLL_SECONDS, Eviction
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.launch import PEER_POLL_SECONDS, START_POLL_SECONDS, Launch, LaunchPlanner
from secagg.cluster.local_store import open_local_store
from secagg.cluster.maintenance import MAINTENANCE_INTERVAL_SECONDS, Maintenance
from secagg.cluster.peers import BarrierReply, PeerClient, serve_peers
from secagg.cluster.processes import STABLE_RUN_SECONDS, RestartBackoff
from secagg.cluster.reports import ReportExchange
from secagg.cluster.restart_causes import LOST_ANNOUNCEMENT, Restart, RestartCauses
from secagg.cluster.scrub import Scrub
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.cluster.witness import Witness
from secagg.concurrency import (
    Notifier,
    repeat_forever,
    retry_until_available,
    run_until_first_raises,
    run_until_first_returns,
)
from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.identity.tls import create_peer_client_context, create_peer_server_context
from secagg.protocol.health import Degradations
from secagg.storage.etcd_gateway import EtcdGateway

logger = logging.getLogger(__name__)

REPORT_INTERVAL_SECONDS = 0.5
MEMBERSHIP_POLL_SECONDS = 1.0
VERSION_POLL_SECONDS = 2.0
PROMOTION_TIMEOUT_SECONDS = 5.0
"""For a resumed learner, whose promotion may be committed but not yet applied."""
_CRASH_EXIT_CODES = {-signal.SIGABRT, -signal.SIGBUS, -signal.SIGSEGV}


class ReplicaMember:
    def __init__(
        self,
        directory: NodeDirectory,
        status: StatusWriter,
        run_children: Callable[[], Coroutine[Any, Any, None]],
        get_degradations: Callable[[], Degradations],
    ) -> None:
        self._directory = directory
        self._config = config = directory.config
        self._majority_size = get_quorum_size(len(config.replicas))
        self._status = status
        self._run_children = run_children
        self._may_serve = self._is_serving = False
        self._serving_changed = Notifier()
        client_context = create_peer_client_context(directory)
        local_context = create_local_gateway_context(directory)
        self._server_context = create_peer_server_context(directory)
        self._peers = PeerClient(config, client_context)
        self._gateways = {
            replica.name: EtcdGateway(get_client_url(replica), client_context)
            for replica in config.replicas
        }
        self._gateway = EtcdGateway(get_local_gateway_url(config), local_context)
        self._gateways[config.name] = self._gateway
        self._disk = disk = GuardedDisk(directory)
        self._exchange = exchange = ReportExchange(config, disk, self._peers, get_degradations)
        self._planner = LaunchPlanner(
            directory, disk, exchange, self._peers, self._gateways, status, self._stop_children
        )
        self._witness = Witness(config, disk, self._gateway, lambda: exchange.reports)
        self._restart_causes = RestartCauses(directory, self._gateways, disk, exchange)

    async def run_forever(self) -> NoReturn:
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._peers.close)
            for gateway in self._gateways.values():
                stack.push_async_callback(gateway.close)
            await self._disk.reload_state()
            if self._disk.state.voter_count == 1:  # Reject an override before a peer can see it.
                await self._exchange.collect_reports()
            await stack.enter_async_context(
                serve_peers(
                    self._config,
                    self._server_context,
                    self._exchange.create_report,
                    self._serve_barrier,
                    self._disk.etcd_directory,
                )
            )
            await run_until_first_raises(
                self._run_member_forever(), repeat_forever(self._run_children_while_permitted, 0)
            )

    async def _run_member_forever(self) -> NoReturn:
        exchange, backoff = self._exchange, RestartBackoff()
        while True:
            try:
                launch = await self._planner.wait_for_admission()
                restart = await run_until_first_returns(
                    self._run_etcd(launch),
                    self._watch_peers(),
                    self._serve(launch),
                    repeat_forever(
                        Maintenance(self._gateway).disarm_space_alarm, MAINTENANCE_INTERVAL_SECONDS
                    ),
                )
            except (UnavailableError, OSError) as error:
                restart = Restart(str(error))
            exchange.is_running = exchange.is_verified = exchange.is_rejoining = False
            if isinstance(restart, EtcdProcess):
                restart = Restart(await self._classify_exit(restart))
            logger.warning("the etcd member stopped: %s", restart.reason)
            self._status.set_status(SupervisorState.WAITING, restart.reason)
            await asyncio.sleep(restart.delay_seconds)
            await backoff.wait_before_restart()

    async def _run_children_while_permitted(self) -> None:
        async def wait_for_prohibition() -> None:
            await self._serving_changed.wait_until(lambda: not self._may_serve)

        await self._serving_changed.wait_until(lambda: self._may_serve)
        self._is_serving = True
        try:
            await run_until_first_returns(self._run_children(), wait_for_prohibition())
        finally:
            self._is_serving = False
            self._serving_changed.notify()

    async def _stop_children(self) -> None:
        self._may_serve = False
        self._serving_changed.notify()
        await self._serving_changed.wait_until(lambda: not self._is_serving)

    async def _serve_barrier(self, requester_name: str) -> BarrierReply:
        if not self._exchange.is_verified:
            raise UnavailableError("its member is not verified")
        if not (await self._gateway.get_status()).leader:
            raise UnavailableError("its member has no leader")
        voters = [member for member in await self._witness.run_barrier() if not member.is_learner]
        voter_names = membership.list_replica_names(voters, self._config)
        return BarrierReply(len(voters), requester_name in voter_names)

    async def _run_etcd(self, launch: Launch) -> Restart | EtcdProcess:
        """Run etcd until it needs admission again. Return why, or the process if it exited."""
        command = build_etcd_command(
            self._directory,
            self._disk.etcd_directory,
            [*launch.flags, *await self._restart_causes.revocation_list.prepare_flags()],
            self._restart_causes.election_timeout.milliseconds,
        )
        start_time = time.monotonic()
        async with start_etcd(command, self._disk.path / "etcd.log") as process:
            outcome: int | Restart = await run_until_first_returns(
                process.wait_for_exit(), self._restart_causes.wait_for_any(bool(launch.learner_id))
            )
            if not (isinstance(outcome, Restart) and outcome.min_log_position):
                self._exchange.is_verified = False
        if outcome is LOST_ANNOUNCEMENT:  # A learner has acknowledged nothing.
            return await self._run_etcd(Launch(launch.flags))
        if time.monotonic() - start_time > STABLE_RUN_SECONDS:
            self._exchange.failure_count = 0
        if not isinstance(outcome, Restart):
            return process
        if outcome.min_log_position and await self._has_complete_log(outcome.min_log_position):
            logger.warning("restarting etcd: %s", outcome.reason)
            return await self._run_etcd(Launch())
        return outcome

    async def _has_complete_log(self, min_position: LogPosition) -> bool:
        position = await asyncio.to_thread(read_log_position, self._disk.etcd_directory)
        (term, index), (min_term, min_index) = position or (0, 0), min_position
        return term >= min_term and index >= min_index and await self._disk.is_unchanged()

    async def _classify_exit(self, process: EtcdProcess) -> str:
        """An exit counts against the data only if etcd then runs on an empty directory."""
        exit_code, failure = await process.wait_for_exit(), process.find_environment_failure()
        if exit_code == 0:  # After a signal, etcd ends with that signal.
            self._exchange.observed_condition = DiskCondition.REMOVED
            return "its peers have removed it"
        if failure is None and (exit_code > 0 or exit_code in _CRASH_EXIT_CODES):
            failure = await probe_etcd(self._directory, self._disk.path)
            self._exchange.failure_count += failure is None
        cause = failure or f"see {self._disk.path / 'etcd.log'}"
        return f"etcd exited with exit_code={exit_code} ({cause})"

    async def _watch_peers(self) -> Restart:
        """Keep the peers' reports current. Return once this disk must no longer be used."""
        while True:
            reports = await self._exchange.collect_reports()
            for report in reports.values():
                if report.state.generation > self._disk.state.generation:
                    return Restart(f"{report.name} has adopted an operator override")
            if self._exchange.is_override_rejected:
                return Restart("its override was rejected")
            if is_last_voter(self._config.name, self._gateways, reports):
                return Restart("the other voters have lost their disks")
            with contextlib.suppress(OSError):  # A failed read says nothing about the files.
                if self._exchange.is_verified and not await self._disk.is_unchanged():
                    return Restart("the data directory was changed by another program")
            await asyncio.sleep(REPORT_INTERVAL_SECONDS)

    async def _serve(self, launch: Launch) -> Restart:
        """Verify the member, then permit the children and run the periodic work."""
        await retry_until_available(self._gateway.get_status, START_POLL_SECONDS)
        if launch.learner_id:
            await self._promote_learner(launch)
        await self._require_vote()
        await retry_until_available(self._witness.verify_member, START_POLL_SECONDS)
        exchange = self._exchange
        self._disk.condition = exchange.observed_condition = DiskCondition.PRESENT
        exchange.is_verified, exchange.is_rejoining = True, False
        eviction = Eviction(self._directory, self._gateways, exchange)
        return await run_until_first_returns(
            self._serve_until_damaged(),
            repeat_forever(self._witness.record_membership, MEMBERSHIP_POLL_SECONDS),
            repeat_forever(self._witness.record_progress, START_POLL_SECONDS),
            repeat_forever(self._witness.record_cluster_version, VERSION_POLL_SECONDS),
            repeat_forever(eviction.run_step, EVICTION_POLL_SECONDS),
            repeat_forever(Maintenance(self._gateway).run_step, MAINTENANCE_INTERVAL_SECONDS),
        )

    async def _promote_learner(self, launch: Launch) -> None:
        """A quorum records the learner as a member, and its own disk is usable, before it votes."""
        replies = await retry_until_available(self._planner.request_barriers, PEER_POLL_SECONDS)
        voter_count = 1 + min(reply.voter_count for reply in replies.values())
        await self._disk.update_state(
            lambda state: replace(self._disk.claim_files(state), voter_count=voter_count)
        )
        self._disk.condition = DiskCondition.PRESENT
        with contextlib.suppress(UnavailableError):  # The voter may fail after the promotion.
            await membership.promote_learner(self._gateways[launch.voter_name], launch.learner_id)

    async def _require_vote(self) -> None:
        deadline = time.monotonic() + PROMOTION_TIMEOUT_SECONDS
        get_status = self._gateway.get_status
        while (await retry_until_available(get_status, START_POLL_SECONDS)).is_learner:
            if time.monotonic() > deadline:
                raise UnavailableError("its rejoin was interrupted before the promotion")
            await asyncio.sleep(START_POLL_SECONDS)

    async def _serve_until_damaged(self) -> Restart:
        await retry_until_available(self._wait_for_majority, START_POLL_SECONDS)
        self._may_serve = True
        self._serving_changed.notify()
        self._status.set_status(SupervisorState.SERVING)
        name, exchange = self._config.name, self._exchange
        store = open_local_store(self._directory)
        scrub = Scrub(name, store, self._gateways, lambda: exchange.reports)
        try:
            while not (damage := await scrub.find_damage()):
                with contextlib.suppress(OSError):
                    await self._disk.update_state(lambda s: replace(s, is_unchecked_copy=False))
                await scrub.wait_for_next_pass()
        finally:
            await store.close()

        # The log is intact, so the member votes until the others are a quorum without it.
        exchange.observed_condition = DiskCondition.DAMAGED
        await self._stop_children()
        reason = f"{damage.reason}; the repair requires {self._majority_size} other replicas"
        self._status.set_status(SupervisorState.WAITING, reason)
        while True:
            await retry_until_available(
                lambda: membership.transfer_leadership(name, self._gateways, damage.intact_names),
                REPORT_INTERVAL_SECONDS,
            )
            reports = await exchange.collect_reports()
            remaining_count = sum(
                peer > name or reports[peer].condition is not DiskCondition.DAMAGED
                for peer in list_verified_peers(name, len(self._gateways), reports)
            )
            if remaining_count >= self._majority_size:
                return Restart(damage.reason)
            await asyncio.sleep(REPORT_INTERVAL_SECONDS)

    async def _wait_for_majority(self) -> None:
        """After an override, a write must not be acknowledged before it needs a majority."""
        while get_quorum_size(self._disk.state.voter_count) < self._majority_size:
            self._status.set_status(
                SupervisorState.WAITING, f"fewer than {self._majority_size} replicas have rejoined"
            )
            await asyncio.sleep(PEER_POLL_SECONDS)
            peers = list_verified_peers(
                self._config.name, len(self._gateways), self._exchange.reports
            )
            if len(peers) + 1 >= self._majority_size:
                await membership.add_placeholder(self._gateway, len(self._gateways))
            await self._witness.record_membership()
