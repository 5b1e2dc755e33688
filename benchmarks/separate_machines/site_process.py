"""The simulator's site host process, with a limit on the TCP segment size of its sockets."""

import runpy
import socket
import sys

from secagg.simulation.sites import site_probe
from secagg.simulation.sites.site_sockets import SiteSockets


class SegmentLimitedSockets(SiteSockets):
    def create_socket(self, address_info):
        endpoint = super().create_socket(address_info)
        endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, int(sys.argv[2]))
        return endpoint


if __name__ == "__main__":
    if int(sys.argv[2]):
        site_probe.SiteSockets = SegmentLimitedSockets
    runpy.run_module("secagg.simulation.worker", run_name="__main__")
