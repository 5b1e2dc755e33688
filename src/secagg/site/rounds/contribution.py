"""A site's own update in one run: it reports the sizes, answers the limits, and uploads."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import Any, NoReturn

from msgspec.structs import replace

from secagg.concurrency import run_until_first_returns
from secagg.errors import SecaggError
from secagg.protocol.messages import (
    Answer,
    LimitsRequest,
    ReportAnswer,
    ReportRequest,
    UploadRequest,
    UploadState,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.participant import Participant
from secagg.protocol.rounds.known_sums import BaseId
from secagg.protocol.self_check import SelfCheckError
from secagg.protocol.vector.outliers import OutlierError
from secagg.protocol.vector.update import UnencodableUpdateError
from secagg.protocol.wire import compute_digest
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.rounds import base_records
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.guard import Guard
from secagg.site.rounds.privacy_budget import BudgetSpentError, PrivacyBudget
from secagg.site.rounds.uploads import UploadTransfer, keep_connection_open
from secagg.site.trainers.update_source import TrainingResult, UpdateSource

logger = logging.getLogger(__name__)

ContributionRequest = ReportRequest | LimitsRequest | UploadRequest


@dataclass(frozen=True)
class SiteServices:
    """The parts of a site that outlive a run."""

    site_id: str
    fingerprint_secret: bytes
    connection: JobConnection
    guard: Guard
    privacy_budget: PrivacyBudget
    audit_log: AuditLog
    updates: UpdateSource
    link: Link
    observer: SiteObserver
    executor: Executor | None
    self_check_failure: asyncio.Event = field(default_factory=asyncio.Event)
    """Once it is set, the site checks every upload, so that it corrupts no further sum."""


class Contribution:
    """Sends the result of the site's trainer in one run, first as reports and then as an upload.

    The `RunHandler` passes it the requests that concern the update, and calls `end` when the run is
    over. Training and the upload take long, so one task does both while further requests arrive.
    """

    def __init__(
        self,
        site: SiteServices,
        participant: Participant,
        base: BaseId,
        training: asyncio.Task[TrainingResult],
    ) -> None:
        self.transfer: UploadTransfer | None = None
        self._site = site
        self._participant = participant
        self._run = participant.context.digest
        self._base = base
        self._training = training
        self._task: asyncio.Task[None] | None = None
        """It reports and then waits for the plan, or it uploads."""
        self._report: ReportAnswer | None = None
        """Set once its records are durable."""
        self._is_uploading = False
        self._has_logged_provisional_limit = False
        self._withdrawal: Withdrawal | None = None
        """It is final, and answers every later request."""
        self._has_ended = False

    def end(self) -> None:
        self._has_ended = True
        self._cancel_task()

    async def answer_request(self, request: ContributionRequest) -> Answer | None:
        """Return None if the task sends the answer, or if there is none."""
        participant, executor = self._participant, self._site.executor
        run_in_executor = asyncio.get_running_loop().run_in_executor
        if self._withdrawal is not None:
            return self._withdrawal
        match request:
            case ReportRequest():
                await run_in_executor(executor, participant.accept_report_request, request)
                if self._task is None:
                    self._start_task(lambda: self._report_when_trained(request))
                return self._withdrawal or self._report
            case LimitsRequest():
                try:
                    answer = participant.answer_limits(request)
                except OutlierError as error:
                    self._cancel_task()
                    self._withdrawal = self._withdraw_outlier(error)
                    return self._withdrawal
                self._log_exceeded_provisional_limit()
                return answer
            case UploadRequest() if participant.is_upload_withheld:
                return None
            case UploadRequest():
                participant.accept_upload_request(request)
                if self._report is not None and not self._is_uploading:
                    self._is_uploading = True
                    self._start_task(lambda: self._upload_update(request))
                return None

    def _cancel_task(self) -> None:
        if self._task is not None:
            self._task.cancel()
            # The cancelled task's traceback refers to this object, which would close a cycle.
            self._task = None

    def _start_task(self, step: Callable[[], Coroutine[Any, Any, WithdrawalReason]]) -> None:
        self._cancel_task()
        if not self._has_ended and self._withdrawal is None:
            self._task = asyncio.create_task(self._run_or_withdraw(step))

    async def _run_or_withdraw(
        self, step: Callable[[], Coroutine[Any, Any, WithdrawalReason]]
    ) -> None:
        """`step` returns only after a failure. Otherwise it runs until it is cancelled."""
        site_id = self._site.site_id
        try:
            withdrawal = Withdrawal(self._run, await step())
        except OutlierError as error:
            withdrawal = self._withdraw_outlier(error)
        except BudgetSpentError as error:
            logger.warning("site %s stays out of the sum: %s", site_id, error)
            withdrawal = Withdrawal(self._run, WithdrawalReason.PRIVACY_BUDGET)
        except SelfCheckError as error:
            logger.error("site %s stays out of the sum: %s", site_id, error)
            self._site.self_check_failure.set()
            withdrawal = Withdrawal(self._run, WithdrawalReason.SELF_CHECK_FAILED)
        except UnencodableUpdateError as error:
            logger.error("site %s stays out of the sum: %s", site_id, error)
            self._site.updates.reject_update()
            withdrawal = Withdrawal(self._run, WithdrawalReason.TRAINING_FAILED)
        except Exception as error:  # Nothing awaits this task, so the leader would wait in vain.
            logger.error(
                "site %s refuses the %s: %s",
                site_id,
                "upload" if self._is_uploading else "report",
                error,
                exc_info=not isinstance(error, SecaggError | OSError),
            )
            withdrawal = Withdrawal(self._run, WithdrawalReason.REFUSED_REQUEST)
        self._withdrawal = withdrawal
        await self._site.connection.send(withdrawal)

    def _log_exceeded_provisional_limit(self) -> None:
        """A withheld answer discloses as much as a withdrawal, even if no plan follows."""
        error = self._participant.find_provisional_limit_error()
        if error is None or self._has_logged_provisional_limit:
            return
        self._has_logged_provisional_limit = True
        logger.error(
            "site %s withholds its upload until the outlier limits are final, which shows the "
            "coordinator that its result exceeds the provisional limit %s=%g; no action is needed "
            "unless this repeats with changing limits, which can disclose that size",
            self._site.site_id,
            error.size,
            error.limit,
        )

    def _withdraw_outlier(self, error: OutlierError) -> Withdrawal:
        logger.error("site %s stays out of the sum as an outlier: %s", self._site.site_id, error)
        self._site.updates.reject_update()
        return Withdrawal(self._run, WithdrawalReason.OUTLIER, error.size)

    async def _report_when_trained(self, request: ReportRequest) -> WithdrawalReason:
        site, policy = self._site, self._participant.context.policy
        site.privacy_budget.require_budget(policy)
        record = base_records.get_record(site.guard.state.base_records, self._base)
        # An opened vector may hold the result. Only the members that revealed it have a record.
        # Under privacy, the time of a second training would show that the first changed nothing.
        may_be_opened = request.requires_same_result or bool(record.sums)
        if not (may_be_opened or policy.is_private):
            self._training = site.updates.retrain_if_unchanged() or self._training
        await site.link.wait_for_upload_rate()
        if isinstance(result := await asyncio.shield(self._training), WithdrawalReason):
            return result
        run_in_executor, (model, update) = asyncio.get_running_loop().run_in_executor, result
        fingerprint = await run_in_executor(
            site.executor, base_records.compute_update_fingerprint, site.fingerprint_secret, *result
        )
        # A private sum has new noise, and a withdrawal would tell something about the result.
        requires_same_result = request.requires_same_result and not policy.is_private
        if request.accepts_unknown_result and record.update_fingerprint is None:
            requires_same_result = False
        if requires_same_result and record.update_fingerprint is None:
            logger.error(
                "site %s stays out of the sum: an earlier sum on this base may hold another "
                "result of its trainer, of which this directory has no record, and the two sums "
                "would show the difference",
                site.site_id,
            )
            return WithdrawalReason.RESULT_UNKNOWN
        if requires_same_result and not record.has_fingerprint(fingerprint):
            logger.error(
                "site %s stays out of the sum: an earlier sum on this base holds another "
                "result of its trainer, and the two sums would show the difference",
                site.site_id,
            )
            return WithdrawalReason.RESULT_CHANGED
        metrics: dict[str, float] | None = base_records.select_finite_metrics(update)
        if policy.is_private and record.update_fingerprint:
            # An exact sum under an earlier policy may hold the stored result.
            fingerprint, metrics = record.update_fingerprint, record.metrics
        elif (
            may_be_opened
            and record.has_fingerprint(fingerprint)
            and record.metrics not in (None, metrics)
        ):
            metrics = record.metrics or {}
            update = base_records.RepeatedUpdate(update, metrics)
        report = await run_in_executor(
            site.executor, self._participant.create_report, model, update
        )
        await site.guard.update_base_record(
            self._base, lambda item: replace(item, update_fingerprint=fingerprint, metrics=metrics)
        )
        await site.audit_log.record_event(
            "report", self._participant.context, participants=request.participants
        )
        self._report = report
        await site.connection.send(report)
        await keep_connection_open(site.connection)

    async def _upload_update(self, request: UploadRequest) -> WithdrawalReason:
        site, policy = self._site, self._participant.context.policy
        await site.updates.accept_update()
        if policy.is_private:
            await asyncio.to_thread(site.privacy_budget.charge_upload, policy)
            site.connection.changed.notify()
        is_checked = site.self_check_failure.is_set()
        upload = await asyncio.get_running_loop().run_in_executor(
            site.executor, lambda: self._participant.create_upload(is_checked=is_checked)
        )
        await site.audit_log.record_event(
            "upload",
            self._participant.context,
            participants=request.participants,
            encoding_digest=compute_digest(request.encoding).hex(),
        )
        site.updates.mark_update_sent()
        self.transfer = UploadTransfer(
            site.connection, site.observer, site.link.upload, self._run, upload
        )
        await self._send_while_pending(self.transfer)

    async def _send_while_pending(self, transfer: UploadTransfer) -> NoReturn:
        """A new leader may withdraw a cut-off; the transfer then resumes."""
        connection = self._site.connection

        def is_upload_pending() -> bool:
            status = connection.status
            return (
                status is not None
                and status.run == self._run
                and status.upload_state is UploadState.PENDING
            )

        while True:
            await connection.changed.wait_until(is_upload_pending)
            await run_until_first_returns(
                transfer.send_until_cancelled(),
                connection.changed.wait_until(lambda: not is_upload_pending()),
            )
