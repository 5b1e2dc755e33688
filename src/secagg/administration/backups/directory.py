"""The files of a backup: an index, the ledger's released chain, and the blobs.

The default job's blobs and the rosters are in `blobs/`, and each other job's in `jobs/NAME/blobs/`.
The index and each ledger entry have two copies, and each blob has a parity file. A backup of a
release before the ledger has a file for each manifest instead, and its other records in the index.
"""

import contextlib
import copy
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from secagg.administration.queries.client import EncodedManifest
from secagg.configuration import Config, encode_config, get_job_directory, read_config
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol import wire
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AuditRecord
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.blobs import BlobStore
from secagg.storage.files import (
    CorruptFileError,
    acquire_lock,
    create_directory,
    delete_temporary_files,
    read_from_disk,
    read_state_file,
    sync_directory,
    write_durably,
    write_state_file,
)
from secagg.storage.history import assemble_model, is_snapshot, list_stored_blobs, read_intact_blob
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import Entry, EntryId, decode_entry
from secagg.storage.parity import correct_blob, get_parity_path, has_intact_parity

REPAIR_REMEDY = "Repair the backup with `secagg backup --full`, or use another copy of it"


class BackupIndex(Config, frozen=True, kw_only=True):
    """The table of contents of a backup, which each run replaces as its last step.

    It names only durable files, and the files that it omits do not belong to the backup. It repeats
    the policy, the settings and the revocations, in case the newest ledger entry is lost.
    """

    created_at: float
    head_version: int
    head_digest: bytes
    """The digest of the manifest of `head_version`. Each manifest names the previous one, and its
    blobs."""
    head_entry: EntryId | None = None
    """The newest released ledger entry. None in a backup of a release before the ledger."""
    rosters: tuple[BlobRef, ...]
    """Every stored roster, in the order of their serial numbers."""
    signed_policy: bytes | None
    settings: Settings | None
    """None, like `signed_policy`, if no run of a release before the ledger reached a leader."""
    whole_versions: frozenset[int] | None = None
    """The versions whose models are stored. None, in a backup of release 0.1.0, means all."""
    audit_records: tuple[AuditRecord, ...] = ()
    """The command log of a backup without a ledger."""
    omitted_deltas: frozenset[int] = frozenset()
    """The versions that are stored whole because the cluster has lost their delta."""
    signed_revocations: tuple[bytes, ...] = ()
    signed_renewals: bytes | None = None
    signed_base: SignedBase | None = None
    """The pending base of the round after `head_version`."""
    unverified_versions: frozenset[int] = frozenset()
    """The versions whose certificates are stored without a roster. Each run requests it again."""
    has_redundancy: bool = False
    """Whether the run wrote `backup.bin` and parity files. Releases 0.1.0 and 0.2.0 did not."""
    aggregator_names: tuple[str, ...] = ()
    """The expected aggregators of a backup without a ledger."""
    other_jobs: dict[str, "BackupIndex"] = {}  # noqa: RUF012 - msgspec copies the default
    """By name, the index of each job but the default one. One write thus replaces them all."""

    @property
    def job_indexes(self) -> dict[str, "BackupIndex"]:
        return {DEFAULT_JOB: self, **self.other_jobs}

    @property
    def head_versions(self) -> dict[str, int]:
        return {job: index.head_version for job, index in self.job_indexes.items()}

    def list_blobs(self, manifest: Manifest) -> list[BlobRef]:
        is_whole = self.whole_versions is None or manifest.version in self.whole_versions
        is_whole = is_whole or is_snapshot(manifest)
        omitted = manifest.delta if manifest.version in self.omitted_deltas else None
        return [blob for blob in list_stored_blobs(manifest, is_whole=is_whole) if blob != omitted]


def _has_index(path: Path, index: BackupIndex) -> bool:
    """JSON does not preserve the types of the values in `audit_records`."""
    expected = msgspec.json.decode(encode_config(index), type=BackupIndex)
    with contextlib.suppress(ConfigurationError):
        return read_config(path, BackupIndex) == expected
    return False


