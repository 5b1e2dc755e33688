"""The decisions of a rebuild, of a join and of `recover`. Nothing here does I/O.

Invariant: while a minority of the disks is faulty, every generation that starts continues from an
entry whose history includes every released entry. A faulty disk may return any subset of the
entries that have ever existed. Only `recover` and `restore` may discard released entries, and they
do not take effect beside a disk with records that they have not read.
A disk that cannot store is not faulty, and neither is one that its supervisor has verified.
`contributing/rebuild.md` gives the argument, and `tests/cluster/rebuild_model.py` searches the
schedules.
"""

import dataclasses
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from secagg.cluster import recovery_review
from secagg.cluster.recovery_review import RecordLocation
from secagg.storage.ledger.chain import knows_recoveries, select_head
from secagg.storage.ledger.entry import EntryHeader, EntryId, Review

RANDOM_ID_BYTES = 12
_GENERATION_BYTES = 8
_MAX_FAILED_GENERATION_COUNT = 3
"""After this many without a release, etcd may not run on a member, so other replicas help."""

ABSENCE_REMEDY = (
    "Start the unreachable replicas. If one is lost for good, start its successor from "
    "`secagg coordinator replace`"
)
LOSS_REMEDY = "Follow docs/operating/recover.md"
_FORK_REMEDY = (
    "Stop a replica that has the history to keep, and run `secagg coordinator recover` there while "
    "the others run"
)
_REVIEW_REMEDY = (
    "Stop a replica, and run `secagg coordinator recover` there while the others run. It keeps "
    "them, unless --version discards them"
)


class Acknowledgements(msgspec.Struct, frozen=True):
    """The highest entry that each replica has reported as stored, in one history."""

    recovery_ids: tuple[bytes, ...] = ()
    entry_ids: tuple[tuple[str, EntryId], ...] = ()


class LedgerSummary(msgspec.Struct, frozen=True, kw_only=True):
    """What the decisions need to know about one replica's disk."""

    headers: tuple[EntryHeader, ...] = ()
    """The result of `summarize_headers`."""
    has_ledger: bool = False
    """False for an empty disk, and for one that has not completed its first copy of a chain."""
    lost_id: EntryId | None = None
    """The entry that the disk names as released, if the disk has no intact copy of it."""
    rejected_ids: frozenset[bytes] = frozenset()
    """The recoveries that did not take effect, because they met a running majority."""
    recovery_quorum: tuple[EntryId, tuple[str, ...]] | None = None
    """This replica's own recovery entry, and the majority that stands in for its members."""
    can_store: bool = True
    """False if the disk is full or fails. A rebuild then only reads it."""
    is_readable: bool = True
    """False after an I/O error. A rebuild counts the disk as empty, but `recover` does not."""
    is_verified: bool = False
    """Its supervisor remembers all that this replica has confirmed, and the disk still has that."""
    is_copy: bool = False
    """The files have been copied, as from a backup, since the replica last caught up.

    It is also set if they are from before a recovery after which the replica has run.
    """
    highest_id: EntryId | None = None
    """The highest entry of which the disk has a trace, intact or not."""
    acknowledgements: Acknowledgements = Acknowledgements()
    later_mark: Acknowledgements = Acknowledgements()
    """The high-water mark, if it follows a recovery that `acknowledgements` precede."""
    newest_records: tuple[RecordLocation, ...] = ()
    """The result of `summarize_records`."""
    disk_nonce: bytes = b""
    """It exists only in the supervisor's memory, and changes when that stores an entry."""


@dataclass(frozen=True)
class RebuildPlan:
    head: EntryHeader
    generation: int
    recovery_ids: tuple[bytes, ...]
    members: tuple[str, ...]
    """The participants that store the start entry and form the new etcd cluster."""
    warning: str | None = None
    """Why an unused recovery does not take effect."""


def get_majority_size(replica_count: int) -> int:
    return replica_count // 2 + 1


def create_recovery_id(generation: int, random_bytes: bytes) -> bytes:
    """`generation` is that of the recovery entry, or 0 for the ID that names a new history."""
    return generation.to_bytes(_GENERATION_BYTES) + random_bytes


def is_recovery_entry(header: EntryHeader) -> bool:
    """Whether `recover` or `restore` wrote the entry. A single replica continues its generation."""
    prefix = header.id.generation.to_bytes(_GENERATION_BYTES)
    return header.id.offset == 1 and any(
        item.startswith(prefix) for item in header.recovery_ids[-1:]
    )


