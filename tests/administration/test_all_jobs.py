"""A command that covers all jobs fails if one of them is missing."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from typer.testing import CliRunner

from secagg.administration.control import remaining_copies, synchronization
from secagg.administration.control.jobs import synchronize_jobs
from secagg.administration.queries.archive_reports import collect_archive_reports
from secagg.cli.main import app
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.messages import Endpoint

JOBS = ("default", "second", "third")


def create_client(failures, job="default"):
    """`failures` has an exception, or None for a request that hangs, by replica and job."""

    async def get_storage_status(endpoint):
        if (endpoint.name, job) in failures:
            raise failures[endpoint.name, job] or await asyncio.Future()
        return SimpleNamespace(job_names=JOBS, repair=SimpleNamespace(archive=None))

    config = SimpleNamespace(endpoints=[Endpoint(name, "127.0.0.1", 1) for name in "abc"])
    return SimpleNamespace(
        directory=SimpleNamespace(config=config),
        timeout_seconds=0.5 if None in failures.values() else 90,
        get_storage_status=get_storage_status,
        select_job=lambda name: create_client(failures, name),
    )


@pytest.mark.parametrize("failure", [UnavailableError("no state"), None], ids=["error", "timeout"])
@pytest.mark.parametrize("names", ["ab", "abc"])
def test_archive_status_needs_a_majority_for_every_job(failure, names):
    client = create_client({(name, "second"): failure for name in names})
    reports = asyncio.run(collect_archive_reports(client))

    with pytest.raises(UnavailableError, match=r"second.* keep every bucket"):
        reports.require_every_job()
    assert reports.failures.keys() >= set(names)


def test_archive_status_names_a_silent_minority():
    client = create_client({("c", "default"): UnavailableError("no connection")})
    reports = asyncio.run(collect_archive_reports(client))

    reports.require_every_job()
    assert reports.describe_failures() == ["c has not reported every job: no connection"]
    assert reports.statuses == {job: {"a": None, "b": None} for job in JOBS}


def test_authority_sync_tries_every_job_and_then_fails(tmp_path, monkeypatch):
    client = mock.Mock()
    client.select_job().get_status = mock.AsyncMock(side_effect=UnavailableError("no leader"))

    async def synchronize_cluster(*arguments, **options):
        state, failures = await synchronize_jobs(client, tmp_path, JOBS, mock.Mock(), None, [])
        return synchronization.Synchronization(state, [], None, [], failures)

    monkeypatch.setattr(synchronization, "synchronize_cluster", synchronize_cluster)
    result = CliRunner().invoke(app, ["authority", "sync", str(tmp_path)])

    assert isinstance(result.exception, UnavailableError)
    assert all(f"job {job} keeps its policy" in str(result.exception) for job in JOBS[1:])


def test_replace_refuses_if_no_replica_answers_for_a_further_job(monkeypatch):
    async def check_job_copies(client, name, job_names):
        job_names.update(JOBS)
        return client.job != "third"

    monkeypatch.setattr(remaining_copies, "_check_job_copies", check_job_copies)
    client = SimpleNamespace(job="default", select_job=lambda job: SimpleNamespace(job=job))

    with pytest.raises(ConfigurationError, match="job='third'"):
        asyncio.run(remaining_copies.check_remaining_copies(client, "a"))
