"""Whether the other replicas hold every version, before one replica is given up."""

import asyncio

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

_READ_BACK_FRACTION = 0.2
"""Of the command's timeout. For this long, each replica rereads files of the buckets."""


def list_unconfirmed_files(head_version: int, statuses: list[RepairStatus]) -> list[str]:
    """Describe what none of the replicas with these `statuses` has shown that it holds."""
    versions = set(range(head_version + 1))
    for status in statuses:
        versions -= set(range(status.checked_version_count)) - set(status.incomplete_versions)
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


async def _check_archive(
    client: ClusterClient, endpoint: Endpoint, status: RepairStatus
) -> RepairStatus:
    """Count each archived version as incomplete, unless the replica can find its files now."""
    if status.archive is None or not status.archive.archived_groups:
        return status
    held = await client.list_held_versions(endpoint, _READ_BACK_FRACTION * client.timeout_seconds)
    absent = set(list_archived_versions(status.archive.archived_groups)).difference(held)
    versions = absent.union(status.incomplete_versions, status.archive.lost_versions)
    return replace(status, incomplete_versions=tuple(sorted(versions)))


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
                    statuses[endpoint.name] = await _check_archive(client, endpoint, storage.repair)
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
    if heads and (unconfirmed := list_unconfirmed()):
        remedy = "if those files are lost for good, pass --allow-loss"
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
