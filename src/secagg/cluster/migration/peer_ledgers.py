"""Whether a peer's ledger replaces the released stores. Nothing here does I/O.

A ledger may be left over from an earlier upgrade, after which the previous release has served
again. So one replica's ledger alone is never a reason to give up a store.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from secagg.cluster.migration.guards import Guard
from secagg.cluster.rebuild_rules import (
    RANDOM_ID_BYTES,
    LedgerSummary,
    create_recovery_id,
    merge_recovery_ids,
)
from secagg.errors import UnavailableError
from secagg.protocol import wire
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import ClusterState, get_audit_key, get_version_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.ledger.entry import Entry


class StorePosition(NamedTuple):
    """How far one replica's released store has got. The defaults stand for an empty disk."""

    generation: int = 0
    log_position: tuple[int, int] = (0, 0)

    def has_advanced_from(self, earlier: "StorePosition") -> bool:
        """A store that has only lost data has not. A lost `guard.json` reads as generation 0."""
        is_other_cluster = self.generation not in (earlier.generation, 0)
        return is_other_cluster or self.log_position > earlier.log_position


def is_current_export(head: Entry, positions: Mapping[str, StorePosition]) -> bool:
    """`positions` must include every member of `head` that still has a released store."""
    if head.generation != 0:
        return False
    exported = msgspec.msgpack.decode(head.nonce or b"\x80", type=dict[str, StorePosition])
    return not any(
        position.has_advanced_from(exported.get(name, StorePosition()))
        for name, position in positions.items()
        if name in head.members
    )


def has_outlived_stores(head: Entry, guards: Mapping[str, Guard]) -> bool:
    """Whether only removed replicas have stores, none of which shows a later version.

    They are a minority, so the previous release has not served on them alone.
    """
    version_count = upgrade_state(head.state).state.head_manifest.version + 1
    return all(
        name not in head.members and guard.version_count <= version_count
        for name, guard in guards.items()
    )


def find_discard_time(chain: Iterable[Entry]) -> float:
    """Return the Unix time up to which a recovery in `chain` has given up the stores, or 0.

    No command can read a stopped store. Only one that runs beside such a store asks the operator to
    give up versions of an unknown number, and that covers none which were published afterwards.
    """
    prefix = get_audit_key(0).rstrip("0")
    items = (item for entry in chain for item in entry.records.items())
    records = (wire.decode(value, AuditRecord) for key, value in items if key.startswith(prefix))
    times = (record.time for record in records if record.values.get("newest_version", 0) is None)
    return max(times, default=0.0)


def complete_export(
    entries: Sequence[Entry],
    positions: Mapping[str, StorePosition],
    outdated_summaries: Collection[LedgerSummary],
) -> list[Entry]:
    """Record `positions` in the head, and let it outrank outdated ledgers as a recovery does."""
    used_positions = {name: item for name, item in positions.items() if item != StorePosition()}
    if not used_positions:  # Each replica of a cluster that never ran creates the same genesis.
        return list(entries)
    head = replace(entries[-1], nonce=msgspec.msgpack.encode(used_positions, order="sorted"))
    if outdated_summaries and len(entries) > 1:  # A genesis would read as an unused recovery.
        known_ids = merge_recovery_ids(item for s in outdated_summaries for item in s.headers)
        new_id = create_recovery_id(0, head.id.digest[:RANDOM_ID_BYTES])
        head = replace(head, recovery_ids=tuple(sorted({*known_ids, new_id})))
    return [*entries[:-1], head]


def describe_missing_data(records: Mapping[str, bytes], state: ClusterState) -> str | None:
    """Name what a ledger with the newest `state` would lose if `records` replaced it."""
    if other_jobs := state.job_names[1:]:
        return f"the job(s) {', '.join(other_jobs)}"
    version = state.head_manifest.version
    return None if records.get(get_version_key(version)) == state.head else f"version {version}"


def require_ledger_version(records: Mapping[str, bytes], head: Entry) -> None:
    """Only the operator knows whether a return to the previous release gave up that version."""
    if missing := describe_missing_data(records, upgrade_state(head.state).state):
        raise UnavailableError(f"the stores lack {missing} of that ledger")
