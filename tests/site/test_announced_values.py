"""Sizes, numbers and addresses that a coordinator announces without the authority's signature."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace
from safetensors.numpy import save

from secagg.administration.authority.nodes import add_aggregator
from secagg.administration.authority.record import Authority
from secagg.errors import ProtocolError
from secagg.identity.certificates import generate_key, load_certificate
from secagg.identity.issuance import CertificateAuthority, CertificateRequest
from secagg.protocol.chain import verify_model_size
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import Endpoint, Endpoints, KeysAnswer, KeysRequest
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import BlobRef
from secagg.site.network.certified_hosts import EndpointFilter
from tests.protocol.membership_fixtures import derive_signing_key
from tests.protocol.memory_run import store_blob
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until


def test_excessive_attempt_number_does_not_block_later_runs(scenario):
    async def script():
        await scenario.exchange(scenario.create_keys_request(attempt=2**40))
        await scenario.restart_site()

        assert isinstance(await scenario.exchange(scenario.get_request(KeysRequest)), KeysAnswer)

    scenario.run_script(script)


def test_new_policy_resets_the_attempt_number_and_permits_no_replay(scenario):
    async def script():
        excessive_request = scenario.create_keys_request(attempt=10**12 - 1)
        policy = {"serial": scenario.membership.policy.serial + 1}
        requests = [scenario.create_keys_request(policy=policy, attempt=item) for item in (1, 2)]
        for request in (excessive_request, *requests):
            assert isinstance(await scenario.exchange(request), KeysAnswer)

        await scenario.assert_refused(excessive_request, "policy serial")
        await scenario.assert_refused(requests[0], "run sequence number")

    scenario.run_script(script)


def test_excessive_version_number_does_not_block_later_runs(scenario):
    async def script():
        await wait_until(lambda: scenario.report)
        request = scenario.create_keys_request(attempt=10**9, base_version=2**40)

        answer = await scenario.exchange(request, scenario.get_request(KeysRequest))

        assert isinstance(answer, KeysAnswer)

    scenario.run_script(script)


def test_host_that_only_the_coordinator_names_is_not_selected(scenario, monkeypatch):
    announcements = []
    monkeypatch.setattr(
        "secagg.site.network.node_selection.NodeSelector.set_announced_nodes",
        lambda selector, endpoints, now: announcements.append(list(endpoints)),
    )

    async def script():
        server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
        async with server:
            address = server.sockets[0].getsockname()
            configured = Endpoint("replica-1", *address)
            await scenario.send_requests(Endpoints((configured, Endpoint("unknown", *address))))
            await wait_until(lambda: announcements)

        assert announcements[0] == [configured]

    scenario.run_script(script)


def create_aggregator(path, host):
    """Return its endpoint and certificate, and a site's filter. Nothing opens a connection."""
    federation = create_small_federation(path)
    node = add_aggregator(federation.path, host=host)
    certificate = load_certificate(node.certificate_path)
    endpoint_filter = EndpointFilter(federation.get_site_directory("site-1"))
    return node.config.address.endpoint, certificate, endpoint_filter.select_endpoints


@pytest.mark.parametrize("host", ["127.0.0.2", "Node.invalid", "[0:0::1]:7000"])
def test_certificate_proves_only_the_host_of_its_own_node(tmp_path, host):
    endpoint, certificate, select_endpoints = create_aggregator(tmp_path, host)
    name, port = endpoint.name, endpoint.port
    others = [Endpoint(name, item, port) for item in ("127.0.0.1", "localhost", "127.0.0.3")]
    endpoints = (endpoint, Endpoint("unknown", endpoint.host, port), *others)
    foreign_ca = CertificateAuthority.create(next(iter(certificate.issuer)).value)
    request = CertificateRequest("node", name, generate_key("node").public_key())
    forged = foreign_ca.issue_certificate(request, endpoint.host).public_bytes(Encoding.DER)
    genuine = certificate.public_bytes(Encoding.DER)

    assert select_endpoints(Endpoints(endpoints, False, (genuine,))) == [endpoint]
    assert select_endpoints(Endpoints(endpoints, False, (forged, b"", genuine[:-1]))) == []


def test_port_that_only_the_coordinator_names_is_not_selected(tmp_path):
    endpoint, certificate, select_endpoints = create_aggregator(tmp_path, "127.0.0.2")
    other = Endpoint(endpoint.name, endpoint.host, endpoint.port + 1)

    assert not select_endpoints(
        Endpoints((other,), False, (certificate.public_bytes(Encoding.DER),))
    )


