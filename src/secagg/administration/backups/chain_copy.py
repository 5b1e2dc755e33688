"""Copies the cluster's released chain of ledger entries into a backup. It needs no quorum."""

from collections.abc import Mapping

from secagg.administration.backups.directory import Backup
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import MissingFileError
from secagg.cluster.rebuild_rules import is_recovery_entry
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.rounds.state import ClusterState, get_audit_key, get_version_key
from secagg.storage.ledger.chain import list_superseded
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId
from secagg.storage.ledger.index import RecordIndex, read_records
from secagg.storage.ledger.job_states import read_job_states

AUDIT_PREFIX = get_audit_key(0).rstrip("0")


class ChainCopy:
    """Copies the ledger entries in one run of `secagg backup`, and reads their records.

    Call `copy_chain` first, and `mark_released` only after the backup's index is written. The
    caller must lock `backup`.
    """

    def __init__(self, client: ClusterClient, backup: Backup, is_full: bool) -> None:
        self._client = client
        self._ledger = backup.ledger
        self._is_full = is_full
        self._headers: list[EntryHeader] = []
        """The head and the entries of its chain, newest first."""

    async def copy_chain(self, head: Entry, stored_tip: EntryId | None) -> None:
        """Store `head` and every entry of its chain that the backup lacks.

        An entry that the backup has is never requested, because the cluster may have lost it.
        `stored_tip` is the newest entry with records of the previous run.
        """
        self._ledger.write_entries([head])
        self._headers = [head.header]
        page: dict[EntryId, Entry] = {}
        while (entry_id := self._headers[-1].previous) is not None:
            if (entry := self._read_stored_entry(entry_id)) is None:
                if entry_id not in page:
                    stop = None if stored_tip == entry_id else stored_tip
                    page = await self._fetch_page(entry_id, stop)
                self._ledger.write_entries([entry := page[entry_id]])
            self._headers.append(entry.header)

    def _read_stored_entry(self, entry_id: EntryId) -> Entry | None:
        if self._is_full or not all(path.exists() for path in self._ledger.list_paths(entry_id)):
            return self._ledger.scrub_entry(entry_id)
        return self._ledger.read_entry(entry_id)

    async def _fetch_page(self, start: EntryId, stop: EntryId | None) -> dict[EntryId, Entry]:
        try:
            return {entry.id: entry for entry in await self._client.list_entries(start, stop)}
        except MissingFileError:
            raise UnavailableError(
                f"neither the backup nor a reachable replica has the ledger entry {start}, so the "
                "backup stays as its previous run left it. Start the other replicas, or run "
                "`secagg coordinator recover --from DIRECTORY` with a disk or backup that has it"
            ) from None

    def require_stored_commands(
        self, stored_head: EntryHeader, records: Mapping[str, bytes]
    ) -> None:
        """Refuse if `records`, those of the new chain, lack a command of the previous run.

        A recovery may be rejected after it was backed up, so its own record does not count.
        """
        copied_ids = {header.id for header in self._headers}
        entry_id = stored_head.chain_tip
        lost_count = 0
        while entry_id and entry_id not in copied_ids:
            if (entry := self._ledger.read_entry(entry_id)) is None:
                break
            if not is_recovery_entry(entry.header):
                commands = (
                    item for item in entry.records.items() if item[0].startswith(AUDIT_PREFIX)
                )
                lost_count += sum(records.get(key) != value for key, value in commands)
            entry_id = entry.previous
        if lost_count:
            raise ConfigurationError(
                f"{self._ledger.path.parent} holds {lost_count} command(s) that the cluster lacks, "
                "as after a return to a snapshot or to an older backup. Keep this backup, and back "
                "up to a new directory, or offer it to `secagg coordinator recover --from`"
            )

    def require_stored_versions(self, stored_head: Entry, records: Mapping[str, bytes]) -> None:
        """Refuse if `records` lack the newest version of any job of the previous run.

        This needs no index, so it also protects a backup that has lost its own.
        """
        headers = [stored_head.header]
        while (key := headers[-1].previous) and (entry := self._ledger.read_entry(key)):
            headers.append(entry.header)
        for job, state in read_job_states(
            stored_head, headers[::-1], self._ledger.read_entry
        ).items():
            version = state.head_manifest.version
            if records.get(get_version_key(version, job)) != state.head:
                raise ConfigurationError(
                    f"{self._ledger.path.parent} holds version {version}{format_job_suffix(job)}, "
                    "which the cluster does not. Keep this backup; after a restore that lost "
                    "versions, back up to a new directory"
                )

    def read_records(self) -> dict[str, bytes]:
        locations = RecordIndex(reversed(self._headers)).list_locations()
        locations.sort(key=lambda location: location[1])
        return dict(read_records(locations, self._ledger.read_entry))

    def read_states(self, head: Entry) -> dict[str, ClusterState]:
        return read_job_states(head, self._headers[::-1], self._ledger.read_entry)

    def mark_released(self) -> None:
        """Name the head for `recover --from`, and delete the earlier heads without records."""
        head = self._headers[0]
        self._ledger.write_released(head.id)
        other_ids = set(self._ledger.list_ids()) - {header.id for header in self._headers}
        others = filter(None, map(self._ledger.read_entry, other_ids))
        obsolete_ids, forked_ids = list_superseded(head, (entry.header for entry in others))
        self._ledger.delete_entries(obsolete_ids)
        self._ledger.move_to_forks(forked_ids)
