import asyncio
import contextlib
import socket

from secagg.simulation.nodes.throttles import Throttles
from secagg.simulation.sites.link_model import Pacer
from secagg.simulation.sites.relay import Relay


def test_event_of_a_cancelled_connection_does_not_stop_the_relay(tmp_path):
    async def copy_after_cancellation(stack):
        throttles = stack.enter_context(contextlib.closing(Throttles(tmp_path / "file", ["node"])))
        relay, loop = Relay(throttles), asyncio.get_running_loop()
        runner = asyncio.create_task(relay.run_forever())
        for _ in range(2):
            site, client, server, node = map(
                stack.enter_context, socket.socketpair() + socket.socketpair()
            )
            for endpoint in (client, server, node):
                endpoint.setblocking(False)
            task = asyncio.create_task(
                relay.copy_connection(client, server, (Pacer(1), Pacer(1)), 0, "node")
            )
            site.sendall(b"first")
            receiver = asyncio.create_task(loop.sock_recv(node, 10))
            await asyncio.wait([receiver, runner], return_when=asyncio.FIRST_COMPLETED)
            assert not runner.done()
            assert receiver.result() == b"first"
            task.cancel()
            site.sendall(b"late")

    with contextlib.ExitStack() as stack:
        asyncio.run(copy_after_cancellation(stack))
