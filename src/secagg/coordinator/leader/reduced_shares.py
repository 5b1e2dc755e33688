"""The sites that a job samples less often, because their links cannot carry all their jobs."""

import statistics

from secagg.protocol.operations import ReducedShares
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT


def describe_reduced_shares(leader: Leader, now: float) -> ReducedShares | None:
    """Return None if the job's samples are uniform."""
    view = leader.view
    shares = leader.scheduler.joint_draw.list_reduced_shares(view.state.job, now)
    # A site can connect before this job's view has its roster.
    if not (shares := {key: item for key, item in shares.items() if view.roster.is_enrolled(key)}):
        return None
    indexes = sorted(shares, key=lambda index: (shares[index], index))
    return ReducedShares(
        site_count=len(shares),
        min_share=round(shares[indexes[0]], 3),
        mean_share=round(statistics.fmean(shares.values()), 3),
        site_ids=tuple(view.roster.sites[item].site_id for item in indexes[:MAX_NAMED_SITE_COUNT]),
    )
