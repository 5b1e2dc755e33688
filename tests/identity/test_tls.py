import contextlib
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from hypothesis import given, settings
from hypothesis import strategies as st
from OpenSSL import SSL

from secagg.administration.authority.membership import renew_certificates
from secagg.administration.authority.record import Authority
from secagg.administration.provisioning.enrollment import install_certificate
from secagg.cluster.etcd_process import create_local_gateway_context
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity import tls
from secagg.identity.certificates import (
    ClientIdentity,
    generate_key,
    get_expiry,
    load_certificate,
    load_identity_key,
    read_client_identity,
)
from secagg.identity.issuance import decode_request, encode_request
from secagg.identity.server_tls import ServerCredentials
from tests.support.federations import create_small_federation


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    return create_small_federation(tmp_path_factory.mktemp("tls"), hosts=["one.example.org"])


def complete_handshake(server_context, client_context, host="127.0.0.1"):
    """Run a handshake in memory and return both ends."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for end in (client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return server, client


def create_site_credentials(node):
    return ServerCredentials(node, node.client_ca_path)


def connect_to_site_port(credentials, client_context, host="127.0.0.1"):
    """Like `complete_handshake`, with the server end in pyOpenSSL."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = SSL.Connection(credentials.get_context())
    server.set_accept_state()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    while True:
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        server.bio_write(to_server.read())
        with contextlib.suppress(SSL.WantReadError):
            server.do_handshake()
            return server, client
        to_client.write(server.bio_read(2**16))


def read_identity(server):
    certificate = server.get_peer_certificate(as_cryptography=True)
    return read_client_identity(certificate.public_bytes(Encoding.DER))


@pytest.mark.parametrize("host", ["one.example.org", "127.0.0.1", "::1", "localhost"])
def test_site_connects_with_its_identity_key(federation, host):
    site = federation.get_site_directory("site-2")
    credentials = create_site_credentials(federation.node_directories[0])

    server, client = connect_to_site_port(credentials, tls.create_client_context(site), host)

    public_key = load_identity_key(site).public_key().public_bytes_raw()
    assert client.version() == "TLSv1.3"
    assert read_identity(server) == ClientIdentity("site", "site-2", public_key)


def test_operator_certificate_has_operator_role(federation):
    server, _ = connect_to_site_port(
        create_site_credentials(federation.node_directories[0]),
        tls.create_client_context(federation.operator_directory),
    )
    assert read_identity(server).role == "operator"


def test_node_certificate_is_accepted_only_by_peer_port(federation):
    node = federation.node_directories[0]
    client_context = tls.create_peer_client_context(node)

    server, _ = complete_handshake(tls.create_peer_server_context(node), client_context)

    with pytest.raises(ProtocolError, match="replica-1 is not an Ed25519 site or operator"):
        read_client_identity(server.getpeercert(True))
    with pytest.raises(SSL.Error, match="certificate verify failed"):
        connect_to_site_port(create_site_credentials(node), client_context)


def test_peer_port_refuses_operator_certificate(federation):
    with pytest.raises(ssl.SSLCertVerificationError):
        complete_handshake(
            tls.create_peer_server_context(federation.node_directories[0]),
            tls.create_client_context(federation.operator_directory),
        )


def test_client_refuses_other_host_and_other_federation(federation, tmp_path):
    client_context = tls.create_client_context(federation.operator_directory)
    other_node = create_small_federation(tmp_path).node_directories[0]

    assert client_context.cert_store_stats()["x509_ca"] == 1
    with pytest.raises(ssl.SSLCertVerificationError, match="Hostname mismatch"):
        credentials = create_site_credentials(federation.node_directories[0])
        connect_to_site_port(credentials, client_context, "two.example.org")
    with pytest.raises(ssl.SSLCertVerificationError):
        connect_to_site_port(create_site_credentials(other_node), client_context)


def test_certificates_tolerate_one_day_of_clock_skew(federation):
    node, site = federation.node_directories[0], federation.get_site_directory("site-1")
    for path in (
        node.certificate_path,
        node.node_ca_path,
        node.client_ca_path,
        site.certificate_path,
    ):
        assert load_certificate(path).not_valid_before_utc < datetime.now(UTC) - timedelta(days=1)
    assert get_expiry(site) > datetime.now(UTC) + timedelta(days=700)


@pytest.mark.parametrize("end_index", [0, 1], ids=["client", "server"])
def test_reload_applies_renewed_certificate_and_ignores_mismatched_one(tmp_path, caplog, end_index):
    """No task runs: etcd's clients and the dashboard only create a context."""
    federation = create_small_federation(tmp_path)
    node, authority = federation.node_directories[0], Authority.load(federation.authority_path)
    server_context = tls.create_peer_server_context(node)
    client_context = create_local_gateway_context(node)
    [renewed] = renew_certificates(
        authority, authority.read_state(), [], ["replica-1"]
    ).certificates

    def get_served_certificate():
        peer = complete_handshake(server_context, client_context)[end_index]
        return x509.load_der_x509_certificate(peer.getpeercert(True))

    assert get_served_certificate() != renewed
    install_certificate(node, renewed)
    assert get_served_certificate() == renewed
    node.certificate_path.write_bytes(node.client_ca_path.read_bytes())
    assert get_served_certificate() == renewed
    assert "previous certificate stays in use" in caplog.text


def test_site_port_applies_renewed_certificate_and_ignores_mismatched_one(tmp_path):
    federation = create_small_federation(tmp_path)
    node, authority = federation.node_directories[0], Authority.load(federation.authority_path)
    credentials = create_site_credentials(node)
    client_context = tls.create_client_context(federation.operator_directory)
    [renewed] = renew_certificates(
        authority, authority.read_state(), [], ["replica-1"]
    ).certificates

    def get_served_certificate():
        _, client = connect_to_site_port(credentials, client_context)
        return x509.load_der_x509_certificate(client.getpeercert(True))

    assert get_served_certificate() != renewed
    install_certificate(node, renewed)
    assert get_served_certificate() == renewed
    node.certificate_path.write_bytes(node.client_ca_path.read_bytes())
    assert get_served_certificate() == renewed


@pytest.mark.parametrize(("role", "key_role"), [("site", "node"), ("node", "site")])
def test_request_with_wrong_key_type_is_refused(role, key_role):
    with pytest.raises(ConfigurationError, match="expected a P-256 key for a node"):
        decode_request(encode_request(role, "name", generate_key(key_role)))


def test_request_with_damaged_signature_is_refused():
    lines = encode_request("site", "store-1", generate_key("site")).splitlines()
    body = bytearray(b"".join(lines[1:-1]))
    body[-20] = ord("A") if body[-20] != ord("A") else ord("B")
    with pytest.raises(ConfigurationError, match="signature does not match"):
        decode_request(b"\n".join([lines[0], bytes(body), lines[-1]]))


def test_request_with_unsafe_name_is_refused():
    with pytest.raises(ConfigurationError, match="valid name"):
        decode_request(encode_request("site", "../store", generate_key("site")))


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.binary(max_size=200))
def test_parsers_refuse_arbitrary_bytes(data):
    with pytest.raises(ProtocolError):
        read_client_identity(data)
    with pytest.raises(ConfigurationError):
        decode_request(data)
