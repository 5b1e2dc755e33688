"""The loss of one process of a replica, and a partition that a third replica bridges."""

import asyncio
import signal

import psutil
import pytest

from benchmarks.cluster_control import PROCESS_ROLES
from secagg.simulation.nodes.resource_usage import list_group_members
from tests.support.fault_scripts import check_script, wait_for_training


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize("role", PROCESS_ROLES)
def test_process_is_replaced_and_the_round_survives(tmp_path, role, signal_name):
    async def script(control):
        await control.publish_until(1)
        for version, target in enumerate(("follower", "leader"), start=2):
            name = await control.select_replica(target)
            (process,) = control.list_processes(name, role)
            await control.train_until(version)
            await wait_for_training(control)
            with control.record_fault(name):
                process.send_signal(signal.Signals[signal_name])
                await control.wait_for_version(version)
                await control.wait_until(
                    f"a new {role} process",
                    lambda name=name, process=process: (
                        not psutil.pid_exists(process.pid) and control.list_processes(name, role)
                    ),
                )
                await control.wait_for_recovery()

    check_script(tmp_path, script, 3, train_seconds=1)


def test_killed_supervisor_leaves_no_process(tmp_path):
    async def script(control):
        await control.publish_until(1)
        name = await control.get_leader_name()
        group_id = control.cluster.get_process_id(name)
        await control.train_until(2)
        await wait_for_training(control)
        control.list_processes(name, "worker")[0].suspend()
        with control.record_fault(name), control.cluster.expect_exit(name):
            psutil.Process(group_id).kill()
            await control.wait_until("no orphans", lambda: not list_group_members({group_id}))
        await control.wait_for_version(2)

    check_script(tmp_path, script, 2, train_seconds=1)


def test_one_broken_path_between_replicas_causes_no_election_loop(tmp_path):
    async def script(control):
        await control.publish_until(1)
        names = [await control.select_replica(role) for role in ("leader", "follower")]
        await control.train_until(4)
        with control.record_fault(names[1]):
            control.cluster.cut_path(*names)
            await control.wait_for_version(4)
            epoch = (await control.client.get_status()).epoch
            await asyncio.sleep(10)
            # The leader still yields once if etcd's own leader is at the other end of the path.
            assert (await control.client.get_status()).epoch <= epoch + 1

    check_script(tmp_path, script, 4, train_seconds=1)
