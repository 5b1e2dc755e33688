"""What every process of a node has: its links and its peers, and each job's state and blobs."""

from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

from secagg.cluster.cpu_quota import get_usable_core_count
from secagg.configuration import NodeDirectory, get_job_directory
from secagg.coordinator.catalog import Catalog
from secagg.coordinator.credentials import CredentialCache
from secagg.coordinator.descriptors import report_descriptor_exhaustion_forever
from secagg.coordinator.follower import Follower
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.ingest.upload_memory import UploadMemory
from secagg.coordinator.job_tasks import run_for_each_job
from secagg.coordinator.peers import Peers
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.replication import BlobReplicator
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import (
    create_peer_client_context,
)
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.rounds.view import RunView
from secagg.restarts import restart_after_errors
from secagg.storage.archive.buckets import BucketLoader
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.entry import EntryId
from secagg.storage.store import StoreDamageError
from secagg.transport.client import HttpClient
from secagg.transport.job_client import create_job_client

PublicationCallback = Callable[[RunView, str], Awaitable[None]]
"""The leader awaits it with the name of each step of a publication."""


async def ignore_publication_step(run: RunView, step: str) -> None:
    pass


class ProcessServices:
    """What all jobs share."""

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
        self.links = ReplicaLinks(self.peers, is_worker=is_worker, is_isolated=self.is_read_only)
        self.health = self.links.health
        self.upload_memory = upload_memory or UploadMemory()
        self.compute_pool = ThreadPoolExecutor(get_usable_core_count())
        """For loops over the vector, which release the GIL."""
        self.blobs = BlobReplicator(
            BlobStore(directory.blob_directory), self.peers, should_hold_model=not is_worker
        )
        """The rosters, the renewals and the blobs of the default job."""
        self.bucket_loader = BucketLoader(directory)
        self.credentials = CredentialCache(directory, self.links, self.blobs, is_worker=is_worker)
        self._jobs: dict[str, NodeServices] = {}
        self.default_job = self.get_job(DEFAULT_JOB)

    def get_job(self, job: str) -> "NodeServices":
        """The job need not exist yet, because its model is stored before its creation commits."""
        if job not in self._jobs:
            self._jobs[job] = NodeServices(self, job)
        return self._jobs[job]

    async def run_for_each_job(
        self, loop_name: str, run_job: Callable[["NodeServices"], Coroutine[Any, Any, object]]
    ) -> NoReturn:
        """An error restarts only that job's loop, and shows in the status under `loop_name`."""
        await run_for_each_job(
            lambda: dict.fromkeys((DEFAULT_JOB, *self.links.states)),
            self.links.changed,
            lambda job: restart_after_errors(
                lambda: run_job(self.get_job(job)),
                self.health.get_loop_errors(job, loop_name),
                (StoreDamageError, MemoryError),
            ),
        )

    def list_loops(self) -> list[Coroutine[Any, Any, Any]]:
        return [
            self.links.run(),
            self.run_for_each_job("follower", lambda services: services.follower.run()),
            self.credentials.run(),
            report_descriptor_exhaustion_forever(self.links),
        ]


class NodeServices:
    """What a process has for one job, together with the shared objects that a job uses."""

    def __init__(self, process: ProcessServices, job: str) -> None:
        self.process = process
        self.job = job
        self.directory = process.directory
        self.config = process.config
        self.peers = process.peers
        self.links = process.links
        self.health = process.health
        self.credentials = process.credentials
        self.compute_pool = process.compute_pool
        self.is_read_only = process.is_read_only
        self.on_publication_step = process.on_publication_step
        self.job_directory = process.directory.get_job_directory(job)
        """It holds this job's blobs and caches, and no other job's pruner deletes in it."""
        self.client = create_job_client(process.peers.client, job)
        self.blobs = process.blobs.select_job(job, self.job_directory / "blobs")
        self.follower = Follower(process.links, job, self.blobs)
        self.catalog = Catalog(process.peers, self.follower, job)
        self.staging = Staging(
            get_job_directory(process.directory.staging_directory, job), process.upload_memory
        )
