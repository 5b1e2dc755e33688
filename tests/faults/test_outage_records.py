"""The history lacks a majority exactly while `disable_replicas` keeps the majority down."""

import asyncio

import pytest

from benchmarks.cluster_control import run_script
from secagg.simulation.records import history as events
from tests.support.fault_scripts import check_script, format_scenario


async def publish_and_read(control, version):
    """Sites read a version when they train on it, so the next one is published too."""
    await control.publish_until(version + 1)
    await control.wait_until(
        f"a site's read of version {version}",
        lambda: version in control.history.get_first_read_times(),
    )


@pytest.mark.parametrize("action", ["pause", "partition", "kill"])
def test_publications_between_the_steps_of_an_outage_are_allowed(tmp_path, monkeypatch, action):
    """Version 2 precedes the second fault. Version 4 follows the first step of the recovery."""

    async def script(control):
        cluster, (_, first, second) = control.cluster, control.names
        loop = asyncio.get_running_loop()
        partition_nodes, heal_nodes = cluster.partition_nodes, cluster.heal_nodes

        def wait_for_publication(version):
            asyncio.run_coroutine_threadsafe(publish_and_read(control, version), loop).result()

        def partition_after_publication(name):
            if name == second:
                wait_for_publication(2)
            partition_nodes(name)

        def heal_before_publication(*names):
            heal_nodes(*names)
            wait_for_publication(4)

        await control.publish_until(1)
        await control.wait_for_recovery()
        monkeypatch.setattr(cluster, "partition_nodes", partition_after_publication)
        monkeypatch.setattr(cluster, "heal_nodes", heal_before_publication)
        async with control.disable_replicas({first: action, second: "partition"}):
            assert len(control.history.list_events(events.FaultInjected)) == 2
            assert not control.history.list_events(events.FaultEnded)

    check_script(tmp_path, script, 5)


@pytest.mark.parametrize("target_count", [2, 3])
def test_publication_during_an_outage_is_a_violation(tmp_path, monkeypatch, target_count):
    """The partition has no effect, so the replicas act like ones that need no majority."""

    async def script(control):
        await control.publish_until(1)
        monkeypatch.setattr(control.cluster, "partition_nodes", lambda name: None)
        actions = dict.fromkeys(control.names[:target_count], "partition")
        async with control.disable_replicas(actions):
            await publish_and_read(control, 2)

    report = run_script(format_scenario(3), script, tmp_path)

    assert "P4: version 2 was published without a majority of replicas" in report["violations"]


def test_publication_before_a_further_fault_of_an_outage_is_a_violation(tmp_path, monkeypatch):
    """Version 2 is published after the second ineffective partition, and read after the third."""

    async def script(control):
        loop = asyncio.get_running_loop()

        def publish_before_last_partition(name):
            if name == control.names[-1]:
                asyncio.run_coroutine_threadsafe(control.publish_until(2), loop).result()

        await control.publish_until(1)
        monkeypatch.setattr(control.cluster, "partition_nodes", publish_before_last_partition)
        async with control.disable_replicas(dict.fromkeys(control.names, "partition")):
            await publish_and_read(control, 2)

    report = run_script(format_scenario(3), script, tmp_path)

    assert "P4: version 2 was published without a majority of replicas" in report["violations"]
