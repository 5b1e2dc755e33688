"""The care of archived groups: the deletion of local copies, the scrub, and repairs of buckets.

A listing of the buckets finds missing and truncated objects soon, at almost no cost. Only the scrub
finds other damage. It costs egress, so the replicas divide the groups among themselves.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import time

import msgspec

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.archive.transfers import (
    ArchiveAccess,
    Failures,
    get_check_interval,
    load_manifests,
)
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.archive import DAY_SECONDS, GROUP_SIZE, ArchiveMode, ArchivePolicy
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef, decode, encode
from secagg.storage.archive.buckets import Buckets, LostBlobError
from secagg.storage.archive.destination import get_object_name
from secagg.storage.archive.groups import list_released_blobs, map_blob_versions
from secagg.storage.files import CorruptFileError, read_state_file, write_state_file

logger = logging.getLogger(__name__)

_MAX_READ_BACK_AGE_SECONDS = 600.0
"""The read-back for a vote also permits the deletion, unless it began longer ago."""
_BATCH_SIZE = GROUP_SIZE + 1
"""The files that one pass verifies, so that a long repair does not hold up new groups."""


class _ScrubProgress(msgspec.Struct):
    """Stored, because a pass takes weeks, and a restart must not forget a finding."""

    next_group: int = 0
    scrubbed_at: float = 0.0
    """In Unix seconds."""
    unverified_blobs: list[tuple[BlobRef, int]] = []
    """The scrub's files that are not yet known to be intact everywhere, with their versions."""


