"""The status of a leader that opens no attempt."""

import asyncio

from secagg.administration.queries.client import ClusterClient
from secagg.coordinator.leader import diagnosis
from secagg.protocol.rounds.scheduling import Scheduler
from secagg.protocol.verdict import Problem, ProblemCode
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, round_seconds=30, back_to_back=False)


def record_statuses(world):
    statuses = []

    async def read_statuses():
        await asyncio.sleep(10)
        async with ClusterClient(world.reader.directory.path) as client:
            while True:
                statuses.append(await client.get_status())
                await asyncio.sleep(1)

    world.reader.programs["main"] = read_statuses
    return statuses


def test_status_is_stalled_until_the_leader_can_commit_again():
    with open_world(0, LAYOUT) as world:
        statuses = record_statuses(world)
        world.wait_for_version(3, 200)
        world.run_for(5)
        assert not any(status.problems for status in statuses)

        faults.stall_disk(world, world.leader, 100)
        world.run_for(95)
        [problem] = statuses[-1].problems
        assert (problem.code, problem.severity) == ("attempt_overdue", "stalled")
        assert problem.nodes == ("replica-1",) and "disk" in problem.remedy

        world.checker.is_abort_allowed = True  # The delayed commit opens an expired attempt.
        world.wait_for_version(4, 200)
        world.run_for(5)
        assert statuses[-1].problems == ()


def test_warning_does_not_hide_an_overdue_opening(monkeypatch):
    warning = Problem(ProblemCode.ATTEMPTS_ABORT, "one attempt aborted", "read the log")
    monkeypatch.setattr(diagnosis, "_find_aborts", lambda *_: warning)
    monkeypatch.setattr(Scheduler, "_draw_when_ready", lambda *_: "no sample can be drawn")
    with open_world(0, LAYOUT) as world:
        statuses = record_statuses(world)
        world.run_for(100)

    assert [problem.severity for problem in statuses[-1].problems] == ["warning", "stalled"]
