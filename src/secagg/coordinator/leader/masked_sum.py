"""The survivors' sum on the leader, and the masks that are still on it."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from secagg.concurrency import retry_until_available
from secagg.coordinator.garbage_collection import discard_pages
from secagg.coordinator.services import NodeServices
from secagg.coordinator.unmasking import derive_pairwise_masks, remove_masks
from secagg.errors import SecaggError
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.keys import MaskSeeds, join_seeds
from secagg.protocol.sharing.recovery import derive_self_mask_removal, list_dropped_sites
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import BlobRef

_MAX_LOADED_BYTES = 32 * 2**20


class SumPrefetcher:
    """Fetches the committed sums that a distant leader lacks, as after a takeover, in advance.

    A lost node's sum is final, and so is that of a node without further uploads.
    """

    def __init__(self, services: NodeServices) -> None:
        self._blobs = services.blobs
        self._tasks: dict[BlobRef, asyncio.Task[None]] = {}

    def update_run(self, run: RunView | None) -> None:
        blobs = [item.partial_sum for item in run.state.checkpoints] if run else []
        for blob in self._tasks.keys() - blobs:
            self._tasks.pop(blob).cancel()
        for blob in blobs:
            if blob not in self._tasks and self._blobs.is_peer_distant:
                self._tasks[blob] = asyncio.create_task(self._fetch_missing_sum(blob))

    async def _fetch_missing_sum(self, blob: BlobRef) -> None:
        with contextlib.suppress(SecaggError, OSError):  # The publication tries again.
            if not await asyncio.to_thread(self._blobs.local.has_blob, blob):
                await self._blobs.open_blob(blob)


class MaskedSum:
    """Adds the checkpoints of one run, and removes the masks from their sum in two steps.

    `unmask_trailer` precedes `unmask_vector`. The survivor set of `run` must be frozen, so that its
    checkpoints are final.
    """

    def __init__(self, services: NodeServices, run: RunView) -> None:
        self.trailer: int | None = None
        """Set by `unmask_trailer`."""
        self._services, self._run = services, run
        self._ranges = run.upload_format.list_uploaded_ranges()
        self._remaining_seeds: list[MaskSeeds] = []
        self._removal: asyncio.Task[None] | None = None
        self._gathering = asyncio.create_task(retry_until_available(self._add_checkpoints, 0.1))

    async def _add_checkpoints(self) -> PartialSum:
        """Large sums are in memory one at a time, while the others are fetched to the disk."""
        replicator, upload_format = self._services.blobs, self._run.upload_format
        blobs = [item.partial_sum for item in self._run.state.checkpoints]
        batch_size = max(1, _MAX_LOADED_BYTES // upload_format.sum_size)

        async def prefetch_blob(blob: BlobRef) -> None:
            with contextlib.suppress(SecaggError, OSError):  # The load reports it, or avoids it.
                await replicator.open_blob(blob)

        prefetches = [asyncio.create_task(prefetch_blob(blob)) for blob in blobs[batch_size:]]
        total = PartialSum(upload_format)
        try:
            for start in range(0, len(blobs), batch_size):
                batch = blobs[start : start + batch_size]
                parts = await asyncio.gather(*map(replicator.load_despite_disk_errors, batch))
                await asyncio.to_thread(
                    total.add_partial_sums, parts, self._services.compute_pool.map
                )
                parts.clear()
        finally:
            for task in prefetches:
                task.cancel()
        return total

    async def get_total(self) -> PartialSum:
        return await self._gathering

    def cancel(self) -> None:
        self._gathering.cancel()
        if self._removal is not None:
            self._removal.cancel()

    async def unmask_trailer(self, secrets: Mapping[int, bytes]) -> int:
        """`secrets` are the survivors' trailer secrets and the dropped sites' mask keys."""
        run = self._run
        digest, trailer_format = run.state.digest, run.upload_format.trailer
        dropped_sites = list_dropped_sites(run.context, run.committed, secrets, run.key_table)

        def sum_self_masks() -> int:
            seeds = derive_self_mask_removal(digest, run.committed, secrets)
            return trailer_format.apply_masks(0, seeds)

        batches, trailer = await asyncio.gather(
            derive_pairwise_masks(self._services, digest, trailer_format.size, dropped_sites),
            asyncio.to_thread(sum_self_masks),
        )
        trailer += sum(int.from_bytes(batch.trailer_mask, "little") for batch in batches)
        self._remaining_seeds = [batch.seeds for batch in batches if batch.seeds.count]
        total = await self.get_total()
        self.trailer = trailer + total.trailer
        return self.trailer

    def start_pairwise_removal(self) -> None:
        """Use the cores while the committee opens the self masks, which still hide the vector."""

        async def remove_batches() -> None:
            total = await self.get_total()
            while self._remaining_seeds:
                # A batch would end before a distant node's first response.
                seeds = self._remaining_seeds.pop()
                await remove_masks(
                    self._services, total.words, seeds, self._ranges, uses_distant_nodes=False
                )

        self._removal = self._removal or asyncio.create_task(remove_batches())

    async def unmask_vector(
        self, secrets: Mapping[int, bytes], on_block: Callable[[int], None]
    ) -> bytes:
        """`secrets` holds the survivors' self-mask secrets; `on_block` is as in `remove_masks`.

        A block's words are undefined after `on_block`, so the sum shrinks as the new model grows.
        Return the joined self seeds, which also mask the metrics.
        """
        pairwise_seeds, self._remaining_seeds = self._remaining_seeds, []
        total, run = await self.get_total(), self._run
        self_seeds = await asyncio.to_thread(
            derive_self_mask_removal, run.state.digest, run.committed, secrets
        )
        seeds = join_seeds([self_seeds, *pairwise_seeds])
        offset = run.upload_format.value_count
        words = total.words[:offset]

        async def prepare_words() -> None:
            if self._removal is not None:
                await self._removal
            # Any block may need the high words, so they are unmasked first.
            await remove_masks(
                self._services, total.words[offset:], seeds, self._ranges, word_offset=offset
            )

        def consume_block(block_index: int) -> None:
            on_block(block_index)
            discard_pages(words[block_index * BLOCK_VALUES :][:BLOCK_VALUES])

        await remove_masks(
            self._services, words, seeds, self._ranges, consume_block, prepare_words=prepare_words
        )
        return self_seeds.subtracted
