"""An online, incremental copy of the ledger's released chain, and of the blobs that it names.

Invariant: the index is replaced last, so it names only files that are durable. An interrupted
run leaves the previous backup intact. Files are named by digest, and no blob is deleted. A model is
left out only after the files in the backup have rebuilt its digest.
"""

import contextlib
import io
import itertools
import time
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from operator import itemgetter
from pathlib import Path
from typing import Literal

import msgspec

from secagg.administration.backups.chain_copy import ChainCopy
from secagg.administration.backups.directory import REPAIR_REMEDY, Backup, BackupIndex
from secagg.administration.backups.history import list_manifests, read_history
from secagg.administration.backups.saved_copy import save_backup
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.queries.client import (
    ClusterClient,
    EncodedManifest,
    iterate_available_evidence,
)
from secagg.administration.queries.failover import ArchiveOutageError, MissingFileError
from secagg.cluster.rebuild_rules import is_recovery_entry
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.identity.revocations import load_revocations
from secagg.protocol import chain, wire
from secagg.protocol.archive import GROUP_SIZE, GroupRanges, is_version_archived
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.rounds.state import ClusterState, get_roster_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.signed_base import verify_base
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory
from secagg.storage.history import (
    is_snapshot,
    read_intact_blob,
    rebuild_model,
)
from secagg.storage.ledger.chain import knows_recoveries
from secagg.storage.ledger.entry import Entry, EntryHeader
from secagg.storage.parity import correct_blob, get_parity_path, write_parity
from secagg.transport.errors import RequestError


@dataclass(frozen=True)
class BackupReport:
    head_version: int
    head_manifest_digest: str
    downloaded_blob_count: int
    has_current_settings: bool
    """Whether a leader answered, so that the backup has every command confirmed before the run."""
    incomplete_versions: list[int]
    """Those with a model, base, certificate or roster that both the cluster and the backup lack."""
    other_jobs: dict[str, "BackupReport"] = field(default_factory=dict)
    """The fields above describe the default job, and these reports each other one."""
    saved_path: str | None = None
    """Where the run has kept the previous backup, because the cluster has discarded a job of it."""
    archive_error: str | None = None
    """Why the run has omitted archived files. The next run requests them again."""


async def update_backup(
    client: ClusterClient,
    path: Path,
    *,
    is_full: bool = False,
    report_progress: ProgressCallback = ignore_progress,
) -> BackupReport:
    """Add what the backup lacks. `is_full` also rereads the stored files and repairs them."""
    backup = Backup(path)
    with backup.lock_for_writing():
        previous = None
        try:
            previous = backup.read_index() if backup.has_index() else None
        except ConfigurationError as error:
            if not is_full:
                raise ConfigurationError(f"{error}. {REPAIR_REMEDY}") from None
        saved_path = None
        while True:
            try:
                report = await _BackupRun(client, backup, previous, is_full).run(report_progress)
                return replace(report, saved_path=saved_path)
            except _DiscardedJobError as error:
                assert previous is not None
                saved_path = saved_path or str(save_backup(backup, previous, error.job))
                other_jobs = {
                    job: item for job, item in previous.other_jobs.items() if job != error.job
                }
                previous = msgspec.structs.replace(previous, other_jobs=other_jobs)


class _DiscardedJobError(Exception):
    def __init__(self, job: str) -> None:
        self.job = job


