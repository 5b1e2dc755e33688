"""What the ledger holds of an ended task, and how a client verifies a result.

A record is small. The result that it names is compressed and split into further records, because
one commit holds at most 1 MiB. So backups, repairs and recoveries treat it like any other record.
"""

from enum import StrEnum
from functools import cached_property

import zstandard

from secagg.errors import ProtocolError
from secagg.protocol.chain import validate_statement, verify_certificate
from secagg.protocol.manifest import Certificate, Statement
from secagg.protocol.membership import Roster
from secagg.protocol.task_values import Layout, get_encoded_size, validate_layout
from secagg.protocol.tasks.context import TaskContext, TaskDescriptor
from secagg.protocol.tasks.privacy import derive_private_layout
from secagg.protocol.tasks.request import AuthorizedTask, TaskRequest, verify_task
from secagg.protocol.wire import (
    Count,
    Digest,
    Document,
    compute_digest,
    decode,
    encode,
    unpack_indexes,
)

_RESULT_PART_BYTES = 256 * 2**10
_MAX_LISTED_SITE_COUNT = 30_000
_MAX_RESULT_BYTES = 16 * 2**20
_RECORD_KEY_PREFIX = "secagg/tasks/"
TASK_KEYS_END = _RECORD_KEY_PREFIX + "g"


class TaskExclusion(StrEnum):
    """Why an enrolled site is not in a task's sum."""

    NOT_OFFERED = "not_offered"
    """Its owner has not named the task."""
    NOT_CONNECTED = "not_connected"
    UNAVAILABLE = "unavailable"
    """It is outside the hours that its owner permits."""
    NOT_SAMPLED = "not_sampled"
    NO_GROUP = "no_group"
    """It is in no group, or in one with a revoked site."""
    INCOMPLETE_GROUP = "incomplete_group"
    """Another site of its group is excluded."""
    FUNCTION_FAILED = "function_failed"
    """That includes an invalid value. The site's log has the cause."""
    TIMED_OUT = "timed_out"
    OTHER_LAYOUT = "other_layout"
    RESTARTED = "restarted"
    REFUSED_REQUEST = "refused_request"
    INVALID_ANSWER = "invalid_answer"
    MASKING_FAILED = "masking_failed"
    """Its masks failed its own tests, or its shares did not restore its secret."""
    FAULT_ISOLATION = "fault_isolation"
    """Sums kept failing their checksum, so each further attempt omitted other sites."""
    PRIVACY_BUDGET = "privacy_budget"
    """Another upload would exceed the request's budget."""
    REQUIRES_NOISE = "requires_noise"
    """It has spent part of a privacy budget, and the request has neither noise nor a waiver."""


class TaskEvidence(Document, frozen=True, kw_only=True):
    """A result, with the committee's certificate of its site set."""

    descriptor: bytes
    statement: Statement
    certificate: Certificate
    encoded_layout: bytes
    total: bytes
    """The sum of the sites' `EncodedValues.data`."""

    @property
    def roster_digest(self) -> bytes:
        return decode(self.descriptor, TaskDescriptor).roster_digest

    @property
    def sample_size(self) -> int:
        return len(unpack_indexes(decode(self.descriptor, TaskDescriptor).sample))

    @cached_property
    def layout(self) -> Layout:
        return decode_layout(self.encoded_layout)


class TaskRecord(Document, frozen=True, kw_only=True):
    """The outcome of an ended task. Times are Unix seconds of the cluster clock."""

    task: AuthorizedTask
    opened_at: float
    ended_at: float
    failure: str | None = None
    """The cause and its remedy, if the task has no result."""
    site_count: Count = 0
    exclusions: dict[TaskExclusion, bytes] = {}  # noqa: RUF012 - msgspec copies the default
    """Roster indexes, packed by `pack_indexes`; see `limit_exclusions`."""
    unlisted_counts: dict[TaskExclusion, Count] = {}  # noqa: RUF012
    """The further sites with each reason."""
    part_digests: tuple[Digest, ...] = ()
    """Of the parts of the compressed `TaskEvidence`."""
    is_refused: bool = False
    """Whether it failed before any leader invited a site, and so disclosed nothing."""

    @property
    def request(self) -> TaskRequest:
        return self.task.request


