"""The report of `secagg status`, collected from a cluster in virtual time."""

import asyncio
import dataclasses

import pytest

from secagg.administration.authority.operators import create_operator
from secagg.administration.monitoring import report as reports
from secagg.administration.monitoring.report import collect_report
from secagg.coordinator.leader.leadership import Leadership
from secagg.errors import UnavailableError
from secagg.identity import renewal
from secagg.protocol.verdict import ProblemCode, Verdict
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.task_world import open_task_world
from tests.deterministic.test_base_changes import call_client
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=5, sample_size=5, min_survivors=3)


def get_report(world):
    return call_client(world, lambda client: collect_report(client, world.federation.path))


def list_expiry_warnings(world):
    problems = get_report(world).problems
    return " ".join(
        item.description for item in problems if item.code is ProblemCode.CERTIFICATE_EXPIRING
    )


def test_attempt_that_publishes_during_the_report_is_not_shown_as_open(monkeypatch):
    get_head = reports.ClusterClient.get_head

    async def get_later_head(client):
        while world.checker.head_version < 2:
            await asyncio.sleep(0.1)
        return await get_head(client)

    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, 100)
        assert world.run_for(100, lambda: world.phase == "report")
        monkeypatch.setattr(reports.ClusterClient, "get_head", get_later_head)

        report = get_report(world)

        assert (report.head_version, report.attempt) == (2, None)


def test_expiring_certificate_of_another_operator_is_a_warning(monkeypatch, tmp_path):
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, 100)
        create_operator(world.federation, "second-operator", tmp_path / "operator")
        assert not list_expiry_warnings(world)
        monkeypatch.setattr(renewal, "is_expiring", lambda expiry: True)

        assert "second-operator" in list_expiry_warnings(world)


def test_expiring_certificate_of_an_offline_site_is_a_warning(monkeypatch):
    monkeypatch.setattr(renewal, "EXPIRY_WARNING_PERIOD", 100 * renewal.EXPIRY_WARNING_PERIOD)
    with open_world(0, dataclasses.replace(LAYOUT, back_to_back=False)) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        assert world.sites[0].name in list_expiry_warnings(world)
        faults.crash(world, world.sites[0], FOREVER_SECONDS)
        faults.crash(world, world.leader, 5)
        world.run_for(60)

        assert world.sites[0].name in list_expiry_warnings(world)
        assert [item.site_count for item in get_report(world).problems if item.site_ids] == [5]


def test_site_without_a_trainer_is_not_listed_as_closed():
    with open_task_world(0, Layout(site_count=5, sample_size=4, min_survivors=3)) as world:
        world.sites_without_trainer = {0}
        world.checker.is_exclusion_allowed = True
        world.wait_for_version(1, 100)
        report = get_report(world)

    assert (report.closed_site_ids, report.verdict) == ((), Verdict.HEALTHY)


def test_too_few_trainers_are_a_stall():
    with open_task_world(0, LAYOUT) as world:
        world.sites_without_trainer = {0, 1, 2}
        # An attempt can open before the first reports.
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.run_for(60)
        problem = get_report(world).problems[0]

        assert (problem.code, problem.severity) == (ProblemCode.TOO_FEW_SITES, Verdict.STALLED)
        assert problem.site_ids == tuple(site.name for site in world.sites[:3])
        assert "`--trainer MODULE:FUNCTION`" in problem.remedy


@pytest.mark.parametrize("timeout_seconds", [2, 5])
def test_leader_that_no_majority_confirms_is_a_warning(monkeypatch, timeout_seconds):
    async def wait_without_answer(*arguments):
        await asyncio.sleep(10)
        raise UnavailableError("the store does not answer")

    async def collect_reports(client):
        client.timeout_seconds = timeout_seconds
        with monkeypatch.context() as patch:
            patch.setattr(Leadership, "_confirm_term", wait_without_answer)
            unconfirmed = await collect_report(client, world.federation.path)
        return unconfirmed, await collect_report(client, world.federation.path)

    with open_world(0, dataclasses.replace(LAYOUT, back_to_back=False)) as world:
        world.wait_for_version(1, 100)
        unconfirmed, confirmed = call_client(world, collect_reports)

    assert [problem.code for problem in unconfirmed.problems] == [ProblemCode.NO_QUORUM]
    assert unconfirmed.head_digest is not None
    assert confirmed.verdict is Verdict.HEALTHY
