"""Addresses of the other nodes, and requests to them."""

from collections.abc import Sequence
from functools import cached_property

from secagg.concurrency import get_monotonic_time
from secagg.configuration import NodeAddress, NodeConfig
from secagg.coordinator.distances import Distances
from secagg.protocol.health import Degradations
from secagg.protocol.messages import Endpoint
from secagg.protocol.placement import NodeWeights, is_slow_node
from secagg.transport.client import HttpClient, LocalEndpoint
from secagg.transport.listeners import resolve_local_host

_CATCH_UP_SECONDS = 60.0
"""A replica that has just returned may fill its link with the models that it lacks."""


class Peers:
    def __init__(self, config: NodeConfig, client: HttpClient) -> None:
        self.config, self.client = config, client
        self.majority_size = len(config.replicas) // 2 + 1
        self.tolerates_two_losses = len(config.replicas) - self.majority_size >= 2
        self.distances = Distances()
        self.leader_name: str | None = None
        self.linked_nodes: Sequence[NodeAddress] = ()
        """Replicas and aggregators that follow the leader, in name order."""
        self.degradations: Degradations = {}
        self.weights: NodeWeights = {}
        """As the leader last published them."""
        self.unreachable_names: set[str] = set()
        """The other replicas to which this process's link has failed. A new leader still lists
        such a replica until its own timeout."""
        self._caught_up_at: dict[str, float] = {}
        self._slow_names_by_replica: dict[str, frozenset[str]] = {}

    def set_slow_names(self, replica_name: str, names: frozenset[str]) -> bool:
        """Record a replica's `LeaderUpdate.slow_names`. Return whether they have changed."""
        previous_names = self._slow_names_by_replica.get(replica_name, frozenset())
        self._slow_names_by_replica[replica_name] = names
        return names != previous_names

    def count_slow_votes(self, name: str | None) -> int:
        return sum(name in names for names in self._slow_names_by_replica.values())

    def is_unfit_leader(self, name: str | None) -> bool:
        """Whether this replica should replace that leader. A slow one replaces no slow one."""
        is_slow = self.count_slow_votes(name) >= self.majority_size
        has_no_vote = not self.count_slow_votes(self.config.name)
        return name in self.degradations or (is_slow and has_no_vote)

    def mark_reachable(self, name: str) -> None:
        if name in self.unreachable_names:
            self.unreachable_names.remove(name)
            self._caught_up_at[name] = get_monotonic_time() + _CATCH_UP_SECONDS

    def _is_catching_up(self, name: str) -> bool:
        return name in self._caught_up_at and get_monotonic_time() < self._caught_up_at[name]

    @property
    def connected_nodes(self) -> list[NodeAddress]:
        """The linked nodes that are neither degraded nor unreachable."""
        excluded_names = self.unreachable_names.union(self.degradations)
        return [node for node in self.linked_nodes if node.name not in excluded_names]

    def has_low_weight(self, name: str) -> bool:
        return is_slow_node(self.weights, name)

    def get_worker_endpoint(self, node: NodeAddress) -> Endpoint:
        return Endpoint(node.name, node.host, node.ports.peer)

    def get_core_endpoint(self, node: NodeAddress) -> Endpoint:
        if node.name != self.config.name:
            return Endpoint(node.name, node.host, node.ports.core)
        return self.get_local_endpoint(self.config.listen_ports.core)

    def get_local_endpoint(self, port: int) -> Endpoint:
        """Return one of this node's `listen_ports`, without any port forwarding."""
        return LocalEndpoint(self.config.name, self._local_host, port, self.config.address.host)

    @cached_property
    def _local_host(self) -> str:
        return resolve_local_host(self.config.listen_host)

    def list_replicas(self) -> list[NodeAddress]:
        """In this order: this node, the leader, connected, other, degraded, unreachable ones.

        Within each group, the nearest comes first, and one that has just returned comes last. A
        slow replica follows the connected ones, even if it leads.
        """
        connected_names = {node.name for node in self.connected_nodes}
        own_slow_names = self._slow_names_by_replica.get(self.config.name, ())
        replicas = self.config.replicas
        # Each node starts after itself, so that the nodes prefer different peers.
        ordered = sorted(replicas, key=lambda node: (node.name <= self.config.name, node.name))
        return sorted(
            ordered,
            key=lambda node: (
                node.name in self.unreachable_names,
                node.name in self.degradations,
                node.name != self.config.name,
                node.name != self.leader_name or node.name in own_slow_names,
                node.name not in connected_names,
                self.count_slow_votes(node.name),
                self._is_catching_up(node.name),
                self.distances.get_round_trip_seconds(node.name),
            ),
        )

    def list_other_nodes(self) -> list[NodeAddress]:
        """Return the connected nodes in cyclic name order, starting after this one; slow last.

        For a replica with distant peers, the leader comes first, and then the nearest. The first
        one gets the mirrors, from which it can rebuild this node's checkpoints. If the distant
        replicas are a majority, they precede this node's region, whose loss they would survive.
        An aggregator only skips the replicas of its region, or all mirrors would go to replicas.
        If two replicas may fail, neither the leader nor the nearest is preferred, because two
        replicas would then hold each other's only mirrors.
        """
        name, get_seconds = self.config.name, self.distances.get_round_trip_seconds
        others = [node for node in self.connected_nodes if node.name != name]
        others.sort(key=lambda node: (node.name < name, node.name))
        if any(get_seconds(node.name) for node in others):
            is_distant, replicas = self.distances.is_distant, self.config.replicas
            near_names = {node.name for node in replicas if not is_distant(node.name)}
            has_distant_majority = len(replicas) - len(near_names) >= self.majority_size
            if self.config.is_replica:
                if not self.tolerates_two_losses:
                    others.sort(
                        key=lambda node: (node.name != self.leader_name, get_seconds(node.name))
                    )
                if has_distant_majority:
                    others.sort(key=lambda node: not is_distant(node.name))
            elif has_distant_majority:
                others.sort(key=lambda node: node.name in near_names)
        return sorted(others, key=lambda node: self.count_slow_votes(node.name))
