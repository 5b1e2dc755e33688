"""The disclosure check of commands that can ask the cluster which sites run a job."""

from secagg.administration.queries.client import ClusterClient
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.membership import Roster

_RECENT_VERSION_COUNT = 8
"""Where the check is close, a site that runs the job is in one of these with probability 0.999."""


async def require_job_acceptance(
    client: ClusterClient, operation: str, sample_size: int, roster: Roster, *, is_accepted: bool
) -> None:
    """Refuse `operation` if the samples of the client's job vary too little among its sites."""
    require_disclosure_acceptance(operation, sample_size, roster, is_accepted=is_accepted)
    if not is_accepted:
        site_count = await _count_active_sites(client)
        require_disclosure_acceptance(
            operation, sample_size, roster, is_accepted=False, active_site_count=site_count
        )


async def _count_active_sites(client: ClusterClient) -> int | None:
    """Return None before the first version, when the job's sites may not have started yet.

    The versions cover an outage or a pause of the sites, and the connections a short history.
    """
    status = await client.get_status()
    if not status.head_version:
        return None
    versions = await client.list_versions(max(status.head_version - _RECENT_VERSION_COUNT, 0) + 1)
    survivor_ids = {site_id for version in versions for site_id in version.survivor_ids}
    return max(len(survivor_ids), status.eligible_site_count)
