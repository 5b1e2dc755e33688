"""A node's plain HTTP port: /healthz, /readyz and /metrics.

The supervisor serves it, so that it answers while a replica catches up and has no other process.
It asks the node's core and workers over mutual TLS, like any peer.
"""

import asyncio
import contextlib
import logging
import shutil
import socket
from typing import NoReturn, cast

from aiohttp import web
from prometheus_client import generate_latest

from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import get_monotonic_time, wait_until_cancelled
from secagg.configuration import MonitoringAddress, NodeDirectory, format_url
from secagg.coordinator.gauges import MetricList, create_gauge, create_labelled_gauge
from secagg.coordinator.peers import Peers
from secagg.errors import ConfigurationError, SecaggError
from secagg.identity.certificates import get_expiry
from secagg.identity.tls import create_peer_client_context
from secagg.protocol.messages import Endpoint
from secagg.transport.bounded_server import serve_bounded
from secagg.transport.client import HttpClient
from secagg.transport.listeners import create_listener

logger = logging.getLogger(__name__)

PROBE_TIMEOUT_SECONDS = 2.0
CACHE_SECONDS = 0.5
"""Bounds the load that clients of this unauthenticated port can put on the other processes."""
_BIND_RETRY_SECONDS = 5.0
_METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class _CachedProbe:
    def __init__(self, client: HttpClient, endpoint: Endpoint, path: str) -> None:
        self._client, self._endpoint, self._path = client, endpoint, path
        self._lock = asyncio.Lock()
        self._body: bytes | None = None
        self._expires_at = 0.0
        self.refusal = ""
        """The error of the last request."""

    async def fetch_body(self) -> bytes | None:
        """Return None if the process refuses or does not answer."""
        async with self._lock:
            if get_monotonic_time() >= self._expires_at:
                self._body = None
                try:
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        self._body = await self._client.request(self._endpoint, "GET", self._path)
                except (SecaggError, TimeoutError) as error:
                    self.refusal = str(error) or f"no reply within {PROBE_TIMEOUT_SECONDS:g} s"
                self._expires_at = get_monotonic_time() + CACHE_SECONDS
            return self._body


class _Handlers:
    def __init__(self, directory: NodeDirectory, client: HttpClient, status: StatusWriter) -> None:
        self._directory, self._status, config = directory, status, directory.config
        peers = Peers(config, client)
        core = peers.get_local_endpoint(config.listen_ports.core)
        worker = peers.get_local_endpoint(config.listen_ports.peer)
        self._core_probe = _CachedProbe(client, core, "/v1/metrics")
        self._worker_probe = _CachedProbe(client, worker, "/v1/ready")

    async def send_health(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def send_readiness(self, request: web.Request) -> web.Response:
        if await self._worker_probe.fetch_body() is not None:
            return web.Response(text="ready\n")
        state = self._status.get_state()
        cause = (
            self._worker_probe.refusal
            if state is SupervisorState.SERVING
            else f"the supervisor is {state}"
        )
        return web.Response(status=503, text=f"not ready: {cause}\n")

    async def send_metrics(self, request: web.Request) -> web.Response:
        core_metrics, readiness = await asyncio.gather(
            self._core_probe.fetch_body(), self._worker_probe.fetch_body()
        )
        state = self._status.get_state()
        gauges = [
            create_gauge("ready", "1 if this node accepts sites.", readiness is not None),
            create_gauge("core_up", "1 if the core process answers.", core_metrics is not None),
            create_labelled_gauge(
                "supervisor_state",
                "1 for the supervisor's state.",
                "state",
                {item: item is state for item in SupervisorState},
            ),
        ]
        # A failed disk omits only the gauges that are read from it.
        with contextlib.suppress(ConfigurationError):
            gauges.append(
                create_gauge(
                    "certificate_expiry_timestamp_seconds",
                    "When this node's certificate expires.",
                    get_expiry(self._directory).timestamp(),
                )
            )
        with contextlib.suppress(OSError):
            gauges.append(
                create_gauge(
                    "disk_free_bytes",
                    "Free space on the file system of the data directory.",
                    shutil.disk_usage(self._directory.data_directory).free,
                )
            )
        return web.Response(
            body=generate_latest(MetricList(*gauges)) + (core_metrics or b""),
            headers={"Content-Type": _METRICS_CONTENT_TYPE},
        )


async def serve_monitoring(
    directory: NodeDirectory, address: MonitoringAddress, status: StatusWriter
) -> NoReturn:
    context = create_peer_client_context(directory)
    async with HttpClient(context) as client:
        handlers, application = _Handlers(directory, client, status), web.Application()
        application.add_routes(
            [
                web.get("/healthz", handlers.send_health),
                web.get("/readyz", handlers.send_readiness),
                web.get("/metrics", handlers.send_metrics),
            ]
        )
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            listener = await _listen_when_possible(address)
            async with serve_bounded(listener, cast(web.Server, runner.server)):
                await wait_until_cancelled()
        finally:
            await runner.cleanup()


async def _listen_when_possible(address: MonitoringAddress) -> socket.socket:
    """An unusable monitoring address must not stop the node."""
    log_level = logging.WARNING
    url = format_url(address.host, address.port).replace("https:", "http:", 1)
    while True:
        try:
            listener = await asyncio.to_thread(
                create_listener, address.host, address.port, reuse_port=False
            )
        except (OSError, ConfigurationError) as error:
            message = "cannot serve monitoring on %s: %s; change `monitoring` in node.json"
            cause = error.strerror if isinstance(error, OSError) else "the host does not resolve"
            logger.log(log_level, message, url, cause)
            log_level = logging.DEBUG
            await asyncio.sleep(_BIND_RETRY_SECONDS)
        else:
            logger.info("serving /metrics, /healthz and /readyz on %s", url)
            return listener
