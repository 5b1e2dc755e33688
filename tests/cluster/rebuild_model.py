"""A search of the schedules of commits, joins, rebuilds and recoveries, on the production rules.

    python -m tests.cluster.rebuild_model --replica-count 5 --entry-count 3

Every decision comes from `secagg.cluster.rebuild_rules`. The model supplies the environment:

- etcd orders the entries of a generation. It may commit at any time after its launch, even without
  a quorum, and the leader may then add or remove any one member. That covers every removal timeout.
- There is no network and no clock. An entry or a report may take any route, and a rebuild may begin
  at any time, also beside running replicas. That covers every relay and every timeout of a stall.
- Each step is one replica's durable write or one message, and any step may be omitted for ever,
  which is a crash before it. A restart is part of that replica's next step.
- A minority of the disks is faulty. Such a disk returns its `disk` mask and any other entries. Once
  it has caught up, it is intact, and any disk may take its place, then or later.
- One participant of a rebuild may have run again since it was read. It then contributes any
  entries and never confirms.
- One participant may be unable to store, and only confirms. Its disk stays intact.
- The supervisor of each intact disk has verified it, which only permits more rebuilds.
- `recover` first copies a chain and then writes its entry, and may crash in between or before it
  creates its token. The token may also never be used, as after a reboot.
- A disk that missed a recovery counts as faulty until it has caught up. Alternatively it is intact,
  and either the recovered disk returns to any state since the command, or one member's is wiped.
- A recovery has read only its sources, and must not take effect beside an intact disk with a
  released record that is in the history of none of them. The command reaches no running replica,
  except that with `has_disk_nonces` it reads the empty ones.
- Beside a recovery entry, a wiped disk may instead show a file copy of any earlier entries.

The model omits single replicas, gaps, `lost_id`, the deletion of other branches, and how `recover`
ranks an unused recovery by its versions. Tests on real processes cover those.

A set of entries is a bit mask of their indexes. Replicas have no names, and each state sorts them.
"""

import argparse
import enum
import functools
import itertools
import random
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from secagg.cluster import rebuild_rules as rules
from secagg.storage.ledger.entry import EntryHeader, EntryId, Review

STOPPED = -1
NAMES = "abcde"


class Safeguard(enum.Enum):
    """The rules that are steps of the protocol instead of functions."""

    CONFIRM_NONCE = "A participant that has run since its offer does not confirm."
    CONFIRM_ALL = "etcd starts only after every participant has confirmed."
    STORE_CHAIN = "A replica stores the chain before it acknowledges an entry."
    FENCE_GENERATION = "A replica acknowledges only entries of the generation in which it runs."
    COUNT_VOTERS = "Only members of both an entry and its predecessor count."
    REMOVE_IN_TWO_STEPS = "A replica stops voting one entry before it stops being a member."
    FIX_QUORUM_ONCE = "The token of a recovery names one majority, and never another."
    POLL_FOR_JOIN = "A peer that vouches for a running majority polls it after the join began."
    MARK_WHOLE_CHAIN = "An empty disk counts as a ledger only once it has the whole chain."
    REPLACE_DISK_NONCE = "A supervisor replaces its disk nonce whenever it stores an entry."


class Bounds(NamedTuple):
    replica_count: int = 3
    entry_count: int = 3
    """Of the entries after the initial one."""
    recovery_count: int = 0
    has_stale_offers: bool = True
    has_full_disks: bool = True
    removed: Safeguard | None = None
    has_all_members: bool = True
    """Otherwise the initial entry omits one replica, whose disk is intact."""
    has_disk_nonces: bool = False


class Entry(NamedTuple):
    generation: int
    offset: int
    recovery_ids: tuple
    has_records: bool
    start: int
    """The index of its generation's start entry. A recovery entry names itself."""
    history: int
    chain: int
    """Its predecessors with records."""
    review: Review | None = None
    reviewed: int = 0
    """In a recovery entry, the histories of the command's sources."""


class Replica(NamedTuple):
    is_faulty: bool
    disk: int
    running: int
    member_of: int
    voter_of: int
    """The entries that count its acknowledgement, and the start entries that need it."""
    listed_voter_of: int
    """The entries that name it as a voter. Unlike `voter_of`, it keeps the complete ones."""
    acknowledged: int = 0
    """Only of entries that are not yet complete."""
    offers: int = 0
    """The start entries that name its current nonce."""
    token: int = 0
    """The recovery entry for which it holds the token."""
    quorum_of: int = 0
    """The recovery entries whose token names it."""
    rejections: int = 0
    is_wiped: bool = False
    read_by: int = 0
    """The recovery entries whose command has read its disk nonce. It stands for that nonce."""
    is_revoked: bool = False
    """Only `test_revoked_member_model.py` sets it."""


