"""From the unmasked sum to the next version, or to the reason why there is none."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import CHECKSUM_PRIME, add_masks, compute_checksum
from secagg.protocol.operations import AbortReason
from secagg.protocol.sharing.keys import derive_key
from secagg.protocol.vector.amplitudes import (
    MIN_PREDICTED_VALUES,
    SegmentChange,
    measure_change,
    update_history,
)
from secagg.protocol.vector.delta import encode_block, encode_delta_header
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds
from secagg.protocol.vector.grid import Grid
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Segment, split_range
from secagg.protocol.vector.noise import get_dither_width, get_narrowing_bias, get_worst_noise
from secagg.protocol.vector.precision import Scales, derive_calibrated_scales, derive_scales
from secagg.protocol.vector.prediction import ChangePredictor
from secagg.protocol.vector.rotation import rotate_values, undo_rotation
from secagg.protocol.vector.rounding import Rounding, plan_rounding
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import BytesLike

_MAX_SUMMED_STEPS = 2.0**40
"""Beyond this, float64 no longer resolves single steps of the values that cancel in the sum."""
_ROTATED_PEAK = 8.0
"""In magnitudes: a rotated value is Gaussian, with a deviation of at most one magnitude."""
_METRIC_DIGITS = 7
"""A mean at full precision would give its denominator, the total sample count."""


@dataclass(frozen=True)
class DecodedVersion:
    error_bounds: ErrorBounds
    metrics: dict[str, float]
    scales: Scales


@dataclass(frozen=True, repr=False)
class DecodedBlock:
    checksum: int
    model_bytes: memoryview
    delta_bytes: bytes
    changes: list[SegmentChange]
    """Of each segment that has a history."""


@dataclass(frozen=True)
class DecodingFailure:
    reason: AbortReason
    message: str
    scales: Scales | None = None
    """Set if the trailer was intact, so that the retry gets suitable steps."""
    needs_extensions: bool = False
    """The sum may still decode once it holds the extension of every survivor."""


CHECKSUM_FAILURE = DecodingFailure(
    AbortReason.CHECKSUM_MISMATCH,
    "the unmasked sum failed its checksum, so a site or a node corrupted it; the round is retried. "
    "If this repeats, compare the samples of the failed attempts to find the site",
)

_EXTENSION_FAILURE = DecodingFailure(
    AbortReason.EXTENSION_MISSING, "the sum exceeds its base bits", needs_extensions=True
)


def decode_calibration(
    upload_format: UploadFormat, trailer: int, survivor_count: int
) -> Scales | DecodingFailure:
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    return derive_calibrated_scales(totals, survivor_count) if totals else CHECKSUM_FAILURE


def plan_decoding(
    upload_format: UploadFormat,
    trailer: int,
    base: Model,
    *,
    previous_scales: Scales,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
    has_all_extensions: bool = True,
    previous_delta: BytesLike | None = None,
) -> "VersionDecoder | DecodingFailure":
    """This needs only the unmasked trailer, so decoding can overlap the vector's unmasking.

    `previous_delta` is that of `base`. Pass it if the run is split or has slow downloads.
    """
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    if totals is None:
        return CHECKSUM_FAILURE
    retry_scales = derive_scales(totals, len(survivor_positions), previous_scales)
    if names := _list_tensors_above(base, upload_format, totals, _MAX_SUMMED_STEPS):
        return _create_scale_failure("large", names, retry_scales)
    rounding = plan_rounding(
        base,
        upload_format,
        totals,
        previous_scales,
        survivor_positions=survivor_positions,
        has_slow_downloads=has_slow_downloads,
    )
    if rounding.coarse_tensor_names:
        return _create_scale_failure("small", rounding.coarse_tensor_names, retry_scales)
    return VersionDecoder(
        upload_format,
        base,
        totals,
        rounding,
        previous_scales,
        survivor_positions=survivor_positions,
        has_all_extensions=has_all_extensions,
        previous_delta=previous_delta,
    )


class VersionDecoder:
    """The model and the delta are each their header, followed by the bytes of every block.

    Blocks are independent, so threads may decode them in any order. Their bytes must not be
    published unless `verify_blocks` returns a version.
    """

    def __init__(
        self,
        upload_format: UploadFormat,
        base: Model,
        totals: Totals,
        rounding: Rounding,
        previous_scales: Scales,
        *,
        survivor_positions: Sequence[int],
        has_all_extensions: bool,
        previous_delta: BytesLike | None,
    ) -> None:
        self._format, self._base = upload_format, base
        self._totals, self._rounding = totals, rounding
        dropped_bits = upload_format.encoding.dropped_bits
        self._dropped_bits = [dropped_bits[position] for position in survivor_positions]
        self._bias = get_narrowing_bias(self._dropped_bits)
        self._dither_width = get_dither_width(self._dropped_bits)
        self._previous_scales = previous_scales
        self._predictor = ChangePredictor(base, previous_scales.amplitudes, previous_delta)
        self._has_all_extensions = has_all_extensions
        # No site knows the summed checksum, and every leader derives the same seed from it.
        secret = totals.vector_checksum.to_bytes(32, "little")
        self._dither_seed = derive_key(secret, upload_format.run, "dither")
        self._result = base.allocate_successor()
        self.block_ranges = split_range(base.parameter_count, BLOCK_VALUES)
        self.model_header = self._result.data[: base.header_bytes]
        self._grids = tuple(
            (item.delta_step,) if item.delta_step and not tensor.is_integer else ()
            for tensor, item in zip(base.tensors, rounding.tensors, strict=True)
        )
        self.delta_header = encode_delta_header(self._grids, len(self.block_ranges))

    def decode_block(self, words: NDArray[np.uint32], block_index: int) -> DecodedBlock:
        """`words` is the whole vector, and is not modified. Only this block must be unmasked."""
        base, (start, stop) = self._base, self.block_ranges[block_index]
        checksum, changes = 0, []
        previous_changes = self._predictor.read_previous_changes(block_index)
        for segment in base.iterate_segments(start, stop):
            previous = (
                None if previous_changes is None else previous_changes[segment.get_slice(start)]
            )
            integers = self._unwrap_words(segment, words[segment.get_slice(0)], previous)
            checksum += compute_checksum(
                integers, segment.vector_offset, self._format.checksum_seed
            )
            self._result.get_segment(segment)[:] = self._decode_segment(segment, integers)
            if segment.size >= MIN_PREDICTED_VALUES:
                changes.append(self._measure_change(segment, previous))
        delta_bytes = encode_block(base, self._result, self._grids, start, stop)
        return DecodedBlock(checksum, self._result.get_bytes(start, stop), delta_bytes, changes)

    def _unwrap_words(
        self, segment: Segment, words: NDArray[np.uint32], previous: NDArray[np.float64] | None
    ) -> NDArray[np.int64]:
        """Return the integers nearest to the prediction that have the known bits of `words`."""
        encoding, bits = self._format.encoding, self._format.base_bits[segment]
        if self._has_all_extensions:
            return _extend_sign(words, encoding.modulus_bits)
        factor = self._predictor.get_factor(segment)
        if previous is None or factor == 0 or bits == encoding.modulus_bits:
            return _extend_sign(words, bits)
        with np.errstate(over="ignore", invalid="ignore"):
            values = previous * (
                factor * self._totals.sample_count / encoding.steps[segment.tensor_index]
            )
            if segment in self._format.rotated_segments:
                rotate_values(values, segment.vector_offset, self._format.rotation_seed)
            integers = values.astype(np.int64)
        integers += _extend_sign(words - integers.astype(np.uint32), bits)
        return integers

    def _decode_segment(self, segment: Segment, integers: NDArray[np.int64]) -> NDArray[Any]:
        index, base_values = segment.tensor_index, self._base.get_segment(segment)
        tensor, delta_step = self._base.tensors[index], self._rounding.tensors[index].delta_step
        step, sample_count = self._format.encoding.steps[index], float(self._totals.sample_count)
        if delta_step == 0:
            return base_values
        if tensor.is_integer:
            means = (integers - self._bias) * step / sample_count
            changes = _round_integer_means(means, base_values)
            return (base_values.astype(np.int64) + changes).astype(tensor.dtype)
        means = _add_dither(integers, segment.vector_offset, self._dither_seed, self._dither_width)
        means -= self._bias
        if segment in self._format.rotated_segments:
            undo_rotation(means, segment.vector_offset, self._format.rotation_seed)
        means *= step / sample_count
        return Grid(tensor, delta_step).add_changes(base_values, means)

    def _measure_change(
        self, segment: Segment, previous: NDArray[np.float64] | None
    ) -> SegmentChange:
        if self._base.tensors[segment.tensor_index].is_integer:
            return SegmentChange()
        base_values, values = self._base.get_segment(segment), self._result.get_segment(segment)
        slack = self._rounding.tensors[segment.tensor_index].hidden_change
        with np.errstate(over="ignore", invalid="ignore"):
            changes = np.subtract(values, base_values, dtype=np.float64)
            return measure_change(changes, slack, previous, self._predictor.get_factor(segment))

    def verify_blocks(self, blocks: Sequence[DecodedBlock]) -> DecodedVersion | DecodingFailure:
        """`blocks` are in ascending order."""
        totals = self._totals
        if sum(block.checksum for block in blocks) % CHECKSUM_PRIME != totals.vector_checksum:
            return self._explain_mismatch()
        changes = [change for block in blocks for change in block.changes]
        amplitudes = update_history(self._previous_scales.amplitudes, changes, totals.sample_count)
        return DecodedVersion(
            error_bounds=self._rounding.error_bounds,
            metrics={name: _round_metric(mean) for name, mean in totals.metrics.items()},
            scales=derive_scales(
                totals, len(self._dropped_bits), self._previous_scales, amplitudes
            ),
        )

    def _explain_mismatch(self) -> DecodingFailure:
        totals, survivor_count = self._totals, len(self._dropped_bits)
        if not self._has_all_extensions:
            return _EXTENSION_FAILURE
        modulus_bits = self._format.encoding.modulus_bits
        limit = 2.0 ** (modulus_bits - 1) - get_worst_noise(self._dropped_bits)
        if names := _list_tensors_above(self._base, self._format, totals, limit, _ROTATED_PEAK):
            scales = derive_scales(totals, survivor_count, self._previous_scales)
            return _create_scale_failure("large", names, scales)
        return CHECKSUM_FAILURE


def _list_tensors_above(
    base: Model, upload_format: UploadFormat, totals: Totals, limit: float, rotated_peak: float = 1
) -> list[str]:
    """Return the names of the tensors whose sum may reach `limit` steps."""
    rotated_indexes = {segment.tensor_index for segment in upload_format.rotated_segments}
    sizes = zip(totals.magnitudes, upload_format.encoding.steps, strict=True)
    return [
        base.tensors[index].name
        for index, (magnitude, step) in enumerate(sizes)
        if magnitude / step * float(totals.sample_count)
        >= limit / (rotated_peak if index in rotated_indexes else 1)
    ]


def _create_scale_failure(direction: str, names: Sequence[str], scales: Scales) -> DecodingFailure:
    return DecodingFailure(
        AbortReason.UPDATE_SCALE_CHANGED,
        f"updates of tensors {list(names[:5])} are too {direction} for the steps of this "
        "attempt; no action is needed, the retry uses the measured size",
        scales,
    )


def _extend_sign(words: NDArray[np.uint32], modulus_bits: int) -> NDArray[np.int64]:
    unused_bits = 32 - modulus_bits
    signed = words.view(np.int32)
    return (signed << unused_bits >> unused_bits if unused_bits else signed).astype(np.int64)


def _add_dither(
    integers: NDArray[np.int64], offset: int, seed: bytes, width: int
) -> NDArray[np.float64]:
    """Add uniform noise in [-width / 2, width / 2) to each nonzero value.

    Without it, the means are multiples of `step / total sample count`, and the period of the
    delta's histogram gives that total exactly.
    """
    words = np.zeros(len(integers), dtype=np.uint32)
    add_masks(words, offset, seed, b"")
    words *= integers != 0
    values = words.view(np.int32).astype(np.float64)
    values *= width * 2.0**-32
    values += integers
    return values


def _round_metric(mean: float) -> float:
    return float(f"{mean:.{_METRIC_DIGITS}g}")


def _round_integer_means(means: NDArray[np.float64], base: NDArray[Any]) -> NDArray[np.int64]:
    """Return the changes, modulo 2^64, that round `base + means` to even within the dtype."""
    if base.dtype == np.bool_:
        minimum, maximum = 0, 1
    else:
        minimum, maximum = int(np.iinfo(base.dtype).min), int(np.iinfo(base.dtype).max)
    unsigned_base = base.astype(np.uint64)
    parity = unsigned_base & np.uint64(1)
    changes = np.rint(means + parity) - parity
    max_decrease = unsigned_base - np.uint64(minimum % 2**64)
    max_distances = np.where(changes < 0, max_decrease, np.uint64(maximum - minimum) - max_decrease)
    distances = np.minimum(np.abs(changes), np.nextafter(2.0**64, 0)).astype(np.uint64)
    signed_distances: NDArray[np.int64] = np.minimum(distances, max_distances).view(np.int64)
    np.negative(signed_distances, out=signed_distances, where=changes < 0)
    return signed_distances
