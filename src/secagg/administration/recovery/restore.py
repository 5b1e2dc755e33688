"""Restarts a cluster from a backup, on one stopped replica.

The backup's blobs are added to the replica's, and its records become a new chain. Only the last
step, which `recover` shares, takes effect, so a command that refuses or is killed loses nothing.
"""

import contextlib
import shutil
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from dataclasses import replace as replace_fields
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.authority.renewals import select_latest_renewals
from secagg.administration.backups.archived_files import (
    collect_released_blobs,
    confirm_archived_groups,
)
from secagg.administration.backups.blob_copy import find_data_directory
from secagg.administration.backups.chain_copy import AUDIT_PREFIX
from secagg.administration.backups.directory import Backup, BackupIndex
from secagg.administration.backups.history import create_aggregator_records, create_released_state
from secagg.administration.backups.verification import (
    VerifiedBackup,
    list_damage,
    verify_jobs,
)
from secagg.administration.backups.version_selection import (
    NO_VERSION,
    RequestedVersions,
    select_versions,
)
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery.command_log import select_foreign_records
from secagg.administration.recovery.continuation import open_job_blobs
from secagg.administration.recovery.corrupt_blobs import replace_corrupt_blob_directories
from secagg.administration.recovery.discarded_versions import DiscardVersions, complete_discards
from secagg.administration.recovery.kept_commands import describe_discarded_bases
from secagg.administration.recovery.later_records import LaterRecords, read_later_records
from secagg.administration.recovery.recover import (
    RestoreReport,
    check_replica,
    install_chain,
)
from secagg.administration.recovery.source_history import index_commands, read_genesis
from secagg.administration.recovery.sources import Survey, survey_replicas
from secagg.cluster.corrupt_directories import is_ledger_corrupt
from secagg.cluster.data_replacement import (
    finish_replacement,
    lock_node_directory,
)
from secagg.cluster.migration.files import has_released_store
from secagg.cluster.migration.single_replica import Migration, plan_stopped_migration
from secagg.configuration import Genesis, NodeDirectory, get_job_directory
from secagg.errors import ConfigurationError
from secagg.protocol import wire
from secagg.protocol.archive import GroupRanges, list_archived_versions
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import ClusterState, get_roster_key
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory
from secagg.storage.history import read_intact_blob
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import Entry, create_import_entries
from secagg.storage.parity import correct_blob


@dataclass(frozen=True)
class RestorePlan:
    """What a restore will lose. The operator confirms it before anything is changed."""

    backup_damage: Sequence[str]
    """Sentences that name the damaged files, and what they cost."""
    later_data: str | None
    """Describes what the surveyed disks have beyond the backup, and `recover` would keep."""
    discarded_commands: Sequence[str]
    """Sentences that name the reverts and replacements of the discarded versions."""
    unreachable_names: Sequence[str]


def open_backup(path: Path, sources: Sequence[Path], node: NodeDirectory | None = None) -> Backup:
    """Return the backup, which takes the files that it lacks from other backups or disks."""
    directories = [find_data_directory(source) for source in sources]
    directories += [node.data_directory] if node else []
    genesis = read_genesis(node) if node else None
    ledgers = [LedgerDirectory(directory / "ledger") for directory in directories]
    ledgers = [ledger for ledger in ledgers if not is_ledger_corrupt(ledger)]

    def read_fallback_blob(job: str, blob: wire.BlobRef) -> bytes | None:
        if genesis and blob.digest == wire.compute_digest(genesis.signed_roster):
            return genesis.signed_roster
        stores = (BlobStore(get_job_directory(item, job) / "blobs") for item in directories)
        copies = (read_intact_blob(store, blob) or correct_blob(store, blob) for store in stores)
        return next(filter(None, copies), None)

    return Backup(path, read_fallback_blob, [*ledgers, *(ledger.forks for ledger in ledgers)])


