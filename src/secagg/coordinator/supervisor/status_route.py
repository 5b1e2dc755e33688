"""The route on which a worker tells `secagg status` what its supervisor is waiting for.

The supervisor's own port accepts only node certificates, and a waiting replica runs its workers.
"""

import asyncio

from aiohttp import web

from secagg.cluster.status import read_supervisor_status
from secagg.configuration import NodeDirectory
from secagg.coordinator.http import create_response
from secagg.errors import UnavailableError


def create_supervisor_route(directory: NodeDirectory) -> web.RouteDef:
    async def send_description(request: web.Request) -> web.Response:
        if (status := await asyncio.to_thread(read_supervisor_status, directory)) is None:
            raise UnavailableError("the supervisor has written no status")
        return create_response(status.description)

    return web.get("/v1/supervisor", send_description)
