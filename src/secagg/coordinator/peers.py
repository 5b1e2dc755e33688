"""Addresses of the other nodes, and requests to them."""

from collections.abc import Sequence

from secagg.configuration import NodeAddress, NodeConfig
from secagg.protocol.health import Degradations
from secagg.protocol.messages import Endpoint
from secagg.transport.client import HttpClient


class Peers:
    def __init__(self, config: NodeConfig, client: HttpClient) -> None:
        self.config, self.client = config, client
        self.majority_size = len(config.replicas) // 2 + 1
        self.leader_name: str | None = None
        self.linked_nodes: Sequence[NodeAddress] = ()
        """Replicas and aggregators that follow the leader, in name order."""
        self.degradations: Degradations = {}

    @property
    def connected_nodes(self) -> list[NodeAddress]:
        """The linked nodes that are not degraded."""
        return [node for node in self.linked_nodes if node.name not in self.degradations]

    def get_worker_endpoint(self, node: NodeAddress) -> Endpoint:
        return Endpoint(node.name, node.host, node.ports.peer)

    def get_core_endpoint(self, node: NodeAddress) -> Endpoint:
        if node.name != self.config.name:
            return Endpoint(node.name, node.host, node.ports.core)
        host = self.config.listen_host
        loopback_host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        return Endpoint(node.name, loopback_host, self.config.listen_ports.core)

    def list_replicas(self) -> list[NodeAddress]:
        """In this order: this node, the leader, connected ones, the rest, degraded ones."""
        connected_names = {node.name for node in self.connected_nodes}
        replicas = self.config.replicas
        # Each node starts after itself, so that the nodes prefer different peers.
        ordered = sorted(replicas, key=lambda node: (node.name <= self.config.name, node.name))
        return sorted(
            ordered,
            key=lambda node: (
                node.name in self.degradations,
                node.name != self.config.name,
                node.name != self.leader_name,
                node.name not in connected_names,
            ),
        )

    def list_other_nodes(self) -> list[NodeAddress]:
        """Return the connected nodes in cyclic name order, starting after this one."""
        name = self.config.name
        others = [node for node in self.connected_nodes if node.name != name]
        return sorted(others, key=lambda node: (node.name < name, node.name))
