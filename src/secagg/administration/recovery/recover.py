"""Continues a cluster from the entries that survive the loss of a majority of its disks.

The command runs on one stopped replica. It copies the chain there, and commits by writing one
recovery entry, whose new recovery ID outranks every other entry. The next rebuild starts from it.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.backups.archived_files import (
    collect_released_blobs,
    list_archived_manifests,
    uses_archive,
)
from secagg.administration.backups.blob_copy import copy_missing_blobs
from secagg.administration.backups.version_selection import (
    RequestedVersions,
    select_versions,
)
from secagg.administration.provisioning.launcher import validate_node
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery.choice import (
    Choice,
    SourceHistory,
    choose_history,
    read_source_history,
)
from secagg.administration.recovery.continuation import (
    Continuation,
    open_job_blobs,
    prepare_continuation,
)
from secagg.administration.recovery.discarded_versions import DiscardVersions
from secagg.administration.recovery.sources import (
    Survey,
    open_entry_pool,
    open_offered_ledger,
    summarize_source,
    survey_replicas,
)
from secagg.administration.recovery.state import create_recovered_state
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
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, SecaggError
from secagg.identity.revocations import load_revocations
from secagg.protocol import wire
from secagg.protocol.archive import GroupRanges, is_version_archived, list_archived_versions
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy
from secagg.protocol.rounds.state import (
    get_version_key,
)
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.archive.groups import select_movable_groups
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory
from secagg.storage.history import is_snapshot, list_stored_blobs, read_intact_blob
from secagg.storage.ledger.chain import trace_chain
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from secagg.storage.ledger.entry import Entry, EntryId, create_import_entries
from secagg.storage.ledger.index import MissingEntryError


@dataclass(frozen=True)
class RestoreReport:
    heads: Mapping[str, EncodedManifest]
    """The version from which each job continues."""
    replaced_path: Path | None
    """Where the entries of a discarded branch will be, if this disk has any."""
    unreachable_names: Sequence[str]
    incomplete_versions: Mapping[str, Sequence[int]]
    """By job, the versions of which the replica lacks a file."""
    backup_damage: Sequence[str] = ()
    archived_versions: Mapping[str, Sequence[int]] = field(default_factory=dict)
    """By job, the versions that need the buckets."""

    @property
    def head(self) -> EncodedManifest:
        return self.heads[DEFAULT_JOB]


@dataclass(frozen=True)
class Findings:
    """What the operator must confirm before `recover` changes the ledger."""

    versions: Mapping[str, int]
    """By job, the version from which training will continue."""
    discards: Sequence[DiscardVersions]
    losses: Sequence[str]
    unreachable_names: Sequence[str]


def check_replica(node: NodeDirectory) -> None:
    if not node.config.is_replica:
        raise ConfigurationError(f"{node.path} is an aggregator, expected a replica")
    validate_node(node)
    require_service_user(node)


async def recover_from_disk(
    node: NodeDirectory,
    version: RequestedVersions = None,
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
        create_directory(node.data_directory)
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
            archived = _list_archived_manifests(node, source, version) if source_paths else {}
            for path in source_paths:
                with contextlib.suppress(ConfigurationError):  # It may hold only entries.
                    copy_missing_blobs(path, node, archived_manifests=archived)
            continuation = await prepare_continuation(node, choice, version, survey)
            discards = [
                DiscardVersions(kept_version, source.versions.get(job), accepts_disclosure, job)
                for job, kept_version in continuation.versions.items()
                if kept_version != source.versions.get(job)
            ]
            roster = read_intact_blob(BlobStore(node.blob_directory), source.federation.roster)
            for discard in discards:
                if kept := continuation.jobs.get(discard.job):
                    discard.require_acceptance(node.config, kept.state.signed_policy, roster or b"")
            confirm(Findings(continuation.versions, discards, losses, survey.unreachable_names))
            return await _commit_recovery(
                node, source, continuation, survey, other_summaries, discards
            )


async def install_chain(
    node: NodeDirectory,
    entries: Sequence[Entry],
    survey: Survey,
    version: RequestedVersions = None,
    discards: Sequence[DiscardVersions] = (),
) -> RestoreReport:
    """Continue from the last of `entries`, which hold its chain, even if a disk has later ones.

    The caller must lock the stopped replica, must have copied the blobs, and must have checked
    the acceptance of `discards`.
    """
    entries_by_id = {entry.id: entry for entry in entries}
    chain = trace_chain(
        entries[-1].header, {key: item.header for key, item in entries_by_id.items()}
    )
    source = read_source_history(node, entries[-1], chain, entries_by_id.get)
    continuation = await prepare_continuation(node, Choice(source, [], ()), version, survey)
    summaries = [LedgerSummary(headers=(source.head.header,)), *survey.peer_summaries.values()]
    return await _commit_recovery(node, source, continuation, survey, summaries, discards)


def _list_archived_manifests(
    node: NodeDirectory, source: SourceHistory, requested: RequestedVersions
) -> dict[str, list[Manifest]]:
    """Return the versions that stay in the buckets after the recovery, by job."""
    head_versions = dict.fromkeys(source.federation.job_names, 0) | source.versions
    versions = select_versions(requested, head_versions, node.data_directory)
    return {
        job: list_archived_manifests(
            source.records, job, select_movable_groups(state.archived_groups, versions[job])
        )
        for job, state in source.states.items()
        if uses_archive(node, state.adopt_federation(source.federation))
    }


def _check_federation(
    node: NodeDirectory, path: Path, ledger: LedgerDirectory, summary: LedgerSummary
) -> None:
    """Only this federation's authority signs its policies."""
    for entry in filter(None, (ledger.read_entry(header.id) for header in summary.headers)):
        try:
            state = upgrade_state(entry.state).state
            verify_policy(node.config.authority_key, state.signed_policy, state.job)
        except SecaggError:
            raise ConfigurationError(
                f"{path} belongs to another federation than {node.path}"
            ) from None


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


