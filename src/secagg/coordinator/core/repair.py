"""A node fetches the blobs that it lacks, and a replica replaces its corrupt copies."""

import asyncio
import logging
from collections.abc import Iterator
from typing import NoReturn

from secagg.concurrency import repeat_forever, run_until_first_raises
from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import get_roster_key
from secagg.protocol.rounds.view import list_share_tables
from secagg.protocol.wire import BlobRef, decode

logger = logging.getLogger(__name__)

_SCRUB_BYTES_PER_SECOND = 4e6
_MIN_SCRUB_INTERVAL_SECONDS = 1.0
_PREFETCH_INTERVAL_SECONDS = 0.2
_REPAIR_CONCURRENCY = 8
_BATCH_SIZE = 100
_MAX_BATCHED_BLOB_BYTES = 128 * 1024
_MAX_BATCH_BYTES = 512 * 1024
"""The peer holds several copies of each batch in memory while it sends it."""


def iterate_batches(blobs: list[BlobRef]) -> Iterator[list[BlobRef]]:
    batch: list[BlobRef] = []
    batch_bytes = 0
    for blob in blobs:
        if len(batch) == _BATCH_SIZE or batch_bytes + blob.size > _MAX_BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
        batch.append(blob)
        batch_bytes += blob.size
    if batch:
        yield batch


async def prefetch_share_tables(services: NodeServices) -> NoReturn:
    """Copy each table to this aggregator once it is committed. Replicas get theirs pushed.

    Otherwise all aggregators fetch all tables when the reveal phase starts, which delays it.
    """

    def list_missing_tables() -> list[BlobRef]:
        attempt = state.attempt if (state := services.follower.state) else None
        tables = list_share_tables(attempt.run) if attempt else []
        return [blob for blob in tables if not services.blobs.local.has_blob(blob)]

    async def fetch_missing_tables() -> None:
        await services.follower.changed.wait_until(list_missing_tables)
        for blob in list_missing_tables():
            await services.blobs.load_blob(blob)

    await repeat_forever(fetch_missing_tables, _PREFETCH_INTERVAL_SECONDS)


class BlobRepairer:
    def __init__(self, services: NodeServices) -> None:
        self._services, self._follower = services, services.follower
        self._local = services.blobs.local
        self._repaired_version = 0

    async def run(self) -> NoReturn:
        await self._follower.changed.wait_until(lambda: self._follower.view)
        await run_until_first_raises(
            self._repair_forever(), repeat_forever(self._scrub_versions, 5.0)
        )

    async def _repair_forever(self) -> NoReturn:
        # This disk may have lost copies that the open attempt counts on.
        if (attempt := self._follower.get_loaded_state().attempt) is not None:
            sums = [item.partial_sum for item in attempt.run.checkpoints]
            await self._repair(list_share_tables(attempt.run) + sums)
        await repeat_forever(self._repair_new_versions, 0.5)

    async def _repair_new_versions(self) -> None:
        await self._follower.changed.wait_until(
            lambda: (
                self._follower.get_loaded_state().head_manifest.version >= self._repaired_version
            )
        )
        head_version = self._follower.get_loaded_state().head_manifest.version
        is_complete = await self._repair(await self._list_rosters())
        async for page in self._services.catalog.iterate_manifest_pages(
            self._repaired_version, head_version
        ):
            is_complete &= await self._repair([blob for item in page for blob in item.blobs])
        if is_complete:
            self._repaired_version = head_version + 1
        else:
            await asyncio.sleep(5.0)

    async def _list_rosters(self) -> list[BlobRef]:
        rosters: list[BlobRef] = []
        start, end = get_roster_key(b""), get_roster_key(b"") + "g"
        while True:
            page = await self._services.catalog.list_records(start, end, MAX_PAGE_SIZE)
            rosters += (decode(record, BlobRef) for record in page)
            if len(page) < MAX_PAGE_SIZE:
                return rosters
            start = get_roster_key(rosters[-1].digest) + "0"

    async def _repair(self, blobs: list[BlobRef]) -> bool:
        """Fetch the missing blobs, and return whether none is still missing."""
        missing = await asyncio.to_thread(
            lambda: [blob for blob in blobs if not self._local.has_blob(blob)]
        )
        small = [blob for blob in missing if blob.size <= _MAX_BATCHED_BLOB_BYTES]
        if len(small) > _REPAIR_CONCURRENCY:
            missing = [blob for blob in missing if blob.size > _MAX_BATCHED_BLOB_BYTES]
            batches = iterate_batches(small)

            async def fetch_batches() -> None:
                for batch in batches:
                    missing.extend(await self._services.blobs.fetch_batch(batch))

            await asyncio.gather(*(fetch_batches() for _ in range(_REPAIR_CONCURRENCY // 2)))
        queue = iter(missing)

        async def fetch_next() -> bool:
            return all([await self._verify(blob) for blob in queue])

        return all(await asyncio.gather(*(fetch_next() for _ in range(_REPAIR_CONCURRENCY))))

    async def _verify(self, blob: BlobRef) -> bool:
        try:
            await self._services.blobs.verify_blob(blob)
        except (UnavailableError, OSError) as error:
            logger.warning("cannot repair a blob of attempt %d yet: %s", blob.attempt, error)
            return False
        return True

    async def _scrub_versions(self) -> None:
        """Read every version slowly, so that a corrupt copy is replaced while good ones exist."""
        async for page in self._services.catalog.iterate_manifest_pages(
            0, self._follower.get_loaded_state().head_manifest.version
        ):
            for manifest in page:
                size = sum(blob.size for blob in manifest.blobs)
                await asyncio.sleep(
                    max(_MIN_SCRUB_INTERVAL_SECONDS, size / _SCRUB_BYTES_PER_SECOND)
                )
                for blob in manifest.blobs:
                    await self._verify(blob)
