"""The agent's side of the channel: one call at a time, and what happens to a call that fails.

A call has failed if it raised, returned an invalid result, crashed, was killed, or if its update
was withdrawn as an outlier. The state files then return to what they were before the call, and the
process is replaced where that is possible. Nothing else can undo arbitrary code.

A call is hung once it has run for so long that no attempt could count its result. The site then
withdraws from later rounds at once, until the call returns or its process is replaced.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, Protocol

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.errors import SecaggError
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.site.models.frozen_cache import FrozenPart, ModelWithFrozenPart
from secagg.site.processes.allocator import release_free_memory
from secagg.site.processes.channel import Call, Failed, Packet, Returned
from secagg.site.processes.shared_memory import create_file
from secagg.site.trainers.state_generations import StateGenerations
from secagg.site.training import (
    InvalidResultError,
    TrainContext,
    TrainedUpdate,
    TrainerError,
    TrainResult,
)

logger = logging.getLogger(__name__)

MAX_TIMEOUT_FACTOR = 16
_REPEATED_FAILURE_COUNT = 3
_MIN_TIME_FRACTION = 1 / 8
"""Of the time until `context.deadline`. With less, a trainer would be averaged almost untrained."""


class TrainerTraceback(Exception):  # noqa: N818 - it is logged, never raised
    """The traceback of an exception in the trainer's process."""


class ProcessControl(Protocol):
    """`timeout_seconds` is the timeout of a call, from which that of an import derives."""

    async def kill_process(self) -> None:
        """Log the stacks of a hung process, and return once it has ended."""

    def replace_process(self, timeout_seconds: float) -> None:
        """Begin to end the process and to import the trainer in a new one."""

    async def wait_until_ready(self, timeout_seconds: float) -> bool:
        """Return whether an import was awaited. A cancellation leaves that import running."""


class TrainerProcess(NamedTuple):
    exchange: Callable[[Call, int], Coroutine[Any, Any, Packet]]
    """Sends a call with the descriptor of its model's file, and returns the answer."""
    control: ProcessControl | None = None
    """None if the process cannot be replaced."""


def get_call_timeout(round_seconds: float) -> float:
    """Return the latest upload deadline: a failover extends it by half of the reserve."""
    return (Settings(round_seconds=round_seconds).upload_window_seconds + round_seconds) / 2


@dataclass(frozen=True)
class _RunningCall:
    task: asyncio.Task[Packet]
    version: int
    hung_at: float
    is_replaced_when_hung: bool


