"""Adds this node's complete uploads to a running sum, and commits checkpoints of it.

Invariant: the sum holds exactly the uploads of `_members`. An upload's file is kept until a
committed checkpoint holds it, so that it can be subtracted if another node committed it first.
"""

import asyncio
import logging
import secrets
from collections.abc import Iterable, Sequence
from typing import NoReturn

from aiohttp import web

from secagg.concurrency import (
    get_monotonic_time,
    retry_until_available,
    run_until_first_returns,
    wait_for_event,
)
from secagg.coordinator.link_messages import CheckpointResult
from secagg.coordinator.services import NodeServices
from secagg.coordinator.staging import get_max_uncommitted_count
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import Checkpoint, Phase, ShareTableRef
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.shares import encode_share_table
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import (
    create_blob_ref,
    decode,
    encode,
    list_positions,
    pack_positions,
    unpack_flags,
)
from secagg.storage.blobs import map_file

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.25
_MAX_BATCH_COUNT = 8
_MIN_CHECKPOINT_SECONDS = 0.1
_CHECKPOINT_BYTES_PER_SECOND = 4e6
"""Checkpoints are spaced to replicate at most this, but never more than `silence_seconds` apart.
The leader's `should_flush` and the limit on uncommitted bytes override the interval."""
_MAX_TABLE_REFERENCE_BYTES = 16 * 1024
"""Of one checkpoint in the state record, which must fit into one transaction."""


def plan_share_table(
    tables: Sequence[ShareTableRef], new_positions: Iterable[int], sample_size: int
) -> tuple[list[ShareTableRef], list[int]]:
    """Return the tables to keep, and the senders of the new one, which absorbs small tables."""
    kept_tables, positions = list(tables), list(new_positions)
    if len(encode(tables)) > _MAX_TABLE_REFERENCE_BYTES:
        while kept_tables:
            senders = list_positions(unpack_flags(kept_tables[-1].senders, sample_size))
            if len(senders) > 2 * len(positions):
                break
            positions += senders
            kept_tables.pop()
    return kept_tables, sorted(positions)


class Accumulator:
    def __init__(self, services: NodeServices) -> None:
        self._services = services
        self._should_scan = asyncio.Event()

    async def handle_wake_up(self, request: web.Request) -> web.Response:
        self._should_scan.set()
        return web.Response()

    def _get_open_run(self) -> RunView | None:
        run = view.run if (view := self._services.follower.view) else None
        return run if run and run.run.phase is Phase.UPLOAD else None

    async def run(self) -> NoReturn:
        follower, staging = self._services.follower, self._services.staging
        while True:
            await follower.changed.wait_until(self._get_open_run)
            if (run := self._get_open_run()) is None:
                continue
            sequence_number = run.context.descriptor.sequence_number
            await asyncio.to_thread(staging.delete_runs_before, sequence_number)
            await self._accumulate_run(run)
            await asyncio.to_thread(staging.delete_runs_before, sequence_number + 1)

    async def _accumulate_run(self, run: RunView) -> None:
        running_sum = _RunningSum(self._services, run)

        async def follow_run() -> None:
            while (current := self._get_open_run()) and current.step == run.step:
                running_sum.run = current
                self._should_scan.set()
                await self._services.follower.changed.wait()

        async def accumulate() -> None:
            # Files from before this process may have lost pages in a power failure.
            await asyncio.to_thread(running_sum.delete_damaged_uploads)
            while True:
                await wait_for_event(self._should_scan, min(_POLL_SECONDS, running_sum.get_delay()))
                self._should_scan.clear()
                while await asyncio.to_thread(running_sum.add_staged_uploads):
                    pass
                if running_sum.get_delay() <= 0:
                    await running_sum.commit_checkpoint()

        await run_until_first_returns(follow_run(), accumulate())


