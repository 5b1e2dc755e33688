"""An operator's override takes effect once, and not beside a majority or a more recent disk."""

import asyncio

import pytest
from msgspec.structs import replace

from secagg.cluster.admission import DiskCondition, GuardState, Report
from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.etcd_wal import read_log_position
from secagg.cluster.guarded_disk import GuardedDisk, accept_local_state, prepare_first_boot
from secagg.cluster.override import (
    check_override,
    fetch_peer_generation,
    find_override_delay,
    find_override_refusal,
    get_disk_order,
    list_rejected_generations,
)
from secagg.cluster.override_record import OverrideRecord
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import get_version_key
from tests.support.replica_group import (
    assert_all_are_voters,
    assert_no_member_starts,
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
    wait_until_serving,
)

KILL_AFTER_CALL_PREAMBLE = """
import os, secagg.cluster.member as member
original = member.{function}
async def call_and_kill(*arguments):
    await original(*arguments)
    os.killpg(os.getpid(), 9)
member.{function} = call_and_kill
"""
PARTITION_PREAMBLE = """
import pathlib
from secagg.cluster import member
def read_unreachable_names():
    return set(pathlib.Path({path!r}).read_text().split())
fetch_reports, serve_peers = member.PeerClient.fetch_reports, member.serve_peers
def fetch_reachable_reports(self, names, **options):
    return fetch_reports(self, set(names) - read_unreachable_names(), **options)
def serve_unless_isolated(config, context, create_report, *arguments):
    def create_report_unless_isolated(with_log_position):
        if len(read_unreachable_names()) == 2:
            raise OSError("partitioned")
        return create_report(with_log_position)
    return serve_peers(config, context, create_report_unless_isolated, *arguments)
member.PeerClient.fetch_reports, member.serve_peers = fetch_reachable_reports, serve_unless_isolated
"""
PROMOTION_GATE_PREAMBLE = """
import asyncio, pathlib
from secagg.cluster import membership
promote_learner, gate_path = membership.promote_learner, pathlib.Path({path!r})
async def promote_and_block(*arguments):
    gate_path.touch()
    while gate_path.exists():
        await asyncio.sleep(0.02)
    await promote_learner(*arguments)
    await asyncio.sleep(900)
membership.promote_learner = promote_and_block
"""
NO_CHECKPOINT_PREAMBLE = "import secagg.cluster.witness as m; m.CHECKPOINT_INTERVAL_SECONDS = 1e9"


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        yield replicas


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
        survivor.override_cluster()

    survivor.kill()
    survivor.override_cluster()
    survivor.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {f"key{index}": b"1" for index in range(5)})
    kill_replicas(*replicas)
    start_replicas(*replicas)
    assert_all_are_voters(replicas, {"key4": b"1"})


def test_override_supersedes_a_serving_majority_only_once_that_is_stopped(replicas):
    restored, stopped, running = replicas
    start_replicas(*replicas)
    restored.write_value("before", b"1")
    restored.copy_disk()
    restored.write_value("after", b"1")
    member_ids = [replica.get_member_id() for replica in replicas[1:]]
    restored.kill()
    restored.restore_disk()
    for backup_version in (None, 99):
        with pytest.raises(ConfigurationError, match="replica-1, replica-2 are a serving majority"):
            asyncio.run(check_override(restored.directory, backup_version))

    restored.override_cluster()  # As if the peers had been unreachable.
    restored.start()
    restored.wait_for_reason("are a serving majority")
    assert running.read_value("after") == b"1"
    kill_replicas(*replicas)
    log_offsets = {replica: replica.log_path.stat().st_size for replica in (restored, running)}
    slow_etcd_path = restored.path.with_name("etcd")  # Its `--version` outlasts the peer's start.
    slow_etcd_path.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && sleep 2\nexec {require_etcd()} "$@"\n'
    )
    slow_etcd_path.chmod(0o755)
    restored.start(environment={"SECAGG_ETCD": str(slow_etcd_path)})
    running.start()
    running.wait_for_reason("replica-1 is unreachable")
    assert_no_member_starts(restored, running)
    for replica, offset in log_offsets.items():
        assert b"catching up with the quorum" not in replica.log_path.read_bytes()[offset:]
    restored.kill()
    with pytest.raises(ConfigurationError, match="replica-2 has a more recent disk"):
        asyncio.run(check_override(restored.directory, None))

    running.kill()
    restored.override_cluster()
    start_replicas(restored, running)
    start_replicas(stopped)
    assert not {replica.get_member_id() for replica in replicas} & set(member_ids)
    assert_all_are_voters(replicas, {"before": b"1", "after": None})