def summarize_headers(headers: Iterable[EntryHeader]) -> tuple[EntryHeader, ...]:
    """Return the start entries, and the highest other entry for each set of recovery IDs."""
    ordered = sorted((item for item in headers if item.has_state), key=lambda item: item.position)
    heads = {item.recovery_ids: item for item in ordered if not item.is_start}
    return (*heads.values(), *(item for item in ordered if item.is_start))


def summarize_records(headers: Iterable[EntryHeader]) -> tuple[RecordLocation, ...]:
    """The records of a recovery entry repeat earlier ones, and nobody was told of them."""
    return recovery_review.list_newest_records(
        header for header in headers if header.record_keys and not is_recovery_entry(header)
    )


def list_head_candidates(summary: LedgerSummary) -> list[EntryHeader]:
    """A start entry repeats an earlier state, and its rebuild may have failed on stale offers."""
    return [header for header in summary.headers if not header.is_start]


def list_rejected_entries(summaries: Collection[LedgerSummary]) -> set[EntryHeader]:
    """A recovery that has a successor is not affected, because that successor outranks it."""
    rejected_ids = frozenset[bytes]().union(*(summary.rejected_ids for summary in summaries))
    return {
        header
        for summary in summaries
        for header in list_head_candidates(summary)
        if is_recovery_entry(header) and header.recovery_ids[-1] in rejected_ids
    }


def list_outvoted_entries(
    ledgers: Collection[Collection[EntryHeader]], majority_size: int
) -> set[EntryHeader]:
    """Return the entries of histories that are unrelated to the one that a majority continues.

    An unused recovery entry is a recent decision of the operator, so it is never among them. It
    has no vote either.
    """
    heads = [max(ledger, key=lambda item: item.position) for ledger in ledgers if ledger]
    counts = Counter(head.recovery_ids for head in heads if not is_recovery_entry(head))
    reference = next((head for head in heads if counts[head.recovery_ids] >= majority_size), None)
    headers = {header for ledger in ledgers for header in ledger}
    used_ids = {header.recovery_ids for header in headers if not is_recovery_entry(header)}
    return {
        header
        for header in headers
        if reference is not None
        and header.recovery_ids in used_ids
        and not knows_recoveries(reference, header)
        and not knows_recoveries(header, reference)
    }


def list_forked_entries(head: EntryHeader, headers: Iterable[EntryHeader]) -> list[EntryHeader]:
    """Return the entries that follow a recovery of which `head` does not know."""
    return [header for header in headers if not knows_recoveries(head, header)]


def get_head_members(head: EntryHeader, summaries: Collection[LedgerSummary]) -> frozenset[str]:
    """A recovery entry names all replicas, because any of them may have continued from it."""
    for summary in summaries:
        if summary.recovery_quorum and summary.recovery_quorum[0] == head.id:
            return frozenset(summary.recovery_quorum[1])
    return frozenset(head.members)


def list_later_start_members(
    head: EntryHeader, summaries: Collection[LedgerSummary]
) -> list[frozenset[str]]:
    """Each of these generations may have released entries that only its members hold."""
    return [
        frozenset(header.members)
        for summary in summaries
        for header in summary.headers
        if header.is_start and header.position > head.position
    ]


def list_required_groups(
    head: EntryHeader, summaries: Collection[LedgerSummary]
) -> list[frozenset[str]]:
    """Return the sets of replicas within which a majority may have stored a later entry."""
    return [get_head_members(head, summaries), *list_later_start_members(head, summaries)]


def list_verified_names(head: EntryHeader, summaries: Mapping[str, LedgerSummary]) -> set[str]:
    """A supervisor remembers only the history in which it has run."""
    return {
        name
        for name, summary in summaries.items()
        if summary.is_verified
        and (own_head := select_head(summary.headers))
        and own_head.recovery_ids == head.recovery_ids
        and not is_recovery_entry(head)
    }


def is_group_covered(
    group: frozenset[str],
    participant_names: Collection[str],
    verified_names: Collection[str],
    majority_size: int,
) -> bool:
    """Whether every majority within `group` includes a participant with an intact disk."""
    return (
        group.issubset(participant_names) or len(group.difference(verified_names)) < majority_size
    )


