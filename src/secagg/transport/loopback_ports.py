"""Free loopback ports."""

import fcntl
import os
import secrets
import socket
import tempfile
from collections.abc import Sequence
from pathlib import Path

from secagg.configuration import NodeAddress, Ports
from secagg.errors import ConfigurationError

LOOPBACK_HOST = "127.0.0.1"
PORTS_PER_NODE = len(Ports.__struct_fields__)
_LOOPBACK_PORTS = range(10_000, 65_536)
_MIN_CANDIDATE_COUNT = 500
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def _list_candidate_ports() -> Sequence[int]:
    """Avoid the ephemeral range, where an outgoing connection can take a stopped node's port."""
    try:
        first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except FileNotFoundError:
        first_port, last_port = 49_152, 65_535  # RFC 6335; the default outside Linux.
    ports = [port for port in _LOOPBACK_PORTS if not first_port <= port <= last_port]
    # Servers are often tuned to a range of 1024 to 65535, which leaves no safe port.
    return ports if len(ports) >= _MIN_CANDIDATE_COUNT else _LOOPBACK_PORTS


def allocate_ports(port_count: int) -> list[int]:
    """Return free loopback ports.

    A port is not bound until its server starts, so a bind test alone would hand it out twice.
    All processes of a user therefore advance one cursor, which repeats only after a full cycle.
    """
    cursor_path = Path(tempfile.gettempdir()) / f"secagg-port-cursor-{os.getuid()}"
    candidates = _list_candidate_ports()
    descriptor = os.open(cursor_path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cursor = int.from_bytes(os.read(descriptor, 4) or secrets.token_bytes(4))
        ports: list[int] = []
        for _ in candidates:
            cursor = (cursor + 1) % len(candidates)
            if _is_port_free(candidates[cursor]):
                ports.append(candidates[cursor])
            if len(ports) == port_count:
                os.pwrite(descriptor, cursor.to_bytes(4), 0)
                return ports
    finally:
        os.close(descriptor)
    raise ConfigurationError(
        f"fewer than {port_count} loopback ports are free in {_LOOPBACK_PORTS}"
    )


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True


def allocate_loopback_address(name: str) -> NodeAddress:
    return NodeAddress(
        name=name, host=LOOPBACK_HOST, ports=create_ports(allocate_ports(PORTS_PER_NODE))
    )


def create_ports(numbers: Sequence[int]) -> Ports:
    return Ports(**dict(zip(Ports.__struct_fields__, numbers, strict=True)))
