"""Continues a cluster from the entries that survive the loss of a majority of its disks.

The command runs on one stopped replica. It copies the chain there, and commits by writing one
recovery entry, whose new recovery ID outranks every other entry. The next rebuild starts from it.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.backups.blob_copy import copy_missing_blobs
from secagg.administration.provisioning.launcher import validate_node
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery.choice import (
    Choice,
    SourceHistory,
    choose_history,
    read_source_history,
)
from secagg.administration.recovery.discarded_versions import DiscardVersions
from secagg.administration.recovery.sources import (
    Survey,
    open_entry_pool,
    open_offered_ledger,
    summarize_source,
    survey_replicas,
)
from secagg.administration.recovery.state import create_recovered_state, discard_later_versions
from secagg.cluster.copied_entries import delete_copy_record, record_copied_entries
from secagg.cluster.data_replacement import (
    finish_replacement,
    lock_node_directory,
    require_service_user,
)
from secagg.cluster.migration.files import has_released_store
from secagg.cluster.migration.single_replica import migrate_stopped_replica
from secagg.cluster.rebuild_rules import RANDOM_ID_BYTES, LedgerSummary, plan_recovery
from secagg.cluster.recovery_entry import commit_recovery_entry
from secagg.configuration import NodeAddress, NodeDirectory
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.identity.revocations import load_revocations, read_unsent_revocations
from secagg.identity.tls import create_peer_client_context
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy
from secagg.protocol.messages import Endpoint
from secagg.protocol.rounds.state import (
    ClusterState,
    get_version_key,
)
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.blobs import BlobStore
from secagg.storage.history import is_snapshot, list_stored_blobs, read_intact_blob, read_model
from secagg.storage.ledger.chain import trace_chain
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from secagg.storage.ledger.entry import Entry, EntryId, create_import_entries
from secagg.storage.ledger.index import MissingEntryError
from secagg.transport.client import HttpClient

_BLOB_TIMEOUT_SECONDS = 600.0
_WORKER_START_SECONDS = 30.0
"""A replica that has just been started answers as a supervisor before it serves blobs."""
_RETRY_SECONDS = 0.25


@dataclass(frozen=True)
class RestoreReport:
    head: EncodedManifest
    replaced_path: Path | None
    """Where the entries of a discarded branch will be, if this disk has any."""
    unreachable_names: Sequence[str]
    incomplete_versions: Sequence[int] = ()
    """The versions of which the replica lacks a file."""
    backup_damage: Sequence[str] = ()


@dataclass(frozen=True)
class Findings:
    """What the operator must confirm before `recover` changes the ledger."""

    version: int
    """The version from which training will continue."""
    newest_version: int
    losses: Sequence[str]
    unreachable_names: Sequence[str]


@dataclass(frozen=True)
class _Continuation:
    state: ClusterState
    items: Sequence[EncodedManifest]
    """The manifests that remain."""
    deleted_keys: Sequence[str]


def select_version(version: int | None, head_version: int, source: Path) -> int:
    if version is not None and not 0 <= version <= head_version:
        raise ConfigurationError(f"{source} has no version={version}: expected 0 to {head_version}")
    return head_version if version is None else version


def check_replica(node: NodeDirectory) -> None:
    if not node.config.is_replica:
        raise ConfigurationError(f"{node.path} is an aggregator, expected a replica")
    validate_node(node)
    require_service_user(node)


async def recover_from_disk(
    node: NodeDirectory,
    version: int | None = None,
    source_paths: Sequence[Path] = (),
    confirm: Callable[[Findings], None] = lambda findings: None,
    *,
    accepts_disclosure: bool = False,
) -> RestoreReport:
    """Continue from the newest entry of this stopped replica, its running peers and `source_paths`.

    `confirm` may raise, and the ledger is then unchanged.
    """
    check_replica(node)
    offered = [open_offered_ledger(path) for path in source_paths]
    with lock_node_directory(node):
        finish_replacement(node)
        migrate_stopped_replica(node)
        node.data_directory.mkdir(mode=0o700, exist_ok=True)
        survey = await survey_replicas(node)
        summaries = {}
        for path, ledger in zip(source_paths, offered, strict=True):
            summaries[str(path)] = summarize_source(path, ledger)
            _check_federation(node, path, ledger, summaries[str(path)])
        file_ids = [key for item in (open_node_ledger(node), *offered) for key in item.list_ids()]
        async with open_entry_pool(node, offered, survey) as pool:
            choice = await choose_history(node, pool, survey, summaries, file_ids)
            source, losses = choice.history, choice.losses
            other_summaries = [*survey.peer_summaries.values(), *summaries.values()]
            for path in source_paths:
                with contextlib.suppress(ConfigurationError):  # It may hold only entries.
                    copy_missing_blobs(path, node)
            continuation = await _prepare_continuation(node, choice, version, survey)
            final_version = continuation.state.head_manifest.version
            newest_version = source.version
            discard = None
            if final_version < newest_version:
                discard = DiscardVersions(final_version, newest_version, accepts_disclosure)
                state = continuation.state
                roster = read_intact_blob(BlobStore(node.blob_directory), state.roster) or b""
                discard.require_acceptance(node.config, state.signed_policy, roster)
            confirm(Findings(final_version, newest_version, losses, survey.unreachable_names))
            return await _commit_recovery(
                node, source, continuation, survey, other_summaries, discard
            )


async def install_chain(
    node: NodeDirectory,
    entries: Sequence[Entry],
    survey: Survey,
    version: int | None = None,
    discard: DiscardVersions | None = None,
) -> RestoreReport:
    """Continue from the last of `entries`, which hold its chain, even if a disk has later ones.

    The caller must lock the stopped replica, must have copied the blobs, and must have checked
    the acceptance of `discard`.
    """
    entries_by_id = {entry.id: entry for entry in entries}
    chain = trace_chain(
        entries[-1].header, {key: item.header for key, item in entries_by_id.items()}
    )
    source = read_source_history(node, entries[-1], chain, entries_by_id.get)
    continuation = await _prepare_continuation(node, Choice(source, [], ()), version, survey)
    summaries = [LedgerSummary(headers=(source.head.header,)), *survey.peer_summaries.values()]
    return await _commit_recovery(node, source, continuation, survey, summaries, discard)


def _check_federation(
    node: NodeDirectory, path: Path, ledger: LedgerDirectory, summary: LedgerSummary
) -> None:
    """Only this federation's authority signs its policies."""
    for entry in filter(None, (ledger.read_entry(header.id) for header in summary.headers)):
        try:
            verify_policy(node.config.authority_key, upgrade_state(entry.state).state.signed_policy)
        except SecaggError:
            raise ConfigurationError(
                f"{path} belongs to another federation than {node.path}"
            ) from None


