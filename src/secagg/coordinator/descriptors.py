"""How a process divides its file descriptors, and what it reports when none is left."""

import errno
import os
import resource
from dataclasses import dataclass
from typing import NoReturn, Self

from secagg.concurrency import sleep_aligned
from secagg.coordinator.replica_links import ReplicaLinks


@dataclass(frozen=True)
class SiteConnectionLimits:
    """The remaining descriptors are for handshakes, files, peers and operators."""

    max_connection_count: int
    max_session_count: int
    """Lower, so that control connections leave room for the transfers of the sampled sites."""

    @classmethod
    def from_descriptor_limit(cls) -> Self:
        max_descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        return cls(max_descriptor_count * 3 // 4, max_descriptor_count * 5 // 8)


async def report_descriptor_exhaustion_forever(links: ReplicaLinks) -> NoReturn:
    """Open connections and probes work without a free descriptor, so no site would leave."""
    while True:
        try:
            os.close(os.open(os.devnull, os.O_RDONLY))
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE):
                links.health.report_failure("it has too many open files")
        await sleep_aligned(links.workload.interval_seconds)