@pytest.mark.parametrize("unreachable_names", ["", "replica-2"])
def test_majority_keeps_its_writes_when_the_partition_of_an_override_ends(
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
    wait_until(lambda: chosen.is_serving() or "rejected" in chosen.read_reason(), "it decides")

    assert majority[0].read_value("key") == b"acknowledged"
    chosen.kill()
    chosen.wipe_disk()
    start_replicas(chosen)
    assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_rejection_by_one_peer_applies_unless_a_majority_has_joined(replicas):
    def create_report(name, **state):
        return Report(name=name, state=GuardState(**state), condition=DiskCondition.PRESENT)

    config = replicas[0].directory.config
    chosen = create_report("a", generation=7, voter_count=1)
    rejecting = create_report("b", rejected_generations=frozenset({7}))
    joined = create_report("c", generation=7, voter_count=2)
    assert list_rejected_generations(config, [chosen, rejecting]) == {7}
    assert not list_rejected_generations(config, [chosen, rejecting, joined])
    assert not list_rejected_generations(config, [chosen, create_report("b")])
    assert not find_override_delay(chosen, [chosen, create_report("b")])
    assert find_override_delay(chosen, [chosen, replace(create_report("b"), is_verified=True)])


@pytest.mark.parametrize(
    ("record", "expected_message"),
    [
        ("recovered", "has version 2, and the backup 1"),
        ("unknown", "has an unknown version"),
        ("lagging", "has a version from 0 to"),
    ],
)
def test_restore_is_refused_beside_versions_that_no_checkpoint_counted(
    replicas, record, expected_message
):
    recent, target, _ = replicas
    start_replicas(*replicas)
    recent.write_value(get_version_key(0), b"1")
    wait_until(lambda: recent.read_guard_state().version_count == 1, "the version is counted")
    earlier_state = recent.read_guard_state()
    for version in (1, 2):
        recent.write_value(get_version_key(version), b"1")
    kill_replicas(*replicas)
    disk = GuardedDisk(recent.directory)
    if record == "recovered":
        recent.override_cluster()
    elif record == "unknown":  # The guard.json of 0.2.0 has neither field.
        disk.write_state(replace(earlier_state, version_count=0, log_index=0))
    else:
        disk.write_state(earlier_state)
    recent.start()
    recent.wait_for_reason("unreachable")

    with pytest.raises(ConfigurationError, match=expected_message):
        asyncio.run(check_override(target.directory, 1))
    if record == "recovered":
        assert asyncio.run(check_override(target.directory, 2)).unreachable_names == ("replica-2",)


def test_override_is_refused_beside_a_more_recent_disk(replicas):
    """The superseded disk has the longest log and the highest revision."""
    recent, lost, superseded = replicas
    start_replicas(*replicas)
    recent.kill()
    for index in range(50):
        superseded.write_value(f"key{index}", b"1")
    kill_replicas(lost, superseded)
    recent.override_cluster()
    start_replicas(recent, lost)
    for version in range(3):
        recent.write_value(get_version_key(version), b"1")
    wait_until(lambda: recent.read_guard_state().version_count == 3, "the versions are counted")
    kill_replicas(recent, lost)

    recent.start()
    recent.wait_for_reason("unreachable")
    with pytest.raises(ConfigurationError, match="replica-0 has a more recent disk"):
        asyncio.run(check_override(superseded.directory, None))
    with pytest.raises(ConfigurationError, match="replica-0 has version 2, and the backup 1"):
        asyncio.run(check_override(superseded.directory, 1))
    _, last_index = read_log_position(GuardedDisk(recent.directory).etcd_directory)
    max_version = 2 + last_index - recent.read_guard_state().log_index
    assert asyncio.run(check_override(superseded.directory, max_version)).generation > 0
    recent.kill()
    superseded.start()
    superseded.wait_for_reason("unreachable")
    assert asyncio.run(check_override(recent.directory, None)).unreachable_names == ("replica-1",)


@pytest.mark.parametrize("source", ["disk", "backup"])
def test_override_that_nobody_joined_is_only_as_recent_as_its_source(tmp_path, source):
    with create_replicas(tmp_path, 5) as replicas:
        stale, recent, *_ = replicas
        start_replicas(*replicas)
        stale.write_value(get_version_key(0), b"1")
        stale.kill()
        for version in (1, 2):
            recent.write_value(get_version_key(version), b"1")
        wait_until(lambda: recent.read_guard_state().version_count == 3, "the versions are counted")
        kill_replicas(*replicas[1:])
        for _ in range(2):
            stale.override_cluster()
        if source == "backup":
            disk = GuardedDisk(stale.directory)
            disk.write_state(replace(disk.read_state(), source_order=None))

        recent.start()
        recent.wait_for_reason("unreachable")
        with pytest.raises(ConfigurationError, match=r"replica-1 has (a more recent|version 2)"):
            asyncio.run(check_override(stale.directory, None))
        stale.start()
        stale.wait_for_reason("unreachable")
        with pytest.raises(ConfigurationError, match="replica-1 has version 2, and the backup 1"):
            asyncio.run(check_override(replicas[2].directory, 1))
        recent.kill()
        summary = asyncio.run(check_override(recent.directory, None))
        assert summary.generation == stale.read_guard_state().generation
        assert asyncio.run(fetch_peer_generation(recent.directory)) == summary.generation


def test_chosen_replica_that_crashes_does_not_repeat_the_override(replicas):
    chosen, *others = replicas
    start_replicas(*replicas)
    kill_replicas(*replicas)
    chosen.override_cluster()
    chosen.start(preamble=NO_CHECKPOINT_PREAMBLE)
    start_replicas(*others)
    chosen.kill()
    others[0].write_value("key", b"acknowledged")

    start_replicas(chosen)

    assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize(
    ("killed_index", "function"),
    [
        (0, "Witness.run_barrier"),
        (0, "ReplicaMember._serve_barrier"),
        (1, "membership.add_as_learner"),
        (1, "membership.promote_learner"),
        (1, "Witness.verify_member"),
    ],
)
def test_override_completes_after_a_crash_at_each_step(replicas, killed_index, function):
    start_replicas(*replicas)
    replicas[0].write_value("key", b"1")
    kill_replicas(*replicas)
    replicas[0].override_cluster()
    killed = replicas[killed_index]
    killed.start(preamble=KILL_AFTER_CALL_PREAMBLE.format(function=function))
    replicas[1 - killed_index].start()
    wait_until(lambda: killed.process.poll() == -9, "the replica is killed")
    kill_replicas(*replicas[:2])

    start_replicas(*replicas[:2])
    start_replicas(replicas[2])

    assert_all_are_voters(replicas, {"key": b"1"})


def lose_power_during_first_promotion(replicas):
    """The learner has stored the entry of its promotion, and the chosen replica has not."""
    chosen, learner, _ = replicas
    start_replicas(*replicas)
    chosen.write_value("key", b"1")
    kill_replicas(*replicas)
    chosen.override_cluster()
    gate_path = chosen.path.with_name("promotion-gate")
    chosen.start()
    learner.start(preamble=PROMOTION_GATE_PREAMBLE.format(path=str(gate_path)))
    wait_until(gate_path.exists, "the learner is about to be promoted")
    chosen.copy_disk()
    gate_path.unlink()
    wait_until(lambda: not learner.call_gateway(lambda g: g.get_status()).is_learner, "it votes")
    kill_replicas(chosen, learner)
    chosen.restore_disk(as_block_snapshot=True)
    for replica in replicas:
        replica.start()


@pytest.mark.xfail(strict=True, reason="HANG-78: the chosen disk looks like a snapshot")
def test_override_completes_after_a_power_loss_during_the_first_promotion(replicas):
    lose_power_during_first_promotion(replicas)

    wait_until_serving(*replicas)


def test_wait_after_a_power_loss_during_the_first_promotion_names_a_step_that_ends_it(replicas):
    chosen, learner, _ = replicas
    lose_power_during_first_promotion(replicas)
    chosen.wait_for_reason("If they elect no leader: Follow 'Quorum loss'")

    learner.kill()
    asyncio.run(check_override(learner.directory, None))
    learner.override_cluster()
    learner.start()

    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {"key": b"1"})


