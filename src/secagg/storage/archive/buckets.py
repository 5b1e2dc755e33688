"""All destinations of a replica together: reads from any, and verified copies in every one."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from secagg.configuration import NodeDirectory
from secagg.errors import SecaggError, UnavailableError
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
    errors: Mapping[str, SecaggError] = field(default_factory=dict)
    """By URL: why a destination still has no intact copy."""

    def get_error(self) -> SecaggError:
        """Return one of `errors`, and an outage before any evidence of a loss."""
        return min(self.errors.values(), key=lambda error: isinstance(error, LostBlobError))


class Buckets:
    def __init__(self, config: ArchiveConfig, destinations: Sequence[Destination]) -> None:
        self.config = config
        self.destinations = list(destinations)
        """The one that answered the last read comes first."""
        self.urls = tuple(sorted(item.url for item in destinations))

    async def map_access_errors(
        self, check: Callable[[Destination], Awaitable[None]] = lambda item: item.check_access()
    ) -> dict[str, str]:
        """Return, by URL, why a destination fails `check`."""
        errors: dict[str, str] = {}

        async def check_destination(destination: Destination) -> None:
            try:
                await check(destination)
            except UnavailableError as error:
                errors[destination.url] = str(error)

        await asyncio.gather(*map(check_destination, self.destinations))
        return errors

    async def list_access_errors(self) -> list[str]:
        return sorted((await self.map_access_errors()).values())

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
        """Like `repair_blob`, but raise unless it has read `blob` intact from every destination."""
        result = await self.repair_blob(job, blob, load_copy)
        if result.errors:
            raise result.get_error()
        return result

    async def repair_blob(
        self, job: str, blob: BlobRef, load_copy: Callable[[], Awaitable[BytesLike]]
    ) -> StoreResult:
        """Read `blob` from every destination. The failure of one does not affect another.

        A destination that answers, but does not return it, gets the bytes of another one, or else
        the verified bytes that `load_copy` returns.
        """
        data: BytesLike | None = None
        faults: dict[Destination, UnavailableError] = {}
        errors: dict[str, SecaggError] = {}
        for destination in list(self.destinations):
            try:
                data = await destination.read_blob(job, blob)
            except (BadObjectError, DestinationError) as error:
                faults[destination] = error
        transferred_bytes = blob.size * (len(self.destinations) + len(faults))
        if data is None:
            try:
                data = await load_copy()
            except SecaggError as error:
                errors = {
                    item.url: error if isinstance(fault, BadObjectError) else fault
                    for item, fault in faults.items()
                }
                return StoreResult(0, 0, errors)
        for destination, fault in faults.items():
            try:
                await _replace_object(destination, job, blob, data, fault)
            except UnavailableError as error:
                errors[destination.url] = error
        return StoreResult(len(faults) - len(errors), transferred_bytes, errors)


async def _replace_object(
    destination: Destination, job: str, blob: BlobRef, data: BytesLike, fault: UnavailableError
) -> None:
    """Return once `destination`, whose read has raised `fault`, has returned `data`."""
    if not isinstance(fault, BadObjectError):
        await destination.check_access()
    elif fault.condition == "missing":
        await destination.write_blob(job, blob, data)
        try:
            await destination.read_blob(job, blob)
            return
        except BadObjectError as error:  # A damaged object may look absent only to a read.
            fault = error
    logger.warning("%s; replacing the object", fault)
    await destination.write_blob(job, blob, data, replaces_corrupt=True)
    await destination.read_blob(job, blob)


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