class Backup:
    """The files of one backup directory, with the blobs of one job.

    A read verifies the digest and tolerates damage: it tries the second copy or the parity file,
    and then the fallbacks. It adds each damaged file to `corrected_paths` or `lost_paths`, from
    which the caller builds its report.
    """

    def __init__(
        self,
        path: Path,
        read_fallback_blob: Callable[[str, BlobRef], bytes | None] = lambda _job, _blob: None,
        fallback_ledgers: Sequence[LedgerDirectory] = (),
    ) -> None:
        """`read_fallback_blob` returns a job's verified blob from outside the backup, or None."""
        self._read_fallback_blob = read_fallback_blob
        self.fallback_ledgers = fallback_ledgers
        self.path = path
        self.job = DEFAULT_JOB
        self.federation = self
        """The default job's part, whose blobs include the rosters and the renewals."""
        self.index_path = path / "backup.json"
        self._pending_index_path = path / "backup.json.new"
        self.checked_index_path = path / "backup.bin"
        self.ledger = LedgerDirectory(path / "ledger", has_two_copies=True)
        self.blobs = BlobStore(path / "blobs")
        self.manifests = BlobStore(path / "manifests")
        """Only a release before the ledger wrote these."""
        self.corrected_paths: set[Path] = set()
        """The damaged files whose content a read has recovered."""
        self.lost_paths: set[Path] = set()
        self._should_verify_parity = False

    def select_job(self, job: str) -> "Backup":
        """Return the part that has the blobs of `job`. It shares the ledger and the damage."""
        other = copy.copy(self)
        other.job = job
        other.blobs = BlobStore(get_job_directory(self.path, job) / "blobs")
        return other

    def has_index(self) -> bool:
        return self.checked_index_path.exists() or self.index_path.exists()

    def read_index(self) -> BackupIndex:
        """`backup.json` has no checksum, so it is read only if its copy is absent or damaged."""
        if not self.has_index():
            raise ConfigurationError(
                f"{self.index_path} does not exist; pass a directory that `secagg backup` completed"
            )
        try:
            return wire.decode(read_state_file(self.checked_index_path), BackupIndex)
        except (OSError, CorruptFileError) as error:
            if not isinstance(error, FileNotFoundError):
                self.corrected_paths.add(self.checked_index_path)
        return read_config(self.index_path, BackupIndex)

    def verify_redundancy(self, index: BackupIndex) -> None:
        """Check the index's copy now, and the parity file of each file that is read later."""
        if not index.has_redundancy:
            return
        self._should_verify_parity = True
        if not self.checked_index_path.exists():
            self.corrected_paths.add(self.checked_index_path)
        if not any(_has_index(path, index) for path in (self._pending_index_path, self.index_path)):
            self.corrected_paths.add(self.index_path)

    def write_index(self, index: BackupIndex) -> None:
        """The copy is durable first, so that the index has one wherever a run is killed."""
        with contextlib.suppress(ConfigurationError):
            if self._pending_index_path.exists() and _has_index(
                self._pending_index_path, self.read_index()
            ):
                self._install_pending_index()
        write_durably(self._pending_index_path, encode_config(index))
        write_state_file(self.checked_index_path, wire.encode(index))
        self._install_pending_index()

    def _install_pending_index(self) -> None:
        self._pending_index_path.replace(self.index_path)
        sync_directory(self.path)

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        """Read both copies from the disk, and not from the page cache."""
        entry, damaged_paths = None, []
        for path in self.ledger.list_paths(entry_id):
            with contextlib.suppress(OSError):
                if wire.compute_digest(data := read_from_disk(path)) == entry_id.digest:
                    entry = entry or decode_entry(data)
                    continue
            damaged_paths.append(path)
        (self.corrected_paths if entry else self.lost_paths).update(damaged_paths)
        fallbacks = (ledger.read_entry(entry_id) for ledger in self.fallback_ledgers)
        return entry or next(filter(None, fallbacks), None)

    def read_fallback_blob(self, blob: BlobRef) -> bytes | None:
        return self._read_fallback_blob(self.job, blob)

    def read_blob(self, blob: BlobRef) -> bytes | None:
        return self._read_file(self.blobs, blob) or self.read_fallback_blob(blob)

    def _read_file(self, store: BlobStore, blob: BlobRef) -> bytes | None:
        if (data := read_intact_blob(store, blob)) is None:
            data = correct_blob(store, blob)
            paths = self.lost_paths if data is None else self.corrected_paths
            paths.add(store.get_path(blob.attempt, blob.digest))
        elif self._should_verify_parity and not has_intact_parity(store, blob, data):
            self.corrected_paths.add(get_parity_path(store, blob))
        return data

    def read_model(self, manifests: Sequence[Manifest]) -> BytesLike | None:
        """Return the model of the last of `manifests`. An absent whole model is not damage."""
        return assemble_model(
            lambda blob: (
                read_intact_blob(self.blobs, blob)
                or correct_blob(self.blobs, blob)
                or self.read_fallback_blob(blob)
            ),
            manifests,
        )

    def read_manifest_files(self, index: BackupIndex) -> list[EncodedManifest]:
        """Return the versions of a backup without a ledger, up to the first one that is lost."""
        items: list[EncodedManifest] = []
        digest: bytes | None = index.head_digest
        while digest is not None:
            if (data := self._read_file(self.manifests, BlobRef(0, digest, 0))) is None:
                return self.scan_manifest_files()[: index.head_version + 1]
            items.append(EncodedManifest(data))
            digest = items[-1].manifest.previous_digest
        items.reverse()
        if [item.manifest.version for item in items] != list(range(index.head_version + 1)):
            raise ProtocolError(f"{self.path} does not hold versions 0 to {index.head_version}")
        return items

    def scan_manifest_files(self) -> list[EncodedManifest]:
        """Follow the links forward. An interrupted run before a recovery can have left a fork."""
        successors: dict[bytes | None, list[EncodedManifest]] = defaultdict(list)
        for digest in self.manifests.list_digests(0):
            if data := self._read_file(self.manifests, BlobRef(0, digest, 0)):
                item = EncodedManifest(data)
                successors[item.manifest.previous_digest].append(item)
        items: list[EncodedManifest] = []
        while len(candidates := successors[items[-1].digest if items else None]) == 1:
            items += candidates
        return items

    @contextlib.contextmanager
    def lock_for_writing(self) -> Iterator[None]:
        lock_path = self.path / "backup.lock"
        create_directory(self.path.parent, 0o777)
        self.path.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self.path.parent)
        names = {path.name for path in self.path.iterdir()} - {"lost+found"}
        if names and not names & {lock_path.name, self.index_path.name}:
            raise ConfigurationError(
                f"{self.path} is neither empty nor a backup; choose another path"
            )
        with lock_path.open("ab") as file:
            acquire_lock(file.fileno(), f"another backup is writing to {self.path}")
            for pattern in ("blobs/*/", "blobs-parity/", "jobs/*/blobs/*/", "jobs/*/blobs-parity/"):
                for directory in self.path.glob(pattern):
                    delete_temporary_files(directory)
            self.ledger.delete_temporary_files()
            yield