class TrainerClient:
    """Calls the trainer in its own process, and turns the result into an update for the agent.

    Pass `produce_update` to the job's agent. Without `generations`, a failed call is neither undone
    nor followed by a new process.
    """

    def __init__(
        self,
        process: TrainerProcess,
        get_timeout_seconds: Callable[[], float],
        generations: StateGenerations | None = None,
    ) -> None:
        self._process = process
        self._get_timeout_seconds = get_timeout_seconds
        self._generations = generations
        self._call: _RunningCall | None = None
        self._undo_task: asyncio.Task[None] | None = None
        """Restores the state files after the last call. None unless that call has failed."""
        self._has_called = False
        self._failure_count = 0
        """Of consecutive calls."""
        self._replacement_factor = 1
        """Doubles with each replacement, so that a slow first call, which loads data or compiles,
        eventually returns, and so that a trainer that always hangs delays ever fewer rounds."""

    async def produce_update(self, model: Model, context: TrainContext) -> Update:
        """A cancellation leaves the call running, and discards its result."""
        has_waited, planned_seconds = self._call is not None, context.deadline - time.time()
        release_free_memory()  # The site needs the most memory during a call, even a hung one.
        await self._wait_for_abandoned_call()
        if self._undo_task is not None:
            await asyncio.shield(self._undo_task)
        if (control := self._process.control) is not None:
            has_waited |= await control.wait_until_ready(self._get_timeout_seconds())
        seconds_left = max(0.0, context.deadline - time.time())
        if has_waited and seconds_left < _MIN_TIME_FRACTION * planned_seconds:
            raise TrainerError(
                WithdrawalReason.TRAINING_TIMED_OUT,
                f"the trainer's previous call or its import left {seconds_left:.1f} s of "
                f"{planned_seconds:.1f} s until context.deadline",
            )
        with contextlib.ExitStack() as stack:  # An abandoned call retains the file, not `model`.
            descriptor = await run_in_thread_to_completion(
                lambda: stack.enter_context(create_file(model.data))
            )
            frozen = model.frozen_part if isinstance(model, ModelWithFrozenPart) else None
            task, files = self._start_call(descriptor, context, frozen), stack.pop_all()
            task.add_done_callback(lambda _: files.close())
        message, data, _ = await asyncio.shield(task)
        if isinstance(message, Failed):
            cause = TrainerTraceback(f"\n{message.traceback}") if message.traceback else None
            raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description) from cause
        assert isinstance(message, Returned)
        result = TrainResult(Model(data).get_arrays(), message.sample_count, message.metrics)
        try:
            return await asyncio.to_thread(TrainedUpdate, model, result)
        except InvalidResultError:
            self.reject_last_call()
            raise

    def reject_last_call(self) -> None:
        """Treat the call that has returned as failed. Idempotent."""
        if self._has_called and self._call is None:
            self._undo_call()

    async def aclose(self) -> None:
        if self._call is not None:
            self._call.task.cancel()
            await asyncio.wait([self._call.task])
        if self._undo_task is not None:
            await asyncio.wait([self._undo_task])

    def _undo_call(self) -> None:
        """The process is idle or has ended, so it writes no state file."""
        if self._generations is not None and self._undo_task is None:
            self._undo_task = asyncio.create_task(self._restore_state(self._generations))

    async def _restore_state(self, generations: StateGenerations) -> None:
        self._failure_count += 1
        try:
            await run_in_thread_to_completion(generations.undo_call)
        except (OSError, SecaggError) as error:
            logger.error("cannot restore the trainer's state from before its call: %s", error)
        if (control := self._process.control) is not None:
            control.replace_process(self._get_timeout_seconds())
        if self._failure_count % _REPEATED_FAILURE_COUNT == 0:
            logger.warning(
                "%d consecutive calls have failed. If the trainer's saved state has diverged, "
                "`secagg site state list` shows its earlier generations%s",
                self._failure_count,
                "" if self._process.control else "; if its variables have, restart the script",
            )

    async def _begin_call(self, context: TrainContext) -> TrainContext:
        if self._generations is None:
            return context
        begin_call = functools.partial(self._generations.begin_call, context.version)
        has_failed = await run_in_thread_to_completion(begin_call)
        if self._undo_task is None:
            self._failure_count = 0
        self._undo_task = None
        self._has_called = True
        return replace(context, previous_call_failed=has_failed)

    async def _wait_for_abandoned_call(self) -> None:
        if (call := self._call) is None:
            return
        seconds_left = max(0.0, call.hung_at - get_monotonic_time())
        await asyncio.wait(
            [call.task], timeout=None if call.is_replaced_when_hung else seconds_left
        )
        if not call.task.done():
            raise TrainerError(
                WithdrawalReason.TRAINING_TIMED_OUT,
                f"the trainer's call on version {call.version} has not returned",
            )

    def _start_call(
        self, descriptor: int, context: TrainContext, frozen: FrozenPart | None
    ) -> asyncio.Task[Packet]:
        timeout_seconds = self._get_timeout_seconds()
        task = asyncio.create_task(self._run_call(descriptor, context, frozen, timeout_seconds))
        task.add_done_callback(self._release_call)
        self._call = _RunningCall(
            task,
            context.version,
            hung_at=get_monotonic_time() + timeout_seconds,
            is_replaced_when_hung=bool(self._process.control) and self._replacement_factor == 1,
        )
        return task

    def _release_call(self, task: asyncio.Task[Packet]) -> None:
        if self._call is not None and self._call.task is task:
            self._call = None
        if not task.cancelled():
            task.exception()  # asyncio would log the failure of an abandoned call as unretrieved.

    async def _run_call(
        self,
        descriptor: int,
        context: TrainContext,
        frozen: FrozenPart | None,
        timeout_seconds: float,
    ) -> Packet:
        context = await self._begin_call(context)
        call = Call(context, frozen.digest, frozen.descriptor) if frozen else Call(context)
        try:
            packet = await self._exchange_packets(call, descriptor, timeout_seconds)
        except TrainerError:
            self._undo_call()
            raise
        if isinstance(packet.message, Failed):
            self._undo_call()
        elif self._generations is not None:
            await run_in_thread_to_completion(self._generations.end_call)
        return packet

    async def _exchange_packets(
        self, call: Call, descriptor: int, timeout_seconds: float
    ) -> Packet:
        exchange = asyncio.create_task(self._process.exchange(call, descriptor))
        try:
            await asyncio.wait([exchange], timeout=timeout_seconds)
            if exchange.done():
                self._replacement_factor = 1
            else:
                await self._wait_for_hung_call(exchange, call.context.version, timeout_seconds)
            return await exchange
        finally:
            exchange.cancel()
            await asyncio.wait([exchange])
            del exchange  # Its exception refers to this frame, which would close a cycle.

    async def _wait_for_hung_call(
        self, exchange: asyncio.Task[Packet], version: int, timeout_seconds: float
    ) -> None:
        description = f"the trainer's call on version {version} has not returned"
        logger.error("%s after %.0f s", description, timeout_seconds)
        factor = self._replacement_factor
        control = self._process.control
        started_at = get_monotonic_time() - timeout_seconds
        await asyncio.wait([exchange], timeout=(factor - 1) * timeout_seconds if control else None)
        if control is None or exchange.done():
            logger.info("the trainer returned after %.0f s", get_monotonic_time() - started_at)
            return
        logger.error("replacing the trainer's process; its stacks follow")
        self._replacement_factor = min(2 * factor, MAX_TIMEOUT_FACTOR)
        exchange.cancel()
        await asyncio.wait([exchange])
        await control.kill_process()
        raise TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, description)
