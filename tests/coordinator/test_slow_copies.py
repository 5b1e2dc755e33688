"""The total time of a blob's copy is limited only once no commit waits for it."""

import asyncio
from types import SimpleNamespace

from secagg.coordinator import replication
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
        get_worker_endpoint=lambda replica: replica,
    )

    async def store_blob():
        replicator = replication.BlobReplicator(BlobStore(tmp_path), peers)
        await replicator.store_on_majority(create_blob_ref(1, b"sum"), b"sum", copy_to_all=True)
        await asyncio.wait_for(is_cancelled.wait(), 30)

    asyncio.run(store_blob())
