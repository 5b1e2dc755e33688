"""A starting worker delays sites instead of refusing them, but only for a limited time."""

import asyncio
from unittest.mock import MagicMock

from secagg.coordinator import follower as follower_module
from secagg.coordinator.follower import Follower


def test_wait_for_first_leader_requires_a_leader_and_a_view(monkeypatch):
    monkeypatch.setattr(follower_module, "_START_UP_SECONDS", 3600.0)

    async def run_test():
        follower = Follower(MagicMock(), MagicMock(), is_worker=True)
        task = asyncio.create_task(follower.wait_for_first_leader())
        for name, value in (("view", object()), ("epoch", 1)):
            await asyncio.sleep(0.01)
            assert not task.done()
            setattr(follower, name, value)
            follower.changed.notify()
        await asyncio.wait_for(task, 30)

    asyncio.run(run_test())


def test_wait_for_first_leader_ends_without_a_leader(monkeypatch):
    monkeypatch.setattr(follower_module, "_START_UP_SECONDS", 0.01)
    follower = Follower(MagicMock(), MagicMock(), is_worker=True)

    asyncio.run(asyncio.wait_for(follower.wait_for_first_leader(), 30))

    assert not follower.is_ready
