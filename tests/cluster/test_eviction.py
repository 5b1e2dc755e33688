"""The replicas' children distribute no revocation, so a revoked one keeps running."""

import asyncio
import contextlib
import time
from pathlib import Path

import pytest

from secagg.administration.authority.nodes import write_node_directory
from secagg.administration.authority.record import Authority
from secagg.cluster.etcd_process import get_client_url
from secagg.cluster.eviction import EVICTION_POLL_SECONDS
from secagg.concurrency import retry_until_available
from secagg.errors import UnavailableError
from secagg.identity.certificates import compute_key_digest, encode_certificate, load_certificate
from secagg.identity.issuance import CertificateRequest
from secagg.identity.revocations import store_revocations
from secagg.identity.tls import create_peer_client_context
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.storage.etcd_gateway import EtcdGateway
from tests.cluster.test_lost_disks import damage_ledger
from tests.cluster.test_restart import KILL_PREAMBLE
from tests.support.replica_group import (
    TIMEOUT_SECONDS,
    assert_all_are_voters,
    close_on_exit,
    create_replicas,
    has_exited,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
    wait_until_removed,
    wait_until_serving,
)

SUSPENDED_RESTART_PREAMBLE = """
import asyncio, contextlib, pathlib, secagg.cluster.runtime as runtime
start_etcd, marker_path = runtime.start_etcd, pathlib.Path({path!r})
@contextlib.asynccontextmanager
async def start_and_suspend_after_stop(*arguments):
    async with start_etcd(*arguments) as process:
        yield process
    runtime.start_etcd = start_etcd
    marker_path.touch()
    while marker_path.exists():
        await asyncio.sleep(0.02)
runtime.start_etcd = start_and_suspend_after_stop
"""

DELAYED_CHILD_PREAMBLE = """
import asyncio, pathlib, secagg.cluster.processes as processes
run_children, marker_path = processes.ChildGroup.run, pathlib.Path({path!r})
async def run_children_after_marker(*arguments):
    while not marker_path.exists():
        await asyncio.sleep(0.02)
    await run_children(*arguments)
processes.ChildGroup.run = run_children_after_marker
"""
COMMIT_WAIT_SECONDS = 20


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


def list_etcd_processes(replicas):
    return {replica: replica.find_process("etcd") for replica in replicas}


def wait_for_revocation_restarts(earlier_processes):
    """Only a restart closes the open connections of a revoked key."""
    replicas = list(earlier_processes)
    replicas[0].write_values({}, version=1)
    wait_until(lambda: all(map(has_exited, earlier_processes.values())), "etcd restarts")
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
    assert_all_are_voters(replicas, {})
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

        restarted.write_value("later", b"1")
        assert restarted.read_value("key") == b"acknowledged"
        failed.wipe_disk()
        failed.start()
        assert_all_are_voters(replicas, {"key": b"acknowledged", "later": b"1"})


