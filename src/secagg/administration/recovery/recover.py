"""Continues a cluster from the entries that survive the loss of a majority of its disks.

The command runs on one stopped replica. It copies the chain there, and commits by writing one
recovery entry, whose new recovery ID outranks every other entry. The next rebuild starts from it.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.backups.version_selection import (
    NO_VERSION,
    RequestedVersions,
    map_requested_versions,
)
from secagg.administration.provisioning.launcher import validate_node
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery.branches import BranchRequest
from secagg.administration.recovery.choice import (
    Choice,
    choose_history,
)
from secagg.administration.recovery.continuation import (
    Continuation,
    JobContinuation,
    open_job_blobs,
    prepare_continuation,
)
from secagg.administration.recovery.corrupt_blobs import BlobReplacement
from secagg.administration.recovery.discarded_versions import DiscardVersions, complete_discards
from secagg.administration.recovery.offered_files import copy_offered_files
from secagg.administration.recovery.source_history import SourceHistory, read_source_history
from secagg.administration.recovery.sources import (
    Survey,
    is_forks_directory,
    open_entry_pool,
    open_offered_ledger,
    summarize_source,
    survey_replicas,
)
from secagg.administration.recovery.state import create_recovered_state, create_task_failures
from secagg.cluster.copied_entries import delete_copy_record, record_copied_entries
from secagg.cluster.data_replacement import (
    finish_replacement,
    lock_node_directory,
    require_service_user,
)
from secagg.cluster.migration.files import has_released_store
from secagg.cluster.migration.single_replica import Migration, plan_stopped_migration
from secagg.cluster.rebuild_rules import RANDOM_ID_BYTES, LedgerSummary, plan_recovery
from secagg.cluster.recovery_entry import commit_recovery_entry
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, SecaggError
from secagg.identity.revocations import load_revocations
from secagg.protocol import wire
from secagg.protocol.archive import is_version_archived
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import verify_policy
from secagg.protocol.rounds.state import (
    get_version_key,
)
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.archive.groups import list_released_blobs
from secagg.storage.archive.read_back import ReadBack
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
    """The value of `--from` that returns to the discarded versions, if there are any."""
    unreachable_names: Sequence[str]
    incomplete_versions: Mapping[str, Sequence[int]]
    """By job, the versions of which the replica lacks a file."""
    backup_damage: Sequence[str] = ()
    archived_versions: Mapping[str, Sequence[int]] = field(default_factory=dict)
    """By job, the versions that the command has read back from the buckets."""
    unread_versions: Mapping[str, Sequence[int]] = field(default_factory=dict)
    """By job, the other versions that need the buckets."""
    archived_jobs: Sequence[str] = ()
    """Those that `secagg job archive` has ended."""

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
    branch_name: str | None = None,
) -> RestoreReport:
    """Continue from the newest entry of this stopped replica, its running peers and `source_paths`.

    `confirm` may raise, and the ledger is then unchanged.
    """
    check_replica(node)
    offered = [open_offered_ledger(path) for path in source_paths]
    with lock_node_directory(node), contextlib.ExitStack() as stack:
        finish_replacement(node)
        migration = plan_stopped_migration(node)
        create_directory(node.data_directory)
        preview = stack.enter_context(migration.open_preview())
        survey = await survey_replicas(preview)
        summaries = {}
        for path, ledger in zip(source_paths, offered, strict=True):
            summaries[str(path)] = summarize_source(path, ledger)
            _check_federation(node, path, ledger, summaries[str(path)])
        ledgers = (open_node_ledger(preview), *offered)
        file_ids = [key for item in ledgers for key in item.list_ids()]
        request = _create_branch_request(version, branch_name, survey, summaries)
        async with open_entry_pool(preview, offered, survey) as pool:
            choice = await choose_history(preview, pool, survey, summaries, file_ids, request)
            source = choice.history
            other_summaries = [*survey.peer_summaries.values(), *summaries.values()]
            replacement = stack.enter_context(contextlib.closing(BlobReplacement()))
            with replacement.open_preview(node, source):
                read_backs = await copy_offered_files(node, source, version, source_paths)
                continuation = await prepare_continuation(
                    node, choice, version, survey, source.iterate_entries
                )
                roster = read_intact_blob(BlobStore(node.blob_directory), source.federation.roster)
            losses = [*choice.losses, *continuation.losses, *replacement.list_losses()]
            if migration.has_corrupt_ledger:
                losses.append(f"{migration.describe_corrupt_ledger()}.")
            discards = [
                DiscardVersions(kept_version, source.versions.get(job), accepts_disclosure, job)
                for job, kept_version in continuation.versions.items()
                if kept_version != source.versions.get(job)
            ]
            discards = complete_discards(
                [*discards, *choice.discards],
                continuation.versions,
                version,
                choice.latest_commands,
                accepts_disclosure,
            )
            for discard in discards:
                if discard.version != NO_VERSION and (kept := continuation.jobs.get(discard.job)):
                    discard.require_acceptance(node.config, kept.state.signed_policy, roster or b"")
            confirm(Findings(continuation.versions, discards, losses, survey.unreachable_names))
            replacement.commit_changes()
            migration.commit_changes()
            return await _commit_recovery(
                node, choice, continuation, survey, other_summaries, discards, read_backs
            )


async def install_chain(
    node: NodeDirectory,
    migration: Migration,
    entries: Sequence[Entry],
    survey: Survey,
    version: RequestedVersions,
    discards: Sequence[DiscardVersions],
    iterate_entries: Callable[[], Iterable[Entry]],
) -> RestoreReport:
    """Continue from the last of `entries`, which hold its chain, even if a disk has later ones.

    The caller must lock the stopped replica, must have copied or read back the blobs, and must have
    checked the acceptance of `discards`. `iterate_entries` yields the original chain, newest first.
    """
    entries_by_id = {entry.id: entry for entry in entries}
    chain = trace_chain(
        entries[-1].header, {key: item.header for key, item in entries_by_id.items()}
    )
    source = read_source_history(node, entries[-1], chain, entries_by_id.get)
    choice = Choice(source, [], ())
    continuation = await prepare_continuation(node, choice, version, survey, iterate_entries)
    summaries = survey.peer_summaries.values()
    migration.commit_changes()
    return await _commit_recovery(node, choice, continuation, survey, summaries, discards, {})


def _create_branch_request(
    version: RequestedVersions,
    branch_name: str | None,
    survey: Survey,
    summaries: dict[str, LedgerSummary],
) -> BranchRequest:
    """Move the `forks` directories out of `summaries`, unless they are the only sources."""
    paths = [path for path in summaries if is_forks_directory(Path(path))]
    others = [summary for path, summary in summaries.items() if path not in paths]
    others += [survey.own_summary, *survey.peer_summaries.values()]
    heads = None
    if paths and any(summary.headers for summary in others):
        heads = [header for path in paths for header in summaries.pop(path).headers]
    return BranchRequest(map_requested_versions(version), branch_name, heads)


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
    accepted_heads = {(item.job, item.version) for item in discards if item.accepts_disclosure}
    states = {
        job: create_recovered_state(
            replace(item.state, sequence_number=sequence_number),
            nonce,
            recovery_count,
            now,
            accepts_disclosure=(job, continuation.versions[job]) in accepted_heads,
        )
        for job, item in continuation.jobs.items()
    }
    state = states.pop(DEFAULT_JOB)
    records = {get_version_key(state.head_manifest.version): state.head}
    records |= create_task_failures(
        {job: item.state for job, item in continuation.jobs.items()}, now
    )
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


def _locate_versions(
    blobs: BlobStore, job: JobContinuation, read_back: ReadBack
) -> tuple[list[int], list[int], list[int]]:
    """Return the incomplete versions, those read from the buckets, and the unread archived ones."""
    incomplete, archived, unread = list[int](), list[int](), list[int]()
    for manifest in (item.manifest for item in job.items):
        version = manifest.version
        stored = list_stored_blobs(manifest, is_whole=is_snapshot(manifest))
        absent = {blob for blob in stored if not blobs.has_blob(blob)}
        if is_version_archived(job.state.archived_groups, version):
            if absent and version in read_back.unread_versions:
                unread.append(version)
            elif (
                version not in read_back.lost_versions and version not in read_back.unread_versions
            ):
                archived.append(version)
            if version not in read_back.lost_versions:
                absent.difference_update(list_released_blobs(manifest))
        if absent:
            incomplete.append(version)
    return incomplete, archived, unread


async def _commit_recovery(
    node: NodeDirectory,
    choice: Choice,
    continuation: Continuation,
    survey: Survey,
    other_summaries: Collection[LedgerSummary],
    discards: Sequence[DiscardVersions],
    read_backs: Mapping[str, ReadBack],
) -> RestoreReport:
    ledger, source = open_node_ledger(node), choice.history
    source_summary = LedgerSummary(headers=(source.head.header,))
    plan = plan_recovery(survey.own_summary, [source_summary, *other_summaries])
    content = _create_content(node, continuation, discards, len(plan.known_ids) + 1)
    content = replace(content, records={**choice.permanent_records, **content.records})
    revocations = continuation.jobs[DEFAULT_JOB].state.signed_revocations
    await load_revocations(node).add_entries(revocations)  # For etcd's start.
    new_chain: list[Entry] = []
    if has_released_store(node):  # It must stay in place until the whole ledger replaces it.
        new_chain = list(create_import_entries(sorted(source.records.items())))
    tip_id = new_chain[-1].id if new_chain else await asyncio.to_thread(_write_chain, node, source)
    own_states = survey.states.get(node.config.name, {})
    has_other_branch = source.find_missing_head(own_states) or any(
        item.head_manifest.version > continuation.versions[job] for job, item in own_states.items()
    )
    locations = {
        job: _locate_versions(open_job_blobs(node, job), item, read_backs.get(job, ReadBack()))
        for job, item in continuation.jobs.items()
    }
    incomplete, archived, unread = (
        {job: lists[index] for job, lists in locations.items() if lists[index]}
        for index in range(3)
    )
    commit_recovery_entry(node, plan, replace(content, previous=tip_id), new_chain)
    with contextlib.suppress(OSError):  # The next start deletes it, and keeps the entry's chain.
        delete_copy_record(node)
    return RestoreReport(
        {job: item.items[-1] for job, item in continuation.jobs.items()},
        ledger.forks.path if has_other_branch else None,
        survey.unreachable_names,
        incomplete,
        archived_versions=archived,
        unread_versions=unread,
        archived_jobs=[job for job, item in continuation.jobs.items() if item.state.is_archived],
    )
