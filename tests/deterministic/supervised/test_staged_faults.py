"""Directed schedules for the rules of contributing/rebuild.md, and the bugs that break each."""

import contextlib
import errno
import functools

import pytest

from secagg.storage.ledger.directory import LedgerDirectory
from tests.deterministic import faults
from tests.deterministic.checker import ViolationError, require
from tests.deterministic.federation import Layout
from tests.deterministic.supervised import faults as node_faults
from tests.deterministic.supervised import injected_bugs as bugs
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.schedules import (
    allow_lost_attempts,
    run_schedule,
    run_step_crash,
)
from tests.deterministic.supervised.world import open_supervised_world

OBSERVATION_SECONDS = 8.0


@contextlib.contextmanager
def open_idle_world(replica_count=3, seed=0):
    """Yield the world and its replicas, leader first. Only commands cause further entries."""
    layout = Layout(replica_count=replica_count, round_seconds=600, back_to_back=False)
    with open_supervised_world(seed, layout) as world:
        allow_lost_attempts(world)
        world.wait_for_version(1, 600)
        world.run_for(2.0)
        yield world, sorted(world.nodes, key=lambda node: node is not world.leader)


def confirm_command(world):
    """The checker fails if a later entry omits this one."""
    released = world.ledger.released
    command = "resume" if world.checker.state.settings.paused else "pause"
    procedures.repeat_command(world, world.operator, command, world.federation.path)
    world.run_for(0.2)
    require(world.ledger.released is not released, "liveness: the command released no entry")


def require_wait(world, node, expected_reason):
    world.run_for(OBSERVATION_SECONDS)
    world.wait_until(  # A join through a replica that has just failed first times out.
        lambda: expected_reason in procedures.read_reason(node),
        OBSERVATION_SECONDS,
        f"{node} waits with {expected_reason!r}",
    )


def boot_and_heal(world, node):
    node.boot()
    procedures.wait_until_healed(world)
    confirm_command(world)


@pytest.mark.parametrize(("delay_seconds", "failed_index"), [(0.0, 1), (0.02, 2), (0.1, 1)])
def test_peer_fails_for_good_during_a_revocation_restart(delay_seconds, failed_index):
    with open_idle_world() as (world, _):
        restarted, failed = world.nodes[0], world.nodes[failed_index]
        procedures.revoke_aggregator(world)
        assert world.run_for(10, lambda: "etcd" not in restarted.loops)
        world.run_for(delay_seconds)

        failed.lose_power()

        survivors = [node for node in world.nodes if node is not failed]
        procedures.wait_until_healed(world, survivors, timeout_seconds=30)
        confirm_command(world)


def test_one_of_five_restarts_beside_a_removed_and_an_absent_member():
    with open_idle_world(5) as (world, (*survivors, absent, removed)):
        removed.lose_power()
        assert world.run_for(20, lambda: removed.name not in world.ledger.tail.members)
        world.run_for(0.5)

        absent.lose_power()
        faults.lose_power(world, survivors[1], 0.5)

        assert absent.name in world.ledger.tail.voters
        procedures.wait_until_healed(world, survivors, timeout_seconds=30)
        confirm_command(world)


def stage_single_copy(world, lagging):
    """The other two replicas confirm a command, and have snapshots from before it."""
    lagging.pause(2.0)
    lagging.isolate(2.0)
    for node in world.nodes:
        node.take_snapshot()
    confirm_command(world)
    lagging.kill_process("etcd")


def test_rolled_back_disk_beside_a_lagging_one_waits_for_the_holder():
    with open_idle_world() as (world, (holder, target, lagging)):
        stage_single_copy(world, lagging)
        holder.lose_power()

        node_faults.roll_back_disk(world, target, 0.5)

        require_wait(world, lagging, f"{holder} is unreachable")
        boot_and_heal(world, holder)


def test_disk_that_is_rolled_back_under_its_supervisor_is_not_verified():
    with open_idle_world() as (world, (holder, target, lagging)):
        stage_single_copy(world, lagging)
        holder.lose_power()

        node_faults.roll_back_under_supervisor(world, target, 0.0)

        require_wait(world, lagging, f"{holder} is unreachable")
        boot_and_heal(world, holder)


@pytest.mark.parametrize("is_file_copy", [False, True])
def test_two_rolled_back_disks_wait_for_the_operator(is_file_copy):
    """The third replica has missed the last command."""
    with open_idle_world() as (world, (*restored, lagging)):
        for node in restored:
            node.take_snapshot()
        if not is_file_copy:
            confirm_command(world)
            world.run_for(1.5)
        lagging.lose_power()
        confirm_command(world)

        for node in restored:
            faults.lose_power(world, node, 0.5)
            node.restore_snapshot(is_file_copy=is_file_copy)
        lagging.boot()

        require_wait(world, lagging, "a majority of the disks is lost")


def test_unreleased_removal_on_an_absent_member_cannot_hide_a_later_generation():
    """Two verified disks rebuild without the third, whose last entry removes one of the two."""
    with open_idle_world() as (world, (leader, removed, absent)):
        leader.take_snapshot()
        removed.isolate(30)
        assert world.run_for(20, lambda: removed.name not in world.ledger.tail.voters)
        faults.fill_disk(world, leader, 0.3)
        world.run_for(0.2)
        absent.lose_power()
        for name in ("core", "etcd"):
            leader.kill_process(name)
        removed.isolated_until = 0.0
        procedures.wait_until_healed(world, [leader, removed])
        confirm_command(world)

        removed.lose_power()
        node_faults.roll_back_disk(world, leader, 0.5)
        absent.boot()

        require_wait(world, absent, f"{removed} is unreachable")
        boot_and_heal(world, removed)


