"""Answers the coordinator's requests: guard state and audit log first, then the network."""

import asyncio
import functools
import logging
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from secagg.concurrency import run_until_first_raises, run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError, SecaggError
from secagg.identity.certificates import load_identity_key
from secagg.protocol.descriptor import Descriptor, RunKind
from secagg.protocol.membership import verify_policy
from secagg.protocol.messages import (
    Answer,
    ConfirmRequest,
    KeysRequest,
    MemberKeys,
    Request,
    RevealRequest,
    SharesRequest,
    Status,
    UploadRequest,
    UploadState,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.participant import DuplicateIdentityError, Participant
from secagg.protocol.rounds.known_sums import BaseId, create_known_sum
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.signed_base import verify_base
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import OutlierError
from secagg.protocol.vector.quantization import UnencodableUpdateError
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import compute_digest, decode, pack_indexes
from secagg.site import base_records, related_sums
from secagg.site.audit import AuditLog
from secagg.site.connection import Connection
from secagg.site.guard import Guard
from secagg.site.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.update_source import TrainingResult, UpdateSource
from secagg.site.uploads import UploadTransfer
from secagg.site.versions import VersionTracker
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_MAX_INLINE_SKETCH_SIZE = 2**20
"""In parameters. A larger model is sketched in a thread, so that heartbeats continue."""


@dataclass
class _Run:
    participant: Participant
    base: BaseId
    training: asyncio.Task[TrainingResult]
    upload_task: asyncio.Task[None] | None = None
    transfer: UploadTransfer | None = None
    withdrawal: Withdrawal | None = None
    has_revealed: bool = False

    @property
    def digest(self) -> bytes:
        return self.participant.context.digest

    @property
    def is_main(self) -> bool:
        return self.participant.context.descriptor.kind is RunKind.MAIN

    def has_ended(self, status: Status) -> bool:
        descriptor = self.participant.context.descriptor
        return (
            descriptor.attempt <= status.ended_attempt
            or descriptor.base_version < status.head_version
        )


class RunHandler:
    def __init__(
        self,
        directory: ClientDirectory,
        connection: Connection,
        guard: Guard,
        versions: VersionTracker,
        updates: UpdateSource,
        link: Link,
        observer: SiteObserver,
        executor: Executor | None,
    ) -> None:
        self._executor = executor
        self._config, self._identity_key = directory.config, load_identity_key(directory)
        self._audit_log = AuditLog(directory.data_directory / "audit.jsonl")
        self._connection, self._guard, self._versions = connection, guard, versions
        self._updates, self._link, self._observer = updates, link, observer
        self.genesis_digest: bytes | None = None
        """From the policy of the latest run that this process joined."""
        self._run: _Run | None = None
        self._record_lock = asyncio.Lock()
        self._duplicate: Withdrawal | None = None
        """The answer to every request of a run in which this process found another one."""

    def _get_current_run(self) -> _Run | None:
        status = self._connection.status
        return self._run if self._run and status and status.run == self._run.digest else None

    @property
    def is_model_needed(self) -> bool:
        status, run = self._connection.status, self._get_current_run()
        if status is None or status.run is None:
            return False
        # A site that is too late for the calibration still uploads in the main run.
        is_main = run is not None and run.is_main
        return not (is_main and status.upload_state is UploadState.CLOSED)

    @property
    def upload_bytes_left(self) -> int | None:
        run = self._get_current_run()
        return run.transfer.bytes_left if run and run.transfer else None

    async def run(self) -> NoReturn:
        try:
            await run_until_first_raises(self._answer_requests(), self._release_old_updates())
        finally:
            self._leave_run()
            self._updates.discard_update()

    def _leave_run(self) -> None:
        run, self._run = self._run, None
        self._link.upload_size = None
        if run and run.upload_task is not None:
            run.upload_task.cancel()
            # The cancelled task's traceback refers to `run`, which would close a cycle.
            run.upload_task = None
        if run and run.is_main and run.transfer:
            self._updates.trainer_deadline.record_upload(run.transfer.elapsed_seconds)
        if run and run.is_main and (run.transfer is None or run.transfer.bytes_left):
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
        participant, run_in_executor = run.participant, asyncio.get_running_loop().run_in_executor
        match request:
            case KeysRequest():
                records = self._guard.state.base_records
                return replace(
                    participant.answer_keys(),
                    known_sums=base_records.find_known_sums(records, participant.context, run.base),
                    **related_sums.find_related_sums(
                        records, participant.context, run.base
                    )._asdict(),
                )
            case SharesRequest():
                answer = await run_in_executor(self._executor, participant.answer_shares, request)
                if run.is_main:  # The leader fixes the upload widths when the shares are in.
                    await self._link.wait_for_upload_rate()
                record = base_records.get_record(self._guard.state.base_records, run.base)
                return replace(answer, has_opened_vector=bool(record.sums.revealed_sets))
            case UploadRequest():
                await run_in_executor(self._executor, participant.accept_upload_request, request)
                if run is not self._run:
                    return None  # It ended meanwhile, which cancelled the first upload task.
                if run.is_main:
                    self._link.upload_size = request.upload_bytes
                run.upload_task = run.upload_task or asyncio.create_task(
                    self._upload_or_withdraw(run, request)
                )
                return run.withdrawal
            case MemberKeys():
                await run_in_executor(self._executor, participant.accept_member_keys, request)
                return None
            case ConfirmRequest():
                confirmation = participant.answer_confirm(request)
                await self._store_statement(run, request)
                return confirmation
            case RevealRequest():
                reveal = await run_in_executor(self._executor, participant.answer_reveal, request)
                await self._store_statement(run, request)
                if run.is_main:
                    await self._store_opened_sum(run, request)
                if not run.has_revealed:
                    await self._audit_log.record_event(
                        "reveal", participant.context, survivors=request.statement.survivors
                    )
                    run.has_revealed = True
                return reveal

    async def _store_statement(self, run: _Run, request: ConfirmRequest | RevealRequest) -> None:
        if self._guard.state.statement != request.statement:
            context, authority_key = run.participant.context, self._config.authority_key
            sums = base_records.find_known_sums(self._guard.state.base_records, context, run.base)
            sums = remove_waived_sums(sums, request.signed_waivers, authority_key, run.base)
            if run.is_main:
                base_records.require_permitted_survivors(context, request.statement, sums)
            # If the guard came first, a repeated request would skip a record that failed.
            await self._audit_log.record_event(
                "confirm",
                run.participant.context,
                participants=request.statement.participants,
                survivors=request.statement.survivors,
            )
            await self._guard.store_statement(request.statement)

    async def _store_opened_sum(self, run: _Run, request: RevealRequest) -> None:
        survivors = base_records.list_survivor_indexes(run.participant.context, request.statement)
        sums = create_known_sum(pack_indexes(survivors), opens_vector=request.opens_vector)
        async with self._record_lock:
            record = base_records.get_record(self._guard.state.base_records, run.base)
            await self._guard.store_base_record(replace(record, sums=record.sums.merge_sums(sums)))

    async def _store_result(
        self, run: _Run, request: UploadRequest, result: tuple[Model, Update]
    ) -> bool:
        """Return False, and store nothing, if the site may send only its earlier result.

        A calibration follows each signed base and each repeated version, so its sketch is ready
        for the main run's keys.
        """
        async with self._record_lock:
            create_record = functools.partial(
                related_sums.create_compared_record,
                self._guard.state.base_records,
                run.base,
                result[0],
                run.participant.context.descriptor.signed_base,
            )
            is_large = result[0].parameter_count > _MAX_INLINE_SKETCH_SIZE
            record = await asyncio.to_thread(create_record) if is_large else create_record()
            if run.is_main:
                secret = self._identity_key.private_bytes_raw()
                fingerprint = base_records.compute_update_fingerprint(secret, *result)
                has_changed = record.update_fingerprint not in (None, fingerprint)
                if has_changed and request.requires_same_result:
                    return False
                record = replace(record, update_fingerprint=fingerprint)
            await self._guard.store_base_record(record)
        return True

    async def _join_run(self, request: KeysRequest) -> _Run | None:
        descriptor = decode(request.descriptor, Descriptor)
        if descriptor.sequence_number == self._guard.state.run_sequence_number:
            return None
        if descriptor.federation_id != self._config.federation_id:
            raise ProtocolError("descriptor belongs to another federation")
        if descriptor.policy_digest != compute_digest(request.signed_policy):
            raise ProtocolError("policy does not match the descriptor")
        policy = verify_policy(self._config.authority_key, request.signed_policy)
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
        await self._guard.join_run(context)
        if self.genesis_digest != policy.genesis_digest:
            self.genesis_digest = policy.genesis_digest
            self._connection.changed.notify()
        self._leave_run()
        await self._audit_log.record_event(
            "keys", context, sample=descriptor.sample, base_digest=descriptor.base_digest.hex()
        )
        base = manifests[-1].apply_base(descriptor.signed_base)
        training = self._updates.start_training(
            base, policy.trainer_config, descriptor.attempt, request.seconds_left, context.size
        )
        self._run = _Run(
            Participant(context, position, self._identity_key, self._versions.verify),
            BaseId(descriptor.base_version, descriptor.base_digest, base.model.digest),
            training,
        )
        return self._run

    async def _upload_or_withdraw(self, run: _Run, request: UploadRequest) -> None:
        try:
            reason = await self._upload_when_trained(run, request)
        except Exception:  # Nothing awaits this task, so the round would wait until its deadline.
            logger.exception("site %s cannot upload", self._config.name)
            reason = WithdrawalReason.REFUSED_REQUEST
        run.withdrawal = Withdrawal(run.digest, reason)
        await self._connection.send(run.withdrawal)

    async def _upload_when_trained(self, run: _Run, request: UploadRequest) -> WithdrawalReason:
        """Return only after a failure. Otherwise `_leave_run` cancels the task."""
        if isinstance(result := await asyncio.shield(run.training), WithdrawalReason):
            return result
        try:
            upload = run.participant.create_upload(*result)
            if not await self._store_result(run, request, result):
                logger.error(
                    "site %s stays out of the sum: an earlier sum on this base holds another "
                    "result of its trainer, and the two sums would show the difference",
                    self._config.name,
                )
                return WithdrawalReason.RESULT_CHANGED
            await self._audit_log.record_event(
                "upload",
                run.participant.context,
                participants=request.participants,
                encoding_digest=compute_digest(request.encoding).hex(),
            )
            if run.is_main:
                self._updates.mark_update_sent()
            run.transfer = UploadTransfer(
                self._connection, self._observer, self._link.upload, run.digest, upload
            )
        except OutlierError as error:
            logger.error("site %s stays out of the sum as an outlier: %s", self._config.name, error)
            self._updates.discard_unsent_update()
            return WithdrawalReason.OUTLIER
        except (SecaggError, OSError) as error:
            logger.error("site %s refuses the upload: %s", self._config.name, error)
            if isinstance(error, UnencodableUpdateError):
                return WithdrawalReason.TRAINING_FAILED
            return WithdrawalReason.REFUSED_REQUEST
        try:
            await self._send_while_pending(run.digest, run.transfer)
        except SecaggError as error:
            logger.error("site %s stops its upload: %s", self._config.name, error)
            if isinstance(error, RequestError):
                return WithdrawalReason.REFUSED_REQUEST
            return WithdrawalReason.TRAINING_FAILED

    async def _send_while_pending(self, run_digest: bytes, transfer: UploadTransfer) -> NoReturn:
        """A new leader may withdraw a cut-off; the transfer then resumes."""
        connection = self._connection

        def is_upload_pending() -> bool:
            status = connection.status
            return (
                status is not None
                and status.run == run_digest
                and status.upload_state is UploadState.PENDING
            )

        while True:
            await connection.changed.wait_until(is_upload_pending)
            await run_until_first_returns(
                transfer.send_until_cancelled(),
                connection.changed.wait_until(lambda: not is_upload_pending()),
            )
