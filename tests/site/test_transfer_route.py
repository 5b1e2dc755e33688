"""A site follows a redirect with one transfer, and returns to its session's node on a failure."""

import asyncio

import pytest

from secagg.concurrency import Notifier
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.site.network.transfer_route import TransferRoute
from secagg.transport.errors import RedirectError, RequestTimeoutError


class Cluster:
    """Stands in for a site's connection. The session's node redirects if the site permits it."""

    status = None

    def __init__(self):
        self.client, self.changed, self.route = self, Notifier(), TransferRoute(self, {})
        self.announced_names, self.reachable_names = {"home", "peer"}, {"home", "peer"}
        self.peer_errors, self.requests = [], []

    def find_announced_node(self, name):
        return Endpoint(name, "localhost", 1) if name in self.announced_names else None

    async def call(self, operation):
        return await operation(self.find_announced_node("home"))

    async def request(self, endpoint, method, path):
        if endpoint.name not in self.reachable_names:
            raise UnavailableError("the connection was refused")

    async def transfer(self, endpoint):
        avoided = self.route.get_parameters()["avoid"]
        self.requests.append((endpoint.name, avoided))
        if endpoint.name == "home" and "peer" not in avoided:
            raise RedirectError("peer")
        if endpoint.name == "peer" and self.peer_errors:
            raise self.peer_errors.pop()
        return endpoint.name

    def run_transfer(self):
        return asyncio.run(self.route.call(self.transfer))


def test_transfer_follows_a_redirect_and_survives_a_reset():
    cluster = Cluster()
    cluster.peer_errors = [UnavailableError("the connection was reset")]

    assert cluster.run_transfer() == "peer"
    assert cluster.requests == [("home", ""), ("peer", "home"), ("peer", "home")]


def test_unreachable_target_is_avoided_by_later_transfers_too():
    cluster = Cluster()
    cluster.reachable_names = {"home"}
    cluster.run_transfer()
    cluster.route.reset()
    cluster.run_transfer()

    assert cluster.requests == [("home", ""), ("home", "peer"), ("home", "peer")]


def test_target_that_was_not_announced_is_not_contacted():
    cluster = Cluster()
    cluster.announced_names = {"home"}

    assert cluster.run_transfer() == "home"
    assert cluster.requests == [("home", ""), ("home", "peer")]


@pytest.mark.parametrize("errors", [[RequestTimeoutError("")], [UnavailableError("")] * 4])
def test_transfer_returns_from_a_failing_target(errors):
    cluster = Cluster()
    cluster.peer_errors = list(errors)

    assert cluster.run_transfer() == "home"


def test_transfer_leaves_a_silent_target_that_the_cluster_has_dropped():
    cluster = Cluster()

    async def stall_at_peer(endpoint):
        if await cluster.transfer(endpoint) == "peer":
            cluster.announced_names.remove("peer")
            cluster.changed.notify()
            await asyncio.Future()
        return endpoint.name

    assert asyncio.run(cluster.route.call(stall_at_peer)) == "home"
