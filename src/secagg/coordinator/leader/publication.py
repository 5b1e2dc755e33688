"""From a frozen survivor set to the proposal that ends the run. Revealed secrets stay in memory."""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable
from typing import cast

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.blob_stream import BlobStream
from secagg.coordinator.leader.masked_sum import MaskedSum
from secagg.coordinator.leader.momentum import load_previous_model
from secagg.coordinator.services import NodeServices
from secagg.protocol.manifest import Statement
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.phases.planner import UnmaskJob
from secagg.protocol.rounds.phases.reveal import RevealPlanner
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.recovery import derive_trailer_secrets, restore_secrets
from secagg.protocol.vector.decoding import (
    DecodedBlock,
    DecodingFailure,
    VersionDecoder,
    plan_decoding,
)
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, list_positions

logger = logging.getLogger(__name__)

Outcome = Callable[[Leader, float], Proposal | None]
"""Takes the leader and the time, because a command may change the state while unmasking runs."""


def _create_abort(run: RunView, failure: DecodingFailure) -> Outcome:
    return lambda leader, now: transitions.abort_attempt(
        leader.view.state, run, failure.reason, failure.message, now, magnitudes=failure.magnitudes
    )


async def _plan_decoding(
    job: UnmaskJob, trailer: int, previous: Model | None
) -> VersionDecoder | DecodingFailure:
    run = job.run
    return await asyncio.to_thread(
        plan_decoding,
        run.upload_format,
        trailer,
        run.base_model,
        run.context.policy,
        survivor_positions=list_positions(run.committed),
        has_slow_downloads=job.has_slow_downloads,
        previous=previous,
    )


def _wait_for_more_reveals(leader: Leader, now: float) -> None:
    cast(RevealPlanner, leader.planner).wait_for_more_reveals()


class Publication:
    """Serves the reveal phase, which opens the trailer, and the publish phase.

    The trailer shows whether the plan meets the survivors' accuracy floor, and whether enough of
    them changed the model. If not, the attempt aborts while the vector is still masked. A leader
    that takes over in the publish phase derives the trailer again from the vector's secrets.
    """

    def __init__(
        self,
        services: NodeServices,
        run: RunView,
        statement: Statement,
        on_done: Callable[[], None],
    ) -> None:
        self.run = run
        """The caller keeps this current."""
        self._services, self.statement, self._on_done = services, statement, on_done
        # The sums are gathered while the committee confirms and reveals.
        self._sum = MaskedSum(services, run)
        self._decoder: VersionDecoder | None = None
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
        self._sum.cancel()
        if self._unmasking is not None:
            self._unmasking.cancel()

    async def _enter_step(self, run: RunView, step: str) -> None:
        if step not in self._started_at_by_step:
            await self._services.on_publication_step(run, step)
            self._started_at_by_step[step] = get_monotonic_time()

    async def _unmask(self, job: UnmaskJob) -> Outcome:
        run, opens_vector = job.run, job.run.state.phase is Phase.PUBLISH
        await self._enter_step(run, "restore")
        secrets = await asyncio.to_thread(
            restore_secrets, run.context, self.statement, run.reveal_tables, job.reveals
        )
        if secrets is None:
            logger.warning("%d reveals hold too few correct shares", len(job.reveals))
            return _wait_for_more_reveals

        await self._enter_step(run, "unmask")
        if (trailer := self._sum.trailer) is None:
            trailer = await self._sum.unmask_trailer(
                derive_trailer_secrets(run.committed, secrets) if opens_vector else secrets
            )
        decoder = self._decoder or await _plan_decoding(
            job, trailer, await load_previous_model(self._services, job.view.state, run)
        )
        if isinstance(decoder, DecodingFailure):
            return _create_abort(run, decoder)
        if not opens_vector:
            self._decoder = decoder
            self._sum.start_pairwise_removal()
            return lambda leader, now: transitions.open_vector(
                leader.view.state, self.run, now, has_slow_downloads=job.has_slow_downloads
            )
        await self._enter_step(run, "decode")
        return await self._build_version(job, decoder, secrets)

    async def _build_version(
        self, job: UnmaskJob, decoder: VersionDecoder, secrets: dict[int, bytes]
    ) -> Outcome:
        """Unmask, decode, hash and replicate as one pipeline of blocks."""
        run, replicator = job.run, self._services.blobs
        total = await self._sum.get_total()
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

        async def store_model() -> tuple[BlobRef, BlobRef | None]:
            # Every reader applies a delta to the previous version, which a signed base is not.
            if (state := job.view.state).signed_base:
                return await replicator.store_stream_on_majority(model), None
            return await replicator.store_model_on_majority(model, delta, state.head_manifest.model)

        copies = (
            asyncio.create_task(store_model()),
            asyncio.create_task(replicator.store_stream_on_majority(evidence)),
        )
        try:
            self_seeds = await self._sum.unmask_vector(secrets, decode_block)
            total.release_memory()
            self._decoder = None  # It holds the new model, which the next view loads again.
            version = await asyncio.to_thread(decoder.verify_blocks, blocks, self_seeds)
            if isinstance(version, DecodingFailure):
                return _create_abort(run, version)
            await self._enter_step(run, "replicate")
            model.mark_complete()
            delta.mark_complete()
            (model_blob, delta_blob), evidence_blob = await asyncio.gather(*copies)
        finally:
            for task in copies:
                task.cancel()
        await self._enter_step(run, "commit")
        self._log_step_durations(attempt)
        return lambda leader, now: transitions.publish_version(
            leader.view.state,
            run,
            (model_blob, delta_blob, evidence_blob),
            version=version,
            now=now,
            wall_time=time.time(),
        )

    def _log_step_durations(self, attempt: int) -> None:
        times = list(self._started_at_by_step.items())
        durations = [
            f"{step} {end - start:.3f}" for (step, start), (_, end) in itertools.pairwise(times)
        ]
        logger.info("attempt %d: seconds by step: %s", attempt, ", ".join(durations))
