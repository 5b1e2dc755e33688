"""From a frozen survivor set to the proposal that ends the run. Revealed secrets stay in memory."""

import asyncio
import functools
import itertools
import logging
import time
from collections.abc import Callable

from secagg.concurrency import retry_until_available
from secagg.coordinator.fault_gate import pass_gate
from secagg.coordinator.services import NodeServices
from secagg.coordinator.unmasking import derive_pairwise_masks, remove_masks
from secagg.errors import SecaggError
from secagg.protocol import transitions
from secagg.protocol.decoding import (
    DecodedVersion,
    DecodingFailure,
    decode_calibration,
    decode_version,
)
from secagg.protocol.keys import join_seeds
from secagg.protocol.leader import Leader, UnmaskJob
from secagg.protocol.manifest import Statement
from secagg.protocol.precision import Scales
from secagg.protocol.recovery import derive_self_mask_removal, list_dropped_sites, restore_secrets
from secagg.protocol.summation import PartialSum
from secagg.protocol.transitions import Proposal
from secagg.protocol.view import RunView
from secagg.protocol.wire import BlobRef, BytesLike, create_blob_ref, list_positions

logger = logging.getLogger(__name__)

Outcome = Callable[[Leader, float], Proposal | None]
"""Takes the leader and the time, because a command may change the state while unmasking runs."""


def _verify_base_model(run: RunView, blob: BlobRef) -> None:
    """It is mapped from a file, which may have changed since it was loaded.

    The error ends this process. The next one repairs the file, and the next leader publishes.
    """
    if create_blob_ref(blob.attempt, run.base_model.data) != blob:
        raise SecaggError(f"blob {blob.digest.hex()} of the base model became corrupt")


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
        total = PartialSum(run.upload_format, self._services.compute_pool.map)
        await asyncio.to_thread(total.add_partial_sums, parts)
        return total

    async def _enter_step(self, run: RunView, step: str) -> None:
        await pass_gate(run, step)
        self._started_at_by_step[step] = time.monotonic()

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
        total, trailer = await self._remove_masks(run, secrets)
        await self._enter_step(run, "decode")
        survivor_positions = list_positions(run.committed)
        result: Scales | DecodedVersion | DecodingFailure
        if run.upload_format.is_calibration or job.view.state.scales is None:
            result = decode_calibration(run.upload_format, trailer, len(survivor_positions))
        else:
            result = await asyncio.to_thread(
                decode_version,
                run.upload_format,
                total.words,
                trailer,
                run.base_model,
                largest_values=job.largest_values,
                previous_scales=job.view.state.scales,
                survivor_positions=survivor_positions,
                has_slow_downloads=job.has_slow_downloads,
                map_blocks=self._services.compute_pool.map,
            )
        if isinstance(result, Scales):
            return lambda leader, now: transitions.start_main_run(
                leader.view.state, run, result, now
            )
        if isinstance(result, DecodingFailure):
            return lambda leader, now: transitions.abort_attempt(
                leader.view.state, run, result.reason, result.message, now, scales=result.scales
            )
        return await self._store_version(run, job.view.state.head_manifest.model, result)

    async def _remove_masks(
        self, run: RunView, secrets: dict[int, bytes]
    ) -> tuple[PartialSum, int]:
        dropped_sites = list_dropped_sites(run.context, run.committed, secrets, run.key_table)
        async with asyncio.TaskGroup() as group:
            deriving = group.create_task(
                derive_pairwise_masks(self._services, run.run.digest, dropped_sites)
            )
            self_masks = derive_self_mask_removal(run.run.digest, run.committed, secrets)
            total = await self._gathering
            await remove_masks(self._services, total.words, self_masks)
        seeds = join_seeds((self_masks, deriving.result()))
        trailer, _ = await asyncio.gather(
            asyncio.to_thread(run.upload_format.trailer.apply_masks, total.trailer, seeds),
            remove_masks(self._services, total.words, deriving.result()),
        )
        return total, trailer

    async def _store_version(self, run: RunView, base: BlobRef, version: DecodedVersion) -> Outcome:
        async def store_blob(data: BytesLike) -> BlobRef:
            blob = await asyncio.to_thread(create_blob_ref, run.attempt.number, data)
            store = self._services.blobs.store_on_majority
            await retry_until_available(functools.partial(store, blob, data, copy_to_all=True), 0.1)
            return blob

        await self._enter_step(run, "replicate")
        model, delta, evidence, _ = await asyncio.gather(
            store_blob(version.model.data),
            store_blob(version.delta),
            store_blob(transitions.encode_evidence(run)),
            asyncio.to_thread(_verify_base_model, run, base),
        )
        await self._enter_step(run, "commit")
        times = list(self._started_at_by_step.items())
        durations = [
            f"{step} {end - start:.3f}" for (step, start), (_, end) in itertools.pairwise(times)
        ]
        logger.info("attempt %d: seconds by step: %s", run.attempt.number, ", ".join(durations))
        return lambda leader, now: transitions.publish_version(
            leader.view.state,
            run,
            (model, delta, evidence),
            error_bound=version.error_bound,
            metrics=version.metrics,
            scales=version.scales,
            now=now,
        )
