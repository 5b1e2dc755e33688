"""Replication of a blob whose digest is known only at its end, over real TLS connections."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
from aiohttp import web

from secagg.coordinator.blob_stream import BlobStream
from secagg.coordinator.distances import Distances
from secagg.coordinator.http import HANDLER_OPTIONS
from secagg.coordinator.replication import BlobReplicator
from secagg.coordinator.worker.main import list_blob_routes
from secagg.identity.tls import create_client_context
from secagg.protocol.messages import Endpoint
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import create_blob_ref
from secagg.storage.blobs import BlobStore
from secagg.transport.client import HttpClient
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_run import MemoryCoordinator
from tests.support.corruption import CORRUPTIONS
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import serve_tls

ATTEMPT = 7
HEADER, BODY = (np.random.default_rng(seed).bytes(3 * 2**20) for seed in range(2))
EXPECTED_BLOB = create_blob_ref(ATTEMPT, HEADER + BODY)


def list_files(store):
    return list(store.directory.glob("*/*"))


def is_stored(store):
    return store.read_blob(ATTEMPT, EXPECTED_BLOB.digest) is not None


@web.middleware
async def refuse_requests(request, handler):
    return web.Response(status=503)


@web.middleware
async def refuse_streams(request, handler):
    return web.Response(status=503) if request.method == "POST" else await handler(request)


@web.middleware
async def lose_first_byte(request, handler):
    await request.content.readexactly(1)
    return await handler(request)


@web.middleware
async def stall_requests(request, handler):
    await asyncio.Future()


@contextlib.asynccontextmanager
async def start_replicas(path, middlewares_by_index=None, distances=None, leader_name=None):
    """Yield the first replica's replicator, and the stores of all three."""
    federation = create_small_federation(path / "federation")
    stores = [BlobStore(path / str(index)) for index in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        endpoints, replicators = [], []
        client = HttpClient(create_client_context(federation.get_site_directory("site-1")))

        def create_replicator(index):
            peers = SimpleNamespace(
                config=SimpleNamespace(name=str(index)),
                client=client,
                list_replicas=lambda: endpoints,
                majority_size=len(stores) // 2 + 1,
                distances=distances or Distances(),
                linked_nodes=(),
                leader_name=leader_name,
                get_worker_endpoint=lambda endpoint: endpoint,
                get_core_endpoint=lambda endpoint: endpoint,
            )
            return BlobReplicator(stores[index], peers)

        for index in range(len(stores)):
            application = web.Application(middlewares=(middlewares_by_index or {}).get(index, ()))
            replicators.append(item := create_replicator(index))
            application.add_routes([*list_blob_routes(item), item.offers.create_route()])
            runner = web.AppRunner(application, handler_cancellation=True, **HANDLER_OPTIONS)
            await runner.setup()
            server = serve_tls(federation.node_directories[0], runner.server)
            endpoints.append(
                Endpoint(str(index), "127.0.0.1", await stack.enter_async_context(server))
            )
        await stack.enter_async_context(client)
        yield replicators[0], stores


def create_complete_stream():
    stream = BlobStream(ATTEMPT, HEADER)
    stream.append_chunk(BODY)
    stream.mark_complete()
    return stream


@pytest.mark.parametrize("is_completed", [True, False], ids=["completed", "cancelled"])
def test_follower_writes_early_but_names_only_a_complete_stream(tmp_path, is_completed):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            stream = BlobStream(ATTEMPT, HEADER)
            task = asyncio.create_task(replicator.store_stream_on_majority(stream))
            await wait_until(lambda: any(path.stat().st_size for path in list_files(stores[1])))
            assert {path.suffix for store in stores for path in list_files(store)} == {".tmp"}
            if not is_completed:
                task.cancel()
                await wait_until(lambda: not any(map(list_files, stores)))
                return
            stream.append_chunk(BODY)
            stream.mark_complete()
            assert await task == EXPECTED_BLOB
            assert sum(map(is_stored, stores)) >= 2
            await wait_until(lambda: all(map(is_stored, stores)))

    asyncio.run(check())


@pytest.mark.parametrize(
    ("middlewares_by_index", "expected_index"),
    [
        pytest.param({1: [refuse_requests]}, 2, id="follower_refuses"),
        pytest.param({1: [stall_requests]}, 2, id="follower_stalls"),
        pytest.param({1: [lose_first_byte]}, 2, id="follower_stores_other_bytes"),
        pytest.param({1: [refuse_streams], 2: [refuse_requests]}, 1, id="second_copy_succeeds"),
    ],
)
def test_only_a_copy_with_the_right_digest_counts(tmp_path, middlewares_by_index, expected_index):
    async def check():
        async with start_replicas(tmp_path, middlewares_by_index) as (replicator, stores):
            blob = await replicator.store_stream_on_majority(create_complete_stream())
            assert blob == EXPECTED_BLOB
            assert list(map(is_stored, stores)) == [True, expected_index == 1, expected_index == 2]

    asyncio.run(check())


def test_followers_form_the_majority_if_the_local_disk_fails(tmp_path):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            stores[0].directory.touch()
            await replicator.store_stream_on_majority(create_complete_stream())
            assert all(map(is_stored, stores[1:]))

    asyncio.run(check())


def test_one_copy_is_not_a_majority(tmp_path):
    async def check():
        requests = []

        @web.middleware
        async def count_requests(request, handler):
            requests.append(request.method)
            return await handler(request)

        middlewares = {1: [refuse_requests], 2: [count_requests, refuse_requests]}
        async with start_replicas(tmp_path, middlewares) as (replicator, _):
            task = asyncio.create_task(
                replicator.store_stream_on_majority(create_complete_stream())
            )
            await wait_until(lambda: len(requests) >= 3 or task.done())
            assert not task.done()
            task.cancel()

    asyncio.run(check())


def test_hedged_local_write_stores_the_bytes_from_before_the_call_returned(tmp_path):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            data, is_disk_healed = bytearray(HEADER + BODY), threading.Event()
            write_blob, written_blobs = stores[0].write_known_blob, []

            def write_after_stall(blob, content):
                is_disk_healed.wait()
                write_blob(blob, content)
                written_blobs.append(blob)

            stores[0].write_known_blob = write_after_stall
            try:
                await replicator.store_on_majority(EXPECTED_BLOB, data, copy_to_all=False)
                data[0] ^= 1
            finally:
                is_disk_healed.set()
            await wait_until(lambda: written_blobs)
            assert all(map(is_stored, stores))

    asyncio.run(check())


def test_slow_sender_of_the_same_blob_delays_no_other(tmp_path):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            async with stores[1].lock_blob(EXPECTED_BLOB), stores[2].lock_blob(EXPECTED_BLOB):
                await replicator.store_on_majority(EXPECTED_BLOB, HEADER + BODY, copy_to_all=False)
            assert sum(map(is_stored, stores)) >= 2
            stores[0].delete_blob(EXPECTED_BLOB)
            async with stores[0].lock_blob(EXPECTED_BLOB):
                assert await replicator.load_blob(EXPECTED_BLOB) == HEADER + BODY

    asyncio.run(check())


@pytest.mark.parametrize("tensor_count", [1, 3000], ids=["short_header", "header_of_two_pieces"])
def test_worker_keeps_only_the_header_of_a_model(tmp_path, tensor_count):
    arrays = {f"{index:0400}": np.ones(100, np.float32) for index in range(tensor_count)}
    data = safetensors.numpy.save(arrays)

    async def load_header():
        async with start_replicas(tmp_path) as (replicator, stores):
            return await replicator._load_model_header(stores[1].write_blob(0, data))

    model = Model(asyncio.run(load_header()), len(data))

    assert model.tensors == Model(data).tensors
    with pytest.raises(ValueError, match="buffer"):
        model.get_values(0)


def test_worker_view_of_a_new_version_needs_no_model_file(tmp_path):
    rounds, store = MemoryCoordinator(Membership(5, 3)), BlobStore(tmp_path)
    config = SimpleNamespace(name="replica-1", authority_key=rounds.membership.authority_key)
    peers = SimpleNamespace(config=config, list_replicas=list)
    replicator = BlobReplicator(store, peers, should_hold_model=False)
    for data in rounds.blobs.values():
        store.write_blob(0, data)
    first_view = asyncio.run(replicator.load_view(rounds.state, None))
    rounds.complete_round()

    view = asyncio.run(replicator.load_view(rounds.state, first_view))

    assert not store.has_blob(view.state.head_manifest.model)
    assert view.base_model.tensors == rounds.view.base_model.tensors


def test_load_for_a_view_does_not_wait_for_a_stalled_disk(tmp_path):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            blob = stores[1].write_blob(ATTEMPT, HEADER)
            is_disk_healed, create_writer = threading.Event(), stores[0].create_writer
            stores[0].create_writer = lambda *args: is_disk_healed.wait() and create_writer(*args)
            try:
                assert await replicator.load_despite_disk_errors(blob) == HEADER
            finally:
                is_disk_healed.set()
            await wait_until(lambda: stores[0].has_blob(blob))

    asyncio.run(check())


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_fetch_skips_a_peer_whose_file_changed_after_it_was_served(tmp_path, corrupt_file):
    async def check():
        async with start_replicas(tmp_path) as (replicator, stores):
            stores[1].write_known_blob(EXPECTED_BLOB, HEADER + BODY)
            await replicator.load_blob(EXPECTED_BLOB)
            stores[2].write_known_blob(EXPECTED_BLOB, HEADER + BODY)
            for store in stores[:2]:
                corrupt_file(store.get_path(ATTEMPT, EXPECTED_BLOB.digest), len(HEADER))

            assert await replicator.load_blob(EXPECTED_BLOB) == HEADER + BODY
            assert [store.has_blob(EXPECTED_BLOB) for store in stores] == [True, False, True]

    asyncio.run(check())


def test_reader_that_never_waits_does_not_block_the_event_loop():
    async def record_events():
        stream, events = BlobStream(1, b"header"), []
        stream.append_chunk(b"block")
        stream.mark_complete()
        async for chunk in stream.iterate_chunks():
            events.append(bytes(chunk))
            asyncio.get_running_loop().call_soon(events.append, "callback")
        return events

    assert asyncio.run(record_events())[:3] == [b"header", "callback", b"block"]
