"""The sites that a job samples less often, because their links cannot carry all their jobs."""

import statistics
from typing import NamedTuple

from secagg.protocol.operations import ReducedShares
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT

_MAX_AGE_FRACTION = 0.1
"""Of `round_seconds`. The shares apply to one draw in each round."""


class _Entry(NamedTuple):
    shares: ReducedShares | None
    command_token: bytes
    expires_at: float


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


class ReducedShareCache:
    """Computing the shares examines every site of every job, on the leader's event loop."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        """By job."""

    def get_shares(self, leader: Leader, command_token: bytes, now: float) -> ReducedShares | None:
        """A new `command_token` ends an entry early, because a command may pause or add a job."""
        state = leader.view.state
        entry = self._entries.get(state.job)
        if entry is None or entry.command_token != command_token or now >= entry.expires_at:
            expires_at = now + _MAX_AGE_FRACTION * state.settings.round_seconds
            entry = _Entry(describe_reduced_shares(leader, now), command_token, expires_at)
            self._entries[state.job] = entry
        return entry.shares
