"""From the unmasked sum to the next version, or to the reason why there is none."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import CHECKSUM_PRIME, add_masks, compute_checksum
from secagg.protocol.operations import AbortReason
from secagg.protocol.sharing.keys import derive_key
from secagg.protocol.vector.delta import encode_block, encode_delta_header
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds
from secagg.protocol.vector.grid import Grid
from secagg.protocol.vector.model import BLOCK_VALUES, Model, split_range
from secagg.protocol.vector.precision import (
    Rounding,
    Scales,
    derive_calibrated_scales,
    derive_scales,
    get_narrowing_bias,
    get_worst_noise,
    plan_rounding,
)
from secagg.protocol.vector.trailer import Totals

_MAX_SUMMED_STEPS = 2.0**40
"""Beyond this, float64 no longer resolves single steps of the values that cancel in the sum."""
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


@dataclass(frozen=True)
class DecodingFailure:
    reason: AbortReason
    message: str
    scales: Scales | None = None
    """Set if the trailer was intact, so that the retry gets suitable steps."""


_CHECKSUM_FAILURE = DecodingFailure(
    AbortReason.CHECKSUM_MISMATCH,
    "the unmasked sum failed its checksum, so a site or a node corrupted it; the round is retried. "
    "If this repeats, compare the samples of the failed attempts to find the site",
)


def decode_calibration(
    upload_format: UploadFormat, trailer: int, survivor_count: int
) -> Scales | DecodingFailure:
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    return derive_calibrated_scales(totals, survivor_count) if totals else _CHECKSUM_FAILURE


def plan_decoding(
    upload_format: UploadFormat,
    trailer: int,
    base: Model,
    *,
    previous_scales: Scales,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
) -> "VersionDecoder | DecodingFailure":
    """This needs only the unmasked trailer, so decoding can overlap the vector's unmasking."""
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    if totals is None:
        return _CHECKSUM_FAILURE
    if names := _list_tensors_above(base, upload_format, totals, _MAX_SUMMED_STEPS):
        return _create_scale_failure("large", names, totals, len(survivor_positions))
    rounding = plan_rounding(
        base,
        upload_format.encoding,
        totals,
        previous_scales,
        survivor_positions=survivor_positions,
        has_slow_downloads=has_slow_downloads,
    )
    if rounding.coarse_tensor_names:
        return _create_scale_failure(
            "small", rounding.coarse_tensor_names, totals, len(survivor_positions)
        )
    return VersionDecoder(upload_format, base, totals, rounding, survivor_positions)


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
        survivor_positions: Sequence[int],
    ) -> None:
        self._format, self._base = upload_format, base
        self._totals, self._rounding = totals, rounding
        dropped_bits = upload_format.encoding.dropped_bits
        self._dropped_bits = [dropped_bits[position] for position in survivor_positions]
        self._bias = get_narrowing_bias(self._dropped_bits)
        # No site knows the summed checksum, and every leader derives the same seed from it.
        secret = totals.vector_checksum.to_bytes(32, "little")
        self._dither_seed = derive_key(secret, upload_format.run, "dither")
        self._result = base.allocate_successor()
        self.block_ranges = split_range(base.parameter_count, BLOCK_VALUES)
        self.model_header = self._result.data[: base.header_bytes]
        self._grids = tuple(
            (step,) if step and not tensor.is_integer else ()
            for tensor, step in zip(base.tensors, rounding.delta_steps, strict=True)
        )
        self.delta_header = encode_delta_header(self._grids, len(self.block_ranges))

    def decode_block(self, words: NDArray[np.uint32], block_index: int) -> DecodedBlock:
        """`words` is the whole vector. Only the range of this block must be unmasked."""
        base, encoding, delta_steps = self._base, self._format.encoding, self._rounding.delta_steps
        sample_count = float(self._totals.sample_count)
        start, stop = self.block_ranges[block_index]
        integers = _extend_sign(words[start:stop], encoding.modulus_bits)
        checksum = compute_checksum(integers, start, self._format.checksum_seed)
        for segment in base.iterate_segments(start, stop):
            index, part = segment.tensor_index, integers[segment.get_slice(start)]
            base_values, output = base.get_segment(segment), self._result.get_segment(segment)
            if delta_steps[index] == 0:
                output[:] = base_values
            elif base.tensors[index].is_integer:
                means = (part - self._bias) * encoding.steps[index] / sample_count
                changes = _round_integer_means(means, base_values)
                np.copyto(output, base_values.astype(np.int64) + changes, casting="unsafe")
            else:
                means = _add_dither(part, segment.vector_offset, self._dither_seed)
                means -= self._bias
                means *= encoding.steps[index] / sample_count
                grid = Grid(base.tensors[index], delta_steps[index])
                output[:] = grid.add_changes(base_values, means)
        delta_bytes = encode_block(base, self._result, self._grids, start, stop)
        return DecodedBlock(checksum, self._result.get_bytes(start, stop), delta_bytes)

    def verify_blocks(self, blocks: Iterable[DecodedBlock]) -> DecodedVersion | DecodingFailure:
        totals, survivor_count = self._totals, len(self._dropped_bits)
        if sum(block.checksum for block in blocks) % CHECKSUM_PRIME != totals.vector_checksum:
            modulus_bits = self._format.encoding.modulus_bits
            limit = 2.0 ** (modulus_bits - 1) - get_worst_noise(self._dropped_bits)
            if names := _list_tensors_above(self._base, self._format, totals, limit):
                return _create_scale_failure("large", names, totals, survivor_count)
            return _CHECKSUM_FAILURE
        return DecodedVersion(
            error_bounds=self._rounding.error_bounds,
            metrics={name: _round_metric(mean) for name, mean in totals.metrics.items()},
            scales=derive_scales(totals, survivor_count, is_published=True),
        )


def _list_tensors_above(
    base: Model, upload_format: UploadFormat, totals: Totals, limit: float
) -> list[str]:
    """Return the names of the tensors whose sum may reach `limit` steps."""
    tensors = zip(base.tensors, totals.magnitudes, upload_format.encoding.steps, strict=True)
    return [
        tensor.name
        for tensor, magnitude, step in tensors
        if magnitude / step * float(totals.sample_count) >= limit
    ]


def _create_scale_failure(
    direction: str, names: Sequence[str], totals: Totals, survivor_count: int
) -> DecodingFailure:
    return DecodingFailure(
        AbortReason.UPDATE_SCALE_CHANGED,
        f"updates of tensors {list(names[:5])} are too {direction} for the steps of this "
        "attempt; no action is needed, the retry uses the measured size",
        derive_scales(totals, survivor_count, is_published=False),
    )


def _extend_sign(words: NDArray[np.uint32], modulus_bits: int) -> NDArray[np.int64]:
    unused_bits = 32 - modulus_bits
    signed = words.view(np.int32)
    return (signed << unused_bits >> unused_bits if unused_bits else signed).astype(np.int64)


def _add_dither(integers: NDArray[np.int64], offset: int, seed: bytes) -> NDArray[np.float64]:
    """Add uniform noise in [-0.5, 0.5) to each nonzero value.

    Without it, the means are multiples of `step / total sample count`, and the period of the
    delta's histogram gives that total exactly.
    """
    words = np.zeros(len(integers), dtype=np.uint32)
    add_masks(words, offset, seed, b"")
    words *= integers != 0
    values = words.view(np.int32).astype(np.float64)
    values *= 2.0**-32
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
