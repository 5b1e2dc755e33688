"""`HttpClient` against the server of `coordinator.http`, both on uvloop."""

import asyncio
import contextlib
import errno
import http.client
import os
import random
import socket
from unittest.mock import Mock

import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from secagg.concurrency import run_until_first_returns
from secagg.coordinator.http import read_body, send_blob, send_bytes, serve_forever
from secagg.coordinator.request_body import iterate_body
from secagg.errors import UnavailableError
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_client_context
from secagg.storage.blobs import PIECE_BYTES, BlobStore
from secagg.transport.client import CHUNK_BYTES, HttpClient, iterate_chunks
from secagg.transport.errors import ErrorCode, RequestError
from secagg.transport.tls_server import TlsTransport
from tests.support.corruption import CORRUPTIONS
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import reset_socket, wait_until_acknowledged

TIMEOUT_SECONDS = 30
DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 1)
LARGE_BODY = bytes(64 * 2**20)
"""Exceeds the buffers of both ends."""
BYPASSED_BODY = random.Random(1).randbytes(5 * 2**20 + 3)


@pytest.fixture
def run_scenario(tmp_path):
    federation = create_small_federation(tmp_path)
    node = federation.node_directories[0]
    endpoint = node.config.address.endpoint

    async def confirm_readiness(request):
        return web.Response()

    async def run_client(scenario):
        async with (
            HttpClient(create_client_context(federation.operator_directory)) as client,
            asyncio.timeout(TIMEOUT_SECONDS),
        ):
            while True:
                with contextlib.suppress(UnavailableError):
                    await client.request(endpoint, "GET", "/ready")
                    break
            await scenario(client, endpoint)

    def serve_and_run(handler, scenario):
        routes = [web.get("/ready", confirm_readiness), web.route("*", "/", handler)]
        credentials = ServerCredentials(node, node.client_ca_path)
        server = serve_forever(routes, endpoint.host, endpoint.port, credentials)
        uvloop.run(run_until_first_returns(server, run_client(scenario)))

    return serve_and_run


async def send_data(request):
    return await send_bytes(request, DATA)


@pytest.mark.parametrize(
    ("text", "expected"),
    [("1-1", DATA[1:2]), ("5-", DATA[5:]), ("-7", DATA[-7:]), (f"0-{2**70}", DATA)],
    ids=["one_byte", "open_end", "suffix", "end_beyond_size"],
)
def test_range_selects_bytes(run_scenario, text, expected):
    async def scenario(client, endpoint):
        headers = {"Range": f"bytes={text}"}
        assert await client.request(endpoint, "GET", "/", headers=headers) == expected

    run_scenario(send_data, scenario)


@pytest.mark.parametrize("text", ["2-1", "0-1,3-4", "-", f"{len(DATA)}-"])
def test_invalid_range_is_refused_without_a_retry(run_scenario, text):
    async def scenario(client, endpoint):
        with pytest.raises(RequestError, match="Range") as refusal:
            await client.request(endpoint, "GET", "/", headers={"Range": f"bytes={text}"})
        assert refusal.value.code is ErrorCode.BAD_REQUEST

    run_scenario(send_data, scenario)


@pytest.mark.parametrize(
    "read_without_waiting",
    [
        pytest.param(os.preadv, id="cached"),
        pytest.param(Mock(side_effect=BlockingIOError), id="not_cached"),
        pytest.param(Mock(return_value=4096), id="partly_cached"),
        pytest.param(Mock(side_effect=OSError(errno.EOPNOTSUPP, "")), id="unsupported"),
        pytest.param(None, id="python_without_the_flag"),
    ],
)
def test_blob_is_served_exactly_until_a_piece_is_corrupt(
    run_scenario, tmp_path, monkeypatch, read_without_waiting
):
    store = BlobStore(tmp_path / "blobs")
    reader = store.open_blob(1, store.write_blob(1, BYPASSED_BODY).digest)
    if read_without_waiting is None:
        monkeypatch.delattr(os, "RWF_NOWAIT", raising=False)
    else:
        monkeypatch.setattr(os, "preadv", read_without_waiting)

    async def send_stored_blob(request):
        return await send_blob(request, reader)

    async def scenario(client, endpoint):
        body = await client.request(endpoint, "GET", "/", headers={"Range": "bytes=5-"})
        assert body == BYPASSED_BODY[5:]

        CORRUPTIONS[0](reader.path, 2 * PIECE_BYTES)
        with pytest.raises(UnavailableError):
            await client.request(endpoint, "GET", "/")
        assert reader.path.with_suffix(".corrupt").exists()
        with pytest.raises(UnavailableError, match="is missing"):
            await client.request(endpoint, "GET", "/")

    run_scenario(send_stored_blob, scenario)


