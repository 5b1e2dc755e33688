"""The simulator's site host process, with limits on each site's TCP segment size and local ports.

Arguments: the channel's descriptor; a JSON object that maps each site's index to its segment size,
its first port and the mean seconds between resets of its link, where 0 or null disables each; and
the file that gets a line `[job, attempt, byte_count]` whenever an upload returns to a lower offset.
"""

import asyncio
import contextlib
import itertools
import json
import random
import runpy
import socket
import struct
import sys

from shaping import PORTS_PER_SITE

from secagg.simulation.sites import job_host, site_host
from secagg.simulation.sites.site_probe import AgentState, SiteProbe
from secagg.simulation.sites.site_sockets import SiteSockets

LIMITS_BY_SITE = {int(site): limits for site, limits in json.loads(sys.argv[2]).items()}


class LimitedSockets(SiteSockets):
    def __init__(self, segment_bytes, first_port, reset_seconds):
        super().__init__()
        self._segment_bytes, self._first_port = segment_bytes, first_port
        self._reset_seconds = reset_seconds
        self._ports = itertools.cycle(range(first_port, first_port + PORTS_PER_SITE))
        if reset_seconds:
            self._schedule_reset()

    def create_socket(self, address_info):
        endpoint = super().create_socket(address_info)
        if self._segment_bytes:
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, self._segment_bytes)
        if not self._first_port:
            return endpoint
        for port in itertools.islice(self._ports, PORTS_PER_SITE):
            with contextlib.suppress(OSError):
                endpoint.bind(("", port))
                return endpoint
        raise OSError(f"all {PORTS_PER_SITE} ports from {self._first_port} are in use")

    def _schedule_reset(self):
        delay_seconds = random.expovariate(1 / self._reset_seconds)
        asyncio.get_running_loop().call_later(delay_seconds, self._reset_connections)

    def _reset_connections(self):
        if self.is_disconnected:
            return
        for endpoint in list(self._sockets):
            if endpoint.transport and endpoint.fileno() >= 0:  # A zero linger time sends RST.
                endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                endpoint.transport.abort()
        self._schedule_reset()


class LimitedAgentState(AgentState):
    def __init__(self, site, link):
        super().__init__(site, link)
        self.sockets = LimitedSockets(*LIMITS_BY_SITE[site])


class RewindRecordingProbe(SiteProbe):
    """The counts include the bytes that were still in the buffer of a closed socket."""

    async def before_upload_chunk(self, run, offset, size):
        if self._is_current(run) and offset < self._upload_offset:
            fields = [self._host.job, self._plan.attempt, self._upload_offset - offset]
            with open(sys.argv[3], "a") as file:
                print(json.dumps(fields), file=file)
        await super().before_upload_chunk(run, offset, size)


if __name__ == "__main__":
    job_host.SiteProbe = RewindRecordingProbe
    site_host.AgentState = LimitedAgentState
    runpy.run_module("secagg.simulation.worker", run_name="__main__")
