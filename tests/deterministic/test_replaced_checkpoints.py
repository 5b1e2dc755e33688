"""The fault schedules keep every promise if last checkpoints replace periodic ones."""

import asyncio

import pytest

from secagg.coordinator.ingest import checkpoints, state
from secagg.coordinator.replication import BlobReplicator
from tests.deterministic.schedules import run_schedule

REPLICATION_SECONDS = 0.5


@pytest.fixture
def abandoned_slots(monkeypatch):
    """Start a slow checkpoint after each addition. Return the slots of the abandoned ones."""
    slots, replicate = [], checkpoints._replicate_draft
    abandon = state.IngestState.abandon_incomplete_checkpoint

    async def replicate_slowly(services, draft):
        await asyncio.sleep(REPLICATION_SECONDS)
        return await replicate(services, draft)

    def record_abandonment(ingest_state, now):
        pending_slots = ingest_state.pending_slots
        abandon(ingest_state, now)
        slots.extend(pending_slots - ingest_state.pending_slots)

    monkeypatch.setattr(state, "_CHECKPOINT_FRACTION", 0.0)
    monkeypatch.setattr(BlobReplicator, "is_peer_distant", True)
    monkeypatch.setattr(checkpoints, "_replicate_draft", replicate_slowly)
    monkeypatch.setattr(state.IngestState, "abandon_incomplete_checkpoint", record_abandonment)
    return slots


@pytest.mark.parametrize("kind", ["minority", "mixed", "rival_leader"])
def test_schedules_keep_every_promise(abandoned_slots, kind):
    for seed in range(3):
        assert run_schedule(kind, seed).checker.head_version >= 1

    assert abandoned_slots