def select_with_legacy_certificate(path, endpoints):
    """The certificate is that of aggregator-1 on 127.0.0.2. Nothing opens a connection."""
    federation = create_small_federation(path)
    request = CertificateRequest("node", "aggregator-1", generate_key("node").public_key())
    node_ca = Authority.load(federation.authority_path).node_ca
    certificate = node_ca.issue_certificate(request, "127.0.0.2").public_bytes(Encoding.DER)
    endpoint_filter = EndpointFilter(federation.get_site_directory("site-1"))
    return endpoint_filter.select_endpoints(Endpoints(endpoints, False, (certificate,)))


def test_certificate_of_an_earlier_release_proves_the_host_alone(tmp_path):
    endpoints = tuple(Endpoint("aggregator-1", host, 7000) for host in ("127.0.0.2", "127.0.0.3"))
    assert select_with_legacy_certificate(tmp_path, endpoints) == [endpoints[0]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SEC-24: it names no port")
def test_certificate_of_an_earlier_release_permits_only_one_port(tmp_path):
    endpoints = [Endpoint("aggregator-1", "127.0.0.2", port) for port in (7000, 7001)]
    assert not all(
        select_with_legacy_certificate(tmp_path / str(item.port), (item,)) for item in endpoints
    )


def test_audit_log_stops_growing_at_the_free_space_until_it_is_rotated(scenario, monkeypatch):
    monkeypatch.setattr("secagg.site.rounds.audit._MIN_LIMIT_BYTES", 1)
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=10))

    async def script():
        await scenario.exchange(scenario.create_keys_request(attempt=1))
        await scenario.assert_refused(scenario.create_keys_request(attempt=2), "free_size=10")
        assert scenario.list_audit_events() == ["keys"]
        (scenario.data_directory / "audit.jsonl").unlink()

        answer = await scenario.exchange(scenario.create_keys_request(attempt=3))

        assert isinstance(answer, KeysAnswer)

    scenario.run_script(script)


@pytest.mark.parametrize("has_verified_version", [True, False])
def test_model_that_grows_without_a_signed_base_is_refused(scenario, has_verified_version):
    async def script():
        scenario.rounds.complete_round()
        if has_verified_version:
            await scenario.exchange_phase()
        await scenario.stop_site()
        scenario.rounds.complete_round()
        model = save({"weight": np.zeros(4, np.float32)}, {"padding": "0" * 4000})
        scenario.change_head(model=store_blob(scenario.rounds.blobs, 2, model))
        await scenario.start_site()

        await scenario.assert_refused(scenario.get_request(KeysRequest), f"has size={len(model)}")

    scenario.run_script(script)


def test_initial_model_is_prefetched_with_the_served_policy(scenario):
    parts = []
    scenario.transform_blob = lambda part, data: parts.append(part) or data

    scenario.run_script(lambda: wait_until(lambda: "model" in parts))


@pytest.mark.parametrize("policy_kind", ["missing", "forged", "other_model"])
def test_small_initial_model_is_downloaded_only_after_the_policy(scenario, policy_kind):
    membership = scenario.membership
    scenario.served_policy = {
        "missing": None,
        "forged": sign_document(derive_signing_key("other"), membership.policy),
        "other_model": sign_document(
            membership.signing_key, replace(membership.policy, genesis_digest=bytes(32))
        ),
    }[policy_kind]
    parts = []
    scenario.transform_blob = lambda part, data: parts.append(part) or data
    scenario.heartbeat_seconds = 0.5

    async def script():
        for _ in range(3):
            scenario.report = None
            await wait_until(lambda: scenario.report)
        assert "model" not in parts

        await scenario.exchange_phase()
        await wait_until(lambda: scenario.trained_models)
        assert "model" in parts

    scenario.run_script(script)


def test_only_a_base_that_the_authority_signed_changes_the_model_size():
    authority_key, digest = derive_signing_key("authority"), bytes(32)
    previous = Manifest(version=1, model=BlobRef(1, digest, 100))

    def verify_successor(signing_key, size):
        base = sign_base(signing_key, digest, BlobRef(0, digest, 200), None)
        manifest = Manifest(
            version=2, previous_digest=digest, model=BlobRef(2, digest, size), signed_base=base
        )
        verify_model_size(authority_key.public_key().public_bytes_raw(), previous, manifest)

    verify_successor(authority_key, 200)
    with pytest.raises(ProtocolError, match="size=300, expected 200"):
        verify_successor(authority_key, 300)
    with pytest.raises(ProtocolError, match="invalid base signature"):
        verify_successor(derive_signing_key("coordinator"), 200)
