"""A node fetches the blobs that it lacks, and a replica replaces its corrupt copies."""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterator
from typing import NoReturn

from aiohttp import web
from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time, repeat_forever, run_until_first_raises
from secagg.coordinator.archive.archiver import Archiver
from secagg.coordinator.core.compaction import ModelCompactor
from secagg.coordinator.core.file_presence import PresenceScanner
from secagg.coordinator.core.scrub import BlobScrubber
from secagg.coordinator.http import create_response
from secagg.coordinator.models import ModelReader
from secagg.coordinator.services import NodeServices
from secagg.coordinator.tasks.checkpoint_repair import CheckpointRepairer
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.view import list_share_tables
from secagg.protocol.storage_status import RepairStatus
from secagg.protocol.wire import BlobRef
from secagg.storage.archive.groups import list_archived_blobs, list_released_blobs
from secagg.storage.history import RECENT_VERSION_COUNT, list_stored_blobs
from secagg.storage.ledger.entry import EntryId

logger = logging.getLogger(__name__)

_NEW_VERSION_GRACE_SECONDS = 60.0
"""How long a complete replica may take for the newest versions before it reports them."""
_PREFETCH_INTERVAL_SECONDS = 0.2
_RETRY_INTERVAL_SECONDS = 5.0
_PERIODIC_SCAN_CPU_FRACTION = 0.002
_REQUESTED_SCAN_CPU_FRACTION = 0.05
_SCAN_TIMEOUT_SECONDS = 1.0
"""Of a status request's wait. A long history on a slow disk can exceed every client's timeout."""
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
    """Fetches the blobs of one job that this node lacks or that are corrupt.

    The core calls `run` as a background task. It keeps a replica's files in the form that
    `storage.history` describes, and `get_repair_status` reports what is still missing.
    """

    def __init__(
        self,
        services: NodeServices,
        damaged_entry_ids: Collection[EntryId] = (),
        archiver: Archiver | None = None,
    ) -> None:
        """The ledger keeps `damaged_entry_ids` current. The status reports them as missing."""
        self._damaged_entry_ids = damaged_entry_ids
        self._archiver = archiver
        self._services, self._follower = services, services.follower
        self._local = services.blobs.local
        self._models = ModelReader(services)
        self._compactor = ModelCompactor(services, self._models)
        self._scanner = PresenceScanner(self._local, self._list_expected_blobs)
        self._checkpoints = CheckpointRepairer(services)
        self._next_version = 0
        self._versions_by_attempt: dict[int, list[int]] = {}
        """The versions that have a blob in the directory of each attempt."""
        self._incomplete_versions: dict[int, Manifest] = {}
        self._failed_blobs: dict[BlobRef, str | None] = {}
        """Neither readable nor fetched, whatever their size; with the local disk's error."""
        self._rosters: list[BlobRef] = []
        self._stored_state_blobs: list[BlobRef] = []
        self._missing_files: tuple[str, ...] = ()
        self._record_error: str | None = None
        self._has_caught_up = False
        self._pass_started_at: float | None = None

    def _get_head_version(self) -> int:
        """Not from the view, which may wait for the repair of the head's model."""
        return self._follower.state.head_manifest.version if self._follower.state else -1

    async def run(self) -> NoReturn:
        await self._follower.changed.wait_until(lambda: self._follower.state)
        await run_until_first_raises(
            self._repair_forever(),
            self._checkpoints.run(),
            *([self._compactor.run()] if len(self._services.config.replicas) > 1 else []),
            repeat_forever(self._retry_incomplete_versions, _RETRY_INTERVAL_SECONDS),
            repeat_forever(
                lambda: self._scanner.scan_files(_PERIODIC_SCAN_CPU_FRACTION),
                _RETRY_INTERVAL_SECONDS,
            ),
            repeat_forever(self._repair_absent_versions, _RETRY_INTERVAL_SECONDS),
            repeat_forever(self._handle_repair_requests, _RETRY_INTERVAL_SECONDS),
            BlobScrubber(
                self._services, self._list_state_blobs, self._list_blobs, self._scrub_blob
            ).run(),
        )

    async def _repair_forever(self) -> NoReturn:
        # This disk may have lost copies that the open attempt counts on.
        if (state := self._follower.state) is not None and state.attempt is not None:
            sums = [item.partial_sum for item in state.attempt.run.checkpoints]
            await self._fetch_missing(list_share_tables(state.attempt.run) + sums)
        await repeat_forever(self._repair_new_versions, 0.5)

    async def _repair_new_versions(self) -> None:
        await self._follower.changed.wait_until(
            lambda: self._get_head_version() >= self._next_version
        )
        try:
            await self._run_repair_pass()
        except UnavailableError as error:
            self._record_error = str(error)
            raise

    async def _run_repair_pass(self) -> None:
        self._pass_started_at = self._pass_started_at or get_monotonic_time()
        if not self._has_caught_up:
            await self._checkpoints.fetch_missing_blobs()
            await self._repair_state_blobs()
        async for page in self._services.catalog.iterate_manifest_pages(
            self._next_version, self._get_head_version()
        ):
            self._record_error = None
            for manifest in page:
                for attempt in {blob.attempt for blob in manifest.blobs}:
                    self._versions_by_attempt.setdefault(attempt, []).append(manifest.version)
            await self._repair_versions(page)
            for manifest in page:
                self._scanner.add_version(manifest)
            self._next_version = page[-1].version + 1
        self._pass_started_at = None
        self._has_caught_up |= self._next_version >= self._get_head_version()

    async def _retry_incomplete_versions(self) -> None:
        manifests = dict(self._incomplete_versions)
        # No view loads without the head's model, so its repair cannot wait for the scrub.
        if (state := self._follower.state) and state.head_manifest.version < self._next_version:
            manifests[state.head_manifest.version] = state.head_manifest
        await self._repair_versions([manifests[version] for version in sorted(manifests)])
        await self._repair_state_blobs()

    async def _repair_absent_versions(self) -> None:
        if versions := set(self._scanner.absent_versions):
            await self._repair_state_blobs()
            pages = self._services.catalog.iterate_manifest_pages(min(versions), max(versions))
            async for page in pages:
                await self._repair_versions([item for item in page if item.version in versions])

    async def _handle_repair_requests(self) -> None:
        """Verify the blobs that any process of this node has quarantined or failed to load."""
        for attempt, digest in await asyncio.to_thread(self._local.list_repair_requests):
            for version in self._versions_by_attempt.get(attempt, ()):
                manifest = await self._services.catalog.get_manifest(version)
                for blob in self._list_blobs(manifest):
                    if (blob.attempt, blob.digest) == (attempt, digest):
                        await self._scrub_blob(blob, manifest)
                if self._archiver and self._models.is_archived(manifest):
                    self._archiver.request_check(manifest)
            await asyncio.to_thread(self._local.delete_repair_request, attempt, digest)

    def get_repair_status(self) -> RepairStatus:
        """After each start, the replica is incomplete until it has found every file."""
        pending_count = max(0, self._get_head_version() + 1 - self._next_version)
        now = get_monotonic_time()
        is_late = now > (self._pass_started_at or now) + _NEW_VERSION_GRACE_SECONDS
        is_behind = not self._has_caught_up or is_late or pending_count > RECENT_VERSION_COUNT
        absent_versions = self._scanner.absent_versions
        return RepairStatus(
            incomplete_versions=tuple(sorted(self._incomplete_versions)),
            pending_version_count=len(absent_versions) + (pending_count if is_behind else 0),
            checked_version_count=min(absent_versions, default=self._next_version),
            missing_files=(
                *self._missing_files,
                *self._checkpoints.list_missing_files(),
                *(f"ledger entry {item}" for item in sorted(self._damaged_entry_ids)[:3]),
            ),
            record_error=self._record_error,
            write_error=next(filter(None, self._failed_blobs.values()), None),
            archive=self._archiver.get_status() if self._archiver else None,
        )

    async def send_status(self, request: web.Request) -> web.Response:
        if self._follower.state is None:
            raise UnavailableError("this node has no state yet")
        try:
            async with asyncio.timeout(_SCAN_TIMEOUT_SECONDS):
                await self._scanner.scan_files(_REQUESTED_SCAN_CPU_FRACTION)
        except TimeoutError:  # `coordinator replace` must not rely on an earlier scan.
            return create_response(replace(self.get_repair_status(), checked_version_count=0))
        return create_response(self.get_repair_status())

    async def _list_state_blobs(self) -> dict[BlobRef, str]:
        """Return the lasting files that no manifest names, each with a description."""
        if (state := self._follower.state) is None:
            return {}
        is_default = state.job == DEFAULT_JOB  # Its directory holds the federation's files.
        if is_default and state.roster not in self._rosters:
            self._rosters = await self._services.catalog.list_rosters()
        blobs = {blob: f"roster {blob.digest.hex()[:16]}" for blob in self._rosters}
        if is_default and state.renewals:
            blobs[state.renewals] = "the renewed certificates"
        if state.signed_base:
            blobs[state.signed_base.model] = "the base of the next round"
            if state.signed_base.frozen:
                blobs[state.signed_base.frozen] = "the frozen part of the next round's base"
        return blobs

    async def _repair_state_blobs(self) -> None:
        blobs = await self._list_state_blobs()
        missing = await self._fetch_missing(list(blobs))
        self._missing_files = tuple(sorted(blobs[blob] for blob in missing))
        self._stored_state_blobs = [blob for blob in blobs if blob not in missing]

    def _list_expected_blobs(self, manifest: Manifest) -> list[BlobRef]:
        """Return the files that the status counts as stored. Version 0 includes the state's."""
        blobs = [] if manifest.version in self._incomplete_versions else self._list_blobs(manifest)
        return blobs if manifest.version else blobs + self._stored_state_blobs

    def _list_blobs(self, manifest: Manifest) -> list[BlobRef]:
        if self._models.is_archived(manifest):
            released_blobs = list_released_blobs(manifest)
            return [blob for blob in manifest.blobs if blob not in released_blobs]
        return list_stored_blobs(manifest, is_whole=self._compactor.is_kept_whole(manifest))

    async def _repair_versions(self, manifests: list[Manifest]) -> None:
        """`manifests` are in ascending order, so that each rebuild starts from the last one."""
        missing = await self._fetch_missing(
            [blob for manifest in manifests for blob in self._list_blobs(manifest)]
        )
        for manifest in manifests:
            if self._models.is_archived(manifest):  # It may have moved during the fetch.
                for blob in list_released_blobs(manifest):
                    missing.discard(blob)
                    self._failed_blobs.pop(blob, None)
            elif self._archiver and not missing.isdisjoint(list_archived_blobs(manifest)):
                self._archiver.request_check(manifest)
            if manifest.model in missing and await self._rebuild_model(manifest):
                missing.remove(manifest.model)
                self._failed_blobs.pop(manifest.model, None)
            if missing.isdisjoint(self._list_blobs(manifest)):
                self._incomplete_versions.pop(manifest.version, None)
                self._failed_blobs.pop(manifest.model, None)  # It may no longer be kept whole.
            elif manifest.version not in self._incomplete_versions:
                logger.warning("no reachable replica has all files of version %d", manifest.version)
                self._incomplete_versions[manifest.version] = manifest
            self._scanner.absent_versions.discard(manifest.version)

    async def _rebuild_model(self, manifest: Manifest) -> bool:
        with contextlib.suppress(SecaggError, OSError):
            data = await self._models.load_model(manifest)
            await asyncio.to_thread(self._local.write_known_blob, manifest.model, data)
            return True
        return False

    async def _fetch_missing(self, blobs: list[BlobRef]) -> set[BlobRef]:
        """Return the blobs that are still missing."""
        missing = await asyncio.to_thread(
            lambda: [
                blob
                for blob in blobs
                if blob in self._failed_blobs or not self._local.has_blob(blob)
            ]
        )
        small = [blob for blob in missing if blob.size <= _MAX_BATCHED_BLOB_BYTES]
        if len(small) > _REPAIR_CONCURRENCY:
            missing = [blob for blob in missing if blob.size > _MAX_BATCHED_BLOB_BYTES]
            batches = iterate_batches(small)

            async def fetch_batches() -> None:
                for batch in batches:
                    await self._wait_for_base_model()
                    missing.extend(await self._services.blobs.fetch_batch(batch))

            await asyncio.gather(*(fetch_batches() for _ in range(_REPAIR_CONCURRENCY // 2)))
        queue = iter(missing)

        async def fetch_next() -> list[BlobRef]:
            return [blob for blob in queue if not await self._verify(blob)]

        failures = await asyncio.gather(*(fetch_next() for _ in range(_REPAIR_CONCURRENCY)))
        return set().union(*failures)

    async def _wait_for_base_model(self) -> None:
        """Rounds wait for its download if this replica leads, and old versions would slow it."""
        while (state := self._follower.state) and self._next_version < self._get_head_version():
            view, model = self._follower.view, state.base_manifest.model
            if view and view.state.base_manifest.model == model:
                return
            if not await asyncio.to_thread(self._local.is_blob_locked, model):
                return
            await asyncio.sleep(_PREFETCH_INTERVAL_SECONDS)

    async def _verify(self, blob: BlobRef) -> bool:
        try:
            await self._wait_for_base_model()
            await self._services.blobs.verify_blob(blob)
        except (UnavailableError, OSError) as error:
            cause = error if isinstance(error, OSError) else error.__cause__
            self._failed_blobs[blob] = cause.strerror if isinstance(cause, OSError) else None
            level = logging.WARNING if self._failed_blobs[blob] else logging.DEBUG
            logger.log(level, "cannot repair a blob of attempt %d yet: %s", blob.attempt, error)
            return False
        self._failed_blobs.pop(blob, None)
        return True

    async def _scrub_blob(self, blob: BlobRef, manifest: Manifest | None) -> None:
        if not await self._verify(blob):
            await (self._repair_versions([manifest]) if manifest else self._repair_state_blobs())
