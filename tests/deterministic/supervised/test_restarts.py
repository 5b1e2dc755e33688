"""Joins take turns, reads continue while rebuilds fail, and some restarts wait for a member."""

import asyncio
import contextlib
import errno
import functools
import io
import os
from pathlib import Path

import pytest

from secagg.administration.monitoring.report import collect_report
from secagg.administration.queries.client import ClusterClient
from secagg.cluster.data_replacement import finish_replacement
from secagg.cluster.migration.startup import migrate_replica
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.cluster.single_replica import find_ledger_damage
from secagg.cluster.status import StatusWriter, SupervisorState, read_supervisor_status
from secagg.errors import UnavailableError
from tests.deterministic import faults
from tests.deterministic.federation import Layout, write_federation
from tests.deterministic.supervised import faults as node_faults
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.schedules import allow_lost_attempts
from tests.deterministic.supervised.test_staged_faults import confirm_command, open_idle_world
from tests.deterministic.supervised.world import open_supervised_world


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


def test_status_warns_as_soon_as_a_replica_without_etcd_has_its_vote():
    reports = []

    async def read_report():
        async with ClusterClient(world.federation.path) as client:
            reports.append(await collect_report(client, world.federation.path))

    with open_idle_world() as (world, (*_, node)):
        remove_replica(world, node)
        world.etcd.broken_hosts.add(node)
        node.boot()
        assert world.run_for(30, lambda: node.name in world.ledger.tail.voters)
        world.run_for(1.0)

        world.reader.start_program("status", read_report)

        assert world.run_for(10, lambda: reports)
        assert reports[0].verdict != "healthy"
        assert any(
            problem.nodes == (node.name,) and "its supervisor is" in problem.cause
            for problem in reports[0].problems
        )


def fail_lookups(patch, directory):
    """Fail each listing of `directory` and each path through it, until it has been renamed."""
    rename = os.rename
    directories = {directory}

    def call_function(name, function, path, *arguments, **options):
        if isinstance(path, str | Path):
            is_listing = name in ("listdir", "scandir", "open") and Path(path) in directories
            if is_listing or directories.intersection(Path(path).parents):
                raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG))
        return function(path, *arguments, **options)

    def rename_directory(source, target):
        call_function("rename", rename, source, target)
        directories.discard(Path(source))

    names = ("listdir", "scandir", "stat", "lstat", "open", "unlink", "mkdir", "replace")
    for module, name in (*((os, name) for name in names), (io, "open")):
        patch.setattr(module, name, functools.partial(call_function, name, getattr(module, name)))
    patch.setattr(os, "rename", rename_directory)


@pytest.mark.parametrize("name", ["consensus", "consensus/etcd.temporary"])
def test_cold_start_replaces_a_corrupt_directory_of_etcd(monkeypatch, name):
    with open_idle_world() as (world, nodes), monkeypatch.context() as patch:
        for node in nodes:
            faults.crash(world, node, 0.5)

        fail_lookups(patch, nodes[-1].directory.data_directory / name)

        world.run_for(2.0)
        procedures.wait_until_healed(world, timeout_seconds=30)
        confirm_command(world)


def test_start_tolerates_a_corrupt_data_directory(tmp_path, monkeypatch):
    node = write_federation(Layout(), tmp_path)[0].node_directories[0]
    status = StatusWriter(node)
    fail_lookups(monkeypatch, node.data_directory)

    finish_replacement(node)
    asyncio.run(migrate_replica(node, status))

    assert not ReplicaDisk(node).create_summary().is_readable


@pytest.mark.xfail(strict=True, reason="HANG-131: both copies are inside `ledger`")
def test_single_replica_survives_a_corrupt_ledger_directory(tmp_path, monkeypatch):
    node = write_federation(Layout(replica_count=1), tmp_path)[0].node_directories[0]

    fail_lookups(monkeypatch, node.ledger_directory)

    assert find_ledger_damage(node) is None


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


def test_returning_replica_is_serving_only_once_it_votes():
    with open_idle_world() as (world, (*_, returning)):
        remove_replica(world, returning)
        returning.boot()
        world.wait_until(lambda: "core" in returning.loops, 30, "its core starts")
        returning.loops["core"].block_until(world.now + 1.0)

        def is_serving():
            return read_supervisor_status(returning.directory).state is SupervisorState.SERVING

        world.wait_until(is_serving, 60, "it is serving")

        assert returning.name in world.ledger.tail.voters


@pytest.mark.parametrize(
    "is_restart_slow",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=MajorityWaitsError,
                reason="HANG-110: the leader has no vote yet",
            ),
        ),
    ],
)
def test_follower_fails_one_attempt_after_the_leader(is_restart_slow):
    """The simulator's fault schedule, without its wait for a vote. A slow restart ends with it."""
    with open_supervised_world(0, Layout()) as world:
        allow_lost_attempts(world)
        world.wait_for_version(1, 600)
        world.wait_until(lambda: world.phase == "upload", 60, "the uploads begin")
        first, version = world.leader, world.checker.head_version
        if is_restart_slow:
            remove_replica(world, first)
        else:
            faults.crash(world, first, 0.5)
        world.wait_for_version(version + 1, 60)
        world.wait_until(lambda: world.phase == "reveal", 60, "the next attempt is revealed")

        next(node for node in world.nodes if node not in (first, world.leader)).crash()
        if is_restart_slow:
            first.boot()

        expected_version = world.checker.head_version + 2
        has_continued = world.run_for(30, lambda: world.checker.head_version >= expected_version)
    if not has_continued:
        raise MajorityWaitsError
