"""The process group that owns the other end of a loopback TCP connection."""

import contextlib
import os
import socket
import struct
from collections.abc import Collection

import psutil

# See sock_diag(7). One lookup by address takes microseconds; /proc/net/tcp is far slower.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68
_ALL_BITS = 0xFFFFFFFF


def find_peer_group(connection: socket.socket, group_ids: Collection[int]) -> int | None:
    """Return the one of `group_ids` that holds the peer's socket, or None if none does."""
    link_target = f"socket:[{_find_peer_inode(connection)}]"
    candidates = []
    for process_id in psutil.pids():
        with contextlib.suppress(OSError):
            if (group_id := os.getpgid(process_id)) in group_ids:
                directory = f"/proc/{process_id}/fd"
                candidates.append((group_id, directory, os.listdir(directory)))
    # Workers, which hold thousands of site connections, are searched last.
    for group_id, directory, names in sorted(candidates, key=lambda item: len(item[2])):
        for name in reversed(names):
            with contextlib.suppress(OSError):
                if os.readlink(f"{directory}/{name}") == link_target:
                    return group_id
    return None


def _find_peer_inode(connection: socket.socket) -> int | None:
    (peer_host, peer_port), (host, port) = connection.getpeername(), connection.getsockname()
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
        + struct.pack("!HH16s16s", peer_port, port, *map(socket.inet_aton, (peer_host, host)))
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        response = netlink.recv(4096)
    if _HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    return int(struct.unpack_from("=I", response, _INODE_OFFSET)[0])
