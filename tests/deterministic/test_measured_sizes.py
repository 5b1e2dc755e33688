"""The steps between the reports and the plan: failovers, their duration and their outcomes."""

import dataclasses

import pytest

from secagg.protocol.operations import AbortReason
from secagg.protocol.verdict import ProblemCode
from tests.deterministic import faults, schedules
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import call_client, list_abort_reasons
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=6, sample_size=6, min_survivors=4)
SMALL_SUM_PHASES = ("size_confirm", "size_reveal", "limits", "bound_confirm", "bound_reveal")


def get_problems(world):
    status = call_client(world, lambda client: client.get_status())
    return {problem.code: problem for problem in status.problems}


@pytest.mark.parametrize("phase", ["report", *SMALL_SUM_PHASES, "upload"])
@pytest.mark.parametrize("delay_seconds", [0.0, 0.02], ids=["at_the_commit", "during_answers"])
@pytest.mark.parametrize("fault", [faults.replace_disk, faults.pause])
def test_loss_of_the_leader_costs_no_attempt_and_no_healthy_site(phase, delay_seconds, fault):
    """The checker requires that no committed set or plan changes, and that no sum opens twice."""
    with open_world(f"{phase} {delay_seconds}", LAYOUT) as world:
        world.is_refusal_allowed = False
        schedules.set_diverging_third(world)
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == phase)
        world.run_for(delay_seconds, lambda: world.phase != phase)
        leader = world.leader

        fault(world, leader, 20)
        world.wait_for_version(1, LAYOUT.round_seconds)

        assert world.leader is not leader
        assert [record.survivor_count for record in world.checker.attempts] == [4]
        schedules.require_named_outliers(world)


@pytest.mark.parametrize("has_outliers", [False, True])
def test_small_sums_take_round_trips_and_wait_for_no_timer(has_outliers):
    """A heartbeat interval is 3 s, a batch of reads 0.375 s, and a round trip up to 0.04 s."""
    with open_world(0, dataclasses.replace(LAYOUT, round_seconds=600)) as world:
        world.workload.max_training_seconds = 20.0
        if has_outliers:
            schedules.set_diverging_third(world)

        world.wait_for_version(3, 600)

    for record in world.checker.attempts:
        assert ("limits" in record.phase_seconds) is has_outliers
        assert max(record.phase_seconds.get(phase, 0) for phase in SMALL_SUM_PHASES) < 0.1


@pytest.mark.parametrize("phase", ["size_confirm", "size_reveal", "bound_confirm", "bound_reveal"])
def test_member_that_vanishes_silently_delays_no_small_sum(phase):
    layout = Layout(site_count=9, sample_size=9, min_survivors=6, round_seconds=600)
    with open_world(0, layout) as world:
        world.checker.faulty_sites = {0}
        assert world.run_for(600, lambda: world.phase == phase)

        world.sites[0].lose_power()

        assert world.run_for(0.5, lambda: world.phase == "upload")
        world.wait_for_version(1, 60)


@pytest.mark.parametrize(
    ("lost_count", "expected_reasons"), [(2, []), (3, [AbortReason.TABLE_LOST])]
)
def test_report_table_is_read_from_any_intact_copy(lost_count, expected_reasons):
    def list_copies():
        name = world.checker.state.attempt.run.report_tables[0].blob.digest.hex()
        nodes = sorted(world.nodes, key=lambda node: node is not world.leader)
        return [path for node in nodes for path in node.disk.list_files() if path.name == name]

    with open_world(0, dataclasses.replace(LAYOUT, round_seconds=120)) as world:
        world.checker.is_abort_allowed = True
        assert world.run_for(120, lambda: world.phase == "size_confirm" and len(list_copies()) == 3)

        for path in list_copies()[:lost_count]:
            path.write_bytes(path.read_bytes()[::-1])
        world.wait_for_version(1, 240)

        assert list_abort_reasons(world) == expected_reasons
        assert world.checker.survivor_sets == [set(range(6))]


@pytest.mark.parametrize("loses_leader", [False, True])
def test_unchanged_model_uploads_no_vector_and_is_a_warning(loses_leader):
    layout = dataclasses.replace(LAYOUT, parameter_count=2**16, back_to_back=False)
    with open_world(0, layout) as world:
        world.workload.scales_by_version[0] = 0.0
        if loses_leader:
            assert world.run_for(60, lambda: world.phase == "publish")
            faults.crash(world, world.leader, 5)

        world.wait_for_version(1, 60)

        assert world.checker.attempts[-1].upload_bytes < layout.parameter_count / 8
        assert "none of the 6 sites" in get_problems(world)[ProblemCode.MODEL_UNCHANGED].cause
        world.wait_for_version(2, 120)
        assert ProblemCode.MODEL_UNCHANGED not in get_problems(world)


def test_small_federation_names_the_outlier_that_it_waits_for():
    with open_world(0, Layout(site_count=3, sample_size=3, back_to_back=False)) as world:
        world.checker.is_abort_allowed, world.checker.faulty_sites = True, {2}
        world.workload.sample_counts_by_site[2] = 10**8
        assert world.run_for(60, lambda: world.checker.attempts)

        problem = get_problems(world)[ProblemCode.ATTEMPTS_ABORT]

        assert list_abort_reasons(world) == [AbortReason.OUTLIERS]
        assert problem.site_ids == (world.sites[2].name,)
        assert "training waits for 1 outlier(s)" in problem.cause
        assert "admitted_sample_count" in problem.remedy
        world.workload.sample_counts_by_site.clear()
        world.wait_for_version(1, 120)
