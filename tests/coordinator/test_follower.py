"""A starting worker delays sites instead of refusing them, but only for a limited time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from secagg.coordinator import replica_links
from secagg.coordinator.link_messages import LeaderUpdate
from secagg.coordinator.peers import Peers
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.protocol.wire import encode
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import MemoryCoordinator


def test_wait_for_first_leader_requires_a_leader_and_a_view(monkeypatch):
    monkeypatch.setattr(replica_links, "_START_UP_SECONDS", 3600.0)

    async def run_test():
        follower = ReplicaLinks(MagicMock(), is_worker=True)
        task = asyncio.create_task(follower.wait_for_first_leader())
        for name, value in (("views", {"default": object()}), ("epoch", 1)):
            await asyncio.sleep(0.01)
            assert not task.done()
            setattr(follower, name, value)
            follower.changed.notify()
        await asyncio.wait_for(task, 30)

    asyncio.run(run_test())


def test_wait_for_first_leader_ends_without_a_leader(monkeypatch):
    monkeypatch.setattr(replica_links, "_START_UP_SECONDS", 0.01)
    follower = ReplicaLinks(MagicMock(), is_worker=True)

    asyncio.run(asyncio.wait_for(follower.wait_for_first_leader(), 30))

    assert not follower.is_ready


@pytest.mark.parametrize(
    ("sender", "epoch", "is_replica", "is_adopted"),
    [
        pytest.param("other", 0, True, False, id="former_leader"),
        pytest.param("other", 3, True, True, id="leader"),
        pytest.param("own", 0, True, True, id="own_store"),
        pytest.param("other", 0, False, True, id="aggregator_without_a_store"),
    ],
)
def test_replica_does_not_start_from_the_state_of_a_peer_that_may_lag(
    sender, epoch, is_replica, is_adopted
):
    peers = MagicMock(config=SimpleNamespace(name="own", address=None, is_replica=is_replica))
    follower, link = ReplicaLinks(peers, is_worker=True), MagicMock()
    link.replica.name = sender
    state = MemoryCoordinator(get_membership(5, 3)).state

    follower._apply_update(link, LeaderUpdate(epoch=epoch, states=(encode(state),)))

    assert bool(follower.states) is is_adopted


@pytest.mark.parametrize(
    ("is_worker", "epoch", "expected"), [(True, 0, "slow"), (True, 3, None), (False, 0, None)]
)
def test_one_verdict_suffices_only_for_a_worker_without_a_leader(is_worker, epoch, expected):
    replicas = [SimpleNamespace(name=name) for name in ("own", "other", "third")]
    config = SimpleNamespace(name="own", address=None, is_replica=True, replicas=replicas)
    follower = ReplicaLinks(Peers(config, None), is_worker=is_worker)

    follower._apply_update(
        MagicMock(replica=replicas[1]), LeaderUpdate(epoch=epoch, verdicts={"own": "slow"})
    )

    assert follower.degradation == expected
