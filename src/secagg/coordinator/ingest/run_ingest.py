"""Connects the state of one run's uploads to the node's files, queue, sum and mirrors."""

import asyncio
import functools
from collections.abc import Callable, Collection
from typing import NoReturn, TypeVar

from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    repeat_forever,
    retry_until_available,
    run_until_first_raises,
    wait_for_event,
)
from secagg.coordinator.ingest.accumulator import Accumulator
from secagg.coordinator.ingest.bandwidth import SAMPLE_SECONDS, BandwidthBudget
from secagg.coordinator.ingest.corruption import CorruptionHistory
from secagg.coordinator.ingest.messages import Reservation, ReserveUpload
from secagg.coordinator.ingest.mirroring import Mirroring
from secagg.coordinator.ingest.placement import PlacedTransfer
from secagg.coordinator.ingest.redirector import Redirector
from secagg.coordinator.ingest.state import IngestState, Stage, Upload
from secagg.coordinator.ingest.transfer_queue import TransferQueue, TransferRequest
from secagg.coordinator.ingest.upload_pacer import UploadPacer
from secagg.coordinator.link_messages import SiteEvent
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.rounds.pacing import is_slow
from secagg.protocol.rounds.rates import MIN_MEASURED_BYTES
from secagg.protocol.rounds.view import RunView
from secagg.transport.errors import ErrorCode, RedirectError, RequestError

ResultT = TypeVar("ResultT")

_BUFFER_WAIT_HEARTBEATS = 2


