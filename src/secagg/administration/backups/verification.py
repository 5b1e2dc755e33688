"""What a backup can restore, and which of its files are damaged. Nothing is written."""

import itertools
from collections.abc import Mapping
from dataclasses import dataclass, replace

from secagg.administration.backups.directory import REPAIR_REMEDY, Backup, BackupIndex
from secagg.administration.backups.history import History, read_history
from secagg.administration.backups.version_selection import (
    NO_VERSION,
    RequestedVersions,
    format_version_option,
    select_versions,
)
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.errors import ProtocolError
from secagg.protocol import chain
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.history import format_versions

_MAX_NAMED_FILE_COUNT = 5


@dataclass(frozen=True)
class VerifiedBackup:
    history: History
    """Every readable record, including those after the verified version."""
    model: BytesLike
    """Of the verified version."""
    blobs: list[BlobRef]
    """The readable rosters, and the readable files up to the verified version."""
    damage: list[str]
    """Sentences that name the damaged files and the versions that they cost."""
    signed_base: SignedBase | None
    """The pending base on the verified version, if its file is readable."""


def verify_backup(
    backup: Backup,
    index: BackupIndex,
    version: RequestedVersions,
    report_progress: ProgressCallback = ignore_progress,
) -> VerifiedBackup:
    """Verify all jobs, and return the default one with the damage of all."""
    versions = select_versions(version, index.head_versions, backup.path)
    jobs = verify_jobs(backup, index, versions, report_progress)
    return replace(jobs[DEFAULT_JOB], damage=list_damage(jobs))


def verify_jobs(
    backup: Backup,
    index: BackupIndex,
    versions: Mapping[str, int],
    report_progress: ProgressCallback = ignore_progress,
) -> dict[str, VerifiedBackup]:
    """Verify each job up to its item of `versions`, and return those that are not discarded."""
    history = read_history(backup, index)
    return {
        name: _verify_job(
            backup.select_job(name),
            job_index,
            history.select_job(name),
            versions[name],
            report_progress,
        )
        for name, job_index in index.job_indexes.items()
        if versions[name] != NO_VERSION
    }


def list_damage(verified_jobs: Mapping[str, VerifiedBackup]) -> list[str]:
    return list(dict.fromkeys(text for item in verified_jobs.values() for text in item.damage))


def _verify_job(
    backup: Backup,
    index: BackupIndex,
    history: History,
    version: int,
    report_progress: ProgressCallback,
) -> VerifiedBackup:
    """Check every digest, link and signature up to `version`, which must itself be restorable."""
    items = history.manifests
    manifests = [item.manifest for item in items[: version + 1]]
    if items and index.signed_policy is not None:
        policy = verify_policy(index.authority_key, index.signed_policy, backup.job)
        if policy.genesis_digest != items[0].digest:
            raise ProtocolError("version 0 is not the one that the authority signed")
    if len(items) > index.head_version and items[index.head_version].digest != index.head_digest:
        raise ProtocolError(f"version {index.head_version} is not the one that the index names")
    blobs, rosters = [], {}
    for blob in index.rosters:
        if (data := backup.federation.read_blob(blob)) is not None:
            rosters[blob.digest] = verify_roster(index.authority_key, data)
            if backup.job == DEFAULT_JOB:
                blobs.append(blob)
    lost_models, lost_certificates, unverified_versions = set[int](), set[int](), set[int]()
    for manifest in manifests:
        contents: dict[BlobRef | None, bytes] = {}
        for blob in index.list_blobs(manifest):
            if (data := backup.read_blob(blob)) is not None:
                contents[blob] = data
                blobs.append(blob)
        omitted_delta = manifest.delta if manifest.version in index.omitted_deltas else None
        if omitted_delta and (data := backup.read_fallback_blob(omitted_delta)):
            contents[omitted_delta] = data
            blobs.append(omitted_delta)
        is_rebuilt = manifest.delta in contents and manifest.version - 1 not in lost_models
        if not is_rebuilt and manifest.model not in contents:
            if backup.read_fallback_blob(manifest.model):  # A replica stores more models whole.
                blobs.append(manifest.model)
            else:
                lost_models.add(manifest.version)
        evidence = contents.get(manifest.evidence)
        if evidence and (roster := rosters.get(chain.get_roster_digest(evidence))):
            chain.verify_evidence(manifest, evidence, roster, index.authority_key, job=backup.job)
        elif evidence:  # The digests in the index and the manifests still cover this version.
            unverified_versions.add(manifest.version)
        elif manifest.version:
            lost_certificates.add(manifest.version)
        report_progress(manifest.version + 1, len(manifests))
    for previous, manifest in itertools.pairwise(manifests):
        chain.verify_frozen_part(previous, manifest)
    lost_frozen_blobs = {item.frozen for item in manifests} - {None, *blobs}
    lost_models.update(item.version for item in manifests if item.frozen in lost_frozen_blobs)
    base, head_digest = (
        index.signed_base if version == index.head_version else None,
        index.head_digest,
    )
    if version + 1 < len(items):  # The discarded successor names the base that followed `version`.
        base, head_digest = items[version + 1].manifest.signed_base, items[version].digest
    verify_base(index.authority_key, base, head_digest)
    base_blobs = list(filter(None, [base.model, base.frozen])) if base else []
    blobs += (blob for blob in base_blobs if backup.read_blob(blob) is not None)
    damage = _describe_damage(backup, lost_models, lost_certificates | unverified_versions)
    damage += history.losses
    if base and not set(base_blobs) <= set(blobs):
        damage.append(f"The backup lacks the pending {base.description}; repeat that command.")
        base = None
    unusable = lost_models | lost_certificates
    is_restorable = version < len(items) and version not in unusable
    if not is_restorable or (model := backup.read_model(manifests)) is None:
        earlier = set(range(min(version, len(items)))) - unusable
        option = format_version_option(backup.job, max(earlier, default=NO_VERSION))
        alternative = f", or pass {option}" if earlier or backup.job != DEFAULT_JOB else ""
        raise ProtocolError(
            f"{backup.path} cannot restore version {version}{format_job_suffix(backup.job)}. "
            f"{' '.join(damage)} "
            f"{REPAIR_REMEDY}{alternative}"
        )
    return VerifiedBackup(history, model, list(dict.fromkeys(blobs)), damage, base)


def _describe_damage(
    backup: Backup, lost_models: set[int], lost_certificates: set[int]
) -> list[str]:
    sentences = []
    for paths, condition in (
        (backup.corrected_paths, "corrupt, but correctable"),
        (backup.lost_paths, "missing or corrupt"),
    ):
        if paths:
            names = ", ".join(map(str, sorted(paths)[:_MAX_NAMED_FILE_COUNT]))
            suffix = " and others" if len(paths) > _MAX_NAMED_FILE_COUNT else ""
            sentences.append(f"{len(paths)} file(s) are {condition}: {names}{suffix}.")
    for versions, part in (
        (lost_models, "model"),
        (lost_certificates, "survivor certificate or the roster"),
    ):
        if versions:
            sentences.append(
                f"The backup lacks the {part} of version(s) {format_versions(versions)}"
                f"{format_job_suffix(backup.job)}."
            )
    return sentences
