"""Why a supervisor stops an etcd member that is still running.

etcd keeps a leader for as long as its small heartbeats arrive, even if no entry does. A transfer
needs a follower with the whole log, so a degraded leader that cannot commit is stopped instead:
etcd then tries the transfer, and the others elect a leader if it fails.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from dataclasses import dataclass

from secagg.cluster import membership
from secagg.cluster.admission import DiskCondition, Report, can_restart, get_quorum_size
from secagg.cluster.election_timeout import ElectionTimeout
from secagg.cluster.etcd_revocations import EtcdRevocationList
from secagg.cluster.etcd_wal import LogPosition
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.heartbeats import HEARTBEAT_SECONDS, HangDetector
from secagg.cluster.reports import ReportExchange
from secagg.concurrency import run_until_first_returns, wait_until_cancelled
from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.protocol.health import MIN_PROBE_BYTES, PROBE_SECONDS
from secagg.storage.etcd_gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway

MAX_ISOLATED_SECONDS = 10.0
MIN_BLOCKING_SECONDS = 8.0
"""How long a member that makes no progress may keep a peer from starting."""
_YIELD_SECONDS = 4.0
_RESIGNATION_POLL_SECONDS = 0.5
_PROBE_KEY = b"cluster/probe"


@dataclass(frozen=True)
class Restart:
    reason: str
    delay_seconds: float = 0.0
    min_log_position: LogPosition | None = None
    """Of a write just before the stop. A log that reaches it needs no new admission."""


LOST_ANNOUNCEMENT = Restart("its announcement was lost")


def find_resignation_cause(
    name: str, reports: Mapping[str, Report], replica_count: int, isolated_seconds: float
) -> str | None:
    """`reports` holds the reachable replicas, `name` included.

    A peer's report counts too, because a node with a bad link may not hear the verdicts on itself.
    `isolated_seconds` is the time since `reports` last held a quorum.
    """
    if isolated_seconds >= MAX_ISOLATED_SECONDS:
        return f"it has reached no quorum of supervisors for {isolated_seconds:.0f} s"
    verified_count = sum(report.is_verified for peer, report in reports.items() if peer != name)
    if verified_count < get_quorum_size(replica_count):
        return None
    causes = (report.degradations.get(name) for _, report in sorted(reports.items()))
    return next(filter(None, causes), None)


class RestartCauses:
    def __init__(
        self,
        directory: NodeDirectory,
        gateways: Mapping[str, EtcdGateway],
        disk: GuardedDisk,
        exchange: ReportExchange,
    ) -> None:
        name = directory.config.name
        self.revocation_list = EtcdRevocationList(directory, disk.path / "revoked.crl")
        self.election_timeout = ElectionTimeout(name, gateways, disk.path / "fsync-probe")
        self._name, self._gateway, self._replica_count = name, gateways[name], len(gateways)
        self._disk, self._exchange = disk, exchange
        self._hang_detector = HangDetector()
        self._replica_names = list(gateways)
        self._max_blocking_seconds = MIN_BLOCKING_SECONDS

    async def wait_for_any(self, is_new_learner: bool) -> Restart:
        causes = [
            self._wait_for_new_timeout(),
            self._wait_for_hang(),
            self._wait_for_resignation(),
            self._wait_for_revocation(),
            self._wait_for_unwritable_list(),
            self._wait_for_blocked_peer(),
        ]
        if is_new_learner:
            causes.append(self._wait_for_lost_announcement())
        return await run_until_first_returns(*causes)

    async def _wait_for_new_timeout(self) -> Restart:
        position: LogPosition | None = None

        async def prepare_restart() -> bool:
            nonlocal position
            position = await self._append_log_entry()
            return position is not None or await self._can_restart()

        reason = await self.election_timeout.wait_for_change(prepare_restart)
        return Restart(reason, min_log_position=position)

    async def _wait_for_revocation(self) -> Restart:
        await self.revocation_list.wait_for_change()
        while not (position := await self._append_log_entry()):
            await asyncio.sleep(_RESIGNATION_POLL_SECONDS)
        return Restart("a node was revoked", min_log_position=position)

    async def _wait_for_unwritable_list(self) -> Restart:
        """etcd reads the list at each handshake, so new connections need no restart or quorum."""
        try:
            await self.revocation_list.update_file_forever()
        except OSError as error:
            return Restart(f"its revocation list cannot be written: {error}")

    async def _append_log_entry(self) -> LogPosition | None:
        """Apply a write, and return a lower bound of its term and index. None without a quorum.

        A log file that was truncated or replaced under the running etcd does not get that entry.
        """
        with contextlib.suppress(UnavailableError):
            if self._exchange.is_verified and (status := await self._gateway.get_status()).leader:
                await self._gateway.call_with_resend("kv/put", {"key": _PROBE_KEY})
                return status.raft_term, (await self._gateway.get_status()).raft_applied_index
        return None

    async def _can_restart(self) -> bool:
        """The last reports may include a replica that has been revoked since."""
        return can_restart(self._name, self._replica_names, await self._exchange.collect_reports())

    async def _wait_for_blocked_peer(self) -> Restart:
        """Only a few members may run on lagging logs, and one as a learner, so they take turns.

        Each turn doubles the next, so that a slow election or snapshot completes in the end.
        The doubling ends once this member or all its peers serve.
        """
        blocking_seconds = 0.0
        while blocking_seconds < self._max_blocking_seconds:
            await asyncio.sleep(_RESIGNATION_POLL_SECONDS)
            reports = self._exchange.reports
            is_blocking = any(self._name in report.blocking_names for report in reports.values())
            blocking_seconds = blocking_seconds + _RESIGNATION_POLL_SECONDS if is_blocking else 0.0
            is_relevant = is_blocking or self._max_blocking_seconds > MIN_BLOCKING_SECONDS
            if is_relevant and (self._are_peers_verified() or await self._is_voter_with_leader()):
                blocking_seconds, self._max_blocking_seconds = 0.0, MIN_BLOCKING_SECONDS
        self._max_blocking_seconds *= 2
        return Restart("it makes no progress, and keeps a peer from starting", _YIELD_SECONDS)

    def _are_peers_verified(self) -> bool:
        names = {name for name, report in self._exchange.reports.items() if report.is_verified}
        return names >= set(self._replica_names) - {self._name}

    async def _is_voter_with_leader(self) -> bool:
        with contextlib.suppress(UnavailableError):
            status = await self._gateway.get_status()
            return status.leader != 0 and not status.is_learner
        return False

    async def _wait_for_lost_announcement(self) -> Restart:
        await membership.wait_for_lost_announcement(self._gateway, self._disk.etcd_directory)
        if self._disk.condition is not DiskCondition.UNUSABLE:  # It has served, and may be a voter.
            await wait_until_cancelled()
        return LOST_ANNOUNCEMENT

    async def _wait_for_hang(self) -> Restart:
        return Restart(f"it {await self._hang_detector.wait_for_hang(self._wait_for_status)}")

    async def _wait_for_status(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._gateway.get_status(REQUEST_TIMEOUT_SECONDS)
                return

    async def _wait_for_resignation(self) -> Restart:
        isolated_seconds = 0.0
        while True:
            await asyncio.sleep(_RESIGNATION_POLL_SECONDS)
            reports = self._exchange.reports
            has_quorum = len(reports) >= get_quorum_size(self._replica_count)
            isolated_seconds = 0.0 if has_quorum else isolated_seconds + _RESIGNATION_POLL_SECONDS
            cause = find_resignation_cause(
                self._name, reports, self._replica_count, isolated_seconds
            )
            if cause and await self._is_leader() and not await self._can_commit():
                # Its longer log would win the election, so it stays out for the whole of it.
                delay_seconds = 3 * self.election_timeout.milliseconds / 1000
                return Restart(f"it leads etcd, but {cause}", delay_seconds)

    async def _can_commit(self) -> bool:
        """An election would only add to the load that may have caused the verdict."""
        request = {"key": _PROBE_KEY, "value": bytes(MIN_PROBE_BYTES)}
        try:
            await self._gateway.call_method("kv/put", request, PROBE_SECONDS)
        except UnavailableError:
            return False
        await asyncio.sleep(PROBE_SECONDS)
        return True

    async def _is_leader(self) -> bool:
        try:
            status = await self._gateway.get_status()
        except UnavailableError:
            return False
        return status.leader == status.member_id
