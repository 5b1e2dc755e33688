"""A site's answers in one task: guard state and audit log first, then the network."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Mapping
from concurrent.futures import Executor
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError, SecaggError
from secagg.protocol.chain import verify_link
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy
from secagg.protocol.messages import ConfirmRequest, RevealRequest, WithdrawalReason
from secagg.protocol.privacy.spending import MAX_CHARGED_ABORT_COUNT
from secagg.protocol.task_values import (
    EncodedValues,
    InvalidValuesError,
    describe_layout_difference,
    get_encoded_size,
)
from secagg.protocol.tasks.context import (
    MAX_ATTEMPT_COUNT,
    TaskContext,
    TaskDescriptor,
    derive_task_policy,
)
from secagg.protocol.tasks.masking import PART_BYTES, get_masked_size
from secagg.protocol.tasks.messages import (
    ComputeRequest,
    LayoutAnswer,
    LeaderMessage,
    PartRequest,
    RunRequest,
    TaskAcceptance,
    TaskAnswer,
    TaskDismissal,
    TaskInvitation,
    TaskKeysRequest,
    TaskWithdrawal,
    UploadReceipt,
)
from secagg.protocol.tasks.participant import MaskingError, TaskParticipant
from secagg.protocol.tasks.privacy import ClippedValues, clip_values
from secagg.protocol.tasks.records import TaskExclusion, decode_layout
from secagg.protocol.tasks.request import (
    AuthorizedTask,
    TaskRequest,
    create_scheduled_request,
    verify_task,
)
from secagg.protocol.wire import compute_digest, decode, encode
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.privacy_budget import BudgetSpentError, PrivacyBudget
from secagg.site.rounds.revoked_keys import reject_revoked_keys
from secagg.site.tasks.guard import RepeatedTaskError, TaskGuard
from secagg.site.tasks.interface import JobAccess, TaskCall, TaskFunctions
from secagg.site.training import TrainerError
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

MAX_REQUEST_AGE_SECONDS = 86_400.0
"""Beyond its timeout. This also refuses a request that the coordinator has withheld until now."""
_MAX_PAGE_SIZE = 1000
_REFUSAL_REASONS: dict[type[Exception], TaskExclusion] = {
    RepeatedTaskError: TaskExclusion.RESTARTED,
    BudgetSpentError: TaskExclusion.PRIVACY_BUDGET,
    MaskingError: TaskExclusion.MASKING_FAILED,
}


@dataclass(frozen=True)
class TaskServices:
    """What all tasks of one agent share."""

    directory: ClientDirectory
    identity_key: Ed25519PrivateKey
    jobs: Mapping[str, JobAccess]
    functions: TaskFunctions | None
    guard: TaskGuard
    audit_log: AuditLog
    executor: Executor | None


class _DeclinedTaskError(Exception):
    def __init__(self, reason: TaskExclusion) -> None:
        self.reason = reason


class TaskDuty:
    """The caller passes one request at a time, and cancels a call only at the task's end.

    Only an invitation may overlap another request, because its answer awaits nothing.
    """

    def __init__(self, services: TaskServices, task_id: bytes) -> None:
        self.task_id = task_id
        self.values: EncodedValues | ClippedValues | None = None
        """Every attempt sums these, so two sums cannot show how they have changed."""
        self._services = services
        self._config = services.directory.config
        self._job = max(services.jobs.values(), key=lambda job: job.connection.status is not None)
        """An evaluation replaces it by its own. A sum uses any job that the federation has."""
        self._task: AuthorizedTask | None = None
        self._withdrawal: TaskWithdrawal | None = None
        self._joined_descriptors: list[bytes] = []
        self._participant: TaskParticipant | None = None
        self._receipt: UploadReceipt | None = None
        self._charged_runs: set[bytes] = set()
        """The attempts whose private uploads the site's budget has counted."""
        self._recorded_events: set[str] = set()
        """Of the current attempt."""

    @property
    def name(self) -> str:
        return self._task.request.name if self._task else self.task_id.hex()

    def is_superseded_by(self, task: AuthorizedTask) -> bool:
        """Whether `task` is this scheduled evaluation under a later policy, as after a recovery."""
        if self._task is None or task == self._task or not self._task.signed_policy:
            return False
        authority_key, job = self._config.authority_key, self._task.request.job
        try:
            return (
                verify_task(authority_key, task).task_id == self.task_id
                and verify_policy(authority_key, task.signed_policy, job).serial
                > verify_policy(authority_key, self._task.signed_policy, job).serial
            )
        except ProtocolError:
            return False

    async def answer_request(self, request: LeaderMessage) -> TaskAnswer | None:
        """A withdrawal is final, and answers every later request."""
        if self._withdrawal is None:
            try:
                return await self._build_answer(request)
            except _DeclinedTaskError as error:
                self._withdraw(error.reason)
            except (SecaggError, OSError) as error:
                logger.error("site %s refuses task %s: %s", self._config.name, self.name, error)
                self._withdraw(_REFUSAL_REASONS.get(type(error), TaskExclusion.REFUSED_REQUEST))
        return self._withdrawal

    async def wait_for_idle_uplink(self) -> None:
        """Each part of a large upload yields to the uploads of rounds."""
        if (
            self.values
            and (size := get_masked_size(get_encoded_size(self.values.layout))) > PART_BYTES
        ):
            await self._job.link.upload.wait_for_turn(size, is_background=True)

    def _withdraw(self, reason: TaskExclusion) -> None:
        self._withdrawal = TaskWithdrawal(reason)
        self._participant = None

    async def _build_answer(self, request: LeaderMessage) -> TaskAnswer | None:
        if isinstance(request, TaskInvitation):
            self._accept_task(request.task)
            return TaskAcceptance()
        if (task := self._task) is None:
            raise ProtocolError("a request precedes the invitation")
        if isinstance(request, TaskDismissal):
            self._log_dismissal(request)
            raise _DeclinedTaskError(request.reason)
        if isinstance(request, UploadReceipt):
            self._log_receipt(request)
            return None
        if isinstance(request, ComputeRequest):
            self.values = self.values or await self._compute_values(task)
            return LayoutAnswer(encode(self.values.layout))
        if self.values is None:
            raise RepeatedTaskError("this process does not hold the task's values")
        if isinstance(request, TaskKeysRequest):
            if [request.descriptor] != self._joined_descriptors[-1:] or not self._participant:
                self._participant = await self._join_attempt(task, self.values, request.descriptor)
            return self._participant.answer_keys()
        if self._participant is None:
            raise ProtocolError("a request precedes the keys of its attempt")
        return await self._answer_in_attempt(self._participant, request)

    def _log_receipt(self, receipt: UploadReceipt) -> None:
        is_current = self._participant and self._participant.context.digest == receipt.run
        if is_current and receipt != self._receipt:
            self._receipt = receipt
            logger.info("task %s (%s): upload stored", self.name, self.task_id.hex())

    def _log_dismissal(self, dismissal: TaskDismissal) -> None:
        cause: str = dismissal.reason
        if dismissal.encoded_layout and self.values:
            expected = decode_layout(dismissal.encoded_layout)
            difference = describe_layout_difference(self.values.layout, expected)
            cause = f"its result differs from that of most sites: {difference}"
        logger.error("task %s omits this site: %s", self.name, cause)

    def _accept_task(self, task: AuthorizedTask) -> None:
        if self._task is not None:
            if task != self._task:
                raise ProtocolError("the request differs from the accepted one")
            return
        functions, jobs = self._services.functions, self._services.jobs
        request = verify_task(self._config.authority_key, task)
        if (request.federation_id, request.task_id) != (self._config.federation_id, self.task_id):
            raise ProtocolError("the request is of another federation or another task")
        has_job = request.job in jobs or not request.is_evaluation
        if functions is None or not (has_job and functions.has_function(request)):
            raise _DeclinedTaskError(TaskExclusion.NOT_OFFERED)
        if request.is_evaluation:
            self._job = jobs[request.job]
        elif not self._services.guard.lock_task_name(request.name):
            raise _DeclinedTaskError(TaskExclusion.NOT_OFFERED)
        if not self._job.link.clock.is_open:
            raise _DeclinedTaskError(TaskExclusion.UNAVAILABLE)
        self._require_budget(request)
        self._task = task

    def _require_budget(self, request: TaskRequest) -> None:
        """Exact sums would void the guarantee for which the site has counted its uploads."""
        if request.waives_privacy and request.privacy is None:
            return
        budget = PrivacyBudget(self._services.directory.data_directory)
        if request.privacy is not None:
            budget.require_budget(derive_task_policy(request, request.min_sample_size))
        elif budget.spending.upload_count:
            logger.error(
                "site %s refuses task %s: it has made private uploads, and the request has neither "
                "noise nor the authority's waiver",
                self._config.name,
                request.name,
            )
            raise _DeclinedTaskError(TaskExclusion.REQUIRES_NOISE)

    async def _compute_values(self, task: AuthorizedTask) -> EncodedValues | ClippedValues:
        request, functions = task.request, self._services.functions
        assert functions is not None  # The task would not have been accepted.
        # With a deadline of its choice, a coordinator could leave only one site time for its data.
        timeout_seconds = request.timeout_seconds
        call = TaskCall(request, time.time() + timeout_seconds, self._job)
        open_seconds = self._job.link.clock.open_seconds
        try:
            async with asyncio.timeout(min(timeout_seconds, open_seconds)):
                await (self._claim_evaluation if task.signed_policy else self._claim_task)(task)
                await self._record_event(
                    "task_compute",
                    accepts_disclosure=request.accepts_disclosure,
                    waives_privacy=request.waives_privacy,
                    noise_multiplier=request.privacy.noise_multiplier if request.privacy else None,
                )
                logger.info("running task %s (%s)", request.name, self.task_id.hex())
                values = await self._call_function(functions, call)
        except TimeoutError:
            if open_seconds < timeout_seconds:
                logger.warning("withdrawing from task %s: the site has closed", request.name)
                raise _DeclinedTaskError(TaskExclusion.UNAVAILABLE) from None
            logger.error("task %s has no result after %.1f s", request.name, timeout_seconds)
            raise _DeclinedTaskError(TaskExclusion.TIMED_OUT) from None
        if values is not None and request.privacy is None:
            return values
        clipped = await asyncio.to_thread(clip_values, request, values)
        if values is not None and clipped.missing_arrays:
            logger.error(
                "task %s gets zeros for arrays that the function did not return in this shape: %s",
                request.name,
                ", ".join(f"{item.name} {item.shape}" for item in clipped.missing_arrays[:10]),
            )
        return clipped

    async def _call_function(
        self, functions: TaskFunctions, call: TaskCall
    ) -> EncodedValues | None:
        """Return None if a private task's function fails, because a withdrawal would show that."""
        try:
            return await functions.compute_values(call)
        except (SecaggError, OSError) as error:
            has_timed_out = (
                isinstance(error, TrainerError)
                and error.reason is WithdrawalReason.TRAINING_TIMED_OUT
            )
            # A download does not depend on the data, and its failure must not turn into zeros.
            depends_on_data = isinstance(error, TrainerError | InvalidValuesError)
            hides_failure = bool(call.request.privacy) and depends_on_data and not has_timed_out
            logger.error(
                "%s task %s: %s",
                "contributing only noise to" if hides_failure else "withdrawing from",
                call.request.name,
                error,
                exc_info=error.__cause__,
            )
            if hides_failure:
                return None
            reason = TaskExclusion.TIMED_OUT if has_timed_out else TaskExclusion.FUNCTION_FAILED
            raise _DeclinedTaskError(reason) from None

    async def _claim_task(self, task: AuthorizedTask) -> None:
        max_age_seconds = task.request.timeout_seconds + MAX_REQUEST_AGE_SECONDS
        if (age_seconds := time.time() - task.request.issued_at) > max_age_seconds:
            raise ProtocolError(
                f"by this machine's clock the request is {age_seconds:.0f} s old, expected at "
                f"most {max_age_seconds:.0f} s"
            )
        await self._services.guard.claim_task(self.task_id)

    async def _claim_evaluation(self, task: AuthorizedTask) -> None:
        """The policy names no model, so it must be that of a version in the verified chain."""
        request = task.request
        policy = verify_policy(self._config.authority_key, task.signed_policy, request.job)
        version = request.models[0].version or 0
        min_time = time.time() - request.timeout_seconds - MAX_REQUEST_AGE_SECONDS
        min_serial = self._job.guard.state.get_min_evaluation_serial(version, min_time)
        if policy.serial < min_serial:
            raise ProtocolError(f"policy serial is {policy.serial}, expected at least {min_serial}")
        manifest = await self._fetch_verified_manifest(version)
        expected = create_scheduled_request(policy, manifest, request.timeout_seconds)
        if (request.task_id, request.models) != (expected.task_id, expected.models):
            raise ProtocolError(f"the request does not name the model of version {version}")
        if expected.covers_organizations and not request.covers_organizations:
            raise ProtocolError("the request lacks covers_organizations, which the policy requires")
        await self._services.guard.claim_evaluation(request.job, policy.serial, version)

    async def _fetch_verified_manifest(self, version: int) -> bytes:
        connection, guard = self._job.connection, self._job.guard
        while guard.state.version < version:
            if (status := connection.status) is not None and status.head_version >= version:
                # A disk error ends the task here. The job's own verification only repeats.
                with contextlib.suppress(ProtocolError, RequestError):
                    await self._job.versions.verify_version(status.head_version, status.head_digest)
                    continue
                await asyncio.sleep(connection.heartbeat_seconds)
            await connection.changed.wait(0.1)
        known, page = guard.state, list[bytes]()
        if (count := known.version + 1 - version) > _MAX_PAGE_SIZE:
            raise ProtocolError(f"version {version} is too far below version {known.version}")
        fetch_page = functools.partial(
            connection.client.request,
            method="GET",
            path="/v1/versions",
            params={"start": version, "limit": count},
        )
        while len(page := decode(await connection.call(fetch_page), list[bytes])) < count:
            await asyncio.sleep(0.1)  # The node's store lags behind its leader.
        for offset in range(1, count):
            previous_digest = compute_digest(page[offset - 1])
            verify_link(version + offset - 1, previous_digest, decode(page[offset], Manifest))
        if compute_digest(page[count - 1]) != known.version_digest:
            raise ProtocolError(f"version {version} is not in the chain that this site has seen")
        return page[0]

    async def _join_attempt(
        self, task: AuthorizedTask, values: EncodedValues | ClippedValues, descriptor: bytes
    ) -> TaskParticipant:
        """Only this process has claimed the task, so its memory records every joined attempt."""
        if descriptor in self._joined_descriptors:
            raise ProtocolError("this site has already left this attempt")
        if len(self._joined_descriptors) >= MAX_ATTEMPT_COUNT:
            raise ProtocolError(f"the task has had the maximum of {MAX_ATTEMPT_COUNT} attempts")
        self._require_budget(task.request)
        self._joined_descriptors.append(descriptor)
        self._recorded_events.clear()
        services, versions = self._services, self._job.versions
        roster = await versions.get_roster(decode(descriptor, TaskDescriptor).roster_digest)
        context = await asyncio.get_running_loop().run_in_executor(
            services.executor, TaskContext, descriptor, task, roster
        )
        index = roster.index_by_site_id.get(self._config.name, -1)
        position = context.position_by_index.get(index)
        public_key = services.identity_key.public_key().public_bytes_raw()
        if position is None or context.sites[position].identity_key != public_key:
            raise ProtocolError("the sample does not hold this site with its identity key")
        reject_revoked_keys(services.directory, None, context, versions.parse_roster)
        if not task.request.accepts_disclosure:
            await services.guard.require_same_group(roster, index)
        participant = TaskParticipant(
            context, position, services.identity_key, values, versions.verify
        )
        await self._record_event(
            "task_keys", run=context.digest.hex(), sample=context.descriptor.sample
        )
        return participant

    async def _answer_in_attempt(
        self, participant: TaskParticipant, request: RunRequest
    ) -> TaskAnswer | None:
        answer = await asyncio.get_running_loop().run_in_executor(
            self._services.executor, participant.answer_request, request
        )
        run = request.run.hex()
        match request:
            case PartRequest():
                await self._charge_upload(participant.context)
                await self._record_event("task_upload", run=run, participants=request.participants)
            case ConfirmRequest():
                await self._record_event(
                    "task_confirm", run=run, survivors=request.statement.survivors
                )
            case RevealRequest():
                await self._record_event(
                    "task_reveal", run=run, survivors=request.statement.survivors
                )
        return answer

    async def _charge_upload(self, context: TaskContext) -> None:
        """Each attempt's upload has new noise, so each is counted before its first part leaves."""
        if context.policy.is_private and context.digest not in self._charged_runs:
            if len(self._charged_runs) >= MAX_CHARGED_ABORT_COUNT:
                raise ProtocolError(
                    f"this site has already made {len(self._charged_runs)} private uploads for "
                    "this task, which is the maximum"
                )
            budget = PrivacyBudget(self._services.directory.data_directory)
            await asyncio.to_thread(budget.charge_upload, context.policy)
            self._charged_runs.add(context.digest)

    async def _record_event(self, event: str, **details: object) -> None:
        if event not in self._recorded_events:
            await self._services.audit_log.record_entry(
                event, task_id=self.task_id.hex(), task=self.name, **details
            )
            self._recorded_events.add(event)
