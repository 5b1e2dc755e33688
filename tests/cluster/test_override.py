"""A recovery takes effect once, and not beside a serving majority."""

import asyncio
import signal

import msgspec
import pytest

from secagg.administration.recovery.sources import survey_replicas
from secagg.cluster.high_water_mark import get_mark_path
from secagg.cluster.rebuild_rules import Acknowledgements
from secagg.cluster.recovery_token import RecoveryToken
from secagg.errors import ConfigurationError
from secagg.storage.files import read_state_file
from tests.cluster.test_lost_disks import DISK_ERROR_PREAMBLE, assert_waits_for_holder
from tests.cluster.test_restart import KILL_PREAMBLE, REBUILD_STEPS
from tests.support.replica_group import (
    assert_all_are_voters,
    assert_no_member_starts,
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
)

PARTITION_PREAMBLE = """
import pathlib
from secagg.cluster import member, peers
def read_unreachable_names():
    return set(pathlib.Path({path!r}).read_text().split())
send_request, handle_request = peers.PeerClient.send_request, member.ReplicaMember._handle_request
async def send_if_reachable(self, name, *arguments):
    if name in read_unreachable_names():
        raise peers.UnavailableError("partitioned")
    return await send_request(self, name, *arguments)
async def handle_unless_isolated(self, request):
    if len(read_unreachable_names()) == 2:
        raise OSError("partitioned")
    return await handle_request(self, request)
peers.PeerClient.send_request = send_if_reachable
member.ReplicaMember._handle_request = handle_unless_isolated
"""


def test_wiped_majority_waits_for_the_recovery(replicas):
    survivor, *wiped = replicas
    start_replicas(*replicas)
    for index in range(5):
        survivor.write_value(f"key{index}", b"1")
    assert_all_are_voters(replicas, {})
    kill_replicas(*replicas)
    for replica in wiped:
        replica.wipe_disk()
    for replica in replicas:
        replica.start()
    survivor.wait_for_reason("replica-1 has no ledger; replica-2 has no ledger. Follow docs/")
    assert_no_member_starts(*replicas)
    with pytest.raises(ConfigurationError, match="already running"):
        survivor.override_cluster()

    survivor.kill()
    survivor.override_cluster()
    survivor.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {f"key{index}": b"1" for index in range(5)})
    kill_replicas(*replicas)
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {"key4": b"1"})


def test_recovery_supersedes_a_serving_majority_only_once_that_is_stopped(replicas):
    restored, stopped, running = replicas
    start_replicas(*replicas)
    restored.write_value("before", b"1")
    assert_all_are_voters(replicas, {})
    restored.copy_disk()
    restored.write_value("after", b"1")
    restored.kill()
    restored.restore_disk()
    for replica in (stopped, running):  # They have a leader again.
        replica.write_value("after", b"1")
    wait_until(
        lambda: is_refused(restored, "replica-1, replica-2 are a serving majority"), "refusal"
    )

    restored.override_cluster()  # As if the peers had been unreachable.
    restored.copy_disk()
    start_replicas(restored)
    assert_all_are_voters(replicas, {"after": b"1", "recovery": None})
    assert "moved 1 ledger entries" in restored.log_path.read_text()

    kill_replicas(*replicas)  # The rejection outlasts a restart and a rollback.
    restored.restore_disk()
    restored.start()
    running.start()
    running.wait_for_reason("replica-1 is unreachable")
    assert_no_member_starts(restored, running)
    start_replicas(stopped)
    assert_all_are_voters(replicas, {"after": b"1", "recovery": None})

    kill_replicas(*replicas)
    restored.restore_disk()
    running.start()
    running.wait_for_reason("unreachable")
    restored.override_cluster(running)
    start_replicas(restored)
    start_replicas(stopped)
    assert_all_are_voters(replicas, {"before": b"1", "after": None})
    wait_until(stopped.ledger.forks.list_ids, "the discarded entries are kept aside")


def is_refused(replica, text):
    try:
        asyncio.run(survey_replicas(replica.directory))
    except Exception as error:  # The states of these ledgers are not cluster states.
        return text in str(error)
    return False


