"""A limited client over real TLS. Load can only lengthen the times that these tests bound below."""

import asyncio
import time

import pytest
from aiohttp import web

from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.transport.client import NodeClient
from secagg.transport.event_loop import run_event_loop
from tests.support.connect_proxy import ConnectProxy
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import serve_tls

RATE = 500_000
BODY = bytes(range(256)) * 1000


async def handle_request(request):
    if request.path == "/websocket":
        await (websocket := web.WebSocketResponse()).prepare(request)
        await websocket.send_bytes(BODY)
        await websocket.receive()
        return websocket
    if request.path == "/reset":
        request.transport.abort()
    if request.method == "PUT":
        return web.Response(text=str(await request.read() == BODY))
    return web.Response(body=BODY)


async def download_body(client, endpoint):
    assert await client.request(endpoint, "GET", "/") == BODY


async def upload_body(client, endpoint):
    assert await client.request(endpoint, "PUT", "/", body=BODY) == b"True"


async def receive_message(client, endpoint):
    websocket = await client.connect_websocket(
        endpoint, "/websocket", timeout_seconds=60, max_message_bytes=2**20
    )
    assert await websocket.receive_bytes() == BODY
    await websocket.close()


def run_client(tmp_path, operation, *, has_proxy=False):
    federation = create_small_federation(tmp_path)
    (node,), site = federation.node_directories, federation.get_site_directory("site-1")

    async def run_server_and_client():
        async with serve_tls(node, web.Server(handle_request)) as port:
            with ConnectProxy(port, "user:password") as proxy:
                url = f"http://user:password@127.0.0.1:{proxy.port}" if has_proxy else None
                async with NodeClient(site, proxy=url, max_rate=RATE) as client:
                    await operation(client, Endpoint(node.config.name, "127.0.0.1", port))
                assert bool(proxy.tunnel_count) == has_proxy

    run_event_loop(run_server_and_client())


@pytest.mark.parametrize("has_proxy", [False, True], ids=["direct", "proxy"])
@pytest.mark.parametrize("transfer", [download_body, upload_body, receive_message])
def test_all_connections_share_one_limit(tmp_path, transfer, has_proxy):
    async def transfer_three_bodies(client, endpoint):
        started_at = time.monotonic()
        await asyncio.gather(*(transfer(client, endpoint) for _ in range(3)))
        assert time.monotonic() - started_at > 3 * len(BODY) / RATE - 0.05

    run_client(tmp_path, transfer_three_bodies, has_proxy=has_proxy)


def test_failed_and_abandoned_connections_leave_no_relay(tmp_path):
    async def break_connections(client, endpoint):
        with pytest.raises(UnavailableError):
            await client.request(endpoint, "POST", "/reset")
        async with client.open_response(endpoint, "GET", "/") as response:
            await response.content.readany()
        await wait_until(lambda: not client._connector._relays)
        await download_body(client, endpoint)

    run_client(tmp_path, break_connections)
