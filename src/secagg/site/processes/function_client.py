"""A site's tasks and evaluators, as the agent sees them. Each has a process of its own.

No step of training waits for anything here, not even for an import. A call that fails, passes its
deadline or is cancelled ends its process, and a new one imports the function again.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import NoReturn

from secagg.concurrency import (
    run_in_thread_to_completion,
    run_until_first_raises,
    wait_until_cancelled,
)
from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.task_values import EncodedValues, get_encoded_size, validate_layout
from secagg.protocol.vector.model import Model
from secagg.site.models.frozen_cache import ModelWithFrozenPart
from secagg.site.processes.channel import Call, Failed, Packet, Values
from secagg.site.processes.shared_memory import create_file
from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_client import TrainerProcess, TrainerTraceback
from secagg.site.processes.trainer_options import Role, TrainerCommand
from secagg.site.training import TrainContext, TrainerError

logger = logging.getLogger(__name__)

_MIN_IMPORT_TIMEOUT_SECONDS = 60.0
_NO_MODEL = b"\0"
"""An empty file cannot be mapped."""


class FunctionClient:
    """One task or evaluator, which gets one call at a time."""

    def __init__(self, directory: ClientDirectory, command: TrainerCommand) -> None:
        self.command = command
        self._child = TrainerChild(directory, command)
        self._process: TrainerProcess | None = None
        self._is_imported = asyncio.Event()
        self._lock = asyncio.Lock()

    async def run(self) -> NoReturn:
        """Raise ConfigurationError if the function cannot be imported."""
        async with self._child.start() as self._process:
            self._is_imported.set()
            try:
                await wait_until_cancelled()
            finally:
                self._is_imported.clear()

    async def call_function(
        self,
        context: TrainContext,
        model: Model | None = None,
        budget_seconds: float | None = None,
        private_names: tuple[str, ...] | None = None,
    ) -> EncodedValues:
        """Raise TrainerError unless the function returns valid values by `context.deadline`.

        An evaluator needs `model`. With `private_names`, the result has only those that are valid.
        With `budget_seconds`, the function is told the deadline of that time after its own start.
        """
        timeout_seconds = max(0.0, context.deadline - time.time())
        try:
            async with asyncio.timeout(timeout_seconds), self._lock:
                await self._is_imported.wait()
                import_timeout_seconds = max(timeout_seconds, _MIN_IMPORT_TIMEOUT_SECONDS)
                await self._child.wait_until_ready(import_timeout_seconds)
                if budget_seconds is not None:
                    context = replace(context, deadline=time.time() + budget_seconds)
                try:
                    return _read_values(await self._exchange_packets(context, model, private_names))
                except BaseException:
                    if self._is_imported.is_set():  # Otherwise the site is stopping.
                        self._child.replace_process(import_timeout_seconds)
                    raise
        except TimeoutError:
            description = f"the {self.command.role} has not returned within {timeout_seconds:.1f} s"
            raise TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, description) from None

    async def _exchange_packets(
        self, context: TrainContext, model: Model | None, private_names: tuple[str, ...] | None
    ) -> Packet:
        assert self._process is not None
        frozen = model.frozen_part if isinstance(model, ModelWithFrozenPart) else None
        call = Call(context, frozen.digest, frozen.descriptor) if frozen else Call(context)
        call.private_names = private_names
        data = _NO_MODEL if model is None else model.data
        with contextlib.ExitStack() as stack:
            descriptor = await run_in_thread_to_completion(
                lambda: stack.enter_context(create_file(data))
            )
            return await self._process.exchange(call, descriptor)


def _read_values(packet: Packet) -> EncodedValues:
    message = packet.message
    if isinstance(message, Failed):
        cause = TrainerTraceback(f"\n{message.traceback}") if message.traceback else None
        raise TrainerError(WithdrawalReason.TRAINING_FAILED, message.description) from cause
    assert isinstance(message, Values)
    validate_layout(message.layout)
    for problem in message.problems:
        logger.error("a private task gets zeros for one name: %s", problem)
    if len(message.data) != (size := get_encoded_size(message.layout)):
        raise ProtocolError(f"the result has {len(message.data)} bytes, expected {size}")
    return EncodedValues(message.layout, message.data)


class SiteFunctions:
    def __init__(self, directory: ClientDirectory, commands: Sequence[TrainerCommand]) -> None:
        """Trainers among `commands` are ignored."""
        self.tasks = {
            item.task: FunctionClient(directory, item)
            for item in commands
            if item.role is Role.TASK
        }
        """By the task's name."""
        self.evaluators = {
            item.job: FunctionClient(directory, item)
            for item in commands
            if item.role is Role.EVALUATOR
        }
        """By the job's name."""

    async def run(self) -> NoReturn:
        """Raise ConfigurationError if a function cannot be imported."""
        clients = [*self.tasks.values(), *self.evaluators.values()]
        await run_until_first_raises(wait_until_cancelled(), *(item.run() for item in clients))
