"""Lost, corrupt, full and rolled-back disks, on real supervisors and etcd members."""

import asyncio
import itertools
import os
import shutil
import time

import pytest

from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.storage.etcd_store import KEY_PREFIX
from secagg.storage.ledger.chain import trace_chain
from secagg.storage.ledger.core_interface import TAIL_KEY
from secagg.storage.ledger.entry import parse_entry_id
from tests.support.corruption import flip_bit
from tests.support.replica_group import (
    OBSERVATION_SECONDS,
    assert_all_are_voters,
    assert_no_member_starts,
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
)

DISK_ERROR_PREAMBLE = """
import errno, os
from secagg.storage.ledger.directory import LedgerDirectory
def fail(*arguments):
    raise OSError(errno.{code}, os.strerror(errno.{code}))
LedgerDirectory.{method} = fail
"""


def assert_waits_for_holder(holder, others):
    for replica in others:
        if replica.process is None:
            replica.start()
    for replica in others:
        replica.wait_for_reason(f"{holder.path.name} is unreachable")
    assert_no_member_starts(*others)
    holder.start()
    wait_until_serving(holder, *others)


def write_failing_etcd(directory):
    """Return the environment that selects it."""
    path = directory / "etcd"
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {require_etcd()} "$@"\nexit 2\n')
    path.chmod(0o755)
    return {"SECAGG_ETCD": str(path)}


def find_entry_paths(replica, key):
    """Return both copies of the entry that has the record `key`."""

    def list_paths():
        headers = replica.ledger.read_headers().values()
        entry_ids = [item.id for item in headers if key in item.record_keys]
        paths = replica.ledger.list_paths(entry_ids[-1]) if entry_ids else []
        return paths if all(map(os.path.exists, paths)) else []

    return wait_until(list_paths, f"{replica.path.name} stores {key}")


