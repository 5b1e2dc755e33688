"""The total time of a blob's copy is limited only once no commit waits for it."""

import asyncio
from types import SimpleNamespace

from secagg.coordinator import replication
from secagg.coordinator.distances import Distances
from secagg.protocol.wire import create_blob_ref
from secagg.storage.blobs import BlobStore

STALL_SECONDS = 0.01


def test_required_copy_outlasts_the_limit_and_a_background_copy_does_not(tmp_path, monkeypatch):
    monkeypatch.setattr(replication, "_STALL_SECONDS", STALL_SECONDS)
    replicas = [SimpleNamespace(name=name) for name in ("own", "slow", "trickling")]
    is_cancelled = asyncio.Event()

    async def send_request(endpoint, *arguments, **options):
        try:
            await asyncio.sleep(10 * STALL_SECONDS if endpoint.name == "slow" else 3600)
        except asyncio.CancelledError:
            assert endpoint.name == "trickling"
            is_cancelled.set()
            raise

    peers = SimpleNamespace(
        config=replicas[0],
        client=SimpleNamespace(request=send_request),
        list_replicas=lambda: replicas,
        majority_size=2,
        distances=Distances(),
        get_worker_endpoint=lambda replica: replica,
    )

    async def store_blob():
        replicator = replication.BlobReplicator(BlobStore(tmp_path), peers)
        await replicator.store_on_majority(create_blob_ref(1, b"sum"), b"sum", copy_to_all=True)
        await asyncio.wait_for(is_cancelled.wait(), 30)

    asyncio.run(store_blob())


def test_only_the_newest_background_copies_wait_for_a_paused_replica(tmp_path):
    replicas = [SimpleNamespace(name=name) for name in ("own", "healthy", "paused")]
    contents, pending_contents = [bytes([index]) for index in range(50)], []

    async def store_copy(replica, blob, data):
        if replica.name == "paused":
            pending_contents.append(data)
            try:
                await asyncio.Future()
            finally:
                pending_contents.remove(data)

    async def store_blobs():
        peers = SimpleNamespace(
            config=replicas[0],
            list_replicas=lambda: replicas,
            majority_size=2,
            distances=Distances(),
        )
        replicator = replication.BlobReplicator(BlobStore(tmp_path), peers)
        replicator._store = store_copy
        for data in contents:
            await replicator.store_on_majority(create_blob_ref(1, data), data, copy_to_all=True)
        await asyncio.sleep(0)
        assert pending_contents == contents[-16:]

    asyncio.run(store_blobs())


def test_copy_of_a_base_outlives_the_requests_that_wait_for_it(tmp_path):
    store, may_finish, copies = BlobStore(tmp_path), asyncio.Event(), []
    peers = SimpleNamespace(config=SimpleNamespace(name="a"), list_replicas=list)
    blob, replicator = store.write_blob(0, b"base"), replication.BlobReplicator(store, peers)

    async def store_slowly(blob, data, copy_to_all):
        copies.append(blob)
        await may_finish.wait()

    async def repeat_request():
        assert [await replicator.replicate_blob(blob, 0.01) for _ in range(3)] == [False] * 3
        may_finish.set()
        assert [await replicator.replicate_blob(blob, 60) for _ in range(2)] == [True] * 2

    replicator.store_on_majority = store_slowly
    asyncio.run(repeat_request())
    assert copies == [blob]


def test_slow_repair_asks_no_second_peer(tmp_path, monkeypatch):
    monkeypatch.setattr(replication, "_HEDGE_SECONDS", STALL_SECONDS)
    replicas = [SimpleNamespace(name=name) for name in "abc"]
    peers = SimpleNamespace(
        config=replicas[0], list_replicas=lambda: replicas, distances=Distances()
    )
    replicator, names = replication.BlobReplicator(BlobStore(tmp_path), peers), []

    async def fetch_slowly(node, blob, has_response, is_urgent):
        names.append(node.name)
        has_response.set()
        await asyncio.sleep(20 * STALL_SECONDS)
        replicator.local.write_known_blob(blob, b"delta")

    replicator._fetch = fetch_slowly
    asyncio.run(replicator.verify_blob(create_blob_ref(1, b"delta")))
    assert names == ["b"]
