"""An online, incremental copy of every version, with the rosters, the policy and the settings.

Invariant: `backup.json` is replaced last, so it names only files that are durable. An interrupted
run leaves the previous backup intact. Files are named by digest and never deleted.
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
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.settings import Settings
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import BlobStore, map_file
from secagg.storage.files import acquire_lock, sync_directory, write_durably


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

    def read_blob(self, blob: BlobRef) -> memoryview:
        return _read_verified(self.blobs.get_path(blob.attempt, blob.digest), blob.digest)

    def read_manifests(self, index: BackupIndex) -> list[EncodedManifest]:
        items: list[EncodedManifest] = []
        digest: bytes | None = index.head_digest
        while digest is not None:
            data = _read_verified(self.manifests.get_path(0, digest), digest)
            items.append(EncodedManifest(bytes(data)))
            digest = items[-1].manifest.previous_digest
        items.reverse()
        if [item.manifest.version for item in items] != list(range(index.head_version + 1)):
            raise ProtocolError(f"{self.path} does not hold versions 0 to {index.head_version}")
        return items

    def verify_files(
        self, index: BackupIndex, report_progress: ProgressCallback = ignore_progress
    ) -> list[EncodedManifest]:
        """Check every digest, link and signature without writing, and return the manifests."""
        items = self.read_manifests(index)
        rosters = {
            blob.digest: verify_roster(index.authority_key, bytes(self.read_blob(blob)))
            for blob in index.rosters
        }
        if index.signed_policy is not None:
            policy = verify_policy(index.authority_key, index.signed_policy)
            if policy.genesis_digest != items[0].digest:
                raise ProtocolError("version 0 is not the one that the authority signed")
        for count, item in enumerate(items, 1):
            contents = {blob: self.read_blob(blob) for blob in item.manifest.blobs}
            if item.manifest.version:
                blob = item.manifest.evidence
                evidence = bytes(contents[blob]) if blob else b""
                if (roster := rosters.get(chain.get_roster_digest(evidence))) is None:
                    raise ProtocolError(
                        f"{self.index_path} lacks the roster of version {item.manifest.version}"
                    )
                chain.verify_evidence(item.manifest, evidence, roster, index.authority_key)
            report_progress(count, len(items))
        return items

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


def _read_verified(path: Path, digest: bytes) -> memoryview:
    with contextlib.suppress(FileNotFoundError):
        if wire.compute_digest(data := map_file(path)) == digest:
            return data
    raise ProtocolError(
        f"{path} is missing or corrupt; repair it from the cluster with `secagg backup --full`, "
        "or use another copy of the backup"
    )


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
        for count, item in enumerate(items, 1):
            await self._copy_version(item)
            report_progress(count, len(items))
        settings, status = previous.settings if previous else None, None
        with contextlib.suppress(UnavailableError):  # The versions can be read without a quorum.
            status = await client.get_status()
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
        )
        write_durably(self._backup.index_path, encode_config(index))
        return BackupReport(
            index.head_version, index.head_digest.hex(), self._downloaded_count, status is not None
        )

    def _has_blob(self, store: BlobStore, blob: BlobRef) -> bool:
        if self._is_full:
            return store.read_blob(blob.attempt, blob.digest) is not None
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

    async def _copy_version(self, item: EncodedManifest) -> None:
        manifest = item.manifest
        await self._copy_blob(manifest.version, "model", manifest.model)
        if manifest.delta:
            await self._copy_blob(manifest.version, "delta", manifest.delta)
        if not self._has_blob(self._backup.manifests, wire.create_blob_ref(0, item.data)):
            self._backup.manifests.write_blob(0, item.data)

    async def _copy_blob(
        self, version: int, kind: Literal["model", "delta"], blob: BlobRef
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
