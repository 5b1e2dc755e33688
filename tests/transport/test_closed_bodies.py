"""A connection that closes just before the end of a chunked body fails the request, silently."""

import asyncio
import gc

import pytest
from aiohttp import web

from secagg.errors import UnavailableError
from secagg.identity.tls import create_client_context
from secagg.protocol.messages import Endpoint
from secagg.transport.client import HttpClient
from tests.support.federations import create_small_federation
from tests.support.tls_servers import serve_tls


def test_failed_write_of_the_last_chunk_is_not_logged(tmp_path, caplog):
    federation, has_started = create_small_federation(tmp_path / "federation"), asyncio.Event()

    async def handle_request(request):
        has_started.set()
        await asyncio.Future()

    async def iterate_body(client):
        yield b"chunk"
        await has_started.wait()
        (protocol,) = client._session.connector._acquired
        protocol.transport.abort()

    async def send_request():
        server = web.Server(handle_request, handler_cancellation=True)
        async with (
            serve_tls(federation.node_directories[0], server) as port,
            HttpClient(create_client_context(federation.get_site_directory("site-1"))) as client,
        ):
            endpoint = Endpoint("node", "127.0.0.1", port)
            with pytest.raises(UnavailableError):
                await client.request(endpoint, "POST", "/", body=iterate_body(client))

    asyncio.run(send_request())
    gc.collect()

    assert [record.getMessage() for record in caplog.records if record.name == "asyncio"] == []
