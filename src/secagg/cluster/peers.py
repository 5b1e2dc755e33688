"""The protocol between supervisors: three JSON requests over mutual TLS on the supervisor port."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from pathlib import Path
from typing import TypeVar, cast

import aiohttp
import msgspec
from aiohttp import web

from secagg.cluster.admission import Report
from secagg.cluster.disk_bounds import DiskBounds, read_disk_bounds
from secagg.configuration import NodeAddress, NodeConfig, format_url
from secagg.connection_pool import LifoConnector
from secagg.errors import ConfigurationError, UnavailableError
from secagg.transport.bounded_server import serve_bounded
from secagg.transport.listeners import create_listener

REPORT_TIMEOUT_SECONDS = 1.0
LOG_REPORT_TIMEOUT_SECONDS = 3.0
BARRIER_TIMEOUT_SECONDS = 30.0
BOUNDS_TIMEOUT_SECONDS = 60.0
CONNECTION_TIMEOUT_SECONDS = 5.0
"""A late request continues for this long, so that the next one finds its connection open."""

ReplyT = TypeVar("ReplyT")


class BarrierReply(msgspec.Struct, frozen=True):
    """The peer now holds every write that was acknowledged before the request."""

    voter_count: int = 0
    is_requester_voter: bool = True
    refusal: str = ""


@contextlib.asynccontextmanager
async def serve_peers(
    config: NodeConfig,
    ssl_context: ssl.SSLContext,
    create_report: Callable[[bool], Awaitable[Report]],
    run_barrier: Callable[[str], Awaitable[BarrierReply]],
    etcd_directory: Path,
) -> AsyncIterator[None]:
    async def handle_report(request: web.Request) -> web.Response:
        try:
            report = await create_report("log" in request.query)
        except OSError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        return web.Response(body=msgspec.json.encode(report))

    async def handle_bounds(_request: web.Request) -> web.Response:
        try:
            bounds = await asyncio.to_thread(read_disk_bounds, etcd_directory)
        except OSError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        return web.Response(body=msgspec.json.encode(bounds))

    async def handle_barrier(request: web.Request) -> web.Response:
        try:
            address = msgspec.json.decode(await request.read(), type=NodeAddress)
            # This also keeps a replaced machine from evicting its replacement.
            if address not in config.replicas:
                raise UnavailableError(
                    f"its node.json has another address for {address.name}; make the two agree"
                )
            reply = await run_barrier(address.name)
        except (UnavailableError, OSError, msgspec.DecodeError) as error:
            reply = BarrierReply(refusal=str(error))
        return web.Response(body=msgspec.json.encode(reply))

    application = web.Application(client_max_size=4096)
    application.router.add_get("/v1/report", handle_report)
    application.router.add_get("/v1/bounds", handle_bounds)
    application.router.add_post("/v1/barrier", handle_barrier)
    runner = web.AppRunner(
        application, access_log=None, shutdown_timeout=0.1, handler_cancellation=True
    )
    await runner.setup()
    try:
        port = config.listen_ports.supervisor
        try:
            listener = create_listener(config.listen_host, port, reuse_port=False)
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on supervisor port {config.listen_host}:{port}: {error.strerror}"
            ) from None
        async with serve_bounded(listener, cast(web.Server, runner.server), ssl_context):
            yield
    finally:
        await runner.cleanup()


class PeerClient:
    def __init__(self, config: NodeConfig, ssl_context: ssl.SSLContext) -> None:
        self._address = config.address
        self._peers = {peer.name: peer for peer in config.replicas if peer.name != config.name}
        self._session = aiohttp.ClientSession(connector=LifoConnector(ssl=ssl_context))
        self._requests: set[asyncio.Task[None]] = set()

    async def fetch_reports(
        self, names: Collection[str], *, with_log_position: bool = False, timeout_seconds: float = 0
    ) -> dict[str, Report]:
        """Return the report of each reachable peer among `names`. A timeout of 0 is the default."""
        names = self._peers.keys() & set(names)
        path = "report?log" if with_log_position else "report"
        timeout = LOG_REPORT_TIMEOUT_SECONDS if with_log_position else REPORT_TIMEOUT_SECONDS
        reports = await self._request_all(names, path, None, Report, timeout_seconds or timeout)
        return {name: report for name, report in reports.items() if report.name == name}

    async def fetch_bounds(self, names: Collection[str]) -> dict[str, DiskBounds]:
        """Each peer reads its whole store for this."""
        return await self._request_all(names, "bounds", None, DiskBounds, BOUNDS_TIMEOUT_SECONDS)

    async def request_barriers(self, names: Collection[str]) -> dict[str, BarrierReply]:
        body = msgspec.json.encode(self._address)
        return await self._request_all(
            names, "barrier", body, BarrierReply, BARRIER_TIMEOUT_SECONDS
        )

    async def _request_all(
        self,
        names: Collection[str],
        path: str,
        body: bytes | None,
        reply_type: type[ReplyT],
        timeout_seconds: float,
    ) -> dict[str, ReplyT]:
        replies: dict[str, ReplyT] = {}

        async def request_one(peer: NodeAddress) -> None:
            url = f"{format_url(peer.host, peer.ports.supervisor)}/v1/{path}"
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with (
                    asyncio.timeout(max(timeout_seconds, CONNECTION_TIMEOUT_SECONDS)),
                    self._session.request("POST" if body else "GET", url, data=body) as response,
                ):
                    response.raise_for_status()
                    replies[peer.name] = msgspec.json.decode(await response.read(), type=reply_type)

        requests = [asyncio.create_task(request_one(self._peers[name])) for name in names]
        for request in requests:
            self._requests.add(request)
            request.add_done_callback(self._requests.discard)
        if requests:
            await asyncio.wait(requests, timeout=timeout_seconds)
        return dict(replies)

    async def close(self) -> None:
        for request in self._requests:
            request.cancel()
        await asyncio.gather(*self._requests, return_exceptions=True)
        await self._session.close()
