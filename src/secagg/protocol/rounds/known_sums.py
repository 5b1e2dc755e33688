"""The survivor sets whose vectors the coordinator has opened in one round."""

from secagg.protocol.parameters import MAX_STORED_SAMPLE_SIZE
from secagg.protocol.wire import Count, Digest, Document, unpack_indexes

_MIN_CAPACITY = 16
_MAX_BYTES = 256 * 1024
"""The state record, which holds the sets, must fit into one transaction."""


def _exceeds_capacity(set_count: int, byte_count: int) -> bool:
    return set_count >= _MIN_CAPACITY and byte_count >= _MAX_BYTES


def is_possible_set(packed_indexes: bytes) -> bool:
    """Whether an attempt can have these survivors. This bounds the bytes of `KnownSums`."""
    site_count, remainder = divmod(len(packed_indexes), 4)
    if remainder or not 0 < site_count <= MAX_STORED_SAMPLE_SIZE:
        return False
    indexes = unpack_indexes(packed_indexes)
    return indexes == sorted(set(indexes))


class BaseId(Document, frozen=True):
    """Identifies a round by the version and the model from which it trains."""

    version: Count
    head_digest: Digest
    """The digest of that version's manifest."""
    model_digest: Digest
    """The digest of that version's model, or of the signed base that replaces it."""


class KnownSums(Document, frozen=True):
    """The survivor sets of one round against which the retry rule checks each further set."""

    revealed_sets: tuple[bytes, ...] = ()
    """The sets, oldest first. Each holds ascending roster indexes, packed by `pack_indexes`."""

    def __bool__(self) -> bool:
        return bool(self.revealed_sets)

    @property
    def is_full(self) -> bool:
        """If so, sets may be missing, and the retry check permits only those that are known."""
        return _exceeds_capacity(len(self.revealed_sets), sum(map(len, self.revealed_sets)))

    def merge_sums(self, other: "KnownSums") -> "KnownSums":
        """Return the union, as far as it fits."""
        items: list[bytes] = []
        byte_count = 0
        for item in dict.fromkeys(self.revealed_sets + other.revealed_sets):
            if _exceeds_capacity(len(items), byte_count):
                break
            items.append(item)
            byte_count += len(item)
        return KnownSums(tuple(items))
