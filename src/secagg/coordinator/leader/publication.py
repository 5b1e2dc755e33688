"""From a frozen survivor set to the proposal that ends the run. Revealed secrets stay in memory."""

import asyncio
import itertools
import logging
from collections.abc import Callable

from secagg.concurrency import get_monotonic_time, retry_until_available
from secagg.coordinator.blob_stream import BlobStream
from secagg.coordinator.leader.fault_gate import pass_gate
from secagg.coordinator.services import NodeServices
from secagg.coordinator.unmasking import derive_pairwise_masks, has_many_exchanges, remove_masks
from secagg.errors import SecaggError
from secagg.protocol.manifest import Statement
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader, UnmaskJob
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.keys import MaskSeeds, join_seeds
from secagg.protocol.sharing.recovery import (
    derive_self_mask_removal,
    list_dropped_sites,
    restore_secrets,
)
from secagg.protocol.vector.decoding import (
    DecodedBlock,
    DecodingFailure,
    VersionDecoder,
    decode_calibration,
    plan_decoding,
)
from secagg.protocol.vector.precision import Scales
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import BlobRef, create_blob_ref, list_positions

logger = logging.getLogger(__name__)

Outcome = Callable[[Leader, float], Proposal | None]
"""Takes the leader and the time, because a command may change the state while unmasking runs."""


def _verify_base_model(run: RunView, blob: BlobRef) -> None:
    """It is mapped from a file, which may have changed since it was loaded.

    The error ends this process. The next one repairs the file, and the next leader publishes.
    """
    if create_blob_ref(blob.attempt, run.base_model.data) != blob:
        raise SecaggError(f"blob {blob.digest.hex()} of the base model became corrupt")


def _create_abort(run: RunView, failure: DecodingFailure) -> Outcome:
    return lambda leader, now: transitions.abort_attempt(
        leader.view.state, run, failure.reason, failure.message, now, scales=failure.scales
    )


