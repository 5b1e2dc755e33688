"""Selects the history from which `recover` continues, and names what the other sources lose.

The position of an entry orders it only within one history. A cluster that has run on rolled-back
disks reaches higher positions than a backup of the versions that it has lost, and a recovery that
nobody has used outranks every source that it never saw. So the highest entry is only the first
candidate, and the sources' heads are then compared by their versions and commands.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from secagg.administration.backups.losses import (
    describe_gaps,
    describe_lost_successor,
)
from secagg.administration.backups.version_selection import describe_versions
from secagg.administration.recovery import abandoned_histories
from secagg.administration.recovery.branches import BranchRequest, get_branch_name, select_branch
from secagg.administration.recovery.command_log import select_foreign_records
from secagg.administration.recovery.discarded_versions import DiscardVersions
from secagg.administration.recovery.later_records import describe_undone_records
from secagg.administration.recovery.source_history import (
    SourceHistory,
    count_versions,
    read_source_history,
)
from secagg.administration.recovery.sources import EntryPool, Survey, read_disk_states
from secagg.cluster.rebuild_rules import (
    LedgerSummary,
    is_recovery_entry,
    list_head_candidates,
    list_rejected_entries,
    plan_recovery,
    summarize_headers,
)
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.archive import ArchivePolicy
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.operations import AuditRecord
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX
from secagg.protocol.rounds.state import get_audit_key
from secagg.storage.ledger.chain import knows_recoveries, select_head
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import EntryHeader, EntryId

_OWN_NAME = "this disk"


@dataclass(frozen=True)
class Choice:
    history: SourceHistory
    losses: list[str]
    """One sentence for each thing that a source has or names, and that `history` lacks."""
    signed_revocations: tuple[bytes, ...]
    """Those of every source, which no choice may undo."""
    permanent_records: Mapping[str, bytes] = field(default_factory=dict)
    """The other histories' privacy spending, and the command log of the one that a return ends."""
    discards: Sequence[DiscardVersions] = ()
    """The other histories' versions, which need the same acceptance as those of `history`."""
    archive_policy: ArchivePolicy | None = None
    """It replaces that of `history`."""
    archived_versions: Mapping[str, set[int]] = field(default_factory=dict)
    """By job, the versions of `history` whose files an abandoned one has moved to the buckets."""
    latest_commands: Collection[AuditRecord] = ()
    """The command log of the highest entry, which may be that of an earlier invocation."""


async def choose_history(
    node: NodeDirectory,
    pool: EntryPool,
    survey: Survey,
    offered_summaries: Mapping[str, LedgerSummary],
    file_ids: Sequence[EntryId],
    request: BranchRequest,
) -> Choice:
    """The keys of `offered_summaries` are paths. `file_ids` are those of all entry files."""

    async def load_history(header: EntryHeader) -> SourceHistory:
        head = await pool.load_head(header.id)
        return read_source_history(node, head, await pool.load_chain(header), pool.read_entry)

    other_summaries = {**survey.peer_summaries, **offered_summaries}
    summaries = {_OWN_NAME: survey.own_summary, **other_summaries}
    plan = plan_recovery(survey.own_summary, other_summaries.values())
    if plan.head is None:
        raise ConfigurationError(
            f"{node.data_directory} holds no cluster state; choose another replica, offer a disk "
            "or a backup with --from, or run `secagg restore`"
        )
    highest = await load_history(plan.head)
    rejected = list_rejected_entries(summaries.values())
    ancestor_ids = {None, *(header.id for header in highest.chain.headers)}
    histories: dict[str, SourceHistory] = {}
    for name, summary in summaries.items():
        head = select_head(set(list_head_candidates(summary)) - rejected)
        if head == plan.head:
            histories[name] = highest
        elif head and (
            head.chain_tip not in ancestor_ids or head.recovery_ids != plan.head.recovery_ids
        ):
            histories[name] = await load_history(head)
    chosen = current = _select_longest(highest, histories, offered_summaries.keys())
    permanent_records: dict[str, bytes] = {}
    if request.is_return(chosen):
        permanent_records = _select_command_log(chosen)
        forks = open_node_ledger(node).forks.read_headers().values()
        heads = {*summarize_headers(forks), *(request.offered_heads or ())}
        heads.update(header for summary in summaries.values() for header in summary.headers)
        heads -= rejected
        branches = [await load_history(header) for header in heads if not header.is_start]
        chosen = select_branch(request, chosen, branches)
    if request.name is None:
        _require_own_history(node, chosen)

    losses = describe_gaps(chosen.head, chosen.chain, chosen.records, pool.read_entry)
    # A file name and the file `released` each outlast damage to an entry's content.
    named_ids = [*file_ids, *filter(None, (item.lost_id for item in summaries.values()))]
    if lost_ids := [key for key in named_ids if key > chosen.head.id and not pool.read_entry(key)]:
        losses.append(describe_lost_successor(max(lost_ids), chosen.head))
    abandoned = [current, highest]
    abandoned += (
        item
        for name, item in histories.items()
        if name not in offered_summaries and item.head.recovery_ids == current.head.recovery_ids
    )
    for header in plan.discarded_heads:
        if not knows_recoveries(chosen.head.header, header):
            abandoned.append(await load_history(header))
            versions = describe_versions(abandoned[-1].versions)
            losses.append(
                "Another history, from a `recover` or `restore` of which this one does not know, "
                f"ends with {versions} in the entry {header.id}. It will be discarded."
            )
    losses += filter(None, (_describe_surplus(*item, chosen) for item in histories.items()))
    others = [*histories.values(), *abandoned]
    revocations = (item for other in others for item in other.federation.signed_revocations)
    permanent_records |= {
        key: value
        for other in others
        for key, value in other.records.items()
        if key.startswith(SPENDING_KEY_PREFIX)
    }
    foreign_records = select_foreign_records(permanent_records, chosen.records)
    archived_versions = abandoned_histories.map_archived_versions(chosen, abandoned)
    return Choice(
        abandoned_histories.add_archived_groups(chosen, archived_versions),
        losses,
        tuple(dict.fromkeys(revocations)),
        foreign_records,
        abandoned_histories.list_foreign_discards(chosen, current, abandoned, histories.values()),
        abandoned_histories.select_archive_policy(chosen, abandoned),
        archived_versions,
        highest.commands.values(),
    )


