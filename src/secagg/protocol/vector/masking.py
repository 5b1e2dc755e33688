"""A site's masked upload, produced block by block so that no second copy of the model is held.

Invariant: the bytes at an offset never change. Two vectors under the same masks would reveal
their difference, so a block whose source values changed is refused instead of sent.
"""

import bisect
import itertools
import threading
from collections.abc import Callable

from secagg.protocol.kernel import CHECKSUM_PRIME, pack_words
from secagg.protocol.privacy.quantization import PrivateQuantizer
from secagg.protocol.self_check import verify_packing
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES, Model
from secagg.protocol.vector.plane_writer import PlaneWriter
from secagg.protocol.vector.quantization import Quantizer, Words
from secagg.protocol.vector.update import Update, UpdateChangedError
from secagg.protocol.wire import BytesLike


class MaskedUpload:
    """`private_seed` is random, and unlike the self-mask secret it is never shared.

    `create_ending` returns the masked trailer and the share bundle for the vector's checksum and
    the indexes of the bit planes' counters. With `is_checked`, a read may raise SelfCheckError.
    """

    def __init__(
        self,
        upload_format: UploadFormat,
        position: int,
        base_model: Model,
        update: Update,
        *,
        seeds: MaskSeeds,
        create_ending: Callable[[int, list[int]], bytes],
        private_seed: bytes,
        is_checked: bool = False,
    ) -> None:
        self._is_checked = is_checked
        self._quantizer = (
            PrivateQuantizer(
                upload_format, scale, base_model, update, seeds, private_seed, is_checked
            )
            if (scale := upload_format.private_scale)
            else Quantizer(
                upload_format, position, base_model, update, seeds, private_seed, is_checked
            )
        )
        self.size = upload_format.get_upload_size(position)
        self._lock = threading.Lock()
        self._hasher, self._create_ending = upload_format.create_hasher(position), create_ending
        self._value_count = upload_format.value_count
        self._ranges_by_block = upload_format.list_ranges_by_block(position)
        block_sizes = (
            ranges[-1].end_offset - ranges[0].byte_offset if ranges else 0
            for ranges in self._ranges_by_block
        )
        self._block_offsets = list(itertools.accumulate(block_sizes, initial=0))
        """Each slice counts as a further block here."""
        self._block_offsets += upload_format.list_slice_offsets(position)[1:]
        self.planes: PlaneWriter | None = None
        if upload_format.planes and upload_format.is_narrow(position):
            self.planes = PlaneWriter(upload_format, upload_format.planes, position)
        self._checksums: list[int] = []
        self._ending = b""

    @property
    def digest(self) -> bytes:
        """Available once the last byte was read."""
        return self._hasher.digest()

    def read_from(self, offset: int) -> BytesLike:
        """Return the bytes from `offset` to the end of their block. Thread-safe."""
        block_index = bisect.bisect_right(self._block_offsets, offset) - 1
        with self._lock:
            block = self._read_block(block_index)
        return memoryview(block)[offset - self._block_offsets[block_index] :]

    def limit_slices(self, slice_count: int) -> None:
        """Omit the slices after `slice_count` that have not been read. Thread-safe."""
        with self._lock:
            if self.planes:
                self.planes.limit_slices(slice_count)

    def _read_block(self, block_index: int) -> BytesLike:
        """The block after the vector's last is the ending."""
        for skipped_index in range(len(self._checksums), block_index):
            self._produce_block(skipped_index)
        if block_index < len(self._block_offsets) - 1:
            return self._produce_block(block_index)
        self._ending = self._ending or self._produce_ending()
        return self._ending

    def _produce_block(self, block_index: int) -> BytesLike:
        packed: BytesLike
        if self.planes and (slice_index := block_index - len(self._ranges_by_block)) >= 0:
            packed, checksum = self.planes.produce_slice(slice_index), 0
        else:
            words, high_words, checksum = self._quantizer.mask_block(block_index)
            if self.planes and block_index == len(self._checksums):
                self.planes.store_block(block_index, words)
            packed = self._pack_block(block_index, words, high_words)
        if block_index == len(self._checksums):
            self._checksums.append(checksum)
            self._hasher.update(packed)
        elif checksum != self._checksums[block_index]:
            raise UpdateChangedError
        return packed

    def _produce_ending(self) -> bytes:
        checksum, counter_indexes = self._quantizer.finish_checksum(sum(self._checksums)), []
        if self.planes:
            checksum -= self.planes.compute_dropped_checksum()
            counter_indexes = self.planes.list_counter_indexes()
        ending = self._create_ending(checksum % CHECKSUM_PRIME, counter_indexes)
        self._hasher.update(ending)
        return ending + self._hasher.digest()

    def _pack_block(self, block_index: int, words: Words, high_words: Words) -> BytesLike:
        """This overwrites `words`."""
        pieces, high_offset = [], 0
        for item in self._ranges_by_block[block_index]:
            size = item.stop - item.start
            if item.start < self._value_count:
                values = words[item.start - block_index * BLOCK_VALUES :][:size]
            else:
                values = high_words[high_offset:][:size]
                high_offset += size
            if item.shift:
                values >>= item.shift
            pieces.append(pack_words(values, item.width))
            if self._is_checked:
                verify_packing(pieces[-1], values, item.width)
        return pieces[0] if len(pieces) == 1 else b"".join(pieces)
