"""The agent's side of the channel: one call at a time, and what happens to a call that hangs.

A call is hung once it has run for so long that no attempt could count its result. The site then
withdraws from later rounds at once, until the call returns or its process is replaced.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.site.processes.allocator import release_free_memory
from secagg.site.processes.channel import Call, Failed, Packet, Returned
from secagg.site.processes.shared_memory import create_file
from secagg.site.training import TrainContext, TrainedUpdate, TrainerError, TrainResult

logger = logging.getLogger(__name__)

_MAX_REPLACEMENT_FACTOR = 16
_MIN_TIME_FRACTION = 1 / 8
"""Of the time until `context.deadline`. With less, a trainer would be averaged almost untrained."""


class TrainerTraceback(Exception):  # noqa: N818 - it is logged, never raised
    """The traceback of an exception in the trainer's process."""


class TrainerProcess(NamedTuple):
    exchange: Callable[[Call, int], Coroutine[Any, Any, Packet]]
    """Sends a call with the descriptor of its model's file, and returns the answer."""
    kill: Callable[[], Awaitable[None]] | None = None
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
    def __init__(self, process: TrainerProcess, get_timeout_seconds: Callable[[], float]) -> None:
        self._process, self._get_timeout_seconds = process, get_timeout_seconds
        self._call: _RunningCall | None = None
        self._replacement_factor = 1
        """Doubles with each replacement, so that a slow first call, which loads data or compiles,
        eventually returns, and so that a trainer that always hangs delays ever fewer rounds."""

    async def produce_update(self, model: Model, context: TrainContext) -> Update:
        """A cancellation leaves the call running, and discards its result."""
        has_waited, planned_seconds = self._call is not None, context.deadline - time.time()
        await self._wait_for_abandoned_call()
        seconds_left = max(0.0, context.deadline - time.time())
        if has_waited and seconds_left < _MIN_TIME_FRACTION * planned_seconds:
            raise TrainerError(
                WithdrawalReason.TRAINING_TIMED_OUT,
                f"the trainer's previous call left {seconds_left:.1f} s of {planned_seconds:.1f} s "
                "until context.deadline",
            )
        release_free_memory()  # The site needs the most memory during a call.
        with contextlib.ExitStack() as stack:  # An abandoned call retains the file, not `model`.
            descriptor = await run_in_thread_to_completion(
                lambda: stack.enter_context(create_file(model.data))
            )
            task, files = self._start_call(descriptor, context), stack.pop_all()
            task.add_done_callback(lambda _: files.close())
        message, data = await asyncio.shield(task)
        if isinstance(message, Failed):
            cause = TrainerTraceback(f"\n{message.traceback}") if message.traceback else None
            raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description) from cause
        assert isinstance(message, Returned)
        result = TrainResult(Model(data).get_arrays(), message.sample_count, message.metrics)
        return await asyncio.to_thread(TrainedUpdate, model, result)

    async def aclose(self) -> None:
        if self._call is not None:
            self._call.task.cancel()
            await asyncio.wait([self._call.task])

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

    def _start_call(self, descriptor: int, context: TrainContext) -> asyncio.Task[Packet]:
        timeout_seconds = self._get_timeout_seconds()
        task = asyncio.create_task(self._run_call(descriptor, context, timeout_seconds))
        task.add_done_callback(self._release_call)
        self._call = _RunningCall(
            task,
            context.version,
            hung_at=get_monotonic_time() + timeout_seconds,
            is_replaced_when_hung=bool(self._process.kill) and self._replacement_factor == 1,
        )
        return task

    def _release_call(self, task: asyncio.Task[Packet]) -> None:
        if self._call is not None and self._call.task is task:
            self._call = None
        if not task.cancelled():
            task.exception()  # asyncio would log the failure of an abandoned call as unretrieved.

    async def _run_call(
        self, descriptor: int, context: TrainContext, timeout_seconds: float
    ) -> Packet:
        exchange = asyncio.create_task(self._process.exchange(Call(context), descriptor))
        try:
            await asyncio.wait([exchange], timeout=timeout_seconds)
            if exchange.done():
                self._replacement_factor = 1
            else:
                await self._wait_for_hung_call(exchange, context.version, timeout_seconds)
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
        factor, kill = self._replacement_factor, self._process.kill
        started_at = get_monotonic_time() - timeout_seconds
        await asyncio.wait([exchange], timeout=kill and (factor - 1) * timeout_seconds)
        if kill is None or exchange.done():
            logger.info("the trainer returned after %.0f s", get_monotonic_time() - started_at)
            return
        logger.error("replacing the trainer's process; its stacks follow")
        self._replacement_factor = min(2 * factor, _MAX_REPLACEMENT_FACTOR)
        exchange.cancel()
        await asyncio.wait([exchange])
        await kill()
        raise TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, description)