class TaskStatus(Document, frozen=True, kw_only=True):
    """What the leader knows of an open task."""

    task_id: str
    name: str
    job: str
    opened_at: float
    step: str
    awaited_site_count: int
    awaited_site_ids: tuple[str, ...]
    """The first of them."""

    def describe_wait(self) -> str:
        names = [
            *self.awaited_site_ids,
            *["..."] * (self.awaited_site_count > len(self.awaited_site_ids)),
        ]
        sites = f"{self.awaited_site_count} site(s)" + (f": {', '.join(names)}" if names else "")
        return f"Task {self.name} is in step {self.step}, and waits for {sites}"


def get_task_key(task_id: bytes) -> str:
    return _RECORD_KEY_PREFIX + task_id.hex()


def get_result_part_key(digest: bytes) -> str:
    return f"secagg/task-parts/{digest.hex()}"


def limit_exclusions(
    exclusions: dict[TaskExclusion, bytes],
) -> tuple[dict[TaskExclusion, bytes], dict[TaskExclusion, int]]:
    """Return those that fit into a record, and the counts of the others. Rare reasons go first."""
    listed: dict[TaskExclusion, bytes] = {}
    unlisted_counts = {}
    remaining_count = _MAX_LISTED_SITE_COUNT
    for reason, data in sorted(exclusions.items(), key=lambda item: len(item[1])):
        site_count = len(data) // 4
        listed_count = min(site_count, remaining_count // (len(exclusions) - len(listed)))
        listed[reason] = data[: 4 * listed_count]
        remaining_count -= listed_count
        if listed_count < site_count:
            unlisted_counts[reason] = site_count - listed_count
    return listed, unlisted_counts


def decode_layout(encoded_layout: bytes) -> Layout:
    layout: Layout = decode(encoded_layout, Layout)
    validate_layout(layout)
    return layout


def split_evidence(evidence: TaskEvidence) -> list[bytes]:
    data = zstandard.compress(encode(evidence))
    starts = range(0, len(data), _RESULT_PART_BYTES)
    return [data[start : start + _RESULT_PART_BYTES] for start in starts]


def join_evidence(parts: list[bytes]) -> TaskEvidence:
    data = b"".join(parts)
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= _MAX_RESULT_BYTES:
            raise ProtocolError(f"the result has size={size}, expected 0 to {_MAX_RESULT_BYTES}")
        return decode(zstandard.decompress(data), TaskEvidence)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"cannot decompress the result: {error}") from None


def verify_task_evidence(
    authority_key: bytes, record: TaskRecord, evidence: TaskEvidence, roster: Roster
) -> list[str]:
    """Return the IDs of the sites in the sum. `roster` is the verified one that `evidence` names.

    As for a version, the committee certifies the site set and the layout, but not the arithmetic.
    """
    verify_task(authority_key, record.task)
    context = TaskContext(evidence.descriptor, record.task, roster)
    statement = evidence.statement
    validate_statement(context, statement)
    verify_certificate(context, statement, evidence.certificate)
    if compute_digest(evidence.encoded_layout) != context.descriptor.layout_digest:
        raise ProtocolError("the result's layout is not the certified one")
    if record.request.privacy and evidence.layout != derive_private_layout(record.request):
        raise ProtocolError("the result's layout is not that of the signed clip norms")
    if len(evidence.total) != (size := get_encoded_size(evidence.layout)):
        raise ProtocolError(f"the result has {len(evidence.total)} bytes, expected {size}")
    positions = context.list_positions(statement.survivors)
    if record.site_count != len(positions):
        raise ProtocolError("the record's site_count is not the certified one")
    return [context.sites[position].site_id for position in positions]
