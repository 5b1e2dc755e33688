"""`TlsTransport` on uvloop, as in a node, against blocking clients of the standard library."""

import asyncio
import contextlib
import os
import random
import resource
import select
import socket
import ssl

import pytest
import uvloop

from secagg.identity.certificates import read_client_identity
from secagg.identity.tls import create_client_context
from secagg.transport import tls_server
from secagg.transport.read_batches import ReadBatcher
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import reset_socket, serve_tls, wait_until_acknowledged

TIMEOUT_SECONDS = 30
LARGE_PAYLOAD = random.Random(0).randbytes(12 * 2**20 + 1)
"""Exceeds the socket buffers of both ends."""


class RecordingProtocol(asyncio.Protocol):
    def __init__(self):
        self.received, self.events = bytearray(), []
        self.lost = asyncio.get_running_loop().create_future()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.received += data

    def pause_writing(self):
        self.events.append("pause")

    def resume_writing(self):
        self.events.append("resume")

    def connection_lost(self, error):
        self.lost.set_result(error)


class Harness:
    def __init__(self, federation):
        self.context = create_client_context(federation.operator_directory)
        self.protocols, self.protocol_class, self.port = [], RecordingProtocol, None
        self.sockets = contextlib.ExitStack()

    def create_protocol(self):
        self.protocols.append(self.protocol_class())
        return self.protocols[-1]

    def connect_tcp(self):
        sock = socket.create_connection(("127.0.0.1", self.port), TIMEOUT_SECONDS)
        return self.sockets.enter_context(sock)

    async def start_tls(self, sock, context=None):
        wrap_socket = (context or self.context).wrap_socket
        client = await asyncio.to_thread(
            wrap_socket, sock, server_hostname="127.0.0.1", suppress_ragged_eofs=False
        )
        return self.sockets.enter_context(client)

    async def connect(self):
        protocol_count = len(self.protocols)
        client = await self.start_tls(self.connect_tcp())
        await wait_until(lambda: len(self.protocols) > protocol_count)
        return client, self.protocols[-1]

    async def verify_new_connection(self):
        client, protocol = await self.connect()
        client.sendall(b"ping")
        await wait_until(lambda: protocol.received == b"ping")


def read_until_closed(client):
    return b"".join(iter(lambda: client.recv(2**16), b""))


