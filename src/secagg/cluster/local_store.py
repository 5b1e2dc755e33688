"""The store that a replica's processes use."""

from collections.abc import Callable

from secagg.cluster.etcd_process import create_local_gateway_context, runs_etcd_member
from secagg.cluster.leader_transfer import CommittingGateway
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.etcd_store import EtcdStore
from secagg.storage.store import MemoryStore, Store


def open_local_store(
    directory: NodeDirectory, is_node_suspected: Callable[[], bool] = lambda: False
) -> Store:
    """Return the local etcd member's store, or an empty one for a single replica."""
    config = directory.config
    if not config.is_replica:
        raise ConfigurationError(f"node {config.name} is an aggregator and has no local store")
    if runs_etcd_member(config):
        context = create_local_gateway_context(directory)
        return EtcdStore(CommittingGateway(config, context, is_node_suspected))
    return MemoryStore()
