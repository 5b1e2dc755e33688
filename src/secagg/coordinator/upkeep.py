"""Repair and deletion of this node's blobs.

Deletion relies only on facts that no later state can undo: a committed state shows that an attempt
has ended, the version chain shows which of its blobs a version names, and a committed checkpoint
supersedes the previous one of its source. A replica never deletes a version.
"""

import asyncio
import functools
import logging
from collections import deque
from collections.abc import AsyncIterator
from typing import NoReturn

from secagg.concurrency import (
    repeat_forever,
    retry_until_available,
    run_until_first_raises,
)
from secagg.coordinator.queries import MAX_PAGE_SIZE
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.manifest import Manifest
from secagg.protocol.state import ClusterState, get_roster_key
from secagg.protocol.wire import BlobRef, decode

logger = logging.getLogger(__name__)

_RECENT_VERSION_COUNT = 3
"""Pruned again, in case a transfer finished late. An aggregator keeps only these versions."""
_SWEEP_INTERVAL_SECONDS = 30.0
_SCRUB_BYTES_PER_SECOND = 4e6
_MIN_SCRUB_INTERVAL_SECONDS = 1.0
_REPAIR_CONCURRENCY = 8
_BATCH_SIZE = 100
_MAX_BATCHED_BLOB_BYTES = 128 * 1024


def _get_ended_attempt(state: ClusterState) -> int:
    return state.attempt_count - (state.attempt is not None)


class BlobUpkeep:
    def __init__(self, services: NodeServices) -> None:
        self._services, self._follower, self._local = (
            services,
            services.follower,
            services.blobs.local,
        )
        self._pruned_version = self._repaired_version = 0
        self._pruned_attempt = -1

    async def run(self) -> NoReturn:
        await self._follower.changed.wait_until(lambda: self._follower.view)
        loops = [repeat_forever(self._prune_ended_attempts, 0.2), self._delete_superseded_sums()]
        if self._services.config.is_replica:
            loops += [self._repair_forever(), repeat_forever(self._scrub_versions, 5.0)]
            loops.append(self._sweep_forever())
        await run_until_first_raises(*loops)

    def _get_state(self) -> ClusterState:
        if self._follower.view is None:
            raise UnavailableError("this node has no state yet")
        return self._follower.view.state

    async def _iterate_pages(self, start: int, last: int) -> AsyncIterator[list[Manifest]]:
        while start <= last:
            limit = min(MAX_PAGE_SIZE, last + 1 - start)
            page = [
                decode(item, Manifest)
                for item in await self._services.catalog.list_manifests(start, limit)
            ]
            if not page or [item.version for item in page] != list(range(start, start + len(page))):
                raise UnavailableError(f"no replica has version {start} yet")
            yield page
            start += len(page)

    async def _sweep_forever(self) -> NoReturn:
        """Prune twice more, for transfers that a pause or a partition has delayed."""
        versions = deque([self._get_state().head_manifest.version] * 2, maxlen=2)
        while True:
            await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
            state = self._get_state()
            await retry_until_available(functools.partial(self._prune, state, versions[0]), 5.0)
            versions.append(state.head_manifest.version)

    async def _prune_ended_attempts(self) -> None:
        await self._follower.changed.wait_until(
            lambda: _get_ended_attempt(self._get_state()) > self._pruned_attempt
        )
        state, is_replica = self._get_state(), self._services.config.is_replica
        head_version = state.head_manifest.version
        await self._prune(state, self._pruned_version if is_replica else head_version)
        self._pruned_version, self._pruned_attempt = head_version, _get_ended_attempt(state)

    async def _prune(self, state: ClusterState, first_version: int) -> None:
        ended_attempt, is_replica = _get_ended_attempt(state), self._services.config.is_replica
        start = max(0, first_version - _RECENT_VERSION_COUNT)
        kept: dict[int, list[bytes]] = {}
        async for page in self._iterate_pages(start, state.head_manifest.version):
            for manifest in page:
                kept[manifest.model.attempt] = [blob.digest for blob in manifest.blobs]
        first_attempt = max(state.first_prunable_attempt, min(kept) if is_replica else 1)

        def prune() -> None:
            is_full_pass = self._pruned_attempt < 0 or not is_replica
            attempts = (
                self._local.list_attempts()
                if is_full_pass
                else range(first_attempt, ended_attempt + 1)
            )
            for attempt in attempts:
                if first_attempt <= attempt <= ended_attempt:
                    self._local.prune_attempt(attempt, kept.get(attempt, ()))
            self._services.staging.delete_runs_before(2 * ended_attempt + 2)

        await asyncio.to_thread(prune)

    async def _delete_superseded_sums(self) -> NoReturn:
        known: dict[str, BlobRef] = {}
        while True:
            attempt = self._get_state().attempt
            checkpoints = attempt.run.checkpoints if attempt else ()
            current = {checkpoint.source: checkpoint.partial_sum for checkpoint in checkpoints}
            superseded = [
                blob for source, blob in known.items() if current.get(source, blob) != blob
            ]
            known = current
            for blob in superseded:
                await asyncio.to_thread(self._local.delete_blob, blob)
            if not superseded:
                await self._follower.changed.wait()

    async def _repair_forever(self) -> NoReturn:
        # This disk may have lost copies that the open attempt counts on.
        if (attempt := self._get_state().attempt) is not None:
            run = attempt.run
            tables = [table for item in run.checkpoints for table in item.self_mask_shares]
            tables += [run.mask_key_shares] if run.mask_key_shares else []
            await self._repair(
                [table.blob for table in tables] + [item.partial_sum for item in run.checkpoints]
            )
        await repeat_forever(self._repair_new_versions, 0.5)

    async def _repair_new_versions(self) -> None:
        await self._follower.changed.wait_until(
            lambda: self._get_state().head_manifest.version >= self._repaired_version
        )
        head_version = self._get_state().head_manifest.version
        is_complete = await self._repair(await self._list_rosters())
        async for page in self._iterate_pages(self._repaired_version, head_version):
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
            batches = (small[at : at + _BATCH_SIZE] for at in range(0, len(small), _BATCH_SIZE))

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
            await self._services.blobs.load(blob)
        except (UnavailableError, OSError) as error:
            logger.warning("cannot repair a blob of attempt %d yet: %s", blob.attempt, error)
            return False
        return True

    async def _scrub_versions(self) -> None:
        """Read every version slowly, so that a corrupt copy is replaced while good ones exist."""
        async for page in self._iterate_pages(0, self._get_state().head_manifest.version):
            for manifest in page:
                size = sum(blob.size for blob in manifest.blobs)
                await asyncio.sleep(
                    max(_MIN_SCRUB_INTERVAL_SECONDS, size / _SCRUB_BYTES_PER_SECOND)
                )
                for blob in manifest.blobs:
                    await self._verify(blob)