async def restore_backup(
    path: Path,
    node: NodeDirectory,
    report_progress: ProgressCallback = ignore_progress,
    version: RequestedVersions = None,
    confirm_plan: Callable[[RestorePlan], None] = lambda _: None,
    sources: Sequence[Path] = (),
    *,
    accepts_disclosure: bool = False,
) -> RestoreReport:
    """Make the backup, with each job up to `version` or its newest, the state of the cluster.

    `confirm_plan` may raise to keep everything. `sources` are further backups or node directories.
    """
    check_replica(node)
    genesis = read_genesis(node)
    index = Backup(path).read_index()
    versions = select_versions(version, index.head_versions, path)
    config = node.config
    if (index.federation_id, index.authority_key) != (config.federation_id, config.authority_key):
        raise ConfigurationError(f"{path} is a backup of another federation than {node.path}")
    if path.resolve().is_relative_to(node.data_directory.resolve()):
        raise ConfigurationError(f"{path} is inside {node.data_directory}; move it out first")
    with lock_node_directory(node):
        finish_replacement(node)
        migration = Migration(node)
        with contextlib.suppress(ConfigurationError):  # The plan names a store that remains.
            migration = plan_stopped_migration(node)
        has_unread_store = has_released_store(node) and not migration.has_store
        backup = open_backup(path, sources, node)
        verified_jobs = verify_jobs(backup, index, versions, report_progress)
        if verified_jobs[DEFAULT_JOB].history.manifests[0].data != genesis.manifest:
            raise ConfigurationError(f"version 0 of {path} differs from {node.genesis_path}")
        with migration.open_preview() as preview:
            survey = await survey_replicas(preview)
            lost_versions = _describe_lost_versions(index, verified_jobs, survey)
            _refuse_later_peer(lost_versions, survey)
            backup_records = verified_jobs[DEFAULT_JOB].history.records
            later = await read_later_records(preview, survey, backup_records)
        findings = [
            _format_findings(
                name, [*lost_versions.get(name, {}).values(), later.findings.get(name)]
            )
            for name in sorted({*lost_versions, *later.findings})
        ]
        if has_unread_store:
            findings.append(_describe_released_store(node, index))
        if migration.has_corrupt_ledger:
            findings.append(migration.describe_corrupt_ledger())
        later_data = "; ".join(findings) or None
        discards = _list_discards(
            has_unread_store, index, survey, versions, lost_versions, accepts_disclosure
        )
        later_commands = index_commands(later.permanent_records).values()
        discards = complete_discards(
            discards, versions, version, later_commands, accepts_disclosure
        )
        for discard in (item for item in discards if item.job in verified_jobs):
            rosters = (backup.read_blob(blob) for blob in reversed(index.rosters))
            discard.require_acceptance(
                config,
                index.job_indexes[discard.job].signed_policy or genesis.signed_policy,
                next(filter(None, rosters), genesis.signed_roster),
            )
        damage, commands = (
            list_damage(verified_jobs),
            _describe_bases(index, verified_jobs, versions),
        )
        confirm_plan(RestorePlan(damage, later_data, commands, survey.unreachable_names))
        archived_groups = {
            job: await _confirm_archive(backup.select_job(job), verified, versions[job], node)
            for job, verified in verified_jobs.items()
        }
        for job, verified in verified_jobs.items():
            _copy_blobs(
                backup.select_job(job),
                verified,
                versions[job],
                archived_groups[job],
                node,
                report_progress,
            )
        entries = _create_entries(index, verified_jobs, archived_groups, later, node, genesis)
        report = await install_chain(
            node,
            migration,
            entries,
            survey,
            versions,
            discards,
            lambda: _iterate_entries(backup, verified_jobs[DEFAULT_JOB].history.head),
        )
    return replace_fields(report, backup_damage=damage)


def _iterate_entries(backup: Backup, entry: Entry | None) -> Iterator[Entry]:
    while entry is not None:
        yield entry
        entry = backup.read_entry(entry.previous) if entry.previous else None


def _describe_bases(
    index: BackupIndex, verified_jobs: Mapping[str, VerifiedBackup], versions: Mapping[str, int]
) -> list[str]:
    return [
        sentence
        for job, item in verified_jobs.items()
        if versions[job] < index.head_versions[job]
        for sentence in describe_discarded_bases(
            item.history.manifests, versions[job], index.job_indexes[job].signed_base, job
        )
    ]


