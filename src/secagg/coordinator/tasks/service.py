"""The leader's list of open tasks: it opens them, runs a driver for each, and records their ends.

A task commits its request, its checkpoints and its outcome. A large result takes further commits
before the last, which alone makes it visible.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NoReturn

from aiohttp import web
from aiohttp.typedefs import Handler

from secagg.concurrency import run_until_first_raises
from secagg.coordinator.http import create_response, read_body
from secagg.coordinator.job_tasks import run_for_each_job
from secagg.coordinator.leader.state_store import FederationChange, StateStore
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.tasks.budget import MessageBudget
from secagg.coordinator.tasks.checkpoints import CheckpointStore
from secagg.coordinator.tasks.driver import TaskDriver
from secagg.coordinator.tasks.frames import get_task_link_path
from secagg.coordinator.tasks.routing import find_open_task, parse_task_id
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.logs import warn_once
from secagg.protocol.membership import verify_policy
from secagg.protocol.privacy.spending import SpendingRecord
from secagg.protocol.rounds.commands import require_unrevoked_key
from secagg.protocol.rounds.incarnations import is_policy_confirmed
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.tasks import transitions
from secagg.protocol.tasks.leader import TaskLeader, TaskOutcome
from secagg.protocol.tasks.permission import find_privacy_violation
from secagg.protocol.tasks.records import (
    TaskRecord,
    TaskStatus,
    get_result_part_key,
    get_task_key,
    limit_exclusions,
    split_evidence,
)
from secagg.protocol.tasks.request import (
    MAX_REQUEST_BYTES,
    AuthorizedTask,
    OpenTask,
    create_scheduled_request,
    verify_task,
)
from secagg.protocol.wire import compute_digest, decode, encode
from secagg.storage.store import OversizedValueError
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_MIN_ANSWER_TIMEOUT_SECONDS = 10.0
_WAIT_SECONDS = 1.0
"""Below every timeout on a client's path. The client repeats its request."""
_EVALUATION_ROUND_COUNT = 2
"""The timeout of a scheduled evaluation, which includes a download between rounds' transfers."""


class _CommitError(Exception):
    """The term ends with `error`, and the next leader continues the task."""

    def __init__(self, error: Exception) -> None:
        self.error = error


