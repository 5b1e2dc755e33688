import contextlib
import os
import socket
import time

import pytest

from secagg.simulation.nodes.partition_proxy import PartitionProxy
from secagg.simulation.nodes.replica_paths import ReplicaPath
from secagg.simulation.nodes.throttles import Throttles
from secagg.simulation.workload.scenario import ReplicaLink


@pytest.fixture
def throttles(tmp_path):
    with contextlib.closing(Throttles(tmp_path / "throttles", "abc")) as throttles:
        yield throttles


@pytest.fixture
def paths():
    return {}


@pytest.fixture
def network(throttles, paths):
    """This process is node "a". Yields the proxy and a function that connects to node "b"."""
    proxy = PartitionProxy(lambda: {os.getpgid(0): "a"}, throttles, paths)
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


@pytest.mark.parametrize("paths", [{("a", "b"): ReplicaPath(ReplicaLink(rtt_ms=50, loss=0.01))}])
def test_shaped_path_delays_bytes_and_keeps_their_order_and_the_fin(network):
    _, server, connect = network
    data, started_at = os.urandom(100_000), time.monotonic()
    with connect() as client, server.accept()[0] as peer, peer.makefile("rb") as stream:
        client.sendall(data)
        client.shutdown(socket.SHUT_WR)

        assert stream.read() == data
    assert time.monotonic() - started_at > 3 * 0.05  # The handshake, and slow start.


def test_partition_blocks_new_connections_only_on_its_paths(network):
    proxy, server, connect = network
    proxy.set_isolated_nodes(["a"])
    with connect() as client:
        require_silence(server, server.accept)

        proxy.set_isolated_nodes(["c"])
        client.sendall(b"request")
        with server.accept()[0] as peer:
            assert peer.recv(10) == b"request"


@pytest.mark.parametrize("throttled_name", ["a", "b"])
def test_throttle_limits_both_directions(network, throttles, throttled_name):
    _, server, connect = network
    throttles.set_rate(throttled_name, 0.8)
    with connect() as client, server.accept()[0] as peer:
        for sender, receiver in ((client, peer), (peer, client)):
            start = time.monotonic()
            sender.sendall(bytes(50_000))
            with receiver.makefile("rb") as stream:
                assert stream.read(50_000) == bytes(50_000)
            assert time.monotonic() - start >= 0.39


def test_throttle_is_shared_between_instances_and_skips_other_paths(throttles):
    with contextlib.closing(Throttles(throttles.path, "abc")) as other:
        throttles.set_rate("a", 8)
        first_time = throttles.reserve_bytes("a", "b", 10**9)

        assert other.reserve_bytes("a", None, 10**6) == pytest.approx(first_time + 1, abs=1e-6)
        assert other.reserve_bytes("b", "a", 1) < first_time
        assert other.reserve_bytes("a", "a", 1) == other.reserve_bytes("b", "c", 1) == 0
        throttles.set_rate("a", None)
        assert other.reserve_bytes("a", "b", 1) == 0
