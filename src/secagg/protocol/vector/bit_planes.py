"""The low bits of a narrow upload as bit planes, of which a site may omit the last ones.

The blocks lack the lowest `max_dropped_bits` of each narrow value. Those follow, highest bit first
and down to `min_dropped_bits`. Each plane is divided into `PHASE_COUNT` slices: slice k holds the
blocks with (phase + block index) % `PHASE_COUNT` == k, where the phase differs between sites.

An omitted slice counts as zeros, which truncates the masked values. So an upload has one size and
one layout wherever its site stops, and only the decoder needs to know where that was. It reads the
sum of the sites' counters in the trailer: one for each block phase and number of dropped bits.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

PHASE_COUNT = 16


@dataclass(frozen=True)
class BitPlanes:
    min_dropped_bits: int
    max_dropped_bits: int
    planned_slice_count: int
    """The plan meets the accuracy floor if every narrow site sends this many."""

    @property
    def slice_count(self) -> int:
        return PHASE_COUNT * (self.max_dropped_bits - self.min_dropped_bits)

    @property
    def counter_count(self) -> int:
        return self.slice_count + PHASE_COUNT

    def get_bit_index(self, slice_index: int) -> int:
        return self.max_dropped_bits - 1 - slice_index // PHASE_COUNT

    def list_block_indexes(self, phase: int, slice_index: int, block_count: int) -> range:
        return range((slice_index - phase) % PHASE_COUNT, block_count, PHASE_COUNT)

    def get_dropped_bits(self, phase: int, slice_count: int, block_index: int) -> int:
        """Return the bits that a block lacks after the first `slice_count` slices."""
        plane_count, remainder = divmod(slice_count, PHASE_COUNT)
        has_next_plane = (phase + block_index) % PHASE_COUNT < remainder
        return self.max_dropped_bits - plane_count - has_next_plane

    def list_counter_indexes(self, phase: int, slice_count: int) -> list[int]:
        """Return the counters that one site sets to 1."""
        return [
            PHASE_COUNT * (self.get_dropped_bits(phase, slice_count, index) - self.min_dropped_bits)
            + index
            for index in range(PHASE_COUNT)
        ]

    def list_site_counts(self, counters: Sequence[int]) -> list[Counter[int]]:
        """Return for each of the first `PHASE_COUNT` blocks its narrow sites by dropped bits."""
        return [
            Counter(dict(enumerate(counters[index::PHASE_COUNT], self.min_dropped_bits)))
            for index in range(PHASE_COUNT)
        ]
