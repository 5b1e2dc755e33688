"""A site's bit planes: the low bits of its masked words, and the slice at which it stops."""

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import compute_checksum, pack_words
from secagg.protocol.vector.bit_planes import BitPlanes
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES


class PlaneWriter:
    """It holds one byte for each narrow value, which saves masking the update once for each plane.

    Invariant: the limit never rises, and never falls below the produced slices. So a slice that
    was produced, as bits or as zeros, stays the same. `MaskedUpload` serializes all changes.
    """

    def __init__(self, upload_format: UploadFormat, planes: BitPlanes, position: int) -> None:
        self._format, self._planes = upload_format, planes
        self._phase = upload_format.get_phase(position)
        self._ranges_by_slice = upload_format.list_ranges_by_slice(position)
        self._offsets = upload_format.list_slice_offsets(position)
        self._low_bytes: dict[int, NDArray[np.uint8]] = {}
        """By the index of a narrow range's first word."""
        self._produced_count, self._limit = 0, planes.slice_count

    @property
    def has_reached_plan(self) -> bool:
        return self._produced_count >= self._planes.planned_slice_count

    @property
    def omitted_range(self) -> range:
        """The offsets that hold zeros. It is final once one of them, or a later one, was read."""
        return range(self._offsets[self._limit], self._offsets[-1])

    @property
    def optional_size(self) -> int:
        """The bytes that are omitted, or beyond both the plan and the produced slices."""
        count = max(self._planes.planned_slice_count, self._produced_count)
        return self._offsets[-1] - self._offsets[min(self._limit, count)]

    def limit_slices(self, slice_count: int) -> None:
        self._limit = min(self._limit, max(slice_count, self._produced_count))

    def store_block(self, block_index: int, words: NDArray[np.uint32]) -> None:
        offset = block_index * BLOCK_VALUES
        for start, stop in self._format.narrow_ranges_by_block[block_index]:
            self._low_bytes[start] = words[start - offset : stop - offset].astype(np.uint8)

    def produce_slice(self, slice_index: int) -> bytes:
        """Call this after all blocks were stored, and all earlier slices produced."""
        if slice_index >= self._limit:
            return bytes(self._offsets[slice_index + 1] - self._offsets[slice_index])
        self._produced_count = max(self._produced_count, slice_index + 1)
        return b"".join(
            pack_words((self._low_bytes[item.start] >> item.shift).astype(np.uint32), 1)
            for item in self._ranges_by_slice[slice_index]
        )

    def list_counter_indexes(self) -> list[int]:
        return self._planes.list_counter_indexes(self._phase, self._limit)

    def compute_dropped_checksum(self) -> int:
        """Return the checksum of what the truncation subtracts from the values."""
        checksum = 0
        for index, ranges in enumerate(self._format.narrow_ranges_by_block):
            mask = (1 << self._planes.get_dropped_bits(self._phase, self._limit, index)) - 1
            for start, _ in ranges:
                dropped = (self._low_bytes[start] & mask).astype(np.int64)
                checksum += compute_checksum(dropped, start, self._format.checksum_seed)
        return checksum