def damage_ledger(replica, damage, key):
    """Damage every copy of the entry that has the record `key`, or the whole ledger."""
    if damage == "wipe":
        return replica.wipe_disk()
    if damage == "snapshot":
        return replica.restore_disk()
    headers = replica.ledger.read_headers().values()
    name = max(str(item.id) for item in headers if key in item.record_keys)
    for path in filter(os.path.isfile, list(replica.directory.data_directory.rglob("*"))):
        is_in_ledger = path.is_relative_to(replica.ledger.path)
        match damage:
            case "flipped_bit" if path.name == name:
                flip_bit(path, path.stat().st_size // 2)
            case "deleted_entry" if path.name == name:
                path.unlink()
            case "truncated_tail" if parse_entry_id(path.name) and path.name >= name:
                os.truncate(path, 0)
            case "zeroed_files" if is_in_ledger:
                path.write_bytes(bytes(path.stat().st_size))
            case "released_file" if path.name == "released":
                path.write_bytes(b"{")
            case "etcd_files" if not is_in_ledger:
                path.write_bytes(b"\xff" * 16384)


@pytest.mark.parametrize(
    "loss", ["wipe", "snapshot", "first_boot_snapshot", "early_snapshot", "truncated_tail"]
)
def test_staged_loss_keeps_the_acknowledged_write(replicas, loss):
    """Only the first replica still holds the write, and the other two start without it."""
    holder, target, lagging = replicas
    if loss == "first_boot_snapshot":
        target.copy_disk()
    start_replicas(*replicas)
    if loss == "early_snapshot":
        target.copy_disk()
    lagging.kill()
    if loss == "snapshot":
        holder.write_value("earlier", b"1")
        target.copy_disk()
    holder.write_value("key", b"acknowledged")
    kill_replicas(holder, target)
    damage_ledger(target, "snapshot" if "snapshot" in loss else loss, "key")

    assert_waits_for_holder(holder, [target, lagging])
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("evidence", ["file_copy", "recorded_acknowledgements"])
def test_two_rolled_back_disks_wait_for_the_operator(replicas, evidence):
    """Only they held the last write, so a rebuild from the third would lose it silently."""
    *restored, lagging = replicas
    start_replicas(*replicas)
    restored[0].write_value("earlier", b"1")
    find_entry_paths(lagging, "earlier")
    if evidence == "file_copy":
        lagging.kill()
    for replica in restored:
        replica.copy_disk()
    if evidence == "recorded_acknowledgements":
        restored[0].write_value("seen", b"1")
        seen_id = restored[0].read_head().id

        def has_recorded():
            entry_ids = ReplicaDisk(lagging.directory).create_summary().acknowledgements.entry_ids
            restored[0].write_values({})
            return sum(entry_id >= seen_id for _, entry_id in entry_ids) == len(replicas)

        wait_until(has_recorded, "the third replica has recorded the acknowledgements")
        lagging.kill()
    restored[0].write_value("key", b"acknowledged")
    kill_replicas(*restored)
    for replica in restored:
        replica.restore_disk(is_file_copy=evidence == "file_copy")

    for replica in replicas:
        replica.start()

    lagging.wait_for_reason("replica-0 has an older or a copied disk; replica-1 has an older")
    assert_no_member_starts(*replicas)
    lagging.kill()
    lagging.override_cluster()
    start_replicas(lagging)
    assert_all_are_voters(replicas, {"earlier": b"1"})


def test_staged_loss_loses_the_write_after_a_recovery(replicas):
    """Shows that the staging above really leaves one copy of the write."""
    holder, target, lagging = replicas
    start_replicas(*replicas)
    lagging.kill()
    holder.write_value("key", b"acknowledged")
    kill_replicas(holder, target)
    target.wipe_disk()
    target.start()
    target.wait_for_reason("unreachable")
    lagging.override_cluster(target)
    start_replicas(lagging)
    wait_until_serving(target)
    assert target.read_value("key") is None


@pytest.mark.parametrize("all_restart", [False, True], ids=["running_quorum", "cold_start"])
def test_damaged_replica_catches_up(replicas, all_restart):
    healthy, target, _ = replicas
    start_replicas(*replicas)
    expected_values = {}
    damages = ["flipped_bit", "deleted_entry", "truncated_tail", "zeroed_files", "released_file"]
    for damage in ["wipe", "snapshot", *damages, "etcd_files"]:
        member_id = target.get_member_id()
        target.copy_disk()
        expected_values[damage] = b"original value"
        healthy.write_value(damage, expected_values[damage])
        find_entry_paths(target, damage)
        stopped = replicas if all_restart else [target]
        kill_replicas(*stopped)
        damage_ledger(target, damage, damage)

        start_replicas(*stopped)

        assert not trace_chain(target.read_head(), target.ledger.read_headers()).gaps
        assert any(damage in item.record_keys for item in target.ledger.read_headers().values())
        assert target.get_member_id() != member_id
        assert_all_are_voters(replicas, expected_values)


def test_rebuild_needs_one_copy_of_each_entry_on_any_disk(replicas):
    start_replicas(*replicas)
    expected_values = {f"key{index}": b"1" for index in range(4)}
    for key, value in expected_values.items():
        replicas[0].write_value(key, value)
    for replica, key in itertools.product(replicas, expected_values):
        find_entry_paths(replica, key)
    kill_replicas(*replicas)
    for replica, index in itertools.product(replicas, range(3)):
        if replica is not replicas[index]:
            damage_ledger(replica, "flipped_bit", f"key{index}")

    start_replicas(*replicas)

    assert_all_are_voters(replicas, expected_values)


@pytest.mark.parametrize("key", ["earlier", "newest"])
def test_rebuild_waits_while_no_disk_has_a_released_entry(replicas, key):
    start_replicas(*replicas)
    for name in ("earlier", "newest"):
        replicas[0].write_value(name, b"1")
    paths = [path for replica in replicas for path in find_entry_paths(replica, key)]
    head_id = replicas[0].read_head().id
    wait_until(lambda: replicas[0].ledger.read_released() == head_id, "the release is noted")
    kill_replicas(*replicas)
    content = paths[0].read_bytes()
    for path in paths:
        flip_bit(path, 100)

    for replica in replicas:
        replica.start()

    replicas[0].wait_for_reason(paths[0].name)
    assert_no_member_starts(*replicas)
    paths[-1].write_bytes(content)
    assert_all_are_voters(replicas, {"earlier": b"1", "newest": b"1"})


def test_damaged_record_in_etcd_is_replaced_from_the_ledgers(replicas):
    request = {"key": KEY_PREFIX + TAIL_KEY.encode(), "value": b"damaged"}
    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")

    replicas[0].call_gateway(lambda gateway: gateway.call_method("kv/put", request))

    assert replicas[1].read_value("key") == b"1"
    assert_all_are_voters(replicas, {"key": b"1"})


def test_wiped_replica_joins_from_a_snapshot_of_etcd(replicas):
    """The leader keeps 5,000 entries, so a longer history reaches a new member as a snapshot."""

    async def write_keys(gateway):
        for _ in range(110):
            await asyncio.gather(*(gateway.call_method("kv/put", {"key": b"k"}) for _ in range(50)))

    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")
    replicas[0].call_gateway(write_keys)
    replicas[0].kill()
    replicas[0].wipe_disk()
    start_replicas(replicas[0])
    assert_all_are_voters(replicas, {"key": b"1"})
    kill_replicas(*replicas)
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {"key": b"1"})


