"""The files of a group of versions, and the groups that are old enough to leave the disks."""

from collections.abc import Iterable

from secagg.protocol.archive import GROUP_SIZE, GroupRanges, create_ranges, list_groups
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import BlobRef
from secagg.storage.history import RECENT_VERSION_COUNT, SNAPSHOT_INTERVAL, is_snapshot

assert GROUP_SIZE == SNAPSHOT_INTERVAL, "a group must begin with a snapshot"


def count_movable_groups(head_version: int) -> int:
    """Rounds and catch-up deltas read the recent versions, so those never depend on a bucket."""
    return max(0, head_version + 1 - RECENT_VERSION_COUNT) // GROUP_SIZE


def select_movable_groups(ranges: GroupRanges, head_version: int) -> GroupRanges:
    """Return the part of `ranges` that can stay archived after a return to `head_version`."""
    count = count_movable_groups(head_version)
    return create_ranges(group for group in list_groups(ranges) if group < count)


def list_released_blobs(manifest: Manifest) -> list[BlobRef]:
    """Return the files that a replica need not keep once the version is archived.

    Attempt 0 has the uploaded models, which a later base can name again.
    """
    return [blob for blob in (manifest.model, manifest.delta) if blob and blob.attempt]


def list_archived_blobs(manifest: Manifest) -> list[BlobRef]:
    """Return those of `list_released_blobs` that the buckets hold. They rebuild the others."""
    return [
        blob
        for blob in list_released_blobs(manifest)
        if blob is manifest.delta or is_snapshot(manifest)
    ]


def map_blob_versions(manifests: Iterable[Manifest]) -> dict[BlobRef, int]:
    """Return the version of each archived file of `manifests`."""
    return {blob: item.version for item in manifests for blob in list_archived_blobs(item)}
