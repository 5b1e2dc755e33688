"""The copy of the offered sources' files by `recover`, except for those that a bucket returns."""

import contextlib
import shutil
from collections.abc import Sequence
from pathlib import Path

from secagg.administration.backups.archived_files import (
    list_archived_manifests,
    read_back_manifests,
    uses_archive,
)
from secagg.administration.backups.blob_copy import copy_missing_blobs
from secagg.administration.backups.version_selection import RequestedVersions, select_versions
from secagg.administration.recovery.source_history import SourceHistory
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.storage.archive.groups import map_blob_versions, select_movable_groups
from secagg.storage.archive.read_back import ReadBack

_OPTIONAL_READ_SECONDS = 10.0
"""Without an offered source, the read-back only informs, and must not delay the restart."""


async def copy_offered_files(
    node: NodeDirectory, source: SourceHistory, requested: RequestedVersions, paths: Sequence[Path]
) -> dict[str, ReadBack]:
    """Return, by job, what the buckets did not return of the versions that stay archived."""
    head_versions = dict.fromkeys(source.federation.job_names, 0) | source.versions
    versions = select_versions(requested, head_versions, node.data_directory)
    read_backs: dict[str, ReadBack] = {}
    omitted: dict[str, list[Manifest]] = {}
    copied: list[Manifest] = []
    for job, state in source.states.items():
        groups = select_movable_groups(state.archived_groups, versions[job])
        if not (manifests := list_archived_manifests(source.records, job, groups)):
            continue
        is_omitting = bool(paths) and uses_archive(node, state.adopt_federation(source.federation))
        timeout_seconds = None if is_omitting else _OPTIONAL_READ_SECONDS
        result = read_backs[job] = await read_back_manifests(node, job, manifests, timeout_seconds)
        if is_omitting:
            absent_versions = result.lost_versions | result.unread_versions
            omitted[job] = [item for item in manifests if item.version not in absent_versions]
            copied += (item for item in manifests if item.version in absent_versions)
    required_bytes = sum(blob.size for blob in map_blob_versions(copied))
    if (free_bytes := shutil.disk_usage(node.data_directory).free) < required_bytes:
        raise ConfigurationError(
            f"nothing was changed, because the buckets did not return {len(copied)} archived "
            f"version(s), and {node.data_directory} has {free_bytes} free bytes, expected at least "
            f"{required_bytes} for them. Run `secagg archive check`, or free some space"
        )
    for path in paths:
        with contextlib.suppress(ConfigurationError):  # It may hold only entries.
            copy_missing_blobs(path, node, archived_manifests=omitted)
    return read_backs
