"""The simulator's site host process, with a limit on its TCP segment size and on its local ports.

Arguments: the channel's descriptor, the segment size and the first port. 0 leaves either as it is.
"""

import contextlib
import itertools
import runpy
import socket
import sys

from shaping import PORTS_PER_SITE

from secagg.simulation.sites import site_probe
from secagg.simulation.sites.site_sockets import SiteSockets

SEGMENT_BYTES, FIRST_PORT = map(int, sys.argv[2:4])
PORTS = itertools.cycle(range(FIRST_PORT, FIRST_PORT + PORTS_PER_SITE))


class LimitedSockets(SiteSockets):
    def create_socket(self, address_info):
        endpoint = super().create_socket(address_info)
        if SEGMENT_BYTES:
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_BYTES)
        if not FIRST_PORT:
            return endpoint
        for port in itertools.islice(PORTS, PORTS_PER_SITE):
            with contextlib.suppress(OSError):
                endpoint.bind(("", port))
                return endpoint
        raise OSError(f"all {PORTS_PER_SITE} ports from {FIRST_PORT} are in use")


if __name__ == "__main__":
    site_probe.SiteSockets = LimitedSockets
    runpy.run_module("secagg.simulation.worker", run_name="__main__")
