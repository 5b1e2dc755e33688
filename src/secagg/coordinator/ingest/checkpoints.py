"""Stores a copy of the running sum on a majority of replicas, and has the leader commit it."""

import asyncio
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

from secagg.concurrency import retry_until_available, run_until_first_returns
from secagg.coordinator.blob_pull import SumPatch
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import Checkpoint, ShareTableRef
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.shares import encode_share_table
from secagg.protocol.wire import (
    BlobRef,
    create_blob_ref,
    encode,
    list_positions,
    pack_positions,
    unpack_flags,
)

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


@dataclass(frozen=True, kw_only=True)
class CheckpointDraft:
    """`partial_sum` holds the members of `previous` and `new_slots`, and never changes."""

    run: RunView
    source: str
    sequence_number: int
    previous: Checkpoint | None
    new_slots: frozenset[int]
    partial_sum: memoryview
    bundles: Mapping[int, bytes]
    """By position, for every member."""
    patch: SumPatch | None = None
    is_last: bool = False
    """Whether every awaited upload was on a node when the checkpoint began."""


async def commit_checkpoint(
    services: NodeServices, draft: CheckpointDraft, begin_submission: Callable[[int], bool]
) -> None:
    """The caller cancels this if it abandons `draft`, or if no leader will accept it.

    `begin_submission` takes the sequence number, and returns whether the leader may receive it.
    """
    checkpoint = await retry_until_available(lambda: _replicate_draft(services, draft), 0.1)
    if begin_submission(draft.sequence_number):
        # After a timeout the same checkpoint is sent again, which the leader ignores if known.
        await retry_until_available(lambda: _send_checkpoint(services, checkpoint), 0.02)


async def _replicate_draft(services: NodeServices, draft: CheckpointDraft) -> Checkpoint:
    run, previous = draft.run, draft.previous
    size = run.context.size

    async def store_sum(data: memoryview) -> BlobRef:
        blobs = services.blobs
        blob = await asyncio.to_thread(create_blob_ref, run.attempt.number, data)
        if blobs.is_peer_distant:
            await blobs.store_sum_on_majority(blob, data, draft.patch, is_last=draft.is_last)
        else:
            await blobs.store_on_majority(blob, data, copy_to_all=False)
        return blob

    async def store_share_table() -> Sequence[ShareTableRef]:
        tables = previous.self_mask_shares if previous else ()
        kept_tables, positions = plan_share_table(tables, draft.new_slots, size)
        bundles = [draft.bundles[position] for position in positions]
        table = await asyncio.to_thread(encode_share_table, bundles)
        blob = await asyncio.to_thread(create_blob_ref, run.attempt.number, table)
        await services.blobs.store_on_majority(blob, table.toreadonly(), copy_to_all=True)
        return [*kept_tables, ShareTableRef(pack_positions(positions, size), blob)]

    tables, sum_blob = await asyncio.gather(store_share_table(), store_sum(draft.partial_sum))
    old_slots = run.context.list_positions(previous.members) if previous else []
    return Checkpoint(
        source=draft.source,
        sequence_number=draft.sequence_number,
        run=run.state.digest,
        members=pack_positions([*old_slots, *draft.new_slots], size),
        partial_sum=sum_blob,
        self_mask_shares=tuple(tables),
    )


async def _send_checkpoint(services: NodeServices, checkpoint: Checkpoint) -> None:
    follower = services.follower
    await follower.changed.wait_until(lambda: follower.has_leader)
    epoch = follower.epoch

    async def fail_on_new_leader() -> bytes:
        await follower.changed.wait_until(lambda: follower.epoch != epoch)
        raise UnavailableError("the leader changed")

    request = services.peers.client.request(
        follower.get_leader_endpoint(), "POST", "/v1/checkpoints", body=encode(checkpoint)
    )
    await run_until_first_returns(request, fail_on_new_leader())
