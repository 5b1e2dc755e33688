"""The replicas' child is `sleep`, so a revoked one never learns of it and keeps running."""

import asyncio
import time
from types import SimpleNamespace

from secagg.administration.authority import Authority
from secagg.administration.nodes import write_node_directory
from secagg.cluster.eviction import EVICTION_POLL_SECONDS, Eviction
from secagg.identity.certificates import compute_key_digest, load_certificate
from secagg.identity.revocations import load_revocations, store_revocations
from secagg.protocol.credentials import Revocation, sign_revocation
from tests.support.replica_group import (
    create_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
)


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


def test_revoked_member_is_removed_once_and_a_new_key_rejoins(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        revoked, survivor, other = sort_leader_first(replicas)
        directory = revoked.directory

        revoke_replicas(authority, [revoked], [survivor, other])

        wait_until(lambda: len(survivor.list_members()) == 2, "the member is removed")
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


def test_two_revoked_members_of_five_are_removed_one_at_a_time(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        authority = trust_authority(tmp_path, replicas)
        start_replicas(*replicas)
        *survivors, first, second = replicas
        first.write_value("key", b"value")

        def list_voter_names():
            return {item.name for item in survivors[0].list_members() if not item.is_learner}

        revoke_replicas(authority, [first, second], survivors)

        wait_until(lambda: len(list_voter_names()) < 5, "a member is removed")
        time.sleep(4 * EVICTION_POLL_SECONDS)
        (removed,) = (item for item in replicas if item.path.name not in list_voter_names())
        remaining = second if removed is first else first
        removed.kill()
        directory = removed.directory
        write_node_directory(directory, authority, directory.config, b"", has_key=True)
        start_replicas(removed)
        wait_until(lambda: remaining.path.name not in list_voter_names(), "the other is removed")
        assert len(list_voter_names()) == 4
        assert removed.read_value("key") == b"value"


class MockGateway:
    """Five voters. The list is stale, as for replicas that read it at the same time."""

    def __init__(self, replicas):
        self.names, self.removed_ids, self.keys = [item.path.name for item in replicas], set(), []

    async def call_method(self, method, request, timeout_seconds=None):
        if method == "cluster/member/remove":
            self.removed_ids.add(request["ID"])
        elif method == "kv/put":
            self.keys.append(request["key"])
        members = enumerate(self.names)
        return {"members": [{"ID": index, "peerURLs": [], "name": name} for index, name in members]}

    call_with_resend = call_method


def run_eviction_step(replica, gateway):
    """The replica gets no report but its own."""

    async def collect_reports():
        return {replica.path.name: SimpleNamespace(is_running=True, is_rejoining=False)}

    asyncio.run(Eviction(replica.directory, gateway, collect_reports).run_step())


def test_replicas_that_miss_each_others_reports_remove_the_same_member(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        authority, gateway = trust_authority(tmp_path, replicas), MockGateway(replicas)
        for replica, step in ((replicas[0], 1), (replicas[1], -1)):
            revocations = load_revocations(replica.directory)
            for revoked in replicas[3:][::step]:
                revoke_replicas(authority, [revoked], [replica])
                revocations.reload_files()

            run_eviction_step(replica, gateway)

    assert gateway.removed_ids == {"3"}


def test_revoked_replica_does_not_settle_its_own_revocation(tmp_path):
    with create_replicas(tmp_path, 5) as replicas:
        gateway = MockGateway(replicas)
        revoke_replicas(trust_authority(tmp_path, replicas), replicas[:1], replicas[:1])

        run_eviction_step(replicas[0], gateway)

    assert gateway.keys == []