def _create_content(
    node: NodeDirectory,
    continuation: Continuation,
    discards: Sequence[DiscardVersions],
    recovery_count: int,
) -> Entry:
    """Return the recovery entry without its position. It holds the states of all jobs."""
    nonce, now = secrets.token_bytes(RANDOM_ID_BYTES), time.time()
    sequence_number = max(item.state.sequence_number for item in continuation.jobs.values())
    states = {
        job: create_recovered_state(
            replace(item.state, sequence_number=sequence_number), nonce, recovery_count, now
        )
        for job, item in continuation.jobs.items()
    }
    state = states.pop(DEFAULT_JOB)
    records = {get_version_key(state.head_manifest.version): state.head}
    for index, discard in enumerate(discards):  # Each audit record needs its own sequence number.
        state = replace(state, sequence_number=state.sequence_number + bool(index))
        records |= discard.create_records(node.config, state)
    return Entry(
        generation=0,
        offset=0,
        state=wire.encode(state),
        recovered_states={job: wire.encode(item) for job, item in states.items()},
        records=records,
        deleted_keys=tuple(continuation.deleted_keys),
    )


def _list_incomplete_versions(
    blobs: BlobStore, items: Sequence[EncodedManifest], archived_groups: GroupRanges
) -> list[int]:
    manifests = [item.manifest for item in items]
    released = collect_released_blobs(
        item for item in manifests if is_version_archived(archived_groups, item.version)
    )
    return [
        manifest.version
        for manifest in manifests
        if not all(
            blob in released or blobs.has_blob(blob)
            for blob in list_stored_blobs(manifest, is_whole=is_snapshot(manifest))
        )
    ]


async def _commit_recovery(
    node: NodeDirectory,
    source: SourceHistory,
    continuation: Continuation,
    survey: Survey,
    other_summaries: Collection[LedgerSummary],
    discards: Sequence[DiscardVersions],
) -> RestoreReport:
    ledger = open_node_ledger(node)
    plan = plan_recovery(survey.own_summary, other_summaries)
    content = _create_content(node, continuation, discards, len(plan.known_ids) + 1)
    revocations = continuation.jobs[DEFAULT_JOB].state.signed_revocations
    await load_revocations(node).add_entries(revocations)  # For etcd's start.
    new_chain: list[Entry] = []
    if has_released_store(node):  # It must stay in place until the whole ledger replaces it.
        new_chain = list(create_import_entries(sorted(source.records.items())))
    tip_id = new_chain[-1].id if new_chain else await asyncio.to_thread(_write_chain, node, source)
    commit_recovery_entry(node, plan, replace(content, previous=tip_id), new_chain)
    delete_copy_record(node)
    has_other_branch = source.find_missing_head(survey.states.get(node.config.name, {}))
    return RestoreReport(
        {job: item.items[-1] for job, item in continuation.jobs.items()},
        ledger.forks.path if has_other_branch else None,
        survey.unreachable_names,
        {
            job: versions
            for job, item in continuation.jobs.items()
            if (
                versions := _list_incomplete_versions(
                    open_job_blobs(node, job), item.items, item.state.archived_groups
                )
            )
        },
        archived_versions={
            job: list_archived_versions(item.state.archived_groups)
            for job, item in continuation.jobs.items()
            if item.state.archived_groups
        },
    )
