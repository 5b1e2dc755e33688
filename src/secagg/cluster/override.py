"""What the peers must not hold when an operator makes one disk or a backup the cluster's state."""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from secagg.cluster.admission import DiskOrder, GuardState, Report, get_quorum_size
from secagg.cluster.disk_bounds import DiskBounds
from secagg.cluster.etcd_database import read_applied_index
from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.etcd_wal import LogPosition, read_log_position
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.peers import CONNECTION_TIMEOUT_SECONDS, PeerClient
from secagg.configuration import NodeConfig, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.identity.tls import create_peer_client_context


@dataclass(frozen=True)
class PeerSummary:
    generation: int = 0
    """The highest of any reachable peer."""
    unreachable_names: tuple[str, ...] = ()


@dataclass(frozen=True)
class StoreSummary:
    """What `recover` has read from the copy of its own disk."""

    head_version: int
    is_damaged: bool
    """The store may lack writes of its log or of its checkpoint."""
    is_state_rebuilt: bool = False
    corrupt_keys: Sequence[str] = ()
    """Of the records that could be neither corrected nor rebuilt."""


def find_serving_majority(config: NodeConfig, reports: Collection[Report]) -> str | None:
    names = sorted(report.name for report in reports if report.is_verified)
    if len(names) < get_quorum_size(len(config.replicas)):
        return None
    return f"{', '.join(names)} are a serving majority"


def list_rejected_generations(config: NodeConfig, reports: Collection[Report]) -> frozenset[int]:
    """Return the generations among `reports` whose override has met a serving majority.

    A rejection outlasts that majority, whose next restart would otherwise discard its writes. It
    does not apply to a generation that a majority has joined, which has discarded its logs.
    """
    states = [report.state for report in reports]
    majority_size = get_quorum_size(len(config.replicas))
    pending_generations = {state.generation for state in states} - {
        state.generation for state in states if get_quorum_size(state.voter_count) >= majority_size
    }
    return frozenset(
        generation
        for generation in pending_generations
        if any(generation in state.rejected_generations for state in states)
        or find_serving_majority(config, [r for r in reports if r.state.generation < generation])
    )


def find_override_delay(own_report: Report, reports: Collection[Report]) -> str | None:
    """Return why the etcd of a new override must not start: it would stop a verified peer's etcd.

    Such a peer may belong to a majority that this replica does not reach. At its next poll it
    either rejects the override or stops its member.
    """
    state = own_report.state
    names = sorted(
        r.name for r in reports if r.is_verified and r.state.generation < state.generation
    )
    if state.voter_count != 1 or not names:
        return None
    return (
        f"this disk holds an override, but the previous cluster still runs on {', '.join(names)}, "
        "which must be able to reach this replica's supervisor port"
    )


def _find_later_version(report: Report, backup_version: int) -> str | None:
    """Each log entry after the last count of the versions may have published one."""
    state = report.state
    if not state.version_count or report.log_position is None:
        return "has an unknown version"
    version = state.version_count - 1
    if version > backup_version:
        return f"has version {version}"
    if report.log_position[1] < state.log_index:  # A truncated log gives no upper bound.
        return f"has version {version} or later"
    max_version = version + report.log_position[1] - state.log_index
    if max_version > backup_version:
        return f"has a version from {version} to {max_version}"
    return None


def get_disk_order(state: GuardState, log_position: LogPosition | None) -> DiskOrder | None:
    """An override that nobody has joined is only as recent as its source. None for a backup."""
    if len(state.member_names) == 1:
        return state.source_order
    term, index = log_position or (0, 0)
    if index < state.log_index:  # The log is truncated, and an override uses the database.
        term, index = max(term, state.log_term, state.barrier_position[0]), state.log_index
    return state.generation, (term, index)


def read_disk_order(node: NodeDirectory) -> DiskOrder | None:
    """Also return None without a log or without a guard state."""
    disk = GuardedDisk(node)
    log_position = read_log_position(disk.etcd_directory)
    if log_position is None or (state := disk.read_state()).is_lost:
        return None
    return get_disk_order(state, log_position)


def _is_log_truncated(state: GuardState, log_position: LogPosition | None) -> bool:
    return log_position is not None and log_position[1] < state.log_index


