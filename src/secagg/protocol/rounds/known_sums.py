"""The survivor sets whose sums on one base model the coordinator may know."""

import itertools
from collections.abc import Iterable

from secagg.protocol.wire import Count, Digest, Document

_MIN_CAPACITY = 16
_MAX_BYTES = 256 * 1024
"""The state record, which holds the sets, must fit into one transaction."""
MAX_POSSIBLE_SET_COUNT = 16
_MAX_POSSIBLE_SET_BYTES = 32 * 1024


def truncate_possible_sets(ranked_sets: Iterable[bytes]) -> tuple[bytes, ...]:
    """Return as many of the first sets as fit into an answer and into the state record."""
    items = tuple(itertools.islice(ranked_sets, MAX_POSSIBLE_SET_COUNT))
    byte_counts = itertools.accumulate(map(len, items))
    return items[: sum(count <= _MAX_POSSIBLE_SET_BYTES for count in byte_counts)]


def _exceeds_capacity(set_count: int, byte_count: int) -> bool:
    return set_count >= _MIN_CAPACITY and byte_count >= _MAX_BYTES


class BaseId(Document, frozen=True):
    version: Count
    head_digest: Digest
    """Of that version's manifest."""
    model_digest: Digest
    """Of its model, or of the signed base that replaces it."""


class KnownSums(Document, frozen=True):
    """Each set holds ascending roster indexes, packed by `pack_indexes`."""

    revealed_sets: tuple[bytes, ...] = ()
    """Their vectors were opened."""
    trailer_sets: tuple[bytes, ...] = ()
    """Only their trailers were opened."""

    def __bool__(self) -> bool:
        return bool(self.revealed_sets or self.trailer_sets)

    @property
    def is_full(self) -> bool:
        """If so, sets may be missing, and the retry rule permits only those of `revealed_sets`."""
        items = self.revealed_sets + self.trailer_sets
        return _exceeds_capacity(len(items), sum(map(len, items)))

    def merge_sums(self, other: "KnownSums") -> "KnownSums":
        """Return the union, as far as it fits."""
        revealed_sets = self.revealed_sets + other.revealed_sets
        items, byte_count = list[bytes](), 0
        for item in dict.fromkeys(revealed_sets + self.trailer_sets + other.trailer_sets):
            if _exceeds_capacity(len(items), byte_count):
                break
            items.append(item)
            byte_count += len(item)
        revealed_count = len(set(revealed_sets))
        return KnownSums(tuple(items[:revealed_count]), tuple(items[revealed_count:]))

    def subtract_sums(self, other: "KnownSums") -> "KnownSums":
        """Return what `other` lacks."""
        other_sets = {*other.revealed_sets, *other.trailer_sets}
        return KnownSums(
            tuple(item for item in self.revealed_sets if item not in other.revealed_sets),
            tuple(item for item in self.trailer_sets if item not in other_sets),
        )


def create_known_sum(survivors: bytes, *, opens_vector: bool) -> KnownSums:
    return KnownSums((survivors,)) if opens_vector else KnownSums((), (survivors,))
