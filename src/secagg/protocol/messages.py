"""Messages of the control connection between a site and a node.

`run` is the digest of the run's descriptor. A node repeats the current phase's request after
every reconnection or change of leader, and a site repeats its answer.

One connection carries all jobs that the site runs. A message of any job but the default one is
inside a `JobMessage`. `Endpoints` and `Credentials` belong to no job.
"""

from enum import StrEnum
from typing import Annotated, Generic, TypeVar

import msgspec

from secagg.protocol.incarnation import SignedIncarnation
from secagg.protocol.jobs import DEFAULT_JOB, JobName
from secagg.protocol.manifest import Certificate, Statement
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.sharing.reports import SumKind, SumStatement
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.tasks.request import MAX_OPEN_TASK_COUNT, TaskId
from secagg.protocol.trainer_version import TrainerVersion
from secagg.protocol.vector.outliers import Limits, Size
from secagg.protocol.wire import Count, Digest, Document

PublicKey = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
NODE_BEHIND_CLOSE_CODE = 4000
"""A site closes its session with this if it has seen a version above the node's head."""
MAX_SITE_MESSAGE_BYTES = 4 * 2**20
MAX_NODE_MESSAGE_BYTES = 16 * 2**20
MAX_PROCESS_COUNT = 4
ProcessIds = Annotated[tuple[Count, ...], msgspec.Meta(max_length=MAX_PROCESS_COUNT)]

HeadReceipt = Annotated[bytes, msgspec.Meta(max_length=24)]
MessageT = TypeVar("MessageT")


class Message(Document, frozen=True, tag=True):
    pass


class Endpoint(Document, frozen=True):
    name: str
    host: str
    port: int


class UploadState(StrEnum):
    PENDING = "pending"
    STORED = "stored"
    """As durable as a committed upload, but under an early plan that is not verified yet."""
    COMMITTED = "committed"
    CLOSED = "closed"


class WithdrawalReason(StrEnum):
    TRAINING_FAILED = "training_failed"
    TRAINING_TIMED_OUT = "training_timed_out"
    TRAINER_CRASHED = "trainer_crashed"
    OUTLIER = "outlier"
    DUPLICATE_IDENTITY = "duplicate_identity"
    RESULT_CHANGED = "result_changed"
    RESULT_UNKNOWN = "result_unknown"
    RESTARTED = "restarted"
    REFUSED_REQUEST = "refused_request"
    FROZEN_PART_PENDING = "frozen_part_pending"
    CLOSED = "closed"
    PRIVACY_BUDGET = "privacy_budget"
    WRONG_TRAINER_VERSION = "wrong_trainer_version"
    SELF_CHECK_FAILED = "self_check_failed"
    NO_TRAINER = "no_trainer"


class Status(Message, frozen=True, kw_only=True):
    """The answer to every `Report`; also sent whenever it changes for this site."""

    head_version: Count
    head_digest: Digest
    signed_base: SignedBase | None = None
    round_seconds: Seconds
    heartbeat_seconds: Seconds
    quiet_seconds: Seconds = 0.0
    """If longer, the interval of the site's reports. Its timeouts follow `heartbeat_seconds`."""
    run: Digest | None = None
    """The current run, if this site is in its sample."""
    ended_attempt: Count = 0
    """Every attempt up to this one has ended. Unlike `run`, this is true on a lagging node too."""
    recovery_nonce: bytes = b""
    """Of the cluster's latest recovery."""
    upload_state: UploadState = UploadState.PENDING
    exclusion: Exclusion | None = None
    """Why the site can no longer become a survivor of `run`, if the leader has committed that."""
    slice_limit: Count | None = None
    """The site omits the later slices of its bit planes, unless it has begun to send them."""
    is_in_next_sample: bool = False
    prefetch_delay_seconds: Seconds | None = None
    """After this time a fast link fetches the head too, which is its attempt's base."""
    model_bytes: Count = 0
    upload_bytes: Count = 0
    """The estimated size of an upload at full width."""
    queue_seconds: Seconds | None = None
    """How long the nodes last needed for all uploads; None before the first ones of a base."""
    process_ids: ProcessIds = ()
    """Of the processes that have a session under this identity, if there are several."""
    is_duplicated: bool = False
    """Whether two of them ran at the same time, as with a copy of the site's directory."""
    is_node_ready: bool = True
    """False while the node reaches no leader. The site then moves to the first node that does."""
    is_node_link_full: bool | msgspec.UnsetType = msgspec.UNSET
    """Set while the node's own link slows its transfers, which then understate the site's link."""
    head_receipt: HeadReceipt = b""
    """A single replica's proof, for itself, that it has published `head_version`."""
    open_task_ids: Annotated[tuple[TaskId, ...], msgspec.Meta(max_length=MAX_OPEN_TASK_COUNT)] = ()
    """Of all jobs. The site opens a session for each; see `tasks/messages.py`."""
    task_delay_seconds: float | msgspec.UnsetType = msgspec.UNSET
    """With open tasks: the site first waits for a random part of this, because a burst of
    handshakes would delay rounds."""
    prefetch_roster_digest: Digest | msgspec.UnsetType = msgspec.UNSET
    """Names a large roster until version 1, whose certificate makes every site fetch one."""


