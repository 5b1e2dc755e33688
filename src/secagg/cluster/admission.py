"""The pure rule that decides whether a stopped etcd member may start as a voter.

Invariant: the running members that lack an acknowledged write are never a quorum, even if a
minority of the disks lost any part of their data without evidence. `docs/consensus.md` gives the
proof, and `tests/cluster/admission_model.py` searches the schedules.
"""

import enum
from collections.abc import Collection, Mapping
from dataclasses import dataclass

import msgspec

from secagg.cluster.etcd_wal import LogPosition

DiskOrder = tuple[int, LogPosition]
"""The generation and the end of the log. Positions are comparable only within one generation."""

BOOTSTRAP_TERM = 1
"""The term of the entries that etcd writes at first boot, before any election."""

MAX_OVERRIDE_MEMBER_COUNT = 2
"""Up to this many members, the replica that an override chose takes part in every promotion."""

PREDATES_MEMBERS = "predates the members that joined after the override"

_ABSENCE_REMEDY = (
    "Start the unreachable replicas. If one is lost for good, start its successor from "
    "`secagg coordinator replace`"
)
_LOSS_REMEDY = "Follow 'Quorum loss' in docs/operations.md"
_LAST_QUORUM_REMEDY = (
    "Start the unreachable replicas, and the successor of one that is lost for good. If the "
    f"cluster then still waits, the remaining members are no quorum. {_LOSS_REMEDY} in that case"
)
_HOLDER_REMEDY = (
    "If etcd cannot run there, repair that machine, or stop it and start its successor from "
    "`secagg coordinator replace`"
)


class DiskCondition(enum.StrEnum):
    NEW = "new"
    """Initialized, and etcd has never been started on it."""
    PRESENT = "present"
    """Has a log, which may nevertheless be an older state."""
    COPIED = "copied"
    """Has a log, but the files are not the ones that this member wrote."""
    DAMAGED = "damaged"
    """Has a log, but a record of its database is corrupt or missing."""
    REMOVED = "removed"
    """Has the log of a member that its peers have removed."""
    UNUSABLE = "unusable"


class GuardState(msgspec.Struct, frozen=True, kw_only=True):
    """What a replica durably records about its own disk and about its peers' disks."""

    format_version: int = 1
    is_new: bool = False
    generation: int = 0
    """Increased by an operator override. A higher generation supersedes all lower ones."""
    source_order: DiskOrder | None = None
    """Of the disk from which this replica's own override was made. None for a backup."""
    rejected_generations: frozenset[int] = frozenset()
    """The overrides that met a serving majority before a majority had adopted them."""
    history_id: str = ""
    """Random, chosen at first boot. Tells apart two clusters with the same configuration."""
    peer_url: str = ""
    file_identity: tuple[int, int] = (0, 0)
    """The inode and ctime of the anchor file, which a copy of all files does not preserve."""
    is_unchecked_copy: bool = False
    """The database came from a peer in a rejoin, and has not passed a whole scrub."""
    revision: int = 0
    """How far this disk has got. Durable before any peer learns it."""
    log_index: int = 0
    """A committed index that the log has reached."""
    log_term: int = 0
    """The member's term when it recorded `log_index`. 0 means unknown."""
    version_count: int = 0
    """At least the published versions at `log_index`. 0 means unknown."""
    peer_revisions: dict[str, int] = {}
    """The highest `revision` that each peer has reported in this generation."""
    barrier_position: LogPosition = (0, 0)
    member_names: frozenset[str] = frozenset()
    """The voters and the learner around the write at `barrier_position`. Empty means all."""
    voter_count: int = 0
    """After that write, placeholders included. 0 means one for each replica."""
    quorum_index: int = 0
    """The last barrier at which the recorded quorum size grew, as it does after an override."""
    membership_id: tuple[int, ...] = ()
    """The IDs of the last removed member and of the members. No earlier value ever returns."""
    cluster_version: tuple[int, int] = (0, 0)
    """The highest minor version of etcd that this member has seen its cluster run."""
    etcd_version: tuple[int, int, int] = (0, 0, 0)
    """The release that last ran on this disk."""

    @property
    def is_lost(self) -> bool:
        """Whether this stands for a missing or corrupt file."""
        return not (self.peer_url or self.is_new or self.history_id or self.generation)


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """A supervisor's answer to its peers."""

    name: str
    state: GuardState
    condition: DiskCondition
    is_running: bool = False
    """Set before the requests that admit the member, so one of two that start sees the other."""
    is_verified: bool = False
    """The running etcd process has caught up, so it has forgotten nothing that it acknowledged."""
    is_rejoining: bool = False
    blocking_names: frozenset[str] = frozenset()
    """The running members without which this one could start."""
    reachable_names: frozenset[str] = frozenset()
    degradations: dict[str, str] = {}
    """Why each node counts as lost, according to this replica's children."""
    log_position: LogPosition | None = None
    has_unranked_log: bool = False
    """The disk may hold writes that no `log_position` ranks. Only `override.py` reads it."""
    override_names: frozenset[str] = frozenset()
    """Every member that its own override has had, from `OverrideRecord`. Empty means unknown."""


