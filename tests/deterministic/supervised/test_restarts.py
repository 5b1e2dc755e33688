"""Joins take turns, reads continue while rebuilds fail, and some restarts wait for a member."""

import asyncio
import contextlib

import pytest

from secagg.administration.queries.client import ClusterClient
from secagg.errors import UnavailableError
from tests.deterministic import faults
from tests.deterministic.supervised import faults as node_faults
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.test_staged_faults import confirm_command, open_idle_world


@pytest.mark.parametrize("seed", range(2))
def test_replica_joins_only_after_the_etcd_of_another_answers(seed):
    def record_step(host, step):
        if step == "answer JoinRequest":
            started_counts.append(sum(bool(world.etcd.find_member(node)) for node in joining))

    with open_idle_world(5, seed) as (world, (*_, paused, first, second)):
        joining, started_counts = (first, second), []
        world.on_step = record_step
        paused.pause(3.0)  # Both wait for it, which aligns their requests.

        for node in joining:
            faults.crash(world, node, 0.5)

        world.run_for(4.0)
        procedures.wait_until_healed(world, timeout_seconds=15)
        assert started_counts == [0, 1]


def count_failed_reads(world, read_count):
    outcomes = []

    async def read_heads():
        for _ in range(read_count):
            version = None
            async with ClusterClient(world.federation.path, timeout_seconds=0.2) as client:
                with contextlib.suppress(UnavailableError):
                    version = (await client.get_head()).manifest.version
            outcomes.append(version)
            await asyncio.sleep(0.3)

    world.reader.start_program("reads", read_heads)
    assert world.run_for(10 * read_count, lambda: len(outcomes) == read_count)
    return outcomes.count(None)


def remove_replica(world, node):
    node.crash()
    assert world.run_for(20, lambda: node.name not in world.ledger.tail.members)
    world.run_for(2.0)


def test_replica_serves_reads_after_an_interrupted_rebuild():
    with open_idle_world() as (world, (reader, failing, absent)):
        remove_replica(world, absent)
        for node in (reader, failing):
            faults.crash(world, node, 0.5)
        assert world.run_for(10, lambda: "etcd" in reader.loops)

        failing.crash()

        world.run_for(5.0)
        assert count_failed_reads(world, 5) == 0


def test_replica_serves_reads_beside_an_etcd_that_cannot_start():
    with open_idle_world() as (world, (reader, failing, absent)):
        remove_replica(world, absent)

        node_faults.break_etcd(world, failing, 30)

        world.run_for(5.0)
        core = reader.loops["core"]
        assert count_failed_reads(world, 20) == 0
        assert reader.loops["core"] is core
        procedures.wait_until_healed(world, [reader, failing], timeout_seconds=45)


def fail_members_before_a_return(world, nodes):
    """Like the next function, this returns the replicas that stay down."""
    *_, returning = nodes
    remove_replica(world, returning)
    for node in (absent := nodes[: len(nodes) // 2]):
        node.lose_power()
    returning.boot()
    return absent


def restart_all_but_one(world, nodes):
    for node in nodes:
        node.lose_power()
    for node in nodes[1:]:
        node.boot()
    return nodes[:1]


class MajorityWaitsError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True,
    raises=MajorityWaitsError,
    reason="HANG-110: with one rolled-back disk, the same rebuild would lose a write",
)
@pytest.mark.parametrize(
    ("inject_faults", "replica_count"),
    [
        (fail_members_before_a_return, 3),
        (fail_members_before_a_return, 5),
        (restart_all_but_one, 3),
    ],
)
def test_running_majority_continues_without_a_member(inject_faults, replica_count):
    """The faults wait for no membership. The return of one member must end any wait."""
    with open_idle_world(replica_count) as (world, nodes):
        absent = inject_faults(world, nodes)
        released = world.ledger.released
        has_continued = world.run_for(30, lambda: world.ledger.released is not released)

        absent[0].boot()

        running = [node for node in nodes if node not in absent[1:]]
        procedures.wait_until_healed(world, running, timeout_seconds=30)
        confirm_command(world)
    if not has_continued:
        raise MajorityWaitsError
