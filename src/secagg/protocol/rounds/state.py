"""The replicated state of a cluster: one small record that names blobs by digest.

Every change is a compare-and-swap of this record, so that two leaders cannot both succeed.
"""

from collections.abc import Iterable
from enum import StrEnum
from functools import cached_property

from msgspec.structs import replace

from secagg.protocol.manifest import Certificate, Manifest, Statement
from secagg.protocol.operations import AttemptRecord, Exclusion
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.outliers import TypicalSizes
from secagg.protocol.vector.precision import Scales
from secagg.protocol.wire import BlobRef, Document, compute_digest, decode


class Phase(StrEnum):
    KEYS = "keys"
    SHARES = "shares"
    UPLOAD = "upload"
    CONFIRM = "confirm"
    REVEAL = "reveal"
    """The committee opens the trailer. A calibration ends here."""
    PUBLISH = "publish"
    """It opens the vector. This lasts until publication, as revealed shares are never stored."""


class ShareTableRef(Document, frozen=True):
    senders: bytes
    blob: BlobRef


class Checkpoint(Document, frozen=True, kw_only=True):
    """One node's sum of the uploads of `members`, stored on a majority of replicas."""

    source: str
    """Unique to one running sum. A checkpoint supersedes the previous one of its source."""
    sequence_number: int
    run: bytes
    members: bytes
    """A bitmap of positions."""
    partial_sum: BlobRef
    self_mask_shares: tuple[ShareTableRef, ...]


class Run(Document, frozen=True, kw_only=True):
    descriptor: bytes
    phase: Phase = Phase.KEYS
    phase_started_at: float
    key_holders: bytes = b""
    key_table: BlobRef | None = None
    mask_key_shares: ShareTableRef | None = None
    """Its senders are the participant list."""
    encoding: bytes = b""
    group_key_offsets: BlobRef | None = None
    """None unless the encoding names metrics."""
    possible_sets: tuple[bytes, ...] = ()
    """Those of `KeysAnswer`. Each run ranks them again, and none makes a round wait."""
    deferred: bytes = b""
    """Participants whose uploads nodes hold but do not add; see `survivor_search`."""
    revealed_positions: bytes = b""
    """Participants that may upload only the result that they last sent on this base."""
    checkpoints: tuple[Checkpoint, ...] = ()
    """No two have a member in common. Their union is the survivor set."""
    statement: Statement | None = None
    signed_waivers: tuple[bytes, ...] = ()
    certificate: Certificate | None = None
    exclusions: dict[int, Exclusion] = {}  # noqa: RUF012 - msgspec copies the default
    upload_cutoff_at: float | None = None

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.descriptor)


class Attempt(Document, frozen=True, kw_only=True):
    """Keeps the settings and the membership that were current when it opened."""

    number: int
    opened_at: float
    settings: Settings
    signed_policy: bytes
    roster: BlobRef
    run: Run
    calibration_seconds: float = 0.0
    """Not counted toward the deadlines, so that the main run has the time of any other."""

    @property
    def upload_deadline(self) -> float:
        return self.opened_at + self.calibration_seconds + self.settings.upload_window_seconds

    @property
    def deadline(self) -> float:
        return self.opened_at + self.calibration_seconds + self.settings.round_seconds


