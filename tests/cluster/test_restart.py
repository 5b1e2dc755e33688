"""Starts and restarts with intact disks, and replacement of a machine."""

import signal

import pytest

from secagg.administration.ports import allocate_loopback_address
from secagg.cluster.guarded_disk import accept_local_state
from tests.support.replica_group import (
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
    wait_until_serving,
)


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        yield replicas


def wait_until_inactive(absent, *witnesses):
    wait_until(
        lambda: all(absent.path.name not in w.read_guard_state().active_names for w in witnesses),
        f"{absent.path.name} is recorded as inactive",
    )


def test_first_boot_needs_a_majority_and_admits_a_late_replica(replicas):
    replicas[0].start()
    replicas[0].wait_for_reason("first boot requires 2")
    start_replicas(replicas[1])
    replicas[0].write_value("key", b"1")
    start_replicas(replicas[2])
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
    start_replicas(*replicas)
    absent.send_signal(signal_number)
    wait_until_inactive(absent, *present)
    present[0].write_value("key", b"1")
    kill_replicas(*present[:restart_count])
    start_replicas(*present[:restart_count])
    assert [replica.read_value("key") for replica in present] == [b"1"] * 2


def test_returning_replica_restores_the_quorum_of_a_verified_one(replicas):
    returning, survivor, lost = replicas
    start_replicas(*replicas)
    returning.kill()
    wait_until_inactive(returning, survivor)
    survivor.write_value("key", b"1")
    child = survivor.find_process("sleep")
    lost.kill()
    start_replicas(returning)
    assert returning.read_value("key") == b"1"
    assert survivor.find_process("sleep") == child


def test_lagging_replica_does_not_vouch_for_a_peer(replicas):
    lagging, returning, lost = replicas
    start_replicas(*replicas)
    lagging.send_signal(signal.SIGSTOP)
    wait_until_inactive(lagging, returning)
    kill_replicas(returning, lost)
    lagging.send_signal(signal.SIGCONT)
    returning.start()
    returning.wait_for_reason("can vouch")
    start_replicas(lost)
    wait_until_serving(returning)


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
    accept_local_state(replicas[0].directory)
    start_replicas(*replicas)
    assert replicas[2].read_value("key") == b"1"
