"""A distant node derives pairwise seeds only if that takes longer than reaching it."""

import asyncio
from types import SimpleNamespace

import pytest

from secagg.coordinator.unmasking import PairwiseMasks, derive_pairwise_masks
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.sharing.recovery import DroppedSite
from secagg.protocol.wire import encode
from tests.coordinator.test_distant_replicas import create_distances

NEIGHBOR_KEYS = dict.fromkeys(range(108), bytes(32))


@pytest.mark.parametrize(
    ("dropped_count", "expected_names"),
    [(30, {"local", "near"}), (300, {"local", "near", "distant"})],
)
def test_seed_requests_go_to_the_nodes_that_repay_their_distance(dropped_count, expected_names):
    names = set()

    async def request(node, method, path, body):
        names.add(node.name)
        return encode(PairwiseMasks(MaskSeeds(b"", b""), b""))

    peers = SimpleNamespace(
        connected_nodes=[SimpleNamespace(name=name) for name in ("local", "near", "distant")],
        distances=create_distances({"near": 0.001, "distant": 0.15}),
        get_worker_endpoint=lambda node: node,
        client=SimpleNamespace(request=request),
    )
    sites = [DroppedSite(position, bytes(32), NEIGHBOR_KEYS) for position in range(dropped_count)]

    asyncio.run(derive_pairwise_masks(SimpleNamespace(peers=peers), bytes(32), 0, sites))

    assert names == expected_names
