"""Starts and restarts with intact disks, and replacement of a machine."""

import asyncio
import contextlib
import itertools
import signal
import time

import psutil
import pytest

from secagg.administration.ports import allocate_loopback_address
from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.local_store import open_local_store
from secagg.errors import UnavailableError
from tests.support.replica_group import (
    OBSERVATION_SECONDS,
    SHORT_ABSENCE_PREAMBLE,
    assert_all_are_voters,
    close_on_exit,
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
)


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        yield replicas


def test_first_boot_needs_all_replicas_and_admits_a_replaced_one(replicas):
    replicas[2].wipe_disk()
    for replica in replicas[:2]:
        replica.start()
    replicas[0].wait_for_reason("first boot requires all 3 replicas; reachable: ['replica-0', 're")
    start_replicas(replicas[2])
    replicas[0].write_value("key", b"1")
    replicas[0].kill()
    assert replicas[2].read_value("key") == b"1"


@pytest.mark.parametrize(
    "targets", [slice(1), slice(1, 2), slice(2), slice(1, 3), slice(3)], ids=str
)
def test_killed_replicas_resume_with_their_member_ids(replicas, targets):
    start_replicas(*replicas)
    member_ids = [replica.get_member_id() for replica in replicas]
    for index in range(3):
        ordered = sort_leader_first(replicas)
        ordered[0].write_value(f"key{index}", b"1")
        kill_replicas(*ordered[targets])
        start_replicas(*ordered[targets])
        assert [replica.read_value(f"key{index}") for replica in replicas] == [b"1"] * 3
    assert [replica.get_member_id() for replica in replicas] == member_ids


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "silent"])
@pytest.mark.parametrize("restart_count", [1, 2])
def test_two_replicas_resume_while_the_third_is_down(replicas, restart_count, signal_number):
    absent, *present = replicas
    start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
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
    wait_until(
        lambda: absent.read_guard_state().voter_count == 3 and absent.read_value("key"),
        "it rejoins",
    )
    assert sum(not member.is_learner for member in absent.list_members()) == 3


@pytest.mark.parametrize("is_restarted", [False, True])
def test_last_voter_forms_a_new_cluster_after_a_removal_and_a_lost_disk(replicas, is_restarted):
    removed, survivor, wiped = replicas
    start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
    removed.kill()
    wait_until_removed(removed, survivor, wiped)
    wiped.write_value("key", b"acknowledged")
    wiped.kill()
    wiped.wipe_disk()
    if is_restarted:
        survivor.kill()
        survivor.start()

    start_replicas(removed, wiped)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})
    assert survivor.log_path.read_text().count("forming a new cluster") == 1


def test_running_last_voter_that_an_override_chose_forms_a_new_cluster(replicas):
    survivor, wiped, removed = replicas
    start_replicas(*replicas)
    kill_replicas(*replicas)
    survivor.override_cluster()
    start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
    removed.kill()
    wait_until_removed(removed, survivor, wiped)
    wiped.write_value("key", b"acknowledged")
    wiped.kill()
    wiped.wipe_disk()

    start_replicas(removed, wiped)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("as_block_snapshot", [False, True])
