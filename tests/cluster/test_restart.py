"""Starts and restarts with intact disks, and replacement of a machine."""

import signal

import pytest

from secagg.administration.authority.ports import allocate_loopback_address
from secagg.cluster.etcd_binary import require_etcd
from tests.support.replica_group import (
    assert_all_are_voters,
    assert_no_member_starts,
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
    xfail_unless_voters,
)

KILL_PREAMBLE = """
import os
from secagg.cluster import participant
original = participant.Participant.{step}
async def call_and_kill(*arguments):
    await original(*arguments)
    os.killpg(os.getpid(), 9)
participant.Participant.{step} = call_and_kill
"""
REBUILD_STEPS = ["create_offer", "_store_start", "launch_generation"]


def kill_after_join(target, replicas, awaits_votes):
    if awaits_votes:
        assert_all_are_voters(replicas, {})
    target.kill()
    if not awaits_votes:
        xfail_unless_voters(*(item for item in replicas if item is not target))


@pytest.mark.parametrize("awaits_votes", [False, True])
def test_first_boot_needs_all_replicas_and_admits_a_replaced_one(replicas, awaits_votes):
    replicas[2].wipe_disk()
    for replica in replicas[:2]:
        replica.start()
    replicas[0].wait_for_reason("later entries: replica-2 is unreachable")
    start_replicas(replicas[2])
    replicas[0].write_value("key", b"1")
    kill_after_join(replicas[0], replicas, awaits_votes)
    assert replicas[2].read_value("key") == b"1"


@pytest.mark.parametrize(
    "targets", [slice(1), slice(1, 2), slice(2), slice(1, 3), slice(3)], ids=str
)
def test_killed_replicas_resume(replicas, targets):
    start_replicas(*replicas)
    for index in range(3):
        ordered = sort_leader_first(replicas)
        ordered[0].write_value(f"key{index}", b"1")
        kill_replicas(*ordered[targets])
        start_replicas(*ordered[targets])
        assert [replica.read_value(f"key{index}") for replica in replicas] == [b"1"] * 3


@pytest.mark.parametrize("step", REBUILD_STEPS)
def test_rebuild_completes_after_a_crash_at_each_step(replicas, step):
    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")
    kill_replicas(*replicas)
    for replica in replicas:
        replica.start(preamble=KILL_PREAMBLE.format(step=step))
    wait_until(lambda: any(item.process.poll() == -9 for item in replicas), "one is killed")
    kill_replicas(*replicas)

    start_replicas(*replicas)

    assert_all_are_voters(replicas, {"key": b"1"})


def test_replica_that_joins_restarts_no_process_of_the_others(replicas):
    restarted, *others = replicas
    start_replicas(*replicas)
    processes = [replica.list_descendants() for replica in others]

    restarted.kill()
    start_replicas(restarted)

    assert [replica.list_descendants() for replica in others] == processes


def test_intact_replica_restarts_unaided_after_another_was_lost_in_an_idle_cluster(replicas):
    """No version is published, so only the timeout removes the lost replica."""
    lost, leader, restarted = replicas
    start_replicas(*replicas)
    leader.write_value("key", b"1")
    lost.kill()
    wait_until(lambda: "replica-0" not in restarted.read_head().members, "it is removed")

    restarted.kill()
    start_replicas(restarted)

    assert restarted.read_value("key") == b"1"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "silent"])
@pytest.mark.parametrize("restart_count", [1, 2])
def test_two_replicas_resume_while_the_third_is_down(replicas, restart_count, signal_number):
    absent, *present = replicas
    start_replicas(*replicas)
    absent.send_signal(signal_number)
    wait_until_removed(absent, *present)
    present[0].write_value("key", b"1")
    kill_replicas(*present[:restart_count])
    start_replicas(*present[:restart_count])
    assert [replica.read_value("key") for replica in present] == [b"1"] * 2
    if signal_number == signal.SIGSTOP:
        absent.send_signal(signal.SIGCONT)
    else:
        absent.kill()
        absent.start()
    assert_all_are_voters(replicas, {"key": b"1"})