class GroupKeeper:
    """Keeps the archived groups of versions intact in the buckets, and deletes the local copies.

    The `Archiver` creates one for each policy and configuration, so that a change of either checks
    everything again.
    """

    def __init__(
        self,
        services: NodeServices,
        access: ArchiveAccess,
        reader: ArchiveReader,
        policy: ArchivePolicy,
    ) -> None:
        self._services = services
        self._access = access
        self._reader = reader
        self._policy = policy
        self._path = services.job_directory / "archive-scrub.bin"
        self._progress: _ScrubProgress | None = None
        self._stored_progress = b""
        self._suspects: dict[BlobRef, int] = {}
        """The files to verify in every destination, with their versions."""
        self._failures: Failures[BlobRef] = Failures()
        self._local_groups: set[int] = set()
        """The archived groups of which this disk may still have files."""
        self.deletion_failures: Failures[int] = Failures()
        self._known_groups: set[int] = set()
        self._listed_at = -math.inf
        self._absent_blobs: dict[str, set[BlobRef]] = {}
        """By destination: the files that the last listing lacked. Empty before the first one."""
        self.repaired_count = 0

    def list_damaged_versions(self) -> tuple[int, ...]:
        return tuple(sorted({self._suspects[blob] for blob in self._failures.errors}))

    def list_lost_versions(self) -> tuple[int, ...]:
        errors = self._failures.errors
        blobs = (blob for blob in errors if isinstance(errors[blob], LostBlobError))
        return tuple(sorted({self._suspects[blob] for blob in blobs}))

    def list_complete_destinations(self) -> tuple[str, ...]:
        items = sorted(self._absent_blobs.items())
        damaged_blobs = self._failures.errors
        return tuple(name for name, blobs in items if not damaged_blobs and not blobs)

    def request_check(self, manifest: Manifest) -> None:
        self._suspects |= map_blob_versions([manifest])

    def set_groups(self, groups: set[int]) -> None:
        """`groups` are the archived ones. A recalled group needs no bucket any longer."""
        self._local_groups = (self._local_groups | (groups - self._known_groups)) & groups
        self._known_groups = groups
        for blob, version in list(self._suspects.items()):
            if version // GROUP_SIZE not in groups:
                self._discard_suspect(blob)

    def _discard_suspect(self, blob: BlobRef) -> None:
        self._suspects.pop(blob, None)
        self._failures.discard(blob)
        for blobs in self._absent_blobs.values():
            blobs.discard(blob)

    async def check_buckets(self, buckets: Buckets) -> None:
        progress = self._progress = self._progress or await self._load_progress()
        if get_monotonic_time() >= self._listed_at + get_check_interval(self._policy):
            await self._compare_listings(buckets)
            self._listed_at = get_monotonic_time()
        await self._select_scrubbed_group(progress)
        due_blobs = filter(self._failures.is_due, self._suspects)
        for blob in list(itertools.islice(due_blobs, _BATCH_SIZE)):
            try:
                async with self._access.transfer_lock:
                    await self._verify_blob(buckets, blob)
            except SecaggError as error:
                self._access.request_probe()
                if await self._access.probe_buckets(self._policy) is None:
                    break  # An outage is no evidence of damage.
                self._failures.record_failure(blob, error, self._policy)
        await self._store_progress(progress)

    async def _verify_blob(self, buckets: Buckets, blob: BlobRef) -> None:
        started_at = get_monotonic_time()
        load_copy = functools.partial(self._reader.load_blob, blob)
        result = await buckets.store_blob(self._services.job, blob, load_copy)
        if result.written_count:
            logger.warning("repaired the archived object %s", get_object_name(blob))
        self.repaired_count += result.written_count
        self._discard_suspect(blob)
        await self._access.pace_transfer(result.transferred_bytes, started_at)

    async def _compare_listings(self, buckets: Buckets) -> None:
        """Also find the local files that `copy-files` or a late transfer has left."""
        groups = sorted(self._known_groups)
        destinations, job = list(buckets.destinations), self._services.job
        listings = {item.name: await item.list_sizes(job) for item in destinations}
        absent_blobs: dict[str, set[BlobRef]] = {name: set() for name in listings}
        for group in groups:
            manifests = await load_manifests(self._services, group)
            for blob, version in map_blob_versions(manifests).items():
                for name, sizes in listings.items():
                    if sizes.get(get_object_name(blob)) != blob.size:
                        self._suspects[blob] = version
                        absent_blobs[name].add(blob)
            if await asyncio.to_thread(self._list_local_blobs, manifests):
                self._local_groups.add(group)
            else:
                self._local_groups.discard(group)
                self.deletion_failures.discard(group)
        self._absent_blobs = absent_blobs

    async def _select_scrubbed_group(self, progress: _ScrubProgress) -> None:
        config = self._services.config
        names = sorted(replica.name for replica in config.replicas)
        own_index = names.index(config.name)
        groups = sorted(group for group in self._known_groups if group % len(names) == own_index)
        seconds = self._policy.scrub_days * DAY_SECONDS / max(1, len(groups))
        is_busy = any(
            blob in self._suspects and blob not in self._failures.errors
            for blob, _ in progress.unverified_blobs
        )
        if not groups or is_busy or 0 <= time.time() - progress.scrubbed_at < seconds:
            return
        group = next((item for item in groups if item >= progress.next_group), groups[0])
        blobs = map_blob_versions(await load_manifests(self._services, group))
        self._suspects |= blobs
        progress.unverified_blobs = list((dict(progress.unverified_blobs) | blobs).items())
        progress.next_group = group + 1
        progress.scrubbed_at = time.time()

    async def _load_progress(self) -> _ScrubProgress:
        """A recovery may have replaced the versions of which the file names blobs."""
        progress = _ScrubProgress(scrubbed_at=time.time())
        with contextlib.suppress(OSError, CorruptFileError, SecaggError):
            progress = decode(await asyncio.to_thread(read_state_file, self._path), _ScrubProgress)
        for blob, version in progress.unverified_blobs:
            if version // GROUP_SIZE in self._known_groups:
                manifest = await self._services.catalog.get_manifest(version)
                if blob in manifest.blobs:
                    self._suspects[blob] = version
        return progress

    async def _store_progress(self, progress: _ScrubProgress) -> None:
        progress.unverified_blobs = [
            item for item in progress.unverified_blobs if item[0] in self._suspects
        ]
        if (data := encode(progress)) != self._stored_progress:
            with contextlib.suppress(OSError):  # The scrub must continue while the disk is full.
                await asyncio.to_thread(write_state_file, self._path, data)
                self._stored_progress = data

    def _list_local_blobs(self, manifests: list[Manifest]) -> list[BlobRef]:
        blobs = (blob for manifest in manifests for blob in list_released_blobs(manifest))
        return [blob for blob in blobs if self._services.blobs.local.get_inode(blob) is not None]

    @property
    def has_local_groups(self) -> bool:
        return bool(self._local_groups) and self._policy.mode is ArchiveMode.MOVE

    async def delete_local_groups(self, buckets: Buckets, read_back_at: dict[int, float]) -> None:
        """This disk's ledger must list the groups of `set_groups` as archived.

        `read_back_at` holds the times of this replica's read-backs for its votes. Each permits one
        deletion. One call reads at most one other group back.
        """
        for group in filter(self.deletion_failures.is_due, sorted(self._local_groups)):
            age_seconds = get_monotonic_time() - read_back_at.pop(group, -math.inf)
            needs_read_back = age_seconds > _MAX_READ_BACK_AGE_SECONDS
            try:
                has_deleted = await self._delete_group(buckets, group, needs_read_back)
            except (SecaggError, OSError) as error:
                self.deletion_failures.record_failure(group, error, self._policy)
                self._access.request_probe()
                return
            self._local_groups.discard(group)
            self.deletion_failures.discard(group)
            if has_deleted and needs_read_back:
                return

    async def _delete_group(self, buckets: Buckets, group: int, needs_read_back: bool) -> bool:
        """Return whether this disk had a file of `group`."""
        services, manifests = self._services, await load_manifests(self._services, group)
        if not (blobs := await asyncio.to_thread(self._list_local_blobs, manifests)):
            return False
        if needs_read_back:
            async with self._access.transfer_lock:
                for blob in map_blob_versions(manifests):
                    await self._verify_blob(buckets, blob)
        for blob in blobs:
            state = services.follower.state
            if state is None or state.archive_policy != self._policy:
                break  # The operator has stopped the archive meanwhile.
            await asyncio.to_thread(services.blobs.local.delete_blob, blob)
        return True
