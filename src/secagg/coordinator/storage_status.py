"""A replica's report on its disk: the versions that it lacks, and when the disk will be full."""

import asyncio
import itertools
import shutil
import statistics
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from secagg.coordinator.archive.problems import list_archive_problems
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.archive import (
    DAY_SECONDS,
    GROUP_SIZE,
    ArchiveMode,
    ArchiveStatus,
    count_archived_versions,
)
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.settings import Settings
from secagg.protocol.storage_status import RepairStatus, StorageStatus
from secagg.protocol.verdict import Problem, ProblemCode
from secagg.protocol.wire import decode
from secagg.storage.history import RECENT_VERSION_COUNT, SNAPSHOT_INTERVAL, format_versions

REPAIR_STATUS_PATH = "/v1/repair"
DISK_WARNING_SECONDS = 14 * 86_400
_MAX_NAMED_FILE_COUNT = 5


def estimate_version_bytes(recent: Sequence[Manifest], replica_count: int) -> int:
    """Before the first delta exists, assume that it is half as large as the model."""
    model_size = recent[-1].model.size
    sizes = [
        item.delta.size + item.evidence.size for item in recent if item.delta and item.evidence
    ]
    whole_size = model_size if replica_count == 1 else model_size / SNAPSHOT_INTERVAL
    return round(whole_size + statistics.fmean(sizes or [model_size / 2]))


def estimate_version_capacity(
    recent: Sequence[Manifest], replica_count: int, free_bytes: int
) -> int:
    """Until the first model is compacted, each version also adds its whole model."""
    version_bytes = estimate_version_bytes(recent, replica_count)
    model_size = recent[-1].model.size if replica_count > 1 else 0
    # The oldest recent model is deleted only after one more has been stored.
    reserved_bytes = model_size * (1 + max(0, RECENT_VERSION_COUNT - recent[-1].version))
    return max(
        free_bytes // (version_bytes + model_size), (free_bytes - reserved_bytes) // version_bytes
    )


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
    return version_capacity * estimate_version_interval(recent, settings)


def estimate_version_interval(recent: Sequence[Manifest], settings: Settings) -> float:
    intervals = [
        second.published_at - first.published_at
        for first, second in itertools.pairwise(recent)
        if first.version
    ]
    is_measured = settings.back_to_back and intervals
    # The median ignores a pause or an outage.
    interval_seconds = statistics.median(intervals) if is_measured else settings.round_seconds
    return max(interval_seconds, 0.0)


def is_growth_bounded(
    archive: ArchiveStatus | None, head_version: int, interval_seconds: float, version_capacity: int
) -> bool:
    """Whether a working archive ends the job's growth within `version_capacity` more versions."""
    if archive is None or archive.policy.mode is not ArchiveMode.MOVE:
        return False
    if archive.access_errors or archive.is_behind or interval_seconds <= 0:
        return False
    kept_count = max(
        archive.policy.keep_days * DAY_SECONDS / interval_seconds, RECENT_VERSION_COUNT
    )
    moved_count = count_archived_versions(archive.archived_groups) + archive.pending_version_count
    growth = kept_count + GROUP_SIZE - (head_version + 1 - moved_count)
    return version_capacity >= max(growth, GROUP_SIZE)


async def _fetch_repair_status(services: NodeServices) -> RepairStatus:
    """Ask the running core, because a stored status could outlive the files that it describes."""
    core = services.peers.get_core_endpoint(services.config.address)
    body = await services.client.request(core, "GET", REPAIR_STATUS_PATH)
    return decode(body, RepairStatus)


