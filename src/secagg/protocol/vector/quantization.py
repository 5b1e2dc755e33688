"""From a site's update to masked words, with a check of every value that is sent.

The checks depend only on the update, never on the encoding, so that a coordinator cannot choose
which sites withdraw. A site that fails one stays out of the sum instead of spoiling it.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.kernel import SEED_BYTES, add_masks, compute_checksum, round_values
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import MAX_STEP, UploadFormat
from secagg.protocol.vector.model import Model, Segment, split_range
from secagg.protocol.vector.rotation import rotate_values
from secagg.protocol.vector.update import Update

_TILE_VALUES = 2**16
_MAX_INTEGER = 2.0**42
"""Above `decoding._MAX_SUMMED_STEPS`, so a sum that holds a larger value is never published."""
_MAX_WEIGHTED_MAGNITUDE = MAX_STEP / 2
"""The sum of 2^16 such values fits the smallest modulus at the largest step."""


class UnencodableUpdateError(SecaggError):
    """The message never holds a value of the update."""


class UpdateChangedError(UnencodableUpdateError):
    def __init__(self) -> None:
        super().__init__(
            "the trained model was modified after the trainer returned it; "
            "do not write to the returned arrays until the trainer is called again"
        )


class Quantizer:
    def __init__(
        self,
        upload_format: UploadFormat,
        position: int,
        base_model: Model,
        update: Update,
        seeds: MaskSeeds,
        private_seed: bytes,
    ) -> None:
        for tensor, magnitude in zip(base_model.tensors, update.magnitudes, strict=True):
            if not 0 <= magnitude * update.sample_count <= _MAX_WEIGHTED_MAGNITUDE:
                raise UnencodableUpdateError(
                    f"the update of tensor {tensor.name!r} times sample_count is not a number "
                    f"below {_MAX_WEIGHTED_MAGNITUDE:.0e}, so no step can encode it"
                )

        def derive_bytes(purpose: str, size: int) -> bytes:
            return blake3(private_seed, derive_key_context=f"secagg v1 {purpose}").digest(size)

        self._format, self._model, self._update = upload_format, base_model, update
        self._dropped_bits = upload_format.encoding.dropped_bits[position]
        self._offset_seed = derive_bytes("offsets", SEED_BYTES)
        self._scales = [update.sample_count / step for step in upload_format.encoding.steps]
        self._seen_magnitudes = [0.0] * len(self._scales)
        self._seeds, self.checksum_offset = seeds, 0
        scaled = zip(update.magnitudes, self._scales, strict=False)
        if any(magnitude * scale > _MAX_INTEGER for magnitude, scale in scaled):
            # Saturated values would vanish modulo 2^b, and expose the sites with smaller updates.
            # This site sends noise; its trailer gives the coordinator the size for the retry.
            self._scales = [0.0] * len(self._scales)
            self._seeds = MaskSeeds(
                seeds.added + derive_bytes("mask", SEED_BYTES), seeds.subtracted
            )
            self.checksum_offset = int.from_bytes(derive_bytes("checksum", 32), "little")

    def mask_block(self, start: int, stop: int) -> tuple[NDArray[np.uint32], int]:
        """Return the masked words, and the checksum of the integers that the sum will receive."""
        values = np.empty(stop - start, dtype=np.float64)
        for segment in self._model.iterate_segments(start, stop):
            part = values[segment.get_slice(start)]
            self._read_scaled_values(segment, part)
            if segment in self._format.rotated_segments:
                rotate_values(part, segment.vector_offset, self._format.rotation_seed)
        words = np.empty(stop - start, dtype=np.uint32)
        checksum = sum(
            self._mask_tile(start + low, values[low:high], words[low:high])
            for low, high in split_range(len(words), _TILE_VALUES)
        )
        return words, checksum

    def verify_magnitudes(self) -> None:
        """Call after every block was masked: the trailer must describe the sent values."""
        magnitudes = zip(self._seen_magnitudes, self._update.magnitudes, strict=False)
        if any(seen != declared for seen, declared in magnitudes):
            raise UpdateChangedError

    def _read_scaled_values(self, segment: Segment, output: NDArray[np.float64]) -> None:
        index = segment.tensor_index
        for low, high in split_range(segment.size, _TILE_VALUES):
            tile = output[low:high]
            start, offset = segment.start + low, segment.vector_offset + low
            with np.errstate(over="ignore", invalid="ignore"):
                self._update.read_segment(Segment(index, start, start + len(tile), offset), tile)
            magnitude = max(float(tile.max()), -float(tile.min()))
            if not magnitude <= self._update.magnitudes[index]:  # NaN fails the comparison.
                raise UpdateChangedError
            self._seen_magnitudes[index] = max(self._seen_magnitudes[index], magnitude)
            tile *= self._scales[index]

    def _mask_tile(self, start: int, values: NDArray[np.float64], words: NDArray[np.uint32]) -> int:
        # Offsets keep the errors of sites with equal values from adding up. If they were public,
        # a coarse step would round all sites to zero but the one whose offset is nearest to 0.5.
        # They have 16 bits and no period, because undoing a rotation concentrates any pattern.
        offset_words = np.zeros((len(values) + 1) // 2, dtype=np.uint32)
        add_masks(offset_words, start // 2, self._offset_seed, b"")
        integers = round_values(values, offset_words.view(np.int16)[: len(values)])
        np.copyto(words, integers, casting="unsafe")
        add_masks(words, start, self._seeds.added, self._seeds.subtracted)
        if self._dropped_bits:
            half = 1 << (self._dropped_bits - 1)
            words += np.uint32(half)
            integers += half
            integers -= words & np.uint32(2 * half - 1)
        return compute_checksum(integers, start, self._format.checksum_seed)
