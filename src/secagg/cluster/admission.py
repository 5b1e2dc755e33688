"""Pure rules that decide whether a stopped etcd member may start as a voter.

Invariant: every quorum of running voters contains a log with every acknowledged write, even if
one disk was rolled back without leaving any evidence. `docs/consensus.md` gives the argument.
"""

import enum
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import msgspec

from secagg.cluster.etcd_wal import LogPosition

BOOTSTRAP_TERM = 1
"""The term of the entries that etcd writes at first boot, before any election."""


class DiskCondition(enum.StrEnum):
    NEW = "new"
    """Initialized, and etcd has never been started on it."""
    PRESENT = "present"
    """Has a log, which may nevertheless be an older state."""
    COPIED = "copied"
    """Has a log, but the files are not the ones that this member wrote."""
    UNUSABLE = "unusable"


class GuardState(msgspec.Struct, frozen=True, kw_only=True):
    """What a replica durably records about its own disk and about its peers' disks."""

    format_version: int = 1
    is_new: bool = False
    generation: int = 0
    """Increased by an operator override. A higher generation supersedes all lower ones."""
    is_forced: bool = False
    """An override is in progress: this disk is authoritative until a majority has joined it."""
    history_id: str = ""
    """Random, chosen at first boot. Tells apart two clusters with the same configuration."""
    peer_url: str = ""
    file_identity: tuple[int, int] = (0, 0)
    """The inode and ctime of the anchor file, which no file-level copy preserves."""
    revision: int = 0
    """How far this disk has got. Durable before any peer learns it."""
    peer_revisions: dict[str, int] = {}
    """The highest `revision` that each peer has reported in this generation."""
    active_names: frozenset[str] = frozenset()
    """The replicas that were reachable at the last barrier, a write at `barrier_revision`."""
    barrier_revision: int = 0
    cluster_version: tuple[int, int] = (0, 0)
    """The highest minor version of etcd that this member has seen its cluster run."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """A supervisor's answer to its peers."""

    name: str
    state: GuardState
    condition: DiskCondition
    is_running: bool = False
    is_verified: bool = False
    """Caught up during this supervisor's lifetime, so the disk cannot be an older state."""
    is_rejoining: bool = False
    reachable_names: frozenset[str] = frozenset()
    degradations: dict[str, str] = {}
    """Why each node counts as lost, according to this replica's children."""
    log_position: LogPosition | None = None


class Action(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()
    RESUME = enum.auto()


@dataclass(frozen=True)
class Decision:
    action: Action
    reason: str = ""


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def find_disk_error(report: Report, reports: Mapping[str, Report]) -> str | None:
    """Return why the disk of `report` is known to be unfit to vote, or None."""
    if report.condition is DiskCondition.UNUSABLE:
        return "is empty, corrupt or belongs to another address"
    for peer in reports.values():
        if peer.state.generation > report.state.generation:
            return f"is superseded by an operator override that {peer.name} has adopted"
    if report.condition is DiskCondition.NEW:
        return "is from before the first boot"
    for peer in reports.values():
        recorded_revision = peer.state.peer_revisions.get(report.name, 0)
        if (
            not report.is_verified
            and peer.state.generation == report.state.generation
            and recorded_revision > report.state.revision
        ):
            return (
                f"is an older copy (revision={report.state.revision}, "
                f"but {peer.name} recorded revision={recorded_revision})"
            )
    return None


def find_history_conflict(reports: Mapping[str, Report]) -> str | None:
    generation = max(report.state.generation for report in reports.values())
    history_ids = {
        name: report.state.history_id
        for name, report in sorted(reports.items())
        if report.state.history_id and report.state.generation == generation
    }
    if len(set(history_ids.values())) > 1:
        return f"the replicas hold unrelated histories: history_ids={history_ids}"
    return None


def _precedes_first_election(report: Report) -> bool:
    return (
        not report.state.history_id
        and not report.state.generation
        and (report.log_position or (0, 0))[0] <= BOOTSTRAP_TERM
    )


def decide_without_quorum(
    name: str, replica_names: Sequence[str], reports: Mapping[str, Report]
) -> Decision:
    """Decide for replica `name` while no running quorum can vouch for it.

    `reports` holds the reachable replicas, `name` included, each with its `log_position`.
    """
    quorum_size = get_quorum_size(len(replica_names))
    if reports[name].condition is DiskCondition.NEW and all(
        _precedes_first_election(report) for report in reports.values()
    ):
        if sum(r.condition is not DiskCondition.UNUSABLE for r in reports.values()) >= quorum_size:
            return Decision(Action.BOOTSTRAP)
        return Decision(
            Action.WAIT,
            f"first boot requires {quorum_size} new replicas; reachable: {sorted(reports)}",
        )

    disk_errors = {
        peer: disk_error
        for peer in reports
        if (disk_error := find_disk_error(reports[peer], reports))
    }
    copied_names = {peer for peer in reports if reports[peer].condition is DiskCondition.COPIED}
    # Moved or re-owned files also look copied, so copies may vote if nothing else can form a
    # quorum and every replica is present to contradict them.
    original_count = len(reports.keys() - disk_errors.keys() - copied_names)
    if original_count >= quorum_size or len(reports) < len(replica_names):
        disk_errors = dict.fromkeys(copied_names, "is a restored copy") | disk_errors
    candidates = [report for report in reports.values() if report.name not in disk_errors]
    absent_names = set(replica_names) - reports.keys()
    findings = [
        f"the disk of {peer} {disk_error}" for peer, disk_error in sorted(disk_errors.items())
    ]
    findings += [f"{peer} is unreachable" for peer in sorted(absent_names)]
    summary = "; ".join(findings)

    if name in disk_errors:
        return Decision(Action.WAIT, f"rejoining requires a running quorum: {summary}")
    if len(candidates) < quorum_size:
        return Decision(Action.WAIT, f"fewer than {quorum_size} usable replicas: {summary}")

    active_names = _get_last_active_names(candidates) or set(replica_names)
    has_unverified_disk = any(not r.is_verified and r.name in active_names for r in candidates)
    lost_disk_count = max(len(active_names & disk_errors.keys()), int(has_unverified_disk))
    if len(active_names & absent_names) + lost_disk_count >= quorum_size:
        return Decision(
            Action.WAIT,
            f"no reachable replica can vouch that no later write exists: {summary}",
        )
    if name in _select_voters(candidates, quorum_size):
        return Decision(Action.RESUME)
    return Decision(Action.WAIT, "replicas with longer logs elect a leader first")


def _get_last_active_names(candidates: Sequence[Report]) -> set[str]:
    states = [report.state for report in candidates]
    revision = max(state.barrier_revision for state in states)
    return {name for s in states if s.barrier_revision == revision for name in s.active_names}


def _select_voters(candidates: Sequence[Report], quorum_size: int) -> set[str]:
    """Select the most recent logs, and too few others to form a quorum without one of them."""
    positions = {report.name: report.log_position or (0, 0) for report in candidates}
    best_position = max(positions.values())
    lagging = sorted(
        (report for report in candidates if positions[report.name] < best_position),
        key=lambda report: (report.is_running, positions[report.name], report.name),
        reverse=True,
    )
    return positions.keys() - {report.name for report in lagging[quorum_size - 1 :]}
