"""Restarts a cluster from an earlier state: a backup, or the disk of one surviving replica.

Both prepare a new store beside that of one stopped replica, and swap it in as their last step, so a
command that refuses or is killed has no effect. The others then discard their logs and copy it.
Sites refuse an attempt number that they have seen and nodes refuse an older state, so the counters
jump past every value that the lost history can have used.
"""

import contextlib
import itertools
import shutil
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import asdict, replace

from secagg.administration.backup import Backup, BackupIndex
from secagg.administration.backup_verification import verify_backup
from secagg.administration.client import EncodedManifest
from secagg.administration.corrupt_records import (
    correct_record_keys,
    find_logged_value,
    rebuild_roster_records,
    resolve_corrupt_records,
)
from secagg.administration.launcher import validate_node
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.renewals import (
    list_node_and_operator_certificates,
    select_latest_renewals,
)
from secagg.cluster.data_replacement import (
    commit_replacement,
    finish_replacement,
    require_movable_entries,
    stage_replacement,
)
from secagg.cluster.etcd_binary import find_version_conflict
from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.etcd_wal import truncate_at_invalid_record
from secagg.cluster.guarded_disk import GuardedDisk, lock_node_directory
from secagg.cluster.offline_store import (
    copy_store,
    list_store_paths,
    open_staged_store,
)
from secagg.cluster.override import (
    StoreSummary,
    check_override,
    fetch_peer_generation,
    read_disk_order,
)
from secagg.configuration import Genesis, NodeDirectory
from secagg.coordinator.leader.aggregators import create_aggregator_record
from secagg.coordinator.leader.state_store import read_state
from secagg.errors import ConfigurationError, SecaggError
from secagg.identity.certificates import parse_subject
from secagg.identity.issuance import get_issue_time_ns
from secagg.identity.revocations import load_revocations, read_unsent_revocations
from secagg.protocol import wire
from secagg.protocol.chain import get_survivor_indexes, verify_link
from secagg.protocol.credentials import verify_renewals
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest, Statement
from secagg.protocol.membership import verify_roster
from secagg.protocol.operations import AttemptRecord, AuditRecord, ChangeSettings
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.state import (
    STATE_KEY,
    ClusterState,
    get_attempt_key,
    get_audit_key,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.storage.blobs import BlobStore
from secagg.storage.etcd_store import CorruptRecordError, correct_value_bits
from secagg.storage.history import is_snapshot, list_stored_blobs, read_intact_blob, read_model
from secagg.storage.parity import correct_bit
from secagg.storage.store import (
    MAX_OPERATION_COUNT,
    MAX_TRANSACTION_BYTES,
    ChecksumError,
    Record,
    Store,
    list_intact_records,
)

MAX_ATTEMPTS_PER_SECOND = 100
"""An upper bound: an attempt needs six sequential durable commits and five exchanges with sites."""
_CLOCK_MARGIN_SECONDS = 86_400
_MAX_COMMITS_PER_ATTEMPT = 1000
"""On average, at the maximum rate of attempts."""
_PAGE_SIZE = 1000
_MAX_KEY_NUMBER = 10**12 - 1
_RESTORED_SETTINGS_KEY = "secagg/restored-settings"


class _RestoredSettings(wire.Document, frozen=True):
    """`restore` keeps the commands before `sequence_number` in the log, but not their effects."""

    settings: Settings
    sequence_number: int


@dataclass(frozen=True)
class RestoreReport:
    head: EncodedManifest
    replaced_path: Path | None
    unreachable_names: Sequence[str]
    incomplete_versions: Sequence[int] = ()
    """The versions of which the replica lacks a file."""
    backup_damage: Sequence[str] = ()
    is_state_rebuilt: bool = False


def advance_counters(state: ClusterState, created_at: float, now: float) -> ClusterState:
    """Return `state` without its open attempt, paused, and ahead of every lost state.

    The bound follows from the federation's age alone, so it also holds for a history that began
    with an earlier restore of the same backup. The stored times may come from a wrong clock, so
    they are replaced.
    """
    attempt_count = int((now - created_at + _CLOCK_MARGIN_SECONDS) * MAX_ATTEMPTS_PER_SECOND)
    if attempt_count <= 0:
        raise ConfigurationError(
            f"this machine's clock (time={now:.0f}) is before the creation of the federation "
            f"(time={created_at:.0f}); correct it and repeat the command"
        )
    if attempt_count <= state.attempt_count:  # An earlier recovery ran on a later clock.
        attempt_count += state.attempt_count
    sums = state.known_sums.merge_sums(KnownSums(tuple(_list_frozen_sets(state))))
    return replace(
        state,
        revealed_sets=sums.revealed_sets,
        epoch=max(state.epoch, attempt_count),
        leader="",
        sequence_number=max(state.sequence_number + 1, attempt_count * _MAX_COMMITS_PER_ATTEMPT),
        updated_at=now,
        slot_at=None,
        attempt=None,
        last_attempt=None,
        attempt_count=attempt_count,
        first_prunable_attempt=attempt_count + 1,
        settings=replace(state.settings, paused=True),
        signed_waivers=(),
    )


def _list_frozen_sets(state: ClusterState) -> list[bytes]:
    """The lost history may have revealed the sum of the open attempt."""
    if state.attempt is None or (statement := state.attempt.run.statement) is None:
        return []
    return _list_survivor_sets(state.attempt.run.descriptor, statement)


def _list_survivor_sets(encoded_descriptor: bytes, statement: Statement) -> list[bytes]:
    descriptor = wire.decode(encoded_descriptor, Descriptor)
    survivors = wire.pack_indexes(get_survivor_indexes(descriptor, statement).tolist())
    return [survivors]


def _create_state(
    items: Sequence[EncodedManifest],
    version: int,
    read_blob: Callable[[wire.BlobRef], bytes | None],
    membership: tuple[bytes, wire.BlobRef],
    settings: Settings,
    signed_base: SignedBase | None = None,
) -> ClusterState:
    """Return a state whose head is `version`. A successor with its base is a revealed sum on it."""
    head, blob = items[version].manifest, None
    if version + 1 < len(items):
        successor = items[version + 1].manifest
        if (
            head.apply_base(successor.signed_base).model.digest
            == head.apply_base(signed_base).model.digest
        ):
            blob = successor.evidence
    data = read_blob(blob) if blob else None
    evidence = wire.decode(data, Evidence) if data else None
    return ClusterState(
        head=items[version].data,
        signed_base=signed_base,
        signed_policy=membership[0],
        roster=membership[1],
        settings=settings,
        attempt_count=items[-1].manifest.model.attempt,
        revealed_sets=tuple(
            _list_survivor_sets(evidence.descriptor, evidence.statement) if evidence else ()
        ),
    )


def select_version(version: int | None, head_version: int, source: Path) -> int:
    if version is not None and not 0 <= version <= head_version:
        raise ConfigurationError(f"{source} has no version={version}: expected 0 to {head_version}")
    return head_version if version is None else version


def _check_replica(node: NodeDirectory) -> tuple[Genesis, float]:
    """Return the genesis and its time."""
    if not node.config.is_replica:
        raise ConfigurationError(f"{node.path} is an aggregator, expected a replica")
    validate_node(node)
    genesis = wire.decode(node.genesis_path.read_bytes(), Genesis)
    return genesis, wire.decode(genesis.manifest, Manifest).published_at


async def recover_from_disk(node: NodeDirectory, version: int | None = None) -> RestoreReport:
    """Make this stopped replica's disk, up to `version` or its newest, the cluster's state."""
    genesis, created_at = _check_replica(node)
    with lock_node_directory(node):
        finish_replacement(node)
        if runs_etcd_member(node.config):
            guard_state = GuardedDisk(node).read_state()
            versions = {node.config.name: guard_state.etcd_version}
            if conflict := find_version_conflict(guard_state.cluster_version, versions):
                raise ConfigurationError(conflict)
        with stage_replacement(node) as staged:
            copy_store(node, staged, is_recovery=True)
            is_truncated = _truncate_staged_log(node, staged)
            async with open_staged_store(node, staged, await fetch_peer_generation(node)) as store:
                stored_state = await _read_intact_state(store)
                is_etcd = runs_etcd_member(node.config)
                corrupt_keys = await correct_value_bits(store) if is_etcd else []
                state = stored_state or await _rebuild_state(node, store, genesis)
                if corrupt_keys:
                    await correct_record_keys(store, state.roster)
                items = await _rewrite_state(node, store, state, version, created_at)
                if corrupt_keys:
                    blobs = BlobStore(node.blob_directory)
                    corrupt_keys = await resolve_corrupt_records(store, blobs, state.roster)
            is_damaged = is_truncated or not read_disk_order(staged)
            summary = StoreSummary(
                state.head_manifest.version, is_damaged, stored_state is None, corrupt_keys
            )
            peers = await check_override(node, None, summary)
            await load_revocations(node).add_entries(read_unsent_revocations(node))
            replaced_path = commit_replacement(node, [path.name for path in list_store_paths(node)])
    has_blob = BlobStore(node.blob_directory).has_blob
    incomplete_versions = [
        manifest.version
        for manifest in (item.manifest for item in items)
        if not all(map(has_blob, list_stored_blobs(manifest, is_whole=is_snapshot(manifest))))
    ]
    return RestoreReport(
        items[-1],
        replaced_path,
        peers.unreachable_names,
        incomplete_versions,
        is_state_rebuilt=stored_state is None,
    )


def _truncate_staged_log(node: NodeDirectory, staged: NodeDirectory) -> bool:
    """Return whether the copied log had an invalid record, at which etcd would exit."""
    etcd_path = GuardedDisk(node).etcd_directory.relative_to(node.path)
    return truncate_at_invalid_record(staged.path / etcd_path)


async def _read_intact_state(store: Store) -> ClusterState | None:
    """Return None if the record is missing or corrupt."""
    try:
        record = await read_state(store)
    except ChecksumError:
        return None
    return record.state if record else None


async def _rebuild_state(node: NodeDirectory, store: Store, genesis: Genesis) -> ClusterState:
    """Derive a replica's state from its other records and its files.

    The caller must add the node's revocations and call `advance_counters`, after which the leader
    reads the known sums from the history.
    """
    versions = await _list_records(store, get_version_key(0), get_version_key(_MAX_KEY_NUMBER))
    roster_range = get_roster_key(b""), get_roster_key(b"") + "g"
    try:
        rosters = await _list_records(store, *roster_range)
    except CorruptRecordError:
        rosters = await rebuild_roster_records(store, BlobStore(node.blob_directory), *roster_range)
    if not versions or not rosters:
        raise ConfigurationError(
            f"{node.data_directory} holds no cluster state; choose another replica, or "
            "run `secagg restore`"
        )
    blobs, authority_key = BlobStore(node.blob_directory), node.config.authority_key

    def rank_roster(record: Record) -> tuple[int, int]:
        """A restore writes several rosters in one revision."""
        data = read_intact_blob(blobs, wire.decode(record.value, wire.BlobRef))
        return record.revision, verify_roster(authority_key, data).serial if data else -1

    roster = wire.decode(max(rosters, key=rank_roster).value, wire.BlobRef)
    items = [EncodedManifest(item.value) for item in versions]
    evidence_blobs = (item.manifest.evidence for item in reversed(items))
    evidence = next(filter(None, (read_intact_blob(blobs, b) for b in evidence_blobs if b)), None)
    policy = wire.decode(evidence, Evidence).signed_policy if evidence else genesis.signed_policy
    baseline = _RestoredSettings(genesis.settings, 0)
    with contextlib.suppress(ChecksumError):
        if record := await store.get(_RESTORED_SETTINGS_KEY):
            baseline = wire.decode(record.value, _RestoredSettings)
    values, sequence_number = asdict(baseline.settings), baseline.sequence_number
    start_key = get_audit_key(sequence_number)
    for item in await _list_readable_records(store, start_key, get_audit_key(2**62)):
        command = wire.decode(item.value, AuditRecord)
        sequence_number = command.sequence_number + 1
        if command.command == ChangeSettings.__name__:
            values |= command.values
    attempts = await _list_readable_records(
        store, get_attempt_key(0), get_attempt_key(_MAX_KEY_NUMBER)
    )
    attempt_numbers = [wire.decode(item.value, AttemptRecord).attempt for item in attempts[-1:]]
    renewals = select_latest_renewals(authority_key, None, blobs)
    settings = msgspec.convert(values, Settings)
    state = _create_state(items, len(items) - 1, lambda _: None, (policy, roster), settings)
    return replace(
        state,
        sequence_number=sequence_number,
        attempt_count=max([state.attempt_count, *attempt_numbers, *blobs.list_attempts()]),
        renewals=wire.create_blob_ref(0, renewals) if renewals else None,
    )


async def _rewrite_state(
    node: NodeDirectory, store: Store, state: ClusterState, version: int | None, created_at: float
) -> list[EncodedManifest]:
    """Return the manifests that remain."""
    blobs = BlobStore(node.blob_directory)
    head_version = state.head_manifest.version
    version = select_version(version, head_version, node.data_directory)
    items = await _repair_manifests(node, store, state)
    if version >= len(items):
        raise ConfigurationError(
            f"the store in {node.data_directory} lacks an intact record of version {len(items)}, "
            "and nothing was changed; use a replica or a backup that has it"
            + (f", or pass --version {len(items) - 1} to discard the later ones" if items else "")
        )
    deleted_keys = [get_version_key(number) for number in range(version + 1, head_version + 1)]
    if version < head_version:
        attempts = await _list_readable_records(
            store, get_attempt_key(0), get_attempt_key(state.attempt_count + 1)
        )
        deleted_keys += [
            item.key
            for item in attempts
            if wire.decode(item.value, AttemptRecord).base_version >= version
        ]
        membership = (state.signed_policy, state.roster)
        earlier_state = _create_state(
            items, version, lambda blob: read_intact_blob(blobs, blob), membership, state.settings
        )
        state = replace(
            earlier_state,
            signed_revocations=state.signed_revocations,
            renewals=state.renewals,
            attempt_count=state.attempt_count,
            epoch=state.epoch,
            sequence_number=state.sequence_number,
        )
    state = advance_counters(_add_node_revocations(state, node), created_at, time.time())
    _prepare_head(node, [item.manifest for item in items[: version + 1]], state)
    records = {get_version_key(version): state.head, STATE_KEY: wire.encode(state)}
    await _write_records(store, records, deleted_keys)
    return items[: version + 1]


async def _repair_manifests(
    node: NodeDirectory, store: Store, state: ClusterState
) -> list[EncodedManifest]:
    """Return the chain before the first lost record. The state has a copy of the head's.

    etcd keeps no second copy of a record, and in SQLite a bit that flipped before the upgrade is in
    both. The digest in the successor identifies one flipped bit.
    """
    keys = [get_version_key(number) for number in range(state.head_manifest.version + 1)]
    records = await _list_readable_records(store, keys[0], keys[-1])
    values = {record.key: record.value for record in records} | {keys[-1]: state.head}
    for successor_key, key in itertools.pairwise(reversed(keys)):
        digest = EncodedManifest(values[successor_key]).manifest.previous_digest or b""
        if wire.compute_digest(values.get(key, b"")) != digest:
            if (corrected_value := await _correct_record(node, store, key, digest)) is None:
                break
            values[key] = corrected_value
            await store.commit({}, {key: corrected_value})
    items = [EncodedManifest(values[key]) for key in itertools.takewhile(values.get, keys)]
    for number, (previous, item) in enumerate(itertools.pairwise(items)):
        verify_link(number, previous.digest, item.manifest)
    return items


async def _correct_record(
    node: NodeDirectory, store: Store, key: str, digest: bytes
) -> bytes | None:
    try:
        value = record.value if (record := await store.get(key)) else b""
    except CorruptRecordError as error:
        logged_value = find_logged_value(GuardedDisk(node).etcd_directory, key, digest)
        value = logged_value or error.unverified_value
    except ChecksumError as error:
        value = error.unverified_value
    return value if wire.compute_digest(value) == digest else correct_bit(bytearray(value), digest)


def _add_node_revocations(state: ClusterState, node: NodeDirectory) -> ClusterState:
    """Other nodes and a restored authority may lack what this directory has stored."""
    entries = dict.fromkeys(
        (*state.signed_revocations, *load_revocations(node).entries, *read_unsent_revocations(node))
    )
    return replace(state, signed_revocations=tuple(entries))


def _prepare_head(node: NodeDirectory, manifests: list[Manifest], state: ClusterState) -> None:
    """Refuse a head that training cannot continue from, and store its model whole."""
    blobs, head = BlobStore(node.blob_directory), manifests[-1]
    remedy = f"copy them with `secagg coordinator copy-files BACKUP {node.path}`"
    if read_intact_blob(blobs, state.roster) is None:
        raise ConfigurationError(f"this disk lacks the roster's files; {remedy}")
    if state.signed_base and read_intact_blob(blobs, state.signed_base.model) is None:
        raise ConfigurationError(f"this disk lacks the files of the next round's base; {remedy}")
    model = read_model(blobs, manifests)
    if model is None or (head.evidence and read_intact_blob(blobs, head.evidence) is None):
        raise ConfigurationError(
            f"this disk lacks files of version {head.version}, and nothing was changed; {remedy}, "
            "or pass an earlier --version"
        )
    if read_intact_blob(blobs, head.model) is None:
        blobs.write_known_blob(head.model, model)


async def _list_records(store: Store, start: str, end: str) -> list[Record]:
    records: list[Record] = []
    while page := await store.list_range(start, end, limit=_PAGE_SIZE):
        records += page
        start = page[-1].key + "\0"
    return records


async def _list_readable_records(store: Store, start: str, end: str) -> list[Record]:
    """Omit the records that fail their checksum."""
    return (await list_intact_records(store, start, end, limit=_MAX_KEY_NUMBER))[0]


async def _write_records(store: Store, puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
    batch: dict[str, bytes] = {}
    batch_bytes = 0
    for key, value in puts.items():
        size = len(key.encode()) + len(value)
        if len(batch) == MAX_OPERATION_COUNT or batch_bytes + size > MAX_TRANSACTION_BYTES:
            await store.commit({}, batch)
            batch, batch_bytes = {}, 0
        batch[key] = value
        batch_bytes += size
    await store.commit({}, batch)
    for start in range(0, len(deletes), MAX_OPERATION_COUNT):
        await store.commit({}, {}, deletes[start : start + MAX_OPERATION_COUNT])


async def restore_backup(
    path: Path,
    node: NodeDirectory,
    report_progress: ProgressCallback = ignore_progress,
    version: int | None = None,
    confirm_loss: Callable[[str], None] = lambda _: None,
) -> RestoreReport:
    """Replace this stopped replica's data with a backup, up to `version` or its newest.

    `confirm_loss` receives a description of this disk's later versions, and may raise to keep them.
    """
    genesis, created_at = _check_replica(node)

    def read_node_blob(blob: wire.BlobRef) -> bytes | None:
        if blob.digest == wire.compute_digest(genesis.signed_roster):
            return genesis.signed_roster
        return read_intact_blob(BlobStore(node.blob_directory), blob)

    backup = Backup(path, read_node_blob)
    index, config = backup.read_index(), node.config
    version = select_version(version, index.head_version, path)
    if (index.federation_id, index.authority_key) != (config.federation_id, config.authority_key):
        raise ConfigurationError(f"{path} is a backup of another federation than {node.path}")
    if path.resolve().is_relative_to(node.data_directory.resolve()):
        raise ConfigurationError(f"{path} is inside {node.data_directory}; move it out first")
    with lock_node_directory(node):
        finish_replacement(node)
        replaced_names = [entry.name for entry in (*list_store_paths(node), node.blob_directory)]
        require_movable_entries(node, replaced_names)
        verified = verify_backup(backup, index, version, report_progress)
        items, blobs = verified.items, verified.blobs
        if items[0].data != genesis.manifest:
            raise ConfigurationError(f"version 0 of {path} differs from {node.genesis_path}")
        rosters = [wire.create_blob_ref(0, genesis.signed_roster)]
        rosters += (blob for blob in index.rosters if blob in blobs)
        membership = (index.signed_policy or genesis.signed_policy, rosters[-1])
        settings = index.settings or genesis.settings
        state = _create_state(
            items, version, backup.read_blob, membership, settings, verified.signed_base
        )
        signed_renewals = select_latest_renewals(
            config.authority_key, index.signed_renewals, BlobStore(node.blob_directory)
        )
        renewals = wire.create_blob_ref(0, signed_renewals) if signed_renewals else None
        state = _add_node_revocations(
            replace(state, signed_revocations=index.signed_revocations, renewals=renewals), node
        )
        # The node's own files may be of later attempts than the backup's.
        attempt_count = max([state.attempt_count, *BlobStore(node.blob_directory).list_attempts()])
        state = advance_counters(
            replace(state, attempt_count=attempt_count), created_at, time.time()
        )
        items, head = items[: version + 1], items[version].manifest
        records = {get_version_key(item.manifest.version): item.data for item in items}
        records |= {get_roster_key(blob.digest): wire.encode(blob) for blob in rosters}
        records |= _create_aggregator_records(index, signed_renewals)
        peers = await check_override(node, index.head_version)
        audit_records, later_version_count = await _read_own_store(node, index.head_version)
        if later_version_count:
            finding = (
                f"{config.name} has {later_version_count} version(s) after the backup's version "
                f"{index.head_version}, which `secagg coordinator recover` keeps"
            )
            if len(peers.unreachable_names) < len(config.replicas) - 1:
                raise ConfigurationError(
                    f"nothing was changed, because {finding}. If that fails, or to discard them, "
                    "repeat this command while every replica is stopped"
                )
            confirm_loss(finding)
        for item in (*audit_records, *index.audit_records):
            records[get_audit_key(item.sequence_number)] = wire.encode(item)
            state = replace(
                state, sequence_number=max(state.sequence_number, item.sequence_number + 1)
            )
        baseline = _RestoredSettings(state.settings, state.sequence_number)
        records[_RESTORED_SETTINGS_KEY] = wire.encode(baseline)
        with stage_replacement(node) as staged:
            _require_free_bytes(staged.path, sum(blob.size for blob in (*blobs, head.model)))
            async with open_staged_store(node, staged, peers.generation) as store:
                await _write_records(store, records | {STATE_KEY: wire.encode(state)}, ())
            staged_blobs = BlobStore(staged.blob_directory)
            staged_blobs.write_blob(0, genesis.signed_roster)
            if signed_renewals:
                staged_blobs.write_blob(0, signed_renewals)
            staged_blobs.write_known_blob(head.model, verified.model)
            for count, blob in enumerate(blobs, 1):
                if (data := backup.read_blob(blob)) is None:
                    raise ConfigurationError(
                        f"blob {blob.digest.hex()} of {path} became unreadable after it was "
                        "verified, and nothing was changed; repeat the command"
                    )
                staged_blobs.write_known_blob(blob, data)
                report_progress(count, len(blobs))
            entries = (*index.signed_revocations, *read_unsent_revocations(node))
            await load_revocations(node).add_entries(entries)  # For etcd's start.
            replaced_path = commit_replacement(node, replaced_names)
    return RestoreReport(
        items[-1], replaced_path, peers.unreachable_names, backup_damage=verified.damage
    )


def _create_aggregator_records(
    index: BackupIndex, signed_renewals: bytes | None
) -> dict[str, bytes]:
    """Each has the aggregator's latest certificate, so that a revoked one is not expected."""
    renewals = verify_renewals(index.authority_key, signed_renewals) if signed_renewals else {}
    certificates = list_node_and_operator_certificates(index.authority_key, renewals)
    records: dict[str, bytes] = {}
    for name in index.aggregator_names:
        records |= create_aggregator_record(name, b"")
    for certificate in sorted(certificates, key=get_issue_time_ns):
        role, name = parse_subject(certificate.subject)
        if role == "node" and name in index.aggregator_names:
            records |= create_aggregator_record(name, certificate.public_bytes(Encoding.DER))
    return records


async def _read_own_store(node: NodeDirectory, version: int) -> tuple[list[AuditRecord], int]:
    """Return the command log and the count of versions after `version`, as far as readable."""
    records: list[AuditRecord] = []
    later_version_count = 0
    if list_store_paths(node):
        with stage_replacement(node) as staged, contextlib.suppress(SecaggError, OSError):
            copy_store(node, staged, is_recovery=not runs_etcd_member(node.config))
            _truncate_staged_log(node, staged)
            async with open_staged_store(node, staged) as store:
                with contextlib.suppress(ChecksumError):
                    start, end = get_version_key(version + 1), get_version_key(_MAX_KEY_NUMBER)
                    versions, corrupt_keys = await list_intact_records(
                        store, start, end, limit=_MAX_KEY_NUMBER
                    )
                    later_version_count = len(versions) + len(corrupt_keys)
                start, end = get_audit_key(0), get_audit_key(2**62)
                while page := (await list_intact_records(store, start, end, limit=_PAGE_SIZE))[0]:
                    records += (wire.decode(item.value, AuditRecord) for item in page)
                    start = page[-1].key + "\0"
    return records, later_version_count


def _require_free_bytes(path: Path, required_bytes: int) -> None:
    if (free_bytes := shutil.disk_usage(path).free) < required_bytes:
        raise ConfigurationError(
            f"{path.parent} has {free_bytes} free bytes, expected at least {required_bytes}"
        )
