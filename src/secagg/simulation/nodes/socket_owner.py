"""The process group that owns one end of a loopback TCP connection."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Mapping

import psutil

from secagg.simulation.nodes.socket_diagnostics import Address, find_inode

_BURST_SECONDS = 0.002
"""Connections open in bursts, and a scan should find all of them."""


class SocketOwners:
    def __init__(self, get_names: Callable[[], Mapping[int, str]]) -> None:
        """`get_names` returns the name of each process group that is searched."""
        self._get_names = get_names
        self._names_by_link: dict[str, str] = {}
        self._scan_lock = asyncio.Lock()

    async def find_owner(self, local_address: Address, remote_address: Address) -> str | None:
        """Return the name of the group that holds the socket, or None if none does."""
        if not (inode := find_inode(local_address, remote_address)):
            return None
        link_target = f"socket:[{inode}]"
        async with self._scan_lock:  # One scan serves all connections that wait for it.
            if link_target not in self._names_by_link and find_inode(local_address, remote_address):
                await asyncio.sleep(_BURST_SECONDS)
                # A thread would wait for the GIL after each system call while the proxy is busy.
                self._names_by_link = _scan_descriptors(self._get_names())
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
