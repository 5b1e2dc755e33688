"""A new leader lists a silent replica for twice as long as the processes keep their links to it."""

import pytest

from secagg.coordinator.replication import BlobReplicator
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world


@pytest.mark.parametrize("seed", range(3))
def test_checkpoints_after_a_takeover_avoid_the_lost_leader(monkeypatch, seed):
    target_names, store_blob = set(), BlobReplicator._store
    layout = Layout(
        replica_count=5,
        site_count=10,
        sample_size=10,
        min_survivors=7,
        parameter_count=2**14,
        round_seconds=20,
    )

    def record_target(replicator, replica, blob, data):
        if world.phase == "upload" and blob.size >= 4 * layout.parameter_count:
            target_names.add(replica.name)
        return store_blob(replicator, replica, blob, data)

    with open_world(seed, layout) as world:
        world.wait_for_version(1, layout.round_seconds)
        assert world.run_for(layout.round_seconds, lambda: world.phase == "shares")
        monkeypatch.setattr(BlobReplicator, "_store", record_target)
        (lost_node := world.leader).isolate(layout.round_seconds)
        world.wait_for_version(2, layout.round_seconds)

    assert len(target_names) >= 3
    assert lost_node.name not in target_names
