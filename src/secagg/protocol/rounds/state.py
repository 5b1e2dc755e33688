"""The replicated state of one job and its federation: small records that name blobs by digest.

A *round* is the work on one base model, until the next version is published. It consists of
*attempts*, of which at most one is open. An attempt has a sample, its deadlines and one *run* of
the protocol, which either publishes or aborts. A site's *position* is its index in the sample;
sets of sites are bitmaps of positions. Whatever outlasts an attempt uses roster indexes.

A run passes through `Phase` in order, and each step can only shrink the set of sites:

    sample -> key holders -> participants -> reporters -> bound set -> survivors
           KEYS           SHARES          REPORT       LIMITS       UPLOAD

The run opens three sums. For each one, the leader commits a set of sites, a threshold of the
committee signs that set in a *confirm* phase, and members answer that certificate with their
shares in a *reveal* phase. A member signs one set for each sum, so no sum is opened twice.

1. The *size sum* over the reporters holds histograms. Their medians give the outlier limits.
2. The *bound sum* over the reporters within those limits bounds each tensor of the weighted sum.
   It gives the *plan* (`Run.encoding`): steps and widths under which no subset overflows.
3. The sum of the survivors' uploads opens in two parts. Its *trailer* shows whether the plan meets
   the accuracy floor and enough sites changed the model. Only then is its *vector* opened.

A site that leaves the chain above after the keys phase still serves on the committee.

That *measured* plan lets no upload start before the last report. If that would be too late, the
leader commits an *early* plan and limits during the report phase, from `ClusterState.forecast`.
Each site then uploads once its own report is committed. The phases and their sets stay the same,
but the small sums now verify the limits and the plan, and the attempt aborts if they do not fit.

Every change is a compare-and-swap of this record, so that two leaders cannot both succeed, and a
node sends a request only from a committed state. Answers are never stored, except in the commit
that closes their phase. A new leader therefore resumes the committed phase: nodes repeat its
request, sites repeat their answers, and no committed set, limit or plan is computed again.

An abort keeps the model. What the next attempt of the round must know is in `revealed_sets`, for
the retry check of `retry_rule`, and in `RetryState`.
"""

from enum import StrEnum
from functools import cached_property

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from secagg.protocol.archive import ArchivePolicy, GroupRanges
from secagg.protocol.jobs import DEFAULT_JOB, JobName, get_job_key
from secagg.protocol.manifest import Certificate, Manifest, Statement
from secagg.protocol.operations import AttemptRecord, Exclusion
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.reports import SumKind, SumStatement
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.tags import Tag
from secagg.protocol.tasks.request import OpenTask
from secagg.protocol.vector.forecast import Forecast
from secagg.protocol.vector.outliers import Limits, Size
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.wire import BlobRef, Document, compute_digest, decode


class Phase(StrEnum):
    """In the order of a run."""

    KEYS = "keys"
    SHARES = "shares"
    REPORT = "report"
    """Participants train, and share both of their reports among the committee."""
    SIZE_CONFIRM = "size_confirm"
    SIZE_REVEAL = "size_reveal"
    LIMITS = "limits"
    """Reporters accept the limits or withdraw. Skipped if the histograms show no outlier."""
    BOUND_CONFIRM = "bound_confirm"
    BOUND_REVEAL = "bound_reveal"
    UPLOAD = "upload"
    CONFIRM = "confirm"
    REVEAL = "reveal"
    """The committee opens the trailer."""
    PUBLISH = "publish"
    """It opens the vector. This lasts until publication, as revealed shares are never stored."""

    def precedes(self, other: "Phase") -> bool:
        return _PHASE_INDEXES[self] < _PHASE_INDEXES[other]


_PHASE_INDEXES = {phase: index for index, phase in enumerate(Phase)}
SUM_CONFIRM_PHASES = {SumKind.SIZE: Phase.SIZE_CONFIRM, SumKind.BOUND: Phase.BOUND_CONFIRM}
SUM_REVEAL_PHASES = {SumKind.SIZE: Phase.SIZE_REVEAL, SumKind.BOUND: Phase.BOUND_REVEAL}


class ShareTableRef(Document, frozen=True):
    """Names a stored table of encrypted shares, which only their committee members can read."""

    senders: bytes
    """The bitmap of the positions whose shares the table holds."""
    blob: BlobRef
    """The table itself. A majority of replicas has stored it before any state names it."""


