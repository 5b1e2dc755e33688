"""What a recovery loses when no source has an intact copy of a ledger entry."""

from collections.abc import Callable, Iterable, Mapping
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
from secagg.storage.ledger.chain import Gap
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId

ReadEntry = Callable[[EntryId], Entry | None]


def _read_state(header: EntryHeader | None, read_entry: ReadEntry) -> ClusterState | None:
    entry = read_entry(header.id) if header else None
    return upgrade_state(entry.state).state if entry and entry.state else None


def derive_lost_records(gaps: Iterable[Gap], read_entry: ReadEntry) -> dict[str, bytes]:
    """The state after a gap repeats the newest version, roster and attempt record."""
    records: dict[str, bytes] = {}
    for state in filter(None, (_read_state(gap.successor, read_entry) for gap in gaps)):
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


def describe_gap(gap: Gap, records: Mapping[str, bytes], read_entry: ReadEntry) -> str:
    """`records` are those that survive, including the derived ones."""
    finding = f"No source has an intact copy of the ledger entry {gap.missing}."
    before = _read_state(gap.predecessor, read_entry)
    if (after := _read_state(gap.successor, read_entry)) is None:
        return f"{finding} It held records that a migration or a restore had imported."
    job, suffix = after.job, format_job_suffix(after.job)
    first_version = before.head_manifest.version if before and before.job == job else 0
    numbers = range(first_version, after.head_manifest.version + 1)
    losses = []
    if versions := [number for number in numbers if get_version_key(number, job) not in records]:
        losses.append(f"the record of version(s) {format_versions(versions)}{suffix}")
    if (
        before
        and before.job == job
        and before.first_prunable_attempt == after.first_prunable_attempt
    ):
        numbers = range(before.ended_attempt + 1, after.ended_attempt + 1)
        if attempts := [
            number for number in numbers if get_attempt_key(number, job) not in records
        ]:
            losses.append(f"the log of attempt(s) {format_versions(attempts)}{suffix}")
    start = f"after {_describe_commit(before)} and " if before else ""
    losses.append(
        f"any other record, such as that of a command, {start}before {_describe_commit(after)}"
    )
    return f"{finding} Lost: {'; '.join(losses)}. The effects of those commands are kept."


def describe_lost_successor(entry_id: EntryId, head: Entry) -> str:
    state = upgrade_state(head.state).state
    return (
        f"No source has an intact copy of the ledger entry {entry_id}, which is later than every "
        f"intact one. Lost: any version or command after {_describe_commit(state)}."
    )
