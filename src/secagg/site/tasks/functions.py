"""Computes a site's values for a sum or an evaluation with the functions that its owner named."""

import asyncio
import contextlib
import shutil
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection

from secagg.concurrency import run_in_thread_to_completion
from secagg.configuration import ClientDirectory
from secagg.protocol.evaluation import join_model_metrics
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.task_values import EncodedValues
from secagg.protocol.tasks.request import TaskModel, TaskRequest
from secagg.site.processes.function_client import SiteFunctions
from secagg.site.tasks.interface import TaskCall
from secagg.site.tasks.models import EvaluationModels
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import StateView, TrainContext, TrainerError

_BUDGET_FRACTION = 0.5
"""Of the task's timeout. The rest is for imports and downloads."""
_TIMED_OUT = WithdrawalReason.TRAINING_TIMED_OUT


class ProcessFunctions:
    """Implements `TaskFunctions`."""

    def __init__(
        self,
        directory: ClientDirectory,
        functions: SiteFunctions,
        get_store: Callable[[str], StateStore],
    ) -> None:
        self._get_store = get_store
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
            client = self._functions.tasks[request.name]
            async with self._open_snapshot(client.command.job) as view:
                context = self._create_context(call, None, view)
                return await client.call_function(context, None, _get_budget_seconds(request))
        async with self._evaluation_locks[request.job], self._open_snapshot(request.job) as view:
            models = EvaluationModels(call.job, self._directory.get_job_directory(request.job))
            results, errors = [], []
            for item in request.models:
                try:
                    results.append(await self._evaluate_model(call, models, item, view))
                except TrainerError as error:
                    if request.privacy is None or error.reason is _TIMED_OUT:
                        raise
                    errors.append(error)  # An omitted download would show the failure.
        if errors:
            raise errors[0]
        return await asyncio.to_thread(join_model_metrics, results)

    async def _evaluate_model(
        self, call: TaskCall, models: EvaluationModels, item: TaskModel, view: StateView
    ) -> EncodedValues:
        model = await models.fetch_model(item)
        context = self._create_context(call, item.version, view)
        try:
            return await self._functions.evaluators[call.request.job].call_function(
                context, model, _get_budget_seconds(call.request)
            )
        except TrainerError as error:
            raise TrainerError(error.reason, f"model {item.label}: {error}") from error.__cause__

    @contextlib.asynccontextmanager
    async def _open_snapshot(self, job: str) -> AsyncIterator[StateView]:
        """All models of a job are scored with one state, even if its trainer commits another."""
        views: list[StateView] = []
        store = self._get_store(job)
        try:
            await run_in_thread_to_completion(lambda: views.append(store.create_snapshot()))
            yield views[0]
        finally:
            if views:
                await run_in_thread_to_completion(
                    lambda: shutil.rmtree(views[0].directory, ignore_errors=True)
                )

    def _create_context(self, call: TaskCall, version: int | None, view: StateView) -> TrainContext:
        """A sum and a candidate get version 0, because a coordinator could vary the newest one."""
        site_id = self._directory.config.name
        return TrainContext(
            site_id,
            version or 0,
            call.deadline,
            view.data_directory,
            call.request.config,
            state_view=view,
        )


def _get_budget_seconds(request: TaskRequest) -> float:
    """Return the time until `context.deadline`, which is the same for every site and model.

    A function may stop at that deadline. If a download shortened it, later models would be scored
    on less data, and a coordinator could leave only one site of a group time for its data.
    """
    return _BUDGET_FRACTION * request.timeout_seconds / max(1, len(request.models))
