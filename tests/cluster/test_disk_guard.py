"""Lost, corrupt and rolled-back disks, on real etcd members."""

import asyncio
import time

import pytest

from secagg.cluster.guarded_disk import GuardedDisk, accept_local_state, prepare_first_boot
from secagg.errors import ConfigurationError
from tests.support.replica_group import (
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
    wait_until_serving,
)

OBSERVATION_SECONDS = 2


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        yield replicas


def assert_no_member_starts(*replicas):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert not any(replica.list_descendants() for replica in replicas)
        time.sleep(0.02)


def assert_all_are_voters(replicas, expected_values):
    members = replicas[0].list_members()
    assert sorted(m.name for m in members if not m.is_learner) == [r.path.name for r in replicas]
    for replica in replicas:
        assert {key: replica.read_value(key) for key in expected_values} == expected_values


@pytest.mark.parametrize(
    "loss", ["wipe", "file_copy", "block_snapshot", "first_boot_copy", "early_block_snapshot"]
)
def test_staged_loss_keeps_the_acknowledged_write(replicas, loss):
    """Only the first replica still holds the write, and the other two start without it."""
    holder, target, lagging = replicas
    if loss == "first_boot_copy":
        target.copy_disk()
    start_replicas(*replicas)
    if loss == "early_block_snapshot":
        target.copy_disk()
    lagging.kill()
    if loss in ("file_copy", "block_snapshot"):
        target.copy_disk()
    holder.write_value("key", b"acknowledged")
    kill_replicas(holder, target)
    if loss == "wipe":
        target.wipe_disk()
    else:
        target.restore_disk(as_block_snapshot="block" in loss)

    target.start()
    lagging.start()
    for replica in (target, lagging):
        replica.wait_for_reason("replica-0 is unreachable")
    assert_no_member_starts(target, lagging)
    holder.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_staged_loss_loses_the_write_if_the_guard_is_overridden(replicas):
    """Shows that the staging above really leaves one copy of the write."""
    holder, target, lagging = replicas
    start_replicas(*replicas)
    lagging.kill()
    holder.write_value("key", b"acknowledged")
    kill_replicas(holder, target)
    target.wipe_disk()
    accept_local_state(lagging.directory)
    start_replicas(target, lagging)
    assert target.read_value("key") is None


def overwrite_file(path, offset, data):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


@pytest.mark.parametrize(
    "loss", ["wipe", "file_copy", "block_snapshot", "log", "database", "value", "guard"]
)
def test_damaged_replica_rejoins_under_a_new_member_id(replicas, loss):
    healthy, target, _ = replicas
    start_replicas(*replicas)
    member_id = target.get_member_id()
    target.copy_disk()
    healthy.write_value("key", b"original value")
    revision = healthy.call_store(lambda store: store.get("key")).revision
    wait_until(
        lambda: healthy.read_guard_state().peer_revisions.get("replica-1", 0) >= revision,
        "a peer records the target's progress",
    )
    disk = GuardedDisk(target.directory)
    database_path = disk.etcd_directory / "member/snap/db"
    wait_until(lambda: b"original value" in database_path.read_bytes(), "the value is flushed")
    target.kill()
    match loss:
        case "wipe":
            target.wipe_disk()
        case "file_copy" | "block_snapshot":
            target.restore_disk(as_block_snapshot=loss == "block_snapshot")
        case "log":
            (log_path,) = disk.etcd_directory.glob("member/wal/*.wal")
            overwrite_file(log_path, log_path.read_bytes().index(b"original value"), b"modified")
        case "database":
            overwrite_file(database_path, 0, b"\xff" * 16384)
        case "value":
            data = database_path.read_bytes()
            database_path.write_bytes(data.replace(b"original value", b"modified value"))
        case "guard":
            (disk.path / "guard.json").write_bytes(b"{")

    start_replicas(target)
    if loss == "value":
        # Reads fail their checksum until the background scan has replaced the member.
        assert target.read_value("key") == b"original value"
    assert target.get_member_id() != member_id
    assert_all_are_voters(replicas, {"key": b"original value"})


