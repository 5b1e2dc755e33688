"""Documents of the operator interface: commands, the attempt log and the status report."""

from enum import StrEnum

from secagg.protocol.archive import ArchiveMode, KeepDays, ScrubDays
from secagg.protocol.jobs import DEFAULT_JOB, JobName
from secagg.protocol.rounds.waivers import Waiver
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.tags import Tag, TagName
from secagg.protocol.tasks.records import TaskStatus
from secagg.protocol.verdict import Problem
from secagg.protocol.wire import Document

COMMAND_ID_BYTES = 16
MAX_COMMAND_BYTES = 32 * 2**20
MAX_DOCUMENT_BYTES = MAX_COMMAND_BYTES - 2**20
"""Of a roster or a list of renewals, which a command carries beside smaller documents."""


class AbortReason(StrEnum):
    TOO_FEW_KEYS = "too_few_keys"
    TOO_FEW_PARTICIPANTS = "too_few_participants"
    TOO_FEW_SURVIVORS = "too_few_survivors"
    TOO_FEW_MEMBERS = "too_few_members"
    RETRY_RULE = "retry_rule"
    DEADLINE_PASSED = "deadline_passed"
    OUTLIERS = "outliers"
    """Too few sites remain within the size limits."""
    BAD_SHARES = "bad_shares"
    """Too many members could not use a site's shares."""
    CHECKSUM_MISMATCH = "checksum_mismatch"
    MISSED_FLOOR = "missed_floor"
    """Sites vanished after the plan, and its steps are too coarse for the survivors' updates."""
    TOO_FEW_CHANGED = "too_few_changed"
    """The version would disclose the updates of the few sites that changed the model."""
    UPLOADS_DEFERRED = "uploads_deferred"
    """The last reports left some uploads too little time. The same sample uploads in the retry."""
    EARLY_PLAN_MISMATCH = "early_plan_mismatch"
    """The small sums show that the limits or the plan from the previous round do not fit."""
    TABLE_LOST = "table_lost"
    UPGRADED = "upgraded"
    BASE_CHANGED = "base_changed"
    # Only the records of formats 1 to 3 have the remaining reasons.
    UPDATE_SCALE_CHANGED = "update_scale_changed"
    POSSIBLE_OUTLIER = "possible_outlier"
    EXTENSION_MISSING = "extension_missing"


class Exclusion(StrEnum):
    """Why a sampled site is not a survivor."""

    NOT_CONNECTED = "not_connected"
    DISCONNECTED = "disconnected"
    AHEAD_OF_CLUSTER = "ahead_of_cluster"
    LINK_TOO_SLOW = "link_too_slow"
    MISSED_DEADLINE = "missed_deadline"
    TRAINING_FAILED = "training_failed"
    TRAINING_TIMED_OUT = "training_timed_out"
    TRAINER_CRASHED = "trainer_crashed"
    OUTLIER = "outlier"
    DUPLICATE_IDENTITY = "duplicate_identity"
    RETRY_RULE = "retry_rule"
    RESULT_CHANGED = "result_changed"
    RESULT_UNKNOWN = "result_unknown"
    """An opened vector holds a result of the site, which has no record of it."""
    RESTARTED = "restarted"
    REFUSED_REQUEST = "refused_request"
    FROZEN_PART_PENDING = "frozen_part_pending"
    """The site was drawn to fill the sample while it was still downloading the frozen part."""
    CLOSED = "closed"
    """Likewise, while its window of `--available` did not cover the attempt. This is no failure."""
    PRIVACY_BUDGET = "privacy_budget"
    """Another upload would exceed the policy's `dp_max_epsilon`."""
    WRONG_TRAINER_VERSION = "wrong_trainer_version"
    """Likewise, although it does not state the policy's `trainer_version`."""
    NO_TRAINER = "no_trainer"
    """Likewise, although it runs only tasks or an evaluator for this job. This is no failure."""
    SELF_CHECK_FAILED = "self_check_failed"
    """The site found its own shares or upload corrupt, in this attempt or an earlier one of the
    round."""
    BAD_SHARES = "bad_shares"
    """Members could not use the site's shares, in this attempt or an earlier one of the round."""
    MISSED_FLOOR = "missed_floor"
    """An earlier attempt of the round missed the accuracy floor after this site had vanished."""
    FAULT_ISOLATION = "fault_isolation"
    """Sums keep failing their checksum, so each retry omits other sites."""


