"""The head, the chain and the other branches of a set of entries. Nothing here does I/O."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from secagg.storage.ledger.entry import EntryHeader, EntryId

Headers = Mapping[EntryId, EntryHeader]


@dataclass(frozen=True)
class Gap:
    """A part of a chain of which no intact copy is known."""

    missing: EntryId
    """The newest missing entry. Only it could tell whether further ones are missing."""
    successor: EntryHeader
    """The entry that names `missing`."""
    predecessor: EntryHeader | None
    """The newest known entry with records that can precede `missing`."""


@dataclass(frozen=True)
class Chain:
    headers: list[EntryHeader]
    """The entries with records, oldest first."""
    gaps: list[Gap]
    """Newest first. The entries before a gap are inferred from their positions."""


def select_head(headers: Iterable[EntryHeader]) -> EntryHeader | None:
    """Return the highest entry that has a state and is not a start entry."""
    candidates = (header for header in headers if header.has_state and not header.is_start)
    return max(candidates, key=lambda header: (header.position, header.id), default=None)


def trace_chain(head: EntryHeader, headers: Headers) -> Chain:
    """Return the chain of `head`, which includes `head` if that has records."""
    chain = [head] if head.has_records else []
    gaps: list[Gap] = []
    visited = {head.id}
    current = head
    while (previous_id := current.previous) is not None:
        previous = headers.get(previous_id)
        if previous is None:
            candidates = (item for item in headers.values() if item.id not in visited)
            previous = _infer_predecessor(previous_id, current, candidates)
            gaps.append(Gap(previous_id, current, previous))
        if previous is None or previous.id in visited:
            break
        chain.append(previous)
        visited.add(previous.id)
        current = previous
    return Chain(chain[::-1], gaps)


def _infer_predecessor(
    missing: EntryId, successor: EntryHeader, headers: Iterable[EntryHeader]
) -> EntryHeader | None:
    candidates = (
        header
        for header in headers
        if header.has_records
        and (header.id.generation, header.id.offset) < (missing.generation, missing.offset)
        and knows_recoveries(successor, header)
    )
    return max(candidates, key=lambda header: (header.position, header.id), default=None)


def knows_recoveries(header: EntryHeader, other: EntryHeader) -> bool:
    """Whether `header` has every recovery ID of `other`."""
    return set(other.recovery_ids) <= set(header.recovery_ids)


def list_superseded(
    released: EntryHeader, other_headers: Iterable[EntryHeader]
) -> tuple[list[EntryId], list[EntryId]]:
    """Return the obsolete entries and the entries of other branches.

    `other_headers` are those outside the chain of `released`. An entry that may still follow
    `released`, or that holds the state of another job, is in neither list.
    """
    obsolete: list[EntryId] = []
    forked: list[EntryId] = []
    for header in other_headers:
        if header.id in released.state_entry_ids:
            continue
        if not knows_recoveries(released, header):
            forked.append(header.id)
        elif header.position < released.position or not header.has_state:
            (forked if header.has_records else obsolete).append(header.id)
    return obsolete, forked
