"""From a site's update to clipped, noisy and masked words.

Invariant: the integers that leave the site, without their noise, have a norm of at most the
sensitivity, even if the trainer changes its arrays during the upload.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.protocol.kernel import SEED_BYTES, compute_checksum
from secagg.protocol.privacy.gaussian import create_sampler
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.self_check import verify_checksum
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.vector.quantization import Words, mask_integers, round_away_bits
from secagg.protocol.vector.signs import ALL_SIGNS, Signs
from secagg.protocol.vector.update import Update, UpdateChangedError


@dataclass(frozen=True)
class PublicUpdate:
    """An update of zeros. Every private trailer describes it, and a failed trainer uploads it."""

    tensor_count: int
    sample_count: int = 1
    metrics: Mapping[str, float] = field(default_factory=dict)

    @property
    def magnitudes(self) -> list[float]:
        return [0.0] * self.tensor_count

    @property
    def norms(self) -> list[float]:
        return self.magnitudes

    @property
    def signs(self) -> list[Signs]:
        return [ALL_SIGNS] * self.tensor_count

    def read_segment(self, segment: Segment, output: NDArray[np.float64]) -> None:
        output[:] = 0


def _sum_squares(values: NDArray[np.float64]) -> float:
    return float(np.square(values).sum())


class PrivateQuantizer:
    """It has the interface of `Quantizer`. The noise follows from `private_seed`, which is new in
    each attempt: two sums that shared a site's noise would cancel it.
    """

    def __init__(
        self,
        upload_format: UploadFormat,
        scale: PrivateScale,
        base_model: Model,
        update: Update,
        seeds: MaskSeeds,
        private_seed: bytes,
        is_checked: bool = False,
    ) -> None:
        self._format, self._scale, self._is_checked = upload_format, scale, is_checked
        self._model, self._update = base_model, update
        self._seeds, self._private_seed = seeds, private_seed
        self._sampler = create_sampler(scale.deviation)
        self._squared_norms: dict[Segment, float] = {}
        """Of the integers of each segment that has been masked."""
        segments = [item for item in base_model.segments if item in upload_format.uploaded_segments]
        magnitudes = [update.magnitudes[item.tensor_index] for item in segments]
        self._unit = max([scale.clip_norm, *magnitudes])
        """Values are read in this unit, so that no square overflows."""
        norm = math.sqrt(math.fsum(_sum_squares(self._read_values(item)) for item in segments))
        clip_factor = scale.clip_norm / max(norm, scale.clip_norm / self._unit)
        self._factor = scale.get_weight(update.sample_count) * clip_factor / scale.step

    def _read_values(self, segment: Segment) -> NDArray[np.float64]:
        values = np.empty(segment.size, np.float64)
        with np.errstate(over="ignore", invalid="ignore"):
            self._update.read_segment(segment, values)
        values /= self._unit
        return values

    def _create_noisy_integers(self, segment: Segment) -> NDArray[np.int64]:
        values = self._read_values(segment)
        values *= self._factor
        np.rint(values, out=values)
        self._squared_norms[segment] = _sum_squares(values)
        if not math.fsum(self._squared_norms.values()) <= self._scale.sensitivity**2:
            raise UpdateChangedError
        material = self._private_seed + segment.vector_offset.to_bytes(8, "little")
        seed = blake3(material, derive_key_context="secagg v4 privacy noise").digest(SEED_BYTES)
        integers = self._sampler.draw_samples(seed, segment.size)
        integers += values.astype(np.int64)
        return integers

    def mask_block(self, block_index: int) -> tuple[Words, Words, int]:
        start, stop = self._model.block_ranges[block_index]
        words, checksum = np.zeros(stop - start, np.uint32), 0
        for segment in self._model.iterate_segments(start, stop):
            if segment in self._format.uploaded_segments:
                integers, offset = self._create_noisy_integers(segment), segment.vector_offset
                segment_words = words[segment.get_slice(start)]
                mask_integers(
                    segment_words, integers, offset, self._seeds, is_checked=self._is_checked
                )
                round_away_bits(segment_words, integers, self._scale.dropped_bits)
                segment_checksum = compute_checksum(integers, offset, self._format.checksum_seed)
                if self._is_checked:
                    verify_checksum(segment_checksum, integers, offset, self._format.checksum_seed)
                checksum += segment_checksum
        return words, words[:0], checksum

    def finish_checksum(self, checksum: int) -> int:
        return checksum
