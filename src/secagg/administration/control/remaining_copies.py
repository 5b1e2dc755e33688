"""Whether the other replicas hold every version, before one replica is given up."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable

from msgspec.structs import replace

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import RETRY_DELAY_SECONDS, request_all
from secagg.concurrency import run_until_first_returns
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.archive import list_archived_versions
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.messages import Endpoint
from secagg.protocol.storage_status import RepairStatus
from secagg.storage.history import format_versions

logger = logging.getLogger(__name__)

_CONCURRENT_READ_COUNT = 4
_READ_TIMEOUT_SECONDS = 600.0
"""For one version of any size. The replica detects a stalled bucket much earlier."""
_MAX_FAILED_READ_COUNT = 16
"""For each replica. Each read from an unreachable bucket waits for its timeout."""
_LOGGED_VERSION_COUNT = 100


def _select_unconfirmed_versions(head_version: int, statuses: list[RepairStatus]) -> set[int]:
    versions = set(range(head_version + 1))
    for status in statuses:
        versions -= set(range(status.checked_version_count)) - set(status.incomplete_versions)
    return versions


def list_unconfirmed_files(head_version: int, statuses: list[RepairStatus]) -> list[str]:
    """Describe what none of the replicas with these `statuses` has shown that it holds."""
    versions = _select_unconfirmed_versions(head_version, statuses)
    missing = [set(status.missing_files) for status in statuses if status.checked_version_count]
    descriptions = [f"version(s) {format_versions(versions)}"] if versions else []
    return descriptions + sorted(set.intersection(*missing) if missing else ())


async def check_remaining_copies(client: ClusterClient, name: str) -> bool:
    """Raise `ConfigurationError` unless the replicas other than `name` hold every version.

    Return False if no replica answers, as before a restore.
    """
    job_names: set[str] = set()
    has_answer = await _check_job_copies(client, name, job_names)
    for job in sorted(job_names - {client.job}):
        if not await _check_job_copies(client.select_job(job), name, job_names):
            raise ConfigurationError(
                f"no replica has reported its versions of job={job!r}, and nothing was changed. "
                f"Keep the disk of {name}, and see `secagg status`"
            )
    return has_answer


def _mark_incomplete(status: RepairStatus, versions: Iterable[int]) -> RepairStatus:
    return replace(status, incomplete_versions=tuple({*versions, *status.incomplete_versions}))


async def _read_back_versions(
    client: ClusterClient, endpoint: Endpoint, versions: set[int]
) -> set[int]:
    """Return those of the archived `versions` that the replica has read intact."""
    if len(versions) >= _LOGGED_VERSION_COUNT:
        logger.warning(
            "%s is reading %d archived versions back. --allow-loss skips this, which is safe for "
            "as long as you keep the replaced disk",
            endpoint.name,
            len(versions),
        )
    pending, held, failed = sorted(versions), set[int](), set[int]()

    async def read_versions() -> None:
        with contextlib.suppress(SecaggError):
            while pending and len(failed) < _MAX_FAILED_READ_COUNT:
                version = pending.pop()
                is_held = await client.is_version_held(endpoint, version, _READ_TIMEOUT_SECONDS)
                (held if is_held else failed).add(version)

    await asyncio.gather(*(read_versions() for _ in range(_CONCURRENT_READ_COUNT)))
    return held


async def _check_archive(
    client: ClusterClient, head_version: int, statuses: dict[str, RepairStatus]
) -> None:
    """Mark each archived version in `statuses` as incomplete, until one replica has read it."""
    reported = dict(statuses)
    unread = {
        name: set(list_archived_versions(status.archive.archived_groups))
        for name, status in reported.items()
        if status.archive
    }
    statuses.update((name, _mark_incomplete(reported[name], item)) for name, item in unread.items())
    for endpoint in client.directory.config.endpoints:
        if versions := unread.get(name := endpoint.name):
            required = _select_unconfirmed_versions(head_version, [*statuses.values()])
            required -= _select_unconfirmed_versions(head_version, [reported[name]])
            versions -= await _read_back_versions(client, endpoint, versions & required)
            statuses[name] = _mark_incomplete(reported[name], versions)


async def _check_job_copies(client: ClusterClient, name: str, job_names: set[str]) -> bool:
    """Check the job of `client`, and add the jobs that the replicas know to `job_names`."""
    endpoints = client.directory.config.endpoints
    if all(endpoint.name != name for endpoint in endpoints):
        return True
    heads: dict[str, int] = {}
    statuses: dict[str, RepairStatus] = {}
    seen_version = client.watermark.read_version()

    async def poll_replica(endpoint: Endpoint) -> None:
        while True:
            try:
                if endpoint.name not in heads:
                    head = await client.get_replica_head(endpoint)
                    heads[endpoint.name] = head.manifest.version
                if endpoint.name != name:
                    storage = await client.get_storage_status(endpoint)
                    job_names.update(storage.job_names)
                    status = storage.repair
                    lost_versions = status.archive.lost_versions if status.archive else ()
                    statuses[endpoint.name] = _mark_incomplete(status, lost_versions)
            except SecaggError:
                statuses.pop(endpoint.name, None)
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def list_unconfirmed() -> list[str]:
        return list_unconfirmed_files(max([seen_version, *heads.values()]), [*statuses.values()])

    async def wait_until_confirmed() -> None:
        while list_unconfirmed():
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    await run_until_first_returns(
        request_all(endpoints, poll_replica, client.timeout_seconds), wait_until_confirmed()
    )
    await _check_archive(client, max([seen_version, *heads.values()]), statuses)
    if heads and (unconfirmed := list_unconfirmed()):
        remedy = "if those files are lost for good, pass --allow-loss"
        if any(item.archive and item.archive.archived_groups for item in statuses.values()):
            remedy = f"for archived versions, run `secagg archive check`; {remedy}"
        if seen_version > max(heads.values()):
            remedy += (
                f". This directory has seen version {seen_version}; if `restore` or `recover` "
                "discarded it, run the `secagg accept-loss` that it printed instead"
            )
        raise ConfigurationError(
            f"no replica other than {name} has shown that it holds {', '.join(unconfirmed)}"
            f"{format_job_suffix(client.job)}, and "
            f"nothing was changed. Keep the disk of {name}, start the other replicas, and wait "
            f"until `secagg status` has no warning about them; {remedy}"
        )
    return bool(heads)