def test_wiped_replica_rejoins_from_a_snapshot(replicas):
    """The leader keeps 5,000 entries, so a longer history reaches the learner as a snapshot."""

    async def write_keys(store):
        for _ in range(110):
            await asyncio.gather(*(store.commit({}, {f"key{i}": b"1"}) for i in range(50)))

    start_replicas(*replicas)
    replicas[0].call_store(write_keys)
    replicas[0].kill()
    replicas[0].wipe_disk()
    start_replicas(replicas[0])
    kill_replicas(*replicas)
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {"key49": b"1"})


def test_data_directory_replaced_under_a_running_supervisor_is_not_used(replicas):
    start_replicas(*replicas)
    target = replicas[1]
    member_id = target.get_member_id()
    child = target.find_process("sleep")
    target.write_value("key", b"1")
    target.directory.data_directory.rename(target.path / "moved")
    wait_until(lambda: target.find_process("sleep") not in (child, None), "the child is replaced")
    assert target.get_member_id() != member_id
    assert_all_are_voters(replicas, {"key": b"1"})


@pytest.mark.parametrize("all_restart", [False, True], ids=["running_quorum", "cold_start"])
def test_two_wiped_replicas_of_five_rejoin(tmp_path, all_restart):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        replicas[0].write_value("key", b"1")
        stopped = replicas if all_restart else replicas[:2]
        kill_replicas(*stopped)
        for replica in replicas[:2]:
            replica.wipe_disk()
        start_replicas(*stopped)
        assert_all_are_voters(replicas, {"key": b"1"})


def test_wiped_replica_of_five_rejoins_while_another_is_down(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        replicas[0].write_value("key", b"1")
        kill_replicas(*replicas[:2])
        replicas[0].wipe_disk()
        start_replicas(replicas[0])
        assert replicas[0].read_value("key") == b"1"


def test_wiped_majority_waits_for_the_override(replicas):
    survivor, *wiped = replicas
    start_replicas(*replicas)
    for index in range(5):
        survivor.write_value(f"key{index}", b"1")
    kill_replicas(*replicas)
    for replica in wiped:
        replica.wipe_disk()
    for replica in replicas:
        replica.start()
    survivor.wait_for_reason("the disk of replica-2 is empty")
    assert_no_member_starts(*replicas)
    with pytest.raises(ConfigurationError, match="already running"):
        accept_local_state(survivor.directory)

    survivor.kill()
    accept_local_state(survivor.directory)
    survivor.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {f"key{index}": b"1" for index in range(5)})
    wait_until(lambda: not survivor.read_guard_state().is_forced, "the override is complete")
    kill_replicas(*replicas)
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {"key4": b"1"})


def test_restored_backup_supersedes_running_replicas(replicas):
    restored = replicas[0]
    start_replicas(*replicas)
    restored.write_value("before", b"1")
    restored.copy_disk()
    restored.write_value("after", b"1")
    member_ids = [replica.get_member_id() for replica in replicas[1:]]
    restored.kill()
    restored.restore_disk()
    accept_local_state(restored.directory)
    start_replicas(restored)
    for replica in replicas[1:]:
        wait_until(lambda r=replica: r.get_member_id() not in member_ids, "the replica rejoins")
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {"before": b"1", "after": None})


def test_overridden_replica_does_not_serve_alone(replicas):
    start_replicas(*replicas)
    kill_replicas(*replicas)
    accept_local_state(replicas[0].directory)
    replicas[0].start()
    replicas[0].wait_for_reason("fewer than 2 replicas have rejoined")
    assert not replicas[0].is_serving()
    replicas[0].kill()
    start_replicas(*replicas)


def test_override_and_first_boot_refuse_the_wrong_directory(replicas):
    with pytest.raises(ConfigurationError, match="no readable log"):
        accept_local_state(replicas[0].directory)
    start_replicas(*replicas)
    kill_replicas(*replicas)
    with pytest.raises(ConfigurationError, match="already holds"):
        prepare_first_boot(replicas[0].directory)