class Publication:
    def __init__(
        self,
        services: NodeServices,
        run: RunView,
        statement: Statement,
        on_done: Callable[[], None],
    ) -> None:
        self._services, self.statement, self._on_done = services, statement, on_done
        # The sums are gathered while the committee confirms and reveals.
        self._gathering = asyncio.create_task(self._gather_sums(run))
        self._unmasking: asyncio.Task[Outcome] | None = None
        self._started_at_by_step: dict[str, float] = {}

    def start(self, job: UnmaskJob) -> None:
        self._unmasking = asyncio.create_task(self._unmask(job))
        self._unmasking.add_done_callback(lambda _: self._on_done())

    def take_outcome(self) -> Outcome | None:
        if self._unmasking is None or not self._unmasking.done():
            return None
        task, self._unmasking = self._unmasking, None
        return task.result()

    def cancel(self) -> None:
        self._gathering.cancel()
        if self._unmasking is not None:
            self._unmasking.cancel()

    async def _gather_sums(self, run: RunView) -> PartialSum:
        blobs = [checkpoint.partial_sum for checkpoint in run.run.checkpoints]
        parts = await retry_until_available(
            lambda: asyncio.gather(*map(self._services.blobs.load_despite_disk_errors, blobs)), 0.1
        )
        total = PartialSum(run.upload_format)
        await asyncio.to_thread(total.add_partial_sums, parts, self._services.compute_pool.map)
        return total

    async def _enter_step(self, run: RunView, step: str) -> None:
        await pass_gate(run, step)
        self._started_at_by_step[step] = get_monotonic_time()

    async def _unmask(self, job: UnmaskJob) -> Outcome:
        run = job.run
        await self._enter_step(run, "restore")
        secrets = await asyncio.to_thread(
            restore_secrets, run.context, self.statement, run.reveal_tables, job.reveals
        )
        if secrets is None:
            logger.warning("%d reveals hold too few correct shares", len(job.reveals))
            return lambda leader, now: leader.request_more_reveals()

        await self._enter_step(run, "unmask")
        total, trailer, seeds = await self._unmask_trailer(run, secrets)
        await self._enter_step(run, "decode")
        survivor_positions = list_positions(run.committed)
        plan: Scales | VersionDecoder | DecodingFailure
        if run.upload_format.is_calibration or job.view.state.scales is None:
            plan = decode_calibration(run.upload_format, trailer, len(survivor_positions))
        else:
            plan = await asyncio.to_thread(
                plan_decoding,
                run.upload_format,
                trailer,
                run.base_model,
                previous_scales=job.view.state.scales,
                survivor_positions=survivor_positions,
                has_slow_downloads=job.has_slow_downloads,
            )
        if isinstance(plan, Scales):
            return lambda leader, now: transitions.start_main_run(leader.view.state, run, plan, now)
        if isinstance(plan, DecodingFailure):
            return _create_abort(run, plan)
        return await self._build_version(job, plan, total, seeds)

    async def _unmask_trailer(
        self, run: RunView, secrets: dict[int, bytes]
    ) -> tuple[PartialSum, int, MaskSeeds]:
        """Return the sum, its unmasked trailer, and the seeds still to apply to its vector."""
        services, digest, trailer_format = self._services, run.run.digest, run.upload_format.trailer
        dropped_sites = list_dropped_sites(run.context, run.committed, secrets, run.key_table)
        async with asyncio.TaskGroup() as group:
            deriving = group.create_task(
                derive_pairwise_masks(services, digest, trailer_format.size, dropped_sites)
            )
            self_masks = await asyncio.to_thread(
                derive_self_mask_removal, digest, run.committed, secrets
            )
            total = await self._gathering
            trailer = await asyncio.to_thread(trailer_format.apply_masks, total.trailer, self_masks)
            if has_many_exchanges(dropped_sites):
                # The cores would be idle until the pairwise seeds arrive.
                await remove_masks(services, total.words, self_masks)
                self_masks = MaskSeeds()
        batches = deriving.result()
        trailer += sum(int.from_bytes(batch.trailer_mask, "little") for batch in batches)
        return total, trailer, join_seeds([self_masks, *(batch.seeds for batch in batches)])

    async def _build_version(
        self, job: UnmaskJob, decoder: VersionDecoder, total: PartialSum, seeds: MaskSeeds
    ) -> Outcome:
        """Unmask, decode, hash and replicate as one pipeline of blocks."""
        run, replicator = job.run, self._services.blobs
        loop, attempt = asyncio.get_running_loop(), run.attempt.number
        model, delta = (
            BlobStream(attempt, header) for header in (decoder.model_header, decoder.delta_header)
        )
        blocks: list[DecodedBlock] = []
        out_of_order_blocks: dict[int, DecodedBlock] = {}

        def append_block(block_index: int, block: DecodedBlock) -> None:
            out_of_order_blocks[block_index] = block
            while (next_block := out_of_order_blocks.pop(len(blocks), None)) is not None:
                blocks.append(next_block)
                model.append_chunk(next_block.model_bytes)
                delta.append_chunk(next_block.delta_bytes)

        def decode_block(block_index: int) -> None:
            block = decoder.decode_block(total.words, block_index)
            loop.call_soon_threadsafe(append_block, block_index, block)

        evidence = BlobStream(attempt, transitions.encode_evidence(run))
        evidence.mark_complete()
        copies = [
            asyncio.create_task(replicator.store_stream_on_majority(stream))
            for stream in (model, delta, evidence)
        ]
        try:
            await remove_masks(self._services, total.words, seeds, decode_block)
            version = decoder.verify_blocks(blocks)
            if isinstance(version, DecodingFailure):
                return _create_abort(run, version)
            await self._enter_step(run, "replicate")
            model.mark_complete()
            delta.mark_complete()
            await asyncio.to_thread(_verify_base_model, run, job.view.state.head_manifest.model)
            model_blob, delta_blob, evidence_blob = await asyncio.gather(*copies)
        finally:
            for task in copies:
                task.cancel()
        await self._enter_step(run, "commit")
        self._log_step_durations(attempt)
        return lambda leader, now: transitions.publish_version(
            leader.view.state,
            run,
            (model_blob, delta_blob, evidence_blob),
            error_bounds=version.error_bounds,
            metrics=version.metrics,
            scales=version.scales,
            now=now,
        )

    def _log_step_durations(self, attempt: int) -> None:
        times = list(self._started_at_by_step.items())
        durations = [
            f"{step} {end - start:.3f}" for (step, start), (_, end) in itertools.pairwise(times)
        ]
        logger.info("attempt %d: seconds by step: %s", attempt, ", ".join(durations))