class Checkpoint(Document, frozen=True, kw_only=True):
    """One node's sum of the uploads of `members`, stored on a majority of replicas."""

    source: str
    """Identifies one running sum. A checkpoint supersedes the previous one of its source."""
    sequence_number: int
    """Orders the checkpoints of one source, so that a late one cannot replace a newer one."""
    run: bytes
    """The digest of the descriptor of the run to which the uploads belong."""
    members: bytes
    """The bitmap of the positions whose uploads are in `partial_sum`."""
    partial_sum: BlobRef
    """The sum of those uploads, which is still masked."""
    self_mask_shares: tuple[ShareTableRef, ...]
    """The shares that came with those uploads, with which the committee removes their self
    masks."""


class Run(Document, frozen=True, kw_only=True):
    """The progress of one attempt's protocol.

    The fields are in the order of the commits that set them.
    """

    descriptor: bytes
    """The encoded `Descriptor`, which names the base and the sample. Its digest identifies the
    run."""
    phase: Phase = Phase.KEYS
    """The phase whose requests the nodes send to the sites. It only advances."""
    phase_start_times: dict[Phase, float]
    """The cluster time at which each phase so far began."""
    exclusions: dict[int, Exclusion] = {}  # noqa: RUF012 - msgspec copies the default
    """Why each site can no longer become a survivor, by position."""
    outlier_sizes: dict[int, Size] = {}  # noqa: RUF012
    """Which kind of size each outlier has exceeded, by position."""

    key_holders: bytes = b""
    """The bitmap of the positions that posted keys in the keys phase."""
    key_table: BlobRef | None = None
    """The public keys of those sites, with one row for each position."""

    mask_key_shares: ShareTableRef | None = None
    """The shares that remove the pairwise masks of a site that vanishes. Their senders are the
    participants."""
    group_key_digest: bytes = b""
    group_key_offsets: BlobRef | None = None
    """What each site needs to derive the key that blinds the metrics. It is None unless the
    settings name metrics."""
    revealed_positions: bytes = b""
    """The bitmap of the sites that may report only the result that they last sent in this round."""
    accepts_unknown_results: bool = False
    """As in `RetryState`."""

    early_limits: Limits | None = None
    """The outlier limits that were committed with an early plan. A site that exceeds them withholds
    its upload until the size sum has confirmed or waived them."""
    report_tables: tuple[ShareTableRef, ...] = ()
    """The shares of both small sums. Their senders are the reporters. Only a run with an early plan
    has more than one."""
    sum_statement: SumStatement | None = None
    """The set of the size sum, and from `Phase.BOUND_CONFIRM` on that of the bound sum."""
    sum_certificate: Certificate | None = None
    """The committee's signatures of `sum_statement`, which let its members reveal that sum."""
    sizes: SizeSummary | None = None
    """What the size sum has shown: the limits, and the distribution of counts for the plan."""

    encoding: bytes = b""
    """The encoded plan, which is empty until its commit and never changes afterward. An early one
    is committed with `early_limits`."""
    slice_limits: bytes = b""
    """After how many slices of its bit planes each narrow site stops, by position."""
    has_extended_uploads: bool = False
    """Whether the wait for trainers has moved the end of the upload phase to
    `Attempt.extended_upload_deadline`."""
    has_slow_downloads: bool = False
    """Whether the version's delta is coarse; see `slow_downloads`."""
    checkpoints: tuple[Checkpoint, ...] = ()
    """The committed partial sums. No two have a member in common, and their union is the survivor
    set."""

    statement: Statement | None = None
    """The frozen survivor set that the committee is asked to sign. Once it is set, no further
    upload counts."""
    signed_waivers: tuple[bytes, ...] = ()
    """The authority's waivers of the retry rule, which the members get with `statement`."""
    upload_cutoff_at: float | None = None
    """When the leader last waited for a site that it then left out, or None if it left out none."""
    certificate: Certificate | None = None
    """The committee's signatures of `statement`, which let its members reveal their shares."""

    @property
    def phase_started_at(self) -> float:
        return self.phase_start_times[self.phase]

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.descriptor)


class Attempt(Document, frozen=True, kw_only=True):
    """The open attempt.

    It keeps the settings and the membership that were current when it opened.
    """

    number: int
    """Numbers the attempts of one job, and names the directory of this one's blobs."""
    opened_at: float
    """The cluster time of the opening, from which the deadlines count."""
    report_deadline: float
    """Every live site is awaited until then, and a measured plan still leaves time for all uploads.
    Afterward, a site is awaited only while its own link leaves it time."""
    may_plan_early: bool = False
    """Whether a reliable forecast existed at the opening."""
    requires_self_check: bool = False
    """As in `UploadRequest`."""
    awaited_sites: bytes = b""
    """If the attempt takes over deferred uploads: the packed roster indexes of their sites."""
    settings: Settings
    signed_policy: bytes
    roster: BlobRef
    signed_incarnation: bytes = b""
    run: Run
    extra_reserve_seconds: float = 0.0
    """The time that is taken from the upload window because recent publications were slow; see
    `publication_reserve`."""
    report_reserve_seconds: float = 0.0
    """Between distant replicas: no report is awaited within this time before `deadline`."""

    @property
    def upload_deadline(self) -> float:
        return self.opened_at + self.settings.upload_window_seconds - self.extra_reserve_seconds

    @property
    def extended_upload_deadline(self) -> float:
        """Half of the publication's reserve may go to uploads that others have delayed."""
        return self.get_extended_deadline(self.upload_deadline)

    def get_extended_deadline(self, started_at: float) -> float:
        """A phase that starts after the upload deadline still gets half of the remaining time."""
        return (max(started_at, self.upload_deadline) + self.deadline) / 2

    @property
    def deadline(self) -> float:
        return self.opened_at + self.settings.round_seconds