class _RunningSum:
    def __init__(self, services: NodeServices, run: RunView) -> None:
        self.run, self._services, self._format = run, services, run.upload_format
        self._sum = PartialSum(self._format)
        self._source = f"{services.config.name}/{secrets.token_hex(8)}"
        self._sequence_number = 0
        self._members: set[int] = set()
        self._foreign_members: set[int] = set()
        self._uncommitted: dict[int, bytes] = {}
        """The share bundles of the members that no committed checkpoint holds yet."""
        self._uncommitted_since = 0.0
        self._committed: Checkpoint | None = None
        self._committed_bundles: dict[int, bytes] = {}

    def delete_damaged_uploads(self) -> None:
        staging = self._services.staging
        for position, is_complete in staging.list_uploads(self.run).items():
            upload = staging.get_upload(self.run, position)
            if is_complete and not self._format.is_upload_intact(
                position, map_file(upload.complete_path)
            ):
                upload.delete()

    def add_staged_uploads(self) -> bool:
        """Add one batch, and return whether another should follow before a checkpoint."""
        staging, run = self._services.staging, self.run
        positions: list[int] = []
        for position, is_complete in staging.list_uploads(run).items():
            if position in self._uncommitted:
                continue
            upload = staging.get_upload(run, position)
            is_counted = position in self._members or position in self._foreign_members
            is_short = is_complete and upload.get_size() != self._format.get_upload_size(position)
            if run.committed[position] or is_counted or is_short:
                upload.delete()
            elif is_complete and run.addable_slots[position] and len(positions) < _MAX_BATCH_COUNT:
                positions.append(position)
        if positions:
            if not self._uncommitted:
                self._uncommitted_since = get_monotonic_time()
            self._uncommitted |= self._add_uploads(positions)
            self._members.update(positions)
        return len(positions) == _MAX_BATCH_COUNT and not self._is_at_uncommitted_limit()

    def _is_at_uncommitted_limit(self) -> bool:
        return len(self._uncommitted) >= get_max_uncommitted_count(self.run)

    def _add_uploads(self, positions: Iterable[int], *, subtract: bool = False) -> dict[int, bytes]:
        """Return each upload's share bundle. Only one file is mapped at a time."""
        bundles = {}
        for position in positions:
            upload = map_file(self._services.staging.get_upload(self.run, position).complete_path)
            self._sum.add_upload(position, upload, subtract=subtract)
            bundles[position] = bytes(self._format.split_upload(position, upload)[2])
        return bundles

    def get_delay(self) -> float:
        """Return the seconds until the next checkpoint is due."""
        if not self._uncommitted:
            return float("inf")
        hints, size = self._services.follower.hints, len(self._sum.data)
        is_flush_requested = hints.should_flush and hints.run == self.run.run.digest
        if is_flush_requested or self._is_at_uncommitted_limit():
            return 0.0
        if not self._services.staging.has_free_space(self.run, size):
            return 0.0  # Committing deletes the files that keep other uploads waiting.
        interval_seconds = min(
            max(size / _CHECKPOINT_BYTES_PER_SECOND, _MIN_CHECKPOINT_SECONDS),
            self.run.attempt.settings.silence_seconds,
        )
        return self._uncommitted_since + interval_seconds - get_monotonic_time()

    async def commit_checkpoint(self) -> None:
        checkpoint = await retry_until_available(self._replicate_checkpoint, 0.1)
        # After a timeout the same checkpoint is sent again until the leader returns a result.
        result = await retry_until_available(lambda: self._send_checkpoint(checkpoint), 0.02)
        if not result.duplicates:
            self._committed_bundles |= self._uncommitted
            self._committed, self._uncommitted = checkpoint, {}
        else:
            duplicates = {item: self._uncommitted.pop(item) for item in result.duplicates}
            logger.info("subtracting %d uploads that another node committed", len(duplicates))
            await asyncio.to_thread(self._add_uploads, duplicates, subtract=True)
            self._members -= duplicates.keys()
            self._foreign_members |= duplicates.keys()

    async def _replicate_checkpoint(self) -> Checkpoint:
        attempt, size, blobs = self.run.attempt.number, self.run.context.size, self._services.blobs
        tables = self._committed.self_mask_shares if self._committed else ()
        kept_tables, positions = plan_share_table(tables, self._uncommitted, size)
        bundles = self._committed_bundles | self._uncommitted
        table = encode_share_table([bundles[position] for position in positions])
        table_blob = create_blob_ref(attempt, table)
        sum_blob = await asyncio.to_thread(create_blob_ref, attempt, self._sum.data)
        await asyncio.gather(
            blobs.store_on_majority(table_blob, table, copy_to_all=True),
            blobs.store_on_majority(sum_blob, self._sum.data, copy_to_all=False),
        )
        self._sequence_number += 1
        return Checkpoint(
            source=self._source,
            sequence_number=self._sequence_number,
            run=self.run.run.digest,
            members=pack_positions(self._members, self._format.slot_count),
            partial_sum=sum_blob,
            self_mask_shares=(
                *kept_tables,
                ShareTableRef(pack_positions(positions, size), table_blob),
            ),
        )

    async def _send_checkpoint(self, checkpoint: Checkpoint) -> CheckpointResult:
        follower = self._services.follower
        await follower.changed.wait_until(lambda: follower.has_leader)
        epoch = follower.epoch

        async def fail_on_new_leader() -> bytes:
            await follower.changed.wait_until(lambda: follower.epoch != epoch)
            raise UnavailableError("the leader changed")

        request = self._services.peers.client.request(
            follower.get_leader_endpoint(), "POST", "/v1/checkpoints", body=encode(checkpoint)
        )
        return decode(
            await run_until_first_returns(request, fail_on_new_leader()), CheckpointResult
        )