def test_recovery_is_refused_beside_a_running_replica_that_cannot_read_its_ledger(replicas):
    newer, older, _ = replicas
    older.wipe_disk()
    newer.start(preamble=DISK_ERROR_PREAMBLE.format(code="EIO", method="list_ids"))
    newer.wait_for_reason("unreachable")

    with pytest.raises(ConfigurationError, match="replica-0 runs but cannot read its ledger"):
        asyncio.run(survey_replicas(older.directory))
    newer.kill()
    assert "replica-0" in asyncio.run(survey_replicas(older.directory)).unreachable_names


@pytest.mark.parametrize("unreachable_names", ["", "replica-2"])
def test_majority_keeps_its_writes_when_the_partition_of_a_recovery_ends(
    replicas, tmp_path, unreachable_names
):
    chosen, *majority = replicas
    start_replicas(*replicas)
    chosen.kill()
    chosen.override_cluster()
    partition_path = tmp_path / "unreachable-names"
    partition_path.write_text("replica-1 replica-2")
    chosen.start(preamble=PARTITION_PREAMBLE.format(path=str(partition_path)))
    chosen.wait_for_reason("replica-1 is unreachable")
    majority[0].write_value("key", b"acknowledged")

    (tmp_path / "next-names").write_text(unreachable_names)
    (tmp_path / "next-names").replace(partition_path)
    wait_until(lambda: "is rejected" in chosen.log_path.read_text(), "it decides")
    majority[0].kill()  # With one peer unreachable, this ends the only quorum that it sees.
    start_replicas(majority[0])

    assert majority[0].read_value("key") == b"acknowledged"
    chosen.kill()
    start_replicas(chosen)
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_chosen_replica_that_crashes_does_not_repeat_the_recovery(replicas):
    chosen, *others = replicas
    start_replicas(*replicas)
    kill_replicas(*replicas)
    chosen.override_cluster()
    chosen.copy_disk()
    for replica in others:
        replica.start()
    wait_until(lambda: all("unreachable" in item.read_reason() for item in others), "they wait")
    start_replicas(chosen)
    wait_until_serving(*others)
    start = max(chosen.ledger.read_headers().values(), key=lambda header: header.position)
    if len(start.members) < len(replicas):  # One has answered late, and has joined without a vote.
        assert_all_are_voters(replicas, {})
    chosen.kill()
    chosen.restore_disk()
    others[0].write_value("key", b"acknowledged")

    start_replicas(chosen)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("killed_index", [0, 1])
@pytest.mark.parametrize("step", REBUILD_STEPS)
def test_recovery_completes_after_a_power_loss_at_each_step(replicas, killed_index, step):
    chosen, wiped, absent = replicas
    start_replicas(*replicas)
    chosen.write_value("key", b"1")
    assert_all_are_voters(replicas, {"key": b"1"})
    kill_replicas(*replicas)
    wiped.wipe_disk()
    preambles = {replicas[killed_index]: {"preamble": KILL_PREAMBLE.format(step=step)}}
    wiped.start(**preambles.get(wiped, {}))
    wiped.wait_for_reason("unreachable")
    chosen.override_cluster(wiped)
    chosen.start(**preambles.get(chosen, {}))
    wait_until(lambda: replicas[killed_index].process.poll() == -9, "the replica is killed")
    kill_replicas(chosen, wiped)

    if wiped.ledger.list_ids():
        start_replicas(chosen, wiped)
        start_replicas(absent)
    else:  # Its new supervisor cannot tell whether the disk has served since the command.
        chosen.start()
        wiped.start()
        chosen.wait_for_reason("an absent replica may hold a later history")
        assert_no_member_starts(chosen, wiped)
        start_replicas(absent)

    assert_all_are_voters(replicas, {"key": b"1", "recovery": b"1"})


def write_value_without(absent, writer, other):
    """All replicas are stopped afterwards, and `absent` lacks the value."""
    start_replicas(absent, writer, other)
    assert_all_are_voters([absent, writer, other], {})
    absent.kill()
    writer.write_value("key", b"acknowledged")
    kill_replicas(writer, other)


