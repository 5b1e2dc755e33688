"""The answer to `GET /v1/archive/held`, on which `coordinator replace` relies."""

import asyncio

from secagg.coordinator.archive.transfers import load_manifests
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.archive import GROUP_SIZE, is_version_archived
from secagg.storage.archive.groups import map_blob_versions


async def is_version_held(services: NodeServices, version: int) -> bool:
    """Whether each archived file of `version` is on this disk, or a bucket returns it now."""
    if not is_version_archived(services.follower.get_loaded_state().archived_groups, version):
        return False
    manifests = await load_manifests(services, version // GROUP_SIZE)
    try:
        for blob in map_blob_versions(item for item in manifests if item.version == version):
            if not await asyncio.to_thread(services.blobs.local.has_blob, blob):
                buckets = await services.process.bucket_loader.load_buckets(is_read_only=True)
                await buckets.read_blob(services.job, blob)
    except (ConfigurationError, UnavailableError):
        return False
    return True
