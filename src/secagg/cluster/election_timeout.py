"""Adapting etcd's election timeout to the latency of the disk.

A vote needs an fsync on the candidate and then one on the voter. If those outlast the election
timeout, no election ever completes. The timeout is a start-up flag, so a change restarts etcd.
"""

import asyncio
import os
import time
from pathlib import Path

from secagg.cluster.etcd_process import MIN_ELECTION_MILLISECONDS
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway

MAX_ELECTION_MILLISECONDS = 30_000
FSYNCS_PER_ELECTION_TIMEOUT = 4
PROBE_INTERVAL_SECONDS = 1.0
STALLED_PROBE_COUNT = 3
RECOVERED_PROBE_COUNT = 300


def measure_fsync_seconds(path: Path) -> float:
    with path.open("wb", buffering=0) as file:
        file.write(b"\0")
        start_time = time.monotonic()
        os.fdatasync(file.fileno())
        return time.monotonic() - start_time


class ElectionTimeout:
    def __init__(self, gateway: EtcdGateway, probe_path: Path) -> None:
        self._gateway = gateway
        self._probe_path = probe_path
        self.milliseconds = MIN_ELECTION_MILLISECONDS

    async def wait_for_change(self) -> None:
        """Return after changing `milliseconds`: upwards if a slow disk leaves the member without
        a stable leader, and back to the minimum, on a follower, once the disk is fast again."""
        stalled_count = recovered_count = previous_term = 0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            try:
                status = await self._gateway.get_status()
                is_stable = status.leader != 0 and status.raft_term == previous_term
                is_follower = status.leader != status.member_id
                previous_term = status.raft_term
            except UnavailableError:
                is_stable = is_follower = False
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
            stalled_count = stalled_count + 1 if is_stalled else max(0, stalled_count - 1)
            is_fast = is_stable and required <= MIN_ELECTION_MILLISECONDS
            recovered_count = recovered_count + 1 if is_fast else 0
            if stalled_count >= STALLED_PROBE_COUNT:
                self.milliseconds = required
                return
            # The random term keeps two followers from restarting in the same second.
            if is_follower and recovered_count >= RECOVERED_PROBE_COUNT and os.urandom(1)[0] < 4:
                self.milliseconds = MIN_ELECTION_MILLISECONDS
                return
