"""The memory that a worker needs for an attempt's reports."""

import asyncio
from types import SimpleNamespace

import pytest

from secagg.coordinator.replication import BlobReplicator
from secagg.protocol.rounds.state import Phase
from secagg.storage.blobs import BlobStore
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_cluster import MemoryCluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="HANG-152: each process loads all reports"
)
def test_worker_without_sites_holds_no_copy_of_the_reports(tmp_path):
    cluster, store = MemoryCluster(membership := get_membership(8, 6)), BlobStore(tmp_path)
    while cluster.view.run is None or cluster.view.run.state.phase is not Phase.SIZE_REVEAL:
        cluster.run_step()
    [table] = cluster.view.run.state.report_tables
    for data in cluster.view.blobs.values():
        for attempt in (0, table.blob.attempt):
            store.write_blob(attempt, data)
    config = SimpleNamespace(name="replica-1", authority_key=membership.authority_key)
    peers = SimpleNamespace(config=config, list_replicas=list)
    replicator = BlobReplicator(store, peers, should_hold_model=False)

    view = asyncio.run(replicator.load_view(cluster.view.state, None))

    assert table.blob.digest not in view.blobs
