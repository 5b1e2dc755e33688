"""Adapting etcd's election timeout to the latency of the disk.

A vote needs an fsync on the candidate and then one on the voter. If those outlast the election
timeout, no election ever completes. But a member also refuses to vote for one timeout after its
leader's last message, so a long one delays every failover that needs this member. The timeout is a
start-up flag, so a change restarts etcd.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

from secagg.cluster.etcd_process import MIN_ELECTION_MILLISECONDS
from secagg.concurrency import get_monotonic_time
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway, MemberStatus
from secagg.storage.files import sync_probe_file

MAX_ELECTION_MILLISECONDS = 30_000
FSYNCS_PER_ELECTION_TIMEOUT = 4
PROBE_INTERVAL_SECONDS = 1.0
PROBE_COUNT = 3
"""The probes that must agree before the timeout changes."""


def measure_fsync_seconds(path: Path) -> float:
    start_time = get_monotonic_time()
    sync_probe_file(path)
    return get_monotonic_time() - start_time


class ElectionTimeout:
    def __init__(self, name: str, gateways: Mapping[str, EtcdGateway], probe_path: Path) -> None:
        self.milliseconds = MIN_ELECTION_MILLISECONDS
        self._name, self._gateways = name, gateways
        self._probe_path = probe_path
        self._terms: dict[str, int] = {}

    async def wait_for_change(self, can_restart: Callable[[], Awaitable[bool]]) -> str:
        """Return after changing `milliseconds`: upwards if a slow disk leaves the whole cluster
        without a stable leader, and back to the minimum, except on a leader, once the disk is fast.

        The probes continue until `can_restart`, so that no change outlasts its cause.
        """
        stalled_count = recovered_count = 0
        # Members whose disks recover together restart one after the other.
        required_recovered_count = PROBE_COUNT * (1 + sorted(self._gateways).index(self._name))
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            status = await self._get_stable_status(self._name)
            is_stable = status is not None or await self._has_stable_peer()
            if is_stable and self.milliseconds == MIN_ELECTION_MILLISECONDS:
                stalled_count = max(0, stalled_count - 1)
                continue
            try:
                fsync_seconds = await asyncio.to_thread(measure_fsync_seconds, self._probe_path)
            except OSError:
                continue
            required = min(
                MAX_ELECTION_MILLISECONDS, round(1000 * FSYNCS_PER_ELECTION_TIMEOUT * fsync_seconds)
            )
            is_stalled = not is_stable and required > 1.5 * self.milliseconds
            stalled_count = min(PROBE_COUNT, max(0, stalled_count + (1 if is_stalled else -1)))
            is_follower = status is not None and status.leader != status.member_id
            is_fast = required <= MIN_ELECTION_MILLISECONDS < self.milliseconds
            is_recovered = is_fast and (is_follower or not is_stable)
            recovered_count = recovered_count + 1 if is_recovered else 0
            is_due = stalled_count >= PROBE_COUNT or recovered_count >= required_recovered_count
            if is_due and await can_restart():
                self.milliseconds = max(required, MIN_ELECTION_MILLISECONDS)
                return f"election timeout changed to {self.milliseconds} ms"

    async def _get_stable_status(self, name: str) -> MemberStatus | None:
        """Return None unless the member has a leader in the term of the previous call."""
        with contextlib.suppress(UnavailableError):
            status = await self._gateways[name].get_status()
            previous_term, self._terms[name] = self._terms.get(name), status.raft_term
            if status.leader != 0 and status.raft_term == previous_term:
                return status
        return None

    async def _has_stable_peer(self) -> bool:
        names = [name for name in self._gateways if name != self._name]
        return any(await asyncio.gather(*map(self._get_stable_status, names)))
