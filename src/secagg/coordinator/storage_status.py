"""A replica's report on its disk: the versions that it lacks, and when the disk will be full."""

import asyncio
import contextlib
import itertools
import shutil
import statistics
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from secagg.configuration import NodeDirectory
from secagg.coordinator.services import NodeServices
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.manifest import Manifest
from secagg.protocol.settings import Settings
from secagg.protocol.storage_status import RepairStatus, StorageStatus
from secagg.protocol.verdict import Problem, ProblemCode
from secagg.protocol.wire import decode, encode
from secagg.storage.files import write_durably
from secagg.storage.history import SNAPSHOT_INTERVAL, format_versions

DISK_WARNING_SECONDS = 14 * 86_400


def estimate_version_bytes(recent: Sequence[Manifest], replica_count: int) -> int:
    """Before the first delta exists, assume that it is half as large as the model."""
    model_size = recent[-1].model.size
    sizes = [
        item.delta.size + item.evidence.size for item in recent if item.delta and item.evidence
    ]
    whole_size = model_size if replica_count == 1 else model_size / SNAPSHOT_INTERVAL
    return round(whole_size + statistics.fmean(sizes or [model_size / 2]))


def estimate_seconds_until_full(
    recent: Sequence[Manifest], settings: Settings, version_capacity: int
) -> float | None:
    """Return None if training stops before `version_capacity` more versions are published."""
    head_version = recent[-1].version
    if (
        settings.max_versions is not None
        and settings.max_versions - head_version <= version_capacity
    ):
        return None
    intervals = [
        second.published_at - first.published_at
        for first, second in itertools.pairwise(recent)
        if first.version
    ]
    is_measured = settings.back_to_back and intervals
    # The median ignores a pause or an outage.
    interval_seconds = statistics.median(intervals) if is_measured else settings.round_seconds
    return version_capacity * max(interval_seconds, 0.0)


def _get_repair_path(directory: NodeDirectory) -> Path:
    return directory.data_directory / "repair.bin"


def write_repair_status(directory: NodeDirectory, status: RepairStatus) -> None:
    """The core process tells the workers through this file."""
    write_durably(_get_repair_path(directory), encode(status))


def _read_repair_status(directory: NodeDirectory) -> RepairStatus:
    with contextlib.suppress(FileNotFoundError, ProtocolError):
        return decode(_get_repair_path(directory).read_bytes(), RepairStatus)
    return RepairStatus()


async def build_storage_status(services: NodeServices) -> StorageStatus:
    if (state := services.follower.state) is None:
        raise UnavailableError("this node has no state yet")
    head_version, directory = state.head_manifest.version, services.directory
    pages = services.catalog.iterate_manifest_pages(
        max(0, head_version - SNAPSHOT_INTERVAL), head_version
    )
    recent = [manifest async for page in pages for manifest in page]
    usage = await asyncio.to_thread(shutil.disk_usage, directory.data_directory)
    version_bytes = estimate_version_bytes(recent, len(services.config.replicas))
    status = StorageStatus(
        free_bytes=usage.free,
        bytes_per_version=version_bytes,
        seconds_until_full=estimate_seconds_until_full(
            recent, state.settings, usage.free // version_bytes
        ),
        repair=await asyncio.to_thread(_read_repair_status, directory),
    )
    return replace(status, problems=tuple(list_storage_problems(services.config.name, status)))


def list_storage_problems(name: str, storage: StorageStatus) -> Iterator[Problem]:
    repair, seconds = storage.repair, storage.seconds_until_full
    if repair.incomplete_versions:
        yield Problem(
            ProblemCode.VERSIONS_MISSING,
            f"{name} lacks files of version(s) {format_versions(repair.incomplete_versions)}, and "
            "no reachable replica has them",
            "start the other replicas, or run `cp -r BACKUP/blobs/. NODE_DIRECTORY/data/blobs`",
            nodes=(name,),
        )
    if repair.pending_version_count:
        yield Problem(
            ProblemCode.REPAIR_PENDING,
            f"{name} is still checking or copying {repair.pending_version_count} versions",
            "keep the other replicas running until it has finished",
            nodes=(name,),
        )
    if seconds is not None and seconds < DISK_WARNING_SECONDS:
        yield Problem(
            ProblemCode.DISK_FILLING,
            f"the disk of {name} will be full in {seconds / 86_400:.1f} days: it has "
            f"{storage.free_bytes / 2**20:,.0f} MiB free, and a version takes "
            f"{storage.bytes_per_version / 2**20:,.1f} MiB",
            "enlarge it",
            nodes=(name,),
        )
