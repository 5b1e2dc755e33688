"""Restarts a cluster from an earlier state: a backup, or the disk of one surviving replica.

Both edit the store of one stopped replica. The others then discard their logs and copy from it.
Sites refuse an attempt number that they have seen and nodes refuse an older state, so the counters
jump past every value that the lost history can have used.
"""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.backup import Backup
from secagg.administration.client import EncodedManifest
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.cluster.etcd_process import (
    MIN_ELECTION_MILLISECONDS,
    build_etcd_command,
    get_peer_url,
    runs_etcd_member,
    start_etcd,
)
from secagg.cluster.etcd_wal import commit_whole_log
from secagg.cluster.guarded_disk import GuardedDisk, accept_local_state, lock_node_directory
from secagg.cluster.local_store import open_local_store
from secagg.cluster.membership import format_join_flags
from secagg.concurrency import retry_until_available
from secagg.configuration import Genesis, NodeDirectory
from secagg.coordinator.leader.state_store import read_state
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol import wire
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor, RunKind
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import STATE_KEY, ClusterState, get_roster_key, get_version_key
from secagg.storage.blobs import BlobStore
from secagg.storage.files import sync_directory
from secagg.storage.store import MAX_OPERATION_COUNT, Store

MAX_ATTEMPTS_PER_SECOND = 100
"""An upper bound: an attempt needs six sequential durable commits and five exchanges with sites."""
_CLOCK_MARGIN_SECONDS = 86_400
_MAX_COMMITS_PER_ATTEMPT = 1000
"""On average, at the maximum rate of attempts."""
_STORE_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class RestoreReport:
    head: EncodedManifest
    has_head_blobs: bool = True
    replaced_path: Path | None = None


def advance_counters(state: ClusterState, created_at: float, now: float) -> ClusterState:
    """Return `state` without its open attempt, paused, and ahead of every lost state.

    The bound follows from the federation's age alone, so it also holds for a history that began
    with an earlier restore of the same backup.
    """
    attempt_count = int((now - created_at + _CLOCK_MARGIN_SECONDS) * MAX_ATTEMPTS_PER_SECOND)
    if attempt_count <= state.attempt_count or now < state.updated_at - _CLOCK_MARGIN_SECONDS:
        raise ConfigurationError(
            f"this machine's clock (time={now:.0f}) is behind the stored state; correct it and "
            "repeat the command"
        )
    return replace(
        state,
        epoch=max(state.epoch, attempt_count),
        leader="",
        sequence_number=max(state.sequence_number + 1, attempt_count * _MAX_COMMITS_PER_ATTEMPT),
        attempt=None,
        attempt_count=attempt_count,
        first_prunable_attempt=attempt_count + 1,
        settings=replace(state.settings, paused=True),
        revealed_sets=(*state.revealed_sets, *_list_frozen_sets(state)),
    )


def _list_frozen_sets(state: ClusterState) -> list[bytes]:
    """The lost history may have revealed the sum of the open attempt."""
    if state.attempt is None or (statement := state.attempt.run.statement) is None:
        return []
    descriptor = wire.decode(state.attempt.run.descriptor, Descriptor)
    survivors = wire.pack_indexes(get_survivor_indexes(descriptor, statement).tolist())
    return [survivors] if descriptor.kind is RunKind.MAIN else []


def _read_genesis(node: NodeDirectory) -> tuple[Genesis, float]:
    if not node.config.is_replica:
        raise ConfigurationError(f"{node.path} is an aggregator, expected a replica")
    genesis = wire.decode(node.genesis_path.read_bytes(), Genesis)
    return genesis, wire.decode(genesis.manifest, Manifest).published_at


@contextlib.asynccontextmanager
async def _open_stopped_store(node: NodeDirectory, flags: list[str]) -> AsyncIterator[Store]:
    """Run the node's etcd member as a cluster of one. The caller must hold the node's lock."""
    async with contextlib.AsyncExitStack() as stack:
        disk = GuardedDisk(node)
        log_path = disk.path / "etcd.log"
        if runs_etcd_member(node.config):
            disk.path.mkdir(parents=True, exist_ok=True)
            command = build_etcd_command(
                node, disk.etcd_directory, flags, MIN_ELECTION_MILLISECONDS
            )
            await stack.enter_async_context(start_etcd(command, log_path))
        store = open_local_store(node)
        stack.push_async_callback(store.close)
        try:
            async with asyncio.timeout(_STORE_TIMEOUT_SECONDS):
                await retry_until_available(lambda: store.get(STATE_KEY), 0.05)
        except TimeoutError:
            raise UnavailableError(f"the store did not start; see {log_path}") from None
        yield store


