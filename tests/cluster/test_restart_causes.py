"""When a member resigns etcd's leadership."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from secagg.cluster import restart_causes
from secagg.cluster.peer_messages import Report
from secagg.cluster.restart_causes import RestartCauses, find_resignation_cause
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import MemberStatus


@pytest.mark.parametrize(
    ("degradations_by_reporter", "verified_names", "isolated_seconds", "expected_cause"),
    [
        pytest.param({}, "abc", 0, None, id="healthy"),
        pytest.param({"a": {"a": "slow"}}, "abc", 0, "slow", id="own_children"),
        pytest.param({"b": {"a": "slow"}}, "abc", 0, "slow", id="only_a_peer_knows"),
        pytest.param({"a": {"b": "slow"}}, "abc", 0, None, id="another_node"),
        pytest.param({"b": {"a": "slow"}}, "ab", 0, None, id="needed_for_the_quorum"),
        pytest.param({}, "a", 9, None, id="briefly_isolated"),
        pytest.param(
            {}, "a", 10, "it has reached no quorum of supervisors for 10 s", id="isolated"
        ),
    ],
)
def test_resignation(degradations_by_reporter, verified_names, isolated_seconds, expected_cause):
    reports = {
        name: Report(
            name=name,
            start="running" if name in verified_names else None,
            degradations=degradations_by_reporter.get(name, {}),
        )
        for name in "abc"
    }

    assert find_resignation_cause("a", reports, 3, isolated_seconds) == expected_cause


def test_degraded_leader_resigns_only_once_a_commit_fails(monkeypatch):
    monkeypatch.setattr(restart_causes, "_POLL_SECONDS", 0)
    monkeypatch.setattr(restart_causes, "PROBE_SECONDS", 0)
    monkeypatch.setattr(restart_causes, "find_resignation_cause", lambda *_: "its link is slow")
    gateway = SimpleNamespace(
        get_status=AsyncMock(return_value=MemberStatus(leader=1, header={"member_id": 1})),
        call_method=AsyncMock(side_effect=[{}, {}, UnavailableError("no reply")]),
    )
    monkeypatch.setattr(restart_causes, "EtcdRevocationList", lambda *_: None)
    directory = SimpleNamespace(config=SimpleNamespace(name="a", replicas="abc"))
    causes = RestartCauses(directory, gateway, SimpleNamespace(reports={}, majority_size=2), Path())

    restart = asyncio.run(causes._wait_for_resignation())

    assert restart.reason == "it leads etcd, but its link is slow"
    assert gateway.call_method.await_count == 3
