"""Ledger entries: their identity, their order, their encoding and their construction."""

import functools
import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple, TypeVar

import msgspec

from secagg.errors import FormatVersionError, ProtocolError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.wire import Count, Digest, Document, compute_digest

LEDGER_FORMAT_VERSION = 4
_IMPORT_ENTRY_BYTES = 64 * 2**10
_NAME_PATTERN = re.compile(r"([0-9]{1,19})-([0-9]{1,19})-([0-9a-f]{64})")

T = TypeVar("T")


class EntryId(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """The name of an entry. `digest` covers the entry's whole encoding."""

    generation: Count
    offset: Count
    digest: Digest

    def __str__(self) -> str:
        """Return the file name."""
        return f"{self.generation:06d}-{self.offset:012d}-{self.digest.hex()}"


def parse_entry_id(name: str) -> EntryId | None:
    """Return None unless `name` is the result of `str(entry_id)`."""
    if (match := _NAME_PATTERN.fullmatch(name)) is None:
        return None
    entry_id = EntryId(int(match[1]), int(match[2]), bytes.fromhex(match[3]))
    return entry_id if str(entry_id) == name else None


class Position(NamedTuple):
    """The order of entries. A recovery outranks every generation that did not know of it."""

    recovery_count: int
    generation: int
    offset: int


class ReviewedHead(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """The position up to which an operator was shown one history."""

    recovery_ids: tuple[bytes, ...]
    generation: Count
    offset: Count


class Review(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What `recover` or `restore` had read when it wrote a recovery entry."""

    heads: tuple[ReviewedHead, ...] = ()
    disk_nonces: tuple[bytes, ...] = ()
    """Those of the running replicas. Each changes as soon as its replica stores an entry."""


class EntryHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An entry without its values, small enough to keep in memory for the whole chain."""

    id: EntryId
    recovery_ids: tuple[bytes, ...]
    members: tuple[str, ...]
    previous: EntryId | None
    has_state: bool
    record_keys: tuple[str, ...]
    deleted_keys: tuple[str, ...]
    state_entry_ids: tuple[EntryId, ...] = ()
    """The earlier entries that hold the other jobs' states."""
    voters: tuple[str, ...] = ()
    review: Review | None = None

    @property
    def position(self) -> Position:
        return Position(len(self.recovery_ids), self.id.generation, self.id.offset)

    @property
    def is_start(self) -> bool:
        return self.id.offset == 0

    @property
    def has_records(self) -> bool:
        return bool(self.record_keys or self.deleted_keys)

    @property
    def chain_tip(self) -> EntryId | None:
        """The newest entry with records up to this one. It is `previous` of a successor."""
        return self.id if self.has_records else self.previous


@functools.lru_cache(64)
def _intern_tuple(items: tuple[T, ...]) -> tuple[T, ...]:
    return items


class Entry(Document, frozen=True, kw_only=True):
    """One commit. The ledger does not interpret `state` or the values of `records`."""

    job_id: str = DEFAULT_JOB
    """The job to which `state` belongs. All jobs share one chain."""
    recovery_ids: tuple[bytes, ...] = ()
    """One random ID for each recovery that this entry knows of, in ascending order."""
    generation: Count
    """The number of the etcd cluster that ordered this entry."""
    offset: Count
    """The index within the generation. The entry at offset 0 is its start entry."""
    start_digest: bytes = b""
    """The digest of the generation's start entry, because two rebuilds may select the same
    number. It is empty in a start entry and in generation 0."""
    nonce: bytes = b""
    """Makes a start entry unique, even if an earlier rebuild had the same head and members."""
    members: tuple[str, ...] = ()
    """The replicas that a rebuild from this entry needs, in ascending order."""
    voters: tuple[str, ...] = ()
    """Only their acknowledgements count. Each is a member of this entry, of its predecessor and of
    its successor, so a rebuild from any of the three needs it."""
    previous: EntryId | None = None
    """The newest earlier entry with records."""
    state: bytes = b""
    """The state of the federation and of the job `job_id`. It is empty in an entry that only
    imports records."""
    state_entry_ids: dict[str, EntryId] = msgspec.field(default_factory=dict)
    """For every other job, the earlier entry that holds its newest state. A replica stores and
    keeps those entries for as long as this one is its newest."""
    recovered_states: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The other jobs' states in a recovery entry, which changes all jobs in one commit."""
    records: dict[str, bytes] = msgspec.field(default_factory=dict)
    deleted_keys: tuple[str, ...] = ()
    review: Review | msgspec.UnsetType = msgspec.UNSET
    """Only a recovery entry encodes it, and none of secagg 0.4.0 or earlier."""

    @functools.cached_property
    def encoded(self) -> bytes:
        return bytes([LEDGER_FORMAT_VERSION]) + msgspec.msgpack.encode(self)

    @functools.cached_property
    def id(self) -> EntryId:
        return EntryId(self.generation, self.offset, compute_digest(self.encoded))

    @functools.cached_property
    def header(self) -> EntryHeader:
        return EntryHeader(
            self.id,
            _intern_tuple(self.recovery_ids),
            _intern_tuple(self.members),
            self.previous,
            bool(self.state),
            tuple(map(sys.intern, self.records)),
            tuple(map(sys.intern, self.deleted_keys)),
            tuple(self.state_entry_ids.values()),
            _intern_tuple(self.voters or self.members),
            None if self.review is msgspec.UNSET else self.review,
        )

    @property
    def states(self) -> dict[str, bytes]:
        """The states that this entry itself holds, by job."""
        return {self.job_id: self.state, **self.recovered_states} if self.state else {}

    def locate_other_states(self, job: str) -> dict[str, EntryId]:
        """Return `state_entry_ids` for a successor that holds the state of `job`."""
        entry_ids = self.state_entry_ids | dict.fromkeys(self.states, self.id)
        return {name: entry_ids[name] for name in sorted(entry_ids) if name != job}

    @property
    def generation_digest(self) -> bytes:
        """The digest of the start entry of this entry's generation."""
        return self.id.digest if self.offset == 0 else self.start_digest


_DECODER = msgspec.msgpack.Decoder(Entry)


def decode_entry(data: bytes) -> Entry:
    """Parse `data`. The caller compares the result's `id` with the one that it expects."""
    if data[:1] != bytes([LEDGER_FORMAT_VERSION]):
        raise FormatVersionError(
            f"the ledger entry has format_version={data[0] if data else 'missing'}, expected "
            f"{LEDGER_FORMAT_VERSION}; upgrade secagg if a later release wrote it"
        )
    try:
        entry = _DECODER.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"cannot decode the ledger entry: {str(error)[:200]}") from None
    entry.__dict__["encoded"] = data  # The digest covers these bytes, and not a new encoding.
    return entry


def create_successor(
    predecessor: Entry,
    state: bytes,
    records: Mapping[str, bytes] | None = None,
    deleted_keys: Iterable[str] = (),
    *,
    members: Iterable[str] | None = None,
    job: str | None = None,
) -> Entry:
    """Return the next entry of the same generation. By default it keeps the members and the job.

    A change of `members` takes two entries. An added replica is a member before it votes, and a
    removed one stops voting before it stops being a member.
    """
    job = job or predecessor.job_id
    if predecessor.offset == 0 and job != predecessor.job_id:
        # A rebuild infers from a start entry on a disk that the disk has a whole ledger, so no
        # replica may copy one only for the state in it.
        raise ValueError(f"job={job!r} follows a start entry, expected {predecessor.job_id!r}")
    names = predecessor.members if members is None else tuple(sorted(members))
    return Entry(
        job_id=job,
        recovery_ids=predecessor.recovery_ids,
        generation=predecessor.generation,
        offset=predecessor.offset + 1,
        start_digest=predecessor.generation_digest,
        members=tuple(sorted({*names, *predecessor.voters})),
        voters=tuple(name for name in names if name in predecessor.members),
        previous=predecessor.header.chain_tip,
        state=state,
        state_entry_ids=predecessor.locate_other_states(job),
        records=dict(records or {}),
        deleted_keys=tuple(deleted_keys),
    )


def create_start_entry(head: Entry, generation: int, members: Iterable[str], nonce: bytes) -> Entry:
    """Return the start entry of a rebuild from `head`.

    A recovery changes further fields of the result with `msgspec.structs.replace`.
    """
    names = tuple(sorted(members))
    return Entry(
        job_id=head.job_id,
        recovery_ids=head.recovery_ids,
        generation=generation,
        offset=0,
        nonce=nonce,
        members=names,
        voters=names,
        previous=head.header.chain_tip,
        state=head.state,
        state_entry_ids=head.locate_other_states(head.job_id),
    )


def create_import_entries(records: Iterable[tuple[str, bytes]]) -> Iterator[Entry]:
    """Yield a new chain that holds `records`, oldest entry first.

    The entries have no state, so none of them can become a head, and a partly written chain is
    harmless. An entry with a state adopts the chain by naming the last one as `previous`.
    """
    previous: EntryId | None = None
    for index, batch in enumerate(_split_records(records)):
        entry = Entry(generation=0, offset=index + 1, previous=previous, records=batch)
        previous = entry.id
        yield entry


def _split_records(records: Iterable[tuple[str, bytes]]) -> Iterator[dict[str, bytes]]:
    batch: dict[str, bytes] = {}
    byte_count = 0
    for key, value in records:
        batch[key] = value
        byte_count += len(key) + len(value)
        if byte_count >= _IMPORT_ENTRY_BYTES:
            yield batch
            batch = {}
            byte_count = 0
    if batch:
        yield batch