def _list_candidate_disks(node: NodeDirectory, reports: Collection[Report]) -> list[Report]:
    """Return the peer with the most recent log, and each one that its log does not rank."""
    rejected_generations = list_rejected_generations(node.config, reports)
    usable = {
        report.name: report
        for report in reports
        if report.log_position  # Also if etcd exits on that disk, which `recover` may still read.
        and report.state.generation not in rejected_generations
    }
    orders = {name: get_disk_order(r.state, r.log_position) for name, r in usable.items()}
    logs = sorted((order, name) for name, order in orders.items() if order)
    names = [name for _, name in logs[-1:]] + sorted(n for n in orders if orders[n] is None)
    names += [
        name
        for (generation, _), name in logs[:-1]
        if generation == logs[-1][0][0]
        and _is_log_truncated(usable[name].state, usable[name].log_position)
    ]
    return [usable[name] for name in names] + [r for r in reports if r.has_unranked_log]


def _get_min_log_position(
    state: GuardState, log_position: LogPosition | None
) -> LogPosition | None:
    order = get_disk_order(state, log_position)
    return log_position if state.is_lost else order and order[1]


def _describe_unranked_log(peer: Report) -> str:
    return "has lost its guard.json" if peer.state.is_lost else "cannot use its log"


def _compare_store(
    node: NodeDirectory, store: StoreSummary, peer: Report, bounds: DiskBounds
) -> str | None:
    """Like `_compare_disk`, but if either disk is damaged, versions rank before log positions."""
    disk = GuardedDisk(node)
    state, log_position = disk.read_state(), read_log_position(disk.etcd_directory)
    own_order = read_disk_order(node)
    peer_order = None if peer.has_unranked_log else get_disk_order(peer.state, peer.log_position)
    is_damaged = (
        store.is_damaged
        or _is_log_truncated(state, log_position)
        or _is_log_truncated(peer.state, peer.log_position)
    )
    if state.generation in state.rejected_generations or (
        own_order and peer_order and (own_order[0] != peer_order[0] or not is_damaged)
    ):
        if store.is_state_rebuilt and own_order == peer_order:
            return "has the same log, and this disk's state record is corrupt"
        return _compare_disk(node, peer, None)
    own_position = _get_min_log_position(state, log_position)
    peer_position = _get_min_log_position(
        peer.state, bounds.log_position if peer.has_unranked_log else peer.log_position
    )
    # At the same version, the longer log may have later commands. A backup has no position.
    has_longer_log = own_position and peer_position and peer_position > own_position
    if own_position and peer.state.generation == state.generation:
        # Without a log, a position is the checkpoint's, which can be behind the database.
        applied_index = read_applied_index(disk.etcd_directory)
        if log_position is None and peer_position and applied_index > peer_position[1]:
            has_longer_log = False  # This database has every committed entry of that log.
        own_index = max(own_position[1], applied_index)
        has_longer_log = has_longer_log or bounds.applied_index > own_index
    min_later_version = store.head_version + (0 if has_longer_log else 1)
    if peer.state.version_count > min_later_version:
        return f"has a more recent disk than {node.config.name}"
    if bounds.max_version is None:
        return "has an unknown version"
    if bounds.max_version < min_later_version:
        return None
    damage = f"{_describe_unranked_log(peer)}, but " if peer.has_unranked_log else ""
    log_note = " and a longer log" if has_longer_log else ""
    return f"{damage}has a record of version {bounds.max_version}{log_note}"


def _compare_disk(node: NodeDirectory, peer: Report, backup_version: int | None) -> str | None:
    """Return the evidence that `peer` may be more recent than the source of the override."""
    if peer.has_unranked_log:
        return f"{_describe_unranked_log(peer)}, but has a store that may be more recent"
    if backup_version is None:
        state = GuardedDisk(node).read_state()
        own_order = read_disk_order(node)
        peer_order = get_disk_order(peer.state, peer.log_position)
        if state.generation in state.rejected_generations:
            is_more_recent = True
        elif own_order is None and state.version_count:
            return _compare_disk(node, peer, state.version_count - 1)
        elif peer_order is None:
            is_more_recent = not 0 < peer.state.version_count <= state.version_count
        else:
            is_more_recent = own_order is None or peer_order > own_order
        return f"has a more recent disk than {node.config.name}" if is_more_recent else None
    finding = _find_later_version(peer, backup_version)
    return finding and f"{finding}, and the backup {backup_version}"


