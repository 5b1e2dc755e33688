"""Computes a site's values for a sum or an evaluation with the functions that its owner named."""

import asyncio
import contextlib
import shutil
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Mapping

from secagg.concurrency import run_in_thread_to_completion
from secagg.configuration import ClientDirectory
from secagg.protocol.evaluation import join_model_metrics
from secagg.protocol.jobs import DEFAULT_JOB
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
            return self._functions.evaluators.keys() >= set(request.list_model_jobs())
        return request.name in self._functions.tasks

    async def compute_values(self, call: TaskCall) -> EncodedValues:
        request = call.request
        if not request.is_evaluation:
            client = self._functions.tasks[request.name]
            is_job_named = request.requires_job or request.job != DEFAULT_JOB
            job = request.job if is_job_named else client.command.job
            async with self._open_snapshot(job) as view:
                context = self._create_context(call, job, request.version, view)
                return await client.call_function(
                    context, None, _get_budget_seconds(request), _list_private_names(request)
                )
        async with self._evaluation_locks[request.job], contextlib.AsyncExitStack() as stack:
            views = {
                job: await stack.enter_async_context(self._open_snapshot(job))
                for job in request.list_model_jobs()
            }
            models = EvaluationModels(call.job, self._directory.get_job_directory(request.job))
            results, errors = [], []
            for item in request.models:
                try:
                    results.append(await self._evaluate_model(call, models, item, views))
                except TrainerError as error:
                    if request.privacy is None or error.reason is _TIMED_OUT:
                        raise
                    errors.append(error)  # An omitted download would show the failure.
        if errors:
            raise errors[0]
        return await asyncio.to_thread(join_model_metrics, results)

    async def _evaluate_model(
        self,
        call: TaskCall,
        models: EvaluationModels,
        item: TaskModel,
        views: Mapping[str, StateView],
    ) -> EncodedValues:
        model, job = await models.fetch_model(item), item.job or call.request.job
        context = self._create_context(call, job, item.version or 0, views[job])
        try:
            return await self._functions.evaluators[job].call_function(
                context, model, _get_budget_seconds(call.request), _list_private_names(call.request)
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

    def _create_context(
        self, call: TaskCall, job: str, version: int, view: StateView
    ) -> TrainContext:
        site_id, config = self._directory.config.name, call.request.get_config(job)
        return TrainContext(
            site_id, version, call.deadline, view.data_directory, config, state_view=view
        )


def _list_private_names(request: TaskRequest) -> tuple[str, ...] | None:
    return tuple(item.name for item in request.privacy.clip_norms) if request.privacy else None


def _get_budget_seconds(request: TaskRequest) -> float:
    """Return the time until `context.deadline`, which is the same for every site and model.

    A function may stop at that deadline. If a download shortened it, later models would be scored
    on less data, and a coordinator could leave only one site of a group time for its data.
    """
    return _BUDGET_FRACTION * request.timeout_seconds / max(1, len(request.models))