class TaskService:
    """Accepts the operator's tasks, which are sums and evaluations, and commits their outcomes.

    One object lasts for one term of one leader. `run` starts a `TaskDriver` for each open task,
    including those of a previous leader.
    """

    def __init__(
        self,
        services: ProcessServices,
        term: StateStore,
        list_present_sites: Callable[[], Collection[int]],
    ) -> None:
        """`list_present_sites` returns the sites that any job's driver counts as connected."""
        self._services = services
        self._links = services.links
        self._term = term
        self._list_connected_sites = list_present_sites
        self._started_at = services.links.clock.get_time()
        self._budget = MessageBudget(lambda: term.states.values())
        self._inherited_ids = {item.task_id for item in term.federation.open_tasks}
        self._has_stopped = False
        self._drivers: dict[bytes, TaskDriver] = {}
        self._cancellations: dict[bytes, tuple[str, str]] = {}
        """By the ID of a task in `_drivers`: the operator and the fingerprint of the key."""
        self._submissions: asyncio.Queue[tuple[FederationChange, asyncio.Future[None]]] = (
            asyncio.Queue()
        )

    def list_statuses(self) -> tuple[TaskStatus, ...]:
        return tuple(driver.status for driver in self._drivers.values())

    async def handle_link(self, request: web.Request) -> web.StreamResponse:
        task_id = parse_task_id(request)
        if not await self._term.changed.wait_until(lambda: task_id in self._drivers, _WAIT_SECONDS):
            raise UnavailableError("the leader does not run this task")
        return await self._drivers[task_id].handle_link(request)

    async def send_outcome(self, request: web.Request) -> web.Response:
        """Send the task's record, or its status if it is still open after a short wait."""
        task_id, term = parse_task_id(request), self._term
        if await term.changed.wait_until(
            lambda: find_open_task(term.federation, task_id) is None, _WAIT_SECONDS
        ):
            if (record := await term.ledger.get_record(get_task_key(task_id))) is None:
                raise RequestError(
                    ErrorCode.NOT_FOUND,
                    f"no task has ID {task_id.hex()}; a restore or a recovery to an earlier state "
                    "discards the tasks that were submitted since, so repeat the command",
                )
            return create_response((decode(record, TaskRecord), None))
        driver = self._drivers.get(task_id)
        return create_response((None, driver and driver.status))

    async def submit_task(self, request: web.Request) -> web.Response:
        """The task's ID makes a repeated or replayed request harmless, so it needs no token."""
        task = decode(await read_body(request, 2 * MAX_REQUEST_BYTES), AuthorizedTask)
        operator, key_fingerprint = request.query["operator"], request.query["key"]
        if task.signed_policy:
            raise ConfigurationError("a submitted task needs the authority's own signature")
        task_request = verify_task(self._services.config.authority_key, task)
        view = await self._wait_for_roster(task_request.min_roster_serial, _WAIT_SECONDS)
        require_unrevoked_key(view, key_fingerprint)
        for blob in task_request.list_uploaded_files():
            if not await self._services.blobs.replicate_blob(blob, _WAIT_SECONDS, is_streamed=True):
                raise RequestError(ErrorCode.BUSY, "the replicas are still copying the candidate")

        def propose_task(state: ClusterState) -> Proposal | None:
            if self._is_known(state, task_request.task_id):
                return None
            proposal = transitions.open_task(state, task, self._links.clock.get_time())
            sequence_number = self._term.federation.sequence_number
            return transitions.add_task_audit_record(
                proposal,
                "RunTask",
                task_request,
                operator,
                key_fingerprint,
                time.time(),
                sequence_number,
            )

        if self._has_stopped:
            raise UnavailableError("this replica is no longer the leader")
        # A commit must not be cancelled with the request that caused it.
        future = asyncio.get_running_loop().create_future()
        self._submissions.put_nowait((propose_task, future))
        await future
        return create_response(None)

    async def cancel_task(self, request: web.Request) -> web.Response:
        """Answer once the task has ended. It keeps a result that was already complete."""
        task_id, term = parse_task_id(request), self._term
        operator, key_fingerprint = request.query["operator"], request.query["key"]
        require_unrevoked_key(await self._wait_for_roster(0, _WAIT_SECONDS), key_fingerprint)
        if (driver := self._drivers.get(task_id)) is not None:
            self._cancellations.setdefault(task_id, (operator, key_fingerprint))
            driver.stop_task(f"the operator {operator} cancelled it")
        if not await term.changed.wait_until(
            lambda: find_open_task(term.federation, task_id) is None, _WAIT_SECONDS
        ):
            raise RequestError(ErrorCode.BUSY, "the task has not ended yet")
        return create_response(None)

    def _is_known(self, state: ClusterState, task_id: bytes) -> bool:
        is_open = find_open_task(state, task_id) is not None
        return is_open or self._term.ledger.has_record(get_task_key(task_id))

    async def _wait_for_roster(self, min_serial: int, timeout_seconds: float | None) -> StateView:
        links = self._links
        await links.changed.wait_until(
            lambda: links.view and links.view.roster.serial >= min_serial, timeout_seconds
        )
        if links.view is None or links.view.roster.serial < min_serial:
            raise UnavailableError(f"the leader has not loaded roster {min_serial}")
        return links.view

    async def run(self) -> NoReturn:
        term = self._term
        await run_until_first_raises(
            self._commit_submissions(),
            self._schedule_evaluations(),
            run_for_each_job(
                lambda: [item.task_id.hex() for item in term.federation.open_tasks],
                term.changed,
                self._run_task,
                sets_logged_job=False,
            ),
        )

    async def _commit_submissions(self) -> NoReturn:
        futures: list[asyncio.Future[None]] = []
        try:
            while True:
                change, future = await self._submissions.get()
                futures = [future]
                refusal = await self._commit_change(change)
                if not future.done():
                    future.set_exception(refusal) if refusal else future.set_result(None)
        finally:
            self._has_stopped = True
            while not self._submissions.empty():
                futures.append(self._submissions.get_nowait()[1])
            for future in futures:
                if not future.done():
                    future.set_exception(UnavailableError("this replica is no longer the leader"))

    async def _commit_change(self, change: FederationChange) -> ConfigurationError | None:
        """Return why the change was refused. An error of the commit itself ends the term."""
        try:
            await self._term.commit_federation_change(change, self._links.clock.get_time)
        except (ConfigurationError, OversizedValueError) as error:
            return ConfigurationError(str(error))
        return None

    async def _schedule_evaluations(self) -> NoReturn:
        """While a job's evaluation is open, its later versions are skipped except the newest."""
        term = self._term
        handled: dict[str, tuple[bytes, int]] = {}
        opened_at: dict[str, float] = {}

        def list_due_jobs() -> list[ClusterState]:
            return [
                state
                for job, state in term.states.items()
                if handled.get(job) != (state.signed_policy, state.head_manifest.version)
                and transitions.can_schedule_evaluation(state)
            ]

        while True:
            await term.changed.wait_until(list_due_jobs)
            # Each opening takes a slot, so the next job is selected only afterward.
            state = min(list_due_jobs(), key=lambda item: opened_at.get(item.job, 0.0))
            if task := await self._create_evaluation(state):
                await self._open_evaluation(task)
                opened_at[state.job] = self._links.clock.get_time()
            is_open = task and self._is_known(term.states[state.job], task.request.task_id)
            if is_open or not task or transitions.can_schedule_evaluation(term.states[state.job]):
                handled[state.job] = (state.signed_policy, state.head_manifest.version)

    async def _create_evaluation(self, state: ClusterState) -> AuthorizedTask | None:
        authority_key = self._services.config.authority_key
        policy = verify_policy(authority_key, state.signed_policy, state.job)
        if not is_policy_confirmed(state, policy, authority_key):
            return None  # The job's next policy makes the evaluation due again.
        if not (version := transitions.get_due_version(policy, state.head_manifest.version)):
            return None
        try:
            manifest = await self._term.ledger.get_record(get_version_key(version, state.job))
            seconds = _EVALUATION_ROUND_COUNT * state.settings.round_seconds
            request = create_scheduled_request(policy, manifest or b"", seconds)
            task = AuthorizedTask(encode(request), signed_policy=state.signed_policy)
            return decode(encode(task), AuthorizedTask)  # No node could read an oversized one.
        except SecaggError as error:
            warn_once(logger, f"cannot evaluate job={state.job!r}: {error}")
            return None

    async def _open_evaluation(self, task: AuthorizedTask) -> None:
        def propose_task(state: ClusterState) -> Proposal | None:
            if self._is_known(state, task.request.task_id):
                return None
            return transitions.open_task(state, task, self._links.clock.get_time())

        if refusal := await self._commit_change(propose_task):
            logger.warning("cannot open a scheduled evaluation: %s", refusal)

    def _list_present_sites(self) -> Collection[int]:
        """A new leader hears of a job's sites only once it has loaded that job's model."""
        view, seconds = self._links.view, self._links.settings.liveness_timeout_seconds
        if view is not None and self._links.clock.get_time() < self._started_at + seconds:
            return range(len(view.roster.sites))
        return self._list_connected_sites()

    async def _run_task(self, task_id_text: str) -> None:
        task_id = bytes.fromhex(task_id_text)
        if (open_task := find_open_task(self._term.federation, task_id)) is None:
            return
        name = open_task.task.request.name
        logger.info("running task %s (%s)", task_id_text, name)
        try:
            try:
                outcome = await self._drive_task(open_task)
            except _CommitError as failure:
                raise failure.error from None
            except Exception as error:  # Every successor would fail alike, and no round would run.
                logger.exception("task %s failed", task_id_text)
                outcome = TaskOutcome(None, f"the leader failed with {type(error).__name__}", 0, {})
            if outcome.failure:
                logger.warning("task %s (%s) failed: %s", task_id_text, name, outcome.failure)
            else:
                logger.info("task %s (%s) summed %d sites", task_id_text, name, outcome.site_count)
            await self._record_outcome(open_task, outcome)
        finally:
            self._drivers.pop(task_id, None)
            self._cancellations.pop(task_id, None)

    async def _drive_task(self, open_task: OpenTask) -> TaskOutcome:
        view = await self._wait_for_roster(open_task.task.request.min_roster_serial, None)
        authority_key, task = self._services.config.authority_key, open_task.task
        policies = (
            verify_policy(authority_key, state.signed_policy, job)
            for job, state in self._term.states.items()
        )
        is_scheduled = bool(task.signed_policy)
        if violation := find_privacy_violation(task.request, policies, is_scheduled=is_scheduled):
            is_refused = open_task.task_id not in self._inherited_ids
            return TaskOutcome(None, violation, 0, {}, is_refused)
        timeout_seconds = max(_MIN_ANSWER_TIMEOUT_SECONDS, 2 * self._links.longest_liveness_seconds)
        leader = TaskLeader(
            open_task,
            view.roster,
            view.state.roster.digest,
            epoch=self._term.federation.epoch,
            answer_timeout_seconds=timeout_seconds,
            now=self._links.clock.get_time(),
            spending=self._term.spending,
            is_inherited=open_task.task_id in self._inherited_ids,
        )
        checkpoints = CheckpointStore(open_task, self._services.blobs, self._commit_checkpoint)
        driver = TaskDriver(
            leader, self._links, self._budget, self._list_present_sites, checkpoints
        )
        self._drivers[open_task.task_id] = driver
        self._term.changed.notify()
        return await driver.run()

    async def _commit_checkpoint(self, changed: OpenTask, spending: SpendingRecord | None) -> None:
        def propose_checkpoint(state: ClusterState) -> Proposal:
            return transitions.record_checkpoint(state, changed, spending)

        get_time = self._links.clock.get_time
        try:
            await self._commit_when_it_fits(
                lambda: self._term.commit_federation_change(propose_checkpoint, get_time)
            )
        except Exception as error:
            raise _CommitError(error) from None

    async def _record_outcome(self, open_task: OpenTask, outcome: TaskOutcome) -> None:
        evidence, get_time = outcome.evidence, self._links.clock.get_time
        parts = await asyncio.to_thread(split_evidence, evidence) if evidence else []
        records = [{get_result_part_key(compute_digest(part)): part} for part in parts]
        for part_record in records[:-1]:
            await self._commit_when_it_fits(
                functools.partial(self._term.commit_records, part_record)
            )
            await self._budget.charge_work(1, sum(map(len, part_record.values())))
        exclusions, unlisted_counts = limit_exclusions(outcome.exclusions)
        record = TaskRecord(
            task=open_task.task,
            opened_at=open_task.opened_at,
            ended_at=get_time(),
            failure=outcome.failure,
            site_count=outcome.site_count,
            exclusions=exclusions,
            unlisted_counts=unlisted_counts,
            part_digests=tuple(map(compute_digest, parts)),
            is_refused=outcome.is_refused,
        )
        last_part: Mapping[str, bytes] = records[-1] if records else {}

        def propose_end(state: ClusterState) -> Proposal:
            charged_count = self._term.spending.count_task_attempts(open_task.task_id)
            proposal = transitions.close_task(state, record, last_part, charged_count)
            if (identity := self._cancellations.get(open_task.task_id)) is None:
                return proposal
            sequence_number = self._term.federation.sequence_number
            return transitions.add_task_audit_record(
                proposal, "CancelTask", record.request, *identity, time.time(), sequence_number
            )

        await self._commit_when_it_fits(
            lambda: self._term.commit_federation_change(propose_end, get_time)
        )

    async def _commit_when_it_fits(self, commit: Callable[[], Awaitable[None]]) -> None:
        """Each entry repeats a job's state, which is large only during an attempt."""
        while True:
            try:
                return await commit()
            except OversizedValueError as error:
                warn_once(logger, f"a task's commit waits for a smaller state: {error}")
                await self._term.changed.wait(_WAIT_SECONDS)


def list_leader_task_routes(get_service: Callable[[], TaskService]) -> list[web.RouteDef]:
    """`get_service` raises on a replica that does not lead."""

    def bind_method(
        method: Callable[[TaskService, web.Request], Awaitable[web.StreamResponse]],
    ) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            return await method(get_service(), request)

        return handle_request

    return [
        web.post("/v1/tasks", bind_method(TaskService.submit_task)),
        web.post("/v1/tasks/{task_id}/cancel", bind_method(TaskService.cancel_task)),
        web.get("/v1/tasks/{task_id}/outcome", bind_method(TaskService.send_outcome)),
        web.get(get_task_link_path("{task_id}"), bind_method(TaskService.handle_link)),
    ]
