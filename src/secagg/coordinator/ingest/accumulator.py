"""Adds this node's complete uploads to its running sum, and starts checkpoints of it.

Each block of an upload is read once, into private memory, and is hashed and added from there. A sum
that has taken bytes with the wrong digest is rebuilt before its next checkpoint. For that, an
upload's file is kept until its slot closes.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable
from typing import NoReturn

from secagg.concurrency import Notifier, retry_until_available
from secagg.coordinator.blob_pull import SumPatch
from secagg.coordinator.ingest.checkpoints import CheckpointDraft, commit_checkpoint
from secagg.coordinator.ingest.state import IngestState, Upload
from secagg.coordinator.ingest.sum_patch import create_sum_patch, find_omitted_offset
from secagg.coordinator.services import NodeServices
from secagg.protocol.rounds.state import Checkpoint
from secagg.protocol.vector.summation import PartialSum, is_upload_intact
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_PATCH_TIMEOUT_SECONDS = 1.0
"""A patch is read from the disk, whereas the sum is in memory."""


class Accumulator:
    """Maintains this node's running sum of the masked uploads of one run.

    The single task of `run` both adopts views and changes the sum, so no slot closes during the
    addition of its upload.
    """

    def __init__(
        self,
        services: NodeServices,
        state: IngestState,
        changed: Notifier,
        needs_disk: Callable[[], bool],
        on_checked: Callable[[Upload], None],
        on_closed: Callable[[list[int]], None],
    ) -> None:
        """`on_checked` receives each verified or corrupt upload; `on_closed`, obsolete slots."""
        self._services, self._state = services, state
        self._on_checked, self._on_closed = on_checked, on_closed
        self._changed, self._needs_disk = changed, needs_disk
        self._get_time = services.follower.clock.get_time
        self._format = state.run.upload_format
        self._files = services.staging.get_run(state.run)
        self._source = f"{services.config.name}/{secrets.token_hex(8)}"
        self._sum = PartialSum(self._format)
        self._has_found_corruption = False
        """Uploads are then verified before their addition too, so that no site forces rebuilds."""
        self._bundles: dict[int, bytes] = {}
        self._committed: Checkpoint | None = None
        self._committing: asyncio.Task[None] | None = None

    async def run(self) -> NoReturn:
        try:
            while True:
                if closed_slots := self._adopt_view():
                    self._on_closed(closed_slots)
                else:
                    await self._run_next_step()
        finally:
            self._sum.release_memory()  # The publication that follows needs that memory.
            if self._committing is not None:
                self._committing.cancel()

    def _adopt_view(self) -> list[int]:
        state, view = self._state, self._services.follower.view
        if view is None or view.run is None or view.run is state.run:
            return []
        if (run := view.run).state.digest != state.run.state.digest:
            return []
        checkpoints = (item for item in run.state.checkpoints if item.source == self._source)
        self._committed = next(checkpoints, None)
        sequence_number = self._committed.sequence_number if self._committed else 0
        return state.adopt_view(run, sequence_number, self._get_time())

    async def _run_next_step(self) -> None:
        state, hints = self._state, self._services.follower.hints
        if should_flush := hints.should_flush and hints.run == state.run.state.digest:
            state.abandon_incomplete_checkpoint(self._get_time())
        if (task := self._committing) is not None:
            if task.done():
                self._committing = None
                task.result()
            elif not state.pending_slots:
                self._committing = None
                task.cancel()
        delay_seconds = state.get_checkpoint_delay(
            self._get_time(), should_flush=should_flush, needs_disk=self._needs_disk()
        )
        if not (state.is_sum_valid or state.pending_slots):
            await self._reset_sum()
        elif delay_seconds == 0:
            await self._start_checkpoint(is_last=should_flush)
        elif (upload := state.select_complete_upload()) is not None:
            await self._add_upload(upload)
        else:
            await self._changed.wait(min(delay_seconds, state.run.attempt.settings.round_seconds))

    async def _add_upload(self, upload: Upload) -> None:
        """While the sum is invalid an upload is only verified, so that its site can repeat it."""
        state, slot, can_add = self._state, upload.slot, self._state.is_sum_valid
        remaining_size = None
        if self._has_found_corruption or not can_add:
            remaining_size = await asyncio.to_thread(self._read_file, upload, should_add=False)
        if is_added := can_add and remaining_size is None:
            remaining_size = await asyncio.to_thread(self._read_file, upload, should_add=True)
        if remaining_size is None:
            state.record_verification(upload, self._get_time(), is_added=is_added)
        else:
            logger.warning("the staged upload of slot=%d is corrupt; its site repeats it", slot)
            self._has_found_corruption = True
            state.record_corruption(upload, remaining_size, self._get_time(), is_added=is_added)
        self._on_checked(upload)

    def _read_file(self, upload: Upload, *, should_add: bool) -> int | None:
        """Return None if the upload is intact; otherwise, the size that remains of its file."""
        slot = upload.slot
        try:
            with self._files.open_reader(slot) as file:
                if not should_add:
                    if is_upload_intact(self._format, slot, file.read):
                        return None
                elif (bundle := self._sum.add_upload(slot, file.read)) is not None:
                    self._bundles[slot] = bundle
                    with contextlib.suppress(OSError):  # The addition has succeeded.
                        upload.omitted_offset = find_omitted_offset(self._format, self._files, slot)
                    return None
            if (size := self._files.get_size(slot)) < upload.size:
                return size
        except (OSError, RequestError) as error:
            logger.error("cannot read the staged upload of slot=%d: %s", slot, error)
        self._files.delete_file(slot)
        return 0

    async def _reset_sum(self) -> None:
        """Subtracting an upload instead would depend on a file that may have changed since."""
        logger.info("rebuilding the running sum without an upload that is refused or corrupt")
        self._sum = PartialSum(self._format)
        if (checkpoint := self._committed) is not None:
            data = await retry_until_available(
                lambda: self._services.blobs.load_despite_disk_errors(checkpoint.partial_sum), 0.1
            )
            await asyncio.to_thread(self._sum.add_partial_sums, [data])
        self._state.record_sum_reset(self._get_time())

    async def _start_checkpoint(self, *, is_last: bool) -> None:
        """Additions continue while a copy of the sum is replicated."""
        state = self._state
        state.begin_checkpoint(is_replaceable=not is_last and self._services.blobs.is_peer_distant)
        partial_sum = await asyncio.to_thread(self._sum.pack)
        patch = await self._create_patch() if self._services.blobs.is_peer_distant else None
        draft = CheckpointDraft(
            run=state.run,
            source=self._source,
            sequence_number=state.sequence_number,
            previous=self._committed,
            new_slots=state.pending_slots,
            partial_sum=partial_sum,
            bundles=self._bundles,
            patch=patch,
            is_last=is_last,
        )
        self._committing = asyncio.create_task(
            commit_checkpoint(self._services, draft, state.begin_submission)
        )
        self._committing.add_done_callback(lambda _: self._changed.notify())

    async def _create_patch(self) -> SumPatch | None:
        state = self._state
        uploads = [state.get_upload(slot) for slot in state.pending_slots]
        sizes = {item.slot: (item.mirrored_size or 0, item.omitted_offset) for item in uploads}
        previous = self._committed.partial_sum if self._committed else None
        with contextlib.suppress(OSError):  # It includes TimeoutError.
            async with asyncio.timeout(_PATCH_TIMEOUT_SECONDS):
                return await asyncio.to_thread(
                    create_sum_patch, state.run, self._files, previous, sizes
                )
        return None
