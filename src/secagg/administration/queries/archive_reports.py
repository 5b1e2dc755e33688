"""The replicas' reports on the archive of every job, on which the removal of a bucket relies."""

from dataclasses import dataclass

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import request_all
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.archive import ArchiveStatus
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.messages import Endpoint


@dataclass(frozen=True)
class ArchiveReports:
    statuses: dict[str, dict[str, ArchiveStatus | None]]
    """By job and by replica. It has every job that any replica knows."""
    failures: dict[str, str]
    """By replica: why it lacks a report."""
    replica_count: int

    def list_unconfirmed_jobs(self) -> list[str]:
        """A minority may have missed the entry that created a job, or that archived a group."""
        return [job for job, items in self.statuses.items() if 2 * len(items) <= self.replica_count]

    def describe_failures(self) -> list[str]:
        return [f"{name} has not reported every job: {x}" for name, x in self.failures.items()]

    def require_every_job(self) -> None:
        if jobs := self.list_unconfirmed_jobs():
            raise UnavailableError(
                f"no majority of the replicas has reported the archive of job(s) "
                f"{', '.join(jobs)}, so keep every bucket; see `secagg status`, or raise --timeout"
                + "".join(f"\n  {line}" for line in self.describe_failures())
            )


async def collect_archive_reports(client: ClusterClient) -> ArchiveReports:
    statuses: dict[str, dict[str, ArchiveStatus | None]] = {DEFAULT_JOB: {}}

    async def ask_replica(endpoint: Endpoint) -> None:
        storage = await client.select_job(DEFAULT_JOB).get_storage_status(endpoint)
        statuses[DEFAULT_JOB][endpoint.name] = storage.repair.archive
        reports = {job: statuses.setdefault(job, {}) for job in storage.job_names}
        errors = []
        for job in (job for job in reports if job != DEFAULT_JOB):
            try:
                storage = await client.select_job(job).get_storage_status(endpoint)
                reports[job][endpoint.name] = storage.repair.archive
            except SecaggError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    endpoints = client.directory.config.endpoints
    failures = await request_all(endpoints, ask_replica, client.timeout_seconds)
    return ArchiveReports(statuses, failures, len(endpoints))