def _select_command_log(history: SourceHistory) -> dict[str, bytes]:
    """A backup of `history` continues only with these. A return withdraws the discards."""
    keys = (
        get_audit_key(record.sequence_number)
        for record in history.commands.values()
        if record.command != DiscardVersions.__name__
    )
    return {key: history.records[key] for key in keys}


def _select_longest(
    highest: SourceHistory, histories: Mapping[str, SourceHistory], offered_names: Collection[str]
) -> SourceHistory:
    """Return `highest`, or a history that has all of its versions and more.

    A recovery that has taken effect is final for the replicas that missed it. Only later versions
    that the operator offers override it.
    """
    regular = {
        key: item for key, item in histories.items() if not is_recovery_entry(item.head.header)
    }
    longest = highest
    if is_recovery_entry(highest.head.header):
        longest = max(regular.values(), key=lambda item: item.head.header.position, default=highest)
    for name, item in regular.items():
        is_same_recovery = item.head.recovery_ids == longest.head.recovery_ids
        is_offered_version = name in offered_names and item.version_count > longest.version_count
        if (is_same_recovery or is_offered_version) and item.can_replace(longest):
            longest = item
    return longest if longest.can_replace(highest) else highest


def _describe_surplus(name: str, other: SourceHistory, chosen: SourceHistory) -> str | None:
    subject = name.capitalize() if name == _OWN_NAME else name
    records = describe_undone_records(other, chosen)
    if state := chosen.find_missing_head(other.states):
        return (
            f"{subject} has versions up to version {state.head_manifest.version}"
            f"{format_job_suffix(state.job)} of a branch that this recovery "
            f"does not continue. `--branch {get_branch_name(other)}` continues that one instead."
            + (f" It also has {records}." if records else "")
        )
    if records:
        return (
            f"{subject} has {records} of a branch that this recovery does not continue. "
            "Repeat afterwards what you still need."
        )
    return None


def _require_own_history(node: NodeDirectory, chosen: SourceHistory) -> None:
    """A rollback or a second migration can fork a history without a recovery."""
    ledger = open_node_ledger(node)
    released_id = ledger.read_released()
    released = ledger.read_entry(released_id) if released_id else None
    if released is None or released.recovery_ids != chosen.head.recovery_ids:
        return
    if ledger.read_entry(chosen.head.id):  # This disk's own entries have only one history.
        return
    if released.header.chain_tip in {header.id for header in chosen.chain.headers}:
        return
    states = read_disk_states(ledger, released)
    is_longer = chosen.version_count > count_versions(states)
    if not chosen.find_missing_head(states) and (chosen.chain.gaps or is_longer):
        return
    versions = describe_versions({job: item.head_manifest.version for job, item in states.items()})
    raise ConfigurationError(
        f"nothing was changed, because the entry {chosen.head.id} of another source does not "
        f"continue this disk's history, which has {versions}. To keep this disk's history, "
        "repeat the command without that source. To replace it, run `secagg restore`"
    )
