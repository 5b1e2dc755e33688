"""Reaches one particular node through a TCP load balancer, which may pick any node.

A site's session and its staged upload are on one node, so all its connections must end there. Only
the certificate shows where a connection has ended. The client therefore connects again until the
right node answers, and sends nothing to any other.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Sequence
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from secagg.identity.tls import is_other_node_error
from secagg.protocol.messages import Endpoint
from secagg.transport.proxy import ProxyConnector

_TRIES_PER_NODE = 8
"""If the load balancer picks at random, all tries miss a node at most once in 3,000 connections."""
_MAX_JITTER_SECONDS = 0.005
"""Clients that retry in lockstep would each get the same node from a round robin again."""


def find_shared_addresses(endpoints: Sequence[Endpoint]) -> set[tuple[str, int]]:
    """An address of several nodes is that of a load balancer."""
    counts = Counter((item.host, item.port) for item in set(endpoints))
    return {address for address, count in counts.items() if count > 1}


class RoutingConnector(ProxyConnector):
    node_count = 0
    """How many nodes a load balancer may pick from. With 0, no connection is repeated."""

    async def _create_connection(self, *arguments: Any, **options: Any) -> ResponseHandler:
        for _ in range(_TRIES_PER_NODE * self.node_count):
            try:
                return await super()._create_connection(*arguments, **options)
            except aiohttp.ClientConnectorCertificateError as error:
                if not is_other_node_error(error.certificate_error):
                    raise
            await asyncio.sleep(random.uniform(0, _MAX_JITTER_SECONDS))
        return await super()._create_connection(*arguments, **options)
