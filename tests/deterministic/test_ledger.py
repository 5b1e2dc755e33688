"""Directed schedules for the ledger's write order, and for the removal and addition of members."""

import asyncio

import pytest

from secagg.coordinator.ledger import writer
from secagg.coordinator.ledger.members import MAX_ABSENT_SECONDS
from secagg.coordinator.ledger.messages import RelayRequest
from secagg.errors import UnavailableError
from tests.deterministic import faults, injected_bugs
from tests.deterministic.checker import ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.world import open_world

ABSENCES = [faults.crash, faults.pause, faults.isolate, faults.stall_disk, faults.fill_disk]
IDLE_LAYOUT = Layout(round_seconds=600, back_to_back=False)


def list_followers(world):
    return [node for node in world.nodes if node is not world.leader]


def is_member(world, node):
    return node.name in world.ledger.tail.members


def wait_until_idle(world):
    world.tolerated_errors = (OSError,)
    world.wait_for_version(1, 600)
    world.run_for(3)


@pytest.mark.parametrize("fault", ABSENCES, ids=lambda fault: fault.__name__)
def test_version_is_published_only_after_the_removal_of_an_absent_replica(fault):
    with open_world(0, Layout(round_seconds=30, back_to_back=False)) as world:
        wait_until_idle(world)
        world.run_for(18)
        node = list_followers(world)[0]
        world.workload.max_training_seconds = 10
        fault(world, node, 40)

        world.wait_for_version(2, 30)

        assert not is_member(world, node)
        assert world.run_for(45, lambda: is_member(world, node))


@pytest.mark.parametrize("fault", ABSENCES[:3], ids=lambda fault: fault.__name__)
def test_idle_cluster_removes_a_replica_after_its_timeout(fault):
    with open_world(0, IDLE_LAYOUT) as world:
        wait_until_idle(world)
        node = list_followers(world)[0]
        fault(world, node, 20)

        assert not world.run_for(MAX_ABSENT_SECONDS - 2, lambda: not is_member(world, node))
        assert world.run_for(2.5, lambda: not is_member(world, node))
        assert world.run_for(15, lambda: is_member(world, node))


@pytest.mark.parametrize("seed", range(3))
def test_replica_that_pauses_just_before_a_publication_is_removed_after_it(seed):
    with open_world(seed, IDLE_LAYOUT) as world:
        world.run_for(600, lambda: world.phase == "publish")
        node = list_followers(world)[0]
        world.run_for(0.02)
        node.loops["core"].block_until(world.now + 10)
        world.wait_for_version(1, 10)

        assert world.run_for(3, lambda: not is_member(world, node))


@pytest.mark.parametrize("is_leader", [True, False])
def test_idle_cluster_survives_a_failure_after_the_return_of_another_replica(is_leader):
    with open_world(0, IDLE_LAYOUT) as world:
        wait_until_idle(world)
        returning, follower = list_followers(world)
        faults.crash(world, returning, 20)
        world.run_for(25)
        failed = world.leader if is_leader else follower

        faults.crash(world, failed, FOREVER_SECONDS)

        assert world.run_for(15, lambda: not is_member(world, failed))


def test_paused_leader_is_removed_within_15_seconds():
    with open_world(0, IDLE_LAYOUT) as world:
        wait_until_idle(world)
        (leader := world.leader).pause(60)

        assert world.run_for(15, lambda: not is_member(world, leader))


@pytest.mark.parametrize("delay_seconds", [0.0, 3.0])
def test_replica_is_removed_only_after_a_relay_has_answered(monkeypatch, delay_seconds):
    request_receipt = writer.request_receipt

    async def drop_relay_requests(peers, replica, message):
        if isinstance(message, RelayRequest):
            await asyncio.sleep(delay_seconds)
            raise UnavailableError("the request was lost")
        return await request_receipt(peers, replica, message)

    with open_world(0, IDLE_LAYOUT) as world:
        wait_until_idle(world)
        node = list_followers(world)[0]
        with monkeypatch.context() as patch:
            patch.setattr(writer, "request_receipt", drop_relay_requests)
            faults.isolate(world, node, FOREVER_SECONDS)

            assert not world.run_for(2 * MAX_ABSENT_SECONDS, lambda: not is_member(world, node))

        assert world.run_for(6, lambda: not is_member(world, node))


def test_members_never_become_a_minority():
    with open_world(0, Layout(replica_count=5, round_seconds=600, back_to_back=False)) as world:
        wait_until_idle(world)
        for node in list_followers(world)[:2]:
            faults.crash(world, node, FOREVER_SECONDS)
        world.run_for(2 * MAX_ABSENT_SECONDS)
        members = world.ledger.tail.members
        faults.stall_disk(world, list_followers(world)[2], FOREVER_SECONDS)

        world.run_for(4 * MAX_ABSENT_SECONDS)

        assert len(members) == 3
        assert world.ledger.tail.members == members


def test_pause_of_the_leader_removes_no_other_replica():
    with open_world(0, IDLE_LAYOUT) as world:
        wait_until_idle(world)
        for node in world.nodes:
            node.pause(60)

        assert not world.run_for(90, lambda: len(world.ledger.tail.members) < 3)


def test_removed_replica_cannot_stand_in_for_a_member():
    """Otherwise a rebuild by the two members could miss an entry after one disk fault."""
    with open_world(0, Layout()) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.wait_for_version(1, 60)
        removed, member = list_followers(world)
        removed.crash()
        assert world.run_for(30, lambda: not is_member(world, removed))
        world.run_for(1)
        member.crash()
        removed.boot()
        offset = world.ledger.tail.offset

        world.run_for(40)

        assert world.ledger.tail.offset <= offset + 1
        member.boot()
        world.wait_for_version(world.checker.head_version + 2, 120)
        assert is_member(world, removed)


@pytest.mark.parametrize("fault", [faults.crash, faults.lose_power, faults.replace_disk])
def test_next_leader_publishes_a_version_that_only_the_store_has(fault):
    with open_world(0, Layout()) as world:
        world.tolerated_errors = (OSError,)
        world.wait_for_version(1, 60)
        assert not world.ledger.is_tail_replicated

        faults.fill_disk(world, list_followers(world)[0], 5)
        fault(world, leader := world.leader, FOREVER_SECONDS)

        world.wait_for_version(2, 60)
        assert not is_member(world, leader)


def test_checker_finds_a_claim_before_the_completion_of_the_tail(monkeypatch):
    injected_bugs.claim_without_completing_tail(monkeypatch)

    with pytest.raises(ViolationError, match="an entry follows one that no majority has stored"):
        test_next_leader_publishes_a_version_that_only_the_store_has(faults.crash)


def test_checker_finds_the_acknowledgement_of_a_removed_replica(monkeypatch):
    injected_bugs.count_acknowledgement_of_non_member(monkeypatch)

    with pytest.raises(ViolationError, match=r"ledger: .* (unreleased|no majority)"):
        test_removed_replica_cannot_stand_in_for_a_member()