def get_head_voters(head: EntryHeader, summaries: Collection[LedgerSummary]) -> frozenset[str]:
    """They are members of the predecessor and of any successor, which a disk may show later."""
    return get_head_members(head, summaries).intersection(head.voters or head.members)


def is_visible_to_groups(
    members: Collection[str], groups: Iterable[frozenset[str]], majority_size: int
) -> bool:
    """Whether a later rebuild by any of `groups` finds the start entry on an intact disk."""
    return all(len(group.intersection(members)) >= majority_size for group in groups)


def list_empty_names(summaries: Mapping[str, LedgerSummary]) -> list[str]:
    return sorted(name for name, summary in summaries.items() if not summary.has_ledger)


def _list_lagging_names(head: EntryHeader, summaries: Mapping[str, LedgerSummary]) -> set[str]:
    """Return the disks that lack an entry which they have acknowledged in the head's history."""
    records = (item for s in summaries.values() for item in (s.acknowledgements, s.later_mark))
    return {
        name
        for record in records
        for name, entry_id in record.entry_ids
        if record.recovery_ids == head.recovery_ids
        and name in summaries
        and (not summaries[name].has_ledger or (summaries[name].highest_id or entry_id) < entry_id)
    }


def list_rolled_back_names(head: EntryHeader, summaries: Mapping[str, LedgerSummary]) -> list[str]:
    """Return the disks against which there is evidence. The invariant does not rest on it."""
    lagging_names = _list_lagging_names(head, summaries)
    return sorted(
        name
        for name, summary in summaries.items()
        if summary.has_ledger and (summary.is_copy or name in lagging_names)
    )


def has_enough_ledgers(summaries: Mapping[str, LedgerSummary], replica_count: int) -> bool:
    """An absent replica may be the only one that knows of a recovery which the others missed."""
    ledger_count = sum(summary.has_ledger for summary in summaries.values())
    return len(summaries) == replica_count or ledger_count >= get_majority_size(replica_count)


def has_enough_witnesses(
    recovery: EntryHeader, summaries: Mapping[str, LedgerSummary], replica_count: int
) -> bool:
    """Like `has_enough_ledgers`, for an unused recovery.

    A disk that is empty or a copy may have served another history since the command, unless the
    command has read it in its present state.
    """
    nonces = recovery.review.disk_nonces if recovery.review else ()
    witness_count = sum(
        (item.has_ledger and not item.is_copy)
        or item.disk_nonce in nonces
        or recovery in item.headers
        for item in summaries.values()
    )
    return len(summaries) == replica_count or witness_count >= get_majority_size(replica_count)


def describe_unreviewed_records(
    recovery: EntryHeader, summaries: Mapping[str, LedgerSummary]
) -> str | None:
    """Name what `recovery` would discard without its operator's knowledge, if anything."""
    findings = [
        f"{name} holds {recovery_review.describe_records(records)}"
        for name, summary in sorted(summaries.items())
        if (records := recovery_review.list_unreviewed_records(recovery, summary.newest_records))
    ]
    holders = ", ".join(sorted(name for name in summaries if recovery in summaries[name].headers))
    cause = f"the `recover` or `restore` on {holders} has not seen all that it would discard"
    return f"{cause}: {'; '.join(findings)}" if findings else None


def omit_recovery(summary: LedgerSummary, recovery: EntryHeader) -> LedgerSummary:
    """The command may have filled an empty disk, so its disk counts as lost, and joins later."""
    if recovery not in summary.headers:
        return summary
    headers = tuple(header for header in summary.headers if header != recovery)
    return replace(summary, headers=headers, has_ledger=False, can_store=False, is_verified=False)


def has_lost_successor(
    head: EntryHeader, summary: LedgerSummary, summaries: Collection[LedgerSummary]
) -> bool:
    """Whether `summary` names a released entry after `head`, of which no disk has a copy.

    One disk alone may name an entry of another history, or an unused recovery entry. The latter has
    offset 1, and its generation has no start entry.
    """
    lost_id, own_head = summary.lost_id, select_head(summary.headers)
    if lost_id is None or lost_id <= head.id or (own_head and not knows_recoveries(head, own_head)):
        return False
    return lost_id.offset > 1 or any(
        header.is_start and header.id.generation == lost_id.generation
        for item in summaries
        for header in item.headers
    )


def compute_next_generation(summaries: Collection[LedgerSummary]) -> int:
    generations = (header.id.generation for item in summaries for header in item.headers)
    return 1 + max(generations, default=0)