def test_full_disk_is_intact_beside_a_disk_that_is_rolled_back():
    with open_idle_world() as (world, (fragile, full, other)):
        fragile.take_snapshot()
        for node in world.nodes:
            faults.lose_power(world, node, 0.5)
        faults.fill_disk(world, full, 1000)
        procedures.wait_until_healed(world, [fragile, other])
        confirm_command(world)

        other.lose_power()
        full.disk.full_until = 0.0
        node_faults.roll_back_disk(world, fragile, 0.5)

        require_wait(world, full, f"{other} is unreachable")
        boot_and_heal(world, other)


def test_disk_that_was_full_during_its_join_counts_as_intact_once_it_votes(monkeypatch):
    write_released, failures = LedgerDirectory.write_released, []

    def fail_once(ledger, entry_id):
        if not failures and ledger.path == joining.directory.ledger_directory:
            failures.append(entry_id)
            raise OSError(errno.ENOSPC, "No space left on device")
        write_released(ledger, entry_id)

    with open_idle_world() as (world, (_, wiped, joining)):
        monkeypatch.setattr(LedgerDirectory, "write_released", fail_once)
        faults.replace_disk(world, joining, 0.5)
        assert world.run_for(10, lambda: failures)
        world.run_for(1.0)

        for node in world.nodes:
            (faults.replace_disk if node is wiped else faults.lose_power)(world, node, 0.5)

        procedures.wait_until_healed(world, timeout_seconds=30)


def test_recovery_is_rejected_although_a_replica_fails_before_it_records_that():
    def fail_first_receiver(host, step):
        if step == "receive RejectRequest":
            world.on_step = lambda host, step: None
            faults.lose_power(world, host, 0.5)

    with open_idle_world() as (world, (*_, node)):
        procedures.stop_replica(world, node)
        node.isolate(1000)
        assert world.run_command(node, "coordinator", "recover", node.directory.path, "--yes")
        confirm_command(world)
        node.isolated_until, world.on_step = 0.0, fail_first_receiver

        node.start_service()

        world.run_for(OBSERVATION_SECONDS)
        procedures.wait_until_healed(world)
        confirm_command(world)


def test_rejoin_uses_a_new_member_id():
    with open_idle_world() as (world, (_, restarted, _)):
        faults.crash(world, restarted, 0.5)
        world.run_for(1.0)

        procedures.wait_until_healed(world, timeout_seconds=30)


def test_revocation_restarts_every_etcd():
    with open_idle_world() as (world, _):
        procedures.wait_until_key_is_refused(world, procedures.revoke_aggregator(world))


@pytest.mark.parametrize("procedure", ["cold_start", "recover"])
def test_procedure_completes_after_a_power_loss_at_one_of_its_steps(procedure):
    """`python -m tests.deterministic.supervised PROCEDURE 3` runs every step."""
    assert run_step_crash(procedure, 3, 9, faults.lose_power, is_total=True)


RECOVERY = functools.partial(run_schedule, "recover", 0, replica_count=3)
LOST_ENTRY = "P1: .* omits a released entry"


@pytest.mark.parametrize(
    ("inject_bug", "run_test", "expected_pattern"),
    [
        (
            bugs.ignore_absent_members,
            test_rolled_back_disk_beside_a_lagging_one_waits_for_the_holder,
            LOST_ENTRY,
        ),
        (
            bugs.verify_any_disk,
            test_disk_that_is_rolled_back_under_its_supervisor_is_not_verified,
            LOST_ENTRY,
        ),
        (
            bugs.acknowledge_without_record,
            test_disk_that_is_rolled_back_under_its_supervisor_is_not_verified,
            LOST_ENTRY,
        ),
        (
            bugs.verify_no_disk,
            functools.partial(test_peer_fails_for_good_during_a_revocation_restart, 0.0, 1),
            "liveness",
        ),
        (
            bugs.verify_no_disk,
            test_one_of_five_restarts_beside_a_removed_and_an_absent_member,
            "liveness",
        ),
        (
            bugs.remove_member_in_one_entry,
            test_unreleased_removal_on_an_absent_member_cannot_hide_a_later_generation,
            LOST_ENTRY,
        ),
        (
            bugs.ignore_rolled_back_disks,
            functools.partial(test_two_rolled_back_disks_wait_for_the_operator, False),
            LOST_ENTRY,
        ),
        (bugs.ignore_empty_disks, RECOVERY, "P1"),
        (
            bugs.keep_member_id,
            test_rejoin_uses_a_new_member_id,
            "etcd: .* a member ID that has voted",
        ),
        (
            bugs.omit_revocation_restart,
            test_revocation_restarts_every_etcd,
            "liveness: .* etcd refuses",
        ),
    ],
    ids=lambda value: getattr(value, "__name__", "")[:40],
)
def test_checker_finds_injected_bug(monkeypatch, inject_bug, run_test, expected_pattern):
    inject_bug(monkeypatch)

    with pytest.raises(ViolationError, match=expected_pattern):
        run_test()
