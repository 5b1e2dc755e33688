"""A replica slowly rereads each ledger file that a restart needs, and replaces the damaged ones."""

import asyncio
import logging
import random
from typing import NoReturn

from secagg.concurrency import repeat_forever, run_until_first_raises
from secagg.coordinator.ledger.messages import fetch_chain_page
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.peers import Peers
from secagg.logs import warn_once
from secagg.storage.ledger.entry import EntryId
from secagg.storage.ledger.index import MissingEntryError

logger = logging.getLogger(__name__)

_BATCH_SIZE = 32
_BATCH_INTERVAL_SECONDS = 1.0
"""With `_BATCH_SIZE`, a pass over a year of versions takes half an hour."""
_PASS_INTERVAL_SECONDS = 5.0
_LISTING_SECONDS_PER_ENTRY = 0.002
"""The pause after each listing, which keeps the listings below 0.5% of a core."""


class LedgerScrubber:
    def __init__(self, ledger: LedgerReplica, peers: Peers) -> None:
        self._ledger = ledger
        self._directory = ledger.directory
        self._peers = peers

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            repeat_forever(self._verify_contents, _PASS_INTERVAL_SECONDS),
            repeat_forever(self._verify_presence, _PASS_INTERVAL_SECONDS),
            repeat_forever(self._repair_entries, _BATCH_INTERVAL_SECONDS),
        )

    async def _verify_contents(self) -> None:
        """A pass starts at a random entry, so that frequent restarts neglect no part."""
        entry_ids = self._ledger.list_required_ids()
        first_index = random.randrange(len(entry_ids) or 1)
        entry_ids = entry_ids[first_index:] + entry_ids[:first_index]
        for index in range(0, len(entry_ids), _BATCH_SIZE):
            await self._scrub_entries(entry_ids[index : index + _BATCH_SIZE])
            await asyncio.sleep(_BATCH_INTERVAL_SECONDS)

    async def _verify_presence(self) -> None:
        """Deleted files are found much sooner than corrupt ones."""
        entry_ids = self._ledger.list_required_ids()
        await self._scrub_entries(await asyncio.to_thread(self._directory.list_absent, entry_ids))
        async with self._ledger.cleanup_lock:
            if not self._ledger.damaged_ids:
                await asyncio.to_thread(self._ledger.scrub_markers)
        await asyncio.sleep(len(entry_ids) * _LISTING_SECONDS_PER_ENTRY)

    async def _scrub_entries(self, entry_ids: list[EntryId]) -> None:
        """Without the lock, a second copy could be written just after the entry was deleted."""
        ledger = self._ledger
        for index in range(0, len(entry_ids), _BATCH_SIZE):
            async with ledger.cleanup_lock:
                batch = list(filter(ledger.is_needed, entry_ids[index : index + _BATCH_SIZE]))
                for entry_id in await asyncio.to_thread(self._list_damaged, batch):
                    ledger.report_damage(entry_id)

    def _list_damaged(self, entry_ids: list[EntryId]) -> list[EntryId]:
        return [item for item in entry_ids if self._directory.scrub_entry(item) is None]

    async def _repair_entries(self) -> None:
        ledger = self._ledger
        await ledger.changed.wait_until(lambda: ledger.damaged_ids)
        for entry_id in sorted(ledger.damaged_ids, reverse=True):
            if entry_id in ledger.damaged_ids:
                try:
                    await self._repair_page(entry_id)
                except MissingEntryError as error:
                    warn_once(logger, f"{error}, and no reachable replica has it")

    async def _repair_page(self, entry_id: EntryId) -> None:
        """The entry may still be in memory, or an operator may have put its file back."""
        ledger = self._ledger
        entry = await asyncio.to_thread(ledger.read_entry, entry_id)
        page = [entry] if entry else await fetch_chain_page(self._peers, entry_id, None)
        entries = [item for item in page if item.id in ledger.damaged_ids]
        await asyncio.to_thread(self._directory.write_entries, entries)
        ledger.damaged_ids.difference_update(item.id for item in entries)
        logger.warning("repaired %d damaged ledger entries, up to %s", len(entries), entry_id)
