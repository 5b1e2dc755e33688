"""The limits of docs/limits.md. Each test also requires that the round publishes normally."""

import asyncio
import contextlib
import socket
import ssl

import aiohttp
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.administration.authority.record import Authority
from secagg.coordinator.worker import admission
from secagg.identity.certificates import encode_certificate, encode_private_key, load_identity_key
from secagg.identity.issuance import CertificateRequest
from secagg.identity.tls import create_client_context, create_peer_client_context
from secagg.protocol.messages import (
    MAX_PROBE_BYTES,
    MAX_SITE_MESSAGE_BYTES,
    KeysAnswer,
    Report,
    RevealAnswer,
)
from secagg.protocol.sharing.keys import PrivateKey
from secagg.protocol.signatures import sign_payload
from secagg.protocol.wire import FORMAT_VERSION, encode
from secagg.transport.client import NodeClient
from tests.integration.base_case import (
    ALL_SITES,
    SITE_A,
    SITE_D,
    SITES_WITHOUT_D,
    assert_version,
)
from tests.integration.steps import Gate
from tests.support.commands import read_error_output, run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until

TIMEOUT_SECONDS = 60


def connect(directory, port=None, context=None):
    endpoint = directory.config.endpoints[0]
    connection = socket.create_connection((endpoint.host, port or endpoint.port), TIMEOUT_SECONDS)
    context = context or create_client_context(directory)
    return context.wrap_socket(connection, server_hostname=endpoint.host)


def format_request(line, *headers):
    return "\r\n".join([f"{line} HTTP/1.1", "Host: node", *headers, "", ""]).encode()


def get_http_status(directory, request, port=None, context=None):
    """Return None if the node closes the connection without a response."""
    with (
        contextlib.suppress(ssl.SSLError, ConnectionError),
        connect(directory, port, context) as connection,
    ):
        connection.sendall(request)
        return int(line.split()[1]) if (line := connection.recv(64)) else None
    return None


def is_closed_by_node(connection):
    """Wait for the end of a connection on which the node has nothing to send."""
    with connection, contextlib.suppress(ssl.SSLError, ConnectionError):
        return connection.recv(1) == b""
    return True


def hold_at_step(deployment, step, absent_site_ids=()):
    deployment.start_site_thread(SITE_A, observer=(gate := Gate(step)))
    deployment.start_training(absent_site_ids=absent_site_ids)
    wait_until(gate.has_reached_step.is_set, f"A reaches step {step}")
    return gate


def finish_round(deployment, gate, expected_survivors):
    gate.open()
    assert_version(deployment, 1, expected_survivors)
    assert len(deployment.list_attempts()) == 1


def test_only_enrolled_keys_are_admitted(create_deployment, tmp_path):
    deployment = create_deployment(5)
    run_command("authority", "revoke", deployment.path, "site-5", "--set", "sample_size=4")
    gate = hold_at_step(deployment, "upload", absent_site_ids=["site-5"])
    directory = deployment.get_site_directory("site-5")
    requests = [
        format_request(line)
        for line in ("GET /v1/session", "GET /v1/versions/0/model", "GET /v1/status")
    ]
    requests.append(format_request(f"POST /v1/uploads/{gate.run.hex()}"))

    def list_statuses(context=None):
        return {get_http_status(directory, request, context=context) for request in requests}

    assert list_statuses() == {403}
    arguments = ("site", "run", directory.path, "--trainer", "json:loads")
    assert "revoked or not in the roster" in read_error_output(*arguments)

    # Certificates of this federation for a key that the roster lacks, then one of another.
    foreign = create_small_federation(tmp_path / "foreign")
    for federation, name, expected_status in (
        (deployment.federation, "unenrolled", 503),
        (deployment.federation, SITE_A, 503),
        (foreign, SITE_A, None),
    ):
        key = Ed25519PrivateKey.generate()
        certificate = Authority.load(federation.authority_path).client_ca.issue_certificate(
            CertificateRequest("site", name, key.public_key())
        )
        directory.key_path.write_bytes(encode_private_key(key))
        directory.certificate_path.write_bytes(encode_certificate(certificate))
        assert list_statuses() == {expected_status}
    assert list_statuses(ssl.create_default_context(cafile=directory.node_ca_path)) == {None}
    finish_round(deployment, gate, ALL_SITES)


def test_revocation_ends_an_open_download(create_deployment):
    model = {"weight": np.zeros(2**23, np.float32)}  # Larger than both socket buffers.
    deployment = create_deployment(5, model=model, sample_size=4)
    directory, request = deployment.get_site_directory("site-5"), format_request("GET /v1/head")
    wait_until(lambda: get_http_status(directory, request) == 200, "it is admitted")
    with connect(directory) as connection:
        connection.sendall(format_request("GET /v1/versions/0/model", "Connection: close"))
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        run_command("authority", "revoke", deployment.path, "site-5")
        wait_until(lambda: get_http_status(directory, request) == 403, "it is refused")
        byte_count = 0
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            while chunk := connection.recv(2**20):
                byte_count += len(chunk)
    assert byte_count < model["weight"].nbytes / 2


