import asyncio
import io
import ssl
import time
from datetime import timedelta

import pytest
import uvloop
from aiohttp import WSMsgType, web
from cryptography.hazmat.primitives.serialization import Encoding

from secagg.administration.authority.credentials import adopt_revocations, revoke_keys
from secagg.administration.authority.membership import (
    approve_requests,
    list_organization_sites,
    renew_certificates,
)
from secagg.administration.authority.nodes import add_aggregator, recreate_node
from secagg.administration.authority.operators import create_operator
from secagg.administration.authority.record import Authority, read_authority_state
from secagg.administration.provisioning.enrollment import create_node_request
from secagg.administration.roster import RosterRow
from secagg.coordinator.http import serve_forever
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.identity.certificates import generate_key, load_certificate, load_identity_key
from secagg.identity.issuance import CertificateRequest, decode_request
from secagg.identity.renewal import install_renewal, sign_renewal
from secagg.identity.revocations import RevocationSet, load_revocations
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_client_context, create_peer_client_context
from secagg.protocol.credentials import Revocation, sign_revocation, verify_renewals
from secagg.transport.client import HttpClient
from secagg.transport.errors import RequestError
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.upgrade.released import extract_archive


@pytest.fixture
def federation(tmp_path):
    return create_small_federation(tmp_path / "federation")


@pytest.fixture
def authority(federation):
    return Authority.load(federation.authority_path)


def sign_node_revocation(authority, name):
    state = revoke_keys(authority, authority.read_state(), [], [name], allow_stall=True)
    return state.signed_revocations


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("revoked_end", ["client", "server"])
def test_revocation_ends_open_connection_and_refuses_new_one(
    federation, authority, revoked_end, run
):
    server_node, client_node = federation.node_directories[0], add_aggregator(federation.path)
    endpoint = server_node.config.address.endpoint
    informed, revoked = (server_node, client_node)[:: 1 if revoked_end == "client" else -1]

    async def echo_frames(request):
        await (websocket := web.WebSocketResponse()).prepare(request)
        async for frame in websocket:
            await websocket.send_bytes(frame.data)
        return websocket

    async def check_connections():
        credentials = ServerCredentials(server_node, server_node.node_ca_path)
        server = asyncio.create_task(
            serve_forever([web.get("/", echo_frames)], endpoint.host, endpoint.port, credentials)
        )
        await asyncio.sleep(0.1)
        async with HttpClient(create_peer_client_context(client_node)) as client:
            websocket = await client.connect_websocket(
                endpoint, "/", timeout_seconds=30, max_message_bytes=100
            )
            await websocket.send_bytes(b"before")
            assert (await websocket.receive(30)).data == b"before"
            entries = sign_node_revocation(authority, revoked.config.name)
            await load_revocations(informed).add_entries(entries)
            if revoked_end == "server":
                await websocket.send_bytes(b"after")
            assert (await websocket.receive(30)).type is not WSMsgType.BINARY
            with pytest.raises((RequestError, UnavailableError), match="revoked this key of node"):
                await client.request(endpoint, "GET", "/")
        server.cancel()

    run(check_connections())


def test_only_the_authoritys_revocations_apply_and_they_outlast_a_restart(
    tmp_path, federation, authority
):
    site, node = federation.get_site_directory("site-1"), federation.node_directories[0]
    certificate = ssl.PEM_cert_to_DER_cert(node.certificate_path.read_text())
    other = Authority.load(create_small_federation(tmp_path / "other").authority_path)
    revocations = RevocationSet(site)
    with pytest.raises(ProtocolError, match="invalid revocation signature"):
        asyncio.run(revocations.add_entries(sign_node_revocation(other, "replica-1")))
    assert revocations.describe_refusal(certificate) is None

    asyncio.run(revocations.add_entries(sign_node_revocation(authority, "replica-1")))
    (site.revocation_directory / "0.bin").write_bytes(b"corrupt")

    assert "node replica-1" in RevocationSet(site).describe_refusal(certificate)


