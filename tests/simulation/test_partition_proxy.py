import os
import socket

import pytest

from secagg.simulation.nodes.partition_proxy import PartitionProxy


@pytest.fixture
def network():
    """This process is node "a". Yields the proxy and a function that connects to node "b"."""
    proxy = PartitionProxy(lambda: {os.getpgid(0): "a"})
    listener = socket.create_server(("127.0.0.1", 0))
    with socket.create_server(("127.0.0.1", 0)) as server:
        proxy.forward_port("b", listener, server.getsockname()[1])
        yield proxy, server, lambda: socket.create_connection(listener.getsockname())
    proxy.close()


def require_silence(endpoint, receive):
    endpoint.settimeout(0.3)
    with pytest.raises(TimeoutError):
        receive()
    endpoint.settimeout(30)


@pytest.mark.parametrize("isolated_name", ["a", "b"])
def test_partition_holds_data_and_fin_until_it_heals(network, isolated_name):
    proxy, server, connect = network
    with connect() as client, server.accept()[0] as peer:
        proxy.set_isolated_nodes([isolated_name])
        client.sendall(b"request")
        peer.shutdown(socket.SHUT_WR)
        require_silence(peer, lambda: peer.recv(10))
        require_silence(client, lambda: client.recv(10))

        proxy.set_isolated_nodes([])
        assert (peer.recv(10), client.recv(10)) == (b"request", b"")


def test_partition_blocks_new_connections_only_on_its_paths(network):
    proxy, server, connect = network
    proxy.set_isolated_nodes(["a"])
    with connect() as client:
        require_silence(server, server.accept)

        proxy.set_isolated_nodes(["c"])
        client.sendall(b"request")
        with server.accept()[0] as peer:
            assert peer.recv(10) == b"request"