def test_cold_start_ignores_a_recovery_that_has_not_seen_a_write(replicas):
    chosen, *holders = replicas
    write_value_without(chosen, *holders)
    chosen.override_cluster()
    chosen.start()
    holders[0].start()
    chosen.wait_for_reason("has not seen all that it would discard: replica-1 holds records")
    assert_no_member_starts(chosen, holders[0])

    start_replicas(holders[1])

    assert_all_are_voters(replicas, {"key": b"acknowledged", "recovery": None})


def test_last_holder_of_a_write_waits_until_a_recovery_has_seen_it(replicas):
    chosen, holder, wiped = replicas
    write_value_without(chosen, holder, wiped)
    wiped.wipe_disk()
    chosen.override_cluster()
    chosen.start()
    wiped.start()
    chosen.wait_for_reason("an absent replica may hold a later history")
    holder.start()
    holder.wait_for_reason("replica-1 holds records")
    assert_no_member_starts(*replicas)

    chosen.kill()
    chosen.override_cluster(holder, wiped)
    start_replicas(chosen)

    assert_all_are_voters(replicas, {"key": None, "recovery": b"1"})


def test_first_of_two_recoveries_forms_no_cluster_with_an_emptied_disk(replicas):
    first, second, wiped = replicas
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    kill_replicas(*replicas)
    first.override_cluster()
    second.override_cluster()
    start_replicas(second, wiped)
    second.write_value("key", b"acknowledged")
    kill_replicas(second, wiped)
    wiped.wipe_disk()

    first.start()
    wiped.start()

    first.wait_for_reason("an absent replica may hold a later history")
    second.start()
    first.wait_for_reason("two histories")
    assert_no_member_starts(*replicas)


def test_recovery_completes_if_only_the_other_replica_has_stored_its_start(replicas):
    """The power loss also deletes the token, and the chosen disk looks like a snapshot."""
    chosen, joined, _ = replicas
    start_replicas(*replicas)
    chosen.write_value("key", b"1")
    kill_replicas(*replicas)
    chosen.override_cluster()
    chosen.copy_disk()
    start_replicas(chosen, joined)
    kill_replicas(chosen, joined)
    chosen.restore_disk()
    RecoveryToken(chosen.directory.config).delete_file()

    start_replicas(*replicas)

    assert_all_are_voters(replicas, {"key": b"1", "recovery": b"1"})


def test_three_of_five_serve_after_a_recovery_and_need_each_other(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        kill_replicas(*replicas)
        replicas[0].override_cluster()
        start_replicas(*replicas[:3])
        replicas[0].write_value("key", b"1")
        assert len(replicas[0].read_head().members) == 3
        kill_replicas(*replicas[:3])
        start_replicas(*replicas[:3])
        start_replicas(*replicas[3:])
        assert_all_are_voters(replicas, {"key": b"1"})


@pytest.mark.parametrize("replica_count", [3, 5])
def test_snapshot_from_just_after_a_recovery_does_not_repeat_it(tmp_path, replica_count):
    with create_replicas(tmp_path, replica_count) as replicas:
        majority_size = replica_count // 2 + 1
        (chosen, *joined), superseded = replicas[:majority_size], replicas[majority_size:]
        start_replicas(*replicas)
        kill_replicas(*replicas)
        chosen.override_cluster()
        chosen.copy_disk()
        start_replicas(chosen, *joined)
        chosen.write_value("key", b"acknowledged")
        kill_replicas(chosen, *joined)
        chosen.restore_disk()

        for replica in (chosen, *superseded):
            replica.start()

        chosen.wait_for_reason("an absent member may hold later entries")
        assert_no_member_starts(chosen, *superseded)
        start_replicas(*joined)
        assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_disk_that_missed_a_recovery_forms_no_cluster_with_an_empty_one(replicas):
    wiped, superseded, chosen = replicas
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    chosen.kill()
    wait_until_removed(chosen, wiped, superseded)
    kill_replicas(wiped, superseded)
    chosen.override_cluster()
    start_replicas(wiped, chosen)
    chosen.write_value("key", b"acknowledged")
    kill_replicas(wiped, chosen)
    wiped.wipe_disk()

    assert_waits_for_holder(chosen, [wiped, superseded])
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_recovery_requires_every_replica_after_a_reboot(replicas):
    chosen, first, last = replicas
    start_replicas(*replicas)
    chosen.write_value("key", b"1")
    kill_replicas(*replicas)
    chosen.override_cluster()
    RecoveryToken(chosen.directory.config).delete_file()
    chosen.start()
    first.start()
    chosen.wait_for_reason("later entries: replica-2 is unreachable. Start the unreachable")
    last.wipe_disk()
    last.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {"key": b"1"})