def test_internal_ports_refuse_client_certificates(create_deployment):
    deployment = create_deployment(replica_count=3)
    gate = hold_at_step(deployment, "upload")
    site, operator = deployment.get_site_directory(SITE_D), deployment.federation.operator_directory
    request = format_request("GET /version")

    for node in deployment.cluster.nodes.values():
        ports, node_context = node.config.address.ports, create_peer_client_context(node)
        for port in (ports.peer, ports.core, ports.supervisor, ports.etcd_client, ports.etcd_peer):

            def is_node_answered(port=port, node_context=node_context):
                return get_http_status(site, request, port, node_context) in (200, 404)

            wait_until(is_node_answered, f"port {port} answers a node")
            assert get_http_status(site, request, port) is None
            assert get_http_status(operator, request, port) is None
        assert get_http_status(site, request, ports.site, node_context) is None

    assert get_http_status(site, format_request("POST /v1/commands")) == 403
    assert get_http_status(operator, format_request("GET /v1/session")) == 403
    assert get_http_status(operator, format_request(f"POST /v1/uploads/{gate.run.hex()}")) == 403
    finish_round(deployment, gate, ALL_SITES)


def test_unsampled_site_cannot_upload(create_deployment):
    deployment = create_deployment(5, sample_size=4)
    gate = hold_at_step(deployment, "upload", absent_site_ids=["site-5"])
    directory, path = deployment.get_site_directory("site-5"), f"/v1/uploads/{gate.run.hex()}"
    body_header = f"Content-Length: {gate.upload_size}"

    assert get_http_status(directory, format_request(f"POST {path}")) == 403
    assert get_http_status(directory, format_request(f"PUT {path}?offset=0", body_header)) == 403
    assert get_http_status(directory, format_request("GET /v1/versions/0/model")) == 200
    finish_round(deployment, gate, ALL_SITES)


def test_malformed_requests_are_refused_before_their_body(create_deployment):
    deployment = create_deployment()
    gate = hold_at_step(deployment, "upload")
    directory = deployment.get_site_directory(SITE_A)
    path, size = f"/v1/uploads/{gate.run.hex()}", gate.upload_size
    put = f"PUT {path}?offset=0"
    expected_statuses = {
        b"\x00\xff not HTTP\r\n\r\n": 400,
        format_request("GET /v1/head", "X-Long: " + "x" * 10_000): 400,
        format_request("GET /v1/head", "Content-Length: -1"): 400,
        format_request("GET /v1/unknown"): 404,
        format_request("GET /v1/session"): 400,
        format_request("GET /v1/versions?start=-1"): 400,
        format_request("GET /v1/versions?limit=1001"): 400,
        format_request("GET /v1/evidence?start=0"): 404,
        format_request(f"GET /v1/versions/{'9' * 5000}/model"): 400,
        format_request("GET /v1/versions/7/model"): 404,
        format_request("GET /v1/versions/0/delta"): 404,
        format_request("GET /v1/versions/0/model", "Range: bytes=9-1"): 400,
        format_request("GET /v1/versions/0/model", "Range: bytes=999999-"): 416,
        format_request("GET /v1/rosters/zz"): 400,
        format_request(f"GET /v1/rosters/{'00' * 32}"): 404,
        format_request("POST /v1/probe", f"Content-Length: {MAX_PROBE_BYTES + 1}"): 413,
        format_request("POST /v1/probe", "Transfer-Encoding: chunked"): 413,
        format_request(f"POST /v1/uploads/{'00' * 32}"): 410,
        format_request(put, f"Content-Length: {10**12}"): 413,
        format_request(put, f"Content-Length: {size - 1}"): 400,
        format_request(f"PUT {path}?offset=9", f"Content-Length: {size - 9}"): 409,
        format_request(put, f"Content-Length: {size}") + bytes(size): 400,
        format_request(f"PUT {path}/ending?offset=0", f"Content-Length: {size}"): 413,
        format_request(f"PUT {path}/ending?offset=0", "Content-Length: 0"): 400,
    }

    statuses = {request: get_http_status(directory, request) for request in expected_statuses}

    assert statuses == expected_statuses
    finish_round(deployment, gate, ALL_SITES)


async def send_frames(directory, frames):
    """Return the code with which the node closes the control connection."""
    async with NodeClient(directory) as client, asyncio.timeout(TIMEOUT_SECONDS):
        websocket = await client.connect_websocket(
            client.endpoints[0], "/v1/session", timeout_seconds=30, max_message_bytes=2**24
        )
        with contextlib.suppress(ConnectionError, aiohttp.ClientError):
            for frame in frames:
                await (websocket.send_str if isinstance(frame, str) else websocket.send_bytes)(
                    frame
                )
        async for _ in websocket:
            pass
        return websocket.close_code


