"""Pairings of a node's advertised host and its `listen_host`."""

import json
import socket

import pytest

from tests.integration.base_case import ALL_SITES, MEAN_OF_ALL, assert_version
from tests.integration.deployment import Deployment
from tests.support.commands import read_error_output
from tests.support.federations import create_small_federation
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


needs_ipv6 = pytest.mark.skipif(not has_ipv6_loopback(), reason="the machine has no address ::1")


def set_hosts(path, pairings):
    """Apply one (host, listen_host) to each replica. Every node certificate names these hosts."""
    by_name = {f"replica-{number}": pairing for number, pairing in enumerate(pairings, 1)}
    for config_path in [*path.rglob("node.json"), *path.rglob("client.json")]:
        config = json.loads(config_path.read_text())
        for address in config.get("endpoints") or [config["address"], *config["replicas"]]:
            address["host"], _ = by_name[address["name"]]
        if "address" in config:
            _, config["listen_host"] = by_name[config["address"]["name"]]
        config_path.write_text(json.dumps(config))


def wait_until_ready(deployment):
    nodes = deployment.cluster.nodes.values()
    wait_until(
        lambda: all(fetch_page(node, "/readyz")[0] == 200 for node in nodes), "every node is ready"
    )


@pytest.mark.parametrize(
    "pairings",
    [
        [("localhost", "127.0.0.1"), ("127.0.0.1", "localhost"), ("localhost", "0.0.0.0")],
        pytest.param([("127.0.0.1", "::"), ("::1", "::0"), ("::1", "::1")], marks=needs_ipv6),
    ],
    ids=["ipv4", "ipv6"],
)
def test_replicas_with_mixed_pairings_publish_a_version(tmp_path, pairings):
    deployment = Deployment(tmp_path / "federation", replica_count=3)
    set_hosts(deployment.path, pairings)
    with deployment:
        wait_until_ready(deployment)
        deployment.start_training()

        assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)


def test_node_serves_on_an_address_outside_its_certificate(tmp_path):
    deployment = Deployment(tmp_path / "federation")
    set_hosts(deployment.path, [("localhost", "127.0.0.2")])
    with deployment:
        wait_until_ready(deployment)

        assert (
            "secagg_core_up 1" in fetch_page(deployment.cluster.nodes["replica-1"], "/metrics")[1]
        )


@pytest.mark.parametrize("listen_host", ["", "[::]", "127.0.0.1:8443"])
def test_invalid_listen_host_is_refused_at_start(tmp_path, listen_host):
    federation = create_small_federation(tmp_path / "federation")
    set_hosts(federation.path, [("localhost", listen_host)])

    output = read_error_output("coordinator", "run", federation.node_directories[0].path)

    assert f"listen_host={listen_host!r} does not resolve" in output