@pytest.mark.parametrize("awaits_votes", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_cluster_resumes_after_a_removal_and_a_lost_disk(replicas, is_restarted, awaits_votes):
    removed, survivor, wiped = replicas
    start_replicas(*replicas)
    kill_after_join(removed, replicas, awaits_votes)
    wait_until_removed(removed, survivor, wiped)
    wiped.write_value("key", b"acknowledged")
    wiped.kill()
    wiped.wipe_disk()
    if is_restarted:
        survivor.kill()
        survivor.start()

    start_replicas(removed, wiped)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("awaits_votes", [False, True])
def test_recovered_cluster_resumes_after_a_removal_and_a_lost_disk(replicas, awaits_votes):
    survivor, wiped, removed = replicas
    start_replicas(*replicas)
    kill_replicas(*replicas)
    survivor.override_cluster()
    start_replicas(*replicas)
    kill_after_join(removed, replicas, awaits_votes)
    wait_until_removed(removed, survivor, wiped)
    wiped.write_value("key", b"acknowledged")
    wiped.kill()
    wiped.wipe_disk()

    start_replicas(removed, wiped)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("awaits_votes", [False, True])
def test_cluster_resumes_after_a_removal_and_a_rollback_to_before_a_join(replicas, awaits_votes):
    survivor, restored, removed = replicas
    start_replicas(*replicas)
    restored.kill()
    restored.copy_disk()
    restored.wipe_disk()
    start_replicas(restored)
    kill_after_join(removed, replicas, awaits_votes)
    wait_until_removed(removed, survivor, restored)
    restored.write_value("key", b"acknowledged")
    restored.kill()
    restored.restore_disk()

    start_replicas(removed, restored)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_one_of_five_restarts_while_two_are_down(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        replicas[4].kill()
        wait_until_removed(replicas[4], *replicas[:4])
        replicas[3].kill()
        for replica in replicas[:3]:
            replica.write_value(replica.path.name, b"1")
            replica.kill()
            start_replicas(replica)
        assert replicas[0].read_value("replica-2") == b"1"


@pytest.mark.parametrize("is_replaced", [False, True])
def test_returning_replica_waits_for_the_peer_that_failed_meanwhile(replicas, is_replaced):
    """The survivor cannot know that the other two committed nothing while it was cut off."""
    returning, survivor, lost = replicas
    start_replicas(*replicas)
    returning.kill()
    survivor.write_value("key", b"1")
    lost.kill()
    returning.start()
    returning.wait_for_reason("start its successor from `secagg coordinator replace`")
    assert_no_member_starts(returning)
    if is_replaced:
        lost.wipe_disk()
    start_replicas(lost)
    assert returning.read_value("key") == b"1"


def test_member_that_reaches_no_peer_does_not_block_a_restarted_one(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        leader, restarted, isolated = sort_leader_first(replicas)
        isolated.kill()
        mock_path = tmp_path / "etcd"
        mock_path.write_text(
            f'#!/bin/sh\nexec {require_etcd()} "$@" '
            f"--peer-trusted-ca-file={isolated.directory.client_ca_path}\n"
        )
        mock_path.chmod(0o755)
        isolated.start(environment={"SECAGG_ETCD": str(mock_path)})
        wait_until(lambda: "joining" in isolated.log_path.read_text(), "the member starts")
        leader.write_value("key", b"1")
        restarted.copy_disk()
        leader.write_value("later", b"1")
        restarted.kill()
        restarted.restore_disk()

        start_replicas(restarted)

        assert restarted.read_value("later") == b"1"


def test_lagging_replica_does_not_vouch_for_a_peer(replicas):
    lagging, returning, lost = replicas
    start_replicas(*replicas)
    lagging.send_signal(signal.SIGSTOP)
    returning.write_value("key", b"1")
    kill_replicas(returning, lost)
    lagging.send_signal(signal.SIGCONT)
    returning.start()
    returning.wait_for_reason("later entries: replica-2 is unreachable")
    start_replicas(lost)
    wait_until_serving(returning)


@pytest.mark.parametrize("restarted_process", ["etcd", "supervisor"])
def test_survivor_answers_local_reads_after_a_restart_without_a_quorum(replicas, restarted_process):
    survivor, *lost = replicas
    start_replicas(*replicas)
    survivor.write_value("key", b"1")
    wait_until(lambda: survivor.ledger.read_released() == survivor.read_head().id, "it is noted")
    kill_replicas(*lost)
    if restarted_process == "etcd":
        survivor.find_process("etcd").kill()
    else:
        survivor.kill()
        survivor.start()
    survivor.wait_for_reason("is unreachable")

    assert survivor.read_local_values()["key"] == b"1"


def move_replica(moved, replicas):
    address = allocate_loopback_address(moved.path.name)
    moved.update_config(address=address, listen_ports=address.ports)
    for replica in replicas:
        addresses = replica.directory.config.replicas
        replica.update_config(
            replicas=tuple(address if old.name == address.name else old for old in addresses)
        )


@pytest.mark.parametrize("awaits_votes", [False, True])
@pytest.mark.parametrize("keeps_disk", [False, True])
def test_replica_moves_to_another_address(replicas, keeps_disk, awaits_votes):
    moved, *others = replicas
    start_replicas(*replicas)
    moved.write_value("key", b"1")
    moved.kill()
    if not keeps_disk:
        moved.wipe_disk()
    move_replica(moved, replicas)
    moved.start()
    moved.wait_for_reason("another address for replica-0")
    for replica in others:
        replica.kill()
        start_replicas(replica)
    wait_until_serving(moved)
    kill_after_join(others[0], replicas, awaits_votes)
    moved.write_value("later", b"2")
    assert moved.read_value("key") == b"1"


def test_backup_is_restored_at_new_addresses(replicas):
    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")
    kill_replicas(*replicas)
    for replica in replicas:
        move_replica(replica, replicas)
    for replica in replicas[1:]:
        replica.wipe_disk()
    replicas[0].override_cluster()
    start_replicas(*replicas)
    assert replicas[2].read_value("key") == b"1"
