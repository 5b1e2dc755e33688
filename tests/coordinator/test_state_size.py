"""A state that approaches the store's transaction limit stops growing, and the leader lives on."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from secagg.coordinator.leader import driver as driver_module
from secagg.coordinator.link_messages import Hints
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref

STATE = ClusterState(
    head=b"",
    signed_policy=b"",
    roster=create_blob_ref(0, b""),
    settings=Settings(),
    revealed_sets=(bytes(4 * 8000),) * 24,
)


@pytest.fixture
def driver(monkeypatch):
    leader = MagicMock(view=SimpleNamespace(state=STATE, run=None), collection=None)
    monkeypatch.setattr(driver_module, "Leader", lambda *_: leader)
    store = MagicMock(states={"default": STATE}, commit_proposal=AsyncMock())
    return driver_module.Driver(MagicMock(job="default"), store, MagicMock(), MagicMock(), Hints())


def submit_state(driver, state):
    async def submit_and_apply():
        task = asyncio.create_task(driver._submit(lambda view: Proposal(state)))
        await asyncio.sleep(0)
        await driver._apply_next_change()
        await task

    asyncio.run(submit_and_apply())


def test_large_state_accepts_only_a_change_that_adds_nothing(driver):
    with pytest.raises(ConfigurationError, match="expected at most 655360"):
        submit_state(driver, replace(STATE, signed_waivers=(bytes(300),)))
    driver._store.commit_proposal.assert_not_called()

    submit_state(driver, replace(STATE, settings=Settings(paused=True)))

    driver._store.commit_proposal.assert_called_once()


@pytest.mark.parametrize(
    "changes", [{"signed_revocations": (bytes(300),)}, {"roster": create_blob_ref(0, bytes(999))}]
)
def test_large_state_accepts_a_revocation(driver, changes):
    submit_state(driver, replace(STATE, **changes))

    driver._store.commit_proposal.assert_called_once()


def test_large_state_opens_no_attempt_and_names_the_remedy(driver):
    driver.leader.plan_step.return_value = Proposal(replace(STATE, attempt_count=1))

    assert not asyncio.run(driver._plan_step())

    driver._store.commit_proposal.assert_not_called()
    assert "secagg retry allow" in driver.leader.scheduler.waiting_reason
