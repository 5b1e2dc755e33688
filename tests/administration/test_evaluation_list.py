"""The list of evaluations after a recovery has published a version's number again."""

import asyncio
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from secagg.administration.queries import evaluations
from secagg.administration.queries.evaluations import Evaluation, ModelMetrics
from secagg.transport.errors import ErrorCode, RequestError


class FakeClient:
    def __init__(self, digests_by_job, job="default"):
        self._digests_by_job = digests_by_job
        self.job = job

    def select_job(self, job):
        return FakeClient(self._digests_by_job, job)

    async def list_manifests(self):
        if self.job not in self._digests_by_job:
            raise RequestError(ErrorCode.BAD_REQUEST, f"the federation has no job {self.job}")
        return [
            SimpleNamespace(
                manifest=SimpleNamespace(version=version, model=SimpleNamespace(digest=digest))
            )
            for version, digest in enumerate(self._digests_by_job[self.job])
        ]


@pytest.mark.parametrize("has_quorum", [False, True])
def test_score_of_a_discarded_model_is_not_listed_under_its_successors_number(
    monkeypatch, has_quorum
):
    models = [
        ModelMetrics(label, job, version, digest.hex(), {"error": 0.5})
        for label, job, version, digest in [
            ("kept", "default", 0, b"initial"),
            ("1", "default", 1, b"discarded"),
            ("other=1", "other", 1, b"other"),
            ("above-head", "default", 2, b"later"),
            ("lost=1", "lost", 1, b"lost"),
            ("file", "default", None, b"candidate"),
        ]
    ]

    async def list_records(client):
        return [None]

    async def load_evaluation(client, record):
        return Evaluation("id", "default", datetime.now(UTC), False, models, ["site-1"])

    monkeypatch.setattr(evaluations, "list_evaluation_records", list_records)
    monkeypatch.setattr(evaluations, "load_evaluation", load_evaluation)
    client = FakeClient({"default": [b"initial", b"successor"], "other": [b"initial", b"other"]})
    client.has_unconfirmed_read = not has_quorum

    [evaluation] = asyncio.run(evaluations.list_evaluations(client))

    assert [(model.label, model.version) for model in evaluation.models] == [
        ("kept", 0),
        ("1 (discarded)", None),
        ("other=1", 1),
        ("above-head (discarded)", None) if has_quorum else ("above-head", 2),
        ("lost=1 (discarded)", None) if has_quorum else ("lost=1", 1),
        ("file", None),
    ]
    assert all(model.metrics == {"error": 0.5} for model in evaluation.models)
