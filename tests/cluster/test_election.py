"""Elections on demand: with real members whose own timeout is too long, and with mock members."""

import asyncio
import contextlib
import signal
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from secagg.administration.authority.ports import allocate_loopback_address
from secagg.cluster import leader_transfer
from secagg.cluster.election import ElectingGateway, encode_timeout_now
from secagg.cluster.local_store import open_local_store
from secagg.concurrency import wait_until_cancelled
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import MemberStatus
from secagg.storage.store import ConflictError
from tests.support import replica_group
from tests.support.replica_group import create_replicas, sort_leader_first, start_replicas

LONGEST_TIMEOUT_PREAMBLE = """
from secagg.cluster import etcd_process
etcd_process.ELECTION_MILLISECONDS = 50_000
build_etcd_command = etcd_process.build_etcd_command
etcd_process.build_etcd_command = lambda *arguments: [
    *build_etcd_command(*arguments), "--initial-election-tick-advance=false"
]
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_cluster_starts_and_fails_over_before_etcds_own_timeout(
    tmp_path, monkeypatch, signal_number
):
    monkeypatch.setattr(replica_group, "TIMEOUT_SECONDS", 45)
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas, preamble=LONGEST_TIMEOUT_PREAMBLE)
        leader, follower, other = sort_leader_first(replicas)

        leader.send_signal(signal_number)
        with contextlib.suppress(ConflictError):  # A second copy conflicts with the first.
            follower.call_store(lambda store: store.compare_and_swap("key", 0, b"value"))

        assert other.call_store(lambda store: store.get("key")).value == b"value"


def test_replica_with_slow_commits_takes_etcds_leadership(tmp_path, monkeypatch):
    monkeypatch.setattr(leader_transfer, "_MIN_COMMIT_SECONDS", 0.0)

    async def commit_until_leading(store):
        revision = 0
        async with asyncio.timeout(30):
            while (status := await store._gateway.get_status(10.0)).leader != status.member_id:
                with contextlib.suppress(ConflictError):  # A second copy conflicts with the first.
                    await store.compare_and_swap("key", revision, b"value")
                revision = (await store.get("key")).revision

    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas, preamble=LONGEST_TIMEOUT_PREAMBLE)
        _, follower, other = sort_leader_first(replicas)

        follower.call_store(commit_until_leading)

        assert sort_leader_first(replicas)[0] is follower
        assert other.call_store(lambda store: store.get("key")).value == b"value"


@pytest.mark.parametrize("is_suspected", [False, True])
def test_suspected_replica_leaves_etcds_leadership_alone(tmp_path, monkeypatch, is_suspected):
    monkeypatch.setattr(leader_transfer, "_MIN_COMMIT_SECONDS", 0.0)
    commit, take_leadership = AsyncMock(return_value={"succeeded": True}), AsyncMock()
    monkeypatch.setattr(leader_transfer.ElectingGateway, "call_with_resend", commit)
    monkeypatch.setattr(leader_transfer.CommittingGateway, "_take_leadership", take_leadership)

    async def commit_values(directory):
        store = open_local_store(directory, lambda: is_suspected)
        for _ in range(5):
            await store._gateway.call_with_resend("kv/txn", {})
        await store.close()

    with create_replicas(tmp_path) as replicas:
        asyncio.run(commit_values(replicas[0].directory))

    assert take_leadership.called != is_suspected


class MockMember:
    def __init__(self, member_id, *, leader_id=1, is_up=True, can_read=False, cluster_id=9):
        header = {"member_id": member_id, "cluster_id": cluster_id}
        self.status = MemberStatus(leader=leader_id, raft_term=4, header=header)
        self.is_up, self.can_read = is_up, can_read

    async def get_status(self, timeout_seconds):
        if not self.is_up:
            raise UnavailableError("connection refused")
        return self.status

    async def call_method(self, method, request):
        if not self.can_read:
            await wait_until_cancelled()


def list_messages(members, check_count=1):
    """The local member is that of b. Return the receiver and the bytes of each Raft message."""
    addresses = [allocate_loopback_address(name) for name in "abc"]
    config = SimpleNamespace(
        name="b", replicas=addresses, listen_host="127.0.0.1", listen_ports=addresses[1].ports
    )
    gateway, messages = ElectingGateway(config, None), []

    async def record_message(name, cluster_id, version, message):
        messages.append((name, message))

    gateway._get_gateway = dict(zip("abc", members, strict=True)).get
    gateway._send_raft_message = record_message
    for _ in range(check_count):
        asyncio.run(gateway._replace_lost_leader(1.0))
    return messages


def test_members_take_turns_with_rising_terms_until_one_wins():
    members = [MockMember(1, is_up=False), MockMember(2), MockMember(3)]

    assert list_messages(members, 3) == [
        ("b", encode_timeout_now(2, 5)),
        ("c", encode_timeout_now(3, 7)),
        ("b", encode_timeout_now(2, 9)),
    ]


@pytest.mark.parametrize(
    ("is_leader_up", "third_options"),
    [
        pytest.param(True, {}, id="slow_leader"),
        pytest.param(False, {"can_read": True}, id="only_this_member_is_cut_off"),
        pytest.param(False, {"is_up": False}, id="no_majority"),
        pytest.param(False, {"cluster_id": 8}, id="other_generation"),
        pytest.param(False, {"leader_id": 3}, id="already_elected"),
    ],
)
def test_no_election_starts_unless_it_is_needed_and_possible(is_leader_up, third_options):
    members = [MockMember(1, is_up=is_leader_up), MockMember(2), MockMember(3, **third_options)]

    assert list_messages(members) == []


@given(st.integers(1, 2**64 - 1), st.integers(1, 2**64 - 1))
def test_message_consists_of_four_protobuf_varint_fields(member_id, term):
    values, value, shift = [], 0, 0
    for byte in encode_timeout_now(member_id, term):
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            values.append(value)
            value = shift = 0

    assert values == [0x08, 14, 0x10, member_id, 0x18, member_id, 0x20, term]
