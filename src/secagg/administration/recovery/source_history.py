"""One history that `recover` or `restore` has read, and its comparison with another."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property

from secagg.administration.backups.chain_copy import AUDIT_PREFIX
from secagg.administration.backups.losses import (
    ReadEntry,
    delete_discarded_records,
    derive_lost_records,
)
from secagg.administration.backups.version_selection import NO_VERSION
from secagg.administration.recovery.discarded_versions import is_version_discarded
from secagg.configuration import Genesis, NodeDirectory
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import (
    ClusterState,
    FederationState,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.ledger.chain import Chain
from secagg.storage.ledger.entry import Entry
from secagg.storage.ledger.genesis import create_genesis_entry
from secagg.storage.ledger.index import RecordIndex, read_records
from secagg.storage.ledger.job_states import read_job_states


@dataclass(frozen=True)
class SourceHistory:
    """A head, the surviving records of its chain, and a way to read that chain's entries."""

    head: Entry
    chain: Chain
    records: dict[str, bytes]
    read_entry: ReadEntry
    states: Mapping[str, ClusterState]
    """By job. It lacks a job of `federation.job_names` if no source has any entry of that job."""

    def iterate_entries(self) -> Iterator[Entry]:
        """Yield the intact entries of the chain, newest first."""
        return filter(None, (self.read_entry(item.id) for item in reversed(self.chain.headers)))

    def list_manifests(self, job: str) -> list[Manifest]:
        """Omit those that a gap has lost."""
        keys = (get_version_key(version, job) for version in range(self.versions[job] + 1))
        return [wire.decode(self.records[key], Manifest) for key in keys if key in self.records]

    @cached_property
    def federation(self) -> FederationState:
        return upgrade_state(self.head.state).state

    @cached_property
    def versions(self) -> dict[str, int]:
        return {job: state.head_manifest.version for job, state in self.states.items()}

    @property
    def version_count(self) -> int:
        return count_versions(self.states)

    @cached_property
    def commands(self) -> dict[tuple[int, float], AuditRecord]:
        return index_commands(self.records)

    def list_commands_beyond(self, other: "SourceHistory") -> list[AuditRecord]:
        return [record for key, record in self.commands.items() if key not in other.commands]

    def find_missing_head(self, states: Mapping[str, ClusterState]) -> ClusterState | None:
        """Return the first of `states` whose head version this history lacks.

        A manifest that a gap has lost counts as equal, because the gap is reported anyway.
        """
        for job, state in states.items():
            version = state.head_manifest.version
            manifest = self.records.get(get_version_key(version, job), state.head)
            if version > self.versions.get(job, NO_VERSION) or manifest != state.head:
                return state
        return None

    def find_last_common_version(self, other: "SourceHistory", job: str) -> int:
        """Return `NO_VERSION` if there is none. As above, a lost manifest counts as equal."""
        last_version = min(item.versions.get(job, NO_VERSION) for item in (self, other))
        for version in range(last_version, NO_VERSION, -1):
            key = get_version_key(version, job)
            if len({item.records.get(key) for item in (self, other)} - {None}) <= 1:
                return version
        return NO_VERSION

    def can_replace(self, other: "SourceHistory") -> bool:
        """Whether this extends `other` by commands, or by versions that it has not discarded."""
        if self.find_missing_head(other.states):
            return False
        if self.versions == other.versions:
            return self.commands.keys() > other.commands.keys()
        commands = other.list_commands_beyond(self)
        return not any(
            is_version_discarded(record, other_version + 1, job)
            for job, version in self.versions.items()
            if version > (other_version := other.versions.get(job, NO_VERSION))
            for record in commands
        )


def index_commands(records: Mapping[str, bytes]) -> dict[tuple[int, float], AuditRecord]:
    """Return the commands by sequence number and time, which no change of the format alters."""
    values = (item for key, item in records.items() if key.startswith(AUDIT_PREFIX))
    commands = (wire.decode(value, AuditRecord) for value in values)
    return {(record.sequence_number, record.time): record for record in commands}


def count_versions(states: Mapping[str, ClusterState]) -> int:
    return sum(state.head_manifest.version + 1 for state in states.values())


def read_genesis(node: NodeDirectory) -> Genesis:
    return wire.decode(node.genesis_path.read_bytes(), Genesis)


def read_source_history(
    node: NodeDirectory, head: Entry, chain: Chain, read_entry: ReadEntry
) -> SourceHistory:
    records = dict(read_records(RecordIndex(chain.headers).list_locations(), read_entry))
    states = read_job_states(head, chain.headers, read_entry)
    if chain.gaps:
        genesis_entry = create_genesis_entry(read_genesis(node), ())
        deleted_keys = {key for header in chain.headers for key in header.deleted_keys}
        derived = genesis_entry.records | derive_lost_records(head, chain, read_entry)
        records = {key: item for key, item in derived.items() if key not in deleted_keys} | records
        for job, state in states.items():
            records[get_version_key(state.head_manifest.version, job)] = state.head
            records[get_roster_key(state.roster.digest)] = wire.encode(state.roster)
            delete_discarded_records(records, state)
    return SourceHistory(head, chain, records, read_entry, states)
