"""A TCP proxy between one site and its nodes, which limits the uplink and loses data."""

import contextlib
import socket
import threading
import time

from msgspec.structs import replace

from secagg.configuration import encode_config


class SiteProxy:
    """Once `get_trigger_bytes()` passed upstream on one connection, `fault` applies, one time.

    "cut" closes that connection. "drop_replies" discards all later data from that node.
    """

    def __init__(self, directory, fault, get_trigger_bytes, bytes_per_second=float("inf")):
        self.has_triggered, self.upstream_bytes = False, 0
        self._fault, self._get_trigger_bytes = fault, get_trigger_bytes
        self._bytes_per_second, self._blocked_endpoint, self._sockets = bytes_per_second, None, []
        endpoints = []
        for endpoint in directory.config.endpoints:
            listener = socket.create_server((endpoint.host, 0))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**15)
            self._sockets.append(listener)
            endpoints.append(replace(endpoint, port=listener.getsockname()[1]))
            _start_thread(self._accept_connections, listener, endpoint)
        config = replace(directory.config, endpoints=tuple(endpoints))
        directory.config_path.write_bytes(encode_config(config))

    def close(self):
        _close_sockets(*self._sockets)

    def _accept_connections(self, listener, endpoint):
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                site = stack.enter_context(listener.accept()[0])
                node = socket.create_connection((endpoint.host, endpoint.port))
                stack.pop_all()
                self._sockets += [site, node]
                _start_thread(self._forward_requests, site, node, endpoint)
                _start_thread(self._forward_replies, site, node, endpoint)

    def _forward_requests(self, site, node, endpoint):
        size = 0
        with contextlib.suppress(OSError):
            while data := site.recv(2**14):
                size += len(data)
                self.upstream_bytes += len(data)
                if size >= self._get_trigger_bytes() and not self.has_triggered:
                    self.has_triggered = True
                    if self._fault == "cut":
                        break
                    self._blocked_endpoint = endpoint
                node.sendall(data)
                time.sleep(len(data) / self._bytes_per_second)
        _close_sockets(site, node)

    def _forward_replies(self, site, node, endpoint):
        with contextlib.suppress(OSError):
            while data := node.recv(2**16):
                if endpoint != self._blocked_endpoint:
                    site.sendall(data)
        _close_sockets(site, node)


def _start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _close_sockets(*sockets):
    for item in sockets:
        with contextlib.suppress(OSError):
            item.shutdown(socket.SHUT_RDWR)
        item.close()
