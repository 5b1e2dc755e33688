"""A publication whose commit the store completes only after the attempt's deadline."""

import asyncio

import pytest

from secagg.coordinator.ledger.tail import commit_tail
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import decode, encode
from secagg.storage.ledger.entry import Entry
from secagg.storage.store import MemoryStore
from tests.site.mock_coordinator import MockCoordinator


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PROM-20: a commit that was sent cannot be withdrawn"
)
def test_no_version_takes_effect_after_the_deadline(tmp_path):
    rounds = MockCoordinator(tmp_path / "federation").rounds
    deadline, applied_times = rounds.state.attempt.deadline, []
    rounds.complete_round()

    class StoreWithOutage(MemoryStore):
        async def compare_and_swap(self, *arguments):
            """The entry waits in the leader's log, and commits when the majority returns."""
            await super().compare_and_swap(*arguments)
            applied_times.append(deadline + 5)
            raise UnavailableError("the request timed out")

    entry = Entry(generation=1, offset=1, state=encode(rounds.state))
    state = decode(asyncio.run(commit_tail(StoreWithOutage(), 0, entry)).entry.state, ClusterState)

    assert state.head_manifest.version == 0 or max(applied_times) <= deadline