class State(NamedTuple):
    entries: tuple
    replicas: tuple
    complete: int = 1
    """The released entries, and the start entries whose etcd has been launched."""
    released: int = 0
    adoption: int = 0
    """The start entry with which the last recovery took effect. It overrides earlier ones."""
    rejected: int = 0
    requires_all: bool = True
    """False without `Safeguard.CONFIRM_ALL`."""
    is_damaged: bool = False
    """A majority of the disks is lost, and no recovery has taken effect since."""


class InvariantError(Exception):
    pass


@functools.cache
def list_bits(mask):
    return tuple(index for index in range(mask.bit_length()) if mask >> index & 1)


@functools.cache
def list_submasks(mask):
    return tuple(item for item in range(mask + 1) if item & mask == item)


def update_replica(state, index, **changes):
    replicas = list(state.replicas)
    replicas[index] = replicas[index]._replace(**changes)
    return state._replace(replicas=tuple(replicas))


def normalize_state(state):
    """Forget the progress of the rebuilds that can no longer launch, and sort the replicas."""
    start_mask = sum(1 << index for index, entry in enumerate(state.entries) if not entry.offset)
    failed = 0
    for item in state.replicas:
        failed |= item.voter_of & start_mask & ~item.acknowledged & ~item.offers
    replicas = state.replicas
    if failed and state.requires_all:
        replicas = [
            item._replace(
                running=STOPPED
                if item.running > 0 and failed >> item.running & 1
                else item.running,
                voter_of=item.voter_of | failed,
                acknowledged=item.acknowledged & ~failed,
                offers=item.offers & (item.member_of | ~failed),
            )
            for item in replicas
        ]
    return state._replace(replicas=tuple(sorted(replicas)))


def create_initial_state(bounds):
    replica_count = bounds.replica_count
    genesis = Entry(1, 1, (rules.create_recovery_id(0, b"\0"),), True, 0, 1, 0)
    faulty_count = replica_count // 2
    replicas = [
        Replica(index < faulty_count, int(index >= faulty_count), 0, 1, 1, 1)
        for index in range(replica_count)
    ]
    if not bounds.has_all_members:
        replicas[-1] = replicas[-1]._replace(member_of=0, voter_of=0, listed_voter_of=0)
    return normalize_state(
        State((genesis,), tuple(replicas), requires_all=bounds.removed is not Safeguard.CONFIRM_ALL)
    )


@functools.lru_cache(1 << 16)
def create_headers(entries, memberships, votes):
    def list_names(masks, index):
        return tuple(NAMES[i] for i, mask in enumerate(masks) if mask >> index & 1)

    return tuple(
        EntryHeader(
            EntryId(entry.generation, entry.offset, bytes([index])),
            entry.recovery_ids,
            list_names(memberships, index),
            None,
            True,
            ("key",) * entry.has_records,
            (),
            voters=list_names(votes, index),
            review=entry.review,
        )
        for index, entry in enumerate(entries)
    )


def get_headers(state):
    memberships = tuple(item.member_of for item in state.replicas)
    votes = tuple(item.listed_voter_of for item in state.replicas)
    return create_headers(state.entries, memberships, votes)


def get_index(header):
    return header.id.digest[0]


def get_stored_mask(state, index):
    return state.entries[index].chain | 1 << index


def append_entry(state, parent_index, members, voters, **fields):
    index = len(state.entries)
    parent = state.entries[parent_index]
    entry = parent._replace(review=None, reviewed=0)._replace(
        history=parent.history | 1 << index,
        chain=parent.chain | parent.has_records << parent_index,
        **fields,
    )
    listed_voters = voters if entry.start != index else members
    replicas = tuple(
        item._replace(
            member_of=item.member_of | (i in members) << index,
            listed_voter_of=item.listed_voter_of | (i in listed_voters) << index,
            voter_of=item.voter_of | (i in voters) << index,
        )
        for i, item in enumerate(state.replicas)
    )
    return state._replace(entries=(*state.entries, entry), replicas=replicas)


def list_recoveries(state):
    return [
        index
        for index, item in enumerate(state.entries)
        if index and item.start == index and item.offset
    ]


def find_unreviewed_mask(state, recovery):
    """Return the entries with records that `recovery` has not read, and that do not follow it."""
    recoveries = list_recoveries(state)
    return ~state.entries[recovery].reviewed & sum(
        1 << index
        for index, item in enumerate(state.entries)
        if item.has_records and index not in recoveries and not item.history >> recovery & 1
    )