async def build_storage_status(services: NodeServices) -> StorageStatus:
    """All jobs fill one disk. The default job's status also names the files that others lack."""
    status = await _measure_job(services)
    others = {
        job: await _measure_job(services.process.get_job(job))
        for job in status.job_names
        if job != services.job and job in services.links.states
    }
    durations = [item.seconds_until_full for item in (status, *others.values())]
    status = replace(status, seconds_until_full=combine_seconds_until_full(durations))
    name = services.config.name
    problems = list(list_storage_problems(name, status))
    for job, other in others.items() if services.job == DEFAULT_JOB else ():
        problems += (
            replace(problem, cause=f"in job {job}, {problem.cause}")
            for problem in list_storage_problems(name, replace(other, seconds_until_full=None))
            if problem.code is not ProblemCode.ARCHIVE_UNAVAILABLE or not status.has_archive_error
        )
    if absent_jobs := [job for job in status.job_names if job not in services.links.states]:
        cause = f"{name} has not received the state of the job(s) {', '.join(absent_jobs)} yet"
        remedy = "keep the other replicas running until it has copied them"
        problems.append(Problem(ProblemCode.REPAIR_PENDING, cause, remedy, nodes=(name,)))
    return replace(status, problems=tuple(problems))


def combine_seconds_until_full(durations: Iterable[float | None]) -> float | None:
    """Each item is the time in which one job alone would fill the disk, if it ever would."""
    known = [seconds for seconds in durations if seconds is not None]
    return statistics.harmonic_mean(known) / len(known) if known else None


async def _measure_job(services: NodeServices) -> StorageStatus:
    if (state := services.follower.state) is None:
        raise UnavailableError("this node has no state yet")
    head_version, directory = state.head_manifest.version, services.directory
    pages = services.catalog.iterate_manifest_pages(
        max(0, head_version - SNAPSHOT_INTERVAL), head_version
    )
    try:
        recent = [manifest async for page in pages for manifest in page]
    except UnavailableError:  # The repair status names the cause.
        recent = [state.head_manifest]
    usage = await asyncio.to_thread(shutil.disk_usage, directory.data_directory)
    replica_count = len(services.config.replicas)
    capacity = estimate_version_capacity(recent, replica_count, usage.free)
    seconds = estimate_seconds_until_full(recent, state.settings, capacity)
    repair = await _fetch_repair_status(services)
    interval_seconds = estimate_version_interval(recent, state.settings)
    share = capacity // len(state.job_names)
    if is_growth_bounded(repair.archive, head_version, interval_seconds, share):
        seconds = None
    return StorageStatus(
        free_bytes=usage.free,
        bytes_per_version=estimate_version_bytes(recent, replica_count),
        seconds_until_full=None if state.is_archived else seconds,
        repair=repair,
        job_names=state.job_names,
    )


def list_storage_problems(name: str, storage: StorageStatus) -> Iterator[Problem]:
    repair, seconds = storage.repair, storage.seconds_until_full
    missing = list(repair.missing_files[:_MAX_NAMED_FILE_COUNT])
    if repair.incomplete_versions:
        missing.insert(0, f"files of version(s) {format_versions(repair.incomplete_versions)}")
    if missing:
        cause = "no reachable replica has them"
        remedy = (
            "start the other replicas, or run `secagg coordinator copy-files BACKUP NODE_DIRECTORY`"
        )
        if repair.write_error:
            cause, remedy = f"cannot store them: {repair.write_error}", "repair or enlarge its disk"
        yield Problem(
            ProblemCode.VERSIONS_MISSING,
            f"{name} lacks {', '.join(missing)}, and {cause}",
            remedy,
            nodes=(name,),
        )
    if repair.pending_version_count:
        cause = f"{name} is still checking or copying {repair.pending_version_count} versions"
        remedy = "keep the other replicas running until it has finished"
        if repair.record_error:
            cause = f"{name} cannot read the records of its versions: {repair.record_error}"
            remedy = "start the other replicas; if there are none, update a backup and restore it"
        yield Problem(ProblemCode.REPAIR_PENDING, cause, remedy, nodes=(name,))
    if repair.archive:
        yield from list_archive_problems(name, repair.archive)
    if seconds is not None and seconds < DISK_WARNING_SECONDS:
        yield Problem(
            ProblemCode.DISK_FILLING,
            f"the disk of {name} will be full in {seconds / 86_400:.1f} days: it has "
            f"{storage.free_bytes / 2**20:,.0f} MiB free, and a version takes "
            f"{storage.bytes_per_version / 2**20:,.1f} MiB",
            "enlarge it",
            nodes=(name,),
        )
