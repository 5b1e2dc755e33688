"""Supplies a replica, running or stopped, with files from a backup or from another disk."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from secagg.administration.backups.archived_files import (
    collect_released_blobs,
    complete_buckets,
    list_archived_manifests,
    open_buckets,
    uses_archive,
)
from secagg.administration.backups.directory import Backup
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.cluster.corrupt_directories import is_ledger_corrupt
from secagg.cluster.data_replacement import (
    finish_replacement,
    has_committed_replacement,
    lock_node_directory,
    require_service_user,
)
from secagg.configuration import NodeDirectory, get_job_directory, list_stored_jobs
from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.storage.abandoned import list_version_digests
from secagg.storage.archive.buckets import BucketLoader
from secagg.storage.archive.groups import map_blob_versions
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory
from secagg.storage.history import read_intact_blob
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from secagg.storage.ledger.index import RecordIndex, read_records
from secagg.storage.ledger.job_states import read_job_states
from secagg.storage.parity import correct_blob


@dataclass
class CopyReport:
    copied_count: int = 0
    corrupt_paths: list[Path] = field(default_factory=list)
    """The source's files that the replica lacks, and that were not copied."""
    archived_count: int = 0
    """The source's files that belong in the buckets, and were read back from them."""
    written_object_count: int = 0


def find_data_directory(path: Path) -> Path:
    """Return the directory with `blobs` and `ledger` in a backup, a node or its `data`."""
    for directory in (path, NodeDirectory(path).data_directory):
        if (directory / "blobs").is_dir() or (directory / "ledger").is_dir():
            return directory
    raise ConfigurationError(
        f"{path} has neither blobs/ nor data/blobs/; pass a backup or a node directory"
    )


async def supply_replica(
    source_path: Path, node: NodeDirectory, report_progress: ProgressCallback = ignore_progress
) -> CopyReport:
    """Like `copy_missing_blobs`, but the files of archived versions repair the buckets."""
    require_service_user(node)
    archived = _read_archived_manifests(node)
    report = copy_missing_blobs(source_path, node, report_progress, archived)
    for job, manifests in archived.items():
        source = BlobStore(get_job_directory(find_data_directory(source_path), job) / "blobs")
        if not (blobs := [blob for blob in map_blob_versions(manifests) if source.get_inode(blob)]):
            continue
        buckets = await open_buckets(
            node,
            "The files of archived versions were not copied, and all others were. Correct that, "
            "or run `secagg archive recall` and repeat this command to copy them to this disk",
        )
        read_blob = functools.partial(_read_or_correct_blob, source)
        written_count, lost_blobs = await complete_buckets(buckets, job, blobs, read_blob)
        report.archived_count += len(blobs)
        report.written_object_count += written_count
        report.corrupt_paths += (source.get_path(blob.attempt, blob.digest) for blob in lost_blobs)
    return report


def _read_archived_manifests(node: NodeDirectory) -> dict[str, list[Manifest]]:
    """Return the versions that `node` keeps in the buckets, by job."""
    ledger = open_node_ledger(node)
    while BucketLoader(node).has_config() and (
        header := select_head((headers := ledger.read_headers()).values())
    ):
        if (head := ledger.read_entry(header.id)) is None:
            continue  # The running replica has just deleted it, because it has a later one.
        chain = trace_chain(header, headers).headers
        records = dict(read_records(RecordIndex(chain).list_locations(), ledger.read_entry))
        return {
            job: list_archived_manifests(records, job, state.archived_groups)
            for job, state in read_job_states(head, chain, ledger.read_entry).items()
            if uses_archive(node, state)
        }
    return {}


def _read_or_correct_blob(store: BlobStore, blob: BlobRef) -> bytes | None:
    return read_intact_blob(store, blob) or correct_blob(store, blob)


def copy_missing_blobs(
    source_path: Path,
    node: NodeDirectory,
    report_progress: ProgressCallback = ignore_progress,
    archived_manifests: Mapping[str, Sequence[Manifest]] | None = None,
) -> CopyReport:
    """Write only verified bytes, atomically, and never over an intact file.

    The models and deltas of `archived_manifests`, which are by job, are not copied.
    """
    require_service_user(node)
    if has_committed_replacement(node):  # A new `data/blobs` would block its last rename.
        with lock_node_directory(node):
            finish_replacement(node)
    source_directory = find_data_directory(source_path)
    report = CopyReport()
    is_backup = Backup(source_path).has_index()
    for job in list_stored_jobs(source_directory):
        create_directory(node.get_job_directory(job))
        source = BlobStore(get_job_directory(source_directory, job) / "blobs")
        target = BlobStore(node.get_job_directory(job) / "blobs")
        released = collect_released_blobs((archived_manifests or {}).get(job, ()))
        skipped = {BlobRef(blob.attempt, blob.digest, 0) for blob in released}
        _copy_store(source, target, skipped, is_backup, report, report_progress)
    report.copied_count += _copy_missing_entries(source_directory / "ledger", node)
    return report


def _copy_store(
    source: BlobStore,
    target: BlobStore,
    skipped_blobs: set[BlobRef],
    is_backup: bool,
    report: CopyReport,
    report_progress: ProgressCallback,
) -> None:
    blobs: list[BlobRef] = []
    for attempt in source.list_attempts():
        digests = set(source.list_digests(attempt))
        if attempt and not is_backup:  # The target would keep masked sums and shares for ever.
            digests.intersection_update(list_version_digests(source, attempt))
        blobs += (BlobRef(attempt, digest, 0) for digest in sorted(digests))
    blobs = [blob for blob in blobs if blob not in skipped_blobs]
    for count, blob in enumerate(blobs, 1):
        if target.verify_on_disk(blob.attempt, blob.digest) is None:
            if data := _read_or_correct_blob(source, blob):
                target.write_known_blob(blob, data)
                report.copied_count += 1
            else:
                report.corrupt_paths.append(source.get_path(blob.attempt, blob.digest))
        report_progress(count, len(blobs))


def _copy_missing_entries(source_path: Path, node: NodeDirectory) -> int:
    """Copy only the ledger entries that the replica's own chain names, and return their count."""
    source, target = LedgerDirectory(source_path), open_node_ledger(node)
    if is_ledger_corrupt(target):
        return 0
    headers = target.read_headers()
    pending_ids = [target.read_released()]
    if head := select_head(headers.values()):
        pending_ids += (gap.missing for gap in trace_chain(head, headers).gaps)
        pending_ids += head.state_entry_ids
    copied_count = 0
    while pending_ids:
        if (entry_id := pending_ids.pop()) is None or entry_id in headers:
            continue
        if entry := source.read_entry(entry_id) or source.forks.read_entry(entry_id):
            target.write_entries([entry])
            headers[entry.id] = entry.header
            pending_ids.append(entry.previous)
            copied_count += 1
    return copied_count