def _list_linked_manifests(
    records: Mapping[str, bytes], last_version: int
) -> list[EncodedManifest]:
    """Return the manifests before the first one that is absent or follows another predecessor."""
    items: list[EncodedManifest] = []
    while len(items) <= last_version and (data := records.get(get_version_key(len(items)))):
        item = EncodedManifest(data)
        if items and item.manifest.previous_digest != items[-1].digest:
            return items[:-1]  # The earlier one is of a discarded branch that bridged a gap.
        items.append(item)
    return items


async def _prepare_continuation(
    node: NodeDirectory, choice: Choice, version: int | None, survey: Survey
) -> _Continuation:
    """Refuse unless training can continue from `version`. This writes only blobs."""
    blobs = BlobStore(node.blob_directory)
    source = choice.history
    state = source.state
    head_version = state.head_manifest.version
    version = select_version(version, head_version, node.data_directory)
    items = _list_linked_manifests(source.records, head_version)
    if version >= len(items):
        raise ConfigurationError(
            f"no source has an intact record of version {len(items)}, and nothing was changed; "
            "offer another disk or a backup with --from"
            + (f", or pass --version {len(items) - 1} to discard the later ones" if items else "")
            + "".join(f"\n  {loss}" for loss in choice.losses)
        )
    deleted_keys: list[str] = []
    if version < head_version:
        await _fetch_blobs(node, survey, [item.manifest.evidence for item in items[version:][:2]])
        state, deleted_keys = discard_later_versions(
            state, source.records, items, version, lambda blob: read_intact_blob(blobs, blob)
        )
    # Other nodes and a restored authority may lack what this directory has stored.
    revocations = (*load_revocations(node).entries, *read_unsent_revocations(node))
    revocations += choice.signed_revocations
    state = replace(
        state,
        signed_revocations=tuple(dict.fromkeys((*state.signed_revocations, *revocations))),
    )
    head = items[version].manifest
    base = state.signed_base.model if state.signed_base else None
    frozen_blobs = {head.frozen, head.apply_base(state.signed_base).frozen}
    await _fetch_blobs(node, survey, [state.roster, base, head.model, head.evidence, *frozen_blobs])
    _prepare_head(node, [item.manifest for item in items[: version + 1]], state)
    return _Continuation(state, items[: version + 1], deleted_keys)


