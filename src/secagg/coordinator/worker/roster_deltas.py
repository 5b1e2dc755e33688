"""Deltas between rosters. All sites ask for the same one, so a worker computes it once."""

import asyncio

from secagg.coordinator.catalog import Catalog
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import SecaggError
from secagg.protocol.roster_delta import encode_roster_delta
from secagg.protocol.wire import BlobRef

_MAX_DELTA_COUNT = 8
_TIMEOUT_SECONDS = 2.0
"""For a base that no replica can read. The site then gets the whole roster."""


class RosterDeltaCache:
    def __init__(self, catalog: Catalog, blobs: BlobReplicator) -> None:
        self._catalog, self._blobs = catalog, blobs
        self._tasks: dict[tuple[bytes, bytes], asyncio.Task[bytes | None]] = {}
        """By the digests of the base and the result, the oldest first."""

    async def get_delta(self, base_digest: bytes, roster: BlobRef) -> bytes | None:
        """Return None if either roster is unknown or unavailable."""
        key = (base_digest, roster.digest)
        if (task := self._tasks.get(key)) is None:
            task = self._tasks[key] = asyncio.create_task(self._compute_delta(base_digest, roster))
            if len(self._tasks) > _MAX_DELTA_COUNT:
                del self._tasks[next(iter(self._tasks))]
        return await asyncio.shield(task)

    async def _compute_delta(self, base_digest: bytes, roster: BlobRef) -> bytes | None:
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                base = await self._blobs.load_blob(await self._catalog.get_roster_blob(base_digest))
                data = await self._blobs.load_blob(roster)
        except (SecaggError, OSError):
            return None
        return await asyncio.to_thread(encode_roster_delta, bytes(base), bytes(data))
