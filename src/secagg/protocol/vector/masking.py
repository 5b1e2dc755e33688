"""A site's masked upload, produced block by block so that no second copy of the model is held.

Invariant: the bytes at an offset never change. Two vectors under the same masks would reveal
their difference, so a block whose source values changed is refused instead of sent.
"""

import bisect
import threading
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import CHECKSUM_PRIME, pack_words
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import PackedRange, UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES, Model, split_range
from secagg.protocol.vector.quantization import Quantizer, UpdateChangedError
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import BytesLike


def create_masked_uploads(
    upload_format: UploadFormat,
    position: int,
    base_model: Model,
    update: Update,
    *,
    seeds: MaskSeeds,
    create_ending: Callable[[int], bytes],
    private_seed: bytes,
) -> list["MaskedUpload"]:
    """Return the parts in sending order.

    `private_seed` is random, and unlike the self-mask secret it is never shared.
    `create_ending` returns the masked trailer and the share bundle for the vector's checksum.
    """
    quantizer = Quantizer(upload_format, position, base_model, update, seeds, private_seed)
    source = _PartSource(upload_format, position, quantizer, create_ending)
    return [MaskedUpload(source, part) for part in range(len(source.slots))]


class _PartSource:
    """Produces every part in one pass over the update.

    The extension is kept: its site is a survivor by then, so it can no longer withdraw if the
    update changes, and masking again would double its CPU time.
    """

    def __init__(
        self,
        upload_format: UploadFormat,
        position: int,
        quantizer: Quantizer,
        create_ending: Callable[[int], bytes],
    ) -> None:
        self.format, self.slots = upload_format, upload_format.list_slots(position)
        self.lock = threading.Lock()
        self.hashers = [upload_format.create_hasher(slot) for slot in self.slots]
        self._quantizer, self._create_ending = quantizer, create_ending
        self._blocks = split_range(upload_format.word_count, BLOCK_VALUES)
        self.ranges_by_part = [upload_format.list_ranges_by_block(slot) for slot in self.slots]
        self._checksums: list[int] = []
        self._extension_blocks: list[BytesLike] = []
        self._endings: list[bytes] = []

    def read_block(self, part: int, block_index: int) -> BytesLike:
        """The block after the vector's last is the ending."""
        for skipped_index in range(
            len(self._checksums), min(block_index + part, len(self._blocks))
        ):
            self._produce_block(skipped_index)
        if block_index == len(self._blocks):
            self._endings = self._endings or self._produce_endings()
            return self._endings[part]
        return self._extension_blocks[block_index] if part else self._produce_block(block_index)

    def _produce_block(self, block_index: int) -> BytesLike:
        start, stop = self._blocks[block_index]
        words, checksum = self._quantizer.mask_block(start, stop)
        parts = [_pack_ranges(words, start, ranges[block_index]) for ranges in self.ranges_by_part]
        if block_index == len(self._checksums):
            self._checksums.append(checksum)
            self._extension_blocks += parts[1:]
            for hasher, packed in zip(self.hashers, parts, strict=True):
                hasher.update(packed)
        elif checksum != self._checksums[block_index]:
            raise UpdateChangedError
        return parts[0]

    def _produce_endings(self) -> list[bytes]:
        self._quantizer.verify_magnitudes()
        checksum = (sum(self._checksums) + self._quantizer.checksum_offset) % CHECKSUM_PRIME
        ending = self._create_ending(checksum)
        self.hashers[0].update(ending)
        return [ending + self.hashers[0].digest(), *(item.digest() for item in self.hashers[1:])]


class MaskedUpload:
    """One part of an upload: 0 is the base part, and 1 the extension."""

    def __init__(self, source: _PartSource, part: int) -> None:
        self._source, self.part = source, part
        slot = source.slots[part]
        self.size = source.format.get_upload_size(slot)
        self._block_offsets = [ranges[0].byte_offset for ranges in source.ranges_by_part[part]]
        self._block_offsets.append(source.format.get_vector_size(slot))

    @property
    def digest(self) -> bytes:
        """Available once the last byte was read."""
        return self._source.hashers[self.part].digest()

    def read_from(self, offset: int) -> BytesLike:
        """Return the bytes from `offset` to the end of their block. Thread-safe."""
        # A block without bytes has the offset of its successor, and is skipped.
        block_index = bisect.bisect_right(self._block_offsets, offset) - 1
        with self._source.lock:
            block = self._source.read_block(self.part, block_index)
        return memoryview(block)[offset - self._block_offsets[block_index] :]


def _pack_ranges(words: NDArray[np.uint32], start: int, ranges: list[PackedRange]) -> BytesLike:
    """`words` holds the flat vector from `start`."""
    pieces = []
    for item in ranges:
        if item.width:
            values = words[item.start - start : item.stop - start]
            values = np.right_shift(values, item.shift) if item.shift else values
            pieces.append(pack_words(values, item.width))
    return pieces[0] if len(pieces) == 1 else b"".join(pieces)
