"""Directories that are created after a replica's ports were edited."""

from pathlib import Path

from msgspec.structs import replace

from secagg.administration.authority.ports import allocate_loopback_address
from secagg.configuration import ClientDirectory, NodeDirectory, encode_config
from tests.cli.steps import INIT, wait_for_status
from tests.support.commands import run_command


def test_new_aggregator_and_operator_get_the_edited_ports(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    node = NodeDirectory(Path("federation/coordinators/replica-1").rename("replica-1"))
    address = allocate_loopback_address("replica-1")
    config = replace(node.config, address=address, replicas=(address,), listen_ports=address.ports)
    node.config_path.write_bytes(encode_config(config))
    operator = ClientDirectory(Path("federation/operator"))
    endpoints = (replace(operator.config.endpoints[0], port=address.ports.site),)
    operator.config_path.write_bytes(encode_config(replace(operator.config, endpoints=endpoints)))
    start_command("coordinator", "run", node.path)
    wait_for_status(lambda report: True)

    run_command("aggregator", "add", "federation", "extra", "--timeout", 60)
    run_command("authority", "add-operator", "federation", "alice", "--output", "alice")

    assert NodeDirectory(Path("federation/coordinators/extra")).config.replicas == (address,)
    assert ClientDirectory(Path("alice")).config.endpoints == endpoints