VOLUNTARY_EXCLUSIONS = (Exclusion.CLOSED, Exclusion.NO_TRAINER)
"""The site's owner has chosen these, so they count as no failure."""


class AttemptRecord(Document, frozen=True, kw_only=True):
    """The outcome of an ended attempt. Times are Unix seconds of the cluster clock."""

    attempt: int
    base_version: int
    version: int | None = None
    """The published version; None after an abort."""
    abort_reason: AbortReason | None = None
    abort_message: str | None = None
    opened_at: float
    upload_cutoff_at: float | None = None
    """When the leader last waited for a site that it then left out; None if it left out none."""
    ended_at: float
    sampled_count: int
    survivor_count: int
    exclusions: dict[Exclusion, bytes]
    """Roster indexes, packed by `pack_indexes`."""
    mask_degree: int
    phase_seconds: dict[str, float] = {}  # noqa: RUF012 - msgspec copies the default
    """The duration of each phase that the attempt entered, in their order."""
    upload_bytes: int = 0
    narrow_upload_bytes: int = 0
    """The largest and the smallest upload of the plan; 0 if the attempt ended before its plan."""
    has_early_plan: bool = False
    """Whether uploads started during the report phase, under a plan from earlier attempts."""
    size_limits: dict[str, float] = {}  # noqa: RUF012
    """The finite limits of the outlier rule, by the name of the size."""
    outlier_sizes: dict[str, bytes] = {}  # noqa: RUF012
    """By the name of the size that they exceeded: the outliers' packed roster indexes."""
    changed_site_count: int | None = None
    """The survivors that changed the model; None after an abort."""
    exposed_tensors: tuple[str, ...] = ()
    """The names of the first tensors that only 1 or 2 survivors changed."""

    @property
    def failures(self) -> dict[Exclusion, bytes]:
        """`exclusions` without the sites that only filled the sample."""
        items = self.exclusions.items()
        return {reason: indexes for reason, indexes in items if reason not in VOLUNTARY_EXCLUSIONS}


class Command(Document, frozen=True, tag=True, kw_only=True):
    token: bytes = b""
    """The `command_token` of a current status, so that a delayed copy undoes no later command."""


class ChangeSettings(Command, frozen=True):
    """Takes effect from the next attempt."""

    settings: Settings
    keys: tuple[str, ...] | None = None
    """The fields to change, so that a concurrent change of the others is kept. None is all."""


class ChangeMembership(Command, frozen=True):
    """Installs a later roster, a later policy or both, from the next attempt."""

    signed_roster: bytes | None = None
    signed_policy: bytes | None = None
    signed_incarnation: bytes | None = None
    """After a recovery. Both documents must then have its serials."""


class AllowRetry(Command, frozen=True):
    """Waives the retry rule for the survivor sets that the authority has named."""

    signed_waiver: bytes


class ChangeBase(Command, frozen=True):
    """Aborts the open attempt. A replica must hold the model already."""

    signed_base: SignedBase


class CreateJob(Command, frozen=True, kw_only=True):
    """Adds a job. A replica must hold the files that `manifest` names, under that job."""

    job: JobName
    manifest: bytes
    """Of version 0."""
    signed_policy: bytes
    settings: Settings


class ArchiveJob(Command, frozen=True):
    """An archived job opens no attempt, and keeps its versions and its name."""

    is_archived: bool = True


class ChangeTag(Command, frozen=True):
    name: TagName
    target: Tag | None
    """None deletes the tag."""


class ChangeArchive(Command, frozen=True):
    """Sets the `ArchivePolicy` of all jobs. None keeps the previous value."""

    mode: ArchiveMode
    keep_days: KeepDays | None = None
    scrub_days: ScrubDays | None = None


class ChangeCredentials(Command, frozen=True):
    """Adds revocations, and replaces the renewed certificates that nodes deliver."""

    signed_revocations: tuple[bytes, ...] = ()
    signed_renewals: bytes | None = None


OperatorCommand = (
    CreateJob
    | ArchiveJob
    | ChangeArchive
    | ChangeSettings
    | ChangeMembership
    | ChangeCredentials
    | AllowRetry
    | ChangeBase
    | ChangeTag
)


class AuditRecord(Document, frozen=True, kw_only=True):
    sequence_number: int
    """Of the state that the command changed. It increases, with gaps."""
    time: float
    operator: str
    key_fingerprint: str
    command: str
    values: dict[str, object]
    """They include `job` if the command concerns a job other than the default one."""