async def _fetch_blobs(
    node: NodeDirectory, survey: Survey, references: Iterable[wire.BlobRef | None]
) -> None:
    """Copy from the running replicas what this disk lacks, as far as they have it."""
    blobs = BlobStore(node.blob_directory)
    peers = [item for item in node.config.replicas if item.name in survey.peer_summaries]
    deadline = time.monotonic() + _WORKER_START_SECONDS

    async def fetch_blob(client: HttpClient, blob: wire.BlobRef, peer: NodeAddress) -> None:
        data = await client.request(
            Endpoint(peer.name, peer.host, peer.ports.peer),
            "GET",
            f"/v1/blobs/{blob.attempt}/{blob.digest.hex()}",
            timeout_seconds=_BLOB_TIMEOUT_SECONDS,
            max_response_bytes=blob.size,
        )
        wire.verify_digest(data, blob.digest, f"the blob from {peer.name}")
        blobs.write_known_blob(blob, data)

    async with HttpClient(create_peer_client_context(node)) as client:
        for blob, peer in itertools.product(filter(None, references), peers):
            while read_intact_blob(blobs, blob) is None:
                try:
                    await fetch_blob(client, blob, peer)
                except SecaggError as error:
                    if not isinstance(error, UnavailableError) or time.monotonic() > deadline:
                        break
                    await asyncio.sleep(_RETRY_SECONDS)
                else:
                    break


def _prepare_head(node: NodeDirectory, manifests: list[Manifest], state: ClusterState) -> None:
    """Refuse a head that training cannot continue from, and store its model whole."""
    blobs, head = BlobStore(node.blob_directory), manifests[-1]
    remedy = f"copy them with `secagg coordinator copy-files BACKUP {node.path}`"
    if read_intact_blob(blobs, state.roster) is None:
        raise ConfigurationError(f"this disk lacks the roster's files; {remedy}")
    if state.signed_base and read_intact_blob(blobs, state.signed_base.model) is None:
        raise ConfigurationError(f"this disk lacks the files of the next round's base; {remedy}")
    frozen = head.apply_base(state.signed_base).frozen
    if frozen and read_intact_blob(blobs, frozen) is None:
        raise ConfigurationError(f"this disk lacks the files of the model's frozen part; {remedy}")
    model = read_model(blobs, manifests)
    if model is None or (head.evidence and read_intact_blob(blobs, head.evidence) is None):
        raise ConfigurationError(
            f"this disk lacks files of version {head.version}, and nothing was changed; {remedy}, "
            "or pass an earlier --version"
        )
    if read_intact_blob(blobs, head.model) is None:
        blobs.write_known_blob(head.model, model)


def _write_chain(node: NodeDirectory, source: SourceHistory) -> EntryId | None:
    """Store a whole chain with the source's records, oldest entry first, and return its tip."""
    ledger = open_node_ledger(node)
    tip_id = None
    if source.chain.gaps:
        for entry in create_import_entries(sorted(source.records.items())):
            ledger.write_entries([entry])
            tip_id = entry.id
        return tip_id
    absent_ids = [item.id for item in source.chain.headers if ledger.scrub_entry(item.id) is None]
    record_copied_entries(node, absent_ids)
    for entry_id in absent_ids:
        if (copy := source.read_entry(entry_id)) is None:
            raise MissingEntryError(entry_id)
        ledger.write_entries([copy])
    return source.head.header.chain_tip


async def _commit_recovery(
    node: NodeDirectory,
    source: SourceHistory,
    continuation: _Continuation,
    survey: Survey,
    other_summaries: Collection[LedgerSummary],
    discard: DiscardVersions | None,
) -> RestoreReport:
    ledger = open_node_ledger(node)
    plan = plan_recovery(survey.own_summary, other_summaries)
    state = create_recovered_state(
        continuation.state,
        secrets.token_bytes(RANDOM_ID_BYTES),
        len(plan.known_ids) + 1,
        time.time(),
    )
    await load_revocations(node).add_entries(state.signed_revocations)  # For etcd's start.
    audit_records = discard.create_records(node.config, state) if discard else {}
    new_chain: list[Entry] = []
    if has_released_store(node):  # It must stay in place until the whole ledger replaces it.
        new_chain = list(create_import_entries(sorted(source.records.items())))
    tip_id = new_chain[-1].id if new_chain else await asyncio.to_thread(_write_chain, node, source)
    content = Entry(
        job_id=source.head.job_id,
        generation=0,
        offset=0,
        previous=tip_id,
        state=wire.encode(state),
        records={get_version_key(state.head_manifest.version): state.head} | audit_records,
        deleted_keys=tuple(continuation.deleted_keys),
    )
    commit_recovery_entry(node, plan, content, new_chain)
    delete_copy_record(node)
    has_blob = BlobStore(node.blob_directory).has_blob
    incomplete_versions = [
        manifest.version
        for manifest in (item.manifest for item in continuation.items)
        if not all(map(has_blob, list_stored_blobs(manifest, is_whole=is_snapshot(manifest))))
    ]
    own_state = survey.states.get(node.config.name)
    has_other_branch = own_state is not None and not source.has_versions_of(own_state)
    return RestoreReport(
        continuation.items[-1],
        ledger.forks.path if has_other_branch else None,
        survey.unreachable_names,
        incomplete_versions,
    )
