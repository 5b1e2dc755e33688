"""What every process of a node has: its view of the leader, its blobs and its peers."""

from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from secagg.concurrency import get_core_count
from secagg.configuration import NodeDirectory
from secagg.coordinator.catalog import Catalog
from secagg.coordinator.credentials import CredentialCache
from secagg.coordinator.descriptors import report_descriptor_exhaustion_forever
from secagg.coordinator.follower import Follower
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.ingest.upload_memory import UploadMemory
from secagg.coordinator.peers import Peers
from secagg.coordinator.replication import BlobReplicator
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import (
    create_peer_client_context,
)
from secagg.protocol.rounds.view import RunView
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.entry import EntryId
from secagg.transport.client import HttpClient

PublicationCallback = Callable[[RunView, str], Awaitable[None]]
"""The leader awaits it with the name of each step of a publication."""


async def ignore_publication_step(run: RunView, step: str) -> None:
    pass


class NodeServices:
    def __init__(
        self,
        directory: NodeDirectory,
        *,
        is_worker: bool,
        start_id: EntryId | None = None,
        on_publication_step: PublicationCallback = ignore_publication_step,
        upload_memory: UploadMemory | None = None,
    ) -> None:
        self.start_id = start_id
        """The start entry of the generation in which this replica runs."""
        config = directory.config
        self.is_read_only = config.is_replica and len(config.replicas) > 1 and start_id is None
        """Whether this replica waits for a quorum, and only serves what it has released."""
        self.on_publication_step = on_publication_step
        self.directory, self.config = directory, directory.config
        self.peer_credentials = ServerCredentials(directory, directory.node_ca_path)
        self.peers = Peers(self.config, HttpClient(create_peer_client_context(directory)))
        self.blobs = BlobReplicator(
            BlobStore(directory.blob_directory), self.peers, should_hold_model=not is_worker
        )
        self.follower = Follower(
            self.peers, self.blobs, is_worker=is_worker, is_isolated=self.is_read_only
        )
        self.health = self.follower.health
        self.credentials = CredentialCache(
            directory, self.follower, self.blobs, is_worker=is_worker
        )
        self.catalog = Catalog(self.peers, self.follower)
        self.staging = Staging(directory.staging_directory, upload_memory)
        self.compute_pool = ThreadPoolExecutor(get_core_count())
        """For loops over the vector, which release the GIL."""

    def list_loops(self) -> list[Coroutine[Any, Any, Any]]:
        return [
            self.follower.run(),
            self.credentials.run(),
            report_descriptor_exhaustion_forever(self.follower),
        ]