class RunIngest:
    """Performs the I/O for the uploads of one run on one node.

    `IngestState` makes the decisions, and this object applies them to the staged files, the running
    sum and the mirrors. The `IngestOwner` creates one for each open run.
    """

    def __init__(
        self,
        services: NodeServices,
        run: RunView,
        budget: BandwidthBudget,
        corruptions: CorruptionHistory,
        open_ingests: Collection["RunIngest"] = (),
        redirector: Redirector | None = None,
    ) -> None:
        """`open_ingests` are those of all jobs on this node. The collection changes with them."""
        self._open_ingests, self._redirector = open_ingests, redirector
        self._corruptions = corruptions
        self._services, self._get_time = services, services.follower.clock.get_time
        self._files, self._settings = services.staging.get_run(run), run.attempt.settings
        self._sequence_number = run.context.descriptor.sequence_number
        self.digest = run.state.digest
        self.state = IngestState(
            run, lambda: [item.state for item in open_ingests if item is not self]
        )
        self.changed = Notifier()
        self._pacer = UploadPacer(
            run.state.phase_started_at,
            run.attempt.upload_deadline,
            self._settings.upload_window_seconds,
            self._get_time,
        )
        self.queue = TransferQueue(
            budget, lambda: self.state.has_backlog(self._get_time()), self._pacer
        )
        self.mirroring = Mirroring(
            services,
            self.state,
            lambda: self.queue.is_waiting_for_bandwidth,
            lambda name: redirector is not None and redirector.uploads.is_peer_slow(name),
        )
        self._closed_slots: list[int] = []
        self._has_closed_slots = asyncio.Event()
        self._files_deleted = Notifier()
        self._checks: dict[int, asyncio.Event] = {}
        """By slot, for each upload whose site awaits its verification."""
        self._is_closed = False
        self._started_at = get_monotonic_time()

    async def load_files(self) -> None:
        """Adopt the uploads that a previous core process staged."""
        await asyncio.to_thread(self._services.staging.delete_runs_before, self._sequence_number)
        sizes = await retry_until_available(
            lambda: self._access_staging(self._files.list_sizes), SAMPLE_SECONDS
        )
        for slot, size in sizes.items():
            self._record_file_size(slot, size)
        self._closed_slots = [slot for slot in sizes if not self.state.is_open(slot)]
        await retry_until_available(self._release_disk_space, SAMPLE_SECONDS)

    async def _access_staging(self, operation: Callable[[], ResultT]) -> ResultT:
        """Run `operation` in a thread. An OSError is reported, and raised as UnavailableError."""
        try:
            return await asyncio.to_thread(operation)
        except OSError as error:
            cause = f"its staging directory is unusable: {error.strerror}"
            self._services.health.report_failure(cause)
            raise UnavailableError(f"the staging directory is unusable: {error}") from error

    async def run(self) -> NoReturn:
        accumulator = Accumulator(
            self._services,
            self.state,
            self.changed,
            needs_disk=self._is_disk_needed,
            on_checked=self._publish_check,
            on_closed=self._schedule_deletion,
        )
        await run_until_first_raises(
            accumulator.run(),
            self.mirroring.run(),
            repeat_forever(self._maintain_queue, 0.0),
            self._report_overdue_commits(),
        )

    def close(self) -> None:
        self._is_closed = True
        for slot in list(self._checks):
            self._end_check(slot)

    def report_uploads(self) -> None:
        """A new leader knows nothing of this node's uploads."""
        for upload in self.state.uploads.values():
            if upload.is_verified:
                self._report_upload(upload)

    def _report_upload(self, upload: Upload) -> None:
        """The leader asks for the last checkpoints once every awaited upload is on a node."""
        index = self.state.run.context.sample[upload.slot]
        staged_run = self.digest if upload.is_verified else b""
        self._services.follower.send_event(SiteEvent(index, staged_run=staged_run))

    def _publish_check(self, upload: Upload) -> None:
        self._corruptions.record_check(
            self.state.run.context.sample[upload.slot],
            self._get_time(),
            self._settings.round_seconds,
            is_intact=upload.is_verified,
        )
        self._report_upload(upload)
        self._end_check(upload.slot)

    def _end_check(self, slot: int) -> None:
        if (check := self._checks.pop(slot, None)) is not None:
            check.set()

    async def delete_files(self) -> None:
        staging = self._services.staging
        await asyncio.to_thread(staging.delete_runs_before, self._sequence_number + 1)

    def _schedule_deletion(self, slots: list[int]) -> None:
        self._closed_slots += slots
        self._has_closed_slots.set()
        for slot in slots:
            self._end_check(slot)

    async def _maintain_queue(self) -> None:
        await wait_for_event(self._has_closed_slots, SAMPLE_SECONDS)
        self._has_closed_slots.clear()
        await self._release_disk_space()
        self.state.expire_reservations(self._get_time())
        self._update_pacer()
        self.queue.start_transfers()
        if self._is_disk_needed():
            self.changed.notify()

    def _is_disk_needed(self) -> bool:
        """A checkpoint of this run also frees space for the uploads of other jobs."""
        return any(item.queue.is_waiting_for_disk for item in (self, *self._open_ingests))

    def _update_pacer(self) -> None:
        if (hints := self._services.follower.hints).run == self.digest:
            self._pacer.expected_end = hints.earliest_upload_end

    async def _report_overdue_commits(self) -> NoReturn:
        """The sites of a degraded node leave it, and send their uploads to another.

        While a blob is being copied, the probes judge the link, because they allow for its load.
        """
        services, excused_at = self._services, self._get_time()
        leaderless_at = excused_at
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            if not services.follower.has_leader:
                leaderless_at = self._get_time()
            if self._redirector is not None:
                delay_seconds = self.state.get_commit_delay(self._get_time(), leaderless_at)
                self._redirector.uploads.record_commit_delay(delay_seconds, get_monotonic_time())
            if not services.follower.has_leader or services.blobs.progress.has_transfers:
                excused_at = self._get_time()
            if self.state.is_commit_overdue(self._get_time(), excused_at):
                self._services.health.report_failure("it does not commit its uploads")

    async def _release_disk_space(self) -> None:
        slots, self._closed_slots = self._closed_slots, []

        def delete_files() -> int:
            for slot in slots:
                self._files.delete_file(slot)
            return self._services.staging.get_free_size()

        self.state.set_free_size(await self._access_staging(delete_files))
        if slots:
            self._files_deleted.notify()

    def _is_open(self, slot: int) -> bool:
        return not self._is_closed and self.state.is_open(slot)

    async def reserve_upload(self, call: ReserveUpload) -> Reservation:
        """Raise RedirectError if another node would finish the upload first."""
        redirector, upload = self._redirector, self.state.get_upload(call.upload.slot)
        is_whole = upload.stage in (Stage.COMPLETE, Stage.ADDED)
        if redirector is None or is_whole or upload.size < MIN_MEASURED_BYTES:
            return await self._admit_upload(call, lambda: False)
        if call.avoided_names is None:
            reservation = await self._admit_upload(call, lambda: False)
            if (transfer := redirector.uploads.transfers.get(call.upload)) is not None:
                transfer.bytes_left = upload.size - reservation.offset
            return reservation
        transfer = PlacedTransfer(
            bytes_left=upload.size - upload.staged_size,
            rate=call.rate,
            is_critical=self.state.run.upload_format.is_narrow(upload.slot)
            or is_slow(self._settings.upload_window_seconds, (upload.size, call.rate)),
            avoided_names=call.avoided_names,
            get_repeated_size=lambda: max(0, upload.staged_size - (upload.mirrored_size or 0)),
        )
        admission = self._admit_upload(
            call, lambda: redirector.uploads.redirect_or_start(transfer, get_monotonic_time())
        )
        try:
            return await redirector.wait_or_redirect(
                redirector.uploads, call.upload, transfer, admission
            )
        except RedirectError:
            self.state.cancel_reservation(upload.slot, self._get_time())
            raise

    async def _admit_upload(self, call: ReserveUpload, redirect: Callable[[], bool]) -> Reservation:
        state, slot = self.state, call.upload.slot
        upload = state.get_upload(slot)
        if upload.stage is Stage.IDLE and self._is_open(slot):
            if state.exceeds_disk_budget(slot):
                self._services.health.report_failure("its disk is full")
                raise UnavailableError(
                    f"the disk has no space for an upload of {upload.size} bytes"
                )
            request = TransferRequest(
                key=call.upload,
                size=upload.size,
                rate=call.rate,
                seconds_left=state.run.attempt.upload_deadline - self._get_time(),
                is_resumed=call.is_resumed,
                phase_started_at=self._started_at,
                redirect=redirect,
                reserve_disk=lambda: state.reserve_upload(slot, call.rate, self._get_time()),
            )
            self._update_pacer()
            await self._wait_for_admission(slot, request)
        if not self._is_open(slot):
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "the run no longer accepts this upload")
        if upload.stage not in (Stage.COMPLETE, Stage.ADDED):
            await self._request_buffer(upload, call.rate)
            size = await self._access_staging(lambda: self._files.create_file(slot))
            self._record_file_size(slot, size)
        return Reservation(
            offset=min(upload.staged_size, upload.size),
            is_complete=upload.stage in (Stage.COMPLETE, Stage.ADDED),
            may_use_mirror=upload.corruption_count <= 1,
        )

    async def _request_buffer(self, upload: Upload, rate: int) -> None:
        """While the memory is full, a short upload with slack waits briefly for a checkpoint."""
        state, slot = self.state, upload.slot
        if not (fraction := state.select_memory_fraction(slot, rate, self._get_time())):
            return
        wait_seconds = _BUFFER_WAIT_HEARTBEATS * self._settings.heartbeat_seconds
        may_wait = self._pacer.has_slack(upload.size, rate, wait_seconds)
        stop_at = get_monotonic_time() + wait_seconds * may_wait
        while not await self._create_buffer(upload, fraction):
            if fraction < 1 or not state.request_memory():
                return
            self.changed.notify()
            if (seconds_left := stop_at - get_monotonic_time()) <= 0:
                return
            await self._files_deleted.wait(seconds_left)

    async def _create_buffer(self, upload: Upload, fraction: float) -> bool:
        """Return False if the upload is still open, and that part of the memory is too full."""
        async with self._services.staging.memory.allocation_slots:
            return not self._is_open(upload.slot) or await self._access_staging(
                functools.partial(self._files.create_buffer, upload.slot, upload.size, fraction)
            )

    async def _wait_for_admission(self, slot: int, request: TransferRequest) -> None:
        """After NO_SPACE the site tries the other nodes, and returns if they refuse it too."""
        try:
            await self.queue.acquire_transfer_slot(request, self._settings.liveness_timeout_seconds)
        except RequestError:
            # While another upload waits for the disk, this one may lack only bandwidth.
            if not self.queue.is_waiting_for_disk or self.state.has_space(slot, request.rate):
                raise
            if self._is_open(slot):
                self._schedule_deletion(self.state.evict_prefixes(slot, request.rate))
                message = f"the staging directory has no space for {request.size} more bytes"
                raise RequestError(ErrorCode.NO_SPACE, message) from None

    async def complete_upload(self, slot: int) -> None:
        """Raise RequestError if the file is corrupt. A slow check leaves that to the next poll."""
        upload = self.state.get_upload(slot)
        self._record_file_size(slot, upload.size)
        if self._is_open(slot) and not upload.is_verified:
            check = self._checks.setdefault(slot, asyncio.Event())
            await wait_for_event(check, self._settings.liveness_timeout_seconds)
        if upload.stage in (Stage.COMPLETE, Stage.ADDED) or not self._is_open(slot):
            return
        # After BAD_REQUEST a site starts at offset 0; after WRONG_OFFSET, at the longest copy.
        has_prefix = upload.staged_size or upload.mirrored_size
        is_resumable = has_prefix and upload.corruption_count <= 1
        code = ErrorCode.WRONG_OFFSET if is_resumable else ErrorCode.BAD_REQUEST
        raise RequestError(code, "the upload does not match its digest")

    def _record_file_size(self, slot: int, size: int) -> None:
        self.state.record_file_size(slot, size, self._get_time())
        upload = self.state.get_upload(slot)
        upload.is_in_memory = self._files.find_buffer(slot) is not None
        if upload.stage is Stage.COMPLETE:
            self.changed.notify()