class HeadDocuments(Message, frozen=True):
    """Of a version that was published during the session. They save the site two requests."""

    manifest: bytes
    evidence: bytes


class UnknownJob(Message, frozen=True):
    """Replaces the `Status` of a job that the federation does not have."""


class Endpoints(Message, frozen=True):
    """The healthy nodes, aggregators included."""

    endpoints: tuple[Endpoint, ...]
    is_sender_degraded: bool = False
    """The site must move to another node at once."""
    certificates: tuple[bytes, ...] = ()
    """Of those nodes, in DER. Each proves its node's address."""
    weights: dict[str, Annotated[float, msgspec.Meta(gt=0, le=1)]] = {}  # noqa: RUF012
    """By node name: its relative share of the sites, if that is less than 1."""


class Credentials(Message, frozen=True):
    """Sent when a session opens and whenever it changes, unless it is empty."""

    signed_revocations: tuple[bytes, ...] = ()
    signed_renewal: bytes | None = None
    """The receiver's newest renewed certificate."""


class KeysRequest(Message, frozen=True):
    descriptor: bytes
    signed_policy: bytes
    seconds_left: Seconds
    """Time until the upload deadline."""
    report_seconds_left: Seconds
    """Time until reports should arrive, which caps the trainer's deadline."""
    signed_incarnation: SignedIncarnation = b""


class SharesRequest(Message, frozen=True):
    """Signed keys of this site's neighbours and of the committee, in position order."""

    run: Digest
    positions: bytes
    signed_keys: bytes


class MemberKeys(Message, frozen=True):
    """For committee members: the signed keys of every participant, in position order."""

    run: Digest
    participants: bytes
    signed_keys: bytes


class ReportRequest(Message, frozen=True):
    """Asks a participant to train, and to share its size report and its bound report."""

    run: Digest
    participants: bytes
    requires_same_result: bool = False
    """Whether an opened vector may hold the update that the site last sent on this base."""
    accepts_unknown_result: bool = False
    """Whether the site may report even then if it has no record of that update."""


class SumConfirmRequest(Message, frozen=True):
    """Asks a member to sign the set of sites of one small sum."""

    run: Digest
    statement: SumStatement


class SumRevealRequest(Message, frozen=True):
    """`ciphertexts` holds one encrypted share for each site of the statement, in position order."""

    run: Digest
    statement: SumStatement
    certificate: Certificate
    ciphertexts: bytes


class LimitsRequest(Message, frozen=True, omit_defaults=True):
    """Asks a reporter to accept the limits on its sizes, or to withdraw as an outlier."""

    run: Digest
    limits: Limits
    is_provisional: bool = False
    """The limits are those of an earlier round. A site that exceeds them withholds its upload,
    until a final request repeats or waives them."""


class UploadRequest(Message, frozen=True):
    """The site masks with its neighbors in `participants`.

    That is the bound set, or the whole participant list if the plan precedes the last report.
    """

    run: Digest
    participants: bytes
    encoding: bytes
    group_key_offset: bytes = b""
    requires_self_check: bool = False
    """Whether a sum of this round has failed its checksum; see `self_check`."""


class ConfirmRequest(Message, frozen=True):
    run: Digest
    statement: Statement
    signed_waivers: tuple[bytes, ...] = ()


class RevealRequest(Message, frozen=True):
    """`ciphertexts` holds one encrypted share for each participant, in position order."""

    run: Digest
    statement: Statement
    certificate: Certificate
    ciphertexts: bytes
    opens_vector: bool = False
    """Whether survivors' shares are of the self-mask secret instead of the trailer secret."""
    signed_waivers: tuple[bytes, ...] = ()


