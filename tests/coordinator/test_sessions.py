"""How a worker classifies the end of a control connection, which decides the leader's wait."""

import asyncio
import contextlib
import errno
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from secagg.coordinator.http import HANDLER_OPTIONS
from secagg.coordinator.worker.admission import Admission
from secagg.coordinator.worker.session_router import SessionRouter, _parse_process
from secagg.coordinator.worker.sessions import SessionHub
from secagg.errors import ProtocolError
from secagg.identity.tls import create_client_context
from secagg.protocol.messages import Report, SiteMessage
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.wire import decode, encode
from secagg.transport.errors import RequestError
from tests.support.federations import create_small_federation
from tests.support.tls_servers import serve_tls

UPGRADE_REQUEST = (
    b"GET /v1/session HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def create_frame(opcode, payload):
    size = len(payload)
    header = bytes([0x80 | size]) if size < 126 else bytes([0x80 | 126]) + size.to_bytes(2)
    return bytes([0x80 | opcode]) + header + bytes(4) + payload


def create_close_frame(code):
    return create_frame(0x8, code.to_bytes(2))


REPORT_FRAME = create_frame(0x2, encode(Report()))


def open_session(directory, port):
    connection = create_client_context(directory).wrap_socket(
        socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1"
    )
    connection.sendall(UPGRADE_REQUEST)
    assert connection.recv(4096).startswith(b"HTTP/1.1 101")
    return connection


@contextlib.asynccontextmanager
async def serve_sessions(federation):
    """Yield a function that opens a session, and the queue of departures."""
    departures = asyncio.Queue()
    follower = SimpleNamespace(
        is_ready=True,
        degradation=None,
        view=None,
        federation=None,
        states={"default": None},
        wait_for_first_leader=AsyncMock(),
        send_event=lambda event, **_: event.departure and departures.put_nowait(event.departure),
    )
    admission = Admission(follower)
    admission.get_site_index = lambda request: 0
    application = web.Application()
    hub = SessionHub(follower, credentials=None, documents=None)
    router = SessionRouter(follower, admission, lambda job: hub)
    application.router.add_get("/v1/session", router.handle_session)
    runner = web.AppRunner(application, handler_cancellation=True, **HANDLER_OPTIONS)
    await runner.setup()
    node, site = federation.node_directories[0], federation.get_site_directory("site-1")
    async with serve_tls(node, lambda: admission.create_protocol(runner.server)) as port:
        yield lambda: asyncio.to_thread(open_session, site, port), departures


async def get_departure(federation, data):
    """The node reads `data` and the FIN together, as it does after a pause."""
    async with serve_sessions(federation) as (connect_site, departures):
        with await connect_site() as connection:
            connection.sendall(data)
        return await departures.get()


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (REPORT_FRAME + create_close_frame(1000), Departure.MOVED),
        (REPORT_FRAME + create_close_frame(1001), Departure.STOPPED),
        (REPORT_FRAME, Departure.CLOSED),
        (b"", Departure.ABANDONED),
    ],
    ids=["moved", "stopped", "killed", "abandoned_handshake"],
)
def test_departure_follows_from_the_last_frames(tmp_path, data, expected):
    federation = create_small_federation(tmp_path / "federation")

    assert asyncio.run(get_departure(federation, data)) is expected


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("software_version", "1" * 33),
        ("software_version", "0.2%0A"),
        ("software_version", "%1B[2J"),
        ("software_version", "%3Cb%3E"),
        ("process_id", "-1"),
        ("process_id", 2**63),
    ],
)
def test_invalid_session_parameter_is_refused(name, value):
    with pytest.raises(RequestError, match=f"{name} must"):
        _parse_process(make_mocked_request("GET", f"/v1/session?{name}={value}"))


def test_decoding_error_does_not_quote_a_large_value():
    with pytest.raises(ProtocolError, match=r"^.{1,250}\$.type`$"):
        decode(encode({"type": "x" * 2**20}), SiteMessage)


def test_different_invalid_messages_of_one_site_are_logged_once(tmp_path, caplog):
    async def send_messages():
        async with serve_sessions(create_small_federation(tmp_path)) as (connect_site, departures):
            for number in range(5):
                with await connect_site() as connection:
                    connection.sendall(create_frame(0x2, encode({"type": str(number)})))
                    await departures.get()

    asyncio.run(send_messages())
    assert caplog.text.count("closing session of site-1") == 1


def test_session_ends_with_its_sender(tmp_path, monkeypatch):
    error = OSError(errno.EMFILE, "Too many open files")
    monkeypatch.setattr(SessionHub, "_send_messages", AsyncMock(side_effect=error))
    # No middleware cancels this timeout here, so it would end the session too.
    monkeypatch.setattr("secagg.coordinator.worker.admission.FIRST_REQUEST_TIMEOUT_SECONDS", 600)

    async def wait_for_departure():
        async with serve_sessions(create_small_federation(tmp_path)) as (connect_site, departures):
            with await connect_site():
                return await asyncio.wait_for(departures.get(), 60)

    assert asyncio.run(wait_for_departure()) is Departure.LOST
