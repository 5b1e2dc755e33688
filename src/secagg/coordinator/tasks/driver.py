"""Runs one task's state machine on the leader, within a budget of the core's event loop."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from aiohttp import WSMsgType, web

from secagg.concurrency import get_monotonic_time, run_until_first_returns, wait_for_event
from secagg.coordinator.link_messages import MAX_LINK_MESSAGE_BYTES
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.tasks.budget import MessageBudget
from secagg.coordinator.tasks.checkpoints import CheckpointStore
from secagg.coordinator.tasks.frames import RelayFrame
from secagg.errors import ProtocolError
from secagg.protocol.tasks.leader import TaskLeader, TaskOutcome
from secagg.protocol.tasks.messages import (
    TaskAcceptance,
    TaskAnswer,
    TaskInvitation,
    TaskWithdrawal,
)
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.wire import decode, encode

logger = logging.getLogger(__name__)

_TIMEOUT_CHECK_SECONDS = 0.25
_MAX_READ_INTERVAL_SECONDS = 2.0
_DISMISSAL_SECONDS = 1.0
"""A site closes its session once the task has ended."""
_PLAN_SECONDS_PER_SITE = 2e-5
"""The least interval of steps, for each enrolled site, because a step visits all of them."""


@dataclass(eq=False)
class _Link:
    outbox: asyncio.Queue[RelayFrame | None] = field(default_factory=asyncio.Queue)
    """A worker that stalls must delay no other. None closes the link."""


class _Session(NamedTuple):
    link: _Link
    session_id: int

    def send_data(self, index: int, data: bytes | None) -> None:
        self.link.outbox.put_nowait(RelayFrame(self.session_id, index, data))


class TaskDriver:
    """Connects the `TaskLeader` of one task to the links of the workers.

    Only `run` modifies that state machine, so that its long steps can use a thread.
    """

    def __init__(
        self,
        leader: TaskLeader,
        links: ReplicaLinks,
        budget: MessageBudget,
        list_present_sites: Callable[[], Collection[int]],
        checkpoints: CheckpointStore,
    ) -> None:
        self._leader = leader
        self._replica_links = links
        self._budget = budget
        self._list_present_sites = list_present_sites
        self._checkpoints = checkpoints
        self._invitation = encode(TaskInvitation(leader.open_task.task))
        self._links: set[_Link] = set()
        self._sessions: dict[int, _Session] = {}
        """By roster index: the session that last accepted the task. It may have closed."""
        self._inbox: deque[tuple[_Link, RelayFrame]] = deque()
        self._should_wake = asyncio.Event()
        self._should_stop = asyncio.Event()
        self._has_stopped = False
        self._failure: str | None = None
        self._stalled_seconds = 0.0
        self._read_at = links.clock.get_time()
        self.status = leader.build_status()

    def stop_task(self, failure: str) -> None:
        """Make `run` return `failure`, unless the task already has an outcome."""
        self._failure = failure
        self._should_stop.set()
        self._should_wake.set()

    async def handle_link(self, request: web.Request) -> web.StreamResponse:
        websocket = web.WebSocketResponse(
            max_msg_size=MAX_LINK_MESSAGE_BYTES, compress=False, timeout=0.1
        )
        await websocket.prepare(request)
        link = _Link()

        async def receive_frames() -> None:
            while (message := await websocket.receive()).type is WSMsgType.BINARY:
                self._inbox.append((link, decode(message.data, RelayFrame)))
                self._should_wake.set()
                await self._charge_half(message.data)

        async def send_frames() -> None:
            with contextlib.suppress(ConnectionError):
                while (frame := await link.outbox.get()) is not None:
                    await websocket.send_bytes(encode(frame))

        self._links.add(link)
        try:
            if not self._has_stopped:
                await run_until_first_returns(receive_frames(), send_frames())
        finally:
            self._links.remove(link)
        return websocket

    def _get_time(self) -> float:
        """A stall of this process does not count, because no site could answer during it."""
        now = self._replica_links.clock.get_time()
        self._stalled_seconds += max(0.0, now - self._read_at - _MAX_READ_INTERVAL_SECONDS)
        self._read_at = now
        return now - self._stalled_seconds

    async def run(self) -> TaskOutcome:
        leader, planned_at = self._leader, float("-inf")
        try:
            timeout_seconds = leader.open_task.task.request.timeout_seconds
            if checkpoint := await self._checkpoints.load_checkpoint(
                timeout_seconds, self._should_stop
            ):
                await asyncio.to_thread(leader.restore_checkpoint, checkpoint, self._get_time())
            while self._failure is None:
                self._should_wake.clear()
                for _ in range(len(self._inbox)):
                    link, frame = self._inbox.popleft()
                    self._process_frame(link, frame)
                    await self._charge_half(frame.data or b"")
                delay_seconds = planned_at + self._get_plan_interval() - get_monotonic_time()
                if delay_seconds <= 0:
                    if outcome := await self._plan_step():
                        await self._send_last_dismissals(outcome)
                        return outcome
                    self.status = leader.build_status()
                    planned_at = get_monotonic_time()
                    delay_seconds = _TIMEOUT_CHECK_SECONDS
                if self._failure is not None:  # The step's checkpoint may be uncommitted.
                    break
                await self._send_due_requests()
                await wait_for_event(self._should_wake, delay_seconds)
            return TaskOutcome(None, self._failure, 0, {})
        finally:
            self._has_stopped = True
            self._inbox.clear()
            for link in self._links:
                link.outbox.put_nowait(None)

    async def _send_last_dismissals(self, outcome: TaskOutcome) -> None:
        """Only the site's own log may name the arrays in which its result differs."""
        if outcome.failure and TaskExclusion.OTHER_LAYOUT in outcome.exclusions:
            await self._send_due_requests()
            await asyncio.sleep(_DISMISSAL_SECONDS)

    async def _charge_half(self, data: bytes) -> None:
        """An answer is charged when it arrives and when it is processed, which may be far later."""
        await self._budget.charge_work(0.5, len(data) // 2)

    def _get_plan_interval(self) -> float:
        return _PLAN_SECONDS_PER_SITE * len(self._sessions) * self._budget.get_slowdown()

    async def _plan_step(self) -> TaskOutcome | None:
        leader, links = self._leader, self._replica_links
        if (view := links.view) is not None:
            leader.set_roster(view.roster, view.state.roster.digest)
        abort_count = len(leader.aborts)
        outcome = await asyncio.to_thread(
            leader.plan_step, self._list_present_sites(), self._get_time()
        )
        spending = leader.charge_attempt()
        for abort in leader.aborts[abort_count:]:
            logger.warning("an attempt of task %s aborted: %s", self.status.task_id, abort.cause)
        if outcome is None and (
            checkpoint := leader.take_checkpoint(includes_new_uploads=self._checkpoints.is_due)
        ):
            await self._checkpoints.commit_checkpoint(checkpoint, spending, self._should_stop)
        return outcome

    def _process_frame(self, link: _Link, frame: RelayFrame) -> None:
        index, session = frame.index, _Session(link, frame.session_id)
        if not frame.data:
            return session.send_data(index, self._invitation)
        try:
            answer: TaskAnswer = decode(frame.data, TaskAnswer)
            previous = self._sessions.get(index)
            now = self._get_time()
            if isinstance(answer, TaskAcceptance):
                if previous is not None and previous != session:
                    previous.send_data(index, None)
                self._sessions[index] = session
            if self._sessions.get(index) == session:
                self._leader.receive_answer(index, answer, now)
            elif isinstance(answer, TaskWithdrawal):
                self._leader.decline_site(index, answer.reason, now)
        except ProtocolError as error:
            logger.warning("site index=%d sent an invalid answer to a task: %s", index, error)
            self._leader.exclude_site(index, TaskExclusion.INVALID_ANSWER)
            session.send_data(index, None)

    async def _send_due_requests(self) -> None:
        """A site without a session gets its requests when it accepts the task again."""
        for index in sorted(self._leader.take_due_sites()):
            if (session := self._sessions.get(index)) is not None and session.link in self._links:
                for request in self._leader.build_requests(index):
                    session.send_data(index, data := encode(request))
                    await self._budget.charge_work(1, len(data))