class Report(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The heartbeat. Rates are in bytes a second; 0 means not measured."""

    run: Digest | None = None
    target_version: Count | None = None
    download_bytes_left: Count = 0
    """Bytes still to fetch until the site holds `target_version`."""
    frozen_digest: Digest | None = None
    """Of the verified frozen part that the site holds."""
    upload_bytes_left: Count | None = None
    """None before the upload starts; 0 once a node holds all of it."""
    upload_offset: Count = 0
    """Of an upload with bit planes: the site omits no byte before this offset."""
    competing_upload_bytes: Count = 0
    """Of the site's other jobs: the bytes that its uplink may have to send before this upload."""
    download_rate: Count = 0
    upload_rate: Count = 0
    peak_download_rate: Count = 0
    peak_upload_rate: Count = 0
    """The best rate that the link is expected to sustain."""
    may_have_fast_link: bool = False
    """Latency or load may explain the measured rates, so they do not justify less accuracy."""
    certificate_expires_at: Annotated[int, msgspec.Meta(ge=0, le=2**36)] | None = None
    """Unix seconds. None until the site's certificate is in its warning period."""
    spent_rho: Annotated[float, msgspec.Meta(ge=0, le=1e18)] = 0.0
    """What the site's private uploads have cost; see `privacy/spending.py`."""
    process_ids: ProcessIds = ()
    """Those of the latest `Status`."""
    signed_incarnation: SignedIncarnation = b""
    """The site's highest, if that is of another recovery than `Status.recovery_nonce`."""
    head_receipt: HeadReceipt = b""
    """The last one that the site has stored, if the node is behind."""
    refuses_head: bool = False
    """Whether the site has seen a later version, or another history, than its node's head."""
    has_error: bool = False
    """Whether the site has recently restarted this job's agent after an error."""
    has_trainer: bool = True
    """False if the site follows this job only for tasks or evaluations."""
    trainer_version: TrainerVersion | None = None
    open_seconds: Seconds | None = None
    """Until the site's window closes: 0 while it is closed, and None if it has no windows."""
    closes_at: float | None = None
    """The site's node replaces `open_seconds` by this time of the cluster's clock."""


class KeysAnswer(Message, frozen=True):
    run: Digest
    mask_key: PublicKey
    share_key: PublicKey
    signature: Signature
    known_sums: KnownSums = KnownSums()
    """The vectors on this base, under this head, that the site has helped to open."""


class SharesAnswer(Message, frozen=True):
    run: Digest
    bundle: bytes
    group_key_links: bytes


class ReportAnswer(Message, frozen=True):
    """The packed shares of both reports. The site's update is frozen from here on."""

    run: Digest
    bundle: bytes


class SumConfirmation(Message, frozen=True):
    run: Digest
    kind: SumKind
    signature: Signature


class SumAnswer(Message, frozen=True):
    """A member's share of a small sum: the sum of its shares from the statement's sites."""

    run: Digest
    kind: SumKind
    share: bytes

    def __repr__(self) -> str:
        return f"SumAnswer(run={self.run.hex()}, kind={self.kind})"


class SumRefusal(Message, frozen=True):
    """Replaces a `SumAnswer` if the member cannot use the shares of some sites."""

    run: Digest
    kind: SumKind
    senders: bytes
    """A bitmap of their positions."""


class LimitsAnswer(Message, frozen=True):
    """The site's sizes are within the limits."""

    run: Digest


class Confirmation(Message, frozen=True):
    run: Digest
    signature: Signature


class RevealAnswer(Message, frozen=True):
    """One share for each participant, in position order; zeros where decryption failed."""

    run: Digest
    shares: bytes
    opens_vector: bool = False

    def __repr__(self) -> str:
        return f"RevealAnswer(run={self.run.hex()})"


class Withdrawal(Message, frozen=True):
    """The site will not upload in this run. After a training failure it stays a member."""

    run: Digest
    reason: WithdrawalReason
    size_name: Size | None = None
    """For an outlier: which size exceeds its limit. The value stays in the site's own log."""


Request = (
    KeysRequest
    | SharesRequest
    | MemberKeys
    | ReportRequest
    | SumConfirmRequest
    | SumRevealRequest
    | LimitsRequest
    | UploadRequest
    | ConfirmRequest
    | RevealRequest
)
PhaseAnswer = (
    KeysAnswer
    | SharesAnswer
    | ReportAnswer
    | SumConfirmation
    | SumAnswer
    | SumRefusal
    | LimitsAnswer
    | Confirmation
    | RevealAnswer
)
"""Each of these belongs to one phase."""
Answer = PhaseAnswer | Withdrawal
NodeMessage = Status | HeadDocuments | UnknownJob | Endpoints | Credentials | Request
SiteMessage = Report | Answer


class JobMessage(Message, Generic[MessageT], frozen=True):
    job: JobName
    message: MessageT


NodeFrame = NodeMessage | JobMessage[NodeMessage]
SiteFrame = SiteMessage | JobMessage[SiteMessage]


def wrap_message(job: str, message: MessageT) -> MessageT | JobMessage[MessageT]:
    return message if job == DEFAULT_JOB else JobMessage(job, message)


def unwrap_message(frame: MessageT | JobMessage[MessageT]) -> tuple[str, MessageT]:
    """Return the job and the message."""
    return (frame.job, frame.message) if isinstance(frame, JobMessage) else (DEFAULT_JOB, frame)


MAX_PROBE_BYTES = 2**20


class UploadProgress(Document, frozen=True):
    """The answer to `POST /v1/uploads/RUN`."""

    offset: Count
    is_complete: bool
