"""The state from which a worker answers a read of heads, tags, records or the newest entry."""

import contextlib

from aiohttp import web

from secagg.concurrency import run_until_first_returns
from secagg.coordinator.http import create_response
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.jobs import get_job_path
from secagg.protocol.reads import (
    CONFIRM_PARAMETER,
    MAX_CONFIRMATION_SECONDS,
    READ_INDEX_PATH,
    Quorum,
    ReadIndex,
    ReadPosition,
    create_read_index,
)
from secagg.protocol.wire import decode, encode
from secagg.transport.client import POSITION_HEADER


async def get_read_index(services: NodeServices, request: web.Request) -> ReadIndex:
    """Return the leader's index if `request` asks for it, or else that of this process."""
    links = services.links
    if CONFIRM_PARAMETER in request.query and links.has_leader:
        with contextlib.suppress(UnavailableError):
            return await run_until_first_returns(
                _request_leader_index(services), _raise_without_leader(services)
            )
    if (state := services.follower.state) is None:
        raise UnavailableError("this node has no state yet")
    has_majority = links.reaches_majority and not services.is_read_only
    return create_read_index(state, Quorum.PENDING if has_majority else Quorum.ABSENT)


async def _request_leader_index(services: NodeServices) -> ReadIndex:
    path = get_job_path(services.job, READ_INDEX_PATH)
    leader = services.links.get_leader_endpoint()
    return decode(await services.peers.client.request(leader, "GET", path), ReadIndex)


async def _raise_without_leader(services: NodeServices) -> ReadIndex:
    links = services.links
    await links.changed.wait_until(lambda: not links.has_leader, MAX_CONFIRMATION_SECONDS)
    raise UnavailableError("the leader has not sent the read index")


def add_position(response: web.Response, position: ReadPosition) -> web.Response:
    response.headers[POSITION_HEADER] = encode(position).hex()
    return response


def create_read_response(value: object, position: ReadPosition) -> web.Response:
    return add_position(create_response(value), position)
