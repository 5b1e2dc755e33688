"""Node addresses: named hosts with consecutive ports, or free loopback ports."""

import ipaddress
import re
from collections.abc import Sequence

import msgspec

from secagg.configuration import NodeAddress
from secagg.errors import ConfigurationError
from secagg.transport.loopback_ports import LOOPBACK_HOST as LOOPBACK_HOST
from secagg.transport.loopback_ports import PORTS_PER_NODE as PORTS_PER_NODE
from secagg.transport.loopback_ports import allocate_loopback_address as allocate_loopback_address
from secagg.transport.loopback_ports import allocate_ports as allocate_ports
from secagg.transport.loopback_ports import create_ports

DEFAULT_FIRST_PORT = 8443

_LABEL = r"[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?"
_HOST_NAME_PATTERN = re.compile(rf"(?![0-9.]+$)(?=.{{1,253}}$){_LABEL}(?:\.{_LABEL})*")
_ADDRESS_PATTERN = re.compile(r"(?:\[(?P<ipv6>.+)\]|(?P<host>[^:]+))(?::(?P<port>[0-9]{1,5}))?")


def parse_address(name: str, text: str) -> NodeAddress:
    """Parse `HOST`, `HOST:PORT` or `[IPV6]:PORT`. The node uses consecutive ports from PORT."""
    match = _ADDRESS_PATTERN.fullmatch(text.strip().lower())
    host = (match["ipv6"] or match["host"]) if match else text
    first_port = int(match["port"]) if match and match["port"] else DEFAULT_FIRST_PORT
    try:
        is_valid = not ipaddress.ip_address(host).is_unspecified
    except ValueError:
        is_valid = _HOST_NAME_PATTERN.fullmatch(host) is not None
    max_first_port = 65_536 - PORTS_PER_NODE
    if not is_valid or not 1 <= first_port <= max_first_port:
        raise ConfigurationError(
            f"host={text!r} is invalid: expected the DNS name or IP address that sites connect to, "
            f"optionally followed by :PORT with a port from 1 to {max_first_port}"
        )
    ports = create_ports(range(first_port, first_port + PORTS_PER_NODE))
    return NodeAddress(name=name, host=host, ports=ports)


def is_loopback_address(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def validate_distinct_addresses(addresses: Sequence[NodeAddress]) -> None:
    name_by_socket: dict[tuple[str, int], str] = {}
    for address in addresses:
        for port in msgspec.structs.astuple(address.ports):
            other_name = name_by_socket.setdefault((address.host, port), address.name)
            if other_name != address.name:
                raise ConfigurationError(
                    f"{other_name} and {address.name} both use port {port} of host {address.host}; "
                    f"give each node its own host, or HOST:PORT at least {PORTS_PER_NODE} apart"
                )
