"""The process group that owns one end of a loopback TCP connection."""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Callable, Mapping

import psutil

# See sock_diag(7). One lookup by address takes microseconds; /proc/net/tcp is far slower.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68
_ALL_BITS = 0xFFFFFFFF


Address = tuple[str, int]


class SocketOwners:
    def __init__(self, get_names: Callable[[], Mapping[int, str]]) -> None:
        """`get_names` returns the name of each process group that is searched."""
        self._get_names = get_names
        self._names_by_link: dict[str, str] = {}
        self._scan_lock = asyncio.Lock()

    async def find_owner(self, local_address: Address, remote_address: Address) -> str | None:
        """Return the name of the group that holds the socket, or None if none does."""
        if not (inode := _find_inode(local_address, remote_address)):
            return None
        link_target = f"socket:[{inode}]"
        async with self._scan_lock:  # One scan serves all connections that wait for it.
            if link_target not in self._names_by_link and _find_inode(
                local_address, remote_address
            ):
                self._names_by_link = await asyncio.to_thread(_scan_descriptors, self._get_names())
            return self._names_by_link.get(link_target)


def _scan_descriptors(names: Mapping[int, str]) -> dict[str, str]:
    names_by_link = {}
    for process_id in psutil.pids():
        with contextlib.suppress(OSError):
            if name := names.get(os.getpgid(process_id)):
                directory = f"/proc/{process_id}/fd"
                for descriptor in os.listdir(directory):
                    with contextlib.suppress(OSError):
                        names_by_link[os.readlink(f"{directory}/{descriptor}")] = name
    return names_by_link


def _find_inode(local_address: Address, remote_address: Address) -> int:
    """Return 0 if the socket is closed."""
    (host, port), (remote_host, remote_port) = local_address, remote_address
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
        + struct.pack("!HH16s16s", port, remote_port, *map(socket.inet_aton, (host, remote_host)))
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        response = netlink.recv(4096)
    if _HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        return 0
    return int(struct.unpack_from("=I", response, _INODE_OFFSET)[0])
