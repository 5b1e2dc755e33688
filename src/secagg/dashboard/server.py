"""The dashboard's HTTP server. It has only GET routes and listens only on loopback."""

import re
from collections.abc import Callable
from importlib.resources import files
from pathlib import Path
from typing import cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from secagg.administration.authority.ports import LOOPBACK_HOST
from secagg.administration.monitoring.participation import list_participation
from secagg.dashboard.collector import Collector
from secagg.dashboard.job_collectors import JobCollectors
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.transport.bounded_server import serve_bounded
from secagg.transport.listeners import create_listener

_ASSETS = {
    "/": ("index.html", "text/html"),
    "/style.css": ("style.css", "text/css"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
    "/app.js": ("app.js", "text/javascript"),
    "/sites.js": ("sites.js", "text/javascript"),
    "/timing.js": ("timing.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/elements.js": ("elements.js", "text/javascript"),
}
_RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Cache-Control": "no-store",
}
_HOST_PATTERN = re.compile(r"(127\.0\.0\.1|localhost|\[::1\])(:[0-9]+)?", re.IGNORECASE)
"""Any port is accepted, because an SSH tunnel may change it."""


@web.middleware
async def _guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    # Another site can point its own DNS name at 127.0.0.1; its requests then carry that name.
    if not _HOST_PATTERN.fullmatch(request.headers.get("Host", "")):
        raise web.HTTPForbidden(text="invalid Host header: expected 127.0.0.1 or localhost")
    try:
        response = await handler(request)
    except SecaggError as error:
        response = web.Response(status=503, text=str(error))
    response.headers.update(_RESPONSE_HEADERS)
    return response


def _create_json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _create_application(collectors: JobCollectors) -> web.Application:
    """Every route under /api takes the query parameter `job`."""

    async def get_collector(request: web.Request) -> Collector:
        return await collectors.get_collector(request.query.get("job"))

    async def send_asset(request: web.Request) -> web.Response:
        name, content_type = _ASSETS[request.path]
        body = files("secagg.dashboard").joinpath("static", name).read_bytes()
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    async def send_overview(request: web.Request) -> web.Response:
        return _create_json_response(await collectors.build_overview(request.query.get("job")))

    async def send_versions(request: web.Request) -> web.Response:
        text = request.match_info["last"]
        try:
            collector = await get_collector(request)
        except ConfigurationError:  # The overview states the cause.
            return _create_json_response([])
        return _create_json_response(collector.list_versions(None if text == "head" else int(text)))

    async def send_survivors(request: web.Request) -> web.Response:
        version = int(request.match_info["version"])
        collector = await get_collector(request)
        if (survivors := await collector.fetch_survivors(version)) is None:
            raise web.HTTPNotFound(text=f"version={version} is not published")
        return _create_json_response(survivors)

    async def send_participation(request: web.Request) -> web.Response:
        try:
            collector = await get_collector(request)
            sites = await list_participation(collector.client, request.query.get("name", ""))
        except ConfigurationError as error:
            return _create_json_response({"error": str(error)})
        except SecaggError as error:  # The page repeats a search, also during an outage.
            return _create_json_response(
                {"error": f"Cannot read the versions: {error}", "is_unavailable": True}
            )
        return _create_json_response({"sites": sites})

    application = web.Application(middlewares=[_guard_request])
    application.add_routes(
        [
            *(web.get(path, send_asset) for path in _ASSETS),
            web.get("/api/overview", send_overview),
            web.get("/api/participation", send_participation),
            web.get("/api/versions/{last:head|[0-9]{1,15}}", send_versions),
            web.get("/api/survivors/{version:[0-9]{1,15}}", send_survivors),
        ]
    )
    return application


async def serve_dashboard(
    directory: Path, port: int, report_url: Callable[[str], None], job: str = DEFAULT_JOB
) -> None:
    """Serve until cancelled. Port 0 selects a free port."""
    collectors = JobCollectors(directory, job)
    runner = web.AppRunner(_create_application(collectors), access_log=None, shutdown_timeout=0.1)
    async with collectors:
        await collectors.validate_initial_job()
        await runner.setup()
        try:
            try:
                listener = create_listener(LOOPBACK_HOST, port, reuse_port=False)
            except OSError as error:
                raise ConfigurationError(
                    f"cannot listen on port={port}: {error.strerror}; pass another --port"
                ) from None
            async with serve_bounded(listener, cast(web.Server, runner.server)):
                report_url(f"http://{LOOPBACK_HOST}:{listener.getsockname()[1]}/")
                await collectors.run()
        finally:
            await runner.cleanup()
