"""The migration of a replicated cluster.

One disk cannot show which of its last log entries were committed, so the replicas start their
released etcd cluster once more, each on a copy of its directory. They first wait until every
member runs this release: a copy must never vote in a cluster that still accepts writes.
A rolled-back disk would vote for a log that lacks the last writes, so only the most recent logs
campaign.

The first of them by name exports the records and commits its ledger. Each of the others copies that
ledger, so only one export ever becomes visible, however often a replica is killed. If the previous
release has served since that export, the remaining stores are exported again.
"""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import Collection, Mapping
from typing import NoReturn

import msgspec

from secagg.cluster.etcd_process import (
    build_etcd_command,
    create_local_gateway_context,
    get_client_url,
    get_local_gateway_url,
    start_etcd,
)
from secagg.cluster.etcd_revocations import EtcdRevocationList
from secagg.cluster.migration import files
from secagg.cluster.migration.etcd_reader import read_etcd_copy
from secagg.cluster.migration.export import (
    DamagedStoreError,
    StoreCopy,
    count_versions,
    create_entries,
    create_initial_entries,
    merge_copies,
)
from secagg.cluster.migration.guards import (
    Guard,
    read_guard,
    select_current_guards,
    select_member_names,
    verify_progress,
)
from secagg.cluster.migration.log_position import read_log_position
from secagg.cluster.migration.peer_ledgers import (
    StorePosition,
    complete_export,
    find_discard_time,
    has_outlived_stores,
    is_current_export,
    require_ledger_version,
)
from secagg.cluster.peer_messages import Request
from secagg.cluster.peers import SUMMARY_TIMEOUT_SECONDS, PeerClient, serve_peers
from secagg.cluster.rebuild_rules import LedgerSummary, get_majority_size, is_recovery_entry
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import run_in_thread_to_completion, run_until_first_returns
from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.identity.tls import create_peer_client_context, create_peer_server_context
from secagg.logs import warn_once
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.entry import Entry, EntryId

logger = logging.getLogger(__name__)

_LOG_PATTERN = "member/wal/*.wal"
_POLL_SECONDS = 0.2
_RETRY_SECONDS = 2.0
_QUORUM_WARNING_SECONDS = 30.0
_SLOW_MEMBER_SECONDS = 5.0
"""How long the export waits for further members' copies, after the first one."""
_ELECTION_FLAGS = ("--heartbeat-interval=100", "--election-timeout=600")
"""Only etcd starts the elections of a migration."""
_LAGGING_MEMBER_FLAGS = ("--election-timeout=50000", "--initial-election-tick-advance=false")
_MAX_EXIT_COUNT = 3
"""Fewer exits may be transient, and the log may be the only one with the last write."""
_LAGGING_RESTART_SECONDS = 45.0
"""A lagging member restarts before etcd's maximum election timeout, so it never campaigns."""


class MigrationRequest(Request, frozen=True):
    """The reply is a `MigrationReport`. A replica that is not migrating refuses it."""


class MigrationReport(msgspec.Struct, frozen=True):
    guard: Guard
    has_log: bool
    log_position: tuple[int, int]
    """The term and the index of the last entry. The highest log has every committed entry."""
    store_position: StorePosition
    """Unlike `log_position`, it stays if etcd exits on the store."""
    environment_failure: str = ""
    """Why etcd last exited, if the machine and not the store is the cause."""


def _select_ledgers(summaries: Mapping[str, LedgerSummary]) -> dict[str, LedgerSummary]:
    return {name: summary for name, summary in summaries.items() if summary.has_ledger}


def _get_positions(reports: Mapping[str, MigrationReport]) -> dict[str, StorePosition]:
    return {name: report.store_position for name, report in reports.items()}


