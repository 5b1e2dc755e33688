"""Which archived versions the buckets hold now, for commands that give up another copy.

The ledger only says that the buckets held a version when it moved. They may have lost it since, or
have been emptied after a recall that this ledger has missed.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, field

from secagg.protocol.wire import BlobRef
from secagg.storage.archive.buckets import Buckets, LostBlobError
from secagg.storage.archive.destination import DestinationError


@dataclass
class ReadBack:
    lost_versions: set[int] = field(default_factory=set)
    """Those with a file of which no destination has an intact copy."""
    unread_versions: set[int] = field(default_factory=set)
    """Those with a file that was not read, after a timeout or the failure of a destination."""


async def read_back_versions(
    buckets: Buckets,
    job: str,
    versions_by_blob: Mapping[BlobRef, int],
    timeout_seconds: float | None,
) -> ReadBack:
    """Read the newest versions first, because a stopped replica may still have only those."""
    result, pending = ReadBack(), sorted(versions_by_blob, key=versions_by_blob.__getitem__)
    with contextlib.suppress(TimeoutError, DestinationError):
        async with asyncio.timeout(timeout_seconds):
            while pending:
                try:
                    await buckets.read_blob(job, pending[-1])
                except LostBlobError:
                    result.lost_versions.add(versions_by_blob[pending[-1]])
                pending.pop()
    result.unread_versions = {versions_by_blob[blob] for blob in pending} - result.lost_versions
    return result
