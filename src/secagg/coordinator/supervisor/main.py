"""A node is a supervisor, one core process and several workers.

The core sums uploads and, on a replica, stands for leader. Workers serve sites and peers.
"""

import asyncio
import asyncio.sslproto
import gc
import logging
import math
import os
import resource
import sys
from collections.abc import Sequence

from secagg.cluster.cpu_quota import get_usable_core_count, get_usable_memory_size
from secagg.cluster.status import StatusWriter
from secagg.cluster.supervisor import run_supervisor
from secagg.concurrency import run_until_first_returns
from secagg.configuration import Genesis, NodeConfig, NodeDirectory
from secagg.coordinator.garbage_collection import collect_garbage_forever
from secagg.coordinator.ingest import upload_memory
from secagg.coordinator.supervisor.monitoring import serve_monitoring
from secagg.coordinator.supervisor.status_route import serve_status_without_workers
from secagg.coordinator.worker_count import count_workers_for_jobs, read_recorded_worker_count
from secagg.core_dumps import disable_core_dumps
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy
from secagg.protocol.wire import decode

logger = logging.getLogger(__name__)

_CHILD_PROGRAM = ("secagg.coordinator.process",)
_TLS_BUFFER_BYTES = 2**14


def get_max_worker_count(core_count: int, sharing_count: int) -> int:
    """Return the most workers that each of `sharing_count` replicas of a machine starts unasked."""
    return min(16, math.ceil(core_count / (3 * sharing_count - 2)))


def _count_sharing_nodes(config: NodeConfig) -> int:
    return max(1, sum(item.host == config.address.host for item in config.replicas))


def _create_upload_memory(config: NodeConfig) -> list[int]:
    """Return the descriptors for the children. The memory outlasts their restarts."""
    os.environ.pop(upload_memory.DESCRIPTOR_VARIABLE, None)
    memory_size = get_usable_memory_size() // _count_sharing_nodes(config)
    try:
        descriptor = upload_memory.create_memory_file(upload_memory.select_capacity(memory_size))
    except OSError as error:
        logger.warning("all uploads are staged on the disk, because memory is refused: %s", error)
        return []
    os.environ[upload_memory.DESCRIPTOR_VARIABLE] = str(descriptor)
    return [descriptor]


def select_worker_count(directory: NodeDirectory) -> int:
    config = directory.config
    if config.worker_count is not None:
        return config.worker_count
    available_count = get_max_worker_count(get_usable_core_count(), _count_sharing_nodes(config))
    if not directory.genesis_path.exists():
        return available_count
    genesis = decode(directory.genesis_path.read_bytes(), Genesis)
    sample_size = verify_policy(config.authority_key, genesis.signed_policy).sample_size
    first_count = count_workers_for_jobs(
        [(sample_size, decode(genesis.manifest, Manifest).model.size)]
    )
    return min(available_count, max(first_count, read_recorded_worker_count(directory)))


def run_node(directory: NodeDirectory, core_program: Sequence[str] = _CHILD_PROGRAM) -> None:
    """Run until SIGINT or SIGTERM. `core_program` is a module and its first arguments."""
    disable_core_dumps()  # This process and etcd, which inherits the limit, hold the node's key.
    command = [sys.executable, "-P", "-m"]
    worker_count = select_worker_count(directory)
    arguments = [str(directory.path.resolve()), str(worker_count)]
    child_commands = {"core": [*command, *core_program, "core", *arguments]}
    for index in range(worker_count):
        child_commands[f"worker-{index}"] = [*command, *_CHILD_PROGRAM, "worker", *arguments]
    # Neither process uses BLAS, whose idle threads would cost start-up time and memory.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # By default glibc returns each freed transfer buffer to the kernel, and faults it in again.
    os.environ.setdefault("MALLOC_MMAP_THRESHOLD_", str(4 * 2**20))
    os.environ.setdefault("MALLOC_TRIM_THRESHOLD_", str(16 * 2**20))
    # Each pool thread would keep free memory in an arena of its own. The GIL already serializes
    # nearly all allocations.
    os.environ.setdefault("MALLOC_ARENA_MAX", "1")
    # asyncio fills a buffer of 256 KiB for each TLS connection, but control messages are small.
    asyncio.sslproto.SSLProtocol.max_size = _TLS_BUFFER_BYTES
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)  # The children inherit it.
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    gc.freeze()  # A collection then skips the objects of the imported modules.
    status = StatusWriter(directory)
    descriptors = _create_upload_memory(directory.config)
    loops = [
        run_supervisor(
            directory,
            child_commands,
            status,
            descriptors,
            lambda: serve_status_without_workers(directory, status),
        ),
        collect_garbage_forever(),
    ]
    if address := directory.config.monitoring:
        loops.append(serve_monitoring(directory, address, status))
    asyncio.run(run_until_first_returns(*loops))