def test_head_response_has_no_body(run_scenario):
    async def scenario(client, endpoint):
        reader, writer = await asyncio.open_connection(
            endpoint.host, endpoint.port, ssl=client.ssl_context
        )
        writer.write(b"HEAD / HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
        headers, body = (await reader.read()).split(b"\r\n\r\n", 1)
        writer.close()
        assert f"Content-Length: {len(DATA)}" in headers.decode()
        assert len(body) == 0

    run_scenario(send_data, scenario)


def test_other_callbacks_run_between_the_chunks_of_a_body():
    async def record_events():
        events = []
        async for chunk in iterate_chunks(b"abc", 2):
            events.append(bytes(chunk))
            asyncio.get_running_loop().call_soon(events.append, "callback")
        return events

    assert uvloop.run(record_events())[:3] == [b"ab", "callback", b"c"]


def test_refusal_reaches_a_client_that_is_still_sending(run_scenario):
    async def scenario(client, endpoint):
        with pytest.raises(RequestError) as refusal:
            await client.request(endpoint, "PUT", "/", body=LARGE_BODY)
        assert refusal.value.code is ErrorCode.TOO_LARGE

    async def read_small_body(request):
        await read_body(request, 1)

    run_scenario(read_small_body, scenario)


def test_partly_sent_body_is_not_retried(run_scenario):
    """aiohttp repeats a PUT. Its older releases sent the rest of the body as if it were all."""
    requests = []

    async def abort_connection(request):
        requests.append(request)
        await request.content.readany()
        request.transport.abort()
        return web.Response()

    async def scenario(client, endpoint):
        with pytest.raises(UnavailableError):
            await client.request(endpoint, "PUT", "/", body=LARGE_BODY)
        assert len(requests) == 1

    run_scenario(abort_connection, scenario)


def test_stalled_request_body_times_out(run_scenario):
    """aiohttp starts `sock_read` only after the last byte of the request."""

    async def ignore_body(request):
        await asyncio.Event().wait()

    async def scenario(client, endpoint):
        with pytest.raises(UnavailableError, match="TimeoutError"):
            await client.request(endpoint, "PUT", "/", body=LARGE_BODY, timeout_seconds=0.2)

    run_scenario(ignore_body, scenario)


def test_slow_source_of_a_body_does_not_time_out(run_scenario):
    async def echo_body(request):
        return web.Response(body=await request.read())

    async def iterate_slowly():
        yield b"first"
        await asyncio.sleep(3.5)
        yield b"second"

    async def scenario(client, endpoint):
        body = await client.request(endpoint, "PUT", "/", body=iterate_slowly(), timeout_seconds=3)
        assert body == b"firstsecond"

    run_scenario(echo_body, scenario)


def test_error_after_the_response_began_breaks_the_stream(run_scenario):
    async def fail_midway(request):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(DATA)
        raise UnavailableError("the source failed")

    async def scenario(client, endpoint):
        with pytest.raises(UnavailableError):
            await client.request(endpoint, "GET", "/")

    run_scenario(fail_midway, scenario)


def test_oversized_error_body_is_an_unavailable_error(run_scenario):
    async def send_error_page(request):
        return web.Response(status=500, body=DATA)

    async def scenario(client, endpoint):
        with pytest.raises(UnavailableError, match="HTTP status 500"):
            await client.request(endpoint, "GET", "/")

    run_scenario(send_error_page, scenario)


class BodyRecorder:
    def __init__(self):
        self.received, self.has_ended = bytearray(), asyncio.Event()

    async def receive_body(self, request):
        self.received.clear()
        try:
            async with contextlib.aclosing(iterate_body(request, 0.25)) as chunks:
                async for chunk in chunks:
                    self.received += chunk
        finally:
            self.has_ended.set()
        return web.Response(body=b"received")

    async def wait_for_size(self, size):
        await wait_until(lambda: len(self.received) >= size)


def test_consumer_that_suspends_keeps_the_bypass_and_leaves_the_loop_idle(
    run_scenario, monkeypatch
):
    body, wake_counts, parsed_sizes = bytes(16 * 2**20), [0], []
    wake_receiver = TlsTransport._wake_receiver

    def count_wake_up(transport):
        wake_counts[0] += 1
        wake_receiver(transport)

    async def receive_slowly(request):
        await asyncio.sleep(0.05)
        async with contextlib.aclosing(iterate_body(request, 60)) as chunks:
            async for _ in chunks:
                count = wake_counts[0]
                await asyncio.sleep(0.01)
                assert wake_counts[0] == count
        parsed_sizes.append(request.content.total_bytes)
        return web.Response()

    async def scenario(client, endpoint):
        await client.request(endpoint, "POST", "/", body=body)

    monkeypatch.setattr(TlsTransport, "_wake_receiver", count_wake_up)
    run_scenario(receive_slowly, scenario)

    assert parsed_sizes[0] < len(body) / 4


def test_body_is_read_more_often_once_it_is_urgent(run_scenario, monkeypatch):
    timeouts, receive_chunk = [], TlsTransport.receive_chunk

    def record_timeout(transport, size, timeout_seconds):
        timeouts.append(timeout_seconds)
        return receive_chunk(transport, size, timeout_seconds)

    async def receive_body(request):
        async with contextlib.aclosing(iterate_body(request, 8, lambda: bool(timeouts))) as chunks:
            async for _ in chunks:
                pass
        return web.Response()

    async def scenario(client, endpoint):
        await client.request(endpoint, "POST", "/", body=bytes(16 * 2**20))

    monkeypatch.setattr(TlsTransport, "receive_chunk", record_timeout)
    run_scenario(receive_body, scenario)

    assert timeouts[0] >= 4
    assert max(timeouts[1:]) <= 1.5


def send_body_prefix(context, endpoint, size):
    """Return a blocking TLS socket that has sent `size` bytes of `BYPASSED_BODY`."""
    sock = socket.create_connection((endpoint.host, endpoint.port), TIMEOUT_SECONDS)
    sock = context.wrap_socket(sock, server_hostname=endpoint.host)
    headers = f"PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: {len(BYPASSED_BODY)}\r\n\r\n"
    sock.sendall(headers.encode() + BYPASSED_BODY[:size])
    return sock


@pytest.mark.parametrize("size", [0, 1, 2**20 - 1, 2**20, 2**21, 2**21 + 1, len(BYPASSED_BODY)])
def test_iterated_body_is_exact_and_the_next_request_succeeds(run_scenario, size):
    recorder = BodyRecorder()

    async def scenario(client, endpoint):
        for body in (BYPASSED_BODY[:size], DATA):
            # Unlike a PUT, a POST is not repeated after a connection error.
            answer = await client.request(endpoint, "POST", "/", body=body)
            assert answer == b"received"
            assert recorder.received == body

    run_scenario(recorder.receive_body, scenario)


def test_chunk_keeps_its_bytes_while_other_bodies_arrive_and_no_buffer_remains(run_scenario):
    bodies = [random.Random(seed).randbytes(9 * 2**20) for seed in range(4)]
    transports = []

    async def echo_slowly(request):
        transports.append(request.transport)
        received = bytearray()
        async with contextlib.aclosing(iterate_body(request, 0.05)) as chunks:
            async for chunk in chunks:
                await asyncio.sleep(0.02)
                received += chunk
        return web.Response(body=bytes(received))

    async def scenario(client, endpoint):
        requests = (client.request(endpoint, "POST", "/", body=body) for body in bodies)
        assert await asyncio.gather(*requests) == bodies
        assert not transports[0]._shared.free_chunk_buffers

    run_scenario(echo_slowly, scenario)


def test_bytes_of_a_stalled_body_are_yielded(run_scenario):
    recorder, size = BodyRecorder(), 2**20 + 5

    async def scenario(client, endpoint):
        with await asyncio.to_thread(send_body_prefix, client.ssl_context, endpoint, size) as sock:
            await recorder.wait_for_size(size)
            await asyncio.to_thread(sock.sendall, BYPASSED_BODY[size:])
            response = await asyncio.to_thread(sock.recv, 4096)
        assert response.startswith(b"HTTP/1.1 200")
        assert recorder.received == BYPASSED_BODY

    run_scenario(recorder.receive_body, scenario)


@pytest.mark.parametrize(
    ("size", "expected_connection_count"), [(2**21 + 1, 1), (8 * 2**20, 1), (16 * 2**20, 3)]
)
def test_only_a_large_bypassed_body_ends_its_connection(
    run_scenario, size, expected_connection_count
):
    recorder, transports = BodyRecorder(), set()

    async def receive_body(request):
        transports.add(request.transport)
        return await recorder.receive_body(request)

    def send_bodies(context, endpoint):
        """aiohttp also closes a connection whose response precedes the end of its writer task."""
        connection = http.client.HTTPSConnection(endpoint.host, endpoint.port, context=context)
        with contextlib.closing(connection):
            for seed in range(3):
                connection.request("POST", "/", body := random.Random(seed).randbytes(size))
                assert connection.getresponse().read() == b"received"
                assert recorder.received == body

    async def scenario(client, endpoint):
        await asyncio.to_thread(send_bodies, client.ssl_context, endpoint)

    run_scenario(receive_body, scenario)

    assert len(transports) == expected_connection_count


def test_bytes_behind_a_bypassed_body_end_its_connection(run_scenario):
    recorder, size = BodyRecorder(), len(BYPASSED_BODY) - 10

    async def scenario(client, endpoint):
        with await asyncio.to_thread(send_body_prefix, client.ssl_context, endpoint, size) as sock:
            await recorder.wait_for_size(size)
            sock.sendall(BYPASSED_BODY[size:] + b"GET /")
            response = await asyncio.to_thread(sock.recv, 4096)
        assert b"Connection: close" in response
        assert recorder.received == BYPASSED_BODY

    run_scenario(recorder.receive_body, scenario)


@pytest.mark.parametrize("close_socket", [reset_socket, socket.socket.close], ids=["reset", "eof"])
def test_bytes_before_a_broken_connection_are_yielded(run_scenario, close_socket):
    recorder, size = BodyRecorder(), 2**20 + 5

    async def scenario(client, endpoint):
        sock = await asyncio.to_thread(send_body_prefix, client.ssl_context, endpoint, size)
        await recorder.wait_for_size(size)
        sock.sendall(BYPASSED_BODY[size : size + 1000])
        wait_until_acknowledged(sock)
        close_socket(sock)
        await recorder.has_ended.wait()
        assert recorder.received == BYPASSED_BODY[: size + 1000]

    run_scenario(recorder.receive_body, scenario)


def test_refusal_in_the_middle_of_an_iterated_body_reaches_the_client(run_scenario):
    async def refuse_midway(request):
        size = 0
        async with contextlib.aclosing(iterate_body(request, 0.25)) as chunks:
            async for chunk in chunks:
                if (size := size + len(chunk)) > 2**22:
                    raise RequestError(ErrorCode.UPLOAD_CLOSED, "the upload phase has closed")

    async def scenario(client, endpoint):
        with pytest.raises(RequestError) as refusal:
            await client.request(endpoint, "PUT", "/", body=LARGE_BODY)
        assert refusal.value.code is ErrorCode.UPLOAD_CLOSED

    run_scenario(refuse_midway, scenario)


def test_websocket_does_not_follow_a_redirect_to_a_server_without_tls(run_scenario):
    async def accept_websocket(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        return websocket

    async def redirect_request(request):
        raise web.HTTPFound(plain_server.make_url("/"))

    async def scenario(client, endpoint):
        async with plain_server:
            with pytest.raises(UnavailableError, match="HTTP status 302"):
                websocket = await client.connect_websocket(
                    endpoint, "/", timeout_seconds=None, max_message_bytes=1024
                )
                await websocket.close()

    plain_server = RawTestServer(accept_websocket)
    run_scenario(redirect_request, scenario)
