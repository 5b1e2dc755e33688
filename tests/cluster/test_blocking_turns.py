"""How long a member without a leader may keep a peer from starting."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from secagg.cluster.restart_causes import MIN_BLOCKING_SECONDS, RestartCauses


def create_reports(*, is_verified, blocking_names=""):
    return {
        "a": SimpleNamespace(is_verified=False, blocking_names=frozenset()),
        "b": SimpleNamespace(is_verified=True, blocking_names=frozenset()),
        "c": SimpleNamespace(is_verified=is_verified, blocking_names=frozenset(blocking_names)),
    }


@pytest.mark.parametrize(
    ("has_peer_served", "expected_factors"), [(True, [1, 1, 1]), (False, [1, 2, 4])]
)
def test_turn_doubles_only_until_all_peers_serve(monkeypatch, has_peer_served, expected_factors):
    causes = object.__new__(RestartCauses)
    causes._name, causes._replica_names = "a", list("abc")
    causes._exchange, causes._max_blocking_seconds = SimpleNamespace(), MIN_BLOCKING_SECONDS
    causes._is_voter_with_leader = AsyncMock(return_value=False)
    poll_intervals = []

    async def advance_reports(seconds):
        causes._exchange.reports = (
            create_reports(is_verified=False, blocking_names="a")
            if poll_intervals
            else create_reports(is_verified=has_peer_served)
        )
        poll_intervals.append(seconds)

    monkeypatch.setattr(asyncio, "sleep", advance_reports)
    for factor in expected_factors:
        poll_intervals.clear()
        asyncio.run(causes._wait_for_blocked_peer())
        assert sum(poll_intervals[1:]) == factor * MIN_BLOCKING_SECONDS
