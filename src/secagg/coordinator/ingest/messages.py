"""Messages between a worker and the core of its node, and between the cores of two nodes."""

import math
from typing import NamedTuple

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.wire import Count, Digest, Document
from secagg.transport.errors import ErrorCode

INGEST_PATH = "/v1/ingest"
MIRRORS_PATH = "/v1/mirrors"
LOADS_PATH = "/v1/loads"


class UploadId(Document, frozen=True, array_like=True):
    run: Digest
    slot: Count


class _Call(Document, frozen=True, tag=True):
    """The core sends one `Reply` with the same `number`."""

    number: int


class ReserveUpload(_Call, frozen=True):
    upload: UploadId
    rate: int
    is_resumed: bool
    avoided_names: frozenset[str] | None = None
    """The nodes to which it must not be redirected. None forbids any redirect."""


class CompleteUpload(_Call, frozen=True):
    upload: UploadId


class ModelDownload(Document, frozen=True, kw_only=True):
    """What a site states about one blob on its way to a version."""

    site_index: int
    size: int
    bytes_left: int
    """Until the site holds the version, this blob included."""
    is_sampled: bool
    """Whether the site trains on that version in the open attempt."""
    is_resumed: bool = False
    training_seconds: float = 0.0
    """Of its latest call of the trainer; 0 if unknown."""
    upload_rate: int = 0
    avoided_names: frozenset[str] | None = None
    """As in `ReserveUpload`."""


class ReserveDownload(_Call, frozen=True):
    size: int
    rate: int
    is_background: bool = False
    model: ModelDownload | None = None
    job: str = DEFAULT_JOB


class CancelCall(Document, frozen=True, tag=True):
    """The site has stopped waiting."""

    number: int


class TransferProgress(Document, frozen=True, array_like=True):
    transfer: UploadId | int
    """A download is identified by the `number` of its reservation."""
    offset: int
    byte_count: int
    """Since the previous report."""
    has_ended: bool
    delivered_size: int = 0
    """Since the start of the request, without the bytes that wait in this node's buffers."""


class ProgressReport(Document, frozen=True, tag=True):
    transfers: list[TransferProgress]
    cpu_load: float
    """The worker's CPU seconds for each second."""


Call = ReserveUpload | CompleteUpload | ReserveDownload
WorkerMessage = Call | CancelCall | ProgressReport


class Reservation(Document, frozen=True):
    offset: int
    is_complete: bool
    may_use_mirror: bool


class Reply(Document, frozen=True, tag=True):
    number: int
    reservation: Reservation | None = None
    error: tuple[ErrorCode, str] | None = None
    redirect_target: str | None = None


class StopTransfer(Document, frozen=True, tag=True):
    """The worker resets the connection. The site then asks again, and is redirected."""

    transfer: UploadId | int


CoreMessage = Reply | StopTransfer


class Load(Document, frozen=True, kw_only=True):
    """Of one direction of a node. Rates are in bytes a second."""

    capacity: float = math.inf
    throughput: float = 0.0
    service_ratio: float = 1.0
    """The lowest recent part of the sites' stated rates that the running transfers got."""
    demand: float = 0.0
    """The sum of those stated rates."""
    backlog_size: int = 0
    """The bytes left of the running and the waiting transfers."""
    commit_seconds: float = 0.0
    """By how much a checkpoint was recently late."""


class NodeLoad(Document, frozen=True):
    name: str
    download: Load
    upload: Load


class MirrorRange(NamedTuple):
    slot: Count
    start: Count
    stop: Count


class MirrorBatch(Document, frozen=True):
    """The body is this header's size in 4 bytes, the header, and the bytes of each range.

    The answer lists the size of the receiver's copy for each range.
    """

    run: Digest
    ranges: list[MirrorRange]
