"""The answer to `GET /v1/archive/held`, on which `coordinator replace` relies."""

import asyncio

from secagg.coordinator.archive.transfers import load_manifests
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.archive import list_archived_versions, list_groups
from secagg.storage.archive.groups import map_blob_versions
from secagg.storage.archive.read_back import list_absent_versions, read_back_versions


async def list_held_versions(services: NodeServices, read_seconds: float) -> list[int]:
    """Return the archived versions whose files are on this disk or in a bucket now.

    Each was read back when it moved. The buckets must still list all of its files, and those that
    can be read again within `read_seconds` must be intact.
    """
    ranges, local = services.follower.get_loaded_state().archived_groups, services.blobs.local
    manifests = [
        item for group in list_groups(ranges) for item in await load_manifests(services, group)
    ]
    blobs = await asyncio.to_thread(
        lambda: {
            blob: version
            for blob, version in map_blob_versions(manifests).items()
            if not local.has_blob(blob)
        }
    )
    try:
        buckets = await services.process.bucket_loader.load_buckets(is_read_only=True)
    except ConfigurationError:
        absent_versions = set(blobs.values())
    else:
        absent_versions, read_back = await asyncio.gather(
            list_absent_versions(buckets, services.job, blobs),
            read_back_versions(buckets, services.job, blobs, read_seconds),
        )
        absent_versions |= read_back.lost_versions
    return sorted(set(list_archived_versions(ranges)) - absent_versions)
