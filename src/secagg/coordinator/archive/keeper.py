"""The care of archived groups: the deletion of local copies, the scrub, and repairs of buckets.

A listing of the buckets finds missing, truncated and replaced objects soon, at almost no cost. Only
a read finds other damage, so only a read makes a copy count (`read_log`, `scrub_schedule`).
"""

import asyncio
import functools
import itertools
import logging
import math
import time
from collections.abc import Collection

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.archive.read_log import ReadLog, Suspect
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.archive.scrub_schedule import (
    PeerScrubs,
    get_age_seconds,
    get_rank,
    select_due_group,
)
from secagg.coordinator.archive.transfers import (
    ArchiveAccess,
    Failures,
    get_check_interval,
    load_manifests,
)
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.archive import DAY_SECONDS, GROUP_SIZE, ArchiveMode, ArchivePolicy
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.storage.archive.buckets import Buckets, LostBlobError
from secagg.storage.archive.destination import DestinationError, ListedObject, get_object_name
from secagg.storage.archive.groups import list_released_blobs, map_blob_versions

logger = logging.getLogger(__name__)

_MAX_READ_BACK_AGE_SECONDS = 600.0
"""The read-back for a vote also permits the deletion, unless it began longer ago."""
_BATCH_SIZE = GROUP_SIZE + 1
"""The suspects that one pass verifies, so that a long repair does not hold up new groups."""
_REPORT_INTERVAL_SECONDS = 60.0


