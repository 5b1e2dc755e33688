"""What `restore`, `recover` and `copy-files` do about the files of archived versions.

A replica's disk may be far smaller than the history. So one that has an `archive.json` leaves those
files in the buckets, and only one without it gets them on its disk.
"""

import asyncio
import functools
from collections.abc import Callable, Iterable, Mapping, Sequence

from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol import wire
from secagg.protocol.archive import (
    ArchiveMode,
    GroupRanges,
    create_ranges,
    get_group_versions,
    list_archived_versions,
    list_groups,
)
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.storage.archive.buckets import BucketLoader, Buckets, LostBlobError
from secagg.storage.archive.groups import (
    list_released_blobs,
    map_blob_versions,
    select_movable_groups,
)
from secagg.storage.archive.read_back import ReadBack, read_back_versions
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob

ReadBlob = Callable[[wire.BlobRef], bytes | None]


def uses_archive(node: NodeDirectory, state: ClusterState) -> bool:
    """Whether `node` is meant to keep the archived versions of `state` off its disk."""
    policy = state.archive_policy
    is_recalled = policy is None or policy.mode is ArchiveMode.RECALL
    return bool(state.archived_groups) and not is_recalled and BucketLoader(node).has_config()


def list_archived_manifests(
    records: Mapping[str, bytes], job: str, ranges: GroupRanges
) -> list[Manifest]:
    values = (records.get(get_version_key(item, job)) for item in list_archived_versions(ranges))
    return [wire.decode(value, Manifest) for value in values if value]


def collect_released_blobs(manifests: Iterable[Manifest]) -> set[wire.BlobRef]:
    return {blob for manifest in manifests for blob in list_released_blobs(manifest)}


async def open_buckets(node: NodeDirectory, remedy: str) -> Buckets:
    """Raise `ConfigurationError` unless every destination answers."""
    try:
        buckets = await BucketLoader(node).load_buckets()
        errors = await buckets.list_access_errors()
    except ConfigurationError as error:
        errors = [str(error)]
    if errors:
        raise ConfigurationError(f"cannot use the archive: {'; '.join(errors)}. {remedy}")
    return buckets


async def complete_buckets(
    buckets: Buckets, job: str, blobs: Iterable[wire.BlobRef], read_blob: ReadBlob
) -> tuple[int, list[wire.BlobRef]]:
    """Read `blobs` back from every destination, and supply any that one lacks from `read_blob`.

    Return the number of written objects, and the blobs of which no intact copy was found.
    """

    async def load_copy(blob: wire.BlobRef) -> bytes:
        if (data := await asyncio.to_thread(read_blob, blob)) is None:
            raise LostBlobError(f"no source has blob {blob.digest.hex()}")
        return data

    written_count, lost_blobs = 0, []
    for blob in blobs:
        try:
            result = await buckets.store_blob(job, blob, functools.partial(load_copy, blob))
            written_count += result.written_count
        except LostBlobError:
            lost_blobs.append(blob)
    return written_count, lost_blobs


async def confirm_archived_groups(
    node: NodeDirectory, state: ClusterState, manifests: Sequence[Manifest], read_blob: ReadBlob
) -> GroupRanges:
    """Return the groups that stay archived in a restore that ends with the last of `manifests`.

    The buckets may have changed since the backup, so each of those groups is read back first.
    """
    ranges = select_movable_groups(state.archived_groups, manifests[-1].version)
    if not ranges or not uses_archive(node, state):
        return ()
    remedy = (
        "Nothing was changed. Correct that, or move archive.json away to restore every version to "
        "this disk"
    )
    buckets, groups = await open_buckets(node, remedy), []
    for group in list_groups(ranges):
        blobs = map_blob_versions(manifests[version] for version in get_group_versions(group))
        try:
            _, lost_blobs = await complete_buckets(buckets, state.job, blobs, read_blob)
        except UnavailableError as error:
            raise ConfigurationError(f"cannot use the archive: {error}. {remedy}") from None
        if not lost_blobs:
            groups.append(group)
    return create_ranges(groups)


async def read_back_manifests(
    node: NodeDirectory, job: str, manifests: Iterable[Manifest], timeout_seconds: float | None
) -> ReadBack:
    """One intact copy of each file suffices, because the replicas repair the other buckets."""
    blobs = map_blob_versions(manifests)
    try:
        buckets = await BucketLoader(node).load_buckets(is_read_only=True)
    except ConfigurationError:
        return ReadBack(unread_versions=set(blobs.values()))
    return await read_back_versions(buckets, job, blobs, timeout_seconds)


async def recall_blobs(
    node: NodeDirectory, job: str, store: BlobStore, manifests: Sequence[Manifest]
) -> str | None:
    """Copy the archived files that `store` lacks. Describe the first one that no bucket has.

    The versions then leave the archive, so raise `ConfigurationError` if a bucket may have a file.
    """
    loader, failure = BucketLoader(node), None
    for blob in map_blob_versions(manifests):
        if read_intact_blob(store, blob) is None:
            try:
                buckets = await loader.load_buckets(is_read_only=True)
                store.write_known_blob(blob, await buckets.read_blob(job, blob))
            except LostBlobError as error:
                failure = failure or str(error)
            except (ConfigurationError, UnavailableError) as error:
                raise ConfigurationError(
                    f"version {manifests[-1].version}{format_job_suffix(job)} is archived, and "
                    "nothing was changed, because its group must return to this disk, and the "
                    f"archive cannot supply it: {error}. Correct that, or offer a backup with "
                    "--from. If the buckets are permanently lost, name an empty one in archive.json"
                ) from None
    return failure
