"""An organization that every version leaves out changes the verdict."""

import asyncio

import pytest

from secagg.administration.queries.client import ClusterClient
from secagg.coordinator.leader.diagnosis import list_organization_problems
from secagg.coordinator.leader.failing_organizations import FailingOrganizations
from secagg.protocol.operations import Exclusion
from tests.deterministic.federation import Layout
from tests.deterministic.workload import Workload
from tests.deterministic.world import open_world
from tests.protocol.membership_fixtures import get_membership
from tests.support.attempt_records import create_record


def test_third_missed_version_is_a_warning_until_the_organization_is_counted(monkeypatch):
    produce_update, failing_indexes, statuses = Workload.produce_update, {0}, {}

    async def fail_or_produce(workload, index, *arguments):
        if index in failing_indexes:
            raise RuntimeError("the trainer failed")
        return await produce_update(workload, index, *arguments)

    async def read_statuses():
        await asyncio.sleep(10)
        async with ClusterClient(world.reader.directory.path) as client:
            while True:
                status = await client.get_status()
                statuses[status.head_version] = status
                await asyncio.sleep(1)

    monkeypatch.setattr(Workload, "produce_update", fail_or_produce)
    with open_world(0, Layout(replica_count=1, round_seconds=30, back_to_back=False)) as world:
        world.checker.is_exclusion_allowed = True
        world.reader.programs["main"] = read_statuses
        assert world.run_for(200, lambda: 3 in statuses)
        failing_indexes.clear()
        assert world.run_for(100, lambda: 4 in statuses)

    [problem] = statuses[3].problems
    assert (problem.code, problem.site_ids) == ("organization_left_out", ("site-1",))
    assert "fix the trainer" in problem.remedy
    assert statuses[2].problems == statuses[4].problems == ()


@pytest.mark.parametrize(
    ("reason", "version", "is_failing"),
    [
        (Exclusion.OUTLIER, 1, True),
        (Exclusion.DISCONNECTED, 1, False),
        (Exclusion.OUTLIER, None, False),
    ],
)
def test_dropouts_and_aborts_do_not_count(reason, version, is_failing):
    organizations, roster = FailingOrganizations(), get_membership(5, 3).roster
    for attempt in range(3):
        record = create_record(attempt, {reason: [0]}, version=version)
        organizations.record_attempt(record, range(5), roster)

    assert bool(organizations.list_exclusions(roster)) is is_failing


def test_each_reason_has_its_own_sites_and_remedy():
    organizations, roster = FailingOrganizations(), get_membership(5, 3).roster
    exclusions = {Exclusion.TRAINING_FAILED: [0], Exclusion.TRAINING_TIMED_OUT: [1]}
    for attempt in range(3):
        organizations.record_attempt(
            create_record(attempt, exclusions, version=1), range(5), roster
        )

    failed, timed_out = list_organization_problems(roster, organizations)

    assert (failed.site_ids, timed_out.site_ids) == tuple((s.site_id,) for s in roster.sites[:2])
    assert "fix the trainer" in failed.remedy
    assert "raise round_seconds" in timed_out.remedy
