import pytest
from msgspec.structs import replace

from secagg.administration.authority.membership import change_policy
from secagg.administration.authority.record import Authority
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.verification import verify_chain
from secagg.errors import ProtocolError
from secagg.identity.certificates import load_identity_key
from secagg.protocol import wire
from secagg.protocol.descriptor import Descriptor, RunContext
from secagg.protocol.manifest import Certificate, Evidence, Manifest, Statement
from secagg.protocol.signatures import sign_payload
from secagg.protocol.signed_base import sign_base
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation


@pytest.fixture
def federation(tmp_path):
    return create_small_federation(tmp_path)


@pytest.fixture
def replica(federation):
    return MockReplica(federation.node_directories[0])


@pytest.fixture
def publish_version(federation, replica):
    """Publish a version whose survivors are all sites but site-2."""
    initial_state = Authority.load(federation.authority_path).read_state()

    def certify_and_publish(state=initial_state, forged_signer=None, signed_base=None):
        descriptor = Descriptor(
            federation_id=state.policy.federation_id,
            policy_digest=wire.compute_digest(state.signed_policy),
            roster_digest=wire.compute_digest(state.signed_roster),
            attempt=len(replica.manifests),
            base_version=len(replica.manifests) - 1,
            base_digest=wire.compute_digest(replica.manifests[-1]),
            sample=wire.pack_indexes(range(4)),
            signed_base=signed_base,
        )
        context = RunContext(wire.encode(descriptor), state.policy, state.roster)
        all_positions, survivors = (
            wire.pack_positions(range(4), 4),
            wire.pack_positions([0, 2, 3], 4),
        )
        statement = Statement(context.digest, all_positions, bytes(32), survivors)
        signers = [
            forged_signer or context.sites[position].site_id for position in context.committee
        ]
        keys = [load_identity_key(federation.get_site_directory(signer)) for signer in signers]
        signatures = b"".join(sign_payload(key, "statement", statement.payload) for key in keys)
        evidence = Evidence(
            wire.encode(descriptor),
            state.signed_policy,
            statement,
            Certificate(all_positions, signatures),
        )
        replica.publish_version(b"model", wire.encode(evidence), 3)
        manifest = wire.decode(replica.manifests[-1], Manifest)
        replica.manifests[-1] = wire.encode(replace(manifest, signed_base=signed_base))

    return certify_and_publish


def verify_newest_models(federation, replica):
    site = federation.get_site_directory("site-2")
    return run_operation(site, [replica], lambda client: verify_chain(client, 2))


@pytest.mark.parametrize(
    ("is_authority", "source_version", "expected_message"),
    [
        (False, None, "invalid base signature"),
        (True, 0, "not the model of source_version=0"),
        (True, 1, "not the model of source_version=1"),
    ],
)
def test_false_base_is_detected(
    federation, replica, publish_version, is_authority, source_version, expected_message
):
    site_key = load_identity_key(federation.get_site_directory("site-1"))
    key = Authority.load(federation.authority_path).signing_key if is_authority else site_key
    head_digest, model = wire.compute_digest(replica.manifests[0]), wire.create_blob_ref(0, b"base")
    publish_version(signed_base=sign_base(key, head_digest, model, source_version))

    with pytest.raises(ProtocolError, match=expected_message):
        verify_newest_models(federation, replica)


def test_chain_of_several_pages_is_listed_and_verified(
    federation, replica, publish_version, monkeypatch
):
    monkeypatch.setattr("secagg.administration.queries.client.MANIFEST_PAGE_SIZE", 3)
    monkeypatch.setattr("secagg.administration.queries.client.EVIDENCE_PAGE_SIZE", 2)
    for _ in range(7):
        publish_version()

    report = verify_newest_models(federation, replica)
    versions = run_operation(federation, [replica], ClusterClient.list_versions)

    assert (report.head_version, report.certificate_count, report.model_count) == (7, 7, 2)
    assert [version.manifest.version for version in versions] == list(range(8))
    assert [version.survivor_ids for version in versions] == [[]] + [
        ["site-1", "site-3", "site-4"]
    ] * 7


@pytest.mark.parametrize(
    ("corruption", "expected_message"),
    [
        ("signature", "invalid statement signature"),
        ("policy", "version 2 has an older policy"),
        ("evidence", "evidence does not match the manifest of version 1"),
        ("roster", "roster does not match digest"),
        ("model", "no replica served /v1/versions/1/model"),
    ],
)
def test_invalid_chain_is_refused(
    federation, replica, publish_version, corruption, expected_message
):
    authority = Authority.load(federation.authority_path)
    state = authority.read_state()
    if corruption == "policy":
        state = change_policy(authority, state, {"min_organizations": 2}).state
    publish_version(state, forged_signer="site-1" if corruption == "signature" else None)
    publish_version()
    if corruption == "evidence":
        replica.evidence[1] = replica.evidence[2]
    if corruption == "roster":
        replica.signed_roster += b"\0"
    if corruption == "model":
        replica.models[1] = b"other"

    with pytest.raises(ProtocolError, match=expected_message):
        verify_newest_models(federation, replica)


def test_replaced_initial_model_is_refused(federation, replica):
    manifest = wire.decode(replica.manifests[0], Manifest)
    replica.manifests[0] = wire.encode(replace(manifest, model=wire.create_blob_ref(0, b"other")))
    with pytest.raises(ProtocolError, match="version 0 is not the one that the authority signed"):
        verify_newest_models(federation, replica)
