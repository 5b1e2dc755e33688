"""An online, incremental copy of every version, with the rosters, the policy and the settings.

Invariant: `backup.json` is replaced last, so it names only files that are durable. An interrupted
run leaves the previous backup intact. Files are named by digest and never deleted. A model is left
out only after the files in the backup have rebuilt its digest.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import Literal

from secagg.administration.client import ClusterClient, EncodedManifest
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.configuration import Config, encode_config, read_config
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.protocol import chain, wire
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.operations import AuditRecord
from secagg.protocol.settings import Settings
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.blobs import BlobStore
from secagg.storage.files import acquire_lock, sync_directory, write_durably
from secagg.storage.history import (
    is_snapshot,
    list_stored_blobs,
    read_intact_blob,
    read_model,
    rebuild_model,
)


class BackupIndex(Config, frozen=True, kw_only=True):
    created_at: float
    head_version: int
    head_digest: bytes
    """Of the manifest. Each manifest names the previous one, and its blobs."""
    rosters: tuple[BlobRef, ...]
    """In order of their serial numbers."""
    signed_policy: bytes | None
    settings: Settings | None
    """None, like `signed_policy`, if no run has reached a leader."""
    whole_versions: frozenset[int] | None = None
    """The versions whose models are stored. None, in a backup of release 0.1.0, means all."""
    audit_records: tuple[AuditRecord, ...] = ()

    def list_blobs(self, manifest: Manifest) -> list[BlobRef]:
        is_whole = self.whole_versions is None or manifest.version in self.whole_versions
        return list_stored_blobs(manifest, is_whole=is_whole)


@dataclass(frozen=True)
class BackupReport:
    head_version: int
    head_manifest_digest: str
    downloaded_blob_count: int
    has_current_settings: bool


class Backup:
    def __init__(self, path: Path) -> None:
        self.path, self.index_path = path, path / "backup.json"
        self.blobs, self.manifests = BlobStore(path / "blobs"), BlobStore(path / "manifests")

    def read_index(self) -> BackupIndex:
        if not self.index_path.exists():
            raise ConfigurationError(
                f"{self.index_path} does not exist; pass a directory that `secagg backup` completed"
            )
        return read_config(self.index_path, BackupIndex)

    def read_blob(self, blob: BlobRef) -> bytes:
        return _read_verified(self.blobs, blob)

    def read_manifests(self, index: BackupIndex) -> list[EncodedManifest]:
        items: list[EncodedManifest] = []
        digest: bytes | None = index.head_digest
        while digest is not None:
            items.append(EncodedManifest(_read_verified(self.manifests, BlobRef(0, digest, 0))))
            digest = items[-1].manifest.previous_digest
        items.reverse()
        if [item.manifest.version for item in items] != list(range(index.head_version + 1)):
            raise ProtocolError(f"{self.path} does not hold versions 0 to {index.head_version}")
        return items

    def verify_files(
        self,
        index: BackupIndex,
        report_progress: ProgressCallback = ignore_progress,
        last_version: int | None = None,
    ) -> tuple[list[EncodedManifest], BytesLike]:
        """Check every digest, link and signature up to `last_version`, without writing.

        Returns all manifests, and the model of `last_version` or of the head.
        """
        items = self.read_manifests(index)
        manifests = [item.manifest for item in items]
        if last_version is not None:
            del manifests[last_version + 1 :]
        rosters = {
            blob.digest: verify_roster(index.authority_key, self.read_blob(blob))
            for blob in index.rosters
        }
        if index.signed_policy is not None:
            policy = verify_policy(index.authority_key, index.signed_policy)
            if policy.genesis_digest != items[0].digest:
                raise ProtocolError("version 0 is not the one that the authority signed")
        for count, manifest in enumerate(manifests, 1):
            contents = {blob: self.read_blob(blob) for blob in index.list_blobs(manifest)}
            if manifest.version:
                evidence = contents[manifest.evidence] if manifest.evidence else b""
                if (roster := rosters.get(chain.get_roster_digest(evidence))) is None:
                    raise ProtocolError(
                        f"{self.index_path} lacks the roster of version {manifest.version}"
                    )
                chain.verify_evidence(manifest, evidence, roster, index.authority_key)
            report_progress(count, len(manifests))
        if (model := read_model(self.blobs, manifests)) is None:
            raise ProtocolError(f"{self.path} does not rebuild version {manifests[-1].version}")
        return items, model

    @contextlib.contextmanager
    def lock_for_writing(self) -> Iterator[None]:
        lock_path = self.path / "backup.lock"
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self.path.parent)
        names = {path.name for path in self.path.iterdir()} - {"lost+found"}
        if names and not names & {lock_path.name, self.index_path.name}:
            raise ConfigurationError(
                f"{self.path} is neither empty nor a backup; choose another path"
            )
        with lock_path.open("ab") as file:
            acquire_lock(file.fileno(), f"another backup is writing to {self.path}")
            yield


def _read_verified(store: BlobStore, blob: BlobRef) -> bytes:
    if (data := read_intact_blob(store, blob)) is None:
        raise ProtocolError(
            f"{store.get_path(blob.attempt, blob.digest)} is missing or corrupt; repair it from "
            "the cluster with `secagg backup --full`, or use another copy of the backup"
        )
    return data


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
        return await _BackupRun(client, backup, is_full).run(report_progress)


class _BackupRun:
    def __init__(self, client: ClusterClient, backup: Backup, is_full: bool) -> None:
        self._client, self._backup, self._is_full = client, backup, is_full
        self._config = client.directory.config
        self._previous = backup.read_index() if backup.index_path.exists() else None
        self._rosters: dict[bytes, tuple[int, BlobRef]] = {}
        self._downloaded_count = 0

    async def run(self, report_progress: ProgressCallback) -> BackupReport:
        client, previous, config = self._client, self._previous, self._config
        if previous and previous.federation_id != config.federation_id:
            raise ConfigurationError(f"{self._backup.path} is a backup of another federation")
        items = await client.list_manifests()
        if previous and not any(item.digest == previous.head_digest for item in items):
            raise ConfigurationError(
                f"{self._backup.path} holds version {previous.head_version}, which the cluster at "
                f"version {len(items) - 1} does not. Keep this backup; after a restore that lost "
                "versions, back up to a new directory"
            )
        for blob in previous.rosters if previous else ():
            await self._copy_roster(blob.digest)
        policies = [previous.signed_policy] if previous and previous.signed_policy else []
        policies += await self._copy_evidence(items)
        whole_versions = await self._copy_versions(items, report_progress)
        settings, status = previous.settings if previous else None, None
        audit_records = list(previous.audit_records if previous else ())
        with contextlib.suppress(UnavailableError):  # The versions can be read without a quorum.
            status = await client.get_status()
            start = audit_records[-1].sequence_number + 1 if audit_records else 0
            audit_records += await client.list_audit_records(start)
        if status is not None:
            await self._copy_roster(status.roster_digest)
            policies, settings = [*policies, status.signed_policy], status.settings
        index = BackupIndex(
            federation_id=config.federation_id,
            authority_key=config.authority_key,
            created_at=time.time(),
            head_version=len(items) - 1,
            head_digest=items[-1].digest,
            rosters=tuple(blob for _, blob in sorted(self._rosters.values(), key=itemgetter(0))),
            signed_policy=max(
                policies,
                key=lambda policy: verify_policy(config.authority_key, policy).serial,
                default=None,
            ),
            settings=settings,
            whole_versions=whole_versions,
            audit_records=tuple(audit_records),
        )
        write_durably(self._backup.index_path, encode_config(index))
        return BackupReport(
            index.head_version, index.head_digest.hex(), self._downloaded_count, status is not None
        )

    def _has_blob(self, store: BlobStore, blob: BlobRef) -> bool:
        if self._is_full:
            return store.verify_blob(blob.attempt, blob.digest) is not None
        return store.has_blob(blob)

    async def _copy_roster(self, digest: bytes) -> None:
        if digest in self._rosters:
            return
        stored = self._backup.blobs.read_blob(0, digest)
        data = await self._client.get_signed_roster(digest) if stored is None else bytes(stored)
        roster = verify_roster(self._config.authority_key, data)
        if stored is None:
            self._backup.blobs.write_blob(0, data)
        self._rosters[digest] = (roster.serial, wire.create_blob_ref(0, data))

    async def _copy_evidence(self, items: list[EncodedManifest]) -> set[bytes]:
        """Verify and store the certificates of new or damaged versions. Return their policies."""
        known_count = self._previous.head_version + 1 if self._previous else 1
        start = next(
            (
                item.manifest.version
                for item in items[:known_count]
                if item.manifest.evidence
                and not self._has_blob(self._backup.blobs, item.manifest.evidence)
            ),
            known_count,
        )
        policies = set()
        async for item, data in self._client.iterate_evidence(items[start:]):
            roster_digest = chain.get_roster_digest(data)
            roster = await self._client.get_roster(roster_digest)
            evidence = chain.verify_evidence(
                item.manifest, data, roster, self._config.authority_key
            )
            policies.add(evidence.signed_policy)
            await self._copy_roster(roster_digest)
            blob = item.manifest.evidence
            if blob and not self._has_blob(self._backup.blobs, blob):
                self._backup.blobs.write_known_blob(blob, data)
                self._downloaded_count += 1
        return policies

    async def _copy_versions(
        self, items: list[EncodedManifest], report_progress: ProgressCallback
    ) -> frozenset[int]:
        """Return the versions whose models are stored."""
        previous, blobs = self._previous, self._backup.blobs
        manifests = [item.manifest for item in items]
        whole_versions: set[int] = set()
        model: BytesLike | None = None
        for version, (item, manifest) in enumerate(zip(items, manifests, strict=True)):
            if manifest.delta:
                await self._copy_blob(version, "delta", manifest.delta)
            if manifest.signed_base:
                await self._copy_blob(version, "base", manifest.signed_base.model)
            if previous and version <= previous.head_version:
                is_whole = manifest.model in previous.list_blobs(manifest)
            elif manifest.delta is None or is_snapshot(manifest):
                is_whole, model = True, None
            else:
                base = model or read_model(blobs, manifests[:version])
                model = base and rebuild_model(
                    base, self._backup.read_blob(manifest.delta), manifest
                )
                is_whole = model is None
            if is_whole:
                whole_versions.add(version)
                await self._copy_blob(version, "model", manifest.model)
            if not self._has_blob(self._backup.manifests, wire.create_blob_ref(0, item.data)):
                self._backup.manifests.write_blob(0, item.data)
            report_progress(version + 1, len(items))
        return frozenset(whole_versions)

    async def _copy_blob(
        self, version: int, kind: Literal["model", "delta", "base"], blob: BlobRef
    ) -> None:
        if self._has_blob(self._backup.blobs, blob):
            return
        path = self._backup.blobs.get_path(blob.attempt, blob.digest)
        path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = path.with_suffix(".part")
        with partial_path.open("wb") as file:
            await self._client.download_blob(version, kind, blob, file)
            file.flush()
            os.fsync(file.fileno())
        partial_path.replace(path)
        sync_directory(path.parent)
        sync_directory(self._backup.blobs.directory)
        self._downloaded_count += 1