class ClusterState(Document, frozen=True, kw_only=True):
    epoch: int = 0
    leader: str = ""
    sequence_number: int = 0
    """Increases with every commit."""
    updated_at: float = 0.0
    head: bytes
    """The encoded manifest of the newest version."""
    signed_base: SignedBase | None = None
    """Set by a revert or a replacement, until the next version."""
    base_extends_head: bool = False
    """Whether `signed_base` holds all of the head's values, in their positions."""
    signed_policy: bytes
    roster: BlobRef
    settings: Settings
    attempt: Attempt | None = None
    last_attempt: AttemptRecord | None = None
    attempt_count: int = 0
    first_prunable_attempt: int = 1
    """Raised by a restore. Blobs of earlier attempts may be the last copies of lost versions."""
    abort_count: int = 0
    """Consecutive aborts since the last version."""
    slot_at: float | None = None
    """The cadence slot in which the last attempt opened."""
    next_sample: bytes | None = None
    scales: Scales | None = None
    typical_sizes: TypicalSizes = TypicalSizes()
    revealed_sets: tuple[bytes, ...] = ()
    trailer_sets: tuple[bytes, ...] = ()
    """These two are the fields of `known_sums`."""
    recent_sets: tuple[bytes, ...] = ()
    """Under a replacement, those of the newest versions, of which sites may have no record."""
    needs_known_sums: bool = False
    """The history may hold further sums on this base. No attempt opens until they are added."""
    opened_base: BaseId | None = None
    """Of the last attempt that aborted in the phase `publish`."""
    accepted_base: BaseId | None = None
    """On it, enough sites' results have changed since the last opened vector to accept any."""
    is_head_repeated: bool = False
    """Whether the head may repeat an earlier version: its base already had an opened vector."""
    signed_waivers: tuple[bytes, ...] = ()
    """Of the current base."""
    signed_revocations: tuple[bytes, ...] = ()
    renewals: BlobRef | None = None

    @cached_property
    def head_manifest(self) -> Manifest:
        return decode(self.head, Manifest)

    @cached_property
    def base_manifest(self) -> Manifest:
        return self.head_manifest.apply_base(self.signed_base)

    @cached_property
    def head_digest(self) -> bytes:
        return compute_digest(self.head)

    @property
    def base_id(self) -> BaseId:
        return BaseId(self.head_manifest.version, self.head_digest, self.base_manifest.model.digest)

    @property
    def may_repeat_version(self) -> bool:
        is_restored = self.head_manifest.model.attempt < self.first_prunable_attempt
        return self.is_head_repeated or is_restored  # A restore loses that field.

    @property
    def may_copy_earlier_model(self) -> bool:
        return self.may_repeat_version or bool(self.signed_base and not self.base_extends_head)

    @property
    def known_sums(self) -> KnownSums:
        """The sums on the base model, and on the models that are equivalent to it."""
        return KnownSums(self.revealed_sets, self.trailer_sets)

    def replace_known_sums(self, sums: KnownSums, *, is_complete: bool = True) -> "ClusterState":
        return replace(
            self,
            revealed_sets=sums.revealed_sets,
            trailer_sets=sums.trailer_sets,
            needs_known_sums=not is_complete,
        )

    @property
    def ended_attempt(self) -> int:
        """The number of the last attempt that has ended, or 0."""
        return self.attempt_count - (self.attempt is not None)

    def keeps_header(self, earlier: "ClusterState") -> bool:
        """Whether the base is that of `earlier`, or was trained from it, and so has its header."""
        head = self.head_manifest
        return self.base_manifest.model == earlier.base_manifest.model or (
            self.signed_base is None
            and (head.previous_digest, head.signed_base)
            == (earlier.head_digest, earlier.signed_base)
        )

    @property
    def current_settings(self) -> Settings:
        return self.attempt.settings if self.attempt else self.settings


STATE_KEY = "secagg/state"
TRAILER_KEY_SUFFIX = "/trailer"


def get_version_key(version: int) -> str:
    return f"secagg/versions/{version:012d}"


def get_attempt_key(attempt: int) -> str:
    return f"secagg/attempts/{attempt:012d}"


def get_revealed_set_key(model_digest: bytes, attempt: int) -> str:
    """Of an aborted attempt. The state forgets the set, but a revert may return to its model."""
    return f"secagg/revealed/{model_digest.hex()}/{attempt:012d}"


def create_known_sum_records(state: ClusterState, sums: KnownSums) -> dict[str, bytes]:
    """Return a record in the base's `get_revealed_set_range` for each set of `sums`."""
    prefix = get_revealed_set_key(state.base_manifest.model.digest, state.attempt_count)
    return {
        f"{prefix}/{state.sequence_number}/{index}{suffix}": item
        for suffix, items in (("", sums.revealed_sets), (TRAILER_KEY_SUFFIX, sums.trailer_sets))
        for index, item in enumerate(items)
    }


def parse_known_sum_records(records: Iterable[tuple[str, bytes]]) -> KnownSums:
    """`records` are keys in a `get_revealed_set_range`, with their values."""
    revealed_sets, trailer_sets = list[bytes](), list[bytes]()
    for key, item in records:
        (trailer_sets if key.endswith(TRAILER_KEY_SUFFIX) else revealed_sets).append(item)
    return KnownSums(tuple(revealed_sets), tuple(trailer_sets))


def get_revealed_set_range(model_digest: bytes) -> tuple[str, str]:
    return get_revealed_set_key(model_digest, 0), get_revealed_set_key(model_digest, 10**12 - 1)


def get_roster_key(digest: bytes) -> str:
    return f"secagg/rosters/{digest.hex()}"


def get_audit_key(sequence_number: int) -> str:
    return f"secagg/audit/{sequence_number:020d}"
