"""The running sum of masked uploads."""

from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from secagg.protocol.kernel import add_packed
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES, split_range

BlockMapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, or `Executor.map`: blocks are independent, and the kernel releases the GIL."""


class PartialSum:
    """`data` is the stored form: the vector as 32-bit words, then the trailer."""

    def __init__(self, upload_format: UploadFormat) -> None:
        self._format = upload_format
        self._vector_size = 4 * upload_format.word_count
        array = np.zeros(upload_format.sum_size, dtype=np.uint8)
        self.data = array.data
        self.words = array[: self._vector_size].view(np.uint32)

    @property
    def trailer(self) -> int:
        return int.from_bytes(self.data[self._vector_size :], "little")

    def add_upload(self, slot: int, upload: memoryview) -> None:
        """One thread adds faster than any link delivers, in a third of a thread pool's CPU time."""
        vector, trailer, _ = self._format.split_upload(slot, upload)
        for item in self._format.list_ranges(slot):
            if item.width:
                words = self.words[item.start : item.stop]
                packed = vector[item.byte_offset : item.end_offset]
                add_packed(words, packed, item.width, item.shift)
        self._add_trailer(trailer)

    def add_partial_sums(
        self, partial_sums: Iterable[memoryview], map_blocks: BlockMapper = map
    ) -> None:
        parts = list(partial_sums)

        def add_block(block: tuple[int, int]) -> None:
            start, stop = block
            for data in parts:
                add_packed(self.words[start:stop], data[4 * start : 4 * stop], 32, 0)

        list(map_blocks(add_block, split_range(len(self.words), BLOCK_VALUES)))
        for data in parts:
            self._add_trailer(data[self._vector_size :])

    def _add_trailer(self, trailer: memoryview) -> None:
        total = self.trailer + int.from_bytes(trailer, "little")
        self.data[self._vector_size :] = self._format.trailer.to_bytes(total)
