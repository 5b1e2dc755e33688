"""One job's part of a site's control connection: its status, its requests and its heartbeats."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, TypeVar

from msgspec.structs import replace

from secagg.concurrency import Notifier
from secagg.errors import UnavailableError
from secagg.protocol.jobs import format_job_option
from secagg.protocol.messages import (
    Endpoint,
    HeadDocuments,
    KeysRequest,
    Report,
    Request,
    SiteMessage,
    Status,
    wrap_message,
)
from secagg.protocol.wire import encode
from secagg.site.network.timed_client import TimedClient
from secagg.site.observer import SiteObserver
from secagg.site.rounds.guard import Guard
from secagg.transport.client import NodeClient
from secagg.transport.job_client import create_job_client

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_QUEUED_REQUESTS = 64
_MAX_HEAD_DOCUMENT_COUNT = 4
_UNKNOWN_JOB_CAUSE = "the federation has no such job; `secagg job list` prints the names"
_MAX_SKIPPED_REPORT_COUNT = 3
"""A node announces changes that no attempt depends on only in its reply to a report."""
DEFAULT_HEARTBEAT_SECONDS = 1.0
"""Until a node has stated the job's interval."""


class NodeBehindError(UnavailableError):
    """The node's head is older than a version that this site has verified."""


class _SharedConnection(Protocol):
    """What a job uses of `Connection`."""

    client: NodeClient
    changed: Notifier

    async def send_frame(self, data: bytes) -> bool: ...

    async def call(
        self,
        operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]],
        move_to_next_node: Callable[[], None] | None = None,
    ) -> ResultT: ...

    @property
    def max_moves_per_job(self) -> float: ...

    def move_to_next_node(self) -> None: ...

    def find_announced_node(self, name: str) -> Endpoint | None: ...


class JobConnection:
    """Lets one job use the site's shared `Connection` as if it were its own.

    The `Connection` passes it the job's messages. It keeps the latest status, queues the requests
    for the job's handler, and sends the job's reports and answers.
    """

    def __init__(
        self,
        connection: _SharedConnection,
        job: str,
        guard: Guard,
        observer: SiteObserver,
        build_report: Callable[[], Report],
    ) -> None:
        self.job = job
        self.observer = observer
        self.client = TimedClient(create_job_client(connection.client, job), observer)
        self.changed = connection.changed
        self.status: Status | None = None
        """None until a node has described the job, and while the job is suspended."""
        self.requests: asyncio.Queue[Request] = asyncio.Queue(_MAX_QUEUED_REQUESTS)
        self.latest_descriptor = b""
        """Of the last `KeysRequest` that arrived, which may still be in `requests`."""
        self.head_documents: deque[HeadDocuments] = deque(maxlen=_MAX_HEAD_DOCUMENT_COUNT)
        """Unverified, the newest last."""
        self.is_ahead = False
        """Whether the job is suspended, because the nodes lack a version that the site has seen."""
        self._suspension_cause: str | None = None
        self._connection = connection
        self._guard = guard
        self._move_count = 0
        """How often this job has asked for another node since one of its attempts last ended."""
        self._build_report = build_report
        self._last_report: Report | None = None
        self._skipped_report_count = 0

    @property
    def heartbeat_seconds(self) -> float:
        return (
            max(0.05, self.status.heartbeat_seconds) if self.status else DEFAULT_HEARTBEAT_SECONDS
        )

    @property
    def report_seconds(self) -> float:
        return max(self.heartbeat_seconds, self.status.quiet_seconds if self.status else 0.0)

    async def call(self, operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]]) -> ResultT:
        return await self._connection.call(operation, self.move_to_next_node)

    def _request_move(self) -> bool:
        """A failure that every node shows must not keep interrupting the site's other jobs."""
        self._move_count += 1
        return self._move_count <= self._connection.max_moves_per_job

    def move_to_next_node(self) -> None:
        if self._request_move():
            self._connection.move_to_next_node()

    def find_announced_node(self, name: str) -> Endpoint | None:
        return self._connection.find_announced_node(name)

    async def send(self, message: SiteMessage) -> None:
        """A message that cannot be sent is dropped: the next connection repeats the request."""
        await self.observer.before_send(message)
        data = encode(wrap_message(self.job, message))
        if await self._connection.send_frame(data):
            self.observer.on_sent(message)
            self.observer.on_transferred(uploaded_bytes=len(data))

    async def send_report(self, *, skips_unchanged: bool = False) -> None:
        report = self._build_report()
        if self._suspension_cause == _UNKNOWN_JOB_CAUSE:  # A rollback may have undone its creation.
            report = replace(report, head_receipt=self._guard.state.head_receipt)
        is_skippable = skips_unchanged and self._skipped_report_count < _MAX_SKIPPED_REPORT_COUNT
        # Without a status, the report is what subscribes the site to a job that is created later.
        if is_skippable and self.status is not None and report == self._last_report:
            self._skipped_report_count += 1
            return
        self._last_report = report
        self._skipped_report_count = 0
        await self.send(report)

    async def send_receipt(self) -> None:
        """Show a single replica the version that it has lost."""
        if receipt := self._guard.state.head_receipt:
            await self.send(replace(self._build_report(), head_receipt=receipt))

    async def queue_request(self, request: Request) -> None:
        if isinstance(request, KeysRequest):
            self.latest_descriptor = request.descriptor
            self.changed.notify()
        await self.requests.put(request)

    def adopt_status(self, status: Status, node_name: str) -> None:
        """Raise `NodeBehindError` to leave the node. Otherwise such a status suspends this job."""
        if status.head_version < self._guard.state.version:
            message = (
                f"{node_name} is behind: it has version {status.head_version}, and this "
                f"site has seen version {self._guard.state.version}; if the operator confirms "
                f"that versions were lost, run `secagg accept-loss{format_job_option(self.job)}`"
            )
            if self._request_move():
                raise NodeBehindError(message)
            self.is_ahead = True
            return self._suspend(message)
        previous, self.status = self.status, status
        if previous is None or previous.ended_attempt != status.ended_attempt:
            self._move_count = 0
        self._suspension_cause = None
        self.is_ahead = False
        self._guard.announced_receipt = status.head_receipt
        if status != previous:
            self.changed.notify()

    def record_unknown_job(self) -> None:
        self._suspend(_UNKNOWN_JOB_CAUSE)

    def _suspend(self, cause: str) -> None:
        """The site's other jobs continue, and this one does with the next acceptable status."""
        if cause != self._suspension_cause:
            logger.error("job=%r waits, because %s", self.job, cause)
            self._suspension_cause = cause
            self.status = None
            self.changed.notify()