class ReplicatedMigration:
    """Converts the etcd store of an earlier release into a ledger, together with the peers.

    `run` precedes the supervisor, and listens on its port. The caller must lock the node directory.
    """

    def __init__(self, node: NodeDirectory, status: StatusWriter) -> None:
        self._node = node
        self._status = status
        self._name = node.config.name
        self._replica_names = [replica.name for replica in node.config.replicas]
        # On a directory without a log, etcd would start a new, empty cluster.
        has_log = any(files.get_etcd_directory(node).glob(_LOG_PATTERN))
        log_position = read_log_position(files.get_etcd_directory(node))
        guard = read_guard(node)
        position = (
            StorePosition() if guard.is_new else StorePosition(guard.generation, log_position)
        )
        self._report = MigrationReport(guard, has_log, log_position, position)
        self._ledger_names: list[str] = []
        """The peers that had a ledger in the last survey."""
        self._discard_times: dict[EntryId, float] = {}
        self._exit_count = 0
        self._peers = PeerClient(node.config, create_peer_client_context(node))

    async def run(self) -> None:
        async def send_report(_request: MigrationRequest) -> MigrationReport:
            return self._report

        context = create_peer_server_context(self._node)
        async with (
            contextlib.aclosing(self),
            serve_peers(self._node.config, context, send_report, MigrationRequest),
        ):
            while True:
                try:
                    entries = await self._obtain_entries()
                    break
                except (DamagedStoreError, UnavailableError) as error:
                    self._report_wait(str(error))
                    await asyncio.sleep(_RETRY_SECONDS)
            await run_in_thread_to_completion(
                lambda: files.replace_released_store(self._node, entries)
            )

    async def aclose(self) -> None:
        await self._peers.close()

    def _report_wait(self, reason: str) -> None:
        if names := ", ".join(self._ledger_names):
            reason = (
                f"the ledger of this release on {names} may have later versions than the stores of "
                "the previous one. To keep it, stop that replica, and run `secagg coordinator "
                "recover` there. If it is outdated, move its data/ledger elsewhere instead, and "
                f"restart it. The migration waits, because: {reason}"
            )
        self._status.set_status(SupervisorState.WAITING, reason)
        warn_once(logger, f"not serving: {reason}")

    async def _survey_peers(self) -> tuple[dict[str, MigrationReport], dict[str, LedgerSummary]]:
        """Return the replicas that are migrating, and those that run an ordinary supervisor."""
        reports = await self._peers.request_all(
            self._replica_names, MigrationRequest(), MigrationReport, SUMMARY_TIMEOUT_SECONDS
        )
        summaries = await self._peers.fetch_summaries(set(self._replica_names) - reports.keys())
        return reports | {self._name: self._report}, summaries

    async def _obtain_entries(self) -> list[Entry]:
        while True:
            reports, summaries = await self._survey_peers()
            ledgers = _select_ledgers(summaries)
            self._ledger_names = sorted(ledgers)
            head = await self._fetch_head(ledgers)
            has_majority = len(ledgers) >= get_majority_size(len(self._replica_names))
            if head is not None and not has_majority and await self._is_store_unreviewed(head):
                self._report_unreviewed_store()
                await asyncio.sleep(_POLL_SECONDS)
                continue
            if head is not None and (has_majority or is_recovery_entry(head.header)):
                # A cluster that has moved on is joined with an empty ledger.
                return await self._copy_chain(head, ledgers) if head.generation == 0 else []
            required_names = self._select_members(reports).union(head.members if head else ())
            if absent_names := sorted(required_names - reports.keys() - summaries.keys()):
                self._status.set_status(
                    SupervisorState.WAITING,
                    "the store of the previous release is converted once every member runs this "
                    f"release. Upgrade and start {', '.join(absent_names)}. If one is lost for "
                    "good, start its successor from `secagg coordinator replace`",
                )
                await asyncio.sleep(_POLL_SECONDS)
            elif head is not None and (
                is_current_export(head, _get_positions(reports))
                or has_outlived_stores(head, {name: item.guard for name, item in reports.items()})
            ):
                return await self._copy_chain(head, ledgers)
            elif entries := await self._run_released_cluster(reports, summaries):
                return complete_export(entries, _get_positions(reports), ledgers.values())

    async def _is_store_unreviewed(self, head: Entry) -> bool:
        """A repeated command finds no store any more, but keeps the first one's audit record."""
        if not (is_recovery_entry(head.header) and self._report.has_log):
            return False
        if head.id not in self._discard_times:
            chain = await self._copy_chain(head, self._ledger_names)
            self._discard_times[head.id] = find_discard_time(chain)
        paths = files.get_etcd_directory(self._node).glob(_LOG_PATTERN)
        return max(path.stat().st_mtime for path in paths) > self._discard_times[head.id]

    def _report_unreviewed_store(self) -> None:
        names = ", ".join(self._ledger_names)
        reason = (
            "this replica's store of the previous release may have versions that the `recover` or "
            f"`restore` on {names} has not seen. To keep the store, stop {names}, move data/ledger "
            "elsewhere there, and start every replica. To discard it, stop this replica, move "
            f"{files.get_etcd_directory(self._node)} elsewhere, and start it"
        )
        self._status.set_status(SupervisorState.WAITING, reason)
        warn_once(logger, f"not serving: {reason}")

    def _select_members(self, reports: Mapping[str, MigrationReport]) -> set[str]:
        guards = {name: report.guard for name, report in reports.items()}
        return select_member_names(guards, self._replica_names)

    async def _fetch_head(self, ledgers: Mapping[str, LedgerSummary]) -> Entry | None:
        head = select_head(header for item in ledgers.values() for header in item.headers)
        return (await self._peers.fetch_chain_page(ledgers, head.id))[0] if head else None

    async def _copy_chain(self, head: Entry, source_names: Collection[str]) -> list[Entry]:
        """Return every entry that `head` needs, and then `head`."""
        entries = [head]
        for state_id in head.header.state_entry_ids:
            entries += (await self._peers.fetch_chain_page(source_names, state_id))[:1]
        entry_id = head.previous
        while entry_id is not None:
            entries += await self._peers.fetch_chain_page(source_names, entry_id)
            entry_id = entries[-1].previous
        return entries[::-1]

    async def _run_released_cluster(
        self, reports: Mapping[str, MigrationReport], summaries: Mapping[str, LedgerSummary]
    ) -> list[Entry] | None:
        """Return the export, or None once a replica has left the migration or has entered it."""
        if not summaries and all(report.guard.is_new for report in reports.values()):
            return create_initial_entries(self._node)
        ledgers = _select_ledgers(summaries)
        guards = {name: report.guard for name, report in reports.items()}
        current = select_current_guards(guards, len(self._replica_names))
        member_names = [name for name in sorted(current) if reports[name].has_log]
        is_lagging = any(
            reports[name].log_position > self._report.log_position for name in member_names
        )
        is_exporter = self._name == min(
            self._select_members(reports).intersection(reports), default=None
        )

        async def wait_for_change() -> None:
            while True:
                await asyncio.sleep(_POLL_SECONDS)
                new_reports, new_summaries = await self._survey_peers()
                if new_reports != reports or _select_ledgers(new_summaries) != ledgers:
                    return

        self._status.set_status(
            SupervisorState.STARTING, "converting the store of the previous release"
        )
        return await run_until_first_returns(
            wait_for_change(),
            *([self._run_etcd(is_lagging)] if self._name in member_names else []),
            *([self._export_entries(member_names, guards, ledgers)] if is_exporter else []),
        )

    async def _run_etcd(self, is_lagging: bool) -> NoReturn:
        """A member may exit because it was removed. The others then form the quorum without it."""
        node, log_path = self._node, files.get_etcd_directory(self._node).with_name("etcd.log")
        while True:
            with files.create_work_directory(node) as path:
                await run_in_thread_to_completion(
                    lambda: shutil.copytree(files.get_etcd_directory(node), path / "etcd")
                )
                flags = await EtcdRevocationList(node, path / "revoked.crl").prepare_flags()
                election_flags = _LAGGING_MEMBER_FLAGS if is_lagging else _ELECTION_FLAGS
                command = build_etcd_command(node, path / "etcd", [*flags, *election_flags])
                async with start_etcd(command, log_path) as process:
                    timeout_seconds = _LAGGING_RESTART_SECONDS if is_lagging else None
                    try:
                        exit_code = await asyncio.wait_for(process.wait_for_exit(), timeout_seconds)
                    except TimeoutError:
                        continue
            failure = process.find_environment_failure() or ""
            self._report = msgspec.structs.replace(self._report, environment_failure=failure)
            self._exit_count += exit_code >= 0 and not failure
            if self._exit_count >= _MAX_EXIT_COUNT:
                # The directory is damaged or removed, so the next most recent log must campaign.
                self._report = msgspec.structs.replace(self._report, log_position=(0, 0))
            cause = failure or f"exit_code={exit_code}"
            warn_once(logger, f"etcd exited on the copy with {cause}; see {log_path}")
            await asyncio.sleep(_RETRY_SECONDS)

    async def _export_entries(
        self,
        member_names: Collection[str],
        guards: Mapping[str, Guard],
        outdated_ledgers: Mapping[str, LedgerSummary],
    ) -> list[Entry]:
        """Try again after damage, because a member that answers later may have intact records."""
        while True:
            try:
                revision, copies = await self._read_members(member_names)
                records = merge_copies(copies)
                verify_progress(guards, len(self._replica_names), revision, count_versions(records))
                if records and (head := await self._fetch_head(outdated_ledgers)):
                    require_ledger_version(records, head)
                if not records and files.has_only_initial_blobs(self._node):
                    return create_initial_entries(self._node)
                names = select_member_names(guards, self._replica_names)
                return await asyncio.to_thread(create_entries, records, names)
            except (DamagedStoreError, UnavailableError) as error:
                self._report_wait(str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    async def _read_members(self, names: Collection[str]) -> tuple[int, list[StoreCopy]]:
        """Return the highest revision that a member has confirmed with a quorum, and its copies."""
        if not names:
            raise DamagedStoreError("no replica has the log of the current etcd cluster")
        tasks = [asyncio.create_task(self._read_member(name)) for name in names]
        try:
            while not any(task.done() for task in tasks):
                done, _ = await asyncio.wait(
                    tasks, timeout=_QUORUM_WARNING_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    self._report_wait(await self._describe_missing_quorum(names))
            done, _ = await asyncio.wait(tasks, timeout=_SLOW_MEMBER_SECONDS)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        results = [task.result() for task in done]
        newest_revision = max(revision for revision, _ in results)
        return newest_revision, [copy for revision, copy in results if revision == newest_revision]

    async def _describe_missing_quorum(self, names: Collection[str]) -> str:
        """The remedy for a damaged store discards versions, so another cause goes first."""
        reports, _ = await self._survey_peers()
        failures = [
            f"{name}: {report.environment_failure}"
            for name, report in sorted(reports.items())
            if report.environment_failure
        ]
        if failures:
            return (
                f"etcd cannot run on the copy of the store ({'; '.join(failures)}). The migration "
                "continues once that is corrected; it needs space for the copy and 64 MB more"
            )
        return str(DamagedStoreError(f"the etcd directories of {', '.join(names)} form no quorum"))

    async def _read_member(self, name: str) -> tuple[int, StoreCopy]:
        node = self._node
        if name == self._name:
            url, context = get_local_gateway_url(node.config), create_local_gateway_context(node)
        else:
            [address] = (replica for replica in node.config.replicas if replica.name == name)
            url, context = get_client_url(address), create_peer_client_context(node)
        gateway = EtcdGateway(url, context)
        try:
            while True:
                with contextlib.suppress(UnavailableError):
                    return await read_etcd_copy(gateway)
                await asyncio.sleep(_POLL_SECONDS)
        finally:
            await gateway.close()
