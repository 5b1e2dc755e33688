import asyncio
import contextlib
import select
import socket

import pytest

from secagg.simulation.sites.site_sockets import SiteSockets, TrackingLoop


@pytest.mark.parametrize("is_silent", [True, False])
def test_disconnected_site_sends_no_data_and_a_fin_only_if_not_silent(is_silent):
    sockets = SiteSockets()

    async def connect_and_drop(address):
        endpoint = sockets.create_socket((socket.AF_INET, socket.SOCK_STREAM, 0))
        endpoint.connect(address)
        transport, _ = await loop.create_connection(asyncio.Protocol, sock=endpoint)
        peer = server.accept()[0]
        if not is_silent:
            peer.sendall(b"unread")  # Closing a socket with unread bytes would send a reset.
            select.select([endpoint], [], [], 30)
        sockets.drop_connections(is_silent=is_silent)
        assert transport.is_closing()
        await asyncio.sleep(0.05)
        return peer

    loop = TrackingLoop()
    with socket.create_server(("127.0.0.1", 0)) as server:
        peer = loop.run_until_complete(connect_and_drop(server.getsockname()))
        loop.close()
        with peer:
            if is_silent:
                peer.settimeout(0.3)
                with pytest.raises(TimeoutError):
                    peer.recv(1)
                sockets.close_duplicates()
            peer.settimeout(30)
            assert peer.recv(1) == b""
    with pytest.raises(ConnectionAbortedError):
        sockets.create_socket((socket.AF_INET, socket.SOCK_STREAM, 0))


@pytest.mark.parametrize(("urgent_index", "expected_order"), [(None, (2, 0)), (0, (0, 2))])
def test_urgent_then_newest_connection_starts_first_and_a_cancelled_one_never(
    urgent_index, expected_order
):
    async def connect_sites(server):
        loop, sockets = asyncio.get_running_loop(), SiteSockets()
        with contextlib.ExitStack() as stack:
            endpoints = []
            for index in range(3):
                sockets.is_urgent = index == urgent_index
                endpoint = sockets.create_socket((socket.AF_INET, socket.SOCK_STREAM, 0))
                endpoint.setblocking(False)
                endpoints.append(stack.enter_context(endpoint))
            tasks = [
                asyncio.create_task(loop.sock_connect(item, server.getsockname()))
                for item in endpoints
            ]
            await asyncio.sleep(0)
            tasks[1].cancel()
            await asyncio.wait(tasks)
            for index in expected_order:
                connection, address = server.accept()
                connection.close()
                assert address == endpoints[index].getsockname()

    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        asyncio.Runner(loop_factory=TrackingLoop) as runner,
    ):
        runner.run(connect_sites(server))


def test_refused_connection_raises():
    async def connect_site(address):
        with SiteSockets().create_socket((socket.AF_INET, socket.SOCK_STREAM, 0)) as endpoint:
            endpoint.setblocking(False)
            await asyncio.get_running_loop().sock_connect(endpoint, address)

    with socket.socket() as closed_port, asyncio.Runner(loop_factory=TrackingLoop) as runner:
        closed_port.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            runner.run(connect_site(closed_port.getsockname()))
