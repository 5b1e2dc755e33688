"""What the background tasks of one replica's archive share: access, pacing and retry delays."""

import asyncio
import logging
import math
from collections.abc import Hashable
from typing import Generic, TypeVar

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.archive import DAY_SECONDS, ArchivePolicy, get_group_versions
from secagg.protocol.manifest import Manifest
from secagg.storage.archive.buckets import BucketLoader, Buckets

logger = logging.getLogger(__name__)

KeyT = TypeVar("KeyT", bound=Hashable)

_PROBE_INTERVAL_SECONDS = 30.0
_FAILED_PROBE_INTERVAL_SECONDS = 2.0
_MAX_CHECK_INTERVAL_SECONDS = 3600.0
_FIRST_RETRY_SECONDS = 1.0


def get_check_interval(policy: ArchivePolicy) -> float:
    """Return the time between listings of the buckets, and the longest delay of a retry."""
    return min(_MAX_CHECK_INTERVAL_SECONDS, policy.scrub_days * DAY_SECONDS)


async def load_manifests(services: NodeServices, group: int) -> list[Manifest]:
    versions = get_group_versions(group)
    pages = services.catalog.iterate_manifest_pages(versions[0], versions[-1])
    return [manifest async for page in pages for manifest in page]


class ArchiveAccess:
    """One for each core. All jobs share its probes and its rate limit."""

    def __init__(self, loader: BucketLoader) -> None:
        self.errors: tuple[str, ...] = ()
        """Why the configuration or a destination was unusable at the last probe."""
        self.transfer_lock = asyncio.Lock()
        """One job transfers at a time, which bounds the memory and the traffic."""
        self._loader = loader
        self._buckets: Buckets | None = None
        self._unreachable_urls: set[str] = set()
        self._probed_at = -math.inf
        self._probe_lock = asyncio.Lock()

    async def probe_buckets(self, policy: ArchivePolicy) -> Buckets | None:
        """Return the buckets if the configuration is valid and every destination answers."""
        async with self._probe_lock:
            try:
                buckets = await self._loader.load_buckets()
            except ConfigurationError as error:
                self._buckets = None
                self._set_errors((str(error),))
                return None
            seconds = _FAILED_PROBE_INTERVAL_SECONDS if self.errors else _PROBE_INTERVAL_SECONDS
            seconds = min(seconds, get_check_interval(policy))
            if buckets is not self._buckets or get_monotonic_time() >= self._probed_at + seconds:
                errors = await buckets.map_access_errors()
                self._set_errors(tuple(sorted(errors.values())))
                self._unreachable_urls = set(errors)
                self._buckets = buckets
                self._probed_at = get_monotonic_time()
            return None if self.errors else buckets

    def get_configured_buckets(self) -> Buckets | None:
        """Return None if the configuration was invalid at the last probe."""
        return self._buckets

    def get_reachable_buckets(self) -> Buckets | None:
        """Return the destinations that answered the last probe, which suffice for a repair."""
        if (buckets := self._buckets) is None:
            return None
        items = [item for item in buckets.destinations if item.url not in self._unreachable_urls]
        return Buckets(buckets.config, items) if items else None

    def request_probe(self) -> None:
        self._probed_at = -math.inf

    def _set_errors(self, errors: tuple[str, ...]) -> None:
        for error in set(errors) - set(self.errors):
            logger.warning("cannot use the archive: %s", error)
        self.errors = errors

    async def pace_transfer(self, byte_count: int, started_at: float) -> None:
        """Sleep until a transfer that began at `started_at` is within the configured rate."""
        if self._buckets is not None:
            seconds = byte_count * 8e-6 / self._buckets.config.max_mbps
            await asyncio.sleep(started_at + seconds - get_monotonic_time())


class Failures(Generic[KeyT]):
    """The latest error of each item, with a retry delay that doubles up to the check interval."""

    def __init__(self) -> None:
        self.errors: dict[KeyT, Exception] = {}
        self._retries: dict[KeyT, tuple[float, float]] = {}
        """The time of the last failure, and the delay after it."""

    def is_due(self, key: KeyT) -> bool:
        return get_monotonic_time() >= sum(self._retries.get(key, ()))

    def record_failure(self, key: KeyT, error: Exception, policy: ArchivePolicy) -> None:
        if str(error) != str(self.errors.get(key)):
            logger.warning("an archive transfer failed, and will be repeated: %s", error)
        delay_seconds = 2 * self._retries[key][1] if key in self._retries else _FIRST_RETRY_SECONDS
        self._retries[key] = (get_monotonic_time(), min(delay_seconds, get_check_interval(policy)))
        error.__context__ = error.__cause__ = None  # Their frames would keep whole models.
        self.errors[key] = error.with_traceback(None)

    def discard(self, key: KeyT) -> None:
        self.errors.pop(key, None)
        self._retries.pop(key, None)
