"""The results of one job's `evaluate_every`, as curves. Each result is fetched only once."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from secagg.administration.queries.client import ClusterClient, EncodedManifest
from secagg.administration.queries.evaluations import load_evaluation
from secagg.administration.queries.tasks import list_task_records
from secagg.concurrency import get_monotonic_time
from secagg.dashboard.history import Curve, create_curve
from secagg.protocol.tasks.request import create_task_id

MAX_CURVE_COUNT = 16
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
    metrics: dict[str, float]
    """Without arrays and undefined ratios."""


@dataclass(frozen=True)
class EvaluationOverview:
    curves: list[Curve]
    latest_version: int
    latest_site_count: int
    latest_failure: str | None


class EvaluationHistory:
    def __init__(self) -> None:
        self.overview: EvaluationOverview | None = None
        """None until a scheduled evaluation has ended."""
        self._outcomes: dict[bytes, _Outcome] = {}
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
            is_selected = record.task.signed_policy and request.job == client.job
            if not is_selected or request.task_id in self._outcomes:
                continue
            [model] = (await load_evaluation(client, record)).models
            self._outcomes[request.task_id] = _Outcome(
                version=model.version or 0,
                model_digest=request.models[0].model.digest,
                site_count=record.site_count,
                failure=record.failure,
                metrics={
                    name: float(value)
                    for name, value in model.metrics.items()
                    if isinstance(value, int | float)
                },
            )
        if lists_all:
            self._listed_all_at = now
        self.overview = _create_overview(
            [
                item
                for item in sorted(self._outcomes.values(), key=lambda item: item.version)
                if item.version < len(manifests)
                and manifests[item.version].manifest.model.digest == item.model_digest
            ]
        )


def _create_overview(outcomes: Sequence[_Outcome]) -> EvaluationOverview | None:
    if not outcomes:
        return None
    samples: dict[str, list[float]] = defaultdict(list)
    for item in outcomes:
        for name, value in item.metrics.items():
            samples[name] += (item.version, value)
    curves = [create_curve(name, samples[name]) for name in sorted(samples)[:MAX_CURVE_COUNT]]
    latest = outcomes[-1]
    return EvaluationOverview(curves, latest.version, latest.site_count, latest.failure)
