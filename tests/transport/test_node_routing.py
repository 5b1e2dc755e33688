"""Through a round-robin HAProxy, a client's request reaches the node that it names, or none."""

import asyncio
import contextlib
import socket

import pytest
from aiohttp import web
from cryptography.hazmat.primitives.serialization import Encoding

from secagg.configuration import ClientDirectory
from secagg.errors import UnavailableError
from secagg.identity.certificates import load_certificate
from secagg.protocol.messages import Endpoint, Endpoints
from secagg.site.network.certified_hosts import EndpointFilter
from secagg.transport.client import NodeClient
from tests.support.federations import create_small_federation
from tests.support.haproxy import run_haproxy, set_endpoints
from tests.support.tls_servers import serve_tls

HOSTS = [f"replica-{number}.example.test" for number in (1, 2, 3)]


@pytest.fixture
def federation(tmp_path, monkeypatch):
    """Every name resolves to the loopback address, as if DNS pointed to the load balancer."""
    resolve = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *args, **options: resolve("127.0.0.1", *args, **options)
    )
    monkeypatch.setenv("no_proxy", "*")
    return create_small_federation(tmp_path / "federation", hosts=HOSTS)


@contextlib.asynccontextmanager
async def connect_through_haproxy(federation, nodes, **fields):
    """Yield a site's client, and the names of the nodes that have received a request."""
    served_names = []
    async with contextlib.AsyncExitStack() as stack:
        ports = []
        for node in nodes:

            async def send_name(request, name=node.config.name):
                served_names.append(name)
                return web.Response(text=name)

            ports.append(await stack.enter_async_context(serve_tls(node, web.Server(send_name))))
        path = federation.get_site_directory("site-1").path
        set_endpoints(path, port=stack.enter_context(run_haproxy(path, ports)), **fields)
        async with NodeClient(ClientDirectory(path)) as client:
            yield client, served_names


ADDRESSING = pytest.mark.parametrize(
    "fields", [{}, {"host": "balancer.example.test"}], ids=["names_of_nodes", "one_address"]
)


@ADDRESSING
def test_every_request_reaches_the_named_node(federation, fields):
    async def check():
        nodes = federation.node_directories
        async with connect_through_haproxy(federation, nodes, **fields) as (client, served_names):
            endpoints = [item for item in reversed(client.endpoints) for _ in range(2)] * 2
            for endpoint in endpoints:
                await client.request(endpoint, "GET", "/")
        assert served_names == [item.name for item in endpoints]

    asyncio.run(check())


@ADDRESSING
def test_no_other_node_stands_in_for_a_missing_one(federation, fields):
    async def check():
        nodes = federation.node_directories[1:]
        async with connect_through_haproxy(federation, nodes, **fields) as (client, served_names):
            with pytest.raises(UnavailableError, match="replica-1"):
                await client.request(client.endpoints[0], "GET", "/")
        assert served_names == []

    asyncio.run(check())


@ADDRESSING
def test_node_of_another_federation_is_refused_despite_its_name(federation, fields, tmp_path):
    nodes = create_small_federation(tmp_path / "other", hosts=HOSTS).node_directories[:1]

    async def check():
        async with connect_through_haproxy(federation, nodes, **fields) as (client, served_names):
            with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
                await client.request(client.endpoints[0], "GET", "/")
        assert served_names == []

    asyncio.run(check())


def test_only_a_certified_announced_node_gets_the_address_of_the_load_balancer(federation):
    path, node = federation.get_site_directory("site-1").path, federation.node_directories[2]
    set_endpoints(path, host="balancer.example.test", port=443)
    config_path = path / "client.json"
    config_path.write_text(config_path.read_text().replace("replica-3", "replica-4"))
    announced = Endpoint("replica-3", HOSTS[2], node.config.address.ports.site)
    certificate = load_certificate(node.certificate_path).public_bytes(Encoding.DER)
    message = Endpoints((announced, Endpoint("unknown", HOSTS[0], 1)), certificates=(certificate,))

    endpoints = EndpointFilter(ClientDirectory(path)).select_endpoints(message)

    assert endpoints == [Endpoint("replica-3", "balancer.example.test", 443)]
