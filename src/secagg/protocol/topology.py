"""The masking graph and the committee of one descriptor.

Invariant: both depend on the descriptor digest and the parameters alone. If a later message could
change them, a coordinator could obtain two committees and take one kind of share from each.
A position is an index into the sample. docs/protocol/parameters.md defines the construction.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.parameters import Parameters

_RING_CONTEXT = "secagg v1 ring permutation"
_COMMITTEE_CONTEXT = "secagg v1 committee permutation"
_POSITION_MASK = np.uint64(0xFFFF)


class Topology:
    """Member index j is the site at position `committee[j]`; it holds the share at x = j + 1."""

    def __init__(self, descriptor_digest: bytes, parameters: Parameters) -> None:
        self.parameters = parameters
        sample_size = parameters.sample_size
        self._ring, self._ring_indexes = _derive_permutation(
            _RING_CONTEXT, descriptor_digest, sample_size
        )
        committee_order, self._member_indexes = _derive_permutation(
            _COMMITTEE_CONTEXT, descriptor_digest, sample_size
        )
        self.committee: NDArray[np.intp] = committee_order[: parameters.committee_size]
        self.committee.flags.writeable = False

    def get_member_index(self, position: int) -> int | None:
        """Return the index of `position` in the committee, or None if it is not a member."""
        self._validate_position(position)
        member_index = int(self._member_indexes[position])
        return member_index if member_index < self.parameters.committee_size else None

    def get_neighbors(self, position: int) -> NDArray[np.intp]:
        """Return the positions that share a pairwise mask with `position`, in ascending order."""
        self._validate_position(position)
        if self.parameters.is_complete_graph:
            return np.delete(np.arange(self.parameters.sample_size), position)
        distances = np.arange(1, self.parameters.half_degree + 1)
        ring_indexes = self._ring_indexes[position] + np.concatenate((-distances, distances))
        return np.sort(self._ring.take(ring_indexes, mode="wrap"))

    def list_nearest_neighbors(self, position: int, max_distance: int) -> list[int]:
        """Return the neighbors within `max_distance` on the ring, in ascending order."""
        self._validate_position(position)
        if not self.parameters.is_complete_graph:
            max_distance = min(max_distance, self.parameters.half_degree)
        ring_indexes = self._ring_indexes[position] + np.arange(-max_distance, max_distance + 1)
        return sorted(set(self._ring.take(ring_indexes, mode="wrap").tolist()) - {position})

    def has_dense_windows(self, survivors: NDArray[np.bool_]) -> bool:
        """Return whether every window of the ring holds `min_window_survivors` survivors.

        `survivors` is indexed by position. The caller checks `min_survivors` separately.
        """
        expected_shape = (self.parameters.sample_size,)
        if survivors.dtype != np.bool_ or survivors.shape != expected_shape:
            raise ProtocolError(
                f"cannot check windows: survivors has dtype={survivors.dtype} and "
                f"shape={survivors.shape}, expected bool and {expected_shape}"
            )
        if self.parameters.is_complete_graph:
            return True
        length = self.parameters.half_degree
        prefix_sums = np.cumsum(survivors[np.concatenate((self._ring, self._ring[:length]))])
        window_counts: NDArray[np.intp] = prefix_sums[length:] - prefix_sums[:-length]
        return bool(window_counts.min() >= self.parameters.min_window_survivors)

    def _validate_position(self, position: int) -> None:
        if not 0 <= position < self.parameters.sample_size:
            raise ProtocolError(
                f"position={position} is outside the sample: "
                f"expected 0 to {self.parameters.sample_size - 1}"
            )


def _derive_permutation(
    context: str, descriptor_digest: bytes, size: int
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return a pseudorandom permutation of range(size) and its inverse."""
    stream = blake3(descriptor_digest, derive_key_context=context).digest(8 * size)
    # The position in the low bits makes the keys distinct, so every sort algorithm agrees.
    keys = np.frombuffer(stream, "<u8") & ~_POSITION_MASK | np.arange(size, dtype=np.uint64)
    permutation = (np.sort(keys) & _POSITION_MASK).astype(np.intp)
    inverse = np.empty_like(permutation)
    inverse[permutation] = np.arange(size)
    return permutation, inverse
