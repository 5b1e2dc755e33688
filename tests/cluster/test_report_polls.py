"""A supervisor polls its peers and etcd less often only while nothing is wrong."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from secagg.cluster.peer_messages import Report, ReportRequest
from secagg.cluster.reports import ReportExchange


def count_intervals(monkeypatch, peer_changes, *, has_leader=True, degradations=None, request=None):
    """`peer_changes` are fields of the report of replica c, or None if it is unreachable."""
    config = SimpleNamespace(name="a", replicas=[SimpleNamespace(name=name) for name in "abc"])
    disk = SimpleNamespace(rejected_ids=frozenset(), evidence=Mock(), entry_count=0)
    exchange = ReportExchange(config, disk, None, lambda: degradations or {})
    exchange.start, exchange.has_leader = "current", has_leader
    fields = {"start": "current", "has_leader": True}
    exchange.reports = {name: Report(name=name, **fields) for name in "ab"}
    if peer_changes is not None:
        exchange.reports["c"] = Report(name="c", **fields | peer_changes)
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())
    sleep.side_effect = lambda seconds: request and exchange.answer_request(request)
    asyncio.run(exchange.wait_for_next_poll(0.5))
    return sleep.await_count


def test_steady_cluster_is_polled_in_every_sixteenth_interval(monkeypatch):
    assert count_intervals(monkeypatch, {}, request=ReportRequest(is_steady=True)) == 16


@pytest.mark.parametrize(
    ("peer_changes", "options"),
    [
        pytest.param(None, {}, id="unreachable_peer"),
        pytest.param({"start": "other"}, {}, id="other_generation"),
        pytest.param({"has_leader": False}, {}, id="leaderless_peer"),
        pytest.param({"is_coordinating": True}, {}, id="rebuild"),
        pytest.param({"is_restart_planned": True}, {}, id="planned_restart"),
        pytest.param({"degradations": {"a": "it is slow"}}, {}, id="verdict_of_a_peer"),
        pytest.param({}, {"has_leader": False}, id="leaderless"),
        pytest.param({}, {"degradations": {"a": "it is slow"}}, id="own_verdict"),
        pytest.param({}, {"request": ReportRequest(is_steady=False)}, id="peer_knows_of_a_fault"),
    ],
)
def test_any_fault_restores_the_short_interval(monkeypatch, peer_changes, options):
    assert count_intervals(monkeypatch, peer_changes, **options) == 1
