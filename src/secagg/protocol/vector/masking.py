"""A site's masked upload, produced block by block so that no second copy of the model is held.

Invariant: the bytes at an offset never change. Two vectors under the same masks would reveal
their difference, so a block whose source values changed is refused instead of sent.
"""

import threading
from collections.abc import Callable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.kernel import (
    CHECKSUM_PRIME,
    SEED_BYTES,
    add_masks,
    compute_checksum,
    pack_words,
)
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model, split_range
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import BytesLike

BLOCK_WORDS = 2**19
_TILE_WORDS = 2**16
_OFFSET_COUNT = 2**11
"""The rounding offsets repeat with this period, so that they stay in the L1 cache."""
_MAX_INTEGER = 2.0**42
"""Above `decoding._MAX_SUMMED_STEPS`, so a sum that holds a larger value is never published."""


class UpdateChangedError(SecaggError):
    pass


class MaskedUpload:
    """`private_seed` is random, and unlike the self-mask secret it is never shared.

    `create_ending` returns the masked trailer and the share bundle for the vector's checksum.
    """

    part = 0

    def __init__(
        self,
        upload_format: UploadFormat,
        position: int,
        base_model: Model,
        update: Update,
        *,
        seeds: MaskSeeds,
        create_ending: Callable[[int], bytes],
        private_seed: bytes,
    ) -> None:
        self._format, self._position = upload_format, position
        self._model, self._update = base_model, update
        self._seeds, self._private_seed = seeds, private_seed
        self._create_ending = create_ending
        self._width = upload_format.get_width(position)
        self._blocks = split_range(upload_format.word_count, BLOCK_WORDS)
        self._checksums: list[int] = []
        self._hasher = upload_format.create_hasher(position)
        self._ending = b""
        self._lock = threading.Lock()
        self.size = upload_format.get_upload_size(position)

        # Offsets keep the errors of sites with equal values from adding up. If they were public,
        # a coarse step would round all sites to zero but the one whose offset is nearest to 0.5.
        offset_bytes = self._derive_bytes("offsets", _OFFSET_COUNT)
        self._rounding_offsets = (np.frombuffer(offset_bytes, np.uint8) - 127.5) / 256
        self._scales = [update.sample_count / step for step in upload_format.encoding.steps]
        self._added_seeds, self._checksum_offset = seeds.added, 0
        scaled = zip(update.magnitudes, self._scales, strict=False)
        if any(magnitude * scale > _MAX_INTEGER for magnitude, scale in scaled):
            # Saturated values would vanish modulo 2^b, and expose the sites with smaller updates.
            # This site sends noise; its trailer gives the coordinator the size for the retry.
            self._scales = [0.0] * len(self._scales)
            self._added_seeds += self._derive_bytes("mask", SEED_BYTES)
            self._checksum_offset = int.from_bytes(self._derive_bytes("checksum", 32), "little")

    def _derive_bytes(self, purpose: str, size: int) -> bytes:
        return blake3(self._private_seed, derive_key_context=f"secagg v1 {purpose}").digest(size)

    @property
    def digest(self) -> bytes:
        """Available once the last byte was read."""
        return self._hasher.digest()

    def read_from(self, offset: int) -> BytesLike:
        """Return the bytes from `offset` to the end of their block. Thread-safe."""
        with self._lock:
            vector_size = self._format.get_vector_size(self._position)
            block_bytes = BLOCK_WORDS * self._width // 8
            block_index = offset // block_bytes if offset < vector_size else len(self._blocks)
            for skipped_index in range(len(self._checksums), block_index):
                self._produce_block(skipped_index)
            if offset < vector_size:
                return memoryview(self._produce_block(block_index))[offset % block_bytes :]
            self._ending = self._ending or self._produce_ending()
            return self._ending[offset - vector_size :]

    def _produce_block(self, block_index: int) -> BytesLike:
        start, stop = self._blocks[block_index]
        words = np.empty(stop - start, dtype=np.uint32)
        values = np.empty(min(_TILE_WORDS, len(words)), dtype=np.float64)
        checksum = sum(
            self._mask_tile(start + low, words[low:high], values[: high - low])
            for low, high in split_range(len(words), _TILE_WORDS)
        )
        packed = pack_words(words, self._width)
        if block_index == len(self._checksums):
            self._checksums.append(checksum)
            self._hasher.update(packed)
        elif checksum != self._checksums[block_index]:
            raise UpdateChangedError(
                "the trained model was modified while it was being uploaded; "
                "do not write to the returned arrays until the trainer is called again"
            )
        return packed

    def _mask_tile(self, start: int, words: NDArray[np.uint32], values: NDArray[np.float64]) -> int:
        """Fill `words`, and return the checksum of the integers that the sum will receive."""
        for segment in self._model.iterate_segments(start, start + len(words)):
            offset = segment.vector_offset - start
            part = values[offset : offset + segment.stop - segment.start]
            self._update.read_segment(segment, part)
            part *= self._scales[segment.tensor_index]
        split = len(values) - len(values) % _OFFSET_COUNT
        periods = values[:split].reshape(-1, _OFFSET_COUNT)
        periods += self._rounding_offsets
        values[split:] += self._rounding_offsets[: len(values) - split]
        integers = np.rint(values, out=values).astype(np.int64)
        np.copyto(words, integers, casting="unsafe")
        add_masks(words, start, self._added_seeds, self._seeds.subtracted)
        if dropped_bits := self._format.encoding.dropped_bits[self._position]:
            half = 1 << (dropped_bits - 1)
            words += np.uint32(half)
            integers += half
            integers -= words & np.uint32(2 * half - 1)
            words >>= np.uint32(dropped_bits)
        return compute_checksum(integers, start, self._format.checksum_seed)

    def _produce_ending(self) -> bytes:
        checksum = (sum(self._checksums) + self._checksum_offset) % CHECKSUM_PRIME
        ending = self._create_ending(checksum)
        self._hasher.update(ending)
        return ending + self._hasher.digest()
