import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from secagg.transport.pool import LifoConnector

BURST_SIZE = 4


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
