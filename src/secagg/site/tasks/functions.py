"""Computes a site's values for a sum or an evaluation with the functions that its owner named."""

import asyncio
from collections import defaultdict
from collections.abc import Collection

from secagg.configuration import ClientDirectory
from secagg.protocol.evaluation import join_model_metrics
from secagg.protocol.task_values import EncodedValues
from secagg.protocol.tasks.request import TaskModel, TaskRequest
from secagg.site.processes.function_client import SiteFunctions
from secagg.site.tasks.interface import TaskCall
from secagg.site.tasks.models import EvaluationModels
from secagg.site.training import TrainContext, TrainerError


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
                self._create_context(call, None)
            )
        async with self._evaluation_locks[request.job]:
            models = EvaluationModels(call.job, self._directory.get_job_directory(request.job))
            results = [await self._evaluate_model(call, models, item) for item in request.models]
        return await asyncio.to_thread(join_model_metrics, results)

    async def _evaluate_model(
        self, call: TaskCall, models: EvaluationModels, item: TaskModel
    ) -> EncodedValues:
        model, context = await models.fetch_model(item), self._create_context(call, item.version)
        try:
            return await self._functions.evaluators[call.request.job].call_function(context, model)
        except TrainerError as error:
            raise TrainerError(error.reason, f"model {item.label}: {error}") from error.__cause__

    def _create_context(self, call: TaskCall, version: int | None) -> TrainContext:
        """A sum and a candidate have no `version`, and get the newest one."""
        if version is None:
            version = status.head_version if (status := call.job.connection.status) else 0
        site_id = self._directory.config.name
        return TrainContext(site_id, version, call.deadline, config=call.request.config)