def _describe_lost_head(
    state: ClusterState, index: BackupIndex, items: Sequence[EncodedManifest], job: str
) -> str | None:
    """Describe what `state` has beyond the backup. `items` are the backup's versions of `job`."""
    version, suffix = state.head_manifest.version, format_job_suffix(job)
    if (head_version := index.head_versions.get(job)) is None:
        return f"the job {job}, unlike the backup"
    if version > head_version:
        count = version - head_version
        return f"{count} version(s){suffix} after the backup's version {head_version}"
    if version < len(items) and items[version].data != state.head:
        return f"another version {version}{suffix} than the backup"
    return None


def _describe_lost_versions(
    index: BackupIndex, verified_jobs: Mapping[str, VerifiedBackup], survey: Survey
) -> dict[str, dict[str, str]]:
    """Describe the versions that a surveyed disk has and the backup lacks, by replica and job."""
    descriptions: dict[str, dict[str, str]] = {}
    for name, states in survey.states.items():
        for job, state in states.items():
            items = verified_jobs[job].history.manifests if job in verified_jobs else ()
            if finding := _describe_lost_head(state, index, items, job):
                descriptions.setdefault(name, {})[job] = finding
    return descriptions


def _format_findings(name: str, findings: Iterable[str | None]) -> str:
    description = " and ".join(filter(None, findings))
    return f"{name} has {description}, which `secagg coordinator recover` keeps"


def _list_discards(
    has_unread_store: bool,
    index: BackupIndex,
    survey: Survey,
    versions: Mapping[str, int],
    lost_versions: Mapping[str, Mapping[str, str]],
    accepts_disclosure: bool,
) -> list[DiscardVersions]:
    """Only the backup, this disk and the running peers can show that other versions exist."""
    jobs = {job for findings in lost_versions.values() for job in findings}
    jobs.update(job for job, version in versions.items() if version != index.head_versions[job])
    discards = []
    if has_unread_store:
        jobs.discard(DEFAULT_JOB)
        discards.append(DiscardVersions(versions[DEFAULT_JOB], None, accepts_disclosure))
    for job in sorted(jobs):
        states = (item[job] for item in survey.states.values() if job in item)
        known_versions = (state.head_manifest.version for state in states)
        newest_version = max([index.head_versions.get(job, 0), *known_versions])
        version = versions.get(job, NO_VERSION)
        discards.append(DiscardVersions(version, newest_version, accepts_disclosure, job))
    return discards


def _refuse_later_peer(lost_versions: Mapping[str, Mapping[str, str]], survey: Survey) -> None:
    """Versions are discarded only after the operator has stopped every replica."""
    if survey.peer_summaries and lost_versions:
        descriptions = (
            _format_findings(name, item.values()) for name, item in lost_versions.items()
        )
        raise ConfigurationError(
            f"nothing was changed, because {'; '.join(descriptions)}. If that fails, "
            "or to discard them, repeat this command while every replica is stopped"
        )


def _describe_released_store(node: NodeDirectory, index: BackupIndex) -> str:
    return (
        f"{node.config.name} has a store of the previous release, which may have versions "
        f"after the backup's version {index.head_version}. Starting every replica keeps them"
    )


async def _confirm_archive(
    backup: Backup, verified: VerifiedBackup, version: int, node: NodeDirectory
) -> GroupRanges:
    """Return the groups that the buckets hold, and that the restore therefore does not copy."""
    if (state := verified.history.states.get(backup.job)) is None:
        return ()
    manifests = [item.manifest for item in verified.history.manifests[: version + 1]]
    return await confirm_archived_groups(node, state, manifests, backup.read_blob)


