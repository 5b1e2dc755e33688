"""The state and the records of a backup, whether it has a ledger or is of an earlier release."""

import itertools
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from cryptography.hazmat.primitives.serialization import Encoding

from secagg.administration.authority.renewals import list_node_and_operator_certificates
from secagg.administration.backups.directory import REPAIR_REMEDY, Backup, BackupIndex
from secagg.administration.backups.losses import (
    delete_discarded_records,
    derive_lost_records,
    describe_gaps,
    describe_lost_successor,
)
from secagg.administration.queries.client import EncodedManifest
from secagg.configuration import Genesis
from secagg.coordinator.leader.aggregators import create_aggregator_record
from secagg.errors import ProtocolError
from secagg.identity.certificates import parse_subject
from secagg.identity.issuance import get_issue_time_ns
from secagg.protocol import wire
from secagg.protocol.chain import verify_link
from secagg.protocol.credentials import verify_renewals
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.rounds.state import (
    ClusterState,
    get_audit_key,
    get_roster_key,
    get_version_key,
)
from secagg.storage.ledger.chain import Chain, knows_recoveries, select_head, trace_chain
from secagg.storage.ledger.directory import LedgerUnion
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId
from secagg.storage.ledger.index import RecordIndex, read_records
from secagg.storage.ledger.job_states import read_job_states


@dataclass(frozen=True)
class History:
    manifests: list[EncodedManifest]
    """The versions from 0 to the head, or to the first one whose manifest is lost."""
    records: dict[str, bytes]
    head: Entry | None = None
    """The newest readable entry. None for a backup without a ledger."""
    losses: tuple[str, ...] = ()
    """One sentence for each part of the chain of which no intact copy was found."""
    states: dict[str, ClusterState] = field(default_factory=dict)
    """By job. Empty for a backup without a ledger."""

    def select_job(self, job: str) -> "History":
        return (
            self
            if job == DEFAULT_JOB
            else replace(self, manifests=list_manifests(self.records, job))
        )


def read_history(backup: Backup, index: BackupIndex) -> History:
    if index.head_entry is None:
        return _read_released_history(backup, index)
    ledgers = (backup.ledger, *backup.fallback_ledgers)

    def read_entry(entry_id: EntryId) -> Entry | None:
        return next(filter(None, (ledger.read_entry(entry_id) for ledger in ledgers)), None)

    losses = []
    if (head := backup.read_entry(index.head_entry)) is None:
        head = _find_earlier_head(backup, LedgerUnion(ledgers), index.head_entry)
        losses.append(describe_lost_successor(index.head_entry, head))
    chain = _trace_stored_chain(backup, head)
    locations = sorted(RecordIndex(chain.headers).list_locations(), key=lambda item: item[1])
    records = derive_lost_records(head, chain, read_entry) | dict(
        read_records(locations, read_entry)
    )
    states = read_job_states(head, chain.headers, read_entry)
    for job, state in states.items():
        records[get_version_key(state.head_manifest.version, job)] = state.head
        if chain.gaps:
            delete_discarded_records(records, state)
    losses += describe_gaps(head, chain, records, read_entry)
    return History(list_manifests(records), records, head, tuple(losses), states)


def list_manifests(records: Mapping[str, bytes], job: str = DEFAULT_JOB) -> list[EncodedManifest]:
    """Return the consecutive versions from 0 on, with their links verified."""
    keys = itertools.takewhile(
        records.__contains__, (get_version_key(item, job) for item in itertools.count())
    )
    items = [EncodedManifest(records[key]) for key in keys]
    for version, (previous, item) in enumerate(itertools.pairwise(items)):
        verify_link(version, previous.digest, item.manifest)
    return items


def _trace_stored_chain(backup: Backup, head: Entry) -> Chain:
    """Follow the links from `head`. Only after a lost entry are the other files scanned."""
    headers: dict[EntryId, EntryHeader] = {}
    entry: Entry | None = head
    while entry is not None:
        headers[entry.id] = entry.header
        entry = backup.read_entry(entry.previous) if entry.previous else None
    if (chain := trace_chain(head.header, headers)).gaps:
        union = LedgerUnion((backup.ledger, *backup.fallback_ledgers))
        return trace_chain(head.header, union.headers)
    return chain


def _find_earlier_head(backup: Backup, union: LedgerUnion, lost_id: EntryId) -> Entry:
    """Return the newest entry before `lost_id` on the branch that the backup last followed."""
    own_ids = set(backup.ledger.list_ids())
    earlier = [header for header in union.headers.values() if header.id < lost_id]
    own_head = select_head(header for header in earlier if header.id in own_ids)
    head = select_head(
        header for header in earlier if own_head is None or knows_recoveries(own_head, header)
    )
    if head is None or (entry := union.read_entry(head.id)) is None:
        raise ProtocolError(
            f"{backup.path} has no intact ledger entry with the cluster's state: the entry "
            f"{lost_id} is missing or corrupt in both copies. {REPAIR_REMEDY}"
        )
    return entry


def _read_released_history(backup: Backup, index: BackupIndex) -> History:
    items = backup.read_manifest_files(index)
    records = {get_version_key(item.manifest.version): item.data for item in items}
    records |= {get_roster_key(blob.digest): wire.encode(blob) for blob in index.rosters}
    records |= {
        get_audit_key(item.sequence_number): wire.encode(item) for item in index.audit_records
    }
    return History(items, records)


def create_released_state(
    index: BackupIndex, items: list[EncodedManifest], genesis: Genesis, job: str = DEFAULT_JOB
) -> ClusterState:
    """Return the state of a job that no ledger entry has. Its head is the last of `items`."""
    return ClusterState(
        job=job,
        head=items[-1].data,
        signed_policy=index.signed_policy or genesis.signed_policy,
        roster=(wire.create_blob_ref(0, genesis.signed_roster), *index.rosters)[-1],
        settings=index.settings or genesis.settings,
        attempt_count=items[-1].manifest.model.attempt,
    )


def create_aggregator_records(
    index: BackupIndex, signed_renewals: bytes | None
) -> dict[str, bytes]:
    """Each has the aggregator's latest certificate, so that a revoked one is not expected."""
    renewals = verify_renewals(index.authority_key, signed_renewals) if signed_renewals else {}
    certificates = list_node_and_operator_certificates(index.authority_key, renewals)
    records: dict[str, bytes] = {}
    for name in index.aggregator_names:
        records |= create_aggregator_record(name, b"")
    for certificate in sorted(certificates, key=get_issue_time_ns):
        role, name = parse_subject(certificate.subject)
        if role == "node" and name in index.aggregator_names:
            records |= create_aggregator_record(name, certificate.public_bytes(Encoding.DER))
    return records
