"""`EtcdStore` while the leader fails, and re-sending against a mock of the gateway."""

import asyncio
import contextlib
import functools
import signal
import ssl

import pytest
from aiohttp import ClientTimeout, web
from aiohttp.test_utils import TestServer as MockServer

from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.etcd_store import EtcdStore
from secagg.storage.store import ConflictError
from tests.support.replica_group import (
    close_on_exit,
    create_replicas,
    sort_leader_first,
    start_replicas,
)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_commit_forwarded_to_a_failed_leader_is_applied_once(tmp_path, signal_number):
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        leader, follower, other = sort_leader_first(replicas)
        follower.call_store(lambda store: store.compare_and_swap("key", 0, b"0"))
        leader.send_signal(signal_number)
        with contextlib.suppress(ConflictError):  # A second copy conflicts with the first.
            follower.call_store(lambda store: store.compare_and_swap("later", 0, bytes(200_000)))
        reply = other.call_gateway(lambda g: g.call_with_resend("kv/range", {"key": b"data/later"}))
        assert reply["kvs"][0]["version"] == "1"


def commit_to_mock(handle_transaction, get_raft_term):
    """Return the revision and the number of copies that the mock received."""
    copy_count = 0

    async def handle_txn(_):
        nonlocal copy_count
        copy_count += 1
        return web.json_response(await handle_transaction(copy_count))

    async def handle_status(_):
        return web.json_response({"leader": "1", "raftTerm": str(get_raft_term())})

    async def run_commit():
        application = web.Application()
        application.router.add_post("/v3/kv/txn", handle_txn)
        application.router.add_post("/v3/maintenance/status", handle_status)
        async with MockServer(application, handler_cancellation=True) as server:
            store = EtcdStore(EtcdGateway(str(server.make_url("")), ssl.create_default_context()))
            async with close_on_exit(store):
                return await store.compare_and_swap("key", 0, b"")

    return asyncio.run(run_commit()), copy_count


@pytest.fixture(autouse=True)
def disable_timed_resend(request, monkeypatch):
    if "tmp_path" not in request.fixturenames:
        monkeypatch.setattr("secagg.storage.etcd_gateway.RESEND_INTERVAL_SECONDS", 600)
        monkeypatch.setattr("secagg.storage.etcd_gateway.RETRY_PERIOD_SECONDS", 600)


def test_hanging_commit_is_sent_again_in_a_new_term():
    async def handle_transaction(copy_number):
        if copy_number == 1:
            await asyncio.Event().wait()
        return {"header": {"revision": "7"}, "succeeded": True}

    terms = iter([2, 2])
    assert commit_to_mock(handle_transaction, lambda: next(terms, 3)) == (7, 2)


def test_slow_commit_in_one_term_is_sent_once():
    async def handle_transaction(_):
        await asyncio.sleep(1)
        return {"header": {"revision": "7"}, "succeeded": True}

    assert commit_to_mock(handle_transaction, lambda: 2) == (7, 1)


def test_default_timeout_of_aiohttp_does_not_limit_a_request(monkeypatch):
    async def handle_transaction(_):
        await asyncio.sleep(0.2)
        return {"header": {"revision": "7"}, "succeeded": True}

    monkeypatch.setattr("aiohttp.client.DEFAULT_TIMEOUT", ClientTimeout(total=0.05))
    assert commit_to_mock(handle_transaction, lambda: 2) == (7, 1)


def test_sequential_reads_after_a_burst_use_one_connection():
    """Otherwise a core's periodic reads keep every connection of its largest burst open."""
    client_ports, burst_size = [], 8
    barrier = asyncio.Barrier(burst_size)

    async def handle_range(request):
        client_ports.append(request.transport.get_extra_info("peername")[1])
        if len(client_ports) <= burst_size:
            await barrier.wait()
        return web.json_response({"header": {"revision": "7"}})

    async def run_reads():
        application = web.Application()
        application.router.add_post("/v3/kv/range", handle_range)
        async with MockServer(application) as server:
            gateway = EtcdGateway(str(server.make_url("")), ssl.create_default_context())
            async with close_on_exit(gateway):
                read_key = functools.partial(gateway.call_method, "kv/range", {"key": b"key"})
                await asyncio.gather(*(read_key() for _ in range(burst_size)))
                for _ in range(burst_size):
                    await read_key()

    asyncio.run(run_reads())

    assert len(set(client_ports[:burst_size])) == burst_size
    assert len(set(client_ports[burst_size:])) == 1
