"""From the unmasked sum to the next version, or to the reason why there is none."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.delta import BLOCK_VALUES, Delta, apply_block, compress_block
from secagg.protocol.encoding import UploadFormat
from secagg.protocol.kernel import CHECKSUM_PRIME, compute_checksum
from secagg.protocol.model import Model, split_range
from secagg.protocol.operations import AbortReason
from secagg.protocol.precision import (
    Scales,
    derive_calibrated_scales,
    derive_scales,
    get_narrowing_bias,
    get_worst_noise,
    plan_rounding,
)
from secagg.protocol.summation import BlockMapper
from secagg.protocol.wire import encode

_MAX_SUMMED_STEPS = 2.0**40
"""Beyond this, float64 no longer resolves single steps of the values that cancel in the sum."""


@dataclass(frozen=True)
class DecodedVersion:
    model: Model
    delta: bytes
    error_bound: float
    metrics: dict[str, float]
    scales: Scales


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


def decode_version(
    upload_format: UploadFormat,
    words: NDArray[np.uint32],
    trailer: int,
    base: Model,
    *,
    largest_values: Sequence[float],
    previous_scales: Scales,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
    map_blocks: BlockMapper = map,
) -> DecodedVersion | DecodingFailure:
    encoding = upload_format.encoding
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    if totals is None:
        return _CHECKSUM_FAILURE
    sample_count = float(totals.sample_count)

    def fail_for_scale(direction: str, names: Sequence[str]) -> DecodingFailure:
        return DecodingFailure(
            AbortReason.UPDATE_SCALE_CHANGED,
            f"updates of tensors {list(names[:5])} are too {direction} for the steps of this "
            "attempt; no action is needed, the retry uses the measured size",
            derive_scales(totals, len(survivor_positions), is_published=False),
        )

    def list_tensors_above(limit: float) -> list[str]:
        tensors = zip(base.tensors, totals.magnitudes, encoding.steps, strict=True)
        return [
            tensor.name
            for tensor, magnitude, step in tensors
            if magnitude / step * sample_count >= limit
        ]

    if names := list_tensors_above(_MAX_SUMMED_STEPS):
        return fail_for_scale("large", names)
    rounding = plan_rounding(
        base.tensors,
        largest_values,
        encoding,
        totals,
        previous_scales,
        survivor_positions=survivor_positions,
        has_slow_downloads=has_slow_downloads,
    )
    if rounding.coarse_tensor_names:
        return fail_for_scale("small", rounding.coarse_tensor_names)
    result = base.allocate_successor()
    dropped_bits = [encoding.dropped_bits[position] for position in survivor_positions]
    bias = get_narrowing_bias(dropped_bits)

    def decode_block(block: tuple[int, int]) -> tuple[int, tuple[bytes, ...]]:
        start, stop = block
        integers = _extend_sign(words[start:stop], encoding.modulus_bits)
        checksum = compute_checksum(integers, start, upload_format.checksum_seed)
        for segment in base.iterate_segments(start, stop):
            index, offset = segment.tensor_index, segment.vector_offset - start
            part = integers[offset : offset + segment.stop - segment.start]
            if rounding.delta_steps[index] == 0:
                part[:] = 0
            elif base.tensors[index].is_integer:
                base_values = base.get_values(index)[segment.start : segment.stop]
                means = (part - bias) * encoding.steps[index] / sample_count
                part[:] = _round_integer_means(means, base_values)
            else:
                values = part - bias
                values *= encoding.steps[index] / rounding.delta_steps[index] / sample_count
                np.copyto(part, np.rint(values, out=values), casting="unsafe")
        apply_block(base, result, rounding.delta_steps, start, integers)
        return checksum, compress_block(integers)

    blocks = list(map_blocks(decode_block, split_range(len(words), BLOCK_VALUES)))
    if sum(checksum for checksum, _ in blocks) % CHECKSUM_PRIME != totals.vector_checksum:
        noise = get_worst_noise(dropped_bits)
        names = list_tensors_above(2.0 ** (encoding.modulus_bits - 1) - noise)
        return fail_for_scale("large", names) if names else _CHECKSUM_FAILURE
    return DecodedVersion(
        model=result,
        delta=encode(Delta(rounding.delta_steps, tuple(frames for _, frames in blocks))),
        error_bound=rounding.error_bound,
        metrics=totals.metrics,
        scales=derive_scales(totals, len(survivor_positions), is_published=True),
    )


def _extend_sign(words: NDArray[np.uint32], modulus_bits: int) -> NDArray[np.int64]:
    unused_bits = 32 - modulus_bits
    signed = words.view(np.int32)
    return (signed << unused_bits >> unused_bits if unused_bits else signed).astype(np.int64)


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