def test_three_of_five_serve_after_an_override_and_need_each_other(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        kill_replicas(*replicas)
        replicas[0].override_cluster()
        start_replicas(*replicas[:3])
        assert sum(not member.is_learner for member in replicas[0].list_members()) == 4
        replicas[0].write_value("key", b"1")
        kill_replicas(*replicas[:3])
        start_replicas(*replicas[:3])
        start_replicas(*replicas[3:])
        assert_all_are_voters(replicas, {"key": b"1"})


@pytest.mark.parametrize("replica_count", [3, 5])
def test_snapshot_from_just_after_an_override_does_not_repeat_it(tmp_path, replica_count):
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
        chosen.restore_disk(as_block_snapshot=True)

        for replica in (chosen, *superseded):
            replica.start()

        wait_until(lambda: chosen.is_serving() or "taken effect" in chosen.read_reason(), "it acts")
        assert_no_member_starts(chosen, *superseded)
        for replica in joined:
            replica.start()
        chosen.wait_for_reason("Quorum loss")
        kill_replicas(*replicas)
        joined[0].override_cluster()
        start_replicas(*replicas)
        assert_all_are_voters(replicas, {"key": b"acknowledged"})


def test_log_from_just_after_an_override_does_not_start_under_a_later_guard_state(replicas):
    chosen, joined, superseded = replicas
    start_replicas(*replicas)
    kill_replicas(*replicas)
    chosen.override_cluster()
    chosen.copy_disk()
    start_replicas(chosen, joined)
    chosen.write_value("key", b"acknowledged")
    kill_replicas(chosen, joined)
    state = chosen.read_guard_state()
    chosen.restore_disk()
    GuardedDisk(chosen.directory).write_state(state)

    for replica in replicas:
        replica.start()

    wait_until(lambda: chosen.is_serving() or "predates" in chosen.read_reason(), "it acts")
    assert_no_member_starts(chosen, superseded)


def test_override_requires_every_replica_after_a_reboot(replicas):
    chosen, first, last = replicas
    start_replicas(*replicas)
    chosen.write_value("key", b"1")
    kill_replicas(*replicas)
    chosen.override_cluster()
    OverrideRecord(chosen.directory.config, chosen.read_guard_state().generation).delete_file()
    chosen.start()
    first.start()
    chosen.wait_for_reason("replica-2 is unreachable. Start the unreachable replicas")
    last.wipe_disk()
    last.start()
    wait_until_serving(*replicas)
    assert_all_are_voters(replicas, {"key": b"1"})


def test_overridden_replica_does_not_serve_alone(replicas):
    start_replicas(*replicas)
    kill_replicas(*replicas)
    replicas[0].override_cluster()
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


@pytest.mark.parametrize(
    ("log_position", "peer_position", "is_more_recent"),
    [
        pytest.param((2, 42), (2, 60), True, id="peer_lags"),
        pytest.param((2, 42), (3, 60), True, id="peer_lags_in_a_truncated_term"),
        pytest.param((2, 42), (2, 120), True, id="peer_has_uncommitted_entries"),
        pytest.param((2, 42), (3, 98), False, id="peer_is_ahead"),
        pytest.param((3, 99), (3, 98), True, id="intact_log"),
    ],
)
def test_truncated_log_is_ranked_by_its_checkpoint(log_position, peer_position, is_more_recent):
    order = get_disk_order(GuardState(log_term=3, log_index=97), log_position)
    assert (order > get_disk_order(GuardState(), peer_position)) == is_more_recent


def test_override_prefers_a_database_that_is_ahead_of_its_log(replicas):
    damaged, lost, lagging = replicas
    start_replicas(*replicas)
    damaged.write_value("early", b"e" * 4000)
    for version in range(6):
        if version == 3:
            assert lagging.read_value(get_version_key(2)) == b"1"
            lagging.kill()
        damaged.write_value(get_version_key(version), b"1")
    wait_until(lambda: damaged.read_guard_state().version_count == 6, "the versions are counted")
    kill_replicas(damaged, lost)
    (path,) = GuardedDisk(damaged.directory).etcd_directory.glob("member/wal/*.wal")
    with path.open("r+b") as file:
        file.seek((file.read().index(b"e" * 4000) // 512 + 1) * 512)
        file.write(bytes(512))

    lagging.start()
    lagging.wait_for_reason("unreachable")
    assert asyncio.run(check_override(damaged.directory, None)).unreachable_names == ("replica-1",)
    lagging.kill()
    damaged.start()
    damaged.wait_for_reason("unreachable")
    with pytest.raises(ConfigurationError, match="replica-0 has a more recent disk"):
        asyncio.run(check_override(lagging.directory, None))
    with pytest.raises(ConfigurationError, match="replica-0 has version 5 or later"):
        asyncio.run(check_override(lagging.directory, 5))


def test_override_of_a_database_behind_its_checkpoint_is_ranked_by_version(replicas):
    chosen = replicas[0]
    start_replicas(*replicas)
    chosen.write_value(get_version_key(0), b"1")
    kill_replicas(*replicas)
    state = replace(chosen.read_guard_state(), log_index=1000, version_count=9)
    GuardedDisk(chosen.directory).write_state(state)

    chosen.override_cluster()

    assert chosen.read_guard_state().source_order is None


def test_override_is_refused_beside_a_later_log_on_which_etcd_exits(replicas):
    state = GuardState(history_id="history", log_index=90, version_count=9)
    report = Report(
        name="replica-1", state=state, condition=DiskCondition.UNUSABLE, log_position=(2, 90)
    )

    assert "replica-1 has version 8" in str(
        find_override_refusal(replicas[0].directory, [report], 3)
    )
    assert find_override_refusal(replicas[0].directory, [report], 8) is None
