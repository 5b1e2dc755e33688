"""A node's TLS server on a loopback port of the running event loop."""

import asyncio
import contextlib
import fcntl
import socket
import struct
import termios
import time

from secagg.identity.server_tls import ServerCredentials
from secagg.transport.listeners import create_listener
from secagg.transport.tls_server import accept_forever


@contextlib.asynccontextmanager
async def serve_tls(node, create_protocol, port=0):
    """Yield the port. The exit raises the exception that ended the accept loop, if any."""
    credentials = ServerCredentials(node, node.client_ca_path)
    with create_listener("127.0.0.1", port) as listener:
        task = asyncio.create_task(
            accept_forever(listener, credentials.get_context, create_protocol)
        )
        try:
            yield listener.getsockname()[1]
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task


def reset_socket(sock):
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.close()


def wait_until_acknowledged(sock):
    """Blocks the event loop. A reset would discard the bytes that are still unsent."""
    while any(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4))):
        time.sleep(0.001)
