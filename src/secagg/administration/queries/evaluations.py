"""Stored evaluations, as each model's metrics."""

import contextlib
from dataclasses import dataclass, replace
from datetime import UTC, datetime

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.tasks import TaskResult, list_task_records, load_task_result
from secagg.protocol.evaluation import MetricValue, compute_metric_deviations, compute_metrics
from secagg.protocol.tasks.records import TaskRecord
from secagg.transport.errors import RequestError


@dataclass(frozen=True)
class ModelMetrics:
    label: str
    """The version, tag or file as the request named it. A list adds the name of another job."""
    job: str
    version: int | None
    """None for a candidate file, and if a recovery has given the number to another model."""
    digest: str
    """The BLAKE3 digest of the model's trained part."""
    metrics: dict[str, MetricValue]
    """A ratio whose denominator is 0 is None. An array is a list."""
    noise_deviations: dict[str, MetricValue] | None = None
    """The standard deviation of each metric's noise. None if the metrics are exact."""


@dataclass(frozen=True)
class Evaluation:
    task_id: str
    job: str
    """Whose privacy parameters it has. Each model was scored by its own job's evaluators."""
    ended_at: datetime
    is_scheduled: bool
    """Whether `evaluate_every` started it."""
    models: list[ModelMetrics]
    site_ids: list[str]
    """The sites whose sums give the metrics of every model."""
    failure: str | None = None
    """Why a listed evaluation has neither sites nor metrics."""


def qualify_label(label: str, job: str) -> str:
    return f"{job}={label.removeprefix(f'{job}=')}"


def describe_evaluation(record: TaskRecord, result: TaskResult | None) -> Evaluation:
    """`result` is None if the task has failed."""
    request = record.request
    sums, deviations = (result.sums, result.noise_deviations) if result else ({}, None)
    return Evaluation(
        task_id=request.task_id.hex(),
        job=request.job,
        ended_at=datetime.fromtimestamp(record.ended_at, UTC),
        is_scheduled=bool(record.task.signed_policy),
        models=[
            ModelMetrics(
                label=item.label,
                job=item.job or request.job,
                version=item.version,
                digest=item.model.digest.hex(),
                metrics=compute_metrics(sums, index, deviations),
                noise_deviations=compute_metric_deviations(sums, index, deviations)
                if deviations
                else None,
            )
            for index, item in enumerate(request.models)
        ],
        site_ids=list(result.site_ids) if result else [],
        failure=record.failure,
    )


async def list_evaluation_records(client: ClusterClient) -> list[TaskRecord]:
    """Return those that hold a model of the client's job."""
    return [
        record
        for record in await list_task_records(client)
        if any(client.job in (record.request.job, item.job) for item in record.request.models)
    ]


async def load_evaluation(client: ClusterClient, record: TaskRecord) -> Evaluation:
    result = None if record.failure else await load_task_result(client, record)
    return describe_evaluation(record, result)


async def list_evaluations(client: ClusterClient) -> list[Evaluation]:
    """Return the verified evaluations of the client's job, oldest first."""
    records = await list_evaluation_records(client)
    evaluations = [await load_evaluation(client, record) for record in records]
    digests: dict[tuple[str, int | None], str] = {}
    for job in {model.job for evaluation in evaluations for model in evaluation.models}:
        with contextlib.suppress(RequestError):  # A recovery may have discarded the job.
            for item in await client.select_job(job).list_manifests():
                digests[job, item.manifest.version] = item.manifest.model.digest.hex()

    def label_model(model: ModelMetrics) -> ModelMetrics:
        """Without a quorum, a version above the head keeps its number: the replica may lag."""
        if model.job != client.job:
            model = replace(model, label=qualify_label(model.label, model.job))
        digest = digests.get((model.job, model.version))
        may_lag = digest is None and client.has_unconfirmed_read
        if model.version is None or may_lag or digest == model.digest:
            return model
        return replace(model, label=f"{model.label} (discarded)", version=None)

    return [replace(item, models=[*map(label_model, item.models)]) for item in evaluations]
