"""Keeps the leader's `SpendingAccount` and the ledger's records equal."""

import asyncio
import logging
import sys
from typing import NoReturn

from secagg.concurrency import repeat_forever
from secagg.coordinator.leader.state_store import StateStore
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX, SpendingRecord
from secagg.protocol.wire import decode, encode

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 0.5


async def load_spending_account(term: StateStore) -> SpendingAccount:
    """Skip lost records. The sites' own counts replace them."""
    items = await term.ledger.list_records(
        SPENDING_KEY_PREFIX, SPENDING_KEY_PREFIX + "~", sys.maxsize, lost_keys=[]
    )
    if not items:
        return SpendingAccount(epoch=term.federation.epoch)
    records = (decode(value, SpendingRecord) for _, value in items)
    return await asyncio.to_thread(SpendingAccount, records, term.federation.epoch)


async def record_own_counts(term: StateStore, spent_rhos: dict[int, float]) -> NoReturn:
    """Drains `spent_rhos`, the counts by roster index that reach no job's driver."""

    async def commit_counts() -> None:
        while spent_rhos:
            term.spending.add_own_count(*spent_rhos.popitem())
        if record := term.spending.take_own_counts():
            await term.commit_records({record.key: encode(record)})
            logger.info(
                "recorded the privacy spending of %d site(s) that the ledger lacked",
                len(record.own_rhos),
            )

    await repeat_forever(commit_counts, _INTERVAL_SECONDS)
