"""The records of a chain: which entry holds the current value of each key."""

import bisect
from collections.abc import Callable, Iterable, Iterator

from secagg.errors import UnavailableError
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId

MAX_KEY = chr(0x10FFFF)


class MissingEntryError(UnavailableError):
    """No intact copy of a ledger entry is available."""

    def __init__(self, entry_id: EntryId) -> None:
        super().__init__(f"the ledger entry {entry_id} is missing or corrupt")
        self.entry_id = entry_id


class RecordIndex:
    """Holds only the keys in memory. The values stay in the entry files."""

    def __init__(self, chain: Iterable[EntryHeader] = ()) -> None:
        """`chain` starts with its oldest entry."""
        self._entry_ids: dict[str, EntryId] = {}
        for header in chain:
            for key in header.deleted_keys:
                self._entry_ids.pop(key, None)
            self._entry_ids.update(dict.fromkeys(header.record_keys, header.id))
        self._sorted_keys = sorted(self._entry_ids)

    def append_entry(self, header: EntryHeader) -> None:
        for key in header.deleted_keys:
            if self._entry_ids.pop(key, None) is not None:
                del self._sorted_keys[bisect.bisect_left(self._sorted_keys, key)]
        for key in header.record_keys:
            if key not in self._entry_ids:
                bisect.insort(self._sorted_keys, key)
            self._entry_ids[key] = header.id

    def find_entry_id(self, key: str) -> EntryId | None:
        return self._entry_ids.get(key)

    def list_locations(
        self, start: str = "", end: str = MAX_KEY, limit: int | None = None
    ) -> list[tuple[str, EntryId]]:
        """Return the first `limit` keys with `start <= key < end`, each with its entry."""
        first = bisect.bisect_left(self._sorted_keys, start)
        stop = bisect.bisect_left(self._sorted_keys, end)
        if limit is not None:
            stop = min(stop, first + limit)
        return [(key, self._entry_ids[key]) for key in self._sorted_keys[first:stop]]


def read_records(
    locations: Iterable[tuple[str, EntryId]], read_entry: Callable[[EntryId], Entry | None]
) -> Iterator[tuple[str, bytes]]:
    """Yield each key of `locations` with its value, or raise `MissingEntryError`."""
    entry: Entry | None = None
    for key, entry_id in locations:
        if entry is None or entry.id != entry_id:
            entry = read_entry(entry_id)
        if entry is None:
            raise MissingEntryError(entry_id)
        yield key, entry.records[key]
