"""Follows the open tasks that the site's node announces, with one session for each.

No failure of a task's session makes the site change nodes, because its rounds would suffer.
"""

import asyncio
import contextlib
import functools
import logging
import random
from typing import NoReturn

import aiohttp

from secagg.concurrency import Notifier, get_monotonic_time, run_until_first_returns
from secagg.errors import SecaggError
from secagg.protocol.messages import MAX_NODE_MESSAGE_BYTES, Endpoint
from secagg.protocol.tasks.messages import (
    LeaderMessage,
    PartAnswer,
    TaskAnswer,
    TaskInvitation,
    get_task_session_path,
)
from secagg.protocol.tasks.request import MAX_OPEN_TASK_COUNT
from secagg.protocol.wire import decode_message, encode
from secagg.site.network.connection import Connection, get_request_timeout
from secagg.site.network.session_opening import close_websocket
from secagg.site.tasks.duty import TaskDuty, TaskServices

logger = logging.getLogger(__name__)

RETENTION_SECONDS = 30.0
"""A node that lags may omit an open task for a moment, so its values are kept for this long."""
_MAX_QUEUED_REQUESTS = 8
_MIN_RETRY_SECONDS = 0.1
_MAX_RETRY_SECONDS = 2.0


class TaskAgent:
    def __init__(self, services: TaskServices, connection: Connection) -> None:
        self._services = services
        self._connection = connection
        self._runners: dict[bytes, asyncio.Task[None]] = {}

    def _list_open_tasks(self) -> set[bytes]:
        statuses = (job.connection.status for job in self._services.jobs.values())
        return {task_id for status in statuses if status for task_id in status.open_task_ids}

    async def run(self) -> NoReturn:
        changed = self._connection.changed
        try:
            while True:
                await changed.wait_until(lambda: self._list_open_tasks() - self._runners.keys())
                for task_id in sorted(self._list_open_tasks() - self._runners.keys()):
                    self._end_retained_tasks(task_id)
                    await self._make_room()
                    self._runners[task_id] = runner = asyncio.create_task(self._run_task(task_id))
                    runner.add_done_callback(functools.partial(self._remove_runner, task_id))
        finally:
            for runner in (runners := list(self._runners.values())):
                runner.cancel()
            await asyncio.gather(*runners, return_exceptions=True)
            self._services.guard.release_task_names()

    def _end_retained_tasks(self, new_task_id: bytes) -> None:
        """A node that announces a later task does not lag, so the tasks that it omits have ended.

        Their functions and downloads would otherwise delay those of the new task.
        """
        for task_id in self._runners.keys() - self._list_open_tasks():
            if task_id < new_task_id:
                self._runners[task_id].cancel()

    async def _make_room(self) -> None:
        """End the oldest retained task, or wait for one that is no longer announced."""
        if len(self._runners) >= 2 * MAX_OPEN_TASK_COUNT:
            await self._connection.changed.wait_until(
                lambda: self._runners.keys() - self._list_open_tasks()
            )
            open_ids = self._list_open_tasks()
            runner = next(item for key, item in self._runners.items() if key not in open_ids)
            runner.cancel()
            await asyncio.wait([runner])

    async def _run_task(self, task_id: bytes) -> None:
        changed = self._connection.changed
        client = _TaskClient(TaskDuty(self._services, task_id), self._connection)

        def is_open() -> bool:
            return task_id in self._list_open_tasks()

        async def follow_announcements() -> None:
            while await changed.wait_until(is_open, RETENTION_SECONDS):
                await run_until_first_returns(
                    client.keep_session(), changed.wait_until(lambda: not is_open())
                )

        try:
            await run_until_first_returns(
                follow_announcements(), client.answer_requests(), client.is_superseded.wait()
            )
        except Exception:  # A task's defect must not end the site's training.
            logger.exception("task %s failed", task_id.hex())
            await changed.wait_until(lambda: not is_open())

    def _remove_runner(self, task_id: bytes, runner: asyncio.Task[None]) -> None:
        del self._runners[task_id]
        self._connection.changed.notify()


class _TaskClient:
    """Answers are computed apart from the sessions, so a lost session interrupts no step."""

    def __init__(self, duty: TaskDuty, connection: Connection) -> None:
        self._duty = duty
        self._connection = connection
        self._requests: asyncio.Queue[tuple[LeaderMessage, aiohttp.ClientWebSocketResponse]] = (
            asyncio.Queue(_MAX_QUEUED_REQUESTS)
        )
        self._has_request = Notifier()
        self.is_superseded = asyncio.Event()
        """It ends the runner, and the agent then starts another for the same task ID."""
        self._should_delay = True
        """A new task and a lost leader each make all sites connect at once."""

    async def answer_requests(self) -> NoReturn:
        while True:
            request, websocket = await self._requests.get()
            answer = await self._duty.answer_request(request)
            if isinstance(answer, PartAnswer):
                # The next request either repeats this one or supersedes it.
                await run_until_first_returns(
                    self._duty.wait_for_idle_uplink(), self._wait_for_request()
                )
                if not self._requests.empty():
                    continue
            await _send_answer(websocket, answer)

    async def _wait_for_request(self) -> None:
        await self._has_request.wait_until(lambda: not self._requests.empty())

    async def keep_session(self) -> NoReturn:
        """A site that has withdrawn keeps one too, so that a new leader hears that at once."""
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            if self._should_delay and (status := self._connection.status):
                await asyncio.sleep(random.uniform(0, status.task_delay_seconds or 0.0))
            self._should_delay, started_at = False, get_monotonic_time()
            await self._connection.call(self._use_session, move_to_next_node=lambda: None)
            has_lasted = get_monotonic_time() - started_at > _MAX_RETRY_SECONDS
            retry_seconds = _MIN_RETRY_SECONDS if has_lasted else retry_seconds
            await asyncio.sleep(retry_seconds * random.uniform(0.5, 1.0))
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)

    async def _use_session(self, endpoint: Endpoint) -> None:
        try:
            websocket = await self._connection.client.connect_websocket(
                endpoint,
                get_task_session_path(self._duty.task_id.hex()),
                timeout_seconds=get_request_timeout(self._connection.status),
                max_message_bytes=MAX_NODE_MESSAGE_BYTES,
            )
            self._should_delay = True
            try:
                while (frame := await websocket.receive()).type is aiohttp.WSMsgType.BINARY:
                    request = decode_message(frame.data, LeaderMessage, endpoint.name)
                    if isinstance(request, TaskInvitation):
                        if self._duty.is_superseded_by(request.task):
                            return self.is_superseded.set()
                        # A new leader must hear of the site while its function still runs.
                        await _send_answer(websocket, await self._duty.answer_request(request))
                    else:
                        await self._requests.put((request, websocket))
                        self._has_request.notify()
            finally:
                await close_websocket(websocket, aiohttp.WSCloseCode.OK)
        except (SecaggError, OSError, aiohttp.ClientError) as error:
            logger.debug("the session of task %s failed: %s", self._duty.name, error)


async def _send_answer(
    websocket: aiohttp.ClientWebSocketResponse, answer: TaskAnswer | None
) -> None:
    """An answer that cannot be sent is dropped, because the next session repeats the request."""
    if answer is not None:
        with contextlib.suppress(ConnectionError, aiohttp.ClientError):
            await websocket.send_bytes(encode(answer))
