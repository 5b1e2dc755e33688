"""Serves each path of the default job under `/v1/jobs/NAME/` for every other job too."""

import functools
from collections.abc import Awaitable, Callable, Iterable
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from secagg.coordinator.replica_links import ReplicaLinks
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB, describe_unknown_job, get_job_path, validate_job_name


def parse_job_name(request: web.Request) -> str:
    return validate_job_name(request.match_info.get("job", DEFAULT_JOB))


def add_job_paths(routes: Iterable[web.RouteDef]) -> list[web.RouteDef]:
    """Return `routes` under both paths, for handlers that ignore or parse the job's name."""
    return [
        web.RouteDef(route.method, path, route.handler, route.kwargs)
        for route in routes
        for path in (route.path, get_job_path("{job}", route.path))
    ]


def list_job_routes(
    create_routes: Callable[[str], list[web.RouteDef]],
    admit_job: Callable[[web.Request, str], Awaitable[None]] | None = None,
) -> list[web.RouteDef]:
    """Give each job its own handlers. `create_routes` returns the same paths for every job.

    `admit_job` may refuse a request for a job other than the default one, before it has handlers.
    """
    get_routes = functools.cache(create_routes)

    def create_dispatcher(index: int) -> Handler:
        async def dispatch_request(request: web.Request) -> web.StreamResponse:
            job = parse_job_name(request)
            if admit_job is not None:
                await admit_job(request, job)
            return await cast(Handler, get_routes(job)[index].handler)(request)

        return dispatch_request

    default_routes = get_routes(DEFAULT_JOB)
    return default_routes + [
        web.RouteDef(item.method, get_job_path("{job}", item.path), create_dispatcher(index), {})
        for index, item in enumerate(default_routes)
    ]


async def require_job(links: ReplicaLinks, job: str) -> None:
    """Raise unless the federation has `job`. The sender may have learned of it just before."""
    if await links.changed.wait_until(lambda: job in links.states, 2 * links.tick_seconds):
        return
    federation = links.federation
    if federation is None or job in federation.job_names or not links.has_leader:
        raise UnavailableError(f"this node has no state of job={job!r}")
    raise ConfigurationError(describe_unknown_job(job, federation.job_names))
