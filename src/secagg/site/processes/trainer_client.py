"""The agent's side of the channel: one call at a time, and what happens to a call that fails.

A call has failed if it raised, returned an invalid result, crashed, was killed, or if its update
was withdrawn as an outlier. The state that it saved is then discarded, and the process is replaced
where that is possible. Nothing else can undo arbitrary code.

A call is hung once it has run for so long that no attempt could count its result. The site then
withdraws from later rounds at once, until the call returns or its process is replaced.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.site.models.frozen_cache import FrozenPart, ModelWithFrozenPart
from secagg.site.processes.allocator import release_free_memory
from secagg.site.processes.call_outcomes import CallOutcomes
from secagg.site.processes.channel import Call, Failed, Packet, Returned
from secagg.site.processes.shared_memory import create_file
from secagg.site.trainers.size_history import UpdateSizes, measure_model_norm
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import (
    InvalidResultError,
    TrainContext,
    TrainedUpdate,
    TrainerError,
    TrainResult,
    get_verdicts,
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
    task: asyncio.Task[TrainedUpdate | None]
    version: int
    hung_at: float
    is_replaced_when_hung: bool


class _CallBase:
    """The base of a call. Once the call is abandoned, only the base's norm remains in memory."""

    def __init__(self, model: Model) -> None:
        self.model: Model | None = model
        self.norm: asyncio.Future[float] | None = None

    def release_model(self) -> None:
        if (model := self.model) is not None:
            self.model = None
            self.norm = asyncio.get_running_loop().run_in_executor(None, measure_model_norm, model)


async def _read_result(packet: Packet, base: _CallBase) -> tuple[TrainedUpdate | None, UpdateSizes]:
    message = packet.message
    if isinstance(message, Failed):
        cause = TrainerTraceback(f"\n{message.traceback}") if message.traceback else None
        raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description) from cause
    assert isinstance(message, Returned)
    trained, update = Model(packet.model_data), None
    if base.model is not None:
        result = TrainResult(trained.get_arrays(), message.sample_count, message.metrics)
        update = await asyncio.to_thread(TrainedUpdate, base.model, result)
        norm = math.hypot(*update.norms)
    else:
        assert base.norm is not None
        norm = abs(await asyncio.to_thread(measure_model_norm, trained) - await base.norm)
    return update, UpdateSizes(message.sample_count, norm, trained.parameter_count)


def _release_result(task: asyncio.Task[TrainedUpdate | None]) -> None:
    if (
        not task.cancelled()
        and task.exception() is None
        and (verdicts := get_verdicts(task.result()))
    ):
        verdicts.release_call()


class TrainerClient:
    """Calls the trainer in its own process, and turns the result into an update for the agent.

    Pass `produce_update` to the job's agent. Without `store`, the trainer writes its state files
    directly, and a failed call is not followed by a new process.
    """

    def __init__(
        self,
        process: TrainerProcess,
        get_timeout_seconds: Callable[[], float],
        store: StateStore | None = None,
    ) -> None:
        self._process = process
        self._get_timeout_seconds = get_timeout_seconds
        self._outcomes = CallOutcomes(store, self._handle_failure) if store else None
        self._call: _RunningCall | None = None
        self._replacement_factor = 1
        """Doubles with each replacement, so that a slow first call, which loads data or compiles,
        eventually returns, and so that a trainer that always hangs delays ever fewer rounds."""

    async def produce_update(self, model: Model, context: TrainContext) -> Update:
        """A cancellation leaves the call running, and discards its result."""
        has_waited, planned_seconds = self._call is not None, context.deadline - time.time()
        release_free_memory()  # The site needs the most memory during a call, even a hung one.
        await self._wait_for_abandoned_call()
        if self._outcomes is not None:
            await self._outcomes.end_last_call(model, context)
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
            base = _CallBase(model)
            task, files = self._start_call(descriptor, context, frozen, base), stack.pop_all()
            task.add_done_callback(lambda _: files.close())
        try:
            update = await asyncio.shield(task)
        except asyncio.CancelledError:
            base.release_model()
            task.add_done_callback(_release_result)
            raise
        finally:
            del task  # Its exception refers to this frame, which would close a cycle.
        assert update is not None
        return update

    async def aclose(self) -> None:
        if self._call is not None:
            self._call.task.cancel()
            await asyncio.wait([self._call.task])
        if self._outcomes is not None:
            await self._outcomes.aclose()

    def _handle_failure(self, failure_count: int) -> None:
        if (control := self._process.control) is not None:
            control.replace_process(self._get_timeout_seconds())
        if failure_count % _REPEATED_FAILURE_COUNT == 0:
            logger.warning(
                "%d consecutive calls have failed. If the trainer's saved state has diverged, "
                "`secagg site state list` shows its earlier generations%s",
                failure_count,
                "" if self._process.control else "; if its variables have, restart the script",
            )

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
        self, descriptor: int, context: TrainContext, frozen: FrozenPart | None, base: _CallBase
    ) -> asyncio.Task[TrainedUpdate | None]:
        timeout_seconds = self._get_timeout_seconds()
        task = asyncio.create_task(
            self._run_call(descriptor, context, frozen, base, timeout_seconds)
        )
        task.add_done_callback(self._release_call)
        self._call = _RunningCall(
            task,
            context.version,
            hung_at=get_monotonic_time() + timeout_seconds,
            is_replaced_when_hung=bool(self._process.control) and self._replacement_factor == 1,
        )
        return task

    def _release_call(self, task: asyncio.Task[TrainedUpdate | None]) -> None:
        if self._call is not None and self._call.task is task:
            self._call = None
        if not task.cancelled():
            task.exception()  # asyncio would log the failure of an abandoned call as unretrieved.

    async def _run_call(
        self,
        descriptor: int,
        context: TrainContext,
        frozen: FrozenPart | None,
        base: _CallBase,
        timeout_seconds: float,
    ) -> TrainedUpdate | None:
        """Return None if the call was abandoned."""
        open_call = None
        if self._outcomes is not None:
            open_call, context = await self._outcomes.begin_call(context)
        call = Call(context, frozen.digest, frozen.descriptor) if frozen else Call(context)
        try:
            packet = await self._exchange_packets(call, descriptor, timeout_seconds)
            update, sizes = await _read_result(packet, base)
        except (TrainerError, InvalidResultError):
            if open_call is not None:
                open_call.release_call()
            raise
        if open_call is not None:
            await open_call.record_return(sizes)
            if update is None:
                open_call.release_call()
            else:
                update.verdicts = open_call
        return update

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
