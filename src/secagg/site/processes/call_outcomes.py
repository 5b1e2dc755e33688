"""Decides whether each call of a trainer has succeeded, and passes that on to the `StateStore`.

A call that has returned stays open while an attempt may use its update. The latest verdict of an
attempt holds, and `SizeHistory` gives one where no attempt does. A state that gets neither is
provisional.
"""

import asyncio
import functools
import logging
from collections.abc import Callable
from dataclasses import replace
from typing import Any, TypeVar

from secagg.errors import SecaggError
from secagg.protocol.vector.model import Model
from secagg.site.trainers.provisional_states import ProvisionalStates
from secagg.site.trainers.size_history import SizeHistory, UpdateSizes, measure_model_norm
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import TrainContext

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class _OperationQueue:
    """Runs disk operations in threads, in the order of submission, whoever is cancelled."""

    def __init__(self) -> None:
        self._last_task: asyncio.Task[Any] | None = None

    def submit_operation(self, operation: Callable[[], ResultT]) -> asyncio.Task[ResultT]:
        async def run_operation(previous_task: asyncio.Task[Any] | None) -> ResultT:
            if previous_task is not None:
                await asyncio.wait([previous_task])
            return await asyncio.to_thread(operation)

        self._last_task = task = asyncio.create_task(run_operation(self._last_task))
        task.add_done_callback(_log_error)
        return task

    async def wait_until_idle(self) -> None:
        while self._last_task is not None and not self._last_task.done():
            await asyncio.wait([self._last_task])


def _log_error(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()):
        logger.error("cannot update the trainer's saved state, and will try again: %s", error)


class OpenCall:
    """Implements `CallVerdicts`. A call has failed until it returns."""

    def __init__(
        self,
        store: StateStore,
        history: SizeHistory,
        provisional_states: ProvisionalStates,
        queue: _OperationQueue,
        handle_failure: Callable[[], None],
        base_version: int,
    ) -> None:
        self._base_version = base_version
        self._store, self._history, self._queue = store, history, queue
        self._provisional_states = provisional_states
        self._handle_failure: Callable[[], None] | None = handle_failure
        self._sizes: UpdateSizes | None = None
        self._is_released = False
        self._is_presumed_outlier = False
        self.has_succeeded = False

    @property
    def has_returned(self) -> bool:
        return self._sizes is not None

    async def record_return(self, sizes: UpdateSizes) -> None:
        self._sizes = sizes
        if (is_within_limits := self._history.is_within_limits(sizes)) is None:
            self._queue.submit_operation(functools.partial(self._add_provisional_state, sizes))
        self._record_outcome(has_succeeded=is_within_limits is not False)
        self._is_presumed_outlier = not self.has_succeeded
        await self._queue.wait_until_idle()

    async def accept_call(self) -> None:
        if self._is_released or (sizes := self._sizes) is None:
            raise SecaggError("the update is of a call whose saved state is no longer pending")

        def commit_call() -> None:
            self._store.commit_call()
            self._provisional_states.confirm_states()
            self._history.record_upload(sizes)

        self.has_succeeded = True
        self._is_presumed_outlier = False
        await asyncio.shield(self._queue.submit_operation(commit_call))

    def reject_call(self, *, is_retained: bool) -> None:
        if not self._is_released:
            self._record_outcome(has_succeeded=False)
            self._is_presumed_outlier = False
            if not is_retained:
                self._report_failure()

    def release_call(self) -> None:
        if self._is_released:
            return
        self._is_released = True
        self._queue.submit_operation(self._store.end_call)
        if self._is_presumed_outlier:
            self._queue.submit_operation(self._history.discard_reference)
            logger.warning(
                "the last call counts as failed: no attempt checked its update, which is thousands "
                "of times as large as this site's usual one"
            )
        if not self.has_succeeded:
            self._report_failure()

    def _add_provisional_state(self, sizes: UpdateSizes) -> None:
        state_id = self._store.read_state_id(includes_pending=True)
        self._provisional_states.add_state(
            state_id, self._store.read_state_id(), sizes.norm, self._base_version
        )

    def _record_outcome(self, *, has_succeeded: bool) -> None:
        self.has_succeeded = has_succeeded
        self._queue.submit_operation(
            functools.partial(self._store.record_outcome, has_succeeded=has_succeeded)
        )

    def _report_failure(self) -> None:
        handle_failure, self._handle_failure = self._handle_failure, None
        if handle_failure is not None:
            handle_failure()


class CallOutcomes:
    """`handle_failure` gets the number of consecutive failed calls, once for each."""

    def __init__(self, store: StateStore, handle_failure: Callable[[int], None]) -> None:
        self._store = store
        self._handle_failure = handle_failure
        self._history = SizeHistory(store.generations.directory)
        self._provisional_states = ProvisionalStates(store.generations.directory)
        self._queue = _OperationQueue()
        self._last_call: OpenCall | None = None
        self._failure_count = 0
        self._is_closed = False

    async def end_last_call(self, next_base: Model, context: TrainContext) -> None:
        """No call may be running."""
        if (call := self._last_call) is not None:
            self._last_call = None
            call.release_call()
            if call.has_succeeded:
                self._failure_count = 0
        await self._queue.wait_until_idle()
        # A reverted or replaced model says nothing about the scale of the others' updates.
        if self._provisional_states and not context.is_base_signed:
            operation = functools.partial(self._judge_provisional_state, next_base, context.version)
            task = self._queue.submit_operation(operation)
            if call is not None and call.has_succeeded:  # Its process is still running.
                task.add_done_callback(self._count_reverted_call)
            await asyncio.wait([task])

    def _judge_provisional_state(self, next_base: Model, next_version: int) -> bool:
        is_reverted = self._provisional_states.revert_diverged_state(
            self._store.read_state_id(),
            next_version,
            functools.partial(measure_model_norm, next_base),
            self._store.restore_state,
        )
        if is_reverted:
            logger.warning(
                "an earlier call counts as failed: no attempt checked its update, which was "
                "thousands of times as large as the model; its state remains as the newest "
                "generation"
            )
        return is_reverted

    def _count_reverted_call(self, task: asyncio.Task[bool]) -> None:
        if not task.cancelled() and task.exception() is None and task.result():
            self._count_failure()

    async def begin_call(self, context: TrainContext) -> tuple[OpenCall, TrainContext]:
        operation = functools.partial(self._store.begin_call, context.version)
        view, has_failed = await asyncio.shield(self._queue.submit_operation(operation))
        self._last_call = OpenCall(
            self._store,
            self._history,
            self._provisional_states,
            self._queue,
            self._count_failure,
            context.version,
        )
        return self._last_call, replace(context, previous_call_failed=has_failed, state_view=view)

    async def aclose(self) -> None:
        """A running call keeps its pending directory, so that it can end without an error."""
        self._is_closed = True
        if self._last_call is not None and self._last_call.has_returned:
            self._last_call.release_call()
        await self._queue.wait_until_idle()

    def _count_failure(self) -> None:
        self._failure_count += 1
        if not self._is_closed:
            self._handle_failure(self._failure_count)
