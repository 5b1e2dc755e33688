"""Answers the coordinator's requests: guard state and audit log first, then the network."""

import asyncio
import logging
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from secagg.concurrency import run_until_first_raises, run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError, SecaggError
from secagg.identity.certificates import load_identity_key
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.incarnation import verify_incarnation
from secagg.protocol.membership import verify_policy
from secagg.protocol.messages import (
    Answer,
    KeysRequest,
    Request,
    SharesRequest,
    Status,
    SumRefusal,
    UploadState,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.participant import DuplicateIdentityError, Participant
from secagg.protocol.rounds.known_sums import BaseId
from secagg.protocol.sharing.reports import UndecryptableShareError
from secagg.protocol.signed_base import verify_base
from secagg.protocol.trainer_version import describe_trainer_version, matches_trainer_version
from secagg.protocol.wire import compute_digest, decode
from secagg.site.models.versions import VersionTracker
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.rounds import base_records
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.committee import CommitteeDuty
from secagg.site.rounds.contribution import Contribution, ContributionRequest, SiteServices
from secagg.site.rounds.guard import Guard
from secagg.site.rounds.privacy_budget import PrivacyBudget
from secagg.site.rounds.revoked_keys import reject_revoked_keys
from secagg.site.trainers.update_source import UpdateSource

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Run:
    participant: Participant
    base: BaseId
    contribution: Contribution
    committee_duty: CommitteeDuty

    @property
    def digest(self) -> bytes:
        return self.participant.context.digest

    def has_ended(self, status: Status) -> bool:
        descriptor = self.participant.context.descriptor
        return (
            descriptor.attempt <= status.ended_attempt
            or descriptor.base_version < status.head_version
        )


class _DeclinedRunError(Exception):
    """The site only fills the sample, and takes no part in the run, not even on its committee."""

    def __init__(self, reason: WithdrawalReason) -> None:
        self.reason = reason


class RunHandler:
    """Takes part in the runs of one job, one run at a time.

    `run` reads the requests from the job's connection. A site creates keys for a run only after its
    guard has stored the run's number, so it never joins a run twice, even across restarts.
    """

    def __init__(
        self,
        directory: ClientDirectory,
        connection: JobConnection,
        guard: Guard,
        versions: VersionTracker,
        updates: UpdateSource,
        link: Link,
        observer: SiteObserver,
        executor: Executor | None,
        trainer_version: str | None,
    ) -> None:
        self._trainer_version = trainer_version
        self._directory = directory
        self._executor = executor
        self._config, self._identity_key = directory.config, load_identity_key(directory)
        self._audit_log = AuditLog(directory.get_job_directory(connection.job) / "audit.jsonl")
        self._connection, self._guard, self._versions = connection, guard, versions
        self._updates, self._link = updates, link
        self.privacy_budget = PrivacyBudget(directory.data_directory)
        self._services = SiteServices(
            self._config.name,
            self._identity_key.private_bytes_raw(),
            connection,
            guard,
            self.privacy_budget,
            self._audit_log,
            updates,
            link,
            observer,
            executor,
        )
        self.genesis_digest: bytes | None = None
        """From the policy of the latest run that this process joined."""
        self._run: _Run | None = None
        self._duplicate: Withdrawal | None = None
        """The answer to every request of a run in which this process found another one."""

    def _get_current_run(self) -> _Run | None:
        status = self._connection.status
        return self._run if self._run and status and status.run == self._run.digest else None

    @property
    def is_model_needed(self) -> bool:
        status = self._connection.status
        return bool(status and status.run and status.upload_state is not UploadState.CLOSED)

    @property
    def upload_bytes_left(self) -> int | None:
        run = self._get_current_run()
        transfer = run.contribution.transfer if run else None
        return transfer.bytes_left if transfer else None

    @property
    def upload_offset(self) -> int:
        run = self._get_current_run()
        transfer = run.contribution.transfer if run else None
        return transfer.assured_offset if transfer else 0

    async def run(self) -> NoReturn:
        try:
            await run_until_first_raises(self._answer_requests(), self._release_old_updates())
        finally:
            self._leave_run()
            self._updates.discard_update()

    def _leave_run(self) -> None:
        run, self._run = self._run, None
        if run is None:
            return
        run.contribution.end()
        if transfer := run.contribution.transfer:
            self._updates.trainer_deadline.record_upload(transfer.elapsed_seconds)
        if transfer is None or transfer.bytes_left:
            # A site that is cut off for its rate would never measure another.
            self._link.upload.request_probes()

    def _leave_ended_run(self) -> None:
        status = self._connection.status
        if self._run and status and self._run.has_ended(status):
            self._leave_run()

    async def _release_old_updates(self) -> NoReturn:
        while True:
            await self._connection.changed.wait()
            self._leave_ended_run()
            if (status := self._connection.status) is not None:
                self._updates.discard_update(before_version=status.head_version)

    async def _answer_requests(self) -> NoReturn:
        while True:
            request = await self._connection.requests.get()
            if self._is_outdated(request):
                continue
            digest = (
                compute_digest(request.descriptor)
                if isinstance(request, KeysRequest)
                else request.run
            )
            try:
                answer = await self._build_answer(request, digest)
            except _DeclinedRunError as error:
                answer = Withdrawal(digest, error.reason)
            except (SecaggError, OSError) as error:
                if self._is_outdated(request):
                    continue
                logger.error(
                    "site %s refuses %s: %s", self._config.name, type(request).__name__, error
                )
                answer = Withdrawal(digest, WithdrawalReason.REFUSED_REQUEST)
                if isinstance(error, DuplicateIdentityError):
                    answer = self._duplicate = Withdrawal(
                        digest, WithdrawalReason.DUPLICATE_IDENTITY
                    )
                elif isinstance(error, UndecryptableShareError):
                    answer = SumRefusal(digest, error.kind, error.senders)
            self._leave_ended_run()  # The run may have ended while the site joined it.
            if answer is not None:
                await self._connection.send(answer)

    def _is_outdated(self, request: Request) -> bool:
        """Whether `request` invites the site to an attempt that has ended since it was sent."""
        status = self._connection.status
        if status is None or not isinstance(request, KeysRequest):
            return False
        try:
            descriptor = decode(request.descriptor, Descriptor)
        except ProtocolError:
            return False
        # The wait for a `base_version` that does not exist would block every later request.
        is_superseded = request.descriptor != self._connection.latest_descriptor
        return descriptor.attempt <= status.ended_attempt or (
            is_superseded and descriptor.base_version > status.head_version
        )

    async def _raise_when_outdated(self, request: Request) -> NoReturn:
        """After a recovery, no node may have the documents that `request` names."""
        await self._connection.changed.wait_until(lambda: self._is_outdated(request))
        raise ProtocolError("the attempt has ended")

    async def _build_answer(self, request: Request, digest: bytes) -> Answer | None:
        if self._duplicate is not None and self._duplicate.run == digest:
            return self._duplicate
        run = self._run if self._run and self._run.digest == digest else None
        if run is None and (status := self._connection.status) and status.is_duplicated:
            raise DuplicateIdentityError("another process is connected")
        if isinstance(request, KeysRequest):
            run = run or await self._join_run(request)
        if run is None:
            # The keys lived only in memory, so a restarted site withdraws from the run.
            return Withdrawal(digest, WithdrawalReason.RESTARTED)
        if isinstance(request, KeysRequest):
            record = base_records.get_record(self._guard.state.base_records, run.base)
            return replace(run.participant.answer_keys(), known_sums=record.sums)
        if isinstance(request, SharesRequest):
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, run.participant.answer_shares, request
            )
        if isinstance(request, ContributionRequest):
            return await run.contribution.answer_request(request)
        return await run.committee_duty.answer_request(request)

    def _require_eligibility(self, trainer_version: str | None, seconds_left: float) -> None:
        """`trainer_version` is the signed one, so no coordinator can waive it."""
        if not matches_trainer_version(trainer_version, self._trainer_version):
            logger.error(
                "the job requires trainer_version=%r, but this site states %s; deploy that "
                "trainer, and pass --trainer-version",
                trainer_version,
                describe_trainer_version(self._trainer_version),
            )
            raise _DeclinedRunError(WithdrawalReason.WRONG_TRAINER_VERSION)
        if self._link.clock.open_seconds <= seconds_left:
            raise _DeclinedRunError(WithdrawalReason.CLOSED)

    async def _join_run(self, request: KeysRequest) -> _Run | None:
        descriptor = decode(request.descriptor, Descriptor)
        self._link.set_deadline(compute_digest(request.descriptor), request.seconds_left)
        if descriptor.sequence_number == self._guard.state.run_sequence_number:
            return None
        if descriptor.federation_id != self._config.federation_id:
            raise ProtocolError("descriptor belongs to another federation")
        if descriptor.policy_digest != compute_digest(request.signed_policy):
            raise ProtocolError("policy does not match the descriptor")
        policy = verify_policy(
            self._config.authority_key, request.signed_policy, self._connection.job
        )
        self._require_eligibility(policy.trainer_version, request.seconds_left)
        verify_incarnation(self._config.authority_key, request.signed_incarnation)
        verify_base(self._config.authority_key, descriptor.signed_base, descriptor.base_digest)
        roster = await run_until_first_returns(
            self._versions.get_roster(descriptor.roster_digest), self._raise_when_outdated(request)
        )
        context = self._versions.create_run_context(request.descriptor, policy, roster)
        position = context.position_by_index.get(roster.index_by_site_id.get(self._config.name, -1))
        public_key = self._identity_key.public_key().public_bytes_raw()
        if position is None or context.sites[position].identity_key != public_key:
            raise ProtocolError("the sample does not hold this site with its identity key")
        manifests = await run_until_first_returns(
            self._versions.verify_version(descriptor.base_version, descriptor.base_digest),
            self._raise_when_outdated(request),
        )
        reject_revoked_keys(
            self._directory, self._connection.job, context, self._versions.parse_roster
        )
        await self._guard.join_run(context, request.signed_incarnation)
        if self.genesis_digest != policy.genesis_digest:
            self.genesis_digest = policy.genesis_digest
            self._connection.changed.notify()
        self._leave_run()
        await self._audit_log.record_event(
            "keys", context, sample=descriptor.sample, base_digest=descriptor.base_digest.hex()
        )
        base = manifests[-1].apply_base(descriptor.signed_base)
        base_id = BaseId(descriptor.base_version, descriptor.base_digest, base.model.digest)
        training = self._updates.start_training(
            base,
            policy.trainer_config,
            descriptor.attempt,
            request,
            context.size,
            is_private=policy.is_private,
        )
        participant = Participant(context, position, self._identity_key, self._versions.verify)
        self._run = _Run(
            participant,
            base_id,
            Contribution(self._services, participant, base_id, training),
            CommitteeDuty(
                participant,
                base_id,
                self._config.authority_key,
                self._guard,
                self._audit_log,
                self._executor,
            ),
        )
        return self._run
