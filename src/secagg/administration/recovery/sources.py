"""Where `recover` and `restore` find ledger entries: disks, backups and the running replicas."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from secagg.administration.backups.directory import Backup
from secagg.cluster.peer_messages import EntriesRequest, Report, ReportRequest
from secagg.cluster.peers import (
    CONNECTION_TIMEOUT_SECONDS,
    DISK_TIMEOUT_SECONDS,
    PeerClient,
    RefusalError,
    extend_timeout,
)
from secagg.cluster.rebuild_rules import LedgerSummary, get_majority_size, plan_recovery
from secagg.cluster.replica_disk import ReplicaDisk, summarize_ledger
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, UnavailableError
from secagg.identity.tls import create_peer_client_context
from secagg.protocol.rounds.state import ClusterState
from secagg.storage.ledger.chain import Chain, trace_chain
from secagg.storage.ledger.directory import LedgerDirectory, LedgerUnion, open_node_ledger
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId
from secagg.storage.ledger.index import MissingEntryError
from secagg.storage.ledger.job_states import read_job_states


@dataclass(frozen=True)
class Survey:
    """What this replica's disk and the running replicas hold."""

    own_summary: LedgerSummary
    peer_summaries: Mapping[str, LedgerSummary] = field(default_factory=dict)
    states: Mapping[str, Mapping[str, ClusterState]] = field(default_factory=dict)
    """The newest states on each of those disks that has a ledger, by replica name and job."""
    unreachable_names: Sequence[str] = ()


@contextlib.asynccontextmanager
async def _connect_to_peers(node: NodeDirectory) -> AsyncIterator[PeerClient]:
    peers = PeerClient(node.config, create_peer_client_context(node))
    try:
        yield peers
    finally:
        await peers.close()


async def _fetch_reports(peers: PeerClient, names: Sequence[str]) -> dict[str, Report]:
    """A replica that answers without a report has a store that this release cannot compare."""
    reports: dict[str, Report] = {}
    unconverted_names: list[str] = []

    async def fetch_report(name: str) -> None:
        try:
            reports[name] = await peers.send_request(
                name, ReportRequest(), Report, CONNECTION_TIMEOUT_SECONDS
            )
        except RefusalError:
            unconverted_names.append(name)
        except UnavailableError:
            pass

    await asyncio.gather(*map(fetch_report, names))
    if unconverted_names:
        raise ConfigurationError(
            f"nothing was changed, because {', '.join(sorted(unconverted_names))} run(s) with the "
            "store of an earlier release, which may have later versions. To keep those, start "
            "every replica or its successor with this release. To discard them, stop every replica"
        )
    return {name: report for name, report in reports.items() if report.name == name}


async def _fetch_states(peers: PeerClient, name: str, head_id: EntryId) -> dict[str, ClusterState]:
    head = (await peers.fetch_chain_page([name], head_id))[0]
    entries = {}
    for entry_id in head.state_entry_ids.values():
        with contextlib.suppress(MissingEntryError):
            entries[entry_id] = (await peers.fetch_chain_page([name], entry_id))[0]
    return read_job_states(head, (), entries.get)


def read_disk_states(ledger: LedgerDirectory, head: Entry) -> dict[str, ClusterState]:
    """Only a disk that has lost a job's newest entry is scanned for an earlier one."""
    is_complete = all(map(ledger.read_entry, head.state_entry_ids.values()))
    chain = () if is_complete else trace_chain(head.header, ledger.read_headers()).headers
    return read_job_states(head, chain, ledger.read_entry)


async def survey_replicas(node: NodeDirectory) -> Survey:
    """Raise `ConfigurationError` beside a serving majority, or a replica that cannot be read."""
    own_name = node.config.name
    names = [replica.name for replica in node.config.replicas if replica.name != own_name]
    states = {}
    async with _connect_to_peers(node) as peers:
        reports = await _fetch_reports(peers, names)
        serving_names = sorted(name for name, report in reports.items() if report.has_leader)
        if len(serving_names) >= get_majority_size(len(node.config.replicas)):
            raise ConfigurationError(
                f"nothing was changed, because {', '.join(serving_names)} are a serving majority, "
                f"and would lose their data. Start {own_name}, which catches up by itself; to "
                "discard their data, stop them first"
            )
        timeout_seconds = extend_timeout(DISK_TIMEOUT_SECONDS, reports)
        summaries = await peers.fetch_summaries(reports.keys(), timeout_seconds)
        if unread_names := sorted(
            reports.keys() - {name for name, item in summaries.items() if item.is_readable}
        ):
            raise ConfigurationError(
                f"nothing was changed, because {', '.join(unread_names)} runs but cannot read its "
                "ledger, which may be more recent. Repair it, or stop it to continue without it"
            )
        for name, summary in summaries.items():
            if head := plan_recovery(summary, ()).head:
                states[name] = await _fetch_states(peers, name, head.id)
    disk = ReplicaDisk(node)
    own_summary = disk.create_summary()
    head = plan_recovery(own_summary, ()).head
    if own_entry := head and disk.ledger.read_entry(head.id):
        states[own_name] = read_disk_states(disk.ledger, own_entry)
    return Survey(own_summary, summaries, states, sorted(set(names) - reports.keys()))


