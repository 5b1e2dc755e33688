"""The replicas' child is `sleep`, so a revoked one never learns of it and keeps running."""

import asyncio
import base64
import contextlib
import os
import random
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from secagg.administration.authority import Authority
from secagg.administration.nodes import write_node_directory
from secagg.administration.ports import allocate_loopback_address
from secagg.cluster import membership
from secagg.cluster.etcd_process import get_client_url
from secagg.cluster.eviction import EVICTION_POLL_SECONDS, Eviction
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.errors import UnavailableError
from secagg.identity.certificates import compute_key_digest, encode_certificate, load_certificate
from secagg.identity.issuance import CertificateRequest
from secagg.identity.revocations import store_revocations
from secagg.identity.tls import create_peer_client_context
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.storage.etcd_gateway import EtcdGateway
from tests.support.replica_group import (
    SHORT_ABSENCE_PREAMBLE,
    TIMEOUT_SECONDS,
    assert_all_are_voters,
    close_on_exit,
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
)

NO_PROMOTION_PREAMBLE = """
import asyncio, secagg.cluster.membership as module
module.promote_learner = lambda *_: asyncio.sleep(900)
"""
SUSPENDED_RESTART_PREAMBLE = """
import asyncio, contextlib, pathlib, secagg.cluster.member as member
start_etcd, marker_path = member.start_etcd, pathlib.Path({path!r})
@contextlib.asynccontextmanager
async def start_and_suspend_after_stop(*arguments):
    async with start_etcd(*arguments) as process:
        yield process
    marker_path.touch()
    while marker_path.exists():
        await asyncio.sleep(0.02)
member.start_etcd = start_and_suspend_after_stop
"""


def trust_authority(path, replicas):
    authority = Authority.load(path / "authority")
    for replica in replicas:
        replica.update_config(authority_key=authority.signing_key.public_key().public_bytes_raw())
    return authority


def revoke_replicas(authority, revoked_replicas, informed_replicas):
    for revoked in revoked_replicas:
        certificate = load_certificate(revoked.directory.certificate_path)
        revocation = Revocation(
            "node",
            revoked.directory.config.name,
            compute_key_digest(certificate.public_key()),
            (f"{certificate.serial_number:x}",),
        )
        entries = [sign_revocation(authority.signing_key, revocation)]
        for replica in informed_replicas:
            store_revocations(replica.directory.revocation_directory, entries)


def wait_for_revocation_restarts(replicas):
    def has_restarted(replica):
        return "a node was revoked" in replica.log_path.read_text() and replica.find_process("etcd")

    wait_until(lambda: all(map(has_restarted, replicas)), "etcd runs with the revocation list")
    for replica in replicas:
        replica.read_value("key")
    wait_until_serving(*replicas)


def revoke_aggregator(authority, replica):
    entry = sign_revocation(authority.signing_key, Revocation("node", "other", bytes(32), ("1",)))
    store_revocations(replica.directory.revocation_directory, [entry])


@contextlib.contextmanager
def suspend_revocation_restart(path, replicas):
    """Start `replicas`. The body runs after the first has stopped its etcd for a revocation."""
    authority, marker_path = trust_authority(path, replicas), path / "stopped"
    replicas[0].start(preamble=SUSPENDED_RESTART_PREAMBLE.format(path=str(marker_path)))
    start_replicas(*replicas[1:])
    wait_until_serving(replicas[0])
    replicas[0].write_value("key", b"acknowledged")
    revoke_aggregator(authority, replicas[0])
    wait_until(marker_path.exists, "etcd stops")
    yield
    marker_path.unlink()


