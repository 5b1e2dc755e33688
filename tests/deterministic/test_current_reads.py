"""Reads of a client that reaches a replica without a quorum, and possibly the others too."""

import asyncio
import contextlib

import pytest

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.tasks import list_task_records
from secagg.coordinator.leader.leadership import Leadership
from secagg.coordinator.leader.state_store import StateRecord
from secagg.errors import UnavailableError
from secagg.storage.ledger.core_interface import TAIL_KEY
from tests.deterministic import faults
from tests.deterministic.schedules import FOREVER_SECONDS
from tests.deterministic.store import MemberStore
from tests.deterministic.test_tasks import allow_round_failures, open_running_world


def prefer_replica(client, node):
    client._endpoints.sort(key=lambda endpoint: endpoint.name != node.name)
    return client


async def read_everything(client, node):
    reads = (
        ClusterClient.list_tags,
        list_task_records,
        ClusterClient.get_audit_log,
        ClusterClient.list_attempts,
        ClusterClient.get_head,
        lambda client: client.get_released_entry(0),
    )
    return [await read(prefer_replica(client, node)) for read in reads], client.has_unconfirmed_read


@pytest.mark.parametrize("is_leader", [False, True], ids=["follower", "leader"])
@pytest.mark.parametrize("latency", [0.005, 0.3])
def test_quorum_answers_every_read_beside_a_cut_off_replica(is_leader, latency):
    with open_running_world() as world:
        allow_round_failures(world)
        world.call_client(lambda client: client.change_tag("production", 0))
        first_id = world.wait_for_record(world.submit_task()).request.task_id
        node = next(node for node in world.nodes if (node is world.leader) == is_leader)
        faults.cut_off_peers(world, node, FOREVER_SECONDS)
        world.wait_for_version(version := world.checker.head_version + 2, 120)
        second_id = world.wait_for_record(world.submit_task()).request.task_id
        world.reader.latency = latency
        world.call_client(lambda client: prefer_replica(client, node).change_tag("production", 2))

        values, is_unconfirmed = world.call_client(lambda client: read_everything(client, node))

        tags, tasks, audit_log, attempts, head, (entry, is_current) = values
        assert not is_unconfirmed and is_current
        assert tags["production"].version == 2
        assert [record.request.task_id for record in tasks] == [first_id, second_id]
        assert audit_log.records[-1].values["version"] == 2
        assert version in [record.version for record in attempts]
        assert head.manifest.version >= version
        assert StateRecord(entry.state).state.tags == tags


def test_replica_without_a_quorum_answers_unconfirmed():
    async def read_tasks(client):
        return len(await list_task_records(client)), client.has_unconfirmed_read

    with open_running_world() as world:
        allow_round_failures(world)
        world.run_task()
        for node in world.nodes:
            if node is not world.leader:
                faults.isolate(world, node, FOREVER_SECONDS)

        assert world.call_client(read_tasks) == (1, True)


@pytest.mark.parametrize("read", [ClusterClient.get_audit_log, ClusterClient.get_status])
def test_deposed_leader_confirms_nothing_even_if_its_store_serves_stale_reads(monkeypatch, read):
    """The leader also fails to notice the end of its term, as in the moment after a pause."""

    async def wait_forever(*arguments):
        await asyncio.Future()

    monkeypatch.setattr(Leadership, "_watch_quorum", wait_forever)
    with open_running_world() as world:
        allow_round_failures(world)
        world.run_for(5)
        deposed, read_record = world.leader, MemberStore.get
        stale_tail = world.store.get_record(TAIL_KEY)

        async def read_stale_record(store, key):
            if store._machine is deposed and key == TAIL_KEY:
                return stale_tail
            return await read_record(store, key)

        monkeypatch.setattr(MemberStore, "get", read_stale_record)
        faults.cut_off_peers(world, deposed, FOREVER_SECONDS)
        assert world.run_for(60, lambda: world.leader is not deposed)
        for node in world.nodes:
            if node is not deposed:
                world.network.block_path(world.reader, node, FOREVER_SECONDS)

        async def try_read(client):
            with contextlib.suppress(UnavailableError):
                return await read(client)

        assert world.call_client(try_read) is None


@pytest.mark.parametrize("has_failover", [False, True])
def test_command_whose_reply_is_lost_takes_effect_once(monkeypatch, has_failover):
    """Its copy arrives after another operator's command, which it must not undo."""

    async def lose_first_reply(client):
        send_request = client._client.request

        async def send_and_fail(endpoint, method, path, **options):
            body = await send_request(endpoint, method, path, **options)
            if path != "/v1/commands":
                return body
            monkeypatch.setattr(client._client, "request", send_request)
            await client.change_tag("production", 1)
            if has_failover:
                world.scheduler.call_later(0.0, faults.crash, world, world.leader, FOREVER_SECONDS)
            raise UnavailableError("the reply is lost")

        monkeypatch.setattr(client._client, "request", send_and_fail)
        await client.change_tag("production", 0)
        return await client.get_audit_log(), await client.list_tags()

    with open_running_world() as world:
        allow_round_failures(world)

        audit_log, tags = world.call_client(lose_first_reply)

        assert [record.values["version"] for record in audit_log.records] == [0, 1]
        assert tags["production"].version == 1
