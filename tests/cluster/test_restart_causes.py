"""When a member resigns etcd's leadership, and when it changes its election timeout."""

import asyncio
import contextlib
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from secagg.cluster import election_timeout, restart_causes
from secagg.cluster.admission import DiskCondition, GuardState, Report
from secagg.cluster.election_timeout import ElectionTimeout
from secagg.cluster.restart_causes import RestartCauses, find_resignation_cause
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import MemberStatus

MAX_PROBE_COUNT = 20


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
            state=GuardState(),
            condition=DiskCondition.PRESENT,
            is_verified=name in verified_names,
            degradations=degradations_by_reporter.get(name, {}),
        )
        for name in "abc"
    }

    assert find_resignation_cause("a", reports, 3, isolated_seconds) == expected_cause


def test_degraded_leader_resigns_only_once_a_commit_fails(monkeypatch):
    monkeypatch.setattr(restart_causes, "_RESIGNATION_POLL_SECONDS", 0)
    monkeypatch.setattr(restart_causes, "PROBE_SECONDS", 0)
    monkeypatch.setattr(restart_causes, "find_resignation_cause", lambda *_: "its link is slow")
    gateway = SimpleNamespace(
        get_status=AsyncMock(return_value=MemberStatus(leader=1, header={"member_id": 1})),
        call_method=AsyncMock(side_effect=[{}, {}, UnavailableError("no reply")]),
    )
    monkeypatch.setattr(restart_causes, "EtcdRevocationList", lambda *_: None)
    directory = SimpleNamespace(config=SimpleNamespace(name="a"))
    causes = RestartCauses(
        directory, {"a": gateway}, SimpleNamespace(path=Path()), SimpleNamespace(reports={})
    )

    restart = asyncio.run(causes._wait_for_resignation())

    assert restart.reason == "it leads etcd, but its link is slow"
    assert gateway.call_method.await_count == 3


def test_timeout_stays_short_if_the_disk_recovers_before_a_restart_is_possible(monkeypatch):
    fsync_seconds = [0.01] * 5 + [7.0] * 10

    async def get_status():
        if not fsync_seconds:
            raise StopAsyncIteration
        return MemberStatus(header={"member_id": 1})

    monkeypatch.setattr(election_timeout, "PROBE_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(election_timeout, "measure_fsync_seconds", lambda _: fsync_seconds.pop())
    monkeypatch.setattr(restart_causes, "EtcdRevocationList", lambda *_: None)
    directory = SimpleNamespace(config=SimpleNamespace(name="a"))
    gateways = {"a": SimpleNamespace(get_status=get_status)}
    exchange = SimpleNamespace(is_verified=False)
    causes = RestartCauses(directory, gateways, SimpleNamespace(path=Path()), exchange)
    causes._can_restart = AsyncMock(side_effect=[False] * 8 + [True])  # The slow probes 3 to 10.
    monkeypatch.setattr(restart_causes, "_RESIGNATION_POLL_SECONDS", 0)

    with contextlib.suppress(StopAsyncIteration):
        asyncio.run(causes._wait_for_new_timeout())

    assert causes.election_timeout.milliseconds == 500


def run_probes(monkeypatch, milliseconds, fsync_seconds, names_with_leader):
    """Return the election timeout of member "a" after at most `MAX_PROBE_COUNT` probes."""
    monkeypatch.setattr(election_timeout, "PROBE_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(election_timeout, "measure_fsync_seconds", lambda path: fsync_seconds)
    probed_names = []

    def create_gateway(name):
        async def get_status():
            probed_names.append(name)
            if probed_names.count("a") > MAX_PROBE_COUNT:
                raise StopAsyncIteration
            if name not in names_with_leader:
                raise UnavailableError("no reply")
            return MemberStatus(leader=9, raft_term=2, header={"member_id": 1})

        return SimpleNamespace(get_status=get_status)

    timeout = ElectionTimeout("a", {name: create_gateway(name) for name in "abc"}, None)
    timeout.milliseconds = milliseconds
    with contextlib.suppress(StopAsyncIteration):
        asyncio.run(timeout.wait_for_change(AsyncMock(return_value=True)))
    return timeout.milliseconds


@pytest.mark.parametrize(
    ("milliseconds", "fsync_seconds", "names_with_leader", "expected_milliseconds"),
    [
        pytest.param(500, 5.0, "", 20_000, id="no_member_has_a_leader"),
        pytest.param(500, 5.0, "bc", 500, id="the_others_have_a_leader"),
        pytest.param(500, 0.01, "", 500, id="fast_disk_without_a_quorum"),
        pytest.param(20_000, 5.0, "abc", 20_000, id="still_slow"),
        pytest.param(20_000, 0.01, "abc", 500, id="recovered"),
        pytest.param(20_000, 0.01, "", 500, id="recovered_without_a_leader"),
    ],
)
def test_election_timeout_is_long_only_while_an_election_needs_it(
    monkeypatch, milliseconds, fsync_seconds, names_with_leader, expected_milliseconds
):
    result = run_probes(monkeypatch, milliseconds, fsync_seconds, names_with_leader)

    assert result == expected_milliseconds
