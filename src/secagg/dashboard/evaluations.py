"""The evaluations of one job's versions, as curves. Each result is fetched only once."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

from secagg.administration.queries.client import ClusterClient, EncodedManifest
from secagg.administration.queries.evaluations import load_evaluation
from secagg.administration.queries.tasks import list_task_records
from secagg.concurrency import get_monotonic_time
from secagg.dashboard.history import Curve, create_curve
from secagg.protocol.tasks.records import TaskRecord
from secagg.protocol.tasks.request import create_task_id

MAX_CURVE_COUNT = 16
MAX_POINT_COUNT = 8000
"""Of all curves together. The page fetches them every second."""
_MAX_NAMED_METRIC_COUNT = 10
_LOOKBACK_SECONDS = 3600.0
"""Records are ordered by the time of issue, and tasks end in any order."""
_FULL_LISTING_SECONDS = 600.0
"""A task that ran for longer than the lookback appears after at most this time."""


@dataclass(frozen=True)
class _Outcome:
    version: int
    model_digest: bytes
    site_count: int
    failure: str | None
    metrics: dict[str, float | None]
    """None for an array or an undefined ratio."""


@dataclass(frozen=True)
class EvaluationOverview:
    curves: list[Curve]
    latest_version: int
    latest_site_count: int
    latest_failure: str | None
    notes: list[str]
    """What the curves omit."""


class EvaluationHistory:
    def __init__(self) -> None:
        self.overview: EvaluationOverview | None = None
        """None until an evaluation has ended."""
        self._outcomes: dict[bytes, list[_Outcome]] = {}
        """By the task's ID."""
        self._newest_issue_time = 0.0
        self._listed_all_at = -math.inf

    async def fetch_results(
        self, client: ClusterClient, manifests: Sequence[EncodedManifest]
    ) -> None:
        """`manifests` are by version. A restore can give a version's number to another model."""
        now = get_monotonic_time()
        lists_all = now > self._listed_all_at + _FULL_LISTING_SECONDS
        start_time = 0.0 if lists_all else max(0.0, self._newest_issue_time - _LOOKBACK_SECONDS)
        for record in await list_task_records(client, create_task_id(start_time, b"")):
            request = record.request
            self._newest_issue_time = max(self._newest_issue_time, request.issued_at)
            if request.task_id not in self._outcomes:
                self._outcomes[request.task_id] = await _load_outcomes(client, record)
        if lists_all:
            self._listed_all_at = now
        outcomes = (item for _, items in sorted(self._outcomes.items()) for item in items)
        self.overview = _create_overview(
            [
                item
                for item in sorted(outcomes, key=lambda item: item.version)
                if item.version < len(manifests)
                and manifests[item.version].manifest.model.digest == item.model_digest
            ]
        )


async def _load_outcomes(client: ClusterClient, record: TaskRecord) -> list[_Outcome]:
    """A command's metrics get curves of their own, because it has other sites or another config."""
    request = record.request
    if not any((item.job or request.job) == client.job for item in request.models):
        return []
    suffix = "" if record.task.signed_policy else " (secagg evaluate)"
    return [
        _Outcome(
            version=model.version,
            model_digest=bytes.fromhex(model.digest),
            site_count=record.site_count,
            failure=record.failure,
            metrics={
                name + suffix: float(value) if isinstance(value, int | float) else None
                for name, value in model.metrics.items()
            },
        )
        for model in (await load_evaluation(client, record)).models
        if model.job == client.job and model.version is not None
    ]


def _create_overview(outcomes: Sequence[_Outcome]) -> EvaluationOverview | None:
    """`outcomes` are sorted by version, and then by time. A version's last value counts."""
    if not outcomes:
        return None
    values: dict[str, dict[int, float]] = defaultdict(dict)
    for item in outcomes:
        for name, value in item.metrics.items():
            if value is not None:
                values[name][item.version] = value
    names = sorted(values)[:MAX_CURVE_COUNT]
    curves = [
        create_curve(
            name, list(chain.from_iterable(values[name].items())), MAX_POINT_COUNT // len(names)
        )
        for name in names
    ]
    notes = []
    if omitted := sorted({name for item in outcomes for name in item.metrics}.difference(names)):
        notes.append(
            f"{len(omitted)} metric(s) are arrays, undefined or beyond the first "
            f"{MAX_CURVE_COUNT}, and are not drawn: {', '.join(omitted[:_MAX_NAMED_METRIC_COUNT])}."
        )
    if failed_count := sum(item.failure is not None for item in outcomes):
        notes.append(f"{failed_count} failed evaluation(s) have no point.")
    if any(len(curve.points) < len(values[curve.name]) for curve in curves):
        notes.append("A point is the mean of several evaluations.")
    latest = outcomes[-1]
    return EvaluationOverview(curves, latest.version, latest.site_count, latest.failure, notes)
