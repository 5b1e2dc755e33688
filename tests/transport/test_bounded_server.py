import asyncio
import contextlib

import pytest

from secagg.cluster.status import StatusWriter
from secagg.coordinator.supervisor.monitoring import serve_monitoring
from secagg.identity.tls import create_peer_client_context, create_peer_server_context
from secagg.transport import bounded_server
from secagg.transport.listeners import create_listener
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until

MAX_COUNT = 8


@pytest.fixture
def node(tmp_path, monkeypatch):
    monkeypatch.setattr(bounded_server, "MAX_UNAUTHENTICATED_COUNT", MAX_COUNT)
    return create_small_federation(tmp_path).node_directories[0]


async def check_idle_connections_are_bounded(port, request=b""):
    async def wait_for_close(reader):
        with contextlib.suppress(ConnectionError):
            await reader.read()

    writers, readers = [], []
    for _ in range(5 * MAX_COUNT):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        if request:
            writer.write(request)
            assert b"200 OK" in await reader.readline()
        writers.append(writer)
        readers.append(asyncio.create_task(wait_for_close(reader)))
    await wait_until(lambda: all(task.done() for task in readers[:-MAX_COUNT]))
    assert not any(task.done() for task in readers[-MAX_COUNT:])
    for writer in writers:
        writer.close()
    await asyncio.gather(*readers)


def test_monitoring_port_closes_the_oldest_idle_connections(node, caplog):
    async def check_port():
        address = node.config.monitoring
        server = asyncio.create_task(serve_monitoring(node, address, StatusWriter(node)))
        await wait_until(lambda: "serving /metrics" in caplog.text)
        request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
        await check_idle_connections_are_bounded(address.port, request)
        server.cancel()

    caplog.set_level("INFO")
    asyncio.run(check_port())


def test_unfinished_handshakes_are_bounded_and_close_no_authenticated_connection(node):
    class EchoProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.data_received = transport.write

    async def check_echo(reader, writer):
        writer.write(b"line\n")
        assert await reader.readline() == b"line\n"

    async def check_port():
        listener = create_listener("127.0.0.1", 0, reuse_port=False)
        port, context = listener.getsockname()[1], create_peer_client_context(node)
        async with bounded_server.serve_bounded(
            listener, EchoProtocol, create_peer_server_context(node)
        ):
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
            await check_echo(reader, writer)
            await check_idle_connections_are_bounded(port)
            await check_echo(reader, writer)
            writer.close()
            await writer.wait_closed()

    asyncio.run(check_port())