def merge_recovery_ids(headers: Iterable[EntryHeader]) -> tuple[bytes, ...]:
    return tuple(sorted({item for header in headers for item in header.recovery_ids}))


def plan_rebuild(
    replica_names: Collection[str], summaries: Mapping[str, LedgerSummary]
) -> RebuildPlan | str:
    """Return how the participants, the keys of `summaries`, start a generation, or why they wait.

    The caller must stop each participant before it reads that participant's summary, and must
    start etcd only after every participant has confirmed that it is still stopped.
    """
    majority_size = get_majority_size(len(replica_names))
    empty_names = list_empty_names(summaries)
    findings = [f"{name} has no ledger" for name in empty_names]
    findings += [f"{name} is unreachable" for name in sorted(set(replica_names) - set(summaries))]

    def describe_wait(cause: str, remedy: str) -> str:
        return f"{cause}{': ' if findings else ''}{'; '.join(findings)}. {remedy}"

    if len(summaries) < majority_size:
        return describe_wait(f"fewer than {majority_size} replicas answer", ABSENCE_REMEDY)
    values = summaries.values()
    rejected = list_rejected_entries(values)
    ledgers = [set(list_head_candidates(summary)) - rejected for summary in values]
    candidates = set[EntryHeader]().union(*ledgers) - list_outvoted_entries(ledgers, majority_size)
    head = max(candidates, key=lambda header: (header.position, header.id), default=None)
    is_recovered = head is not None and is_recovery_entry(head)
    rolled_back_names = list_rolled_back_names(head, summaries) if head else []
    if head and is_recovered:  # It excuses every loss, except that of the entries after it.
        lost_count = len(_list_lagging_names(head, summaries))
    else:
        lost_count = len(empty_names + rolled_back_names)
    if head is None or lost_count >= majority_size:
        findings += [f"{name} has an older or a copied disk" for name in rolled_back_names]
        return describe_wait("a majority of the disks is lost", LOSS_REMEDY)
    if forked := list_forked_entries(head, candidates):
        names = sorted(name for name, item in summaries.items() if set(item.headers) & {*forked})
        return describe_wait(f"{', '.join(names)} and the others hold two histories", _FORK_REMEDY)

    groups = list_required_groups(head, values)
    verified_names = list_verified_names(head, summaries)
    if not all(is_group_covered(item, summaries, verified_names, majority_size) for item in groups):
        return describe_wait("an absent member may hold later entries", ABSENCE_REMEDY)
    if is_recovered and (warning := describe_unreviewed_records(head, summaries)):
        # No generation has continued from it, so the others proceed as if they had started first.
        others = {name: omit_recovery(summary, head) for name, summary in summaries.items()}
        if isinstance(plan := plan_rebuild(replica_names, others), RebuildPlan):
            return dataclasses.replace(plan, warning=warning)
        return describe_wait(f"{warning}. The others cannot continue alone", _REVIEW_REMEDY)
    if is_recovered and not has_enough_witnesses(head, summaries, len(replica_names)):
        remedy = f"{ABSENCE_REMEDY}, or repeat `recover` or `restore` while the others run"
        return describe_wait("an absent replica may hold a later history", remedy)
    if not (is_recovered or has_enough_ledgers(summaries, len(replica_names))):
        return describe_wait("an absent replica may hold a later history", ABSENCE_REMEDY)
    for name, summary in sorted(summaries.items()):
        if has_lost_successor(head, summary, values) and not is_recovered:
            cause = f"no replica has the entry {summary.lost_id}, which {name} knows as released"
            return describe_wait(cause, LOSS_REMEDY)

    generation = compute_next_generation(values)
    writable_names = sorted(name for name, summary in summaries.items() if summary.can_store)
    # The others join afterwards, so that no rebuild waits for them or for their copy of the chain.
    has_failed = generation - head.id.generation > _MAX_FAILED_GENERATION_COUNT
    needed_names = [name for name in writable_names if has_failed or name in set().union(*groups)]
    voter_groups = [get_head_voters(head, values), *list_later_start_members(head, values)]
    for members in ([name for name in needed_names if name not in empty_names], needed_names):
        if is_visible_to_groups(members, voter_groups, majority_size):
            # With the IDs of the ignored entries, the new generation outranks them for good.
            ids = merge_recovery_ids(item for s in values for item in list_head_candidates(s))
            return RebuildPlan(head, generation, ids, tuple(members))
    if not (unwritable_names := ", ".join(sorted(summaries.keys() - writable_names))):
        return describe_wait("an absent member must store the next entry", ABSENCE_REMEDY)
    return describe_wait(f"{unwritable_names} cannot write", "Free some space, or repair the disk")