class AuditPage(Document, frozen=True):
    records: tuple[AuditRecord, ...] = ()
    corrupt_keys: tuple[str, ...] = ()
    """The store keys of the records that were skipped, because they fail their checksum."""


class NodeStatus(Document, frozen=True, kw_only=True):
    name: str
    is_replica: bool
    is_connected: bool
    """Whether a worker of the node follows the leader."""
    site_count: int
    is_removed: bool = False
    """Whether the ledger does not count this replica, so that it cannot stand in for another."""
    degradation: str | None = None
    """Why the node counts as lost."""
    certificate_expires_at: float | None = None
    software_version: str | None = None


class SiteSoftware(Document, frozen=True, kw_only=True):
    """The sites that stated one release when they last connected to a node of this leader."""

    software_version: str | None
    """None if they stated none, as 0.1.0 does."""
    site_count: int
    is_behind: bool
    """Whether the release is older than the leader's."""
    site_ids: tuple[str, ...]
    """The first of them, if they are behind."""


class ReducedShares(Document, frozen=True, kw_only=True):
    """The sites whose links cannot carry all their jobs, and that a job thus samples less often.

    A share is a site's probability, divided by that of a uniform sample.
    """

    site_count: int
    min_share: float
    mean_share: float
    site_ids: tuple[str, ...]
    """Those with the lowest shares."""


class AwaitedState(StrEnum):
    """What a site is doing while the open phase waits for it."""

    RECONNECTING = "reconnecting"
    """Its connection has ended, and its lease still runs."""
    DOWNLOADING = "downloading"
    TRAINING = "training"
    UPLOADING = "uploading"
    COMMITTING = "committing"
    """A node holds its whole upload, and has not yet committed it."""
    ANSWERING = "answering"
    """It has not yet answered a request that needs neither training nor a transfer."""


class AwaitedSite(Document, frozen=True, kw_only=True):
    site_id: str
    organization: str
    bytes_left: int | None
    """Of its download or upload; None in the other states."""
    seconds_left: float | None
    """Of that transfer at the site's measured rate; None without a rate."""


class AwaitedGroup(Document, frozen=True):
    state: AwaitedState
    site_count: int
    sites: tuple[AwaitedSite, ...]
    """The first of them, starting with the longest transfer."""


class AttemptStatus(Document, frozen=True, kw_only=True):
    attempt: int
    phase: str
    opened_at: float
    report_deadline: float
    upload_deadline: float
    deadline: float
    site_counts: dict[str, int]
    """Sampled sites by state: connected, downloading, training, reported, uploading, committed
    or an `Exclusion`."""
    phase_started_at: float
    awaited: tuple[AwaitedGroup, ...]
    """The sites that the phase still waits for."""


class ClusterStatus(Document, frozen=True, kw_only=True):
    """What the leader knows now. Only a leader produces it."""

    job: JobName = DEFAULT_JOB
    """The job to which the version, the settings, the policy and the attempts belong."""
    job_names: tuple[str, ...] = (DEFAULT_JOB,)
    is_archived: bool = False
    time: float
    leader: str
    epoch: int
    head_version: int
    signed_base: SignedBase | None = None
    settings: Settings
    signed_policy: bytes
    roster_digest: bytes
    connected_site_count: int
    eligible_site_count: int = 0
    """The connected sites that an attempt could count now."""
    closed_site_count: int = 0
    """The connected sites whose windows would not cover an attempt that opened now."""
    closed_site_ids: tuple[str, ...] = ()
    """The first of them."""
    reduced_shares: ReducedShares | None = None
    site_software: tuple[SiteSoftware, ...] = ()
    nodes: tuple[NodeStatus, ...]
    attempt: AttemptStatus | None
    waiting_reason: str | None
    """Why no attempt is open."""
    unsigned_waiver: Waiver | None = None
    """Names every survivor set that the retry rule applies now."""
    signed_revocations: tuple[bytes, ...] = ()
    renewals_digest: bytes | None = None
    command_token: bytes = b""
    """Random. It changes with each command and each leader."""
    recovery_nonce: bytes = b""
    signed_incarnation: bytes = b""
    """These two are those of the state."""
    reported_incarnation: bytes = b""
    """The highest signed incarnation of another recovery that a site has reported."""
    expiring_site_count: int = 0
    """Sites that last reported a certificate in its warning period."""
    open_tasks: tuple[TaskStatus, ...] = ()
    """Of all jobs."""
    problems: tuple[Problem, ...] = ()
    last_attempt: AttemptRecord | None
