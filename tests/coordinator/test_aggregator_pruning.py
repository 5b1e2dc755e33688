"""Only a replica keeps the uploaded files that no recent version or state names."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from secagg.coordinator.core.pruning import BlobPruner
from secagg.storage.blobs import BlobStore
from tests.coordinator.test_compaction_rules import create_services


@pytest.mark.parametrize("is_replica", [False, True])
def test_only_a_replica_keeps_a_replaced_base(tmp_path, is_replica):
    store = BlobStore(tmp_path / "blobs")
    old_base, recent_base, next_base, roster, renewals = (
        store.write_blob(0, bytes([index])) for index in range(5)
    )
    models = [store.write_blob(attempt, b"model") for attempt in range(9)]
    manifests = [SimpleNamespace(version=blob.attempt, model=blob, blobs=[blob]) for blob in models]
    manifests[1].blobs.append(old_base)
    manifests[7].blobs.append(recent_base)
    services = create_services(store, manifests)
    services.config.is_replica, services.staging = is_replica, mock.Mock()
    state = SimpleNamespace(
        head_manifest=manifests[-1],
        base_manifest=SimpleNamespace(model=next_base, frozen=None),
        roster=roster,
        renewals=renewals,
        ended_attempt=8,
        first_prunable_attempt=1,
    )

    asyncio.run(BlobPruner(services)._prune(state, 8))

    assert store.has_blob(old_base) == is_replica
    assert all(map(store.has_blob, (recent_base, next_base, roster, renewals)))