def test_replica_of_a_discarded_history_serves_no_reads_beside_the_recovery(replicas):
    chosen, superseded, _ = replicas
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    kill_replicas(*replicas)
    chosen.override_cluster()
    RecoveryToken(chosen.directory.config).delete_file()  # So both wait for the third.
    superseded.start()
    wait_until(lambda: superseded.find_process("child"), "it serves reads")

    chosen.start()

    wait_until(lambda: not superseded.find_process("child"), "it stops serving")
    assert chosen.read_local_values()["recovery"] == b"1"


def test_recovered_replica_does_not_serve_alone(replicas):
    start_replicas(*replicas)
    kill_replicas(*replicas)
    replicas[0].override_cluster()
    replicas[0].start()
    replicas[0].wait_for_reason("fewer than 2 replicas answer")
    assert_no_member_starts(replicas[0])
    replicas[0].kill()
    start_replicas(*replicas)


def test_two_recoveries_that_do_not_know_of_each_other_wait_for_the_operator(replicas):
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    kill_replicas(*replicas)
    for replica in replicas[:2]:
        replica.override_cluster()

    for replica in replicas[:2]:
        replica.start()

    replicas[0].wait_for_reason("two histories")
    replicas[2].start()
    assert_no_member_starts(*replicas)


@pytest.mark.parametrize(
    "keeps_marks",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, reason="LOSS-94: no disk has evidence")
        ),
    ],
)
def test_two_snapshots_from_after_the_third_replica_stopped_lose_no_write(replicas, keeps_marks):
    """Without the marks, the snapshots are those of whole node directories."""
    stopped, *others = replicas
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {})
    stopped.kill()
    for replica in others:
        replica.copy_disk()
    others[0].write_value("key", b"acknowledged")
    written_id = others[0].read_head().id

    def has_mark(replica):
        path = get_mark_path(replica.directory)
        if path.exists():
            mark = msgspec.msgpack.decode(read_state_file(path), type=Acknowledgements)
            return mark.entry_ids[0][1] >= written_id

    if keeps_marks:
        wait_until(lambda: all(map(has_mark, others)), "both have recorded the write")
    kill_replicas(*others)
    for replica in others:
        replica.restore_disk()
        if not keeps_marks:
            get_mark_path(replica.directory).unlink(missing_ok=True)

    for replica in replicas:
        replica.start()

    def has_lost_majority():
        return "disks is lost" in stopped.read_reason()

    wait_until(lambda: has_lost_majority() or stopped.find_process("etcd"), "they decide")
    assert has_lost_majority()


def test_clean_stop_writes_the_mark(replicas):
    preamble = "from secagg.cluster import member\nmember._RECORD_POLL_SECONDS = 3600\n"
    start_replicas(*replicas, preamble=preamble)
    assert_all_are_voters(replicas, {})
    replica = replicas[0]
    replica.write_value("key", b"acknowledged")
    written_id = replica.ledger.read_released()

    replica.send_signal(signal.SIGTERM)

    path = get_mark_path(replica.directory)
    wait_until(path.exists, "the replica has written its mark")
    mark = msgspec.msgpack.decode(read_state_file(path), type=Acknowledgements)
    assert mark.entry_ids[0][1] >= written_id
