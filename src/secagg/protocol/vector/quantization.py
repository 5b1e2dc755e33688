"""From a site's update to masked words, with a check of every value that is sent.

The checks depend only on the update, never on the encoding, so that a coordinator cannot choose
which sites withdraw. A site that fails one withdraws instead of corrupting the sum.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.protocol.kernel import SEED_BYTES, add_masks, compute_checksum, round_values
from secagg.protocol.self_check import verify_checksum, verify_masks
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import WORD_BITS, UploadFormat
from secagg.protocol.vector.model import Model, Segment, split_range
from secagg.protocol.vector.update import Update, UpdateChangedError

_TILE_VALUES = 2**16
_MIN_INVERTIBLE_STEP = 2.0**-960
"""Below this, `sample_count / step` can overflow, so values and step are scaled up first."""

Words = NDArray[np.uint32]


class Quantizer:
    """Scales and rounds one site's weighted update to integers, and adds the masks.

    The caller calls `mask_block` for each block of the vector, and `finish_checksum` after the last
    one.
    """

    def __init__(
        self,
        upload_format: UploadFormat,
        position: int,
        base_model: Model,
        update: Update,
        seeds: MaskSeeds,
        private_seed: bytes,
        is_checked: bool = False,
    ) -> None:
        def derive_bytes(purpose: str, size: int) -> bytes:
            return blake3(private_seed, derive_key_context=f"secagg v1 {purpose}").digest(size)

        self._format, self._model, self._update = upload_format, base_model, update
        self._position, self._seeds, self._is_checked = position, seeds, is_checked
        self._offset_seed = derive_bytes("offsets", SEED_BYTES)
        self._high_noise_seed = derive_bytes("high word noise", SEED_BYTES)
        self._checksum_noise = int.from_bytes(derive_bytes("checksum", 32), "little")
        steps = upload_format.encoding.steps
        self._prescales = [2.0**128 if step < _MIN_INVERTIBLE_STEP else 1.0 for step in steps]
        self._scales = [
            update.sample_count / (step * prescale)
            for step, prescale in zip(steps, self._prescales, strict=True)
        ]
        self._seen_magnitudes = [0.0] * len(steps)
        self._violates_plan = any(
            update.magnitudes[index] * self._prescales[index] * self._scales[index]
            > 2.0 ** (width - 1)
            for index, width in enumerate(upload_format.encoding.widths)
            if update.magnitudes[index]
        )
        if self._violates_plan:
            # No honest plan is too narrow. Values beyond its range could vanish modulo 2^width and
            # expose the sites with smaller updates, so this site sends noise instead.
            self._scales = [0.0] * len(steps)
            self._prescales = [1.0] * len(steps)
            self._seeds = MaskSeeds(
                seeds.added + derive_bytes("mask", SEED_BYTES), seeds.subtracted
            )

    def mask_block(self, block_index: int) -> tuple[Words, Words, int]:
        """Return the masked words, the masked high words and the checksum of what the sum gets.

        The words of segments that are not uploaded are undefined.
        """
        upload_format, (start, stop) = self._format, self._model.block_ranges[block_index]
        values, words = np.empty(stop - start, np.float64), np.empty(stop - start, np.uint32)
        segments = []
        for segment in self._model.iterate_segments(start, stop):
            is_changed = self._read_scaled_values(segment, values[segment.get_slice(start)])
            if segment in upload_format.uploaded_segments:
                segments.append(segment)
            elif is_changed:
                self._violates_plan = (
                    True  # The sum lacks this change, so it must not be published.
                )
        if not segments:
            return words[:0], words[:0], 0
        # Each tile of integers overwrites the values that it was rounded from.
        integers = values.view(np.int64)
        for low, high in split_range(len(words), _TILE_VALUES):
            integers[low:high] = self._mask_tile(start + low, values[low:high], words[low:high])
        dropped_bits = upload_format.get_dropped_bits(self._position, block_index)
        if upload_format.planes:
            dropped_bits = 0  # The site decides later, and then corrects the checksum.
        high_words: list[Words] = []
        for segment in segments:
            part = segment.get_slice(start)
            if dropped_bits and upload_format.narrow_flags[segment.tensor_index]:
                round_away_bits(words[part], integers[part], dropped_bits)
            high_words += self._mask_high_words(segment, integers[part])
        checksum = compute_checksum(integers, start, upload_format.checksum_seed)
        if self._is_checked:
            verify_checksum(checksum, integers, start, upload_format.checksum_seed)
        return words, np.concatenate([words[:0], *high_words]), checksum

    def finish_checksum(self, checksum: int) -> int:
        """Call after every block was masked: the trailer must describe the sent values."""
        if self._seen_magnitudes != list(self._update.magnitudes):
            raise UpdateChangedError
        return checksum + self._checksum_noise * self._violates_plan

    def _read_scaled_values(self, segment: Segment, output: NDArray[np.float64]) -> bool:
        """Return whether the update changes `segment`."""
        index, segment_magnitude = segment.tensor_index, 0.0
        if self._update.magnitudes[index] == 0:
            output[:] = 0
            return False
        for low, high in split_range(segment.size, _TILE_VALUES):
            tile = output[low:high]
            with np.errstate(over="ignore", invalid="ignore"):
                self._update.read_segment(segment.get_part(low, high), tile)
            magnitude = max(float(tile.max()), -float(tile.min()))
            if not magnitude <= self._update.magnitudes[index]:  # NaN fails the comparison.
                raise UpdateChangedError
            segment_magnitude = max(segment_magnitude, magnitude)
            if self._prescales[index] != 1:
                tile *= self._prescales[index]
            tile *= self._scales[index]
        self._seen_magnitudes[index] = max(self._seen_magnitudes[index], segment_magnitude)
        return segment_magnitude > 0

    def _mask_tile(
        self, start: int, values: NDArray[np.float64], words: Words
    ) -> NDArray[np.int64]:
        # Offsets keep the errors of sites with equal values from adding up. If they were public,
        # a coarse step would round all sites to zero but the one whose offset is nearest to 0.5.
        offset_words = np.zeros((len(values) + 1) // 2, dtype=np.uint32)
        add_masks(offset_words, start // 2, self._offset_seed, b"")
        integers = round_values(values, offset_words.view(np.int16)[: len(values)])
        mask_integers(words, integers, start, self._seeds, is_checked=self._is_checked)
        return integers

    def _mask_high_words(self, segment: Segment, integers: NDArray[np.int64]) -> list[Words]:
        """A sum of high words tells only how often the sum of the next lower words has wrapped.

        Private noise hides the carries between the two, which depend on single sites' values.
        The noise of all sites stays below a quarter of a word's range.
        """
        shift, high_words = self._format.high_word_shift, []
        for offset in self._format.high_word_offsets[segment]:
            words = np.zeros(segment.size, dtype=np.uint32)
            add_masks(words, offset, self._high_noise_seed, b"")
            integers = (integers + (words.view(np.int32) >> WORD_BITS - shift - 2)) >> shift
            mask_integers(words, integers, offset, self._seeds, is_checked=self._is_checked)
            high_words.append(words)
        return high_words


def mask_integers(
    words: Words, integers: NDArray[np.int64], offset: int, seeds: MaskSeeds, *, is_checked: bool
) -> None:
    """Write the low 32 bits of `integers` plus the masks at `offset` to `words`."""
    np.copyto(words, integers, casting="unsafe")
    add_masks(words, offset, seeds.added, seeds.subtracted)
    if is_checked:
        verify_masks(words, integers, offset, seeds)


def round_away_bits(words: Words, integers: NDArray[np.int64], bit_count: int) -> None:
    """Round `words` for the packer's shift, and add the same rounding error to `integers`."""
    half = 1 << bit_count - 1
    for low, high in split_range(len(words), _TILE_VALUES):
        words[low:high] += np.uint32(half)
        integers[low:high] += half - (words[low:high].view(np.int32) & 2 * half - 1)
