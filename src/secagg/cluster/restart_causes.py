"""Why a supervisor stops an etcd member that is still running.

A stopped member loses its directory, and returns only by a join or a rebuild. So a stop that is
not urgent waits until one of them is possible.

etcd keeps a leader for as long as its small heartbeats arrive, even if no entry does. A transfer
needs a follower with the whole log, so a degraded leader that cannot commit is stopped instead:
etcd then tries the transfer, and the others elect a leader if it fails.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from secagg.cluster.election import PROBE_KEY
from secagg.cluster.etcd_revocations import EtcdRevocationList
from secagg.cluster.heartbeats import HangDetector
from secagg.cluster.peer_messages import Report
from secagg.cluster.rebuild_rules import get_majority_size
from secagg.cluster.reports import ReportExchange
from secagg.concurrency import get_monotonic_time, run_until_first_returns, sleep_aligned
from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.protocol.health import MIN_PROBE_BYTES, PROBE_SECONDS
from secagg.storage.etcd_gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway

MAX_ISOLATED_SECONDS = 10.0
MIN_LEADERLESS_SECONDS = 15.0
"""How long a member may lack a leader although its peers have one. Each stop doubles it."""
_MAX_YIELD_SECONDS = 30.0
"""How long a planned restart waits for the peers that restart first, or that cannot run."""
_POLL_SECONDS = 0.5
_MAX_STEP_SECONDS = 2.0
"""A longer step may include a pause of this process."""
_HANG_POLL_SECONDS = 8.0
_RESIGNATION_SECONDS = 1.8
"""The others elect a leader meanwhile, because a join needs one."""


@dataclass(frozen=True)
class Restart:
    reason: str
    delay_seconds: float = 0.0
    needs_rebuild: bool = False
    """The whole etcd cluster is suspect, although it has a quorum."""


async def is_member_healthy(gateway: EtcdGateway) -> bool:
    """An alarm, such as that of a full quota, refuses writes and lasts as long as its cluster."""
    with contextlib.suppress(UnavailableError):
        status = await gateway.get_status()
        return status.leader != 0 and not status.errors
    return False


def find_resignation_cause(
    name: str, reports: Mapping[str, Report], replica_count: int, isolated_seconds: float
) -> str | None:
    """`reports` holds the reachable replicas, `name` included.

    A peer's report counts too, because a node with a bad link may not hear the verdicts on itself.
    `isolated_seconds` is the time since `reports` last held a quorum.
    """
    if isolated_seconds >= MAX_ISOLATED_SECONDS:
        return f"it has reached no quorum of supervisors for {isolated_seconds:.0f} s"
    running_count = sum(bool(report.start) for peer, report in reports.items() if peer != name)
    if running_count < get_majority_size(replica_count):
        return None
    causes = (report.degradations.get(name) for _, report in sorted(reports.items()))
    return next(filter(None, causes), None)


class RestartCauses:
    """Watches a running etcd member, until `wait_for_any` finds a reason to stop it.

    One object lasts for the supervisor's lifetime, so that its timeouts can grow between runs of
    etcd.
    """

    def __init__(
        self, directory: NodeDirectory, gateway: EtcdGateway, exchange: ReportExchange, path: Path
    ) -> None:
        self.revocation_list = EtcdRevocationList(directory, path / "revoked.crl")
        self._name = directory.config.name
        self._replica_count = len(directory.config.replicas)
        self._gateway = gateway
        self._exchange = exchange
        self._hang_detector = HangDetector()
        self._max_leaderless_seconds = MIN_LEADERLESS_SECONDS

    async def wait_for_any(self) -> Restart:
        return await run_until_first_returns(
            self._wait_for_lost_leader(),
            self._wait_for_hang(),
            self._wait_for_resignation(),
            self._wait_for_revocation(),
            self._wait_for_unwritable_list(),
        )

    async def _can_rebuild(self) -> bool:
        with contextlib.suppress(OSError):
            return await self._exchange.forecast_rebuild() is not None
        return False

    async def _wait_for_revocation(self) -> Restart:
        """The replicas restart one at a time, so that each rejoins if the others are a quorum.

        They restart before a successor joins, because an operator may then stop the next replica.
        """
        exchange = self._exchange
        revoked_names = await self.revocation_list.wait_for_change()
        exchange.is_restart_planned = True
        try:
            for poll_count in itertools.count():
                is_early = poll_count * _POLL_SECONDS < _MAX_YIELD_SECONDS
                exchange.deferred_names = revoked_names if is_early else set()
                await asyncio.sleep(_POLL_SECONDS)
                await exchange.collect_reports()  # The last ones may include the revoked replica.
                must_yield = is_early and any(
                    not report.has_leader
                    or (report.is_restart_planned and report.name < self._name)
                    for report in exchange.list_peer_reports()
                    if report.start or report.name not in revoked_names
                )
                if not must_yield and await self._can_rebuild():
                    break
        finally:
            exchange.deferred_names = set()
        return Restart("a node was revoked")

    async def _wait_for_unwritable_list(self) -> Restart:
        """etcd reads the list at each handshake, so new connections need no restart or quorum."""
        try:
            await self.revocation_list.update_file_forever()
        except OSError as error:
            return Restart(f"its revocation list cannot be written: {error}")

    async def _wait_for_lost_leader(self) -> Restart:
        """This ends any state of one member that does not heal. `progress.py` covers a majority."""
        exchange = self._exchange
        leaderless_seconds = 0.0
        while True:
            started_at = get_monotonic_time()
            await exchange.wait_for_next_poll(_POLL_SECONDS)
            exchange.has_leader = await is_member_healthy(self._gateway)
            if exchange.has_leader:
                self._max_leaderless_seconds = MIN_LEADERLESS_SECONDS
            is_stuck = not exchange.has_leader and exchange.has_running_majority()
            seconds = min(get_monotonic_time() - started_at, _MAX_STEP_SECONDS)
            leaderless_seconds = leaderless_seconds + seconds if is_stuck else 0.0
            if (
                leaderless_seconds >= self._max_leaderless_seconds
                and exchange.has_quorum_of_peers()
            ):
                self._max_leaderless_seconds *= 2
                return Restart(f"it has had no working leader for {leaderless_seconds:.0f} s")

    async def _wait_for_hang(self) -> Restart:
        return Restart(f"it {await self._hang_detector.wait_for_hang(self._wait_for_status)}")

    async def _wait_for_status(self) -> None:
        while True:
            await sleep_aligned(_HANG_POLL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._gateway.get_status(REQUEST_TIMEOUT_SECONDS)
                return

    async def _wait_for_resignation(self) -> Restart:
        isolated_seconds = 0.0
        while True:
            await sleep_aligned(_POLL_SECONDS)
            reports = self._exchange.reports
            has_quorum = len(reports) >= self._exchange.majority_size
            isolated_seconds = 0.0 if has_quorum else isolated_seconds + _POLL_SECONDS
            cause = find_resignation_cause(
                self._name, reports, self._replica_count, isolated_seconds
            )
            if cause and await self._is_leader() and not await self._can_commit():
                return Restart(f"it leads etcd, but {cause}", _RESIGNATION_SECONDS)

    async def _can_commit(self) -> bool:
        """An election would only add to the load that may have caused the verdict."""
        request = {"key": PROBE_KEY, "value": bytes(MIN_PROBE_BYTES)}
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
