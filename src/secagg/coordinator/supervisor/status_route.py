"""How `secagg status` learns on the site port what a node's supervisor is waiting for.

The supervisor's own port accepts only node certificates. A replica that waits for a quorum runs its
workers, which answer. If the ledger must not be served at all, no worker runs, and the supervisor
opens the site port itself.
"""

import asyncio
import logging
from typing import NoReturn

from aiohttp import web

from secagg.cluster.status import StatusWriter, read_supervisor_status
from secagg.concurrency import wait_until_cancelled
from secagg.configuration import NodeDirectory
from secagg.coordinator.http import HANDLER_OPTIONS, create_error_response, create_response
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.identity.certificates import read_client_identity
from secagg.identity.tls import create_site_server_context
from secagg.logs import warn_once
from secagg.transport.bounded_server import serve_bounded
from secagg.transport.errors import ErrorBody, ErrorCode
from secagg.transport.listeners import create_listener

logger = logging.getLogger(__name__)

_PATH = "/v1/supervisor"
_REQUEST_TIMEOUT_SECONDS = 10.0


def create_supervisor_route(directory: NodeDirectory) -> web.RouteDef:
    async def send_description(request: web.Request) -> web.Response:
        if (status := await asyncio.to_thread(read_supervisor_status, directory)) is None:
            raise UnavailableError("the supervisor has written no status")
        return create_response(status.description)

    return web.get(_PATH, send_description)


class _OperatorConnection(web.RequestHandler):
    """Closes a site's connection at once, because only the roster could tell if it is revoked."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        try:
            is_operator = read_client_identity(certificate).role == "operator"
        except ProtocolError:
            is_operator = False
        if is_operator:
            asyncio.get_running_loop().call_later(_REQUEST_TIMEOUT_SECONDS, self.force_close)
        else:
            self.force_close()


async def serve_status_without_workers(directory: NodeDirectory, status: StatusWriter) -> NoReturn:
    """Answer operators' requests with the reason. The port is shared with starting workers."""

    async def send_reason(request: web.BaseRequest) -> web.Response:
        description = status.get_description()
        if request.path == _PATH:
            response = create_response(description)
        else:
            message = f"the supervisor is {description}"
            response = create_error_response(ErrorBody(ErrorCode.UNAVAILABLE, message))
        response.force_close()  # The next request must reach a worker, once there is one.
        return response

    config = directory.config
    try:
        context = create_site_server_context(directory)
        listener = create_listener(config.listen_host, config.listen_ports.site)
    except (OSError, SecaggError) as error:
        warn_once(logger, f"cannot report this node's status on the site port: {error}")
        await wait_until_cancelled()
    server, loop = web.Server(send_reason), asyncio.get_running_loop()
    try:
        async with serve_bounded(
            listener, lambda: _OperatorConnection(server, loop=loop, **HANDLER_OPTIONS), context
        ):
            await wait_until_cancelled()
    finally:
        for connection in server.connections:
            connection.force_close()
