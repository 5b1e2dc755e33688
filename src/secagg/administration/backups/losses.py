"""What a recovery loses when no source has an intact copy of a ledger entry."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime

from secagg.protocol import wire
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AttemptRecord
from secagg.protocol.rounds.state import (
    ClusterState,
    get_attempt_key,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.history import format_versions
from secagg.storage.ledger.chain import Chain, Gap
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId

ReadEntry = Callable[[EntryId], Entry | None]


def _read_state(header: EntryHeader | None, read_entry: ReadEntry) -> ClusterState | None:
    entry = read_entry(header.id) if header else None
    return upgrade_state(entry.state).state if entry and entry.state else None


@dataclass(frozen=True)
class _JobSpan:
    """The nearest intact states of a job that may have had an entry in a gap."""

    job: str
    before: ClusterState | None
    after: ClusterState | None
    """None if the gap may hold the job's newest state, so that `before` stands in for it."""


def _find_state(job: str, entry_ids: Iterable[EntryId], read: ReadEntry) -> ClusterState | None:
    entries = filter(None, map(read, entry_ids))
    encoded = next((entry.states[job] for entry in entries if job in entry.states), None)
    return upgrade_state(encoded).state if encoded else None


def _list_job_spans(gap: Gap, head: Entry, chain: Chain, read_entry: ReadEntry) -> list[_JobSpan]:
    if (successor := read_entry(gap.successor.id)) is None:
        return []
    chain_ids = [header.id for header in chain.headers]
    index = chain_ids.index(gap.predecessor.id) + 1 if gap.predecessor else 0
    # Entries without records are outside the chain, and some of them still hold a newest state.
    named_ids = (*successor.state_entry_ids.values(), *head.state_entry_ids.values())
    later_ids = sorted(
        {*chain_ids[index:], head.id, *(key for key in named_ids if key > gap.missing)}
    )
    jobs = [
        job
        for job, entry_id in successor.state_entry_ids.items()
        if gap.predecessor is None or entry_id > gap.predecessor.id
    ]
    return [
        _JobSpan(
            job,
            _find_state(job, reversed(chain_ids[:index]), read_entry),
            _find_state(job, later_ids, read_entry),
        )
        for job in (*successor.states, *jobs)
    ]


def derive_lost_records(head: Entry, chain: Chain, read_entry: ReadEntry) -> dict[str, bytes]:
    """A job's state after a gap repeats its newest version, roster and attempt record."""
    records: dict[str, bytes] = {}
    spans = (span for gap in chain.gaps for span in _list_job_spans(gap, head, chain, read_entry))
    for state in filter(None, (span.after for span in spans)):
        records[get_version_key(state.head_manifest.version, state.job)] = state.head
        records[get_roster_key(state.roster.digest)] = wire.encode(state.roster)
        if state.last_attempt:
            records[get_attempt_key(state.last_attempt.attempt, state.job)] = wire.encode(
                state.last_attempt
            )
    return records


def delete_discarded_records(records: dict[str, bytes], state: ClusterState) -> None:
    """Repeat the deletions of a `recover --version` whose entry lies in a gap.

    `state` is the newest of its job. No version follows its head, and no attempt has published a
    version that the records lack.
    """
    job, head_version = state.job, state.head_manifest.version
    version_prefix = get_version_key(0, job).rstrip("0")
    attempt_prefix = get_attempt_key(0, job).rstrip("0")
    for key, value in list(records.items()):
        if key.startswith(version_prefix) and key > get_version_key(head_version, job):
            del records[key]
        elif key.startswith(attempt_prefix):
            record = wire.decode(value, AttemptRecord)
            manifest = records.get(get_version_key(record.base_version + 1, job))
            is_replaced = (
                manifest and wire.decode(manifest, Manifest).model.attempt != record.attempt
            )
            if record.abort_reason is None and (record.base_version >= head_version or is_replaced):
                del records[key]


def _describe_commit(state: ClusterState) -> str:
    time = datetime.fromtimestamp(state.updated_at, UTC)
    return f"commit {state.sequence_number} ({time:%Y-%m-%d %H:%M:%S} UTC)"


def describe_gaps(
    head: Entry, chain: Chain, records: Mapping[str, bytes], read_entry: ReadEntry
) -> list[str]:
    """Return one text for each gap, oldest first. `records` include the derived ones."""
    return [
        _describe_gap(gap, _list_job_spans(gap, head, chain, read_entry), records, read_entry)
        for gap in reversed(chain.gaps)
    ]


def _describe_gap(
    gap: Gap, spans: Iterable[_JobSpan], records: Mapping[str, bytes], read_entry: ReadEntry
) -> str:
    finding = f"No source has an intact copy of the ledger entry {gap.missing}."
    before = _read_state(gap.predecessor, read_entry)
    if (after := _read_state(gap.successor, read_entry)) is None:
        return f"{finding} It held records that a migration or a restore had imported."
    losses: list[str] = []
    rollbacks: list[str] = []
    for span in spans:
        if span.after:
            losses += _describe_missing_records(span.before, span.after, records)
        else:
            rollbacks.append(_describe_rollback(span))
    start = f"after {_describe_commit(before)} and " if before else ""
    losses.append(
        f"any other record, such as that of a command, {start}before {_describe_commit(after)}"
    )
    effects = "The effects of those commands are kept"
    return " ".join(
        (
            f"{finding} Lost: {'; '.join(losses)}.",
            *rollbacks,
            f"{effects} in every other job." if rollbacks else f"{effects}.",
        )
    )


def _describe_missing_records(
    before: ClusterState | None, after: ClusterState, records: Mapping[str, bytes]
) -> list[str]:
    job, suffix = after.job, format_job_suffix(after.job)
    losses = []
    numbers = range(before.head_manifest.version if before else 0, after.head_manifest.version + 1)
    if versions := [number for number in numbers if get_version_key(number, job) not in records]:
        losses.append(f"the record of version(s) {format_versions(versions)}{suffix}")
    if before and before.first_prunable_attempt == after.first_prunable_attempt:
        numbers = range(before.ended_attempt + 1, after.ended_attempt + 1)
        if attempts := [
            number for number in numbers if get_attempt_key(number, job) not in records
        ]:
            losses.append(f"the log of attempt(s) {format_versions(attempts)}{suffix}")
    return losses


def _describe_rollback(span: _JobSpan) -> str:
    if span.before is None:
        return f"No intact entry holds a state of the job {span.job!r}."
    version = span.before.head_manifest.version
    return (
        f"The job {span.job!r} returns to its state of {_describe_commit(span.before)}, with "
        f"version {version}. Also lost: version {version + 1} and any later one of that job, if "
        "it was published, and the effect of any later command on that job, such as a revert, a "
        "tag or a change of its settings."
    )


def describe_lost_successor(entry_id: EntryId, head: Entry) -> str:
    state = upgrade_state(head.state).state
    return (
        f"No source has an intact copy of the ledger entry {entry_id}, which is later than every "
        f"intact one. Lost: any version or command after {_describe_commit(state)}."
    )