def test_revocation_restart_completes_although_a_peer_fails_during_it(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restarted, _, failed = replicas
        with suspend_revocation_restart(tmp_path, replicas):
            failed.kill()

        wait_for_revocation_restarts([restarted])
        restarted.write_value("later", b"1")
        assert restarted.read_value("key") == b"acknowledged"


def test_revocation_restart_on_a_truncated_log_needs_admission(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restarted, _, failed = replicas
        with suspend_revocation_restart(tmp_path, replicas):
            failed.kill()
            (log_path,) = GuardedDisk(restarted.directory).etcd_directory.glob("member/wal/*.wal")
            os.truncate(log_path, log_path.read_bytes().index(b"acknowledged"))

        restarted.wait_for_reason("replica-2 is unreachable")
        assert not restarted.find_process("etcd")


def test_revoked_member_is_removed_once_and_a_new_key_rejoins(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        revoked, survivor, other = sort_leader_first(replicas)
        directory = revoked.directory

        revoke_replicas(authority, [revoked], [survivor, other])

        wait_until(lambda: len(survivor.list_members()) == 2, "the member is removed")
        wait_for_revocation_restarts([survivor, other])
        survivor.write_value("key", b"value")
        revoked.kill()
        write_node_directory(directory, authority, directory.config, b"", has_key=True)
        start_replicas(revoked)
        assert revoked.read_value("key") == b"value"

        member_ids = {member.id for member in survivor.list_members()}
        revoked.kill()
        time.sleep(4 * EVICTION_POLL_SECONDS)
        assert {member.id for member in survivor.list_members()} == member_ids
        assert len(member_ids) == 3


async def get_status(directory, address):
    gateway = EtcdGateway(get_client_url(address), create_peer_client_context(directory))
    async with close_on_exit(gateway):
        await gateway.get_status(TIMEOUT_SECONDS)


def test_etcd_refuses_a_revoked_key_without_a_quorum(tmp_path):
    def is_refused(client):
        try:
            asyncio.run(get_status(client.directory, survivor.directory.config.address))
        except UnavailableError:
            return True
        return False

    with create_replicas(tmp_path) as replicas:
        authority, (revoked, failed, survivor) = trust_authority(tmp_path, replicas), replicas
        start_replicas(*replicas)
        kill_replicas(revoked, failed)
        assert not is_refused(revoked)

        revoke_replicas(authority, [revoked], [survivor])

        wait_until(lambda: is_refused(revoked), "etcd refuses the revoked key")
        assert not is_refused(failed)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="SEC-19: etcd refuses a revoked key only by the serial numbers that were recorded",
)
def test_etcd_refuses_an_unrecorded_certificate_of_a_revoked_key(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority, (revoked, *survivors) = trust_authority(tmp_path, replicas), replicas
        start_replicas(*replicas)
        revoke_replicas(authority, [revoked], survivors)
        wait_for_revocation_restarts(survivors)
        directory = revoked.directory
        key = load_certificate(directory.certificate_path).public_key()
        request = CertificateRequest("node", directory.config.name, key)
        certificate = authority.node_ca.issue_certificate(request, directory.config.address.host)
        directory.certificate_path.write_bytes(encode_certificate(certificate))

        with pytest.raises(UnavailableError):
            asyncio.run(get_status(directory, survivors[0].directory.config.address))


def count_voters(replica):
    return membership.count_voters(replica.list_members())


def test_two_revoked_members_of_five_lose_their_votes_and_the_quorum_stays_three(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        survivors, revoked = replicas[:3], replicas[3:]

        revoke_replicas(authority, revoked, survivors)

        for replica in revoked:
            wait_until_removed(replica, *survivors)
        wait_for_revocation_restarts(survivors)
        survivors[0].write_value("key", b"written after the revocation")
        assert count_voters(survivors[0]) == 4
        for replica in revoked:
            replica.kill()
            directory = replica.directory
            (log_path,) = GuardedDisk(directory).etcd_directory.glob("member/wal/*.wal")
            assert b"after the revocation" not in log_path.read_bytes()
            write_node_directory(directory, authority, directory.config, b"", has_key=True)
        start_replicas(*revoked)
        assert_all_are_voters(replicas, {"key": b"written after the revocation"})


def test_rejoin_beside_a_removed_member_keeps_four_of_five_voters(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas, preamble=SHORT_ABSENCE_PREAMBLE)
        *survivors, wiped, absent = replicas
        absent.kill()
        wait_until_removed(absent, *survivors)
        wiped.kill()
        wiped.wipe_disk()

        wiped.start(preamble=NO_PROMOTION_PREAMBLE)

        wait_until(
            lambda: any(m.is_learner for m in survivors[0].list_members()), "it is a learner"
        )
        assert count_voters(survivors[0]) == 4
        wiped.kill()
        start_replicas(absent, wiped)
        assert_all_are_voters(replicas, {})


class MockGateway:
    """Five voters and one key. Each request takes a random number of event loop iterations."""

    def __init__(self, seed=0):
        self.member_ids, self.keys = set(range(1, 6)), []
        self._pairs, self._revision, self._generator = {}, 0, random.Random(seed)

    async def call_method(self, method, request, timeout_seconds=None):
        for _ in range(self._generator.randrange(8)):
            await asyncio.sleep(0)
        if method == "cluster/member/remove":
            self.member_ids.discard(int(request["ID"]))
        elif method == "kv/put":
            self.keys.append(request["key"])
        elif method == "kv/txn" and request["compare"][0]["mod_revision"] == self._revision:
            self._revision += 1
            value = base64.b64encode(request["success"][0]["request_put"]["value"])
            self._pairs = {"kvs": [{"value": value, "mod_revision": self._revision}]}
        members = [{"ID": i, "peerURLs": [""], "name": f"replica-{i - 1}"} for i in self.member_ids]
        return {"members": members, **self._pairs}

    call_with_resend = call_method


def test_concurrent_removals_remove_one_voter():
    config = SimpleNamespace(replicas=[allocate_loopback_address("replica")] * 5)

    async def remove_members(gateway):
        await asyncio.gather(*(membership.remove_member(gateway, config, i) for i in (3, 4, 5)))

    for seed in range(200):
        gateway = MockGateway(seed)
        asyncio.run(remove_members(gateway))
        assert len(gateway.member_ids) == 4


def test_revoked_replica_does_not_settle_its_own_revocation(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        gateway = MockGateway()
        revoke_replicas(trust_authority(tmp_path, replicas), replicas[:1], replicas[:1])

        reports = {"replica-0": SimpleNamespace(is_running=True)}
        exchange = SimpleNamespace(collect_reports=AsyncMock(return_value=reports))

        asyncio.run(Eviction(replicas[0].directory, {"replica-0": gateway}, exchange).run_step())

    assert gateway.keys == []