def wait_for_socket_error(sock):
    """Blocks the event loop, so that the transport has not seen the error on return."""
    poll = select.poll()
    poll.register(sock, select.POLLERR)
    assert poll.poll(TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    return create_small_federation(tmp_path_factory.mktemp("tls"))


@pytest.fixture
def run_scenario(federation):
    async def serve_and_run(scenario):
        harness, loop_errors = Harness(federation), []
        asyncio.get_running_loop().set_exception_handler(lambda _, item: loop_errors.append(item))
        with harness.sockets:
            async with (
                serve_tls(federation.node_directories[0], harness.create_protocol) as harness.port,
                asyncio.timeout(TIMEOUT_SECONDS),
            ):
                await scenario(harness)
        for protocol in harness.protocols:
            protocol.transport.abort()
        assert loop_errors == []

    return lambda scenario: uvloop.run(serve_and_run(scenario))


def test_protocol_receives_certificate_and_every_byte(run_scenario):
    async def scenario(harness):
        client, protocol = await harness.connect()
        protocol.transport.pause_reading()
        sending = asyncio.create_task(asyncio.to_thread(client.sendall, LARGE_PAYLOAD))
        await asyncio.sleep(0.1)
        assert not protocol.received
        protocol.transport.resume_reading()
        await sending
        client.shutdown(socket.SHUT_WR)

        assert await protocol.lost is None
        assert protocol.received == LARGE_PAYLOAD
        assert protocol.transport.has_received_eof
        certificate = protocol.transport.get_extra_info("peer_certificate")
        assert read_client_identity(certificate).role == "operator"

    run_scenario(scenario)


def test_batched_connection_is_read_only_once_it_leaves_the_batch(run_scenario):
    async def scenario(harness):
        client, protocol = await harness.connect()
        protocol.transport.set_read_batcher(ReadBatcher(lambda: 3600.0))
        client.sendall(b"report")
        await harness.verify_new_connection()
        assert not protocol.received

        protocol.transport.set_read_batcher(None)
        await wait_until(lambda: protocol.received == b"report")

    run_scenario(scenario)


@pytest.mark.parametrize("delay_seconds", [0.001, 1e9])
@pytest.mark.parametrize("close_socket", [reset_socket, socket.socket.close], ids=["reset", "eof"])
def test_batched_connections_deliver_every_byte_and_their_end(
    run_scenario, close_socket, delay_seconds
):
    async def scenario(harness):
        batcher = ReadBatcher(lambda: delay_seconds)
        for _ in range(2):  # The batcher becomes idle, and a descriptor is used again.
            connections = [await harness.connect() for _ in range(3)]
            for client, protocol in connections:
                protocol.transport.set_read_batcher(batcher)
                client.sendall(b"report")
                wait_until_acknowledged(client)
                close_socket(client)
            for _, protocol in connections:
                await protocol.lost
                assert protocol.received == b"report"
            await asyncio.sleep(0.01)

    run_scenario(scenario)


def test_writes_pause_resume_and_are_flushed_by_close(run_scenario):
    async def scenario(harness):
        client, protocol = await harness.connect()
        protocol.transport.write(LARGE_PAYLOAD)
        protocol.transport.write(b"middle")
        assert protocol.events == ["pause"]
        reading = asyncio.create_task(asyncio.to_thread(read_until_closed, client))
        await wait_until(lambda: protocol.events == ["pause", "resume"])
        protocol.transport.write(LARGE_PAYLOAD)
        protocol.transport.close()

        assert await reading == LARGE_PAYLOAD + b"middle" + LARGE_PAYLOAD
        assert await protocol.lost is None

    run_scenario(scenario)


def test_close_times_out_if_the_client_does_not_read(run_scenario, monkeypatch):
    monkeypatch.setattr(tls_server, "_CLOSE_SECONDS", 0.05)

    async def scenario(harness):
        _, protocol = await harness.connect()
        protocol.transport.write(LARGE_PAYLOAD)
        protocol.transport.close()
        await protocol.lost
        assert protocol.transport.get_extra_info("socket").fileno() == -1

    run_scenario(scenario)


@pytest.mark.parametrize("record_count", [0, 1, 16, 100])
@pytest.mark.parametrize("is_pausing", [False, True])
def test_reset_behind_unread_records_ends_the_connection(run_scenario, record_count, is_pausing):
    """After a socket error, uvloop runs the callbacks of a descriptor only once more."""

    class PausingProtocol(RecordingProtocol):
        def data_received(self, data):
            super().data_received(data)
            self.transport.pause_reading()
            asyncio.get_running_loop().call_soon(self.transport.resume_reading)

    async def scenario(harness):
        harness.protocol_class = PausingProtocol if is_pausing else RecordingProtocol
        client, protocol = await harness.connect()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(record_count):
            client.sendall(b"record")
        wait_until_acknowledged(client)
        reset_socket(client)
        wait_for_socket_error(protocol.transport.get_extra_info("socket"))

        assert isinstance(await protocol.lost, ConnectionResetError)
        assert not protocol.transport.has_received_eof
        await harness.verify_new_connection()

    run_scenario(scenario)


@pytest.mark.parametrize("is_reading", [False, True])
def test_reset_during_a_blocked_write_ends_the_connection(run_scenario, is_reading):
    async def scenario(harness):
        client, protocol = await harness.connect()
        if not is_reading:
            protocol.transport.pause_reading()
        protocol.transport.write(LARGE_PAYLOAD)
        reset_socket(client)

        assert isinstance(await protocol.lost, ConnectionResetError)
        await harness.verify_new_connection()

    run_scenario(scenario)


@pytest.mark.parametrize("operation", ["write", "close"])
def test_failed_write_leaves_other_connections_open(run_scenario, operation):
    """OpenSSL has one error queue for all connections of a thread."""

    async def scenario(harness):
        healthy_client, healthy = await harness.connect()
        client, protocol = await harness.connect()
        reset_socket(client)
        wait_for_socket_error(protocol.transport.get_extra_info("socket"))
        protocol.transport.write(b"data") if operation == "write" else protocol.transport.close()
        await protocol.lost

        healthy_client.sendall(b"ping")
        await wait_until(lambda: healthy.received == b"ping")
        assert not healthy.transport.is_closing()
        healthy_client.shutdown(socket.SHUT_WR)
        assert await healthy.lost is None

    run_scenario(scenario)


def test_closed_transport_does_not_touch_a_reused_descriptor(run_scenario):
    async def scenario(harness):
        _, closed = await harness.connect()
        sock = socket.socket()
        descriptor = closed.transport.get_extra_info("socket").fileno()
        closed.transport.abort()
        sock.connect(("127.0.0.1", harness.port))
        client = await harness.start_tls(sock)
        await wait_until(lambda: len(harness.protocols) == 2)
        protocol = harness.protocols[1]
        assert protocol.transport.get_extra_info("socket").fileno() == descriptor

        closed.transport.write(b"stale")
        for method in ("resume_reading", "pause_reading", "close", "abort"):
            getattr(closed.transport, method)()
        client.sendall(b"ping")
        await wait_until(lambda: protocol.received == b"ping")
        protocol.transport.close()
        assert await asyncio.to_thread(read_until_closed, client) == b""

    run_scenario(scenario)


@pytest.mark.parametrize("method", ["connection_made", "data_received"])
def test_protocol_error_closes_only_its_connection(run_scenario, method, caplog):
    def raise_error(self, argument):
        getattr(RecordingProtocol, method)(self, argument)
        raise ValueError("protocol failure")

    async def scenario(harness):
        harness.protocol_class = type("Failing", (RecordingProtocol,), {method: raise_error})
        client, protocol = await harness.connect()
        if method == "data_received":
            client.sendall(b"ping")
        await protocol.lost
        harness.protocol_class = RecordingProtocol
        await harness.verify_new_connection()

    run_scenario(scenario)
    assert "protocol failure" in caplog.text


@pytest.mark.parametrize("kind", ["no_certificate", "node_certificate", "other_ca", "tls_1_2"])
def test_unverified_client_gets_no_protocol(run_scenario, federation, tmp_path, kind):
    node = federation.node_directories[0]
    context = ssl.create_default_context(cafile=node.node_ca_path)
    directory = node if kind == "node_certificate" else federation.operator_directory
    if kind == "other_ca":
        directory = create_small_federation(tmp_path).operator_directory
    if kind != "no_certificate":
        context.load_cert_chain(directory.certificate_path, directory.key_path)
    if kind == "tls_1_2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2

    async def scenario(harness):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            client = await harness.start_tls(harness.connect_tcp(), context)
            await asyncio.to_thread(client.recv, 1)
        assert harness.protocols == []
        await harness.verify_new_connection()

    run_scenario(scenario)


def test_session_is_not_resumed(run_scenario):
    async def scenario(harness):
        client, protocol = await harness.connect()
        protocol.transport.write(b"x")
        await asyncio.to_thread(client.recv, 1)
        with await asyncio.to_thread(
            harness.context.wrap_socket,
            harness.connect_tcp(),
            server_hostname="127.0.0.1",
            session=client.session,
        ) as second_client:
            assert not second_client.session_reused

    run_scenario(scenario)


def test_idle_handshake_times_out(run_scenario, monkeypatch):
    monkeypatch.setattr(tls_server, "_HANDSHAKE_SECONDS", 0.05)

    async def scenario(harness):
        assert await asyncio.to_thread(harness.connect_tcp().recv, 1) == b""

    run_scenario(scenario)


def test_oldest_handshake_is_dropped_at_the_limit(run_scenario, monkeypatch):
    monkeypatch.setattr(tls_server, "_HANDSHAKE_SECONDS", 10 * TIMEOUT_SECONDS)
    monkeypatch.setattr(tls_server, "_MAX_HANDSHAKE_COUNT", 4)

    async def scenario(harness):
        _, established = await harness.connect()
        idle_sockets = [harness.connect_tcp() for _ in range(10)]
        await harness.verify_new_connection()

        assert select.select(idle_sockets, [], [], 0)[0] == idle_sockets[:7]
        assert not established.transport.is_closing()

    run_scenario(scenario)


def test_newest_connection_is_served_first_and_an_abandoned_one_never(run_scenario, monkeypatch):
    served_addresses, create_transport = [], tls_server.TlsTransport

    def record_transport(sock, peer_address, *arguments):
        served_addresses.append(peer_address)
        return create_transport(sock, peer_address, *arguments)

    monkeypatch.setattr(tls_server, "TlsTransport", record_transport)

    async def scenario(harness):
        first, abandoned, last = (harness.connect_tcp() for _ in range(3))
        abandoned.shutdown(socket.SHUT_WR)

        await wait_until(lambda: first.getsockname() in served_addresses)

        assert served_addresses == [last.getsockname(), first.getsockname()]
        assert abandoned.recv(1) == b""

    run_scenario(scenario)


def test_accepting_resumes_after_descriptor_exhaustion(run_scenario, caplog):
    async def scenario(harness):
        await harness.verify_new_connection()
        limits, sock = resource.getrlimit(resource.RLIMIT_NOFILE), harness.connect_tcp()
        os.close(lowest_free_descriptor := os.dup(sock.fileno()))
        resource.setrlimit(resource.RLIMIT_NOFILE, (lowest_free_descriptor, limits[1]))
        try:
            await wait_until(lambda: "cannot accept a connection" in caplog.text)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        await harness.start_tls(sock)
        await wait_until(lambda: len(harness.protocols) == 2)

    run_scenario(scenario)


def test_reset_behind_the_last_handshake_message_ends_the_connection(run_scenario):
    async def scenario(harness):
        sock, incoming, outgoing = harness.connect_tcp(), ssl.MemoryBIO(), ssl.MemoryBIO()
        client = harness.context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                client.do_handshake()
                break
            sock.sendall(outgoing.read())
            incoming.write(await asyncio.to_thread(sock.recv, 2**16))
        sock.sendall(outgoing.read())
        wait_until_acknowledged(sock)
        reset_socket(sock)

        await wait_until(lambda: harness.protocols)
        await harness.protocols[0].lost

    run_scenario(scenario)


def test_reset_behind_a_full_read_ends_the_connection(run_scenario, monkeypatch):
    monkeypatch.setattr(tls_server, "_READ_BYTES", 12)

    async def scenario(harness):
        client, protocol = await harness.connect()
        for _ in range(10):
            client.sendall(b"record")
        wait_until_acknowledged(client)
        reset_socket(client)
        wait_for_socket_error(protocol.transport.get_extra_info("socket"))

        assert isinstance(await protocol.lost, ConnectionResetError)

    run_scenario(scenario)
