"""A successor resumes a task's attempt from its checkpoint."""

import asyncio

import pytest

from secagg.administration.control.tasks import cancel_task
from secagg.protocol.messages import Confirmation
from secagg.protocol.tasks.messages import PartAnswer
from secagg.protocol.tasks.request import FILE_ATTEMPT
from secagg.site.tasks.duty import TaskDuty
from tests.deterministic import faults
from tests.deterministic.environment import get_process_loop
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.task_world import TASK
from tests.deterministic.test_tasks import (
    ALL_SITES,
    allow_round_failures,
    inject_once,
    open_running_world,
)


def list_checkpoint_paths(world, nodes=None):
    return [
        path
        for node in nodes or world.nodes
        for path in (node.directory.blob_directory / str(FILE_ATTEMPT)).glob("*")
        if not path.suffix
    ]


@pytest.mark.parametrize("fault", [faults.lose_power, faults.replace_disk])
def test_site_may_leave_after_its_receipt_while_others_still_upload(fault, monkeypatch):
    receipts = {}
    monkeypatch.setattr(
        TaskDuty,
        "_log_receipt",
        lambda duty, receipt: receipts.setdefault(get_process_loop().machine, receipt),
    )
    with open_running_world() as world:
        allow_round_failures(world)
        runs = set()

        def delay_one_upload(index, answer):
            if isinstance(answer, PartAnswer):
                if not runs:
                    faults.slow_down_link(world, world.sites[index], 3.0)
                    world.sites[index].set_link_rate(300)
                runs.add(answer.run)

        world.on_answer = delay_one_upload
        request = world.submit_task()
        assert world.run_for(10, lambda: len(receipts) == 6)

        for site in list(receipts)[:3]:
            faults.crash(world, site, FOREVER_SECONDS)
        fault(world, world.leader, FOREVER_SECONDS)

        assert world.check_result(world.wait_for_record(request)) == ALL_SITES
        assert len(runs) == 1


@pytest.mark.parametrize("is_disk_replaced", [False, True])
def test_follower_fetches_the_checkpoint_that_it_has_lost(is_disk_replaced, monkeypatch):
    async def delay_one_upload(duty):
        await asyncio.sleep(60 if get_process_loop().machine is world.sites[0] else 0)

    monkeypatch.setattr(TaskDuty, "wait_for_idle_uplink", delay_one_upload)
    with open_running_world() as world:
        allow_round_failures(world)
        world.submit_task()
        world.run_for(3)
        follower = next(node for node in world.nodes if node is not world.leader)
        paths = set(list_checkpoint_paths(world, [follower]))
        assert len(paths) == 2

        if is_disk_replaced:
            faults.replace_disk(world, follower, 1.0)
        else:
            for path in paths:
                path.unlink()

        assert not list_checkpoint_paths(world, [follower])
        assert world.run_for(10, lambda: set(list_checkpoint_paths(world, [follower])) == paths)


def test_replica_that_missed_the_end_of_a_task_deletes_its_checkpoint():
    with open_running_world() as world:
        allow_round_failures(world)
        follower = next(node for node in world.nodes if node is not world.leader)
        inject_once(world, Confirmation, lambda: faults.crash(world, follower, 15))

        world.run_task()

        assert list_checkpoint_paths(world, [follower])
        assert world.run_for(50, lambda: not list_checkpoint_paths(world))


def test_frozen_attempt_survives_a_power_loss_of_all_nodes_and_leaves_no_file():
    with open_running_world() as world:
        allow_round_failures(world)

        def stop_machines():
            assert list_checkpoint_paths(world)
            faults.crash(world, world.sites[4], FOREVER_SECONDS)
            for node in world.nodes:
                faults.lose_power(world, node, 20)

        inject_once(world, Confirmation, stop_machines)

        assert world.run_task() == ALL_SITES
        world.run_for(5)
        assert not list_checkpoint_paths(world)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_loss_of_every_copy_of_the_checkpoint_does_not_hold_the_task(is_cancelled):
    with open_running_world() as world:
        allow_round_failures(world)

        def delete_copies():
            for path in list_checkpoint_paths(world):
                path.unlink()
            faults.crash(world, world.leader, 2.0)

        inject_once(world, Confirmation, delete_copies)
        request = world.submit_task(timeout_seconds=20)
        world.run_for(30)
        assert world.checker.state.open_tasks

        if is_cancelled:
            assert "cancelled" in world.call_client(lambda item: cancel_task(item, TASK)).failure
        else:
            assert world.run_for(120, lambda: not world.checker.state.open_tasks)
            assert world.check_result(world.wait_for_record(request)) == ALL_SITES