def test_data_directory_replaced_under_a_running_supervisor_is_not_used(replicas):
    start_replicas(*replicas)
    target = replicas[1]
    member_id = target.get_member_id()
    child = target.find_process("child")
    target.write_value("key", b"1")
    target.directory.data_directory.rename(target.path / "moved")
    wait_until(lambda: target.find_process("child") not in (child, None), "the child is replaced")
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


def test_five_replicas_resume_after_a_removal_and_two_lost_disks(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        *members, removed = replicas
        start_replicas(*replicas)
        removed.kill()
        wait_until_removed(removed, *members)
        members[0].write_value("key", b"acknowledged")
        kill_replicas(*members[:2])
        for replica in members[:2]:
            replica.wipe_disk()

        start_replicas(*members[:2], removed)

        assert members[0].read_value("key") == b"acknowledged"


def test_rollback_to_before_a_removed_holder_returned_keeps_the_write(replicas):
    """The restored disk and the lagging one must not both record the holder as removed."""
    target, holder, lagging = replicas
    start_replicas(*replicas)
    holder.kill()
    wait_until_removed(holder, target, lagging)
    kill_replicas(target, lagging)
    target.copy_disk()
    for replica in (target, holder):
        replica.start()
    holder.wait_for_reason("replica-2 is unreachable")
    start_replicas(lagging)
    assert_all_are_voters(replicas, {})
    lagging.kill()
    holder.write_value("key", b"acknowledged")
    kill_replicas(holder, target)
    target.restore_disk()

    assert_waits_for_holder(holder, [target, lagging])
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_five_replicas_keep_a_write_of_which_two_holders_lost_their_disks(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        restored, wiped, holder, *lagging = replicas
        start_replicas(*replicas)
        kill_replicas(*lagging)
        time.sleep(OBSERVATION_SECONDS)  # The others' polls miss both.
        restored.copy_disk()
        holder.write_value("key", b"acknowledged")
        kill_replicas(restored, wiped, holder)
        restored.restore_disk()
        wiped.wipe_disk()

        assert_waits_for_holder(holder, [restored, wiped, *lagging])
        assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_ledger_that_is_truncated_under_a_running_supervisor_does_not_vouch(replicas):
    target, holder, lagging = replicas
    start_replicas(*replicas)
    lagging.kill()
    target.write_value("key", b"acknowledged")
    holder.kill()
    damage_ledger(target, "truncated_tail", "key")
    target.find_process("etcd").kill()

    assert_waits_for_holder(holder, [target, lagging])
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_cluster_resumes_although_etcd_cannot_run_beside_the_newest_ledger(replicas, tmp_path):
    """The other two each lack the write, so they get it from that replica's supervisor."""
    target, restored, lagging = replicas
    start_replicas(*replicas)
    lagging.kill()
    restored.copy_disk()
    target.write_value("key", b"acknowledged")
    kill_replicas(target, restored)
    restored.restore_disk()

    target.start(environment=write_failing_etcd(tmp_path))
    start_replicas(restored, lagging)

    assert lagging.read_value("key") == b"acknowledged"
    wait_until(lambda: "etcd exited with exit_code=2" in target.read_reason(), "it says why")
    target.kill()
    start_replicas(target)
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize(
    ("code", "method"), [("ENOSPC", "write_entries"), ("EIO", "write_entries"), ("EIO", "list_ids")]
)
@pytest.mark.parametrize("index", [0, 2])
def test_cluster_resumes_beside_a_member_whose_disk_is_full_or_fails(replicas, code, method, index):
    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")
    kill_replicas(*replicas)
    failing = replicas[index]
    others = [replica for replica in replicas if replica is not failing]

    failing.start(preamble=DISK_ERROR_PREAMBLE.format(code=code, method=method))
    start_replicas(*others)

    assert others[0].read_value("key") == b"1"


@pytest.mark.parametrize("fault", ["read_error", "hung_read", "killed_at_its_first_write"])
def test_removed_replica_with_a_bad_disk_blocks_no_rebuild(replicas, fault):
    removed, survivor, restarted = replicas
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    removed.kill()
    wait_until_removed(removed, survivor, restarted)
    survivor.write_value("key", b"1")
    restarted.kill()
    preamble = DISK_ERROR_PREAMBLE.format(code="ESTALE", method="list_ids")
    if fault == "hung_read":
        preamble += "LedgerDirectory.list_ids = lambda _: __import__('time').sleep(900)"
    elif fault == "killed_at_its_first_write":
        preamble = DISK_ERROR_PREAMBLE.format(code="EIO", method="write_entries")
        preamble += "LedgerDirectory.write_entries = lambda *_: os.killpg(os.getpid(), 9)"
    removed.start(preamble=preamble)
    removed.wait_for_supervisor()

    start_replicas(restarted)

    assert survivor.read_value("key") == b"1"


def test_removed_replica_helps_if_etcd_cannot_run_on_a_member(replicas, tmp_path):
    removed, survivor, broken = replicas
    start_replicas(*replicas)
    removed.kill()
    wait_until_removed(removed, survivor, broken)
    survivor.write_value("key", b"1")
    broken.kill()

    broken.start(environment=write_failing_etcd(tmp_path))
    removed.start()

    assert survivor.read_value("key") == b"1"


def test_disk_of_an_unrelated_cluster_is_outvoted(replicas):
    """Both clusters have the same configuration, and the unrelated one has the longer history."""
    mixed, *others = replicas
    for replica in others:
        replica.copy_disk()
    first_boot_path = shutil.copytree(mixed.ledger.path, mixed.path / "first-boot")
    for _ in range(2):
        start_replicas(*replicas)
        mixed.write_value("key", b"unrelated")
        kill_replicas(*replicas)
    mixed.copy_disk()
    mixed.wipe_disk()
    shutil.copytree(first_boot_path, mixed.ledger.path)
    for replica in others:
        replica.restore_disk()
    start_replicas(*replicas)
    mixed.write_value("key", b"current")
    assert_all_are_voters(replicas, {})
    kill_replicas(*replicas)
    mixed.restore_disk()

    start_replicas(*replicas)

    assert_all_are_voters(replicas, {"key": b"current"})
    wait_until(mixed.ledger.forks.list_ids, "the unrelated entries are kept aside")
