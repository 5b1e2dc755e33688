"""The options of a site's sockets."""

import socket
from typing import Any

from secagg.transport.client import CHUNK_BYTES, SocketFactory

_UNACKNOWLEDGED_DATA_MILLISECONDS = 45_000
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
"""A Python built against old kernel headers, such as conda-forge's, lacks Linux's constant."""


def create_socket(address_info: Any, socket_factory: SocketFactory | None) -> socket.socket:
    """Keep the send queue short, so that progress is real, and notice a dead path."""
    sock = socket_factory(address_info) if socket_factory else socket.socket(*address_info[:3])
    sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * CHUNK_BYTES)
    if hasattr(socket, "TCP_USER_TIMEOUT"):  # Linux only.
        sock.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_DATA_MILLISECONDS
        )
    return sock