class Action(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()
    RESUME = enum.auto()
    OVERRIDE = enum.auto()
    """Become a cluster of one, which the others join. See `is_last_voter`."""


@dataclass(frozen=True)
class Decision:
    action: Action
    reason: str = ""
    blocking_names: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Membership:
    """No replica outside `names` can have acknowledged a write after `position`."""

    names: frozenset[str]
    quorum_size: int
    position: LogPosition


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def select_current_history(replica_count: int, reports: Mapping[str, Report]) -> dict[str, Report]:
    """Omit the reports of a superseded generation, and of another history than a majority's."""
    generation = max(report.state.generation for report in reports.values())
    current = {name: r for name, r in reports.items() if r.state.generation == generation}
    history_ids = [report.state.history_id for report in current.values()]
    for history_id in filter(None, history_ids):
        if history_ids.count(history_id) >= get_quorum_size(replica_count):
            return {
                name: r for name, r in current.items() if r.state.history_id in (history_id, "")
            }
    return current


def find_history_conflict(
    name: str, replica_count: int, reports: Mapping[str, Report]
) -> str | None:
    """Return why `name` must keep its data and wait: no majority shows its history to be right."""
    current = select_current_history(replica_count, reports)
    if any(
        report.state.generation == reports[name].state.generation for report in current.values()
    ):
        current[name] = reports[name]
    history_ids = {
        peer: report.state.history_id
        for peer, report in sorted(current.items())
        if report.state.history_id
    }
    if len(set(history_ids.values())) > 1:
        return f"the replicas hold unrelated histories: history_ids={history_ids}"
    return None


def get_membership(replica_names: Collection[str], reports: Mapping[str, Report]) -> Membership:
    """Return the most recent record of etcd's members, from the position of its earliest copy."""
    states = [r.state for r in select_current_history(len(replica_names), reports).values()]
    position = max(state.barrier_position for state in states)
    newest = [state for state in states if state.barrier_position == position]
    names = frozenset(name for state in newest for name in state.member_names or replica_names)
    equal_positions = [
        state.barrier_position
        for state in states
        if (state.membership_id, state.member_names) == (newest[0].membership_id, names)
    ]
    return Membership(
        names,
        get_quorum_size(max(state.voter_count or len(replica_names) for state in newest)),
        min(equal_positions, default=position),
    )


def list_verified_peers(name: str, replica_count: int, reports: Mapping[str, Report]) -> set[str]:
    current = select_current_history(replica_count, reports)
    return {peer for peer, report in current.items() if report.is_verified and peer != name}


def _may_elect_itself(report: Report) -> bool:
    """Return whether the log may end while an override had a single voter, whatever its record."""
    is_short = report.log_position and report.log_position[1] < report.state.quorum_index
    return report.state.voter_count == 1 or bool(is_short)


def predates_majority(report: Report, replica_count: int) -> bool:
    """Return whether the member could be elected by less than a majority of the replicas."""
    quorum_size = get_quorum_size(report.state.voter_count or replica_count)
    return _may_elect_itself(report) or quorum_size < get_quorum_size(replica_count)


def _find_unusable_cause(report: Report, current: Mapping[str, Report]) -> str | None:
    if report.condition is DiskCondition.UNUSABLE:
        return "is empty, corrupt or belongs to another address"
    if report.name not in current:
        peer = current[min(current)]
        if peer.state.generation == report.state.generation:
            return "holds an unrelated history"
        return f"is superseded by an operator override that {peer.name} has adopted"
    if report.condition is DiskCondition.NEW:
        return "is from before the first boot"
    usable_peers = [r for r in current.values() if r.condition is not DiskCondition.UNUSABLE]
    max_position = max(peer.log_position or (0, 0) for peer in usable_peers)
    if report.log_position and report.log_position < max_position and _may_elect_itself(report):
        return PREDATES_MEMBERS
    return None


def _find_rollback_evidence(report: Report, current: Mapping[str, Report]) -> str | None:
    if report.is_verified:
        return None
    if report.log_position and report.log_position[1] < report.state.log_index:
        return (
            f"has a truncated log (index={report.log_position[1]}, "
            f"expected at least {report.state.log_index})"
        )
    for peer in current.values():
        recorded_revision = peer.state.peer_revisions.get(report.name, 0)
        if recorded_revision > report.state.revision:
            return (
                f"is an older copy (revision={report.state.revision}, "
                f"but {peer.name} recorded revision={recorded_revision})"
            )
    return None


def find_disk_error(report: Report, current: Mapping[str, Report]) -> str | None:
    """Return the evidence against the disk of `report`. `current` is the current history."""
    causes = {
        DiskCondition.COPIED: "is a restored copy",
        DiskCondition.DAMAGED: "has a corrupt or missing record",
        DiskCondition.REMOVED: "belongs to a removed member",
    }
    return (
        _find_unusable_cause(report, current)
        or _find_rollback_evidence(report, current)
        or causes.get(report.condition)
    )


def _list_required_names(
    replica_names: Collection[str], membership: Membership, reports: Mapping[str, Report]
) -> frozenset[str]:
    """Return the replicas that must answer, so that an intact disk shows any later member.

    Until its quorum is a majority, all disks of an override can be snapshots, and any replica can
    have joined since. Only the chosen replica's `override_names` exclude that.
    """
    if membership.quorum_size >= get_quorum_size(len(replica_names)):
        return membership.names
    for report in select_current_history(len(replica_names), reports).values():
        if 0 < len(report.override_names) <= MAX_OVERRIDE_MEMBER_COUNT:
            return membership.names | report.override_names
    return frozenset(replica_names)


def _has_all_writes(
    name: str, replica_names: Collection[str], membership: Membership, reports: Mapping[str, Report]
) -> bool:
    """Return whether each quorum that acknowledged a write has an intact disk among `reports`.

    With a member absent, that needs verified members in every quorum. If they are a quorum
    themselves, they must apply a barrier instead, because an absent leader may be about to commit.
    """
    replica_count = len(replica_names)
    unverified_names = membership.names - list_verified_peers(name, replica_count, reports)
    return _list_required_names(replica_names, membership, reports) <= reports.keys() or (
        len(membership.names) < replica_count and len(unverified_names) < membership.quorum_size
    )


def can_restart(name: str, replica_names: Collection[str], reports: Mapping[str, Report]) -> bool:
    """Return whether the running member `name` could start again without an absent replica."""
    membership = get_membership(replica_names, reports)
    verified_names = list_verified_peers(name, len(replica_names), reports)
    return len(verified_names) >= membership.quorum_size or _has_all_writes(
        name, replica_names, membership, reports
    )


def is_last_voter(name: str, replica_names: Collection[str], reports: Mapping[str, Report]) -> bool:
    """Return whether `name` is in every quorum, and the other members have all lost their disks.

    No quorum can then run to add a member. With a majority of the disks intact, that of `name` is
    among them and has every write, so its override loses none.
    """
    majority_size = get_quorum_size(len(replica_names))
    current = select_current_history(len(replica_names), reports)
    membership = get_membership(replica_names, reports)
    usable = {peer: r for peer, r in reports.items() if not _find_unusable_cause(r, current)}
    own_position = reports[name].log_position or (0, 0)
    max_position = max((r.log_position or (0, 0) for r in usable.values()), default=(0, 0))
    for peer in membership.names & usable.keys():
        if usable[peer].condition is DiskCondition.REMOVED:  # A snapshot from before its rejoin.
            del usable[peer]
    return (
        len(reports) == len(replica_names)
        and len(membership.names) == membership.quorum_size == majority_size
        and membership.names & usable.keys() == {name}
        and not find_disk_error(reports[name], current)
        and not predates_majority(reports[name], len(replica_names))
        and sum(not _find_rollback_evidence(r, current) for r in usable.values()) >= majority_size
        and own_position == max_position
    )


def _precedes_first_election(report: Report) -> bool:
    return (
        not report.state.history_id
        and not report.state.generation
        and (report.log_position or (0, 0))[0] <= BOOTSTRAP_TERM
    )


def _decide_first_boot(replica_names: Collection[str], reports: Mapping[str, Report]) -> Decision:
    """A new disk can be a copy from before the first boot, which only an absent replica knows."""
    if len(reports) < len(replica_names):
        reason = f"first boot requires all {len(replica_names)} replicas"
        return Decision(Action.WAIT, f"{reason}; reachable: {sorted(reports)}")
    quorum_size = get_quorum_size(len(replica_names))
    if sum(r.condition is not DiskCondition.UNUSABLE for r in reports.values()) < quorum_size:
        return Decision(Action.WAIT, f"first boot requires {quorum_size} new disks. {_LOSS_REMEDY}")
    return Decision(Action.BOOTSTRAP)


def decide_without_quorum(
    name: str, replica_names: Collection[str], reports: Mapping[str, Report]
) -> Decision:
    """Decide for replica `name` while no running quorum has applied a barrier for it.

    `reports` holds the reachable replicas, `name` included, each with its `log_position`.
    """
    if reports[name].condition is DiskCondition.NEW and all(
        _precedes_first_election(report) for report in reports.values()
    ):
        return _decide_first_boot(replica_names, reports)
    if is_last_voter(name, replica_names, reports):
        return Decision(Action.OVERRIDE)

    majority_size = get_quorum_size(len(replica_names))
    current = select_current_history(len(replica_names), reports)
    membership = get_membership(replica_names, reports)
    present = [report for report in reports.values() if report.name in membership.names]
    usable = {r.name: r for r in present if not _find_unusable_cause(r, current)}
    lost_count = sum(
        r.name not in usable or bool(_find_rollback_evidence(r, current)) for r in present
    )
    if name not in usable:
        cause = "rejoining requires a running quorum"
    elif len(usable) < membership.quorum_size or lost_count >= majority_size:
        cause = f"fewer than {membership.quorum_size} usable replicas"
    elif len(reports) < majority_size:
        cause = f"fewer than {majority_size} replicas have rejoined"
    elif not _has_all_writes(name, replica_names, membership, reports):
        cause = "no reachable replica can vouch that no later write exists"
        if membership.quorum_size < majority_size:
            cause = "the override may already have taken effect on an unreachable replica"
    else:
        return _compare_logs(name, replica_names, membership, reports, usable)

    findings = [
        f"the disk of {peer} {disk_error}"
        for peer in sorted(reports)
        if (disk_error := find_disk_error(reports[peer], current))
    ]
    findings += [f"{peer} is no member" for peer in sorted(current.keys() - membership.names)]
    findings += [f"{peer} is unreachable" for peer in sorted(replica_names) if peer not in reports]
    required_names = _list_required_names(replica_names, membership, reports)
    is_complete = required_names <= reports.keys() and len(reports) >= majority_size
    absent_count = len(membership.names) - len(present)
    if absent_count and len(usable) + absent_count <= membership.quorum_size:
        remedy = _LAST_QUORUM_REMEDY
    elif not is_complete:
        remedy = _ABSENCE_REMEDY
    elif len(usable) < membership.quorum_size or lost_count >= majority_size:
        remedy = _LOSS_REMEDY
    else:
        remedy = "The other replicas start first"
        if any(finding.endswith(PREDATES_MEMBERS) for finding in findings):
            remedy += f". If they elect no leader: {_LOSS_REMEDY}"
    return Decision(Action.WAIT, f"{cause}: {'; '.join(findings)}. {remedy}")


def _compare_logs(
    name: str,
    replica_names: Collection[str],
    membership: Membership,
    reports: Mapping[str, Report],
    usable: Mapping[str, Report],
) -> Decision:
    """The most recent log holds every write. The members that may run without it are no quorum."""
    positions = {peer: report.log_position or (0, 0) for peer, report in usable.items()}
    holders = {peer for peer in usable if positions[peer] == max(positions.values())}
    sound_names = {peer for peer in usable if not find_disk_error(usable[peer], usable)}
    disk_error = find_disk_error(usable[name], usable)
    if disk_error and len(sound_names) >= membership.quorum_size and holders & sound_names:
        return Decision(Action.WAIT, f"the disk of {name} {disk_error}, so the others start first")
    if name in holders:
        return Decision(Action.RESUME)

    # An older log has an older list of voters: removed ones, or fewer after an override.
    voters = membership.names if positions[name] >= membership.position else replica_names
    quorum_size = get_quorum_size(reports[name].state.voter_count or len(replica_names))
    lagging_names = {
        peer
        for peer in set(voters) - holders - {name}
        if peer not in reports or reports[peer].is_running
    }
    if len(lagging_names) + 1 < min(quorum_size, get_quorum_size(len(replica_names))):
        return Decision(Action.RESUME)
    reason = f"replicas with longer logs elect a leader first: {', '.join(sorted(holders))}"
    if absent_names := sorted(lagging_names - reports.keys()):
        reason += "".join(f"; {peer} is unreachable" for peer in absent_names)
    reason += f". {_ABSENCE_REMEDY if absent_names else _HOLDER_REMEDY}"
    # With a member absent, one that stopped could not start again.
    blocking_names = frozenset() if absent_names else frozenset(lagging_names)
    return Decision(Action.WAIT, reason, blocking_names)
