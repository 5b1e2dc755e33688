"""A replica notices deleted and truncated files long before the scrub reaches them."""

import asyncio
import math
import time
from collections.abc import Callable

from secagg.concurrency import get_monotonic_time
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import BlobStore


class PresenceScanner:
    """Compares only sizes. It keeps the names of the files, so a scan needs no quorum."""

    def __init__(self, store: BlobStore, list_blobs: Callable[[Manifest], list[BlobRef]]) -> None:
        """`list_blobs` is called in another thread."""
        self._store, self._list_blobs = store, list_blobs
        self._manifests: dict[int, Manifest] = {}
        self._task: asyncio.Task[None] | None = None
        self._ended_at, self._cpu_seconds = -math.inf, 0.0
        self.absent_versions: set[int] = set()
        """Those that lacked a file in the last scan. The repair removes them."""

    def add_version(self, manifest: Manifest) -> None:
        self._manifests[manifest.version] = Manifest(
            version=manifest.version,
            model=manifest.model,
            frozen=manifest.introduced_frozen,
            delta=manifest.delta,
            evidence=manifest.evidence,
            signed_base=manifest.signed_base,
        )

    async def scan_files(self, max_cpu_fraction: float) -> None:
        """Concurrent callers share one scan. None starts while it would exceed the fraction."""
        if self._task is None or self._task.done():
            if (get_monotonic_time() - self._ended_at) * max_cpu_fraction < self._cpu_seconds:
                return
            self._task = asyncio.create_task(self._run_scan())
            self._task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(self._task)

    async def _run_scan(self) -> None:
        self.absent_versions, self._cpu_seconds = await asyncio.to_thread(
            self._find_absent_versions, list(self._manifests.values())
        )
        self._ended_at = get_monotonic_time()

    def _find_absent_versions(self, manifests: list[Manifest]) -> tuple[set[int], float]:
        started_at = time.thread_time()
        versions = {
            manifest.version
            for manifest in manifests
            for blob in self._list_blobs(manifest)
            # The compactor may have deleted a model since the first listing.
            if not self._store.has_blob(blob) and blob in self._list_blobs(manifest)
        }
        return versions, time.thread_time() - started_at