class RetryState(Document, frozen=True, kw_only=True):
    """What the aborted attempts of the current round change in its next attempt."""

    omitted_sites: dict[int, Exclusion] = {}  # noqa: RUF012 - msgspec copies the default
    """Why each of these roster indexes stays out of the reporter set, as far as sites can be
    spared."""
    failed_sets: tuple[bytes, ...] = ()
    """For the latest attempts, newest first: the packed roster indexes of the reporters that then
    left or withdrew. The retry avoids depending on them."""
    missed_floor_count: int = 0
    """The number of attempts that missed the accuracy floor. The plan spends further bits for each;
    see `floor_margin`."""
    opened_limits: Limits | None = None
    """The outlier limits of the last opened vector. A retry may have to repeat its set, whose own
    medians can be lower than those of that attempt's reporters."""
    failed_sum_count: int = 0
    """The number of attempts in which a sum was corrupt, and no member named the sender."""
    charged_abort_count: int = 0
    """The number of attempts that aborted after they had charged their sites' privacy budgets.
    `secagg retry allow` resets it."""
    accepts_changed_results: bool = False
    """Enough sites' results have changed since the last opened vector to hide each other."""
    accepts_unknown_results: bool = False
    """The operator has accepted the disclosure of a recovery that repeats this round, so a site
    that has no record of its earlier result need not withdraw."""
    timed_out_sites: bytes = b""
    """The packed roster indexes of the sites whose trainers outlasted the last attempt. They are
    awaited only until the report deadline."""
    deferred_sample: bytes = b""
    """Set if the last attempt ended before any sum, because its reports came too late for its
    uploads. The next one repeats this sample, whose sites have their results."""
    deferred_sites: bytes = b""
    """The packed roster indexes of the sites of `deferred_sample` that had reported."""


class UploadMeasurement(Document, frozen=True):
    """The duration and the sizes of the latest uploads under a measured plan.

    The next report deadline allows for them.
    """

    seconds: float
    """The time that all uploads would have needed at the throughput of the faster ones."""
    byte_count: int
    """The size of one upload at full width."""
    narrow_byte_count: int = 0
    """The size of the largest narrow upload, or 0 if the plan had none."""
    plane_byte_count: int = 0
    """The size of one bit plane of that narrow upload, or 0 if it had none."""
    omissible_byte_count: int = 0
    """The size of the planned slices of that narrow upload, which its site may omit."""

    @property
    def byte_counts(self) -> tuple[int, int]:
        return self.byte_count, self.narrow_byte_count


class FederationState(Document, frozen=True, kw_only=True):
    """What all jobs share. Every ledger entry repeats it, and the newest entry's values apply."""

    sequence_number: int = 0
    """Increases with every commit of any job."""
    updated_at: float = 0.0
    """The cluster clock at that commit, in Unix seconds."""
    epoch: int = 0
    """Increases with every election."""
    leader: str = ""
    """The name of the replica that claimed `epoch`, or empty before the first election."""
    job_names: tuple[str, ...] = (DEFAULT_JOB,)
    """The names of all jobs, in the order of their creation."""
    roster: BlobRef
    """The signed list of all sites that have ever enrolled."""
    signed_revocations: tuple[bytes, ...] = ()
    """The revoked keys of nodes and operators. The roster marks those of sites."""
    renewals: BlobRef | None = None
    """The signed list of renewed certificates, which nodes deliver to their holders."""
    recovery_nonce: bytes = b""
    """Drawn by the latest `recover` or `restore`. States with two nonces are of two histories."""
    signed_incarnation: bytes = b""
    """The authority's `Incarnation` for `recovery_nonce`, or empty until it has signed one."""
    open_tasks: tuple[OpenTask, ...] = ()
    """The sums and evaluations that have no record yet, oldest first."""
    evaluation_abort_counts: dict[str, int] = {}  # noqa: RUF012 - msgspec copies the default
    """By job: like `RetryState.charged_abort_count`, for its scheduled evaluations."""
    failed_evaluation_jobs: tuple[str, ...] | UnsetType = UNSET
    """Those whose latest scheduled evaluation has no result."""
    archive_policy: ArchivePolicy | None = None
    """None until an operator first starts the archive."""

    @property
    def open_task_ids(self) -> tuple[bytes, ...]:
        return tuple(item.task_id for item in self.open_tasks)

    @property
    def awaits_incarnation(self) -> bool:
        """Whether the authority has yet to confirm a recovery. No attempt opens until it has."""
        return bool(self.recovery_nonce) and not self.signed_incarnation


