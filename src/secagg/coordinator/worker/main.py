"""A worker process: it terminates TLS for sites on the site port and for nodes on the peer port."""

import asyncio
import functools

from aiohttp import web

from secagg.cluster.receipts import HeadReceipts, is_single_replica
from secagg.concurrency import run_until_first_returns
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.blob_pull import PULL_PATH, STORED_MARKER, Pull, SumBuilder
from secagg.coordinator.http import (
    create_response,
    get_content_length,
    parse_digest,
    parse_integer,
    read_body,
    send_blob,
    serve_forever,
)
from secagg.coordinator.ingest.client import IngestClient
from secagg.coordinator.ingest.mirror_recovery import MirrorRecovery
from secagg.coordinator.ingest.sum_patch import MirroredSums
from secagg.coordinator.job_routes import add_job_paths, list_job_routes, require_job
from secagg.coordinator.probes import create_probe_route
from secagg.coordinator.replication import BlobReplicator
from secagg.coordinator.services import NodeServices, ProcessServices
from secagg.coordinator.supervisor.status_route import create_supervisor_route
from secagg.coordinator.tasks.relay import TaskRelay
from secagg.coordinator.unmasking import list_unmasking_routes
from secagg.coordinator.worker.admission import Admission, get_connection
from secagg.coordinator.worker.head_documents import HeadDocumentLoader
from secagg.coordinator.worker.queries import QueryHandlers
from secagg.coordinator.worker.session_router import SessionRouter
from secagg.coordinator.worker.sessions import SessionHub
from secagg.coordinator.worker.task_queries import TaskQueryHandlers
from secagg.coordinator.worker.uploads import UploadHandlers
from secagg.identity.server_tls import ServerCredentials
from secagg.protocol.incarnation import MAX_ATTEMPT
from secagg.protocol.tasks.messages import get_task_session_path
from secagg.protocol.wire import BlobRef, decode
from secagg.transport.errors import ErrorCode, RequestError


def _parse_attempt(request: web.Request) -> int:
    return parse_integer(request, "attempt", maximum=MAX_ATTEMPT)


def list_blob_routes(
    blobs: BlobReplicator, sum_builder: SumBuilder | None = None
) -> list[web.RouteDef]:
    async def send_local_blob(request: web.Request) -> web.StreamResponse:
        attempt, digest = _parse_attempt(request), parse_digest(request, "digest")
        if "verify" in request.query:
            reader = await asyncio.to_thread(blobs.local.verify_on_disk, attempt, digest)
        else:
            reader = await blobs.open_local_blob(attempt, digest)
        if reader is None:
            raise RequestError(ErrorCode.NOT_FOUND, f"this node has no blob {digest.hex()}")
        return await send_blob(request, reader)

    async def receive_blob(request: web.Request) -> web.Response:
        attempt, digest = _parse_attempt(request), parse_digest(request, "digest")
        blob = BlobRef(attempt, digest, get_content_length(request, 2**62))
        # Holding the lock keeps the other processes from fetching what is already arriving.
        # Its holder may be receiving the same blob from a slow node, which must delay no other.
        async with blobs.local.lock_blob(blob, timeout_seconds=0):
            await blobs.receive_blob(attempt, digest, request.content)
        return web.Response()

    async def receive_stream(request: web.Request) -> web.Response:
        attempt = _parse_attempt(request)
        return create_response(await blobs.receive_blob(attempt, None, request.content))

    async def pull_blob(request: web.Request) -> web.StreamResponse:
        pull, response = decode(await read_body(request, 2**12), Pull), web.StreamResponse()
        await response.prepare(request)
        await blobs.pull_blob(pull, response.write, sum_builder)
        await response.write(STORED_MARKER)
        return response

    async def send_batch(request: web.Request) -> web.Response:
        batch = decode(await read_body(request, 2**20), list[BlobRef])
        return create_response(await asyncio.to_thread(blobs.local.read_unverified_blobs, batch))

    path = "/v1/blobs/{attempt}/{digest}"
    return [
        web.get(path, send_local_blob),
        web.put(path, receive_blob),
        web.post("/v1/blobs/{attempt}", receive_stream),
        web.post("/v1/blobs", send_batch),
        web.post(PULL_PATH, pull_blob),
    ]


async def run_worker(services: ProcessServices) -> None:
    config = services.config
    admission = Admission(services.links)
    ingest = IngestClient(services.default_job)

    def open_receipts(job: str) -> HeadReceipts | None:
        is_single = is_single_replica(services.directory)
        return HeadReceipts(services.directory, job) if is_single else None

    @functools.cache
    def get_hub(job: str) -> SessionHub:
        job_services, receipts = services.get_job(job), open_receipts(job)
        documents = HeadDocumentLoader(job_services.follower, job_services.blobs)
        return SessionHub(job_services.follower, services.credentials, documents, receipts)

    def list_peer_routes(job: str) -> list[web.RouteDef]:
        job_services = services.get_job(job)
        return [
            *list_blob_routes(job_services.blobs, MirroredSums(job_services)),
            *MirrorRecovery(job_services).list_routes(),
            *ArchiveReader(job_services).list_peer_routes(),
        ]

    @functools.cache
    def get_queries(job: str) -> QueryHandlers:
        return QueryHandlers(services.get_job(job), ingest)

    def list_site_routes(job: str) -> list[web.RouteDef]:
        job_services = services.get_job(job)
        uploads = UploadHandlers(job_services, admission, ingest, MirrorRecovery(job_services))
        return [*uploads.list_routes(), *get_queries(job).list_routes()]

    async def admit_job(request: web.Request, job: str) -> None:
        """An operator uploads a job's model before the command that creates the job."""
        if request.method != "PUT" or get_connection(request).identity.role != "operator":
            await require_job(services.links, job)

    async def run_hub(job_services: NodeServices) -> None:
        await get_hub(job_services.job).run()

    router = SessionRouter(services.links, admission, get_hub, open_receipts)
    peer_server = serve_forever(
        [
            web.get("/v1/ready", router.confirm_readiness),
            create_probe_route(services.health),
            *list_job_routes(list_peer_routes),
            *list_unmasking_routes(services.default_job),
        ],
        config.listen_host,
        config.listen_ports.peer,
        services.peer_credentials,
    )
    site_server = serve_forever(
        [
            web.get("/v1/session", router.handle_session),
            web.get(
                get_task_session_path("{task_id}"), TaskRelay(services, admission).handle_session
            ),
            *TaskQueryHandlers(services, get_queries).list_routes(),
            *add_job_paths([create_supervisor_route(services.directory)]),
            *list_job_routes(list_site_routes, admit_job),
        ],
        config.listen_host,
        config.listen_ports.site,
        ServerCredentials(services.directory, services.directory.client_ca_path),
        middlewares=[admission.create_middleware()],
        create_protocol=admission.create_protocol,
    )
    await run_until_first_returns(
        peer_server,
        site_server,
        *services.list_loops(),
        ingest.run(),
        services.run_for_each_job("session hub", run_hub),
    )
