import asyncio
import contextlib
import socket

from secagg.simulation.nodes.peer_traffic import PeerTraffic
from tests.support.polling import wait_until


def test_both_directions_of_the_listed_ports_count_also_after_the_close():
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        traffic = PeerTraffic([server.getsockname()[1] for server in servers[:3]])
        for index, server in enumerate(servers):
            client = stack.enter_context(socket.create_connection(server.getsockname()))
            client.sendall(bytes(10**index))
            stack.enter_context(server.accept()[0]).sendall(bytes(2 * 10**index))

        asyncio.run(wait_until(lambda: traffic.measure_bytes() == 333))

    assert 333 <= traffic.measure_bytes() <= 339  # A FIN counts as a byte.