class _ArchiveFailures:
    """Limits the requests for archived files, because each failure takes a whole timeout."""

    _MAX_CONSECUTIVE_COUNT = 3

    def __init__(self) -> None:
        self.first_error: str | None = None
        self.consecutive_count = 0
        """The groups that have failed since the last archived file that the backup has."""
        self._failed_groups: set[tuple[str, int]] = set()

    def record_error(self, job: str, version: int, error: ArchiveOutageError) -> None:
        self.first_error = self.first_error or str(error)
        self.consecutive_count += 1
        self._failed_groups.add((job, version // GROUP_SIZE))

    def should_skip(self, job: str, version: int) -> bool:
        """The later versions of a group depend on its failed file, but other groups do not."""
        is_outage = self.consecutive_count >= self._MAX_CONSECUTIVE_COUNT
        return is_outage or (job, version // GROUP_SIZE) in self._failed_groups


class _BackupRun:
    """One job in a run of `update_backup`. A file that the cluster has lost does not end it.

    The default job's object also copies what the jobs share, and writes the index.
    """

    def __init__(
        self, client: ClusterClient, backup: Backup, previous: BackupIndex | None, is_full: bool
    ) -> None:
        self._client = client
        self._backup = backup
        self._is_full = is_full
        self._config = client.directory.config
        self._previous = previous
        self._rosters: dict[bytes, tuple[int, BlobRef]] = {}
        """The serial number and the blob of each stored roster, by digest."""
        self._missing_rosters: set[bytes] = set()
        self._omitted_deltas: set[int] = set()
        self._has_frozen_part: dict[BlobRef, bool] = {}
        self._incomplete_versions: set[int] = set()
        self._unverified_versions = set(
            self._previous.unverified_versions if self._previous else ()
        )
        self._downloaded_count = 0
        self._archived_groups: GroupRanges = ()
        self._archive_failures = _ArchiveFailures()
        """The jobs of a run share it."""

    async def run(self, report_progress: ProgressCallback) -> BackupReport:
        client, previous, config = self._client, self._previous, self._config
        if previous and previous.federation_id != config.federation_id:
            raise ConfigurationError(f"{self._backup.path} is a backup of another federation")
        started_at = time.time()
        with contextlib.suppress(UnavailableError):
            await client.get_status()  # The directory stores its revocations.
        stored_entry = self._read_stored_entry()
        runs = {job: self._create_job_run(job) for job in (previous.other_jobs if previous else ())}
        heads = {
            job: await run._fetch_head(stored_entry)
            for job, run in {DEFAULT_JOB: self, **runs}.items()
        }
        entry, is_current = await self._select_entry(heads[DEFAULT_JOB], stored_entry)
        federation = upgrade_state(entry.state).state
        verify_policy(config.authority_key, federation.signed_policy, federation.job)
        signed_renewals = await self._copy_renewals(federation.renewals)
        chain_copy = ChainCopy(client, self._backup, self._is_full)
        await chain_copy.copy_chain(entry, stored_entry.header.chain_tip if stored_entry else None)
        records = chain_copy.read_records()
        if stored_entry and not previous:
            chain_copy.require_stored_versions(stored_entry, records)
        if stored_entry:
            chain_copy.require_stored_commands(stored_entry.header, records)
        indexes: dict[str, BackupIndex] = {}
        reports: dict[str, BackupReport] = {}
        for job, state in chain_copy.read_states(entry).items():
            run = self if job == DEFAULT_JOB else runs.get(job) or self._create_job_run(job)
            items = list_manifests(records, job)
            head = heads.pop(job, items[-1])
            if head not in items or items[-1].data != state.head:
                raise ProtocolError(
                    f"the ledger entry {entry.id} does not continue version {head.manifest.version}"
                )
            await run._copy_rosters(records, items, state)
            indexes[job] = await run._copy_job(state, items, entry, started_at, report_progress)
            reports[job] = run._create_report(indexes[job], is_current)
        if heads:
            raise ProtocolError(f"the ledger entry {entry.id} lacks job={next(iter(heads))!r}")
        # The directory has stored those of every status, even of a cluster that has lost them.
        revocations = (
            *(previous.signed_revocations if previous else ()),
            *load_revocations(client.directory).entries,
        )
        index = msgspec.structs.replace(
            indexes.pop(DEFAULT_JOB),
            signed_revocations=tuple(dict.fromkeys(revocations)),
            signed_renewals=signed_renewals,
            other_jobs=indexes,
        )
        self._backup.write_index(index)
        chain_copy.mark_released()
        archive_error = self._archive_failures.first_error
        return replace(reports.pop(DEFAULT_JOB), other_jobs=reports, archive_error=archive_error)

    def _create_job_run(self, job: str) -> "_BackupRun":
        previous = self._previous.other_jobs.get(job) if self._previous else None
        run = _BackupRun(
            self._client.select_job(job), self._backup.select_job(job), previous, self._is_full
        )
        run._missing_rosters = self._missing_rosters  # A request for one takes a whole timeout.
        run._archive_failures = self._archive_failures
        return run

    async def _fetch_head(self, stored_entry: Entry | None) -> EncodedManifest:
        try:
            head = await self._client.get_head(self._read_pinned_manifests())
        except RequestError:
            await self._require_stored_job(stored_entry)
            raise
        await self._require_stored_head(head, stored_entry)
        return head

    async def _require_stored_job(self, stored_entry: Entry | None) -> None:
        """Only a recovery that the backup has not seen removes a job. A replica may just lag."""
        if not self._previous or (job := self._backup.job) == DEFAULT_JOB:
            return
        entry, _ = await self._client.select_job(DEFAULT_JOB).get_released_entry(0)
        is_recovered = stored_entry is None or not knows_recoveries(
            stored_entry.header, entry.header
        )
        if is_recovered and job not in upgrade_state(entry.state).state.job_names:
            raise _DiscardedJobError(job)

    async def _copy_job(
        self,
        state: ClusterState,
        items: list[EncodedManifest],
        entry: Entry,
        started_at: float,
        report_progress: ProgressCallback,
    ) -> BackupIndex:
        """Copy the blobs of this job, and return its index."""
        config = self._config
        verify_policy(config.authority_key, state.signed_policy, state.job)
        create_directory(self._backup.blobs.directory)
        self._archived_groups = state.archived_groups
        await self._copy_missing_evidence(items)
        whole_versions = await self._copy_versions(items, report_progress)
        if base := state.signed_base:
            verify_base(config.authority_key, base, items[-1].digest)
            has_frozen = await self._copy_frozen_part(len(items), base.frozen)
            if not (await self._copy_blob(len(items), "base", base.model) and has_frozen):
                self._incomplete_versions.add(len(items))
        return BackupIndex(
            federation_id=config.federation_id,
            authority_key=config.authority_key,
            created_at=started_at,
            head_version=len(items) - 1,
            head_digest=items[-1].digest,
            head_entry=entry.id,
            signed_base=base,
            rosters=tuple(blob for _, blob in sorted(self._rosters.values(), key=itemgetter(0))),
            signed_policy=state.signed_policy,
            settings=state.settings,
            whole_versions=whole_versions,
            omitted_deltas=frozenset(self._omitted_deltas),
            unverified_versions=frozenset(self._unverified_versions),
            has_redundancy=True,
        )

    def _create_report(self, index: BackupIndex, has_current_settings: bool) -> BackupReport:
        return BackupReport(
            index.head_version,
            index.head_digest.hex(),
            self._downloaded_count,
            has_current_settings,
            sorted(self._incomplete_versions | self._unverified_versions),
        )

    async def _select_entry(
        self, head: EncodedManifest, stored_entry: Entry | None
    ) -> tuple[Entry, bool]:
        """Return the newest entry, and whether a quorum has confirmed it. Otherwise it may lag."""
        entry, is_current = await self._client.get_released_entry(head.manifest.version)
        if not is_current and stored_entry and _is_later_entry(stored_entry.header, entry.header):
            entry = stored_entry
        return entry, is_current

    def _read_stored_entry(self) -> Entry | None:
        ledger, previous = self._backup.ledger, self._previous
        entry_id = previous.head_entry if previous else ledger.read_released()
        return ledger.read_entry(entry_id) if entry_id else None

    def _read_pinned_manifests(self) -> list[EncodedManifest]:
        """Return the stored versions if they link an older pin, whose record may be lost."""
        previous, pins = self._previous, self._client.watermark.list_pins()
        with contextlib.suppress(ProtocolError):
            if previous and any(version < previous.head_version for version, _ in pins):
                return read_history(self._backup, previous).select_job(self._backup.job).manifests
        return []

    async def _require_stored_head(self, head: EncodedManifest, entry: Entry | None) -> None:
        """Refuse to continue a backup that has a version which the cluster has lost."""
        if self._previous:
            version, digest = self._previous.head_version, self._previous.head_digest
        elif entry and entry.job_id == self._backup.job:
            state = upgrade_state(entry.state).state
            version, digest = state.head_manifest.version, state.head_digest
        elif items := self._backup.scan_manifest_files():
            version, digest = len(items) - 1, items[-1].digest
        else:
            return
        if not await self._client.has_ancestor(head, version, digest):
            raise ConfigurationError(
                f"{self._backup.path} holds version {version}"
                f"{format_job_suffix(self._backup.job)}, which the cluster at version "
                f"{head.manifest.version} does not. Keep this backup; after a restore that lost "
                "versions, back up to a new directory"
            )

    async def _copy_renewals(self, blob: BlobRef | None) -> bytes | None:
        """A list that no replica has is omitted, because `authority sync` sends it again."""
        if blob is not None:
            with contextlib.suppress(UnavailableError):
                if (data := _read_and_protect(self._backup.blobs, blob)) is None:
                    data = await self._client.get_signed_renewals(blob.digest)
                    _write_protected(self._backup.blobs, blob, data)
                return data
        return self._previous.signed_renewals if self._previous else None

    async def _copy_rosters(
        self, records: Mapping[str, bytes], items: list[EncodedManifest], state: ClusterState
    ) -> None:
        for key, value in records.items():
            if key.startswith(get_roster_key(b"")):
                with contextlib.suppress(MissingFileError):
                    await self._copy_roster(wire.decode(value, BlobRef).digest)
        if state.roster.digest in self._missing_rosters:
            self._incomplete_versions.add(len(items))
        self._mark_versions_of_missing_rosters(items)

    def _mark_versions_of_missing_rosters(self, items: list[EncodedManifest]) -> None:
        """A missing roster leaves the index, so only its versions make a later run request it."""
        for manifest in (item.manifest for item in items if self._missing_rosters):
            data = manifest.evidence and self._backup.read_blob(manifest.evidence)
            if data and chain.get_roster_digest(data) in self._missing_rosters:
                self._unverified_versions.add(manifest.version)

    def _has_blob(self, store: BlobStore, blob: BlobRef) -> bool:
        """A file that is read is corrected if necessary, and gets its parity file."""
        if not self._is_full and store.has_blob(blob) and get_parity_path(store, blob).exists():
            return True
        return _read_and_protect(store, blob) is not None

    async def _copy_roster(self, digest: bytes) -> Roster:
        if digest in self._missing_rosters:
            raise MissingFileError(f"no replica has the roster with digest {digest.hex()}")
        if (
            data := _read_and_protect(self._backup.federation.blobs, BlobRef(0, digest, 0))
        ) is None:
            try:
                data = await self._client.get_signed_roster(digest)
            except MissingFileError:
                self._missing_rosters.add(digest)
                raise
            _write_protected(self._backup.federation.blobs, wire.create_blob_ref(0, data), data)
        roster = verify_roster(self._config.authority_key, data)
        self._rosters[digest] = (roster.serial, wire.create_blob_ref(0, data))
        return roster

    async def _copy_missing_evidence(self, items: list[EncodedManifest]) -> None:
        """Verify and store the certificates of new or damaged versions."""
        known_count = self._previous.head_version + 1 if self._previous else 1

        def is_needed(item: EncodedManifest) -> bool:
            blob, version = item.manifest.evidence, item.manifest.version
            return (
                version >= known_count
                or version in self._unverified_versions
                or (blob is not None and not self._has_blob(self._backup.blobs, blob))
            )

        for should_copy, group in itertools.groupby(items, is_needed):
            if should_copy:
                await self._copy_evidence(list(group))

    async def _copy_evidence(self, items: list[EncodedManifest]) -> None:
        roster, roster_digest = None, b""
        missing_versions = {item.manifest.version for item in items} - {0}
        async for item, data in iterate_available_evidence(self._client, items):
            if roster_digest != chain.get_roster_digest(data):
                roster, roster_digest = None, chain.get_roster_digest(data)
                with contextlib.suppress(MissingFileError):
                    roster = await self._copy_roster(roster_digest)
            if roster is None:
                self._unverified_versions.add(item.manifest.version)
            else:
                chain.verify_evidence(
                    item.manifest, data, roster, self._config.authority_key, job=self._backup.job
                )
                self._unverified_versions.discard(item.manifest.version)
            blob = item.manifest.evidence
            if blob and not self._has_blob(self._backup.blobs, blob):
                _write_protected(self._backup.blobs, blob, data)
                self._downloaded_count += 1
            missing_versions.discard(item.manifest.version)
        self._incomplete_versions |= missing_versions

    async def _copy_versions(
        self, items: list[EncodedManifest], report_progress: ProgressCallback
    ) -> frozenset[int]:
        """Return the versions whose models are stored."""
        previous, backup = self._previous, self._backup
        manifests = [item.manifest for item in items]
        whole_versions: set[int] = set()
        model: BytesLike | None = None
        has_model = False
        for version, (item, manifest) in enumerate(zip(items, manifests, strict=True)):
            delta, base = await self._copy_delta(manifest), manifest.signed_base
            has_base = base is None or await self._copy_blob(version, "base", base.model)
            has_model = has_model and delta is not None
            if previous and version <= previous.head_version:
                # Each request for a lost model takes the client's whole timeout.
                should_retry = self._is_full or item is items[-1]
                is_stored = manifest.model in previous.list_blobs(manifest)
                is_whole = is_stored or (should_retry and not has_model)
            elif delta is None or not has_model or is_snapshot(manifest):
                is_whole, model = True, None
            else:
                model = model or backup.read_model(manifests[:version])
                model = model and rebuild_model(model, backup.read_blob(delta) or b"", manifest)
                is_whole, has_model = model is None, model is not None
            if is_whole and await self._copy_blob(version, "model", manifest.model):
                whole_versions.add(version)
                has_model = True
                if manifest.delta != delta:
                    self._omitted_deltas.add(version)
            has_frozen = await self._copy_frozen_part(version, manifest.frozen)
            if not (has_model and has_base and has_frozen):
                self._incomplete_versions.add(version)
            report_progress(version + 1, len(items))
        return frozenset(whole_versions)

    async def _copy_frozen_part(self, version: int, blob: BlobRef | None) -> bool:
        """Many versions name one part, which each run reads or requests only once."""
        if blob is not None and blob not in self._has_frozen_part:
            self._has_frozen_part[blob] = await self._copy_blob(version, "frozen", blob)
        return blob is None or self._has_frozen_part[blob]

    async def _copy_delta(self, manifest: Manifest) -> BlobRef | None:
        """Return the delta if the backup now has it."""
        is_omitted = self._previous and manifest.version in self._previous.omitted_deltas
        if manifest.delta is None or (is_omitted and not self._is_full):
            return None
        is_copied = await self._copy_blob(manifest.version, "delta", manifest.delta)
        return manifest.delta if is_copied else None

    async def _copy_blob(
        self, version: int, kind: Literal["model", "delta", "base", "frozen"], blob: BlobRef
    ) -> bool:
        """Return False if neither the backup nor the cluster has the file."""
        store, failures = self._backup.blobs, self._archive_failures
        is_archived = blob.attempt and is_version_archived(self._archived_groups, version)
        if not self._has_blob(store, blob):
            if is_archived and failures.should_skip(self._backup.job, version):
                return False
            file = io.BytesIO()
            try:
                await self._client.download_blob(version, kind, blob, file)
            except MissingFileError:
                return False
            except ArchiveOutageError as error:
                failures.record_error(self._backup.job, version, error)
                return False
            _write_protected(store, blob, file.getbuffer())
            self._downloaded_count += 1
        if is_archived:
            failures.consecutive_count = 0
        return True


def _is_later_entry(stored: EntryHeader, served: EntryHeader) -> bool:
    """A replica without a quorum may lag behind the previous run, or may have missed a recovery.

    A recovery entry without a successor may never have taken effect, so it does not count.
    """
    is_unused = is_recovery_entry(stored)
    return not is_unused and knows_recoveries(stored, served) and stored.position > served.position


def _write_protected(store: BlobStore, blob: BlobRef, data: BytesLike) -> None:
    store.write_known_blob(blob, data)
    write_parity(store, blob, data)


def _read_and_protect(store: BlobStore, blob: BlobRef) -> bytes | None:
    """A file that cannot be corrected stays as it is, until a verified copy replaces it."""
    if (data := read_intact_blob(store, blob)) is not None:
        write_parity(store, blob, data)
    elif (data := correct_blob(store, blob)) is not None:
        _write_protected(store, blob, data)
    return data
