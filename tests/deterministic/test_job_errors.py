"""An error in one job's loop ends no process, delays no other job and shows in the status."""

import pytest

from secagg.coordinator.archive.archiver import Archiver
from secagg.coordinator.core.metrics import CoreMetrics
from secagg.coordinator.core.pruning import BlobPruner
from secagg.coordinator.core.repair import BlobRepairer
from secagg.coordinator.follower import Follower
from secagg.coordinator.ingest.owner import IngestOwner
from secagg.coordinator.leader.driver import Driver
from secagg.coordinator.leader.standby import select_latest_events
from secagg.coordinator.link_messages import SiteEvent
from secagg.coordinator.worker.sessions import SessionHub
from secagg.logs import _logged_job
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.messages import Report
from secagg.protocol.operations import AbortReason, ChangeSettings
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.settings import Settings
from secagg.protocol.verdict import ProblemCode
from secagg.site.rounds.runs import RunHandler
from tests.deterministic.job_world import SECOND_JOB
from tests.deterministic.test_jobs import allow_aborts, open_job_world


class InjectedError(Exception):
    pass


def inject_error(monkeypatch, owner, method_name, is_failing):
    original = getattr(owner, method_name)

    async def run_or_raise(*arguments):
        if _logged_job.get() == SECOND_JOB and is_failing(*arguments):
            raise InjectedError("a secret value")
        return await original(*arguments)

    monkeypatch.setattr(owner, method_name, run_or_raise)


def list_job_errors(world, job):
    problems = world.call_client(lambda client: client.get_status(), job).problems
    return [problem for problem in problems if problem.code is ProblemCode.JOB_ERROR]


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [
        (Follower, "run"),
        (BlobPruner, "run"),
        (BlobRepairer, "run"),
        (Archiver, "run"),
        (CoreMetrics, "_count_attempts"),
        (IngestOwner, "_follow_runs"),
        (SessionHub, "run"),
        (Driver, "_plan_step"),
        (RunHandler, "run"),
    ],
)
def test_error_restarts_only_that_loop(monkeypatch, owner, method_name):
    is_failing = True
    inject_error(monkeypatch, owner, method_name, lambda *_: is_failing)
    with open_job_world() as world:
        world.tolerated_errors = (InjectedError,)
        allow_aborts(world.checkers[SECOND_JOB])
        world.run_for(5)
        epoch = world.checker.state.epoch

        world.wait_for_more_versions(3, 30, [DEFAULT_JOB])
        problems = list_job_errors(world, SECOND_JOB)
        is_failing = False
        world.wait_for_more_versions(1, 60)
        world.call_client(lambda client: client.send_command(ChangeSettings(Settings(paused=True))))
        world.call_client(
            lambda client: client.send_command(ChangeSettings(Settings(paused=True))), SECOND_JOB
        )
        world.run_for(60)

        assert problems
        assert all(item.nodes or item.site_ids for item in problems)
        assert not any("secret" in item.description for item in problems)
        assert list_job_errors(world, SECOND_JOB) == []
        assert world.checker.state.epoch == epoch


def test_failing_driver_serves_commands_and_keeps_the_deadline(monkeypatch):
    inject_error(monkeypatch, Driver, "_plan_step", lambda driver: driver.leader.view.run)
    with open_job_world() as world:
        world.tolerated_errors = (InjectedError,)
        allow_aborts(checker := world.checkers[SECOND_JOB])
        assert world.run_for(30, lambda: checker.state.attempt)
        command = ChangeSettings(Settings(paused=True), ("paused",))

        world.call_client(lambda client: client.send_command(command), SECOND_JOB)
        assert checker.state.attempt
        assert world.run_for(21, lambda: checker.state.last_attempt)

        record = checker.state.last_attempt
        assert record.abort_reason is AbortReason.DEADLINE_PASSED
        assert "InjectedError" in record.abort_message
        assert "the job demand has an error" in list_job_errors(world, DEFAULT_JOB)[0].cause


def test_standby_driver_keeps_the_latest_event_of_each_kind():
    arrival, departure = SiteEvent(1), SiteEvent(1, departure=Departure.CLOSED)
    reports = [SiteEvent(1, Report(download_rate=rate)) for rate in range(100)]

    events = select_latest_events([arrival, *reports, departure, SiteEvent(2), arrival])

    assert events == [reports[-1], departure, SiteEvent(2), arrival]
