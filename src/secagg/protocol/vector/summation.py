"""The running sum of masked uploads."""

import weakref
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import add_packed, pack_words
from secagg.protocol.vector.encoding import (
    SUM_POSITION,
    UPLOAD_DIGEST_BYTES,
    PackedRange,
    UploadFormat,
)
from secagg.protocol.wire import BytesLike

BlockMapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, or `Executor.map`: blocks are independent, and the kernel releases the GIL."""
ByteReader = Callable[[int], BytesLike]
"""Returns the given number of an upload's next bytes, or fewer at its end."""


def is_upload_intact(upload_format: UploadFormat, position: int, read_bytes: ByteReader) -> bool:
    return _read_upload(upload_format, position, read_bytes, lambda item, packed: None) is not None


def _read_upload(
    upload_format: UploadFormat,
    position: int,
    read_bytes: ByteReader,
    use_range: Callable[[PackedRange, memoryview], None],
) -> bytes | None:
    """Return the trailer and the bundle, or None unless the bytes match the upload's digest.

    Each block is hashed and used while it is in the processor's cache, and so before the check.
    """
    hasher = upload_format.create_hasher(position)
    blocks = upload_format.list_ranges_by_block(position)
    for ranges in filter(None, blocks + upload_format.list_ranges_by_slice(position)):
        offset = ranges[0].byte_offset
        size = ranges[-1].end_offset - offset
        if len(block := memoryview(read_bytes(size))) < size:
            return None
        hasher.update(block)
        for item in ranges:
            use_range(item, block[item.byte_offset - offset : item.end_offset - offset])
    size = upload_format.get_upload_size(position) - upload_format.get_vector_size(position)
    hasher.update(ending := bytes(read_bytes(size - UPLOAD_DIGEST_BYTES)))
    return ending if hasher.digest() == read_bytes(UPLOAD_DIGEST_BYTES) else None


class PartialSum:
    """`data` is the vector as 32-bit words, then the trailer. `pack` returns the stored form."""

    def __init__(self, upload_format: UploadFormat) -> None:
        self._format = upload_format
        self._vector_size = 4 * upload_format.word_count
        array = np.zeros(self._vector_size + upload_format.trailer.size, dtype=np.uint8)
        self.data = array.data
        self.words = array[: self._vector_size].view(np.uint32)
        self._packed_array: NDArray[np.uint8] | None = None
        self._packed_export: Callable[[], object] = lambda: None
        """A weak reference that lives as long as any view of the last result of `pack`."""

    @property
    def trailer(self) -> int:
        return int.from_bytes(self.data[self._vector_size :], "little")

    def add_upload(self, position: int, read_bytes: ByteReader) -> bytes | None:
        """Return the share bundle, or None if the upload is corrupt. The sum is then invalid.

        One thread adds faster than any link delivers, in a third of a thread pool's CPU time.
        """

        def add_range(item: PackedRange, packed: memoryview) -> None:
            add_packed(self.words[item.start : item.stop], packed, item.width, item.shift)

        if (ending := _read_upload(self._format, position, read_bytes, add_range)) is None:
            return None
        self._add_trailer(ending[: self._format.trailer.size])
        return ending[self._format.trailer.size :]

    def _allocate_packed_buffer(self) -> memoryview:
        """New pages cost more than the packing, so a result that nobody holds is overwritten."""
        if self._packed_array is None or self._packed_export() is not None:
            self._packed_array = np.empty(self._format.sum_size, np.uint8)
        self._packed_export = weakref.ref(export := self._packed_array[:])
        return export.data

    def pack(self) -> memoryview:
        """Return a copy without unchanged segments, and without the bits above each width."""
        packed = self._allocate_packed_buffer()
        for ranges in self._format.list_ranges_by_block(SUM_POSITION):
            for item in ranges:
                words = self.words[item.start : item.stop]
                packed[item.byte_offset : item.end_offset] = pack_words(words, item.width)
        packed[self._format.get_vector_size(SUM_POSITION) :] = self.data[self._vector_size :]
        return packed.toreadonly()

    def add_partial_sums(
        self, partial_sums: Iterable[memoryview], map_blocks: BlockMapper = map
    ) -> None:
        """`partial_sums` are results of `pack`."""
        parts = list(partial_sums)

        def add_block(ranges: list[PackedRange]) -> None:
            for item in ranges:
                for data in parts:
                    packed = data[item.byte_offset : item.end_offset]
                    add_packed(self.words[item.start : item.stop], packed, item.width, 0)

        list(map_blocks(add_block, self._format.list_ranges_by_block(SUM_POSITION)))
        for data in parts:
            self._add_trailer(data[self._format.get_vector_size(SUM_POSITION) :])

    def release_memory(self) -> None:
        """End this object's use, which a reference cycle of a cancelled task may outlast."""
        del self.data, self.words, self._packed_array

    def _add_trailer(self, trailer: BytesLike) -> None:
        total = self.trailer + int.from_bytes(trailer, "little")
        self.data[self._vector_size :] = self._format.trailer.to_bytes(total)
