"""A running member's record of its own progress, its peers' progress and etcd's members."""

import asyncio
import base64
import secrets
import time
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from secagg.cluster.admission import GuardState, Report, get_quorum_size
from secagg.cluster.etcd_binary import parse_version
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.membership import (
    Member,
    count_voters,
    list_members,
    list_replica_names,
    read_removal_claim,
)
from secagg.cluster.override_record import OverrideRecord
from secagg.configuration import NodeConfig
from secagg.protocol.rounds.state import get_version_key
from secagg.storage.etcd_gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway
from secagg.storage.etcd_store import KEY_PREFIX

CHECKPOINT_INTERVAL_SECONDS = 1.0
_HISTORY_KEY = b"cluster/history"
_BARRIER_KEY = b"cluster/barrier"
_VERSION_COUNT_REQUEST = {
    "key": KEY_PREFIX + get_version_key(0).encode(),
    "range_end": KEY_PREFIX + get_version_key(10**12 - 1).encode(),
    "count_only": True,
    "serializable": True,
}


async def count_versions(gateway: EtcdGateway) -> int:
    reply = await gateway.call_method("kv/range", _VERSION_COUNT_REQUEST)
    return int(reply.get("count", 0))


class Witness:
    def __init__(
        self,
        config: NodeConfig,
        disk: GuardedDisk,
        gateway: EtcdGateway,
        get_reports: Callable[[], Mapping[str, Report]],
    ) -> None:
        self._config = config
        self._disk = disk
        self._gateway = gateway
        self._get_reports = get_reports
        self._checkpoint_time = 0.0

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
        history_id = base64.b64decode(reply["kvs"][0]["value"]).decode(errors="replace")
        await self.run_barrier()
        await self._write_checkpoint()
        # The recorded ID has a checksum, and the value in etcd has none.
        await self._disk.update_state(
            lambda state: replace(
                self._disk.claim_files(state), history_id=state.history_id or history_id
            )
        )

    async def run_barrier(self) -> list[Member]:
        """Apply a write through the quorum, then record the members from before and after it.

        So a replica that the record omits took no part in this write, which covers all earlier
        ones, and is added again only after the recorded position.
        """
        earlier_members = await list_members(self._gateway)
        await self._gateway.call_with_resend("kv/put", {"key": _BARRIER_KEY})
        status = await self._gateway.get_status(REQUEST_TIMEOUT_SECONDS)
        position = (status.raft_term, status.raft_applied_index)
        removed_id, _ = await read_removal_claim(self._gateway)
        members = await list_members(self._gateway)
        names = list_replica_names([*earlier_members, *members], self._config)
        replica_count = len(self._config.replicas)
        quorum_size = get_quorum_size(count_voters(members))
        override_record = OverrideRecord(self._config, self._disk.state.generation)
        if quorum_size >= get_quorum_size(replica_count):
            override_record.delete_file()
        else:
            override_record.add_names(names)

        def update_membership(state: GuardState) -> GuardState:
            if position[1] < state.barrier_position[1]:  # A concurrent barrier was faster.
                return state
            if quorum_size > get_quorum_size(state.voter_count or replica_count):
                state = replace(state, quorum_index=position[1])
            return replace(
                state,
                barrier_position=position,
                member_names=names,
                voter_count=count_voters(members),
                membership_id=(removed_id, *sorted(member.id for member in members)),
            )

        await self._disk.update_state(update_membership)
        return members

    async def record_membership(self) -> None:
        """Run a barrier if etcd's members differ from the recorded ones."""
        members, state = await list_members(self._gateway), self._disk.state
        names = list_replica_names(members, self._config)
        if (names, count_voters(members)) != (state.member_names, state.voter_count):
            await self.run_barrier()

    async def record_cluster_version(self) -> None:
        version = await self._gateway.get_cluster_version()
        if version is not None and version > self._disk.state.cluster_version:
            await self._disk.update_state(lambda state: replace(state, cluster_version=version))

    async def record_progress(self) -> None:
        """Record this disk's and the peers' revisions, at most once per checkpoint interval."""
        await asyncio.sleep(self._checkpoint_time + CHECKPOINT_INTERVAL_SECONDS - time.monotonic())
        self._checkpoint_time = time.monotonic()
        await self._write_checkpoint()

    async def _write_checkpoint(self) -> None:
        status = await self._gateway.get_status(REQUEST_TIMEOUT_SECONDS)
        version_count = self._disk.state.version_count
        if status.raft_applied_index != self._disk.state.log_index:
            version_count = await count_versions(self._gateway)
        peers = [r for r in self._get_reports().values() if r.name != self._config.name]

        def update_revisions(state: GuardState) -> GuardState:
            peer_revisions = dict(state.peer_revisions)
            for peer in peers:
                history = (peer.state.generation, peer.state.history_id)
                if peer.is_verified and history == (state.generation, state.history_id):
                    recorded_revision = peer_revisions.get(peer.name, 0)
                    peer_revisions[peer.name] = max(recorded_revision, peer.state.revision)
            return replace(
                state,
                revision=max(state.revision, status.revision),
                log_index=status.raft_applied_index,
                log_term=status.raft_term,
                version_count=version_count,
                etcd_version=parse_version(status.version),
                peer_revisions=peer_revisions,
            )

        await self._disk.update_state(update_revisions)
