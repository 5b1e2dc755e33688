"""The ledger of a new cluster, whose first boot is an ordinary rebuild."""

from secagg.configuration import Genesis, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.wire import decode
from secagg.storage.files import sync_directory
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.genesis import create_genesis_entry


def prepare_first_boot(directory: NodeDirectory) -> None:
    """Store the genesis entry, which distinguishes a new disk from a wiped one.

    Call this only when the cluster is created, never for a replacement machine.
    """
    genesis = decode(directory.genesis_path.read_bytes(), Genesis)
    entry = create_genesis_entry(genesis, (replica.name for replica in directory.config.replicas))
    ledger = open_node_ledger(directory)
    if set(ledger.list_ids()) - {entry.id}:
        raise ConfigurationError(f"{directory.data_directory} already holds a cluster's state")
    ledger.write_entries([entry])
    ledger.write_released(entry.id)
    sync_directory(directory.path)
