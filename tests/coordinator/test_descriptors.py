"""Sites cannot take all of a worker's file descriptors."""

import asyncio
import errno
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp import web

from secagg.concurrency import retry_until_available
from secagg.coordinator import descriptors
from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.http import serve_forever
from secagg.coordinator.worker.admission import Admission
from secagg.errors import UnavailableError
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_client_context
from secagg.transport.client import NodeClient
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until


async def echo_frames(request):
    await (websocket := web.WebSocketResponse()).prepare(request)
    async for frame in websocket:
        await websocket.send_bytes(frame.data)
    return websocket


async def send_head(request):
    return web.Response(body=b"head")


def test_full_worker_refuses_sessions_and_still_serves_requests(tmp_path, monkeypatch):
    limits = descriptors.SiteConnectionLimits(max_connection_count=4, max_session_count=2)
    monkeypatch.setattr(type(limits), "from_descriptor_limit", lambda: limits)
    federation = create_small_federation(tmp_path)
    [node], site = federation.node_directories, federation.get_site_directory("site-1")
    endpoint, health = node.config.address.endpoint, HealthReporter()

    async def open_idle_connection():
        reader, writer = await asyncio.open_connection(
            endpoint.host, endpoint.port, ssl=create_client_context(site)
        )
        writer.write(b"GET /v1/head HTTP/1.1\r\nHost: node\r\n\r\n")
        await reader.readuntil(b"\r\nhead")
        return reader, writer

    async def check_limits(client):
        def open_session():
            return client.connect_websocket(
                endpoint, "/v1/session", timeout_seconds=60, max_message_bytes=100
            )

        sessions = [await open_session() for _ in range(2)]
        with pytest.raises(UnavailableError, match="limit on open files allows only 2 sites"):
            await open_session()
        assert health.report.is_refusing_sites
        streams = [await open_idle_connection() for _ in range(6)]
        async with NodeClient(federation.operator_directory) as operator:
            assert await operator.request(endpoint, "GET", "/v1/head") == b"head"
        assert [reader.at_eof() for reader, _ in streams] == [True] * 4 + [False] * 2
        for session in sessions:
            await session.send_bytes(b"open")
            assert await session.receive_bytes() == b"open"
            await session.close()
        await wait_until(lambda: not health.report.is_refusing_sites)
        await (await open_session()).close()
        for _, writer in streams:
            writer.transport.abort()

    async def serve_and_check():
        admission = Admission(SimpleNamespace(health=health, federation=None))
        admission.get_site_index = lambda request: 0
        server = asyncio.create_task(
            serve_forever(
                [web.get("/v1/session", echo_frames), web.get("/v1/head", send_head)],
                endpoint.host,
                endpoint.port,
                ServerCredentials(node, node.client_ca_path),
                middlewares=[admission.create_middleware()],
                create_protocol=admission.create_protocol,
            )
        )
        async with NodeClient(site) as client:
            await retry_until_available(lambda: client.request(endpoint, "GET", "/v1/head"), 0.01)
            await check_limits(client)
        server.cancel()

    asyncio.run(serve_and_check())


def test_process_without_a_free_descriptor_reports_a_failure(monkeypatch):
    error = OSError(errno.EMFILE, "Too many open files")
    monkeypatch.setattr(descriptors, "os", mock.Mock(open=mock.Mock(side_effect=error)))
    follower = SimpleNamespace(
        health=HealthReporter(), workload=SimpleNamespace(interval_seconds=1)
    )

    async def run_probe():
        task = asyncio.create_task(descriptors.report_descriptor_exhaustion_forever(follower))
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(run_probe())
    assert follower.health.report.failure == "it has too many open files"
