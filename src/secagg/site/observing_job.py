"""A job that the site follows without training it, because it runs only tasks or an evaluator.

The site reports that it has no trainer, so the leader draws it only to fill a sample.
"""

import asyncio
import logging
import random
from typing import NoReturn

from secagg.concurrency import run_until_first_raises
from secagg.errors import ProtocolError
from secagg.logs import set_logged_job
from secagg.protocol.messages import KeysRequest, Report, Withdrawal, WithdrawalReason
from secagg.protocol.wire import compute_digest
from secagg.restarts import LoopErrors, restart_after_errors
from secagg.site.job_agent import SharedServices
from secagg.site.models.versions import VersionTracker
from secagg.site.network.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.rounds.guard import Guard
from secagg.site.rounds.privacy_budget import PrivacyBudget
from secagg.site.rounds.revoked_keys import ROSTER_FILE_NAME
from secagg.site.tasks.interface import JobAccess
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)


class ObservingJob:
    def __init__(self, shared: SharedServices, job: str, guard: Guard) -> None:
        observer = SiteObserver()
        self._errors = LoopErrors("verification of versions")
        self._credentials = shared.credentials
        self._connection = shared.connection.add_job(job, guard, observer, self._build_report)
        versions = VersionTracker(
            shared.directory.config,
            shared.directory.get_job_directory(job) / ROSTER_FILE_NAME,
            self._connection,
            guard,
            shared.verification_cache,
            observer,
            shared.executor,
        )
        self._privacy_budget = PrivacyBudget(shared.directory.data_directory)
        link = Link(self._connection, observer, shared.link_state)
        self.access = JobAccess(self._connection, link, versions, guard)

    def _build_report(self) -> Report:
        status = self._connection.status
        return Report(
            certificate_expires_at=self._credentials.expires_at,
            process_ids=status.process_ids if status else (),
            spent_rho=self._privacy_budget.read_spent_rho(),
            has_error=self._errors.description is not None,
            has_trainer=False,
        )

    async def run(self) -> NoReturn:
        set_logged_job(self._connection.job)
        await run_until_first_raises(
            self._decline_runs(), restart_after_errors(self._verify_heads, self._errors)
        )

    async def _decline_runs(self) -> NoReturn:
        while True:
            if isinstance(request := await self._connection.requests.get(), KeysRequest):
                run = compute_digest(request.descriptor)
                await self._connection.send(Withdrawal(run, WithdrawalReason.NO_TRAINER))

    async def _verify_heads(self) -> NoReturn:
        """A scheduled evaluation must name a version of the verified chain."""
        connection, guard = self._connection, self.access.guard

        def get_new_head() -> tuple[int, bytes] | None:
            status = connection.status
            is_new = status is not None and status.head_version > guard.state.version
            return (status.head_version, status.head_digest) if status and is_new else None

        while True:
            await connection.changed.wait_until(get_new_head)
            await asyncio.sleep(random.uniform(0, connection.heartbeat_seconds))
            if (head := get_new_head()) is not None:
                try:
                    await self.access.versions.verify_version(*head)
                except (ProtocolError, RequestError, OSError) as error:
                    logger.error("cannot accept version %d: %s", head[0], error)
                    await asyncio.sleep(connection.heartbeat_seconds)
