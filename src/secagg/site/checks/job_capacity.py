"""Whether a site's link carries all of its jobs at once, by the rule of the leader's joint draw."""

from collections.abc import Mapping

from secagg.configuration import ClientDirectory, list_stored_jobs
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import ClusterStatus
from secagg.protocol.rounds.link_sharing import Rates, compute_load, find_contention
from secagg.protocol.rounds.pacing import Pacing
from secagg.protocol.wire import decode, decode_message
from secagg.site.rounds.guard import read_guard_state
from secagg.transport.job_client import JobClient

_FLOAT32_BYTES = 4


def list_previous_jobs(directory: ClientDirectory) -> list[str]:
    """Return the jobs of which this site has verified a version."""
    path = directory.data_directory
    return [job for job in list_stored_jobs(path) if read_guard_state(path, job).version_digest]


def estimate_pacing(head: Manifest, parameter_count: int, status: ClusterStatus) -> Pacing:
    pacing = Pacing.from_manifest(head, parameter_count, status.settings)
    if (record := status.last_attempt) is None:
        return pacing
    has_narrow_uploads = record.narrow_upload_bytes < record.upload_bytes
    narrow_size = record.narrow_upload_bytes if has_narrow_uploads else 0
    return pacing.include_wide_tensors(record.upload_bytes, narrow_size)


async def fetch_pacing(client: JobClient, endpoint: Endpoint) -> Pacing | None:
    """Return None for an archived job. The model is not downloaded, and is taken for float32."""
    status = decode(await client.request(endpoint, "GET", "/v1/status"), ClusterStatus)
    body = await client.request(endpoint, "GET", "/v1/head")
    head = decode(decode_message(body, bytes, endpoint.name), Manifest)
    if status.is_archived:
        return None
    return estimate_pacing(head, head.model.size // _FLOAT32_BYTES, status)


def describe_capacity(pacing_by_job: Mapping[str, Pacing], rates: Rates) -> tuple[str, str | None]:
    """Return the finding's detail, and a remedy if the link cannot carry all jobs at once."""
    loads = {job: compute_load(pacing, rates) for job, pacing in pacing_by_job.items()}
    total_load = sum(loads.values())
    parts = ", ".join(f"{job} {load:.0%}" for job, load in loads.items())
    detail = f"{len(loads)} jobs at once need {total_load:.0%} of the link: {parts}"
    if (contention := find_contention(loads)) is None:
        return detail, None
    return (
        f"{detail}; only {contention.capacity} of {', '.join(contention.jobs)} can sample this "
        "site at a time, so each may do so less often",
        f"run fewer jobs, or use a link that is {total_load:.2f} times as fast",
    )