def _describe_corrupt_records(node: NodeDirectory, store: StoreSummary, peer: Report) -> str:
    """`peer` is the most recent one, and no more recent than `node`."""
    name, order = node.config.name, read_disk_order(node)
    finding = (
        f"this disk has {len(store.corrupt_keys)} corrupt record(s), such as "
        f"key={store.corrupt_keys[0]!r}, and {peer.name} may have an intact copy. This disk has "
        f"version {store.head_version}"
    )
    has_same_log = (
        not (store.is_damaged or peer.has_unranked_log)
        and order == (peer.state.generation, peer.log_position)
        and peer.log_position == read_log_position(GuardedDisk(node).etcd_directory)
    )
    remedy = "stop every replica and repeat this command, which gives up those records"
    if has_same_log:
        return (
            f"{finding}. Leave {name} stopped, stop {peer.name}, which has the same log, and run "
            f"`secagg coordinator recover` there. If that fails, {remedy}"
        )
    return (
        f"{finding}, and {peer.name} may lack its latest writes. To keep those writes, save a copy "
        f"of data/consensus on {peer.name}, then {remedy}"
    )


def find_override_refusal(
    node: NodeDirectory,
    reports: Collection[Report],
    backup_version: int | None,
    store: StoreSummary | None = None,
    bounds: Mapping[str, DiskBounds] | None = None,
) -> str | None:
    """`backup_version` is the newest version of the backup, or None for the disk of `node`."""
    if majority := find_serving_majority(node.config, reports):
        return (
            f"{majority}, and would lose their data. Start {node.config.name}, which catches up "
            "by itself; to discard their data, stop them first"
        )
    candidates = _list_candidate_disks(node, reports)
    for peer in candidates:
        if store is None:
            if finding := _compare_disk(node, peer, backup_version):
                return (
                    f"{peer.name} {finding}: stop {peer.name} and run `secagg coordinator recover` "
                    "there. If that fails or prints an earlier version than the backup's, or to "
                    "discard its data, repeat this command while it is stopped"
                )
        elif finding := _compare_store(
            node, store, peer, (bounds or {}).get(peer.name, DiskBounds())
        ):
            # Only `recover` opens a store, so the one on the peer must be able to ask this replica.
            return (
                f"{peer.name} {finding}. This disk has version {store.head_version}. Start "
                f"{node.config.name} again, and wait until it logs `supervisor is waiting`. "
                f"Then stop {peer.name} and run `secagg coordinator recover` there, which compares "
                "both. If that refuses too, stop both and recover the one with the later version, "
                "or either if they are equal. If it fails, or to discard its data, repeat this "
                "command while both are stopped"
            )
    if store and store.corrupt_keys and candidates:
        return _describe_corrupt_records(node, store, candidates[0])
    return None


async def _fetch_peer_bounds(node: NodeDirectory, names: Collection[str]) -> dict[str, DiskBounds]:
    peers = PeerClient(node.config, create_peer_client_context(node))
    try:
        return await peers.fetch_bounds(names)
    finally:
        await peers.close()


async def _fetch_peer_reports(node: NodeDirectory) -> dict[str, Report]:
    if not runs_etcd_member(node.config):
        return {}
    peers = PeerClient(node.config, create_peer_client_context(node))
    try:
        names = [replica.name for replica in node.config.replicas]
        reports, log_reports = await asyncio.gather(
            peers.fetch_reports(names, timeout_seconds=CONNECTION_TIMEOUT_SECONDS),
            peers.fetch_reports(names, with_log_position=True),
        )
    finally:
        await peers.close()
    # A peer whose disk fails or stalls answers only the request that does not read its log.
    return {name: replace(r, has_unranked_log=True) for name, r in reports.items()} | log_reports


def _get_max_generation(reports: Collection[Report]) -> int:
    return max((report.state.generation for report in reports), default=0)


async def fetch_peer_generation(node: NodeDirectory) -> int:
    """Return the highest generation of any reachable peer, which a new override must exceed."""
    return _get_max_generation((await _fetch_peer_reports(node)).values())


async def check_override(
    node: NodeDirectory, backup_version: int | None, store: StoreSummary | None = None
) -> PeerSummary:
    """Raise `ConfigurationError` beside a serving majority or a reachable, more recent disk."""
    reports = await _fetch_peer_reports(node)
    bounds = await _fetch_peer_bounds(node, reports) if store and reports else {}
    if refusal := find_override_refusal(node, reports.values(), backup_version, store, bounds):
        raise ConfigurationError(f"nothing was changed, because {refusal}")
    names = [replica.name for replica in node.config.replicas if replica.name != node.config.name]
    return PeerSummary(
        _get_max_generation(reports.values()), tuple(name for name in names if name not in reports)
    )