def test_replacement_revokes_every_certificate_of_the_old_key(tmp_path, federation, authority):
    old_node = federation.node_directories[0]
    decision = renew_certificates(authority, authority.read_state(), [], ["replica-1"])
    authority.write_state(decision.state)
    certificates = [load_certificate(old_node.certificate_path), *decision.certificates]

    revocations = RevocationSet(recreate_node(federation.path, "replica-1", tmp_path / "new"))

    assert revocations.list_serial_numbers() == sorted(item.serial_number for item in certificates)
    assert revocations.describe_own_revocation() is None
    request = decode_request(create_node_request(old_node))
    with pytest.raises(ConfigurationError, match="this key of replica-1 is revoked"):
        approve_requests(authority, authority.read_state(), [request], [], {}, replace_key=True)


def test_approval_of_another_node_key_revokes_the_old_one(federation, authority):
    node = federation.node_directories[0]
    node.key_path.unlink()
    request = decode_request(create_node_request(node))
    decision = approve_requests(
        authority, authority.read_state(), [request], [], {}, replace_key=True
    )
    [revocation] = decision.state.revocations
    assert revocation.serial_numbers == (
        f"{load_certificate(node.certificate_path).serial_number:x}",
    )


@pytest.mark.parametrize(
    ("operator_names", "node_names", "expected_message"),
    [
        (["operator"], [], "--replace-key"),
        (["bob"], [], "operator 'bob' is unknown"),
        ([], ["replica-9"], "node 'replica-9' is unknown"),
        ([], ["replica-1"], "no majority"),
    ],
)
def test_invalid_revocation_is_refused(authority, operator_names, node_names, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        revoke_keys(authority, authority.read_state(), operator_names, node_names)


def test_restored_authority_adopts_revocations_and_renews_no_revoked_key(federation, authority):
    create_operator(federation, "alice")
    backup = authority.read_state()
    entries = revoke_keys(authority, backup, ["alice"], []).signed_revocations
    with pytest.raises(ConfigurationError, match="unknown or revoked"):
        renew_certificates(authority, adopt_revocations(backup, entries), [], [], ["alice"])


def test_operator_key_of_released_directory_is_revoked_when_replaced(tmp_path):
    federation = extract_archive(tmp_path, 1)
    operator = federation.operator_directory
    old_certificate = ssl.PEM_cert_to_DER_cert(operator.certificate_path.read_text())
    with pytest.raises(ConfigurationError, match="--replace-key"):
        create_operator(federation, "operator")

    create_operator(federation, "operator", replace_key=True)

    revocations = RevocationSet(operator)
    assert "operator operator" in revocations.describe_refusal(old_certificate)
    assert revocations.describe_own_revocation() is None
    create_client_context(operator)
    keys = read_json_output("authority", "keys", federation.path)
    assert [key["state"][:4] for key in keys if key["role"] == "operator"] == ["ends", "revo"]


def test_sites_are_revoked_by_organization(tmp_path):
    names = ["Acme Foods", "Acme Foods", "B", "C", "D"]
    rows = [RosterRow(f"s{index}", name) for index, name in enumerate(names)]
    federation = create_small_federation(tmp_path, rows=rows)
    options = ("--organization", "acme  FOODS", "--set", "sample_size=3", "--offline")
    run_command("authority", "revoke", tmp_path, *options)
    roster = read_authority_state(federation.authority_path).roster
    assert [entry.site_id for entry in roster.sites if entry.is_revoked] == ["s0", "s1"]
    with pytest.raises(ConfigurationError, match="organization='Acme' has no site"):
        list_organization_sites(read_authority_state(federation.authority_path), "Acme")


def test_site_installs_only_a_later_signed_certificate_of_its_key(federation, authority):
    site = federation.get_site_directory("site-1")
    original = load_certificate(site.certificate_path)
    request = CertificateRequest("site", "site-1", original.public_key())

    def issue_certificate(request, days):
        return authority.client_ca.issue_certificate(request, lifetime=timedelta(days=days))

    other_key = load_certificate(federation.operator_directory.certificate_path).public_key()
    for certificate in (
        issue_certificate(request, 10),
        issue_certificate(CertificateRequest("site", "site-1", other_key), 900),
    ):
        assert not install_renewal(site, sign_renewal(authority.signing_key, certificate))
    renewed = issue_certificate(request, 900)
    with pytest.raises(ProtocolError, match="invalid renewal signature"):
        install_renewal(site, sign_renewal(load_identity_key(site), renewed))
    assert load_certificate(site.certificate_path) == original
    assert install_renewal(site, sign_renewal(authority.signing_key, renewed))
    assert load_certificate(site.certificate_path) == renewed


def test_renewal_keeps_certificates_that_are_not_delivered_yet(authority):
    state = authority.read_state()
    for site_id in ("site-1", "site-2"):
        state = renew_certificates(authority, state, [site_id], []).state
    renewals = verify_renewals(state.operator_config.authority_key, state.signed_renewals)
    assert list(renewals) == ["site/site-1", "site/site-2"]


def test_passphrase_encrypts_every_key_of_the_authority(federation, authority, monkeypatch):
    path, arguments = federation.authority_path, ("authority", "passphrase", federation.path)
    monkeypatch.setenv("SECAGG_NEW_PASSPHRASE", "short")
    assert "at least 12 characters" in read_error_output(*arguments)
    monkeypatch.setenv("SECAGG_NEW_PASSPHRASE", "a long passphrase")
    run_command(*arguments)

    assert not any(b"PRIVATE KEY" in file.read_bytes() for file in path.iterdir())
    assert len(read_json_output("authority", "list", federation.path)) == 4
    monkeypatch.setattr("sys.stdin", io.StringIO())
    with pytest.raises(ConfigurationError, match="set SECAGG_PASSPHRASE"):
        Authority.load(path)
    monkeypatch.setenv("SECAGG_PASSPHRASE", "another passphrase")
    with pytest.raises(ConfigurationError, match="passphrase is wrong"):
        Authority.load(path)
    monkeypatch.setenv("SECAGG_PASSPHRASE", "a long passphrase")
    assert Authority.load(path).signing_key.public_key() == authority.signing_key.public_key()
    run_command(*arguments, "--remove")
    monkeypatch.delenv("SECAGG_PASSPHRASE")
    assert Authority.load(path).node_ca.key.public_key() == authority.node_ca.key.public_key()


def test_released_directory_renews_every_certificate(tmp_path):
    federation = extract_archive(tmp_path, 3)
    run_command("authority", "renew", tmp_path, "--all", "--offline", "--output", tmp_path / "new")
    state = read_authority_state(federation.authority_path)
    renewals = verify_renewals(state.operator_config.authority_key, state.signed_renewals)
    directories = {"operator/operator": federation.operator_directory}
    directories |= {f"node/{node.config.name}": node for node in federation.node_directories}
    for entry in state.roster.sites:
        directories[f"site/{entry.site_id}"] = federation.get_site_directory(entry.site_id)
    assert {name for name in renewals if name.count("/") == 1} == directories.keys()
    for holder, directory in directories.items():
        current = load_certificate(directory.certificate_path)
        renewed = load_certificate(tmp_path / "new" / f"{holder.replace('/', 's/')}.pem")
        assert (renewed.subject, renewed.public_key()) == (current.subject, current.public_key())
        assert renewed.issuer == current.issuer


@pytest.mark.parametrize(("offset_hours", "is_refused"), [(-1, False), (1, True)])
def test_revocation_covers_a_random_serial_number_only_if_it_was_issued_earlier(
    federation, authority, monkeypatch, offset_hours, is_refused
):
    """Releases 0.1.0 and 0.2.0 issue random serial numbers, also after a downgrade."""
    monkeypatch.setattr("secagg.identity.issuance._create_serial_number", lambda _: 1 << 158)
    request = CertificateRequest("node", "replica-1", generate_key("node").public_key())
    certificate = authority.node_ca.issue_certificate(request)
    time_ns = time.time_ns() + offset_hours * 3600 * 10**9
    revocation = Revocation("node", "replica-1", bytes(32), (), time_ns)
    revocations = RevocationSet(federation.operator_directory)

    revocations.apply_entry(sign_revocation(authority.signing_key, revocation))

    assert bool(revocations.describe_refusal(certificate.public_bytes(Encoding.DER))) == is_refused
