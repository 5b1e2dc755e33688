"""How many workers the load of a node's jobs needs.

The supervisor starts the workers before any process has the cluster's state. So the core records a
count that exceeds the running one, and the supervisor applies it at the node's next start.
"""

import asyncio
import logging
import math
import resource
from collections.abc import Collection
from pathlib import Path
from typing import NoReturn

from secagg.configuration import NodeDirectory
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.errors import SecaggError
from secagg.storage.files import read_state_file, write_state_file

logger = logging.getLogger(__name__)

_SINGLE_WORKER_ROUND_BYTES = 6 * 2**30
"""Each worker adds a fixed cost, and divides the transfers' time. The count that balances the two
grows with the square root of a round's bytes."""
_SAMPLED_SITES_PER_WORKER = 200
_DESCRIPTORS_PER_SAMPLED_SITE = 16
"""Of one node, for the site's transfers and for the sessions of the sites outside the sample."""


def get_needed_worker_count(sample_size: int, round_bytes: int, max_file_count: int) -> int:
    """`max_file_count` is the limit on the descriptors of one process."""
    load = max(
        math.sqrt(round_bytes / _SINGLE_WORKER_ROUND_BYTES),
        sample_size / _SAMPLED_SITES_PER_WORKER,
        sample_size * _DESCRIPTORS_PER_SAMPLED_SITE / max_file_count,
    )
    return math.ceil(load)


def count_workers_for_jobs(jobs: Collection[tuple[int, int]]) -> int:
    """`jobs` has each one's sample size and model size. They share the sites' connections."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    return get_needed_worker_count(
        max((sample_size for sample_size, _ in jobs), default=0),
        sum(sample_size * model_size for sample_size, model_size in jobs),
        max_file_count,
    )


def _get_record_path(directory: NodeDirectory) -> Path:
    return directory.data_directory / "needed-workers"


def read_recorded_worker_count(directory: NodeDirectory) -> int:
    """Return 0 if the record is missing or damaged."""
    try:
        return int(read_state_file(_get_record_path(directory)))
    except (OSError, SecaggError, ValueError):
        return 0


async def record_needed_worker_count(
    directory: NodeDirectory, links: ReplicaLinks, running_count: int
) -> NoReturn:
    def count_workers() -> int:
        return count_workers_for_jobs(
            [
                (view.policy.sample_size, view.state.base_manifest.model.size)
                for view in links.views.values()
                if not view.state.is_archived
            ]
        )

    known_count = running_count if directory.config.worker_count is None else math.inf
    while True:
        while (count := count_workers()) <= known_count:
            await links.changed.wait()
        known_count = count
        try:
            await asyncio.to_thread(write_state_file, _get_record_path(directory), b"%d" % count)
        except OSError as error:
            logger.warning("cannot record the needed worker_count=%d: %s", count, error)
        else:
            logger.info(
                "the jobs need worker_count=%d, and this node runs %d; a restart adds workers "
                "as far as its cores allow",
                count,
                running_count,
            )
