"""Computes a site's values for a sum or an evaluation with the functions that its owner named."""

import asyncio
from collections import defaultdict
from collections.abc import Collection

from secagg.configuration import ClientDirectory
from secagg.protocol.evaluation import join_model_metrics
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.task_values import EncodedValues
from secagg.protocol.tasks.request import TaskModel, TaskRequest
from secagg.site.processes.function_client import SiteFunctions
from secagg.site.tasks.interface import TaskCall
from secagg.site.tasks.models import EvaluationModels
from secagg.site.training import TrainContext, TrainerError

_BUDGET_FRACTION = 0.5
"""Of the task's timeout. The rest is for imports and downloads."""
_TIMED_OUT = WithdrawalReason.TRAINING_TIMED_OUT


class ProcessFunctions:
    """Implements `TaskFunctions`."""

    def __init__(self, directory: ClientDirectory, functions: SiteFunctions) -> None:
        self._directory = directory
        self._functions = functions
        self._evaluation_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        """By job. With one evaluation at a time, only one further model is in memory."""

    @property
    def evaluator_jobs(self) -> Collection[str]:
        return self._functions.evaluators.keys()

    def has_function(self, request: TaskRequest) -> bool:
        if request.is_evaluation:
            return request.job in self._functions.evaluators
        return request.name in self._functions.tasks

    async def compute_values(self, call: TaskCall) -> EncodedValues:
        request = call.request
        if not request.is_evaluation:
            return await self._functions.tasks[request.name].call_function(
                self._create_context(call, None), None, _get_budget_seconds(request)
            )
        async with self._evaluation_locks[request.job]:
            models = EvaluationModels(call.job, self._directory.get_job_directory(request.job))
            results, errors = [], []
            for item in request.models:
                try:
                    results.append(await self._evaluate_model(call, models, item))
                except TrainerError as error:
                    if request.privacy is None or error.reason is _TIMED_OUT:
                        raise
                    errors.append(error)  # An omitted download would show the failure.
        if errors:
            raise errors[0]
        return await asyncio.to_thread(join_model_metrics, results)

    async def _evaluate_model(
        self, call: TaskCall, models: EvaluationModels, item: TaskModel
    ) -> EncodedValues:
        model, context = await models.fetch_model(item), self._create_context(call, item.version)
        try:
            return await self._functions.evaluators[call.request.job].call_function(
                context, model, _get_budget_seconds(call.request)
            )
        except TrainerError as error:
            raise TrainerError(error.reason, f"model {item.label}: {error}") from error.__cause__

    def _create_context(self, call: TaskCall, version: int | None) -> TrainContext:
        """A sum and a candidate get version 0, because a coordinator could vary the newest one."""
        site_id = self._directory.config.name
        return TrainContext(site_id, version or 0, call.deadline, config=call.request.config)


def _get_budget_seconds(request: TaskRequest) -> float:
    """Return the time until `context.deadline`, which is the same for every site and model.

    A function may stop at that deadline. If a download shortened it, later models would be scored
    on less data, and a coordinator could leave only one site of a group time for its data.
    """
    return _BUDGET_FRACTION * request.timeout_seconds / max(1, len(request.models))
