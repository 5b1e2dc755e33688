import asyncio
import socket

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from secagg.connection_pool import MAX_IDLE_COUNT, LifoConnector

BURST_SIZE = 4
BODY_BYTES = 64 * 2**20
"""Exceeds the socket buffers of both ends."""


def test_sequential_requests_after_a_burst_use_one_connection():
    client_ports, barrier = [], asyncio.Barrier(BURST_SIZE)

    async def handle_request(request):
        client_ports.append(request.transport.get_extra_info("peername")[1])
        if len(client_ports) <= BURST_SIZE:
            await barrier.wait()
        return web.Response()

    async def run_test():
        async with (
            RawTestServer(handle_request) as server,
            aiohttp.ClientSession(connector=LifoConnector(keepalive_timeout=600)) as session,
        ):

            async def send_request():
                async with session.get(server.make_url("/")) as response:
                    await response.read()

            await asyncio.gather(*(send_request() for _ in range(BURST_SIZE)))
            for _ in range(BURST_SIZE):
                await send_request()

    asyncio.run(run_test())

    assert len(set(client_ports[:BURST_SIZE])) == len(set(client_ports)) == BURST_SIZE
    assert len(set(client_ports[BURST_SIZE:])) == 1


def test_surplus_connections_of_a_burst_close_before_the_keep_alive_timeout():
    transports, barrier = [], asyncio.Barrier(BURST_SIZE)

    async def handle_request(request):
        transports.append(request.transport)
        await barrier.wait()
        return web.Response()

    def count_open_connections():
        return sum(not transport.is_closing() for transport in transports)

    async def run_test():
        async with (
            RawTestServer(handle_request) as server,
            aiohttp.ClientSession(connector=LifoConnector(keepalive_timeout=600)) as session,
            asyncio.timeout(30),
        ):

            async def send_request():
                async with session.get(server.make_url("/")) as response:
                    await response.read()

            for _ in range(2):
                await asyncio.gather(*(send_request() for _ in range(BURST_SIZE)))
                while count_open_connections() > MAX_IDLE_COUNT:
                    await asyncio.sleep(0.05)
                assert count_open_connections() == MAX_IDLE_COUNT
                transports.clear()

    asyncio.run(run_test())


@pytest.mark.parametrize(("port_offset", "expected_count"), [(0, 3), (1, MAX_IDLE_COUNT)])
def test_idle_count_applies_only_to_its_endpoint(port_offset, expected_count):
    transports, barrier = [], asyncio.Barrier(BURST_SIZE)

    async def handle_request(request):
        transports.append(request.transport)
        await barrier.wait()
        return web.Response()

    def count_open_connections():
        return sum(not transport.is_closing() for transport in transports)

    async def run_test():
        connector = LifoConnector(keepalive_timeout=600)
        async with (
            RawTestServer(handle_request) as server,
            aiohttp.ClientSession(connector=connector) as session,
            asyncio.timeout(30),
        ):
            connector.set_idle_count(server.host, server.port + port_offset, 3)
            await asyncio.gather(*(session.get(server.make_url("/")) for _ in range(BURST_SIZE)))
            while connector._surplus_timer or count_open_connections() > expected_count:
                await asyncio.sleep(0.05)
            assert count_open_connections() == expected_count

    asyncio.run(run_test())


def test_cancelled_request_discards_its_unsent_bytes():
    async def iterate_body():
        yield bytes(BODY_BYTES)

    async def run_test(listener):
        loop, url = asyncio.get_running_loop(), f"http://127.0.0.1:{listener.getsockname()[1]}/"
        async with aiohttp.ClientSession(connector=LifoConnector()) as session:
            request = asyncio.ensure_future(session.put(url, data=iterate_body()))
            connection, _ = await loop.sock_accept(listener)
            with connection:
                while b"\0" not in await loop.sock_recv(connection, 1024):
                    pass
                request.cancel()
                await asyncio.wait([request])

                received_size = 0
                with pytest.raises(ConnectionResetError):
                    while data := await loop.sock_recv(connection, 2**16):
                        received_size += len(data)
                assert received_size < BODY_BYTES / 2

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        asyncio.run(run_test(listener))


@pytest.mark.parametrize(("content_length", "reset_count"), [(1, 0), (2, 1)])
def test_only_an_incomplete_response_is_reset(monkeypatch, content_length, reset_count):
    reset_protocols = []
    monkeypatch.setattr("secagg.connection_pool._reset_connection", reset_protocols.append)

    async def handle_request(request):
        response = web.StreamResponse(headers={"Content-Length": str(content_length)})
        await response.prepare(request)
        await response.write(b"x")
        return response

    async def run_test():
        async with (
            RawTestServer(handle_request) as server,
            aiohttp.ClientSession(connector=LifoConnector()) as session,
            session.get(server.make_url("/")) as response,
        ):
            await response.content.readany()

    asyncio.run(run_test())

    assert len(reset_protocols) == reset_count


def test_websocket_that_closes_without_an_answer_is_not_reset(monkeypatch):
    reset_protocols, has_closed = [], asyncio.Event()
    monkeypatch.setattr("secagg.connection_pool._reset_connection", reset_protocols.append)

    async def handle_request(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        await has_closed.wait()
        return websocket

    async def run_test():
        async with (
            RawTestServer(handle_request) as server,
            aiohttp.ClientSession(connector=LifoConnector()) as session,
        ):
            timeout = aiohttp.ClientWSTimeout(ws_close=0.01)
            websocket = await session.ws_connect(server.make_url("/"), timeout=timeout)
            await websocket.close()
            has_closed.set()

    asyncio.run(run_test())

    assert reset_protocols == []