_SHARED_FIELDS = tuple(
    name
    for name in FederationState.__struct_fields__
    if name not in ("sequence_number", "updated_at")
)


class ClusterState(FederationState, frozen=True, kw_only=True):
    """One job's record, together with the federation's. A round depends on nothing else.

    `sequence_number` and `updated_at` are those of this job's latest commit.
    """

    job: JobName = DEFAULT_JOB
    is_archived: bool = False
    """Whether an operator has ended the job's training. Unlike a pause, it causes no warning."""
    head: bytes
    """The encoded manifest of the newest version."""
    archived_groups: GroupRanges = ()
    """The old versions whose models and deltas the buckets hold instead of the replicas."""
    signed_base: SignedBase | None = None
    """Set by a revert or a replacement, until the next version."""
    signed_policy: bytes
    """The authority's `Policy` for the next attempt."""
    settings: Settings
    """The operator's settings for the next attempt."""
    attempt: Attempt | None = None
    """The open attempt."""
    last_attempt: AttemptRecord | None = None
    """The outcome of the attempt that ended last."""
    attempt_count: int = 0
    """The number of the attempt that opened last. Each job counts its own."""
    first_prunable_attempt: int = 1
    """Earlier attempts precede a recovery. Their blobs may be the last copies of lost versions."""
    abort_count: int = 0
    """The number of attempts that have aborted since the last version."""
    slot_at: float | None = None
    """The cadence slot in which the last attempt opened."""
    next_sample: bytes | None = None
    """The packed roster indexes that are announced for the next attempt, so that they prefetch."""
    last_upload: UploadMeasurement | None = None
    """How long the uploads of the latest attempt on this model took."""
    forecast: Forecast | None = None
    """The sizes that the latest bound sum has shown, from which an early plan is made."""
    last_training_seconds: float = 0.0
    """The longest time from a download's end to its report in the last round's first attempt."""
    publication_seconds: tuple[float, ...] = ()
    """The durations of the latest publications, oldest first; see `publication_reserve`."""
    revealed_sets: tuple[bytes, ...] = ()
    """The survivor sets whose vectors this round has opened; see `KnownSums`."""
    retry: RetryState = RetryState()
    """What this round's aborts change in its next attempt."""
    missed_floor_attempts: tuple[int, ...] = ()
    """The numbers of the recent attempts that missed the floor; see `floor_margin`."""
    concentration_counters: bytes = b""
    """For each tensor, how many more attempts give it extra bits. Empty if all are 0."""
    signed_waivers: tuple[bytes, ...] = ()
    """The authority's waivers of the retry rule for the current base."""
    tags: dict[str, Tag] = {}  # noqa: RUF012 - msgspec copies the default
    """The versions that operators have named, by tag name."""
    tags_changed_at: int = 0
    """As `TagList.changed_at`."""

    def adopt_federation(self, federation: FederationState) -> "ClusterState":
        """Apply what other jobs' commits have changed. Return this object if they changed none."""
        changes = {
            name: value
            for name in _SHARED_FIELDS
            if (value := getattr(federation, name)) != getattr(self, name)
        }
        return replace(self, **changes) if changes else self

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
    def known_sums(self) -> KnownSums:
        return KnownSums(self.revealed_sets)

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


def get_version_key(version: int, job: str = DEFAULT_JOB) -> str:
    return get_job_key(job, f"secagg/versions/{version:012d}")


def get_attempt_key(attempt: int, job: str = DEFAULT_JOB) -> str:
    """The letter sorts the longer numbers of later incarnations after those of incarnation 0."""
    digits = f"{attempt:012d}"
    return get_job_key(
        job, f"secagg/attempts/{digits if len(digits) == 12 else f'i{attempt:016d}'}"
    )


def get_roster_key(digest: bytes) -> str:
    return f"secagg/rosters/{digest.hex()}"


def get_audit_key(sequence_number: int) -> str:
    return f"secagg/audit/{sequence_number:020d}"