async def recover_from_disk(node: NodeDirectory) -> RestoreReport:
    """Make the state on this stopped replica's disk the cluster's state."""
    _, created_at = _read_genesis(node)
    if runs_etcd_member(node.config):
        accept_local_state(node)
    with lock_node_directory(node):
        if runs_etcd_member(node.config):
            commit_whole_log(GuardedDisk(node).etcd_directory)
        async with _open_stopped_store(node, ["--force-new-cluster"]) as store:
            if (record := await read_state(store)) is None:
                raise ConfigurationError(
                    f"{node.data_directory} holds no cluster state; choose another replica, or "
                    "run `secagg restore`"
                )
            state = advance_counters(record.state, created_at, time.time())
            await store.commit({STATE_KEY: record.revision}, {STATE_KEY: wire.encode(state)})
    blobs = (*state.head_manifest.blobs, state.roster)
    has_blobs = all(map(BlobStore(node.blob_directory).has_blob, blobs))
    return RestoreReport(EncodedManifest(state.head), has_blobs)


async def restore_backup(
    path: Path, node: NodeDirectory, report_progress: ProgressCallback = ignore_progress
) -> RestoreReport:
    """Replace this stopped replica's data with a verified backup. Its old data is moved aside."""
    backup, (genesis, created_at) = Backup(path), _read_genesis(node)
    index, config = backup.read_index(), node.config
    if (index.federation_id, index.authority_key) != (config.federation_id, config.authority_key):
        raise ConfigurationError(f"{path} is a backup of another federation than {node.path}")
    if path.resolve().is_relative_to(node.data_directory.resolve()):
        raise ConfigurationError(f"{path} is inside {node.data_directory}; move it out first")
    with lock_node_directory(node):
        items = backup.verify_files(index, report_progress)
        if items[0].data != genesis.manifest:
            raise ConfigurationError(f"version 0 of {path} differs from {node.genesis_path}")
        rosters = (wire.create_blob_ref(0, genesis.signed_roster), *index.rosters)
        state = ClusterState(
            head=items[-1].data,
            signed_policy=index.signed_policy or genesis.signed_policy,
            roster=rosters[-1],
            settings=index.settings or genesis.settings,
            updated_at=items[-1].manifest.published_at,
            attempt_count=items[-1].manifest.model.attempt,
        )
        state = advance_counters(state, created_at, time.time())
        blobs = [*index.rosters, *(blob for item in items for blob in item.manifest.blobs)]
        replaced_path = _archive_data_directory(node, sum(blob.size for blob in blobs))
        node_blobs = BlobStore(node.blob_directory)
        node_blobs.write_blob(0, genesis.signed_roster)
        for count, blob in enumerate(blobs, 1):
            node_blobs.write_known_blob(blob, backup.read_blob(blob))
            report_progress(count, len(blobs))
        records = [(get_version_key(item.manifest.version), item.data) for item in items]
        records += [(get_roster_key(blob.digest), wire.encode(blob)) for blob in rosters]
        records.append((STATE_KEY, wire.encode(state)))  # Last: without it, the node is no leader.
        flags = format_join_flags({config.name: get_peer_url(config.address)}, "new")
        async with _open_stopped_store(node, list(flags)) as store:
            for start in range(0, len(records), MAX_OPERATION_COUNT):
                await store.commit({}, dict(records[start : start + MAX_OPERATION_COUNT]))
        sync_directory(node.data_directory)
    if runs_etcd_member(config):
        accept_local_state(node)
    return RestoreReport(items[-1], replaced_path=replaced_path)


def _archive_data_directory(node: NodeDirectory, required_bytes: int) -> Path | None:
    """The old data stays inside the data directory, which may be a mount point."""
    directory = node.data_directory
    directory.mkdir(mode=0o700, exist_ok=True)
    sync_directory(node.path)
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise ConfigurationError(
            f"{directory} has {free_bytes} free bytes, expected at least {required_bytes}"
        )
    paths = [
        path
        for path in directory.iterdir()
        if not path.name.startswith(("replaced-", "lost+found"))
    ]
    if not paths:
        return None
    replaced_path = directory / f"replaced-{time.time_ns() // 1_000_000}"
    replaced_path.mkdir(mode=0o700)
    for path in paths:
        path.rename(replaced_path / path.name)
    sync_directory(replaced_path)
    sync_directory(directory)
    return replaced_path
