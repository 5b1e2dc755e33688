"""The core process: ingest and pruning; on a replica also the ledger, repair and the leader."""

import functools
from collections.abc import Coroutine
from typing import Any

from aiohttp import web

from secagg.concurrency import retry_until_available, run_until_first_returns
from secagg.coordinator.archive.archiver import Archiver
from secagg.coordinator.archive.scrub_schedule import SCRUB_REPORT_PATH
from secagg.coordinator.archive.transfers import ArchiveAccess
from secagg.coordinator.core.metrics import CoreMetrics
from secagg.coordinator.core.pruning import BlobPruner
from secagg.coordinator.core.records import RecordServer
from secagg.coordinator.core.repair import BlobRepairer, prefetch_share_tables
from secagg.coordinator.http import serve_forever
from secagg.coordinator.ingest.owner import IngestOwner
from secagg.coordinator.job_routes import list_job_routes
from secagg.coordinator.leader.leadership import Leadership
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.routes import list_ledger_routes
from secagg.coordinator.ledger.scrub import LedgerScrubber
from secagg.coordinator.probes import Probes
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.storage_status import REPAIR_STATUS_PATH
from secagg.coordinator.tasks.files import prune_task_files_forever
from secagg.coordinator.worker_count import record_needed_worker_count
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.store import Store


async def run_core(services: ProcessServices, store: Store | None, worker_count: int) -> None:
    """`store` is None on an aggregator."""
    services.health.set_measurements(worker_count=worker_count)
    config, ingest = services.config, IngestOwner(services)
    routes = ingest.list_routes()
    metrics = CoreMetrics(services.default_job)
    routes.append(web.get("/v1/metrics", metrics.send_metrics))
    routes.append(services.blobs.offers.create_route())
    if store is None:
        loops: list[Coroutine[Any, Any, Any]] = [
            services.run_for_each_job("prefetch", prefetch_share_tables)
        ]
    else:
        replica_routes, loops = await _prepare_replica(services, store)
        routes += replica_routes
    await run_until_first_returns(
        serve_forever(
            routes, config.listen_host, config.listen_ports.core, services.peer_credentials
        ),
        *services.list_loops(),
        ingest.run(),
        prune_task_files_forever(services),
        metrics.run(),
        record_needed_worker_count(services.directory, services.links, worker_count),
        Probes(services.default_job, None if services.is_read_only else store).run(),
        services.run_for_each_job("pruner", lambda job: BlobPruner(job).run()),
        *loops,
    )


async def _prepare_replica(
    services: ProcessServices, store: Store
) -> tuple[list[web.RouteDef], list[Coroutine[Any, Any, Any]]]:
    """Load the ledger, and return the routes and the loops that only a replica has."""
    ledger = LedgerReplica(open_node_ledger(services.directory), services.peers, services.start_id)
    await retry_until_available(ledger.load_directory, 1.0)  # It repeats after a disk error.

    archive_access = ArchiveAccess(services.bucket_loader)

    @functools.cache
    def get_archiver(job: str) -> Archiver:
        return Archiver(services.get_job(job), archive_access, ledger)

    @functools.cache
    def get_repairer(job: str) -> BlobRepairer:
        return BlobRepairer(services.get_job(job), ledger.damaged_ids, get_archiver(job))

    leadership = Leadership(services, store, ledger)
    routes = [
        *list_job_routes(lambda job: [web.get(REPAIR_STATUS_PATH, get_repairer(job).send_status)]),
        *list_job_routes(
            lambda job: [web.get(SCRUB_REPORT_PATH, get_archiver(job).send_scrub_report)]
        ),
        web.get("/v1/records", RecordServer(ledger, len(services.config.replicas)).send_records),
        *list_ledger_routes(ledger),
        *leadership.list_routes(),
    ]
    loops: list[Coroutine[Any, Any, Any]] = [
        services.run_for_each_job("repair", lambda job: get_repairer(job.job).run()),
        leadership.run(),
    ]
    if not services.is_read_only:
        loops += [ledger.run(), LedgerScrubber(ledger, services.peers).run()]
        loops.append(services.run_for_each_job("archiver", lambda job: get_archiver(job.job).run()))
    return routes, loops