class Model:
    def __init__(self, bounds, generator=None):
        """With a `generator`, each read of a faulty disk has only a few random outcomes."""
        self._generator = generator
        self._bounds = bounds
        self._indexes = range(bounds.replica_count)
        self._names = NAMES[: bounds.replica_count]
        self._majority_size = rules.get_majority_size(bounds.replica_count)
        self._majorities = [
            group
            for size in range(self._majority_size, bounds.replica_count + 1)
            for group in itertools.combinations(self._indexes, size)
        ]
        self._get_plans = functools.lru_cache(1 << 18)(self._list_plans)
        self._check_disks = functools.lru_cache(1 << 18)(self._check_plans)
        self._get_summaries = functools.lru_cache(1 << 16)(self._list_summaries)

    def _has(self, safeguard):
        return self._bounds.removed is not safeguard

    def list_step_kinds(self, state):
        kinds = [self._deliver_entries, self._join_generations, self._move_fault, self._use_tokens]
        if len(state.entries) <= self._bounds.entry_count:
            kinds += [self._commit_entries, self._begin_rebuilds, self._run_recoveries]
        return [self._check_rebuilds, *kinds]

    def _find_tail(self, state, start):
        return max(index for index, entry in enumerate(state.entries) if entry.start == start)

    def _commit_entries(self, state):
        for start in {item.running for item in state.replicas} - {STOPPED}:
            tail = self._find_tail(state, start)
            if not state.complete >> tail & 1:
                continue
            current = {i for i in self._indexes if state.replicas[i].member_of >> tail & 1}
            voting = {i for i in current if state.replicas[i].listed_voter_of >> tail & 1}
            changes = [current ^ {i} for i in self._indexes] if voting == current else [voting]
            for target in [current, *(m for m in changes if len(m) >= self._majority_size)]:
                members = target | voting if self._has(Safeguard.REMOVE_IN_TWO_STEPS) else target
                voters = target & current if self._has(Safeguard.COUNT_VOTERS) else self._indexes
                offset = state.entries[tail].offset + 1
                successor = append_entry(
                    state, tail, members, voters, offset=offset, has_records=target == current
                )
                yield f"commit {len(state.entries)} toward the members {sorted(target)}", successor

    def _write_entries(self, state, index, mask, *, is_partial=False):
        replica = state.replicas[index]
        if replica.read_by and self._has(Safeguard.REPLACE_DISK_NONCE):
            state = update_replica(state, index, read_by=0)
        is_wiped = replica.is_wiped and is_partial and self._has(Safeguard.MARK_WHOLE_CHAIN)
        if replica.is_faulty or (not mask & ~replica.disk and is_wiped == replica.is_wiped):
            return state
        return update_replica(state, index, disk=replica.disk | mask, is_wiped=is_wiped)

    def _has_chain(self, state, index):
        available = functools.reduce(int.__or__, (item.disk for item in state.replicas))
        return not state.entries[index].chain & ~available

    def _deliver_entries(self, state):
        for i, replica in enumerate(state.replicas):
            for index in list_bits(replica.offers):
                yield from self._accept_start_entry(state, i, index)
            for index, entry in enumerate(state.entries):
                is_fenced = self._has(Safeguard.FENCE_GENERATION) and replica.running != entry.start
                if entry.start == index or is_fenced:
                    continue
                mask = get_stored_mask(state, index)
                if not self._has(Safeguard.STORE_CHAIN):
                    mask = 1 << index
                successor = self._write_entries(state, i, mask)
                if not state.complete >> index & 1 and replica.voter_of >> index & 1:
                    successor = self._acknowledge_entry(successor, i, index, self._majority_size)
                if successor is not state:
                    yield f"replica {i} stores {index}", self._delete_obsolete_entries(successor)

    def _accept_start_entry(self, state, i, index):
        state = self._discard_nonce(state, i)
        has_reader = any((item.voter_of & ~item.member_of) >> index & 1 for item in state.replicas)
        if state.replicas[i].member_of >> index & 1:
            chain = state.entries[index].chain * self._has(Safeguard.STORE_CHAIN)
            state = self._write_entries(state, i, chain, is_partial=True)
            yield f"replica {i} crashes before it stores start {index}", state
            state = self._write_entries(state, i, 1 << index)
            headers = get_headers(state)
            repeated = rules.list_repeated_starts(headers[index], headers)
            disk = state.replicas[i].disk & ~sum(1 << get_index(header) for header in repeated)
            state = update_replica(state, i, disk=disk, running=index)
        required_count = sum(item.voter_of >> index & 1 for item in state.replicas)
        if not self._has(Safeguard.CONFIRM_ALL):
            required_count = self._majority_size
        if not state.complete >> index & 1:
            state = self._acknowledge_entry(state, i, index, required_count)
        yield f"replica {i} confirms start {index}", state
        if state.adoption == index and not has_reader:
            yield from self._assign_faults_after_adoption(state, index)

    def _discard_nonce(self, state, i):
        return update_replica(state, i, offers=0) if self._has(Safeguard.CONFIRM_NONCE) else state

    def _acknowledge_entry(self, state, i, index, required_count):
        bit = 1 << index
        state = update_replica(state, i, acknowledged=state.replicas[i].acknowledged | bit)
        if sum(bool(item.acknowledged & bit) for item in state.replicas) < required_count:
            return state
        replicas = tuple(
            item._replace(acknowledged=item.acknowledged & ~bit, voter_of=item.voter_of & ~bit)
            for item in state.replicas
        )
        return self._complete_entry(state._replace(replicas=replicas), index)

    def _complete_entry(self, state, index):
        """Check the invariant for an entry that is released, or a generation that is launched."""
        entry = state.entries[index]
        released = state.entries[state.released]
        state = state._replace(complete=state.complete | 1 << index)
        if entry.start < state.adoption:
            return state
        if entry.offset == 0 and index < released.start:
            return state  # A delayed launch. A majority has left it, so it releases nothing.
        if released.history >> index & 1:
            return state  # An absent member's late acknowledgement of an entry that a rebuild kept
        if (recovery := self._find_adopted_recovery(state, index, f"entry {index}")) is not None:
            return self._adopt_recovery(state, index, recovery)
        return state._replace(released=index) if entry.offset else state

    def _adopt_recovery(self, state, start, recovery):
        """The members have just stored the chain, and every other disk counts as faulty."""
        mask = get_stored_mask(state, start)
        replicas = tuple(
            item._replace(is_faulty=False, disk=item.disk | mask)
            if item.member_of >> start & 1
            else item._replace(is_faulty=True)
            for item in state.replicas
        )
        return state._replace(
            replicas=replicas, released=recovery, adoption=start, is_damaged=False
        )

    def _assign_faults_after_adoption(self, state, start):
        """The disks that missed the recovery are intact, and one other is faulty."""
        mask = get_stored_mask(state, state.released)
        replicas = (item._replace(is_faulty=False, disk=item.disk | 1) for item in state.replicas)
        intact = state._replace(replicas=tuple(replicas))
        for i, replica in enumerate(state.replicas):
            if replica.token >> state.released & 1:
                successor = update_replica(intact, i, is_faulty=True, disk=mask)
                yield f"start {start} is launched, and replica {i} is faulty", successor
            has_wiped_disk = any(item.is_wiped for item in state.replicas)
            if replica.member_of >> start & 1 and not has_wiped_disk:
                successor = update_replica(intact, i, is_faulty=True, is_wiped=True, disk=0)
                yield f"start {start} is launched, and replica {i} reads as empty", successor

    def _delete_obsolete_entries(self, state):
        index = state.released
        obsolete = state.entries[index].history & ~get_stored_mask(state, index)
        replicas = tuple(
            item._replace(disk=item.disk & ~obsolete) if item.disk >> index & 1 else item
            for item in state.replicas
        )
        return state._replace(replicas=replicas)

    def _join_generations(self, state):
        headers = get_headers(state)
        for i, replica in enumerate(state.replicas):
            peers = [j for j in self._indexes if j != i and state.replicas[j].running != STOPPED]
            peers = [j for j in peers if state.complete >> state.replicas[j].running & 1]
            start = rules.find_running_generation(
                [headers[state.replicas[j].running] for j in peers], len(self._names)
            )
            if start is None and peers and not self._has(Safeguard.POLL_FOR_JOIN):
                start = headers[state.replicas[peers[0]].running]  # It once saw a majority.
            if start is None or replica.running == get_index(start):
                continue
            summary = self._create_summary(headers, replica.disk)
            if rules.find_join_conflict(start, summary):
                continue
            successor = update_replica(self._discard_nonce(state, i), i, running=get_index(start))
            foreign = [h for h in headers if not set(h.recovery_ids) <= set(start.recovery_ids)]
            foreign_mask = sum(1 << get_index(header) for header in foreign) & replica.disk
            recovery_mask = sum(1 << index for index in list_recoveries(state)) & foreign_mask
            rejected_ids = rules.list_recoveries_to_reject(start, summary)
            rejections = sum(
                1 << index
                for index in list_bits(recovery_mask)
                if headers[index].recovery_ids[-1] in rejected_ids
            )
            for j in [j for j in peers if state.replicas[j].running == get_index(start)]:
                if not state.replicas[j].is_faulty:
                    mask = state.replicas[j].rejections | rejections
                    successor = update_replica(successor, j, rejections=mask)
            successor = update_replica(successor, i, disk=replica.disk & ~foreign_mask, token=0)
            # A recovery may take effect for as long as the replica that ran it has not joined.
            tokens = functools.reduce(int.__or__, (item.token for item in successor.replicas))
            successor = successor._replace(rejected=state.rejected | recovery_mask & ~tokens)
            yield f"replica {i} joins {get_index(start)}", successor

    def _reject_recoveries(self, state):
        """The replica that ran a recovery reaches a single replica of a running majority."""
        headers = get_headers(state)
        for (i, owner), (j, peer) in itertools.permutations(enumerate(state.replicas), 2):
            is_running = peer.running != STOPPED and state.complete >> peer.running & 1
            peer_count = sum(item.running == peer.running for item in state.replicas)
            if owner.token and is_running and peer_count >= self._majority_size:
                summary = self._create_summary(headers, owner.disk)
                if rules.list_recoveries_to_reject(headers[peer.running], summary):
                    successor = state
                    for k in (k for k in (i, j) if not state.replicas[k].is_faulty):
                        rejections = state.replicas[k].rejections | owner.token
                        successor = update_replica(successor, k, rejections=rejections)
                    rejected = state.rejected | owner.token * (not owner.is_faulty)
                    yield (
                        f"replica {j} rejects {i}'s recovery",
                        successor._replace(rejected=rejected),
                    )

    def _move_fault(self, state):
        """A faulty replica that runs has copied the released tail and its peers' rejections."""
        has_spare_fault = sum(item.is_faulty for item in state.replicas) < len(self._names) // 2
        if has_spare_fault and not (state.is_damaged or list_recoveries(state)):
            yield from self._break_disks(state)
        start = state.entries[state.released].start
        if state.is_damaged or not state.complete >> start & 1:
            return
        if self._find_tail(state, start) != state.released:
            return
        if sum(item.running == start for item in state.replicas) < self._majority_size:
            return
        recoveries = sum(1 << index for index in list_recoveries(state))
        adopted = recoveries & state.entries[state.released].history
        if any(r.is_wiped or (adopted & ~r.disk and not r.is_faulty) for r in state.replicas):
            return
        rejections = functools.reduce(int.__or__, (item.rejections for item in state.replicas))
        if has_spare_fault:
            yield from self._break_disks(state)
        for i, replica in enumerate(state.replicas):
            if replica.is_faulty and replica.running == start:
                disk = replica.disk | get_stored_mask(state, state.released)
                changes = {"disk": disk, "rejections": rejections, "is_wiped": False}
                repaired = update_replica(state, i, is_faulty=False, **changes)
                yield f"replica {i} is repaired", repaired
                yield from self._break_disks(repaired)

    def _break_disks(self, state):
        for i, replica in enumerate(state.replicas):
            if not (replica.is_faulty or self._holds_unused_recovery(state, replica)):
                broken = update_replica(state, i, is_faulty=True, disk=0, rejections=0)
                yield f"replica {i} becomes faulty, and any repaired one is intact", broken

    def _holds_unused_recovery(self, state, replica):
        """Losing that entry undoes the command, which the search covers by omitting it."""
        history = state.entries[state.released].history
        return any((replica.disk & ~history) >> index & 1 for index in list_recoveries(state))

    def _create_summary(self, headers, mask, **fields):
        stored = [headers[index] for index in list_bits(mask)]
        return rules.LedgerSummary(
            headers=rules.summarize_headers(stored),
            newest_records=rules.summarize_records(stored),
            **fields,
        )

    def _list_summaries(
        self, headers, disk, is_uncertain, is_wiped, rejections, quorum, can_store, read_by
    ):
        extra_masks = list_submasks((1 << len(headers)) - 1 & ~disk) if is_uncertain else [0]
        if self._generator and len(extra_masks) > 3:
            extra_masks = [0, *self._generator.sample(extra_masks, 2)]
        rejected_ids = frozenset(headers[index].recovery_ids[-1] for index in list_bits(rejections))
        fields = {"rejected_ids": rejected_ids, "recovery_quorum": quorum, "can_store": can_store}
        fields["disk_nonce"] = bytes([read_by])
        fields["is_verified"] = not (is_uncertain or is_wiped)
        summaries = (
            self._create_summary(
                headers, disk | mask, has_ledger=bool(disk | mask) and not is_wiped, **fields
            )
            for mask in extra_masks
        )
        return tuple(dict.fromkeys(summaries))

    def _describe_offer(self, state, i, is_stale=False, can_store=True):
        replica = state.replicas[i]
        quorum = None
        for index in list_bits(replica.token):
            names = tuple(
                NAMES[j] for j in self._indexes if state.replicas[j].quorum_of >> index & 1
            )
            quorum = (get_headers(state)[index].id, names) if names else None
        disk = 0 if is_stale else replica.disk
        is_uncertain = (replica.is_faulty and not replica.is_wiped) or is_stale
        offer = (disk, is_uncertain, replica.is_wiped, replica.rejections, quorum, can_store)
        return i, (*offer, replica.read_by)

    def _list_plans(self, headers, offers):
        """Return the outcome for every content that the uncertain disks can have."""
        names = [NAMES[i] for i, _ in offers]
        choices = [self._get_summaries(headers, *offer) for _, offer in offers]
        plans = (
            rules.plan_rebuild(self._names, dict(zip(names, summaries, strict=True)))
            for summaries in itertools.product(*choices)
        )
        return tuple(dict.fromkeys("wait" if isinstance(plan, str) else plan for plan in plans))

    def _check_rebuilds(self, state):
        """Check every rebuild that could run now, without counting it toward the bound."""
        replicas = tuple(
            item._replace(running=0, voter_of=0, acknowledged=0, offers=0)
            for item in state.replicas
        )
        self._check_disks(normalize_state(state._replace(replicas=replicas)))
        return ()

    def _check_plans(self, state):
        headers = get_headers(state)
        recoveries = list_recoveries(state)
        self._check_members_suffice(state)
        may_wait = state.is_damaged or len(recoveries) > 1
        may_wait |= any(find_unreviewed_mask(state, index) for index in recoveries)
        for group in self._majorities:
            offers = tuple(self._describe_offer(state, i) for i in group)
            is_complete = len(group) == len(self._names) and not may_wait
            for plan in self._get_plans(headers, offers):
                if plan == "wait":
                    if is_complete:
                        raise InvariantError("a rebuild by all replicas waits")
                    continue
                head = get_index(plan.head)
                if is_complete and not self._has_chain(state, head):
                    raise InvariantError(f"no intact disk has the chain of head {head}")
                action = f"a rebuild by {group} from {head}"
                if self._find_adopted_recovery(state, head, action) == head:
                    self._check_review(state, group, head)
        if recoveries and state.adoption:
            self._check_file_copies(state)

    def _check_file_copies(self, state):
        """A copy must not complete the majority of an outdated recovery. This draws nothing."""
        headers = get_headers(state)
        old_mask = (1 << list_recoveries(state)[0]) - 1
        for i, j in itertools.permutations(self._indexes, 2):
            if not state.replicas[i].is_wiped or state.replicas[j].is_faulty:
                continue
            (other,) = self._get_summaries(headers, *self._describe_offer(state, j)[1])
            fields = {"disk_nonce": bytes([state.replicas[i].read_by]), "is_copy": True}
            for mask in list_submasks(old_mask)[1:]:
                copy = self._create_summary(headers, mask, has_ledger=True, **fields)
                plan = rules.plan_rebuild(self._names, {NAMES[i]: copy, NAMES[j]: other})
                if not isinstance(plan, str) and rules.is_recovery_entry(plan.head):
                    action = f"a rebuild by {j} and a copy on {i}"
                    self._find_adopted_recovery(state, get_index(plan.head), action)

    def _check_review(self, state, group, recovery):
        unreviewed = find_unreviewed_mask(state, recovery) & state.entries[state.released].history
        for i in group:
            if state.replicas[i].disk & unreviewed and not state.replicas[i].is_faulty:
                raise InvariantError(f"recovery {recovery} discards unread records of replica {i}")

    def _check_members_suffice(self, state):
        """With intact disks, the members of the released tail restart, even after a failed try."""
        later_entries = state.entries[state.released + 1 :]
        is_tail = all(not e.offset and e.history >> state.released & 1 for e in later_entries)
        released_mask = (2 << state.released) - 1
        if list_recoveries(state) or state.is_damaged or not is_tail or len(later_entries) > 2:
            return
        if state.complete & released_mask != released_mask:
            return
        headers = get_headers(state)
        summaries = {}
        for name in headers[state.released].members:
            disk = state.replicas[NAMES.index(name)].disk | 1 << state.released
            summaries[name] = self._create_summary(headers, disk, has_ledger=True)
        if isinstance(rules.plan_rebuild(self._names, summaries), str):
            raise InvariantError("a rebuild by the members of the released tail waits")

    def _find_adopted_recovery(self, state, index, action):
        """Raise if a generation that continues from `index` would violate the invariant."""
        history = state.entries[index].history
        released = state.entries[state.released]
        recoveries = [i for i in list_recoveries(state) if (history & ~released.history) >> i & 1]
        # Until its first release, a recovery may be undone by a rejection that it has missed.
        is_undone = any(item.rejections >> state.released & 1 for item in state.replicas)
        if not recoveries:
            if not (history >> state.released & 1 or is_undone):
                raise InvariantError(f"{action} omits the released entry {state.released}")
            return None
        recovery = recoveries[-1]
        is_aware = set(released.recovery_ids) < set(state.entries[recovery].recovery_ids)
        if state.rejected >> recovery & 1 or not (
            is_aware or is_undone or recovery > state.adoption
        ):
            raise InvariantError(f"{action} adopts the outdated recovery {recovery}")
        return recovery

    def _begin_rebuilds(self, state):
        headers = get_headers(state)
        index = len(state.entries)
        groups = (
            self._generator.sample(self._majorities, 2) if self._generator else self._majorities
        )
        for group in groups:
            stopped = state
            for i in group:
                offers = state.replicas[i].offers | 1 << index
                stopped = update_replica(stopped, i, running=STOPPED, offers=offers)
            variants = [(None, None)]
            # Equal replicas are adjacent, and exchanging them gives the same state.
            distinct = list({state.replicas[i]: i for i in group}.values())
            if self._bounds.has_stale_offers and not state.is_damaged:
                variants += [(i, None) for i in distinct]
            variants += [(None, i) for i in distinct if self._bounds.has_full_disks]
            if self._generator:  # Most rebuilds of a walk must be able to launch.
                variants = [self._generator.choice([variants[0]] * len(variants) + variants)]
            for stale, full in variants:
                offers = tuple(self._describe_offer(state, i, i == stale, i != full) for i in group)
                base = stopped
                if stale is not None:
                    replica = state.replicas[stale]
                    base = update_replica(
                        base, stale, running=replica.running, offers=replica.offers
                    )
                for plan in self._get_plans(headers, offers):
                    if plan == "wait":
                        continue
                    successor = append_entry(
                        base,
                        get_index(plan.head),
                        [NAMES.index(name) for name in plan.members],
                        group,
                        generation=plan.generation,
                        offset=0,
                        recovery_ids=plan.recovery_ids,
                        has_records=False,
                        start=index,
                    )
                    action = f"rebuild {index} by {group} from {get_index(plan.head)}"
                    yield f"{action} (stale={stale}, full={full})", successor

    def _run_recoveries(self, state):
        """The sources are the replica's disk, one other disk or none, and one backup or none."""
        if len(list_recoveries(state)) >= self._bounds.recovery_count:
            return
        headers = get_headers(state)
        index = len(state.entries)
        history = list_bits(state.entries[state.released].history)
        backups = [get_stored_mask(state, i) for i in history if state.entries[i].offset]
        for i, replica in enumerate(state.replicas):
            stopped = update_replica(self._discard_nonce(state, i), i, running=STOPPED, token=0)
            situations = [
                (stopped, mask) for mask in {0, *backups, *(r.disk for r in state.replicas)}
            ]
            if not (replica.is_faulty or replica.is_wiped or state.adoption):
                situations.append((self._wipe_other_disks(stopped, i), 0))
            for base, source in situations:
                own = self._create_summary(headers, replica.disk)
                plan = rules.plan_recovery(own, [self._create_summary(headers, source)])
                if plan.head is None:
                    continue
                head = get_index(plan.head)
                offered = (replica.disk | source) & get_stored_mask(state, state.released)
                is_plain = not list_recoveries(state)
                if is_plain and offered & ~state.entries[head].history and state.released >= head:
                    raise InvariantError(f"recover from {head} omits an offered, released entry")
                chain = state.entries[head].chain | state.entries[head].has_records << head
                where = f"replica {i}{', the last disk,' * base.is_damaged}"
                copied = self._write_entries(base, i, chain, is_partial=True)
                yield f"recover on {where} crashes after its copy from {head}", copied
                new_id = rules.create_recovery_id(plan.generation, bytes([index]))
                sources = (state.entries[j] for j in list_bits(replica.disk | source))
                histories = (item.history | item.reviewed for item in sources if item.offset)
                successor = append_entry(
                    base,
                    head,
                    self._indexes,
                    (),
                    generation=plan.generation,
                    offset=1,
                    recovery_ids=(*plan.known_ids, new_id),
                    has_records=True,
                    start=index,
                    review=self._add_disk_nonces(plan.review, index),
                    reviewed=functools.reduce(int.__or__, histories),
                )
                successor = update_replica(
                    successor, i, disk=replica.disk | chain | 1 << index, is_wiped=False
                )
                if self._bounds.has_disk_nonces:
                    successor = self._read_empty_disks(successor, index)
                action = f"recover {index} on {where} from {head}"
                yield f"{action}, without a token", successor
                yield action, update_replica(successor, i, token=1 << index)

    def _add_disk_nonces(self, review, recovery):
        if not self._bounds.has_disk_nonces:
            return review
        masks = range(2 << self._bounds.entry_count)
        nonces = tuple(bytes([mask]) for mask in masks if mask >> recovery & 1)
        return replace(review, disk_nonces=nonces)

    def _read_empty_disks(self, state, recovery):
        replicas = tuple(
            item._replace(read_by=item.read_by | (item.is_wiped and not item.disk) << recovery)
            for item in state.replicas
        )
        return state._replace(replicas=replicas)

    def _wipe_other_disks(self, state, i):
        replicas = tuple(
            item
            if j == i
            else item._replace(
                is_faulty=False,
                disk=0,
                running=STOPPED,
                offers=0,
                token=0,
                rejections=0,
                is_wiped=True,
            )
            for j, item in enumerate(state.replicas)
        )
        return state._replace(replicas=replicas, is_damaged=True, rejected=0)

    def _use_tokens(self, state):
        yield from self._reject_recoveries(state)
        for i, replica in enumerate(state.replicas):
            is_fixed = any(item.quorum_of & replica.token for item in state.replicas)
            if not replica.token or (is_fixed and self._has(Safeguard.FIX_QUORUM_ONCE)):
                continue
            for group in (group for group in self._majorities if i in group):
                replicas = tuple(
                    item._replace(
                        quorum_of=item.quorum_of & ~replica.token | replica.token * (j in group)
                    )
                    for j, item in enumerate(state.replicas)
                )
                yield f"replica {i} names the quorum {group}", state._replace(replicas=replicas)