def test_last_voter_forms_a_new_cluster_beside_an_earlier_member(replicas, as_block_snapshot):
    survivor, restored, removed = replicas
    start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
    restored.kill()
    restored.copy_disk()
    restored.wipe_disk()
    start_replicas(restored, preamble=SHORT_ABSENCE_PREAMBLE)
    removed.kill()
    wait_until_removed(removed, survivor, restored)
    restored.write_value("key", b"acknowledged")
    restored.kill()
    restored.restore_disk(as_block_snapshot=as_block_snapshot)

    start_replicas(removed, restored)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_one_of_five_restarts_while_two_are_down(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
        replicas[4].kill()
        wait_until_removed(replicas[4], *replicas[:4])
        replicas[3].kill()
        for replica in replicas[:3]:
            replica.write_value(replica.path.name, b"1")
            replica.kill()
            start_replicas(replica)
        assert len(replicas[0].list_members()) == 4


@pytest.mark.parametrize("is_replaced", [False, True])
def test_returning_replica_waits_for_the_peer_that_failed_meanwhile(replicas, is_replaced):
    """The survivor cannot know that the other two committed nothing while it was cut off."""
    returning, survivor, lost = replicas
    start_replicas(*replicas)
    returning.kill()
    survivor.write_value("key", b"1")
    child = survivor.find_process("sleep")
    lost.kill()
    returning.start()
    returning.wait_for_reason("start its successor from `secagg coordinator replace`")
    assert not returning.list_descendants()
    if is_replaced:
        lost.wipe_disk()
    start_replicas(lost)
    assert returning.read_value("key") == b"1"
    assert survivor.find_process("sleep") == child


def test_member_that_reaches_no_peer_yields_to_a_restarted_one(tmp_path):
    """Only one lagging member may run before a leader is elected."""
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
        wait_until(lambda: "catching up" in isolated.read_reason(), "the member starts")
        leader.write_value("key", b"1")
        # The supervisor stays paused, because a later checkpoint is evidence of the rollback.
        restarted.copy_disk(should_resume=False)
        restarted.find_process("etcd").resume()
        leader.write_value("later", b"1")
        restarted.kill()
        restarted.restore_disk(as_block_snapshot=True)

        start_replicas(restarted)

        assert restarted.read_value("later") == b"1"
        assert "keeps a peer from starting" in isolated.log_path.read_text()


def test_lagging_replica_does_not_vouch_for_a_peer(replicas):
    lagging, returning, lost = replicas
    start_replicas(*replicas)
    lagging.send_signal(signal.SIGSTOP)
    returning.write_value("key", b"1")
    kill_replicas(returning, lost)
    lagging.send_signal(signal.SIGCONT)
    returning.start()
    returning.wait_for_reason("can vouch")
    start_replicas(lost)
    wait_until_serving(returning)


@pytest.mark.xfail(
    strict=True,
    raises=UnavailableError,
    reason="PROM-30: a member that restarts without a quorum answers no read",
)
def test_survivor_answers_local_reads_after_a_restart_without_a_quorum(replicas):
    async def read_local_record():
        async with close_on_exit(open_local_store(survivor.directory)) as store:
            return await store.get("key", linearizable=False)

    survivor, *lost = replicas
    start_replicas(*replicas)
    survivor.write_value("key", b"1")
    kill_replicas(*lost)
    survivor.find_process("etcd").kill()
    survivor.wait_for_reason("is unreachable")

    assert asyncio.run(read_local_record()).value == b"1"


def test_pause_at_the_first_snapshot_does_not_restart_a_rejoined_voter(replicas):
    rejoined, *others = replicas
    start_replicas(*replicas)
    rejoined.kill()
    rejoined.wipe_disk()
    start_replicas(rejoined)
    process = rejoined.find_process("etcd")
    snapshot_directory = GuardedDisk(rejoined.directory).etcd_directory / "member" / "snap"
    rejoined.process.send_signal(signal.SIGSTOP)  # It then sees the snapshot only during the pause.
    for index in itertools.count():
        if any(snapshot_directory.glob("*.snap")):
            break
        others[0].write_value(f"key{index}", b"1")
    process.suspend()
    rejoined.process.send_signal(signal.SIGCONT)
    time.sleep(0.8)
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()
    time.sleep(OBSERVATION_SECONDS)

    others[0].kill()
    others[0].wipe_disk()
    start_replicas(others[0])  # Its barrier needs both peers to be verified.
    assert others[0].read_value("key0") == b"1"


def move_replica(moved, replicas):
    address = allocate_loopback_address(moved.path.name)
    moved.update_config(address=address, listen_ports=address.ports)
    for replica in replicas:
        addresses = replica.directory.config.replicas
        replica.update_config(
            replicas=tuple(address if old.name == address.name else old for old in addresses)
        )


@pytest.mark.parametrize("keeps_disk", [False, True])
def test_replica_moves_to_another_address(replicas, keeps_disk):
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
    others[0].kill()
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
