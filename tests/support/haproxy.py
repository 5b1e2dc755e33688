"""HAProxy as a round-robin TCP load balancer on a loopback port."""

import contextlib
import json
import os
import shutil
import socket
import subprocess

import pytest

_CONFIGURATION = """\
global
    maxconn 256
    nbthread 1
listen secagg
    mode tcp
    bind fd@{descriptor}
    balance roundrobin
    retries 3
    option redispatch 1
    timeout connect 5s
    timeout client 120s
    timeout server 120s
"""


@contextlib.contextmanager
def run_haproxy(directory, backend_ports):
    """Yield the port, which accepts connections at once."""
    executable = shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin")
    if not executable:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("haproxy must be on PATH")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        servers = (f"    server node-{port} 127.0.0.1:{port}\n" for port in backend_ports)
        path = directory / "haproxy.cfg"
        path.write_text(_CONFIGURATION.format(descriptor=listener.fileno()) + "".join(servers))
        process = subprocess.Popen([executable, "-db", "-f", path], pass_fds=[listener.fileno()])
        port = listener.getsockname()[1]
    try:
        yield port
    finally:
        process.kill()
        process.wait()


def set_endpoints(client_path, **fields):
    """Change every endpoint in a `client.json`."""
    config = json.loads((path := client_path / "client.json").read_text())
    for endpoint in config["endpoints"]:
        endpoint.update(fields)
    path.write_text(json.dumps(config))
