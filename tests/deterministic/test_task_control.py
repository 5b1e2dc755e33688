"""Cancelled tasks, the priority of rounds over tasks, and the budget of a repeated upload."""

import asyncio
import itertools

import pytest

from secagg.administration.authority.record import lock_authority_path
from secagg.administration.control.tasks import cancel_task, submit_task
from secagg.administration.privacy.accounting import compute_epsilon
from secagg.administration.privacy.report import build_privacy_report
from secagg.errors import ConfigurationError
from secagg.protocol.messages import Confirmation
from secagg.protocol.rounds import site_heartbeats
from secagg.protocol.tasks import attempt
from secagg.protocol.tasks.messages import TaskAcceptance
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.wire import encode
from secagg.site.rounds.privacy_budget import PrivacyBudget, Spending
from secagg.storage.files import write_state_file
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.task_world import TASK, SiteFunctions
from tests.deterministic.test_tasks import ALL_SITES, inject_once, list_excluded, open_running_world


@pytest.mark.parametrize("has_failover", [False, True])
def test_cancelled_task_ends_at_once_and_the_next_one_stops_its_function(has_failover, monkeypatch):
    compute_values, running_calls = SiteFunctions.compute_values, set()

    async def track_call(functions, call):
        running_calls.add(functions)
        try:
            return await compute_values(functions, call)
        finally:
            running_calls.discard(functions)

    monkeypatch.setattr(SiteFunctions, "compute_values", track_call)
    with open_running_world() as world:
        world.seconds_by_site[2] = FOREVER_SECONDS
        request = world.submit_task()
        assert world.run_for(5, lambda: len(world.call_counts) == 9)
        if has_failover:
            faults.crash(world, world.leader, 2.0)

        record = world.call_client(lambda client: cancel_task(client, TASK))

        assert record == world.wait_for_record(request)
        assert record.failure == "the operator operator cancelled it"
        assert record.ended_at - record.opened_at < 15
        assert len(running_calls) == 1
        del world.seconds_by_site[2]
        assert world.run_task() == ALL_SITES
        assert not running_calls
        audit_log = world.call_client(lambda client: client.get_audit_log())
        commands = [item.command for item in audit_log.records if item.command.endswith("Task")]
        assert commands == ["RunTask", "CancelTask", "RunTask"]


def test_sessions_of_a_large_roster_are_spread_out_within_the_answer_timeout(monkeypatch):
    monkeypatch.setattr(site_heartbeats, "_TASK_DELAY_SECONDS_PER_SITE", 1000.0)
    layout = Layout(site_count=9, round_seconds=600, back_to_back=False)
    with open_running_world(layout=layout) as world:
        times = []
        world.on_answer = lambda index, answer: (
            isinstance(answer, TaskAcceptance) and times.append(world.scheduler.now)
        )

        assert world.run_task() == ALL_SITES

        assert 2 < max(times) - min(times) < 8


def fail_checksums(monkeypatch, count):
    unmask_sum, indexes = attempt.unmask_sum, itertools.count()
    monkeypatch.setattr(
        attempt, "unmask_sum", lambda *items: None if next(indexes) < count else unmask_sum(*items)
    )


@pytest.mark.parametrize("upload_count", [1, 2])
def test_private_task_is_charged_again_for_an_abort_but_not_for_a_failover(
    upload_count, monkeypatch
):
    fail_checksums(monkeypatch, upload_count - 1)
    with open_running_world() as world:
        inject_once(world, Confirmation, lambda: faults.crash(world, world.leader, 2.0))
        options = {"dp_noise_multiplier": 1.0, "dp_max_epsilon": 20.0}

        record = world.wait_for_record(world.submit_task(dp_clip_norms="counts[3]=1", **options))

        report = world.call_client(build_privacy_report)
        assert (record.site_count, report.attempt_count) == (9, upload_count)
        rho = upload_count / 2
        assert set(report.site_epsilons.values()) == {compute_epsilon(rho, report.delta)}
        spendings = {PrivacyBudget(site.directory.data_directory).spending for site in world.sites}
        assert spendings == {Spending(rho, upload_count)}


def test_simultaneous_submissions_wait_for_the_authority_lock():
    """The first one holds the lock while it installs the groups."""
    with open_running_world() as world:

        async def submit_tasks(client):
            return await asyncio.gather(
                *(submit_task(client, world.federation, TASK) for _ in range(2))
            )

        for request in world.call_client(submit_tasks):
            assert world.check_result(world.wait_for_record(request)) == ALL_SITES

        async def submit_until_timeout(client):
            with pytest.raises(ConfigurationError, match="another command is changing"):
                await submit_task(client, world.federation, TASK)

        with lock_authority_path(world.federation):
            world.call_client(submit_until_timeout)


def run_private_task(world):
    """The budget allows two uploads."""
    options = {"dp_noise_multiplier": 1.0, "dp_max_epsilon": 8.0}
    return world.wait_for_record(world.submit_task(dp_clip_norms="counts[3]=1", **options))


def test_private_task_fails_after_two_charged_attempts_under_different_leaders(monkeypatch):
    fail_checksums(monkeypatch, 2)
    with open_running_world() as world:
        crashed_runs = set()

        def crash_leader_once_per_run(index, answer):
            if isinstance(answer, Confirmation) and answer.run not in crashed_runs:
                crashed_runs.add(answer.run)
                world.scheduler.call_later(0.0, lambda: faults.crash(world, world.leader, 2.0))

        world.on_answer = crash_leader_once_per_run
        options = {"dp_noise_multiplier": 1.0, "dp_max_epsilon": 20.0}

        record = world.wait_for_record(world.submit_task(dp_clip_norms="counts[3]=1", **options))

        assert "2 attempts spent privacy budget without a result" in record.failure


def test_sites_without_their_own_counts_get_no_new_budget_and_no_exact_task():
    with open_running_world() as world:
        assert [run_private_task(world).site_count for _ in range(2)] == [9, 9]
        for site in world.sites:
            (site.directory.data_directory / "privacy-budget.bin").unlink()
        faults.crash(world, world.leader, 2.0)

        assert "without privacy budget" in run_private_task(world).failure
        assert "refusing an exact sum" in world.wait_for_record(world.submit_task()).failure


def test_refusal_of_an_exact_sum_does_not_advise_a_regrouping():
    with open_running_world() as world:
        run_private_task(world)
        world.declining_sites = {0}

        failure = world.wait_for_record(world.submit_task()).failure

    assert "may refuse too" in failure and "regroup" not in failure


def test_report_and_next_leader_have_an_own_count_that_the_ledger_lacked():
    with open_running_world() as world:
        path = world.sites[0].directory.data_directory / "privacy-budget.bin"
        write_state_file(path, encode(Spending(1.0, 2)))
        world.run_for(70)
        path.unlink()
        faults.crash(world, world.leader, 2.0)

        record = run_private_task(world)

        assert list_excluded(record, TaskExclusion.PRIVACY_BUDGET) == {0}
        report = world.call_client(build_privacy_report)
        assert report.attempt_count == 1
        assert report.site_epsilons[world.sites[0].name] == compute_epsilon(1.0, report.delta)
