"""The leader commits a change of the archived groups once a majority of replicas has voted."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from secagg.protocol.archive import ArchiveMode, ArchiveVote, create_ranges, list_groups
from secagg.protocol.jobs import get_job_key
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.wire import encode
from secagg.storage.archive.groups import count_movable_groups

VOTE_PATH = "/v1/archive/votes"


def count_votes(
    state: ClusterState, votes: Iterable[ArchiveVote], majority_size: int
) -> Proposal | None:
    """`votes` has at most one item for each replica. Return None if they change nothing."""
    if (policy := state.archive_policy) is None:
        return None
    counts = Counter(
        (vote.destinations, group)
        for vote in votes
        if (vote.recovery_nonce, vote.policy_serial) == (state.recovery_nonce, policy.serial)
        for group in vote.groups
    )
    confirmed = {group for (_, group), count in counts.items() if count >= majority_size}
    groups = set(list_groups(state.archived_groups))
    if policy.mode is ArchiveMode.MOVE:
        movable_count = count_movable_groups(state.head_manifest.version)
        groups.update(group for group in confirmed if group < movable_count)
    elif policy.mode is ArchiveMode.RECALL:
        groups -= confirmed
    if (ranges := create_ranges(groups)) == state.archived_groups:
        return None
    # Only an entry with a record joins the chain, which backups copy and which is kept for ever.
    key = get_job_key(state.job, f"secagg/archive/{state.sequence_number:020d}")
    return Proposal(replace(state, archived_groups=ranges), records={key: encode(ranges)})