def search_exhaustively(bounds):
    """Return the count of states, and a shortest counterexample or an empty list."""
    model = Model(bounds)
    initial = create_initial_state(bounds)
    predecessors = {initial: None}
    queue = deque([initial])
    while queue:
        state = queue.popleft()
        try:
            for list_steps in model.list_step_kinds(state):
                for action, successor in list_steps(state):
                    if (successor := normalize_state(successor)) not in predecessors:
                        predecessors[successor] = (action, state)
                        queue.append(successor)
        except InvariantError as error:
            trace = [str(error)]
            while predecessors[state]:
                action, state = predecessors[state]
                trace.append(action)
            return len(predecessors), trace[::-1]
    return len(predecessors), []


def search_randomly(bounds, walk_count, first_seed=0):
    """Like `search_exhaustively`, for bounds that are too large for it."""
    step_count = 0
    for seed in range(first_seed, first_seed + walk_count):
        generator = random.Random(seed)
        model = Model(bounds, generator)
        state = create_initial_state(bounds)
        trace = []
        try:
            for _ in range(12 * bounds.entry_count):
                kinds = model.list_step_kinds(state)
                weights = [1, 6, 1, 1, 1, 1, 0.4, 0.3][: len(kinds)]
                (list_steps,) = generator.choices(kinds, weights)
                if steps := [step for step in list_steps(state) if step[1] != state]:
                    action, state = generator.choice(steps)
                    trace.append(action)
        except InvariantError as error:
            return step_count, [f"seed={seed}", *trace, str(error)]
        step_count += len(trace)
    return step_count, []


def run_command():
    parser = argparse.ArgumentParser(description="Search the schedules of the rebuild.")
    for name in ("replica_count", "entry_count", "recovery_count"):
        default = Bounds._field_defaults[name]
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    parser.add_argument("--walk-count", type=int, help="Search randomly instead.")
    arguments = parser.parse_args()
    bounds = Bounds(arguments.replica_count, arguments.entry_count, arguments.recovery_count)
    if arguments.walk_count:
        count, trace = search_randomly(bounds, arguments.walk_count)
    else:
        count, trace = search_exhaustively(bounds)
    print(f"{bounds}: {count} states", *(trace or ["no violation"]), sep="\n  ")
    return bool(trace)


if __name__ == "__main__":
    raise SystemExit(run_command())