def select_participants(
    replica_names: Collection[str], summaries: Mapping[str, LedgerSummary], plan: RebuildPlan
) -> set[str]:
    """Leave out the replicas without which `plan` is the same, because any of them may fail."""
    groups = list_required_groups(plan.head, summaries.values())
    names = set(plan.members).union(*groups).intersection(summaries)
    is_same = plan_rebuild(replica_names, {name: summaries[name] for name in names}) == plan
    return names if is_same else set(summaries)


def list_repeated_starts(start: EntryHeader, headers: Iterable[EntryHeader]) -> list[EntryHeader]:
    """Return the start entries that `start` makes redundant, so that retries fill no disk."""
    return [
        header
        for header in headers
        if header.is_start and header.members == start.members and header.position < start.position
    ]


def find_running_generation(
    peer_starts: Iterable[EntryHeader | None], replica_count: int
) -> EntryHeader | None:
    """Return the start entry of the generation in which a majority runs without this replica.

    A rebuild stops a majority, so no replica can join a generation that has been superseded.
    """
    counts = Counter(filter(None, peer_starts))
    return next((item for item in counts if counts[item] >= get_majority_size(replica_count)), None)


def list_recoveries_to_reject(start: EntryHeader, summary: LedgerSummary) -> frozenset[bytes]:
    """A majority records these before the replica joins, in case its disk is rolled back later."""
    forked = list_forked_entries(start, list_head_candidates(summary))
    return frozenset(header.recovery_ids[-1] for header in forked if is_recovery_entry(header))


def is_superseded(summary: LedgerSummary, peer_headers: Iterable[EntryHeader]) -> bool:
    """Whether a peer follows a later recovery, which may have discarded this disk's versions."""
    head = select_head(summary.headers)
    return head is not None and any(
        knows_recoveries(header, head)
        and not knows_recoveries(head, header)
        and not (
            is_recovery_entry(header)
            and recovery_review.list_unreviewed_records(header, summary.newest_records)
        )
        for header in peer_headers
    )


def find_join_conflict(start: EntryHeader, summary: LedgerSummary) -> str | None:
    """Return why the replica must keep its ledger: the running majority has been rolled back."""
    head = select_head(summary.headers)
    if head is None or is_recovery_entry(head) or knows_recoveries(start, head):
        return None
    if not knows_recoveries(head, start):
        return None
    return (
        "this disk continues a recovery of which the running replicas do not know. To keep this "
        "disk's history, stop all replicas and start them again. To keep theirs, stop this "
        "replica, move its data/ledger elsewhere, and start it"
    )


@dataclass(frozen=True)
class RecoveryPlan:
    head: EntryHeader | None
    """The entry from which the recovery continues, or None if no source has one."""
    discarded_heads: tuple[EntryHeader, ...]
    """The highest entry of each history that is unrelated to that of `head`."""
    generation: int
    known_ids: tuple[bytes, ...]
    """The recovery entry has these IDs and a new one, so it outranks every source."""
    review: Review


def plan_recovery(own: LedgerSummary, others: Collection[LedgerSummary]) -> RecoveryPlan:
    """Select the highest entry of any source. Among unrelated histories, `own` has priority."""
    summaries = [own, *others]
    headers = {header for summary in summaries for header in list_head_candidates(summary)}
    candidates = headers - list_rejected_entries(summaries)
    own_head = select_head(candidates.intersection(own.headers))
    head = select_head(
        header for header in candidates if own_head is None or knows_recoveries(header, own_head)
    )
    discarded = list_forked_entries(head, candidates) if head else []
    discarded_heads = summarize_headers(discarded)
    known_ids = merge_recovery_ids(header for item in summaries for header in item.headers)
    recoveries = set(filter(is_recovery_entry, headers))
    review = recovery_review.create_review(
        headers - recoveries, recoveries, (item.disk_nonce for item in others)
    )
    generation = compute_next_generation(summaries)
    return RecoveryPlan(head, discarded_heads, generation, known_ids, review)
