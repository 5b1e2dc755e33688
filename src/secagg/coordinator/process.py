"""A node's children: `python -m secagg.coordinator.process ROLE DIRECTORY WORKER_COUNT`."""

import asyncio
import gc
import logging
import os
import signal
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from secagg.cluster.heartbeats import send_heartbeats_forever, send_unstored_revocations_forever
from secagg.cluster.local_store import open_local_store
from secagg.concurrency import run_until_first_returns
from secagg.configuration import NodeDirectory
from secagg.coordinator.core.main import run_core
from secagg.coordinator.garbage_collection import collect_garbage_forever
from secagg.coordinator.huge_pages import collapse_heap_forever
from secagg.coordinator.ingest.upload_memory import DESCRIPTOR_VARIABLE, UploadMemory
from secagg.coordinator.services import (
    ProcessServices,
    PublicationCallback,
    ignore_publication_step,
)
from secagg.coordinator.worker.main import run_worker
from secagg.core_dumps import disable_core_dumps
from secagg.errors import SecaggError
from secagg.logs import configure_logging
from secagg.protocol.kernel.backends import describe_fallback
from secagg.storage.ledger.core_interface import START_ENTRY_VARIABLE, STORE_DAMAGE_EXIT_CODE
from secagg.storage.ledger.entry import parse_entry_id
from secagg.storage.store import StoreDamageError
from secagg.transport.event_loop import run_event_loop

logger = logging.getLogger("secagg.coordinator")


async def _run_role(
    role: str, directory: NodeDirectory, worker_count: int, on_publication_step: PublicationCallback
) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    is_worker = role == "worker"
    descriptor = os.environ.get(DESCRIPTOR_VARIABLE)
    services = ProcessServices(
        directory,
        is_worker=is_worker,
        start_id=parse_entry_id(os.environ.get(START_ENTRY_VARIABLE, "")),
        on_publication_step=on_publication_step,
        upload_memory=UploadMemory(int(descriptor) if descriptor else None),
    )

    def is_node_suspected() -> bool:
        links = services.links
        return bool(links.degradation) or directory.config.name in links.health.suspected_names

    has_store = directory.config.is_replica and not is_worker
    store = open_local_store(directory, is_node_suspected) if has_store else None
    await run_until_first_returns(
        run_worker(services) if is_worker else run_core(services, store, worker_count),
        collect_garbage_forever(),
        collapse_heap_forever(),
        send_unstored_revocations_forever(services.credentials.revocations),
        send_heartbeats_forever(lambda: services.peers.degradations, services.links.changed),
    )


def run_child_process(
    arguments: Sequence[str], on_publication_step: PublicationCallback = ignore_publication_step
) -> None:
    role, path, worker_count = arguments
    directory = NodeDirectory(Path(path))
    # The design is crash-only: a signal ends the process at once, like any other failure.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    configure_logging(f"{directory.config.name} {role}")
    if role == "core" and (fallback := describe_fallback()):
        logger.warning("%s", fallback)
    disable_core_dumps()
    gc.freeze()
    gc.set_threshold(20_000)
    try:
        run_event_loop(_run_role(role, directory, int(worker_count), on_publication_step))
    except SecaggError as error:
        logger.error("%s", error)
        sys.exit(STORE_DAMAGE_EXIT_CODE if isinstance(error, StoreDamageError) else 1)


if __name__ == "__main__":
    run_child_process(sys.argv[1:])