def _copy_blobs(
    backup: Backup,
    verified: VerifiedBackup,
    version: int,
    archived_groups: GroupRanges,
    node: NodeDirectory,
    report_progress: ProgressCallback,
) -> None:
    """Also copy the next version's certificate, which names a known sum on `version`."""
    store, items = open_job_blobs(node, backup.job), verified.history.manifests
    create_directory(node.get_job_directory(backup.job))
    replace_corrupt_blob_directories(node, backup.job, (item.manifest for item in items))
    model = items[version].manifest.model
    released = collect_released_blobs(
        items[number].manifest for number in list_archived_versions(archived_groups)
    )
    blobs = [
        blob
        for blob in verified.blobs
        if blob not in released and read_intact_blob(store, blob) is None
    ]
    required_bytes = sum(blob.size for blob in (*blobs, model))
    if (free_bytes := shutil.disk_usage(node.data_directory).free) < required_bytes:
        raise ConfigurationError(
            f"{node.data_directory} has {free_bytes} free bytes, expected at least {required_bytes}"
        )
    store.write_known_blob(model, verified.model)
    for count, blob in enumerate(blobs, 1):
        if (data := backup.read_blob(blob)) is None:
            raise ConfigurationError(
                f"blob {blob.digest.hex()} of {backup.path} became unreadable after it was "
                "verified, and nothing was changed; repeat the command"
            )
        store.write_known_blob(blob, data)
        report_progress(count, len(blobs))
    for item in items[version + 1 : version + 2]:
        if (evidence := item.manifest.evidence) and (data := backup.read_blob(evidence)):
            store.write_known_blob(evidence, data)


def _create_job_state(
    index: BackupIndex, verified: VerifiedBackup, genesis: Genesis, job: str
) -> ClusterState:
    history = verified.history
    state = history.states.get(job) or create_released_state(index, history.manifests, genesis, job)
    return replace(
        state,
        signed_base=verified.signed_base,
        # The index has a further copy of these, in case the newest entry is lost.
        signed_policy=index.signed_policy or state.signed_policy,
        settings=index.settings or state.settings,
    )


def _create_entries(
    index: BackupIndex,
    verified_jobs: Mapping[str, VerifiedBackup],
    archived_groups: Mapping[str, GroupRanges],
    later: LaterRecords,
    node: NodeDirectory,
    genesis: Genesis,
) -> list[Entry]:
    """Return a whole chain with the backup's records, whose last entry has all states.

    The replicas' command logs and revocations stay, although the other commands lose their effect.
    """
    verified = verified_jobs[DEFAULT_JOB]
    history, store = verified.history, BlobStore(node.blob_directory)
    head = history.head or Entry(generation=0, offset=1)
    states = {
        job: replace(
            _create_job_state(index.job_indexes[job], item, genesis, job),
            archived_groups=archived_groups[job],
        )
        for job, item in verified_jobs.items()
    }
    state = states.pop(DEFAULT_JOB)
    first_roster = store.write_blob(0, genesis.signed_roster)
    rosters = [first_roster, *(blob for blob in index.rosters if blob in verified.blobs)]
    signed_renewals = select_latest_renewals(index.authority_key, index.signed_renewals, store)
    records = {get_roster_key(blob.digest): wire.encode(blob) for blob in rosters}
    records |= select_foreign_records(later.permanent_records, history.records) | history.records
    records |= create_aggregator_records(index, signed_renewals)
    commands = (value for key, value in records.items() if key.startswith(AUDIT_PREFIX))
    command_numbers = (wire.decode(value, AuditRecord).sequence_number + 1 for value in commands)
    state = replace(
        state,
        job_names=tuple(index.job_indexes),
        roster=rosters[-1],
        renewals=store.write_blob(0, signed_renewals) if signed_renewals else None,
        signed_revocations=tuple(
            dict.fromkeys(
                (*state.signed_revocations, *index.signed_revocations, *later.signed_revocations)
            )
        ),
        sequence_number=max([state.sequence_number, *command_numbers]),
    )
    entries = list(create_import_entries(sorted(records.items())))
    head = replace(
        head,
        job_id=DEFAULT_JOB,
        previous=entries[-1].id,
        state=wire.encode(state),
        state_entry_ids={},
        recovered_states={job: wire.encode(item) for job, item in states.items()},
        records={},
        deleted_keys=(),
    )
    return [*entries, head]
