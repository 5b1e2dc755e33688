"""The store's only record: the newest committed entry, which may not be released yet."""

import asyncio
import contextlib
from dataclasses import dataclass

from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.storage.ledger.core_interface import TAIL_KEY
from secagg.storage.ledger.entry import Entry, decode_entry
from secagg.storage.store import ConflictError, Store, StoreDamageError

_RETRY_INTERVAL_SECONDS = 0.02


class SupersededError(SecaggError):
    """Another replica changed the state, so this one is not the leader."""


@dataclass(frozen=True)
class Tail:
    entry: Entry
    revision: int
    """The store's revision of the record, or 0 before the first commit of a generation."""


async def read_tail(store: Store, ledger: LedgerReplica) -> Tail:
    """Read linearizably. Raise `StoreDamageError` if the result contradicts `ledger`."""
    known = ledger.newest  # The store committed it before this read began.
    if (record := await store.get(TAIL_KEY)) is None:
        tail = Tail(await ledger.load_initial_entry(), 0)
    else:
        try:
            tail = Tail(decode_entry(record.value), record.revision)
        except ProtocolError as error:
            raise StoreDamageError(f"etcd holds an invalid record: {error}") from None
    entry = tail.entry
    is_stale = known is not None and entry.offset <= known.offset and entry.id != known.id
    if is_stale or not ledger.is_in_generation(entry):
        raise StoreDamageError(f"etcd holds the entry {entry.id}, which contradicts the ledger")
    return tail


async def commit_tail(store: Store, revision: int, entry: Entry) -> Tail:
    """Return only once the outcome is known. The caller bounds the wait by cancelling."""
    while True:
        is_conflict = False
        try:
            return Tail(entry, await store.compare_and_swap(TAIL_KEY, revision, entry.encoded))
        except ConflictError:
            is_conflict = True
        except UnavailableError:
            pass
        with contextlib.suppress(UnavailableError):
            record = await store.get(TAIL_KEY)
            if record is not None and record.value == entry.encoded:
                return Tail(entry, record.revision)
            if is_conflict or (record.revision if record else 0) != revision:
                raise SupersededError("another replica changed the cluster state")
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
