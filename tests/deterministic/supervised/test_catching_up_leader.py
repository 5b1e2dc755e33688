"""A replica that must still download the model neither wins an election nor blocks commands."""

import asyncio
import contextlib

from secagg.coordinator.leader import leadership
from secagg.coordinator.replication import BlobReplicator
from secagg.storage.blobs import BlobStore
from tests.deterministic import faults
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.test_staged_faults import open_idle_world

CLAIM_DELAY_SECONDS = 3.0
DOWNLOAD_SECONDS = 60.0


def delay_calls(monkeypatch, owner, name, seconds, should_delay):
    method = getattr(owner, name)

    async def call_later(self, *arguments):
        if should_delay(self, *arguments):
            await asyncio.sleep(seconds)
        return await method(self, *arguments)

    monkeypatch.setattr(owner, name, call_later)


@contextlib.contextmanager
def open_election(monkeypatch):
    """Yield the world after the loss of its leader, and two replicas. The first lacks the model."""
    with open_idle_world() as (world, (leader, empty, complete)):
        model, epoch = world.checker.state.base_manifest.model, world.checker.state.epoch

        def is_download(blobs, *arguments):
            is_requested = model in arguments or any(
                isinstance(item, list) and model in item for item in arguments
            )
            return blobs._peers.config.name == empty.name and is_requested

        def is_complete(replica, tail):
            return replica._services.config.name == complete.name

        for name in ("_fetch", "fetch_batch", "_load_or_download"):
            delay_calls(monkeypatch, BlobReplicator, name, DOWNLOAD_SECONDS, is_download)
        procedures.stop_replica(world, empty)
        BlobStore(empty.directory.blob_directory).delete_blob(model)
        empty.start_service()
        world.wait_until(lambda: procedures.is_voter(world, empty), 30, f"{empty} votes")
        world.run_for(5.0)  # It must have heard the leader, or it awaits that one first.
        delay_calls(
            monkeypatch, leadership.Leadership, "_wait_for_chain", CLAIM_DELAY_SECONDS, is_complete
        )
        faults.crash(world, leader, 1000.0)
        world.wait_until(lambda: world.checker.state.epoch > epoch, 30, "a replica leads")
        yield world, empty, complete


def test_replica_without_the_model_leaves_the_claim_to_a_slower_one(monkeypatch):
    with open_election(monkeypatch) as (world, _, complete):
        assert world.checker.state.leader == complete.name


def test_leader_serves_commands_while_it_downloads_the_model(monkeypatch):
    monkeypatch.setattr(leadership, "_DEFERRED_CLAIM_SECONDS", 0.0)
    with open_election(monkeypatch) as (world, empty, _):
        assert world.run_command(world.operator, "pause", world.federation.path)

        state = world.checker.state
        assert state.leader == empty.name and state.settings.paused
        assert not BlobStore(empty.directory.blob_directory).has_blob(state.base_manifest.model)
