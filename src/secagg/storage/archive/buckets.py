"""All destinations of a replica together: reads from any, and verified copies in every one."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.archive.config import ArchiveConfig, get_config_path, read_archive_config
from secagg.storage.archive.destination import BadObjectError, Destination, DestinationError

logger = logging.getLogger(__name__)

_HEDGE_SECONDS = 1.0
_HEDGE_BYTES_PER_SECOND = 20e6


class LostBlobError(UnavailableError):
    """Every destination has answered, and none has an intact copy."""


@dataclass(frozen=True)
class StoreResult:
    written_count: int
    transferred_bytes: int


class Buckets:
    def __init__(self, config: ArchiveConfig, destinations: Sequence[Destination]) -> None:
        self.config = config
        self.destinations = list(destinations)
        """The one that answered the last read comes first."""
        self.urls = tuple(sorted(item.url for item in destinations))

    async def list_access_errors(self) -> list[str]:
        async def describe_error(destination: Destination) -> str | None:
            try:
                await destination.check_access()
            except DestinationError as error:
                return str(error)
            return None

        return sorted(filter(None, await asyncio.gather(*map(describe_error, self.destinations))))

    async def read_blob(
        self, job: str, blob: BlobRef, on_bad_object: Callable[[], None] = lambda: None
    ) -> memoryview:
        """Return verified bytes. The next destination is asked when one fails or is late."""
        hedge_seconds = _HEDGE_SECONDS + blob.size / _HEDGE_BYTES_PER_SECOND
        unasked = iter(list(self.destinations))
        reads: dict[asyncio.Task[memoryview], Destination] = {}
        errors: list[UnavailableError] = []
        try:
            while (destination := next(unasked, None)) or reads:
                if destination:
                    reads[asyncio.create_task(destination.read_blob(job, blob))] = destination
                done, _ = await asyncio.wait(
                    reads, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    source = reads.pop(task)
                    try:
                        data = task.result()
                    except UnavailableError as error:
                        errors.append(error)
                        if isinstance(error, BadObjectError):
                            on_bad_object()
                    else:
                        self.destinations.remove(source)
                        self.destinations.insert(0, source)
                        return data
        finally:
            for task in reads:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # asyncio would log a failure that nobody has retrieved.
        is_lost = all(isinstance(error, BadObjectError) for error in errors)
        raise (LostBlobError if is_lost else DestinationError)("; ".join(sorted(map(str, errors))))

    async def store_blob(
        self, job: str, blob: BlobRef, load_copy: Callable[[], Awaitable[BytesLike]]
    ) -> StoreResult:
        """Return only after this call has read `blob` intact from every destination.

        A destination that lacks it gets the bytes of another one, or else the verified bytes that
        `load_copy` returns.
        """
        data: BytesLike | None = None
        faults: dict[Destination, BadObjectError] = {}
        for destination in list(self.destinations):
            try:
                data = await destination.read_blob(job, blob)
            except BadObjectError as error:
                faults[destination] = error
        for destination, fault in faults.items():
            data = await load_copy() if data is None else data
            if fault.is_corrupt:
                logger.warning("%s; replacing it", fault)
            await destination.write_blob(job, blob, data, replaces_corrupt=fault.is_corrupt)
            await destination.read_blob(job, blob)
        return StoreResult(len(faults), blob.size * (len(self.destinations) + len(faults)))


class BucketLoader:
    """Follows a node's `archive.json`, so that an edit needs no restart."""

    def __init__(self, node: NodeDirectory) -> None:
        self._node = node
        self._buckets: Buckets | None = None

    def has_config(self) -> bool:
        return get_config_path(self._node).exists()

    async def load_buckets(self, *, is_read_only: bool = False) -> Buckets:
        """Return the same object while the file is unchanged, or raise `ConfigurationError`.

        With `is_read_only`, it may have one destination, so the caller must only use `read_blob`.
        """
        buckets = await asyncio.to_thread(self._open_buckets, is_read_only)
        if self._buckets is None or self._buckets.config != buckets.config:
            self._buckets = buckets
        return self._buckets

    def _open_buckets(self, is_read_only: bool) -> Buckets:
        node = self._node
        config = read_archive_config(get_config_path(node), is_read_only=is_read_only)
        if self._buckets is not None and self._buckets.config == config:
            return self._buckets
        federation_id = node.config.federation_id
        return Buckets(
            config, [Destination(item, federation_id, node.path) for item in config.destinations]
        )
