"""Tasks across stalls and restarts of the cluster, and what a failed task tells its sites."""

import asyncio
import errno
import math
import time
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from secagg.administration.authority.groups import form_groups
from secagg.administration.queries.tasks import list_task_records
from secagg.concurrency import Notifier
from secagg.coordinator.tasks.service import TaskService
from secagg.protocol.messages import Confirmation, SharesAnswer
from secagg.protocol.tasks import transitions
from secagg.protocol.tasks.messages import LayoutAnswer
from secagg.protocol.tasks.records import TaskExclusion
from secagg.site.rounds.guard import Guard
from secagg.site.tasks.duty import TaskDuty
from secagg.site.window_clock import WindowClock
from tests.deterministic import faults
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.test_base_changes import set_policy
from tests.deterministic.test_promise_limits import mark_known_failure
from tests.deterministic.test_tasks import (
    ALL_SITES,
    allow_round_failures,
    commit,
    inject_once,
    list_excluded,
    open_running_world,
)


@pytest.mark.parametrize("answer_type", [LayoutAnswer, SharesAnswer])
def test_task_survives_a_stall_of_the_only_replica(answer_type):
    layout = Layout(replica_count=1, site_count=9, round_seconds=600, back_to_back=False)
    with open_running_world(layout=layout) as world:
        allow_round_failures(world)
        inject_once(world, answer_type, lambda: faults.pause(world, world.leader, 40))

        assert world.run_task(timeout_seconds=20) == ALL_SITES


@pytest.mark.parametrize("outage_seconds", [5, 45])
def test_task_survives_a_restart_of_all_nodes(outage_seconds):
    with open_running_world() as world:
        allow_round_failures(world)

        def crash_nodes():
            for node in world.nodes:
                faults.crash(world, node, outage_seconds)
            for site in world.sites:  # As if their backoff had just begun.
                faults.pause(world, site, outage_seconds + 20)

        inject_once(world, SharesAnswer, crash_nodes)

        assert world.run_task() == ALL_SITES


def test_upload_of_a_site_that_has_left_survives_a_failover():
    with open_running_world() as world:
        allow_round_failures(world)

        def crash_site_and_leader():
            faults.crash(world, world.sites[4], FOREVER_SECONDS)
            faults.crash(world, world.leader, FOREVER_SECONDS)

        inject_once(world, Confirmation, crash_site_and_leader)
        survivors = world.run_task()

    if 4 not in survivors:
        pytest.fail("the task omits site 4, whose upload was complete")


@mark_known_failure("PROM-106: a sum holds only whole groups")
def test_absent_site_costs_no_other_site():
    with open_running_world() as world:
        allow_round_failures(world)
        faults.crash(world, world.sites[4], FOREVER_SECONDS)
        survivors = world.run_task()

    if survivors != ALL_SITES - {4}:
        pytest.fail(f"{survivors=}, expected every running site")


def test_site_withdraws_from_a_task_when_its_window_closes(monkeypatch):
    with open_running_world() as world:
        allow_round_failures(world)
        closes_at = world.now + 10

        def get_open_seconds(clock):
            has_window = get_process_loop().machine is world.sites[4]
            return max(0.0, closes_at - world.now) if has_window else math.inf

        monkeypatch.setattr(WindowClock, "open_seconds", property(get_open_seconds))
        world.seconds_by_site[4] = 30.0

        record = world.wait_for_record(world.submit_task(accepts_disclosure=True))

        assert world.call_counts[record.request.task_id, 4] == 1
        assert world.check_result(record) == ALL_SITES - {4}
        assert list_excluded(record, TaskExclusion.UNAVAILABLE) == {4}


def test_site_learns_the_missing_name_although_the_task_fails(monkeypatch):
    dismissals = []
    monkeypatch.setattr(TaskDuty, "_log_dismissal", lambda duty, item: dismissals.append(item))
    with open_running_world(layout=Layout(site_count=4, back_to_back=False)) as world:
        world.arrays[0] = {"other": np.zeros(1)}

        record = world.wait_for_record(world.submit_task())

        assert record.failure
        assert [item.reason for item in dismissals] == [TaskExclusion.OTHER_LAYOUT]
        assert dismissals[0].encoded_layout


def schedule_evaluations(world):
    commit(world, form_groups)
    set_policy(world, evaluate_every=2)


def wait_for_evaluation(world, timeout_seconds):
    assert world.run_for(60, lambda: world.checker.state.open_tasks)
    assert world.run_for(timeout_seconds, lambda: not world.checker.state.open_tasks)
    return world.call_client(list_task_records)[0]


def test_site_with_a_full_disk_does_not_hold_an_evaluation(monkeypatch):
    write_state = Guard._write_state

    def write_or_fail(guard, state):
        if "site-1" in guard._path.parts:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_state(guard, state)

    layout = Layout(site_count=9, sample_size=9, min_survivors=6, round_seconds=20)
    with open_running_world(layout=replace(layout, back_to_back=False)) as world:
        allow_round_failures(world)
        monkeypatch.setattr(Guard, "_write_state", write_or_fail)
        schedule_evaluations(world)

        record = wait_for_evaluation(world, 15)

        assert world.check_result(record) == ALL_SITES - world.find_group(0)


@pytest.mark.parametrize("restarts_spares", [False, True])
def test_spare_group_accepts_an_evaluation_after_a_change_of_the_policy(restarts_spares):
    layout = Layout(site_count=9, sample_size=3, min_survivors=3, round_seconds=10)
    with open_running_world(layout=replace(layout, back_to_back=False)) as world:
        allow_round_failures(world)
        world.seconds_by_site = dict.fromkeys(ALL_SITES, 100)
        schedule_evaluations(world)
        assert world.run_for(60, lambda: len(world.call_counts) == 3)
        world.seconds_by_site = {}
        set_policy(world, max_sample_count=10**9)
        world.run_for(80)
        if restarts_spares:
            for index in ALL_SITES - {index for _, index in world.call_counts}:
                faults.crash(world, world.sites[index], 1.0)
            world.run_for(10)

        faults.crash(world, world.sites[next(iter(world.call_counts))[1]], FOREVER_SECONDS)

        assert len(world.check_result(wait_for_evaluation(world, 30))) == 3


def test_each_due_job_gets_an_evaluation_within_the_unreserved_slots(monkeypatch):
    jobs = [f"job-{index}" for index in range(10)]
    opened_jobs, term = [], mock.Mock(changed=Notifier())
    term.federation = SimpleNamespace(open_tasks=[])
    term.states = {
        job: mock.Mock(job=job, head_manifest=SimpleNamespace(version=1)) for job in jobs
    }
    open_tasks = term.federation.open_tasks
    monkeypatch.setattr(transitions, "can_schedule_evaluation", lambda *_: len(open_tasks) < 6)

    async def open_evaluation(task):
        open_tasks.append(task)
        opened_jobs.append(task.request.job)

    async def run_ready_tasks():
        for _ in range(100):
            await asyncio.sleep(0)

    async def run_schedule():
        service = TaskService(mock.MagicMock(), term, list)
        service._links.clock.get_time = time.monotonic
        service._create_evaluation = mock.AsyncMock(side_effect=lambda s: mock.Mock(request=s))
        service._open_evaluation, service._is_known = open_evaluation, lambda *_: True
        schedule = asyncio.create_task(service._schedule_evaluations())
        await run_ready_tasks()
        first_count = len(open_tasks)
        open_tasks.clear()
        term.changed.notify()
        await run_ready_tasks()
        schedule.cancel()
        return first_count

    assert asyncio.run(run_schedule()) == 6
    assert opened_jobs == jobs
