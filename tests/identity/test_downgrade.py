"""The revocations that a node's directory keeps in force after a return to release 0.2.0."""

import pytest

from secagg.administration.authority.credentials import revoke_keys
from secagg.administration.authority.membership import revoke_sites
from secagg.administration.authority.nodes import add_aggregator
from secagg.administration.authority.record import Authority
from secagg.identity.certificates import compute_key_digest, load_certificate
from secagg.protocol.credentials import verify_revocation
from tests.support.federations import create_small_federation


@pytest.mark.parametrize(
    "role",
    [
        "node",
        pytest.param(
            "site",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="SEC-50: 0.2.0 reads only the roster"
            ),
        ),
    ],
)
def test_release_2_reads_a_later_revocation(tmp_path, monkeypatch, role):
    federation = create_small_federation(tmp_path)
    holder = (
        add_aggregator(federation.path)
        if role == "node"
        else federation.get_site_directory("site-1")
    )
    authority = Authority.load(federation.authority_path)
    state, names = authority.read_state(), [holder.config.name]
    authority.write_state(
        revoke_keys(authority, state, [], names)
        if role == "node"
        else revoke_sites(authority, state, names, {}, allow_stall=True).state
    )
    node = add_aggregator(federation.path, "later")
    monkeypatch.setattr("secagg.protocol.wire.FORMAT_VERSION", 2)

    key_digests = [
        verify_revocation(node.config.authority_key, path.read_bytes()).key_digest
        for path in node.revocation_directory.glob("*.bin")
    ]

    assert compute_key_digest(load_certificate(holder.certificate_path).public_key()) in key_digests