def is_forks_directory(path: Path) -> bool:
    """To offer one is to ask for a discarded history. `--version N` leaves that in the chain."""
    ledger = LedgerDirectory(path.resolve().parent)
    return path.resolve() == ledger.forks.path and (path.is_dir() or bool(ledger.list_ids()))


def open_offered_ledger(path: Path) -> LedgerDirectory:
    """`path` is a backup, a node directory, a data directory or a directory of entry files."""
    if is_forks_directory(path):
        return LedgerDirectory(path)
    candidates = (path / "ledger", NodeDirectory(path).ledger_directory, path)
    ledgers = (LedgerDirectory(item) for item in candidates)
    if (ledger := next((item for item in ledgers if item.list_ids()), None)) is None:
        raise ConfigurationError(
            f"{path} has neither ledger/ nor data/ledger/ with entries; pass a backup or a node "
            "directory of this release. `secagg restore` reads a backup of an earlier one"
        )
    return ledger


def summarize_source(path: Path, ledger: LedgerDirectory) -> LedgerSummary:
    """A backup ends with the head of its index. Higher entries are foreign or incomplete."""
    headers = ledger.read_headers()
    with contextlib.suppress(ConfigurationError):  # It is no backup, or has lost its index.
        if (head_id := Backup(path).read_index().head_entry) and head_id in headers:
            return LedgerSummary(headers=(headers[head_id],), has_ledger=True)
    return summarize_ledger(ledger, headers.values())


class EntryPool:
    """The intact entries of all sources. Those of running replicas are fetched when needed."""

    def __init__(
        self,
        ledgers: Sequence[LedgerDirectory],
        downloads: LedgerDirectory,
        peers: PeerClient,
        peer_names: Sequence[str],
    ) -> None:
        self._union = LedgerUnion([*ledgers, downloads])
        # A discarded branch supplies an entry by its digest, but never bridges a gap.
        self._forks = [ledger.forks for ledger in ledgers]
        self._downloads = downloads
        self._peers = peers
        self._peer_names = peer_names

    def read_entry(self, entry_id: EntryId) -> Entry | None:
        return self._union.read_entry(entry_id)

    def _add_entries(self, entries: Sequence[Entry]) -> None:
        new_entries = [entry for entry in entries if entry.id not in self._union.headers]
        self._downloads.write_entries(new_entries)
        self._union.headers.update((entry.id, entry.header) for entry in new_entries)

    async def _fetch_entry(self, entry_id: EntryId) -> bool:
        """Return whether any source has an intact copy."""
        if entry_id not in self._union.headers:
            self._add_entries(
                list(filter(None, (item.read_entry(entry_id) for item in self._forks)))
            )
        if entry_id not in self._union.headers:
            with contextlib.suppress(MissingEntryError):
                self._add_entries(await self._peers.fetch_chain_page(self._peer_names, entry_id))
        return entry_id in self._union.headers

    async def load_head(self, entry_id: EntryId) -> Entry:
        """Also fetch the entries with the other jobs' states, as far as a source has them."""
        await self._fetch_entry(entry_id)
        if (entry := self.read_entry(entry_id)) is None:
            raise MissingEntryError(entry_id)
        for state_entry_id in entry.state_entry_ids.values():
            await self._fetch_entry(state_entry_id)
        return entry

    async def load_chain(self, head: EntryHeader) -> Chain:
        """A gap of the result is in no source."""
        lost_ids: set[EntryId] = set()
        while True:
            chain = trace_chain(head, self._union.headers)
            gap = next((item for item in chain.gaps if item.missing not in lost_ids), None)
            if gap is None:
                return chain
            entry_id: EntryId | None = gap.missing
            while entry_id is not None and await self._fetch_entry(entry_id):
                entry_id = self._union.headers[entry_id].previous
            if entry_id is not None and entry_id not in lost_ids:
                lost_ids.add(entry_id)
                request = EntriesRequest(entry_id, skips_entry=True)
                for name in self._peer_names:
                    self._add_entries(await self._peers.fetch_page(name, request))


@contextlib.asynccontextmanager
async def open_entry_pool(
    node: NodeDirectory, offered_ledgers: Sequence[LedgerDirectory], survey: Survey
) -> AsyncIterator[EntryPool]:
    """The downloads stay outside the node's ledger, so that a refusal changes nothing."""
    ledgers = [open_node_ledger(node), *offered_ledgers]
    downloads = LedgerDirectory(node.data_directory / "recovery.partial")
    shutil.rmtree(downloads.path, ignore_errors=True)
    try:
        async with _connect_to_peers(node) as peers:
            yield EntryPool(ledgers, downloads, peers, [*survey.peer_summaries])
    finally:
        shutil.rmtree(downloads.path, ignore_errors=True)
