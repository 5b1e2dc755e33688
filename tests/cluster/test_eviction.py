"""The replicas' child is `sleep`, so a revoked one never learns of it and keeps running."""

import time

from secagg.administration.authority import Authority
from secagg.administration.nodes import write_node_directory
from secagg.cluster.eviction import EVICTION_POLL_SECONDS
from secagg.identity.certificates import compute_key_digest, load_certificate
from secagg.identity.revocations import store_revocations
from secagg.protocol.credentials import Revocation, sign_revocation
from tests.support.replica_group import (
    create_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
)


def test_revoked_member_is_removed_once_and_a_new_key_rejoins(tmp_path):
    with create_replicas(tmp_path) as replicas:
        authority = Authority.load(tmp_path / "authority")
        for replica in replicas:
            replica.update_config(
                authority_key=authority.signing_key.public_key().public_bytes_raw()
            )
        start_replicas(*replicas)
        revoked, survivor, other = sort_leader_first(replicas)
        directory = revoked.directory
        certificate = load_certificate(directory.certificate_path)
        key_digest = compute_key_digest(certificate.public_key())
        revocation = Revocation(
            "node", directory.config.name, key_digest, (f"{certificate.serial_number:x}",)
        )
        entries = [sign_revocation(authority.signing_key, revocation)]

        for replica in (survivor, other):
            store_revocations(replica.directory.revocation_directory, entries)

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
