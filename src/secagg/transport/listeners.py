"""The meaning of `listen_host`, which all of a node's ports and its own clients must share."""

import functools
import ipaddress
import socket

from secagg.errors import ConfigurationError

_BACKLOG = 4096


def resolve_listen_host(host: str) -> str:
    """Return one IP address. A name with several yields its lowest, and IPv4 before IPv6."""
    if host == "::" and not socket.has_dualstack_ipv6():
        return "0.0.0.0"  # All addresses of a kernel without IPv6.
    return _resolve_host_once(host)


@functools.cache
def _resolve_host_once(host: str) -> str:
    """A restarted etcd must get the address of the supervisor's clients, also in a DNS outage."""
    try:
        return str(min(socket.getaddrinfo(host, None, type=socket.SOCK_STREAM))[4][0])
    except (socket.gaierror, UnicodeError):
        raise ConfigurationError(
            f"listen_host={host!r} does not resolve: expected 0.0.0.0, ::, or an IP address or "
            "DNS name of this machine, without brackets or a port"
        ) from None


def resolve_local_host(listen_host: str) -> str:
    """Return the IP address at which a node's processes reach its own ports."""
    host = resolve_listen_host(listen_host)
    return "127.0.0.1" if ipaddress.ip_address(host).is_unspecified else host


def create_listener(host: str, port: int, *, reuse_port: bool = True) -> socket.socket:
    """With `reuse_port`, the kernel spreads the connections over all processes that listen.

    `::` accepts IPv4 too, as it does in etcd.
    """
    address = ipaddress.ip_address(resolve_listen_host(host))
    family, _, _, _, socket_address = socket.getaddrinfo(str(address), port)[0]
    listener = socket.create_server(
        socket_address,
        family=family,
        backlog=_BACKLOG,
        reuse_port=reuse_port,
        dualstack_ipv6=address.version == 6 and address.is_unspecified,
    )
    listener.setblocking(False)
    return listener
