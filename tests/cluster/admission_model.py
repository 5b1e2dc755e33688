"""An exhaustive search of schedules, which asks the production admission rule at each start.

Raft is reduced to one sequence of committed entries. Each reaches any quorum of the running voters,
and is a write, a barrier, a removal or a rejoin. Any replica stops at any time, and reaches any set
of supervisors when it starts. A minority of the disks is wiped, truncated or rolled back, without
any evidence. A schedule is unsafe if a member that lacks an entry can win an election.

After an override, the chosen replica is the only member, and the others have no usable log without
being damaged. Nothing is acknowledged until the joins have made the quorum a majority.
"""

import functools
import itertools
from typing import NamedTuple

from secagg.cluster import admission
from secagg.cluster.admission import Action, DiskCondition, GuardState, Report, get_quorum_size

STOPPED, STARTED, VERIFIED = range(3)
WIPED_INDEX = -1


class Node(NamedTuple):
    """Nodes have no identity, so a state is their sorted tuple."""

    is_member: tuple[bool, ...]
    """After each committed entry."""
    log_index: int
    barrier_index: int
    process: int
    is_damaged: bool = False
    has_override_record: bool = False


def list_subsets(items, min_size=0):
    sizes = range(min_size, len(items) + 1)
    return [subset for size in sizes for subset in itertools.combinations(items, size)]


def list_members(nodes, log_index=-1):
    return [index for index, node in enumerate(nodes) if node.is_member[log_index]]


def has_majority_quorum(nodes, log_index=-1):
    return get_quorum_size(len(list_members(nodes, log_index))) >= get_quorum_size(len(nodes))


def update_node(nodes, index, **changes):
    return (*nodes[:index], nodes[index]._replace(**changes), *nodes[index + 1 :])


def count_recorded_voters(nodes, index, log_index):
    """At a join, the earlier voters record the learner before its promotion."""
    members = set(list_members(nodes, log_index))
    if log_index and nodes[index].is_member[log_index - 1]:
        members &= set(list_members(nodes, log_index - 1))
    return len(members)


def create_report(nodes, index):
    node, name = nodes[index], str(index)
    if node.log_index == WIPED_INDEX:
        return Report(name=name, state=GuardState(), condition=DiskCondition.UNUSABLE)
    members = list_members(nodes, node.barrier_index)
    change_count = sum(
        peer.is_member[log_index] != peer.is_member[log_index + 1]
        for peer in nodes
        for log_index in range(node.barrier_index)
    )
    voter_counts = [count_recorded_voters(nodes, index, i) for i in range(node.barrier_index + 1)]
    quorum_sizes = [get_quorum_size(count) for count in voter_counts]
    growth_index = quorum_sizes.index(quorum_sizes[-1])
    has_grown = growth_index > 0 and node.is_member[growth_index - 1]
    # The chosen replica may take no part in a promotion once three members exist.
    recorded_members = list_members(nodes, min(len(node.is_member) - 1, 2))
    state = GuardState(
        history_id="history",
        barrier_position=(2, node.barrier_index),
        member_names=frozenset(map(str, members)),
        voter_count=voter_counts[-1],
        quorum_index=growth_index - 1 if has_grown else 0,
        membership_id=(change_count,),
    )
    return Report(
        name=name,
        state=state,
        condition=DiskCondition.PRESENT,
        is_running=node.process != STOPPED,
        is_verified=node.process == VERIFIED,
        log_position=(2, node.log_index),
        override_names=frozenset(map(str, recorded_members if node.has_override_record else ())),
    )


def is_admitted(nodes, index, reachable_sets):
    reports = [create_report(nodes, peer) for peer in range(len(nodes))]
    names = [report.name for report in reports]
    return any(
        admission.decide_without_quorum(
            names[index], names, {names[peer]: reports[peer] for peer in (index, *reachable)}
        ).action
        is Action.RESUME
        for reachable in reachable_sets
    )


def commit_entry(nodes, members, holders, recorders=()):
    log_index = len(nodes[0].is_member)
    nodes = [n._replace(is_member=(*n.is_member, i in members)) for i, n in enumerate(nodes)]
    for index in holders:
        nodes[index] = nodes[index]._replace(log_index=log_index)
    for index in recorders:
        nodes[index] = nodes[index]._replace(
            log_index=log_index, barrier_index=log_index, process=VERIFIED, is_damaged=False
        )
    return tuple(nodes)


def list_commits(nodes):
    members = list_members(nodes)
    running = [index for index in members if nodes[index].process != STOPPED]
    for quorum in list_subsets(running, get_quorum_size(len(members))):
        if has_majority_quorum(nodes):
            yield commit_entry(nodes, members, quorum)
            for index in quorum:
                yield commit_entry(nodes, members, quorum, [index])
        for index, node in enumerate(nodes):
            if len(members) == len(nodes):
                yield commit_entry(nodes, set(members) - {index}, quorum)
            if node.process != STOPPED:
                continue
            if index in members and not has_majority_quorum(nodes):
                continue
            yield commit_entry(nodes, {*members, index}, quorum, [*quorum, index])
            if (
                index in members
                and node.log_index != WIPED_INDEX
                and not admission.predates_majority(create_report(nodes, index), len(nodes))
            ):
                after_barrier = commit_entry(nodes, members, quorum, quorum)
                yield update_node(after_barrier, index, process=STARTED)