def test_revocation_restart_on_a_truncated_ledger_waits_for_the_failed_peer(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restarted, _, failed = replicas
        with suspend_revocation_restart(tmp_path, replicas):
            failed.kill()
            # A running child repairs the entry, after which the disk is intact and may restart.
            restarted.find_process("child").suspend()
            damage_ledger(restarted, "truncated_tail", "key")

        restarted.wait_for_reason("replica-2 is unreachable")
        assert not restarted.find_process("etcd")


def test_replicas_restart_etcd_one_at_a_time_and_keep_their_children(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        children = [replica.find_process("child") for replica in replicas]
        processes = list_etcd_processes(replicas)

        for replica in replicas:
            revoke_aggregator(authority, replica)

        wait_for_revocation_restarts(processes)
        assert [replica.find_process("child") for replica in replicas] == children


def test_successor_serves_only_after_the_restarts_so_that_the_next_replica_may_stop(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority, (replaced, stopped, survivor) = trust_authority(tmp_path, replicas), replicas
        start_replicas(*replicas)
        assert_all_are_voters(replicas, {})
        processes = list_etcd_processes([stopped, survivor])
        replaced.kill()
        replaced.wipe_disk()
        revoke_replicas(authority, [replaced], [stopped, survivor])
        wait_until(lambda: len(survivor.list_members()) == 2, "the member is removed")
        directory = replaced.directory
        write_node_directory(directory, authority, directory.config, b"", has_key=True)

        start_replicas(replaced)

        assert all(map(has_exited, processes.values()))
        assert_all_are_voters(replicas, {})
        stopped.kill()
        survivor.write_value("key", b"1")


def test_revoked_member_is_removed_once_and_a_new_key_rejoins(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        assert_all_are_voters(replicas, {})
        revoked, survivor, other = sort_leader_first(replicas)
        directory = revoked.directory
        processes = list_etcd_processes([survivor, other])

        revoke_replicas(authority, [revoked], [survivor, other])

        wait_until(lambda: len(survivor.list_members()) == 2, "the member is removed")
        wait_for_revocation_restarts(processes)
        survivor.write_value("key", b"value")
        revoked.kill()
        write_node_directory(directory, authority, directory.config, b"", has_key=True)
        start_replicas(revoked)
        assert revoked.read_value("key") == b"value"

        assert_all_are_voters(replicas, {})
        time.sleep(4 * EVICTION_POLL_SECONDS)
        member_ids = {member.id for member in survivor.list_members()}
        revoked.kill()
        time.sleep(4 * EVICTION_POLL_SECONDS)
        assert {member.id for member in survivor.list_members()} == member_ids
        assert len(member_ids) == 3


async def retry_commit(replica):
    """Raise `TimeoutError` unless a commit succeeds within `COMMIT_WAIT_SECONDS`."""
    async with asyncio.timeout(COMMIT_WAIT_SECONDS):
        async with close_on_exit(replica.create_client()) as client:
            await retry_until_available(lambda: replica.request_child(client, "POST", {}), 0.05)


@pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="HANG-149: the ledger waits for the acknowledgement of a revoked member",
)
def test_majority_commits_after_one_of_two_ledger_members_is_revoked(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority, (revoked, survivor, late) = trust_authority(tmp_path, replicas), replicas
        marker_path = tmp_path / "may_start"
        late.start(preamble=DELAYED_CHILD_PREAMBLE.format(path=str(marker_path)))
        start_replicas(revoked, survivor)
        late.list_members()  # It returns once this etcd member answers.
        wait_until_removed(late, survivor, revoked)
        survivor.write_value("key", b"1")

        revoke_replicas(authority, [revoked], [survivor, late])
        wait_until(lambda: len(survivor.list_members()) == 2, "the member is removed")
        marker_path.touch()

        asyncio.run(retry_commit(survivor))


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
        assert_all_are_voters(replicas, {})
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
        assert_all_are_voters(replicas, {})
        processes = list_etcd_processes(survivors)
        revoke_replicas(authority, [revoked], survivors)
        wait_for_revocation_restarts(processes)
        directory = revoked.directory
        key = load_certificate(directory.certificate_path).public_key()
        request = CertificateRequest("node", directory.config.name, key)
        certificate = authority.node_ca.issue_certificate(request, directory.config.address.host)
        directory.certificate_path.write_bytes(encode_certificate(certificate))

        with pytest.raises(UnavailableError):
            asyncio.run(get_status(directory, survivors[0].directory.config.address))


def test_two_revoked_members_of_five_lose_their_votes_and_a_commit_still_needs_three(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        # A survivor whose core does not answer yet would be removed by the first version.
        replicas[0].write_value("key", b"1")
        assert_all_are_voters(replicas, {})
        assert [replica.read_value("key") for replica in replicas] == [b"1"] * 5
        survivors, revoked = replicas[:3], replicas[3:]
        processes = list_etcd_processes(survivors)

        revoke_replicas(authority, revoked, survivors)

        wait_for_revocation_restarts(processes)
        survivors[0].write_value("key", b"written after the revocation")
        assert len(survivors[0].list_members()) == len(survivors[0].read_head().members) == 3
        for replica in revoked:
            replica.kill()
            directory = replica.directory
            for path in filter(Path.is_file, directory.data_directory.rglob("*")):
                assert b"after the revocation" not in path.read_bytes()
            write_node_directory(directory, authority, directory.config, b"", has_key=True)
        start_replicas(*revoked)
        assert_all_are_voters(replicas, {"key": b"written after the revocation"})


def test_join_that_is_killed_before_etcd_starts_beside_a_removed_member_is_repeated(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(*replicas)
        *survivors, wiped, absent = replicas
        absent.kill()
        wait_until_removed(absent, *survivors)
        wiped.kill()
        wiped.wipe_disk()

        wiped.start(preamble=KILL_PREAMBLE.format(step="join_generation"))

        wait_until(lambda: wiped.process.poll() == -9, "the replica is killed")
        survivors[0].write_value("key", b"1")
        wiped.kill()
        start_replicas(absent, wiped)
        assert_all_are_voters(replicas, {"key": b"1"})
