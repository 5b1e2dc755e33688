"""A running member's record of its own progress, its peers' progress and who is active."""

import asyncio
import base64
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from secagg.cluster.admission import GuardState, Report, get_quorum_size
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.membership import list_members
from secagg.concurrency import Notifier
from secagg.configuration import NodeConfig
from secagg.storage.etcd_gateway import EtcdGateway

CHECKPOINT_INTERVAL_SECONDS = 1.0
_HISTORY_KEY = b"cluster/history"
_BARRIER_KEY = b"cluster/barrier"


class Witness:
    def __init__(
        self,
        config: NodeConfig,
        disk: GuardedDisk,
        gateway: EtcdGateway,
        fetch_peer_reports: Callable[[], Awaitable[Mapping[str, Report]]],
    ) -> None:
        self._config = config
        self._disk = disk
        self._gateway = gateway
        self._fetch_peer_reports = fetch_peer_reports
        self._checkpoint_time = 0.0
        self._reports: Mapping[str, Report] = {}
        self._changed = Notifier()
        self.reachable_names = frozenset({config.name})

    def observe_reports(self, reports: Mapping[str, Report]) -> None:
        self._reports = reports
        self.reachable_names = frozenset({self._config.name, *reports})
        self._changed.notify()

    def _get_active_names(self) -> frozenset[str]:
        """A replica that only a peer can reach can still form a quorum with that peer."""
        return self.reachable_names.union(*(r.reachable_names for r in self._reports.values()))

    def _expand_minority(self, names: frozenset[str]) -> frozenset[str]:
        """Return all replicas if `names` is a minority: unknown others acknowledge its writes."""
        replica_names = frozenset(replica.name for replica in self._config.replicas)
        return names if len(names) >= get_quorum_size(len(replica_names)) else replica_names

    async def verify_member(self) -> None:
        """Catch up with the cluster, then record that the files are this member's current ones."""
        own_id = secrets.token_hex(8).encode()
        read_history = {"request_range": {"key": _HISTORY_KEY}}
        reply = await self._gateway.call_with_resend("kv/range", {"key": _HISTORY_KEY})
        if "kvs" not in reply:
            transaction = {
                "compare": [{"key": _HISTORY_KEY, "target": "MOD", "mod_revision": 0}],
                "success": [{"request_put": {"key": _HISTORY_KEY, "value": own_id}}, read_history],
                "failure": [read_history],
            }
            reply = await self._gateway.call_with_resend("kv/txn", transaction)
            reply = reply["responses"][-1]["response_range"]
        history_id = base64.b64decode(reply["kvs"][0]["value"]).decode()
        revision = int(reply["header"]["revision"])
        # Until the first barrier, every replica counts as active.
        await self._disk.update_state(
            lambda state: replace(
                self._disk.claim_files(state),
                history_id=history_id,
                revision=max(state.revision, revision),
                active_names=frozenset(replica.name for replica in self._config.replicas),
                barrier_revision=revision,
            )
        )

    async def run_barrier(self, *extra_names: str) -> None:
        """Apply a write through the quorum, then record who was active before or after it.

        The record supersedes every earlier one, so it omits a replica only if a poll that began
        after the write missed it. Earlier reports can predate that replica's admission.
        """
        active_names = self._get_active_names().union(extra_names)
        reply = await self._gateway.call_with_resend("kv/put", {"key": _BARRIER_KEY})
        revision = int(reply["header"]["revision"])
        self.observe_reports(await self._fetch_peer_reports())
        active_names = self._expand_minority(active_names | self._get_active_names())
        await self._disk.update_state(
            lambda state: (
                replace(state, active_names=active_names, barrier_revision=revision)
                if revision > state.barrier_revision
                else state
            )
        )
        self._changed.notify()

    async def record_active_names(self) -> None:
        """Wait until the active replicas differ from the recorded ones, then run a barrier."""
        await self._changed.wait_until(
            lambda: self._expand_minority(self._get_active_names()) != self._disk.state.active_names
        )
        await self.run_barrier()

    async def count_voters(self) -> int:
        return sum(not member.is_learner for member in await list_members(self._gateway))

    async def record_cluster_version(self) -> None:
        version = await self._gateway.get_cluster_version()
        if version is not None and version > self._disk.state.cluster_version:
            await self._disk.update_state(lambda state: replace(state, cluster_version=version))

    async def record_progress(self) -> None:
        """Record this disk's and the peers' revisions, at most once per checkpoint interval."""
        await asyncio.sleep(self._checkpoint_time + CHECKPOINT_INTERVAL_SECONDS - time.monotonic())
        self._checkpoint_time = time.monotonic()
        revision = (await self._gateway.get_status()).revision
        generation = self._disk.state.generation
        peers = [r for r in self._reports.values() if r.state.generation == generation]
        verified_count = 1 + sum(peer.is_verified for peer in peers)

        def update_revisions(state: GuardState) -> GuardState:
            peer_revisions = dict(state.peer_revisions)
            for peer in peers:
                if peer.is_verified and peer.state.history_id == state.history_id:
                    recorded_revision = peer_revisions.get(peer.name, 0)
                    peer_revisions[peer.name] = max(recorded_revision, peer.state.revision)
            return replace(
                state,
                revision=max(state.revision, revision),
                peer_revisions=peer_revisions,
                is_forced=state.is_forced
                and verified_count < get_quorum_size(len(self._config.replicas)),
            )

        await self._disk.update_state(update_revisions)