def list_disk_faults(nodes, index):
    node = nodes[index]
    if node.is_damaged or sum(peer.is_damaged for peer in nodes) < len(nodes) // 2:
        nodes = update_node(nodes, index, is_damaged=True)
        yield update_node(nodes, index, log_index=WIPED_INDEX, barrier_index=0)
        if node.log_index > 0:
            yield update_node(nodes, index, log_index=node.log_index - 1)
        if node.barrier_index > 0:
            yield update_node(nodes, index, barrier_index=0)
            # An entry at which a peer has recorded the members is known to be a barrier.
            for peer in nodes:
                if peer.barrier_index < node.barrier_index and node.is_member[peer.barrier_index]:
                    yield update_node(nodes, index, barrier_index=peer.barrier_index)


def can_lose_entry(nodes):
    """A candidate counts votes by the members in its own log, and gets none from a longer log."""
    if not has_majority_quorum(nodes, max(len(nodes[0].is_member) - 2, 0)):
        return False
    for candidate in nodes:
        if candidate.process != STOPPED and candidate.log_index < len(candidate.is_member) - 1:
            voters = [nodes[index] for index in list_members(nodes, candidate.log_index)]
            votes = [
                v for v in voters if v.process != STOPPED and v.log_index <= candidate.log_index
            ]
            if len(votes) >= get_quorum_size(len(voters)):
                return True
    return False


def list_last_voters(nodes):
    """Return who overrides the others by itself. The search from an override covers the rest."""
    reports = {str(index): create_report(nodes, index) for index in range(len(nodes))}
    return [int(name) for name in reports if admission.is_last_voter(name, reports, reports)]


def can_override_lose_entry(nodes):
    """The last voter must hold every entry, and the other members must be no quorum."""
    members = list_members(nodes)
    return any(
        nodes[index].log_index < len(nodes[index].is_member) - 1
        or len(set(members) - {index}) >= get_quorum_size(len(members))
        for index in list_last_voters(nodes)
    )


def can_resume(nodes):
    """Return whether a quorum starts once all supervisors reach each other.

    A removed member that starts makes no progress, so it yields to the others.
    """
    for index in list_members(nodes):
        if is_admitted(nodes, index, [range(len(nodes))]):
            nodes = update_node(nodes, index, process=STARTED)
    started = [index for index in list_members(nodes) if nodes[index].process != STOPPED]
    return len(started) >= get_quorum_size(len(list_members(nodes)))


def is_deadlocked(nodes):
    usable = [index for index in list_members(nodes) if nodes[index].log_index != WIPED_INDEX]
    return (
        all(node.process == STOPPED for node in nodes)
        and len(usable) >= get_quorum_size(len(nodes))
        and any(nodes[index].log_index == len(nodes[0].is_member) - 1 for index in usable)
        and (has_majority_quorum(nodes, 0) or not any(node.is_damaged for node in nodes))
        and not can_resume(nodes)
    )


def search_schedules(
    replica_count, entry_count, *, starts_after_removal=False, starts_after_override=False
):
    """Return the first unsafe or deadlocked state or None, and the number of states visited."""
    nodes = (Node((True,), 0, 0, VERIFIED),) * replica_count
    if starts_after_override:
        chosen = Node((True,), 0, 0, STOPPED, has_override_record=True)
        nodes = (*(Node((False,), WIPED_INDEX, 0, STOPPED),) * (replica_count - 1), chosen)
    if starts_after_removal:
        members = range(1, replica_count)
        nodes = commit_entry(nodes, members, members, members)
    max_log_length = len(nodes[0].is_member) + entry_count

    @functools.cache
    def can_start(nodes, index):
        peers = [peer for peer in range(replica_count) if peer != index]
        return is_admitted(nodes, index, list_subsets(peers)[::-1])

    def list_successors(nodes):
        if len(nodes[0].is_member) < max_log_length:
            yield from list_commits(nodes)
        observable = tuple(node._replace(is_damaged=False) for node in nodes)
        for index, node in enumerate(nodes):
            if node.process != STOPPED:
                yield update_node(nodes, index, process=STOPPED)
                continue
            yield from list_disk_faults(nodes, index)
            started = tuple(sorted(update_node(nodes, index, process=STARTED)))
            if started not in visited and can_start(observable, index):
                yield started

    visited, pending = {nodes}, [nodes]
    for nodes in pending:
        if can_lose_entry(nodes) or can_override_lose_entry(nodes) or is_deadlocked(nodes):
            return nodes, len(visited)
        for successor in list_successors(nodes):
            if (state := tuple(sorted(successor))) not in visited:
                visited.add(state)
                pending.append(state)
    return None, len(visited)