class GroupKeeper:
    """Keeps the archived groups of versions intact in the buckets, and deletes the local copies.

    The `Archiver` creates one for each policy and configuration, so that a change of either lists
    the buckets again. The `ReadLog` outlives it.
    """

    def __init__(
        self,
        services: NodeServices,
        access: ArchiveAccess,
        reader: ArchiveReader,
        policy: ArchivePolicy,
        log: ReadLog,
    ) -> None:
        self._services = services
        self._access = access
        self._reader = reader
        self._policy = policy
        self._log = log
        self._peer_scrubs = PeerScrubs(services)
        self._failures: Failures[BlobRef] = Failures()
        """Of the log's suspects."""
        self._local_groups: set[int] = set()
        """The archived groups of which this disk may still have files."""
        self.deletion_failures: Failures[int] = Failures()
        self.listing_failures: Failures[str] = Failures()
        self._known_groups: set[int] = set()
        self._listed_at: dict[str, float] = {}
        """By URL, if the last listing has succeeded."""
        self.repaired_count = 0

    def list_damaged_files(self) -> list[Suspect]:
        return [item for blob, item in self._log.suspects.items() if blob in self._failures.errors]

    def list_damaged_versions(self) -> tuple[int, ...]:
        return tuple(sorted({item.version for item in self.list_damaged_files()}))

    def list_lost_versions(self) -> tuple[int, ...]:
        errors = self._failures.errors
        items = (x for x in self.list_damaged_files() if isinstance(errors[x.blob], LostBlobError))
        return tuple(sorted({item.version for item in items}))

    def list_complete_destinations(
        self, buckets: Buckets, groups: Collection[int]
    ) -> tuple[str, ...]:
        """`groups` are the archived ones, which may be more than `set_groups` has got yet."""
        listed = (item for item in buckets.destinations if item.url in self._listed_at)
        return tuple(sorted(x.name for x in listed if self._log.is_complete(x.url, groups)))

    def request_check(self, manifest: Manifest, urls: Collection[str]) -> None:
        for blob, version in map_blob_versions([manifest]).items():
            self._log.set_suspect_urls(blob, version, self._log.get_suspect_urls(blob).union(urls))

    def set_groups(self, groups: set[int]) -> None:
        """`groups` are the archived ones. A recalled group needs no bucket any longer."""
        self._local_groups = (self._local_groups | (groups - self._known_groups)) & groups
        suspect_groups = {item.version // GROUP_SIZE for item in self._log.suspects.values()}
        self._log.discard_groups((self._known_groups | suspect_groups) - groups)
        self._known_groups = groups
        for blob in self._failures.errors.keys() - self._log.suspects.keys():
            self._failures.discard(blob)

    async def check_buckets(self, buckets: Buckets) -> None:
        """`buckets` has the destinations that answer. Raise `DestinationError` if one stops."""
        interval_seconds = min(_REPORT_INTERVAL_SECONDS, get_check_interval(self._policy))
        if get_monotonic_time() >= self._peer_scrubs.fetched_at + interval_seconds:
            await self._fetch_peer_reports(buckets)
        await self._compare_listings(buckets)
        due_suspects = (
            item
            for item in self._log.suspects.values()
            if self._failures.is_due(item.blob) and not item.urls.isdisjoint(buckets.urls)
        )
        for item in list(itertools.islice(due_suspects, _BATCH_SIZE)):
            async with self._access.transfer_lock:
                await self._verify_blob(buckets, item.blob, item.version)
        if self._select_group(buckets) is not None:
            await self._fetch_peer_reports(buckets)
            if (group := self._select_group(buckets)) is not None:
                await self._read_group(buckets, group)

    async def _fetch_peer_reports(self, buckets: Buckets) -> None:
        """A peer's finding becomes a suspect, so that it outlasts that peer."""
        for item in await self._peer_scrubs.fetch_reports(self._log.recovery_nonce):
            if item.version // GROUP_SIZE in self._known_groups:
                urls = item.urls.intersection(x.url for x in buckets.config.destinations)
                urls |= self._log.get_suspect_urls(item.blob)
                self._log.set_suspect_urls(item.blob, item.version, urls)

    def _select_group(self, buckets: Buckets) -> int | None:
        """A group that this replica has yet to read from a destination comes before the scrub."""
        config, log = self._services.config, self._log
        names = sorted(replica.name for replica in config.replicas)
        index = names.index(config.name)
        unread_groups = [
            group
            for group in self._known_groups
            if any(log.get_read_time(url, group) is None for url in buckets.urls)
        ]
        if unread_groups:
            return min(unread_groups, key=lambda item: (get_rank(item, index, len(names)), item))

        def get_age(url: str, group: int) -> float:
            own_seconds = get_age_seconds(log.get_read_time(url, group))
            return min(own_seconds, self._peer_scrubs.get_age_seconds(url, group))

        ages = {
            item: max(get_age(url, item) for url in buckets.urls) for item in self._known_groups
        }
        return select_due_group(ages, self._policy.scrub_days * DAY_SECONDS, index, len(names))

    async def _read_group(self, buckets: Buckets, group: int) -> None:
        blobs = map_blob_versions(await load_manifests(self._services, group))
        for blob, version in blobs.items():
            async with self._access.transfer_lock:
                await self._verify_blob(buckets, blob, version)
        self._log.record_read(group, buckets.urls)

    async def _verify_blob(self, buckets: Buckets, blob: BlobRef, version: int) -> None:
        """Repair what can be repaired, and record the rest. Raise only for an outage."""
        started_at = get_monotonic_time()
        load_copy = functools.partial(self._reader.load_blob, blob)
        result = await buckets.repair_blob(self._services.job, blob, load_copy)
        if result.written_count:
            logger.warning("repaired the archived object %s", get_object_name(blob))
        self.repaired_count += result.written_count
        urls = self._log.get_suspect_urls(blob).difference(buckets.urls).union(result.errors)
        self._log.set_suspect_urls(blob, version, urls)
        if result.errors:
            await self._log.store_file()
            self._access.request_probe()
            await self._access.probe_buckets(self._policy)
            reachable = self._access.get_reachable_buckets()
            if reachable is None or not set(buckets.urls).issubset(reachable.urls):
                raise DestinationError(str(result.get_error()))  # It is no evidence of damage.
            self._failures.record_failure(blob, result.get_error(), self._policy)
        else:
            self._failures.discard(blob)
        await self._access.pace_transfer(result.transferred_bytes, started_at)

    async def _list_due_destinations(self, buckets: Buckets) -> dict[str, dict[str, ListedObject]]:
        """List all destinations if one is due, because the comparison loads every manifest."""
        due_at = get_monotonic_time() - get_check_interval(self._policy)
        self._listed_at = {
            url: self._listed_at[url] for url in self._listed_at.keys() & buckets.urls
        }
        destinations = [x for x in buckets.destinations if self.listing_failures.is_due(x.url)]
        if all(self._listed_at.get(item.url, -math.inf) > due_at for item in destinations):
            return {}
        listings = {}
        for item in destinations:
            try:
                listings[item.url] = await item.list_objects(self._services.job)
                self.listing_failures.discard(item.url)
            except DestinationError as error:
                self._listed_at.pop(item.url, None)
                self.listing_failures.record_failure(item.url, error, self._policy)
                self._access.request_probe()
        return listings

    async def _compare_listings(self, buckets: Buckets) -> None:
        """Also find the local files that `copy-files` or a late transfer has left."""
        if not (listings := await self._list_due_destinations(buckets)):
            return
        for group in sorted(self._known_groups):
            manifests = await load_manifests(self._services, group)
            for blob, url in itertools.product(map_blob_versions(manifests), listings):
                read_at = self._log.get_read_time(url, group)
                if read_at is None or url in self._log.get_suspect_urls(blob):
                    continue
                item = listings[url].get(get_object_name(blob))
                if not item or item.size != blob.size or read_at < item.modified_at <= time.time():
                    self._log.discard_read(url, group)
            if await asyncio.to_thread(self._list_local_blobs, manifests):
                self._local_groups.add(group)
            else:
                self._local_groups.discard(group)
                self.deletion_failures.discard(group)
        self._listed_at |= dict.fromkeys(listings, get_monotonic_time())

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
            is_intact = all(self._log.is_complete(url, [group]) for url in buckets.urls)
            needs_read_back = age_seconds > _MAX_READ_BACK_AGE_SECONDS or not is_intact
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
            await self._read_group(buckets, group)
        for blob in map_blob_versions(manifests):
            if error := self._failures.errors.get(blob):
                raise UnavailableError(str(error))
        for blob in blobs:
            state = services.follower.state
            if state is None or state.archive_policy != self._policy:
                break  # The operator has stopped the archive meanwhile.
            await asyncio.to_thread(services.blobs.local.delete_blob, blob)
        return True