def test_invalid_control_message_closes_only_that_session(create_deployment):
    # Silence ends a session only after 15 s here, and with another close code.
    deployment = create_deployment(round_seconds=600)
    deployment.start_site_thread(SITE_D, observer=(silent_gate := Gate("keys")))
    gate = hold_at_step(deployment, "keys")
    wait_until(silent_gate.has_reached_step.is_set, "D is asked for its keys")
    deployment.stop_sites(SITE_D)
    directory, key = deployment.get_site_directory(SITE_D), PrivateKey(bytes(range(32))).public_key

    def create_keys_answer(site_id, key):
        identity_key = load_identity_key(deployment.get_site_directory(site_id))
        signature = sign_payload(identity_key, "keys", gate.run + key + key)
        return encode(KeysAnswer(gate.run, key, key, signature))

    for frame in (
        b"",
        bytes([FORMAT_VERSION]) + b"\xc1",
        bytes([FORMAT_VERSION + 1]) + encode(Report())[1:],
        bytes([FORMAT_VERSION]) + b"\x91" * 100_000,
        encode({"type": "Report", "upload_rate": -1}),
        create_keys_answer(SITE_A, key),  # Valid only on A's own connection.
        create_keys_answer(SITE_D, bytes(32)),  # A point of low order.
    ):
        assert asyncio.run(send_frames(directory, [frame])) == aiohttp.WSCloseCode.POLICY_VIOLATION
    assert asyncio.run(send_frames(directory, ["text"])) == aiohttp.WSCloseCode.OK
    flood = [encode(Report())] * 10 * int(admission.MAX_REQUEST_BURST)
    for frames in ([encode(RevealAnswer(gate.run, bytes(MAX_SITE_MESSAGE_BYTES)))], flood):
        asyncio.run(send_frames(directory, frames))

    assert "requests a second" in deployment.cluster.read_logs()
    finish_round(deployment, gate, SITES_WITHOUT_D)


def test_excess_and_idle_connections_are_closed(create_deployment):
    deployment = create_deployment(5, sample_size=4)
    gate = hold_at_step(deployment, "upload", absent_site_ids=["site-5"])
    directory = deployment.get_site_directory("site-5")

    def connect_and_request():
        connection = connect(directory)
        connection.sendall(format_request("HEAD /v1/head"))
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        return connection

    connections = [connect_and_request() for _ in range(admission.MAX_CONNECTIONS_PER_CLIENT + 4)]
    assert all(map(is_closed_by_node, connections[:4]))
    for connection in connections[4:]:
        with connection:
            connection.sendall(format_request("HEAD /v1/head"))
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")

    silent, incomplete = connect(directory), connect(directory)
    incomplete.sendall(b"GET /v1/head HTTP/1.1\r\nHo")
    with connect(directory) as stalled_body:
        stalled_body.sendall(format_request("POST /v1/probe", "Content-Length: 1000") + b"x")
        finish_round(deployment, gate, ALL_SITES)
    assert is_closed_by_node(silent) and is_closed_by_node(incomplete)


def test_stalled_upload_is_ended_and_can_resume(create_deployment):
    deployment = create_deployment()
    gate = hold_at_step(deployment, "upload")
    request = format_request(
        f"PUT /v1/uploads/{gate.run.hex()}?offset=0", f"Content-Length: {gate.upload_size}"
    )

    assert get_http_status(deployment.get_site_directory(SITE_A), request) == 503
    finish_round(deployment, gate, ALL_SITES)


def test_request_flood_is_refused_and_affects_no_other_site(create_deployment):
    deployment = create_deployment(5, sample_size=4)
    gate = hold_at_step(deployment, "upload", absent_site_ids=["site-5"])

    with connect(deployment.get_site_directory("site-5")) as connection:
        stream = connection.makefile("rb")

        def is_batch_refused():
            connection.sendall(format_request("HEAD /v1/head") * 1000)
            lines = (line for line in stream if line.startswith(b"HTTP/"))
            return 429 in [int(next(lines).split()[1]) for _ in range(1000)]

        wait_until(is_batch_refused, "the node refuses requests")

    request = format_request("GET /v1/head")
    assert get_http_status(deployment.get_site_directory(SITE_D), request) == 200
    finish_round(deployment, gate, ALL_SITES)


def test_queries_beyond_the_burst_are_delayed(create_deployment):
    deployment = create_deployment()
    deployment.get_status()
    query_bytes, excess_seconds = 64 * 1024, 4
    budget_bytes = admission.MAX_QUERY_BURST_BYTES
    budget_bytes += excess_seconds * admission.MAX_QUERY_BYTES_PER_SECOND

    async def measure_seconds():
        async with NodeClient(deployment.get_site_directory(SITE_D)) as client:
            started_at = asyncio.get_running_loop().time()
            for _ in range(budget_bytes // query_bytes + 1):
                await client.request(client.endpoints[0], "GET", "/v1/status")
            return asyncio.get_running_loop().time() - started_at

    assert asyncio.run(measure_seconds()) >= excess_seconds
