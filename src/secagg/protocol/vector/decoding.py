"""From the unmasked sum to the next version, or to the reason why there is none.

Where noise crosses zero in a tensor whose sign all survivors share, the value becomes 0 if a
survivor's tensor has a zero, and otherwise half a step of the grid.

`tests/protocol/word_vectors.json` holds test vectors for narrow, wide and omitted segments and for
a delta, and `test_word_vectors.py` beside it a second implementation.
"""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import CHECKSUM_PRIME, add_masks, compute_checksum
from secagg.protocol.manifest import ServerStep
from secagg.protocol.membership import Policy
from secagg.protocol.operations import AbortReason
from secagg.protocol.privacy.rounding import plan_private_rounding
from secagg.protocol.sharing.keys import derive_key
from secagg.protocol.vector.bit_planes import PHASE_COUNT
from secagg.protocol.vector.delta import encode_block, encode_delta_header
from secagg.protocol.vector.encoding import WORD_BITS, UploadFormat
from secagg.protocol.vector.error_bounds import ErrorBounds
from secagg.protocol.vector.grid import Grid
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Segment
from secagg.protocol.vector.rounding import Rounding, plan_rounding
from secagg.protocol.vector.server_step import ServerOptimizer
from secagg.protocol.vector.signs import Signs, restrict_signs
from secagg.protocol.vector.trailer import Totals

_METRIC_DIGITS = 7
"""A mean at full precision would give its denominator, the total sample count."""
_MAX_RARE_SITE_COUNT = 2
_MAX_LISTED_NAME_COUNT = 8


@dataclass(frozen=True)
class DecodedVersion:
    error_bounds: ErrorBounds
    metrics: dict[str, float]
    changed_site_count: int | None
    """The survivors that changed any value of the model. A private sum does not show it."""
    rarely_changed_tensors: tuple[str, ...]
    """The first few names of tensors that only one or two survivors changed."""
    magnitudes: tuple[float, ...] = field(default=(), repr=False, kw_only=True)
    """As in `Totals`. Later plans allow for the tensors that dropouts have reduced."""
    server_step: ServerStep | None = field(default=None, kw_only=True)


@dataclass(frozen=True, repr=False)
class DecodedBlock:
    checksum: int
    model_bytes: memoryview
    delta_bytes: bytes


@dataclass(frozen=True)
class DecodingFailure:
    reason: AbortReason
    message: str
    magnitudes: tuple[float, ...] = field(default=(), repr=False)
    """As in `DecodedVersion`, after a missed floor."""


CHECKSUM_FAILURE = DecodingFailure(
    AbortReason.CHECKSUM_MISMATCH,
    "the unmasked sum failed its checksum, so a site or a node corrupted it; the round is retried. "
    "Sites then check their own uploads, and `secagg status` names one that fails the check",
)


def plan_decoding(
    upload_format: UploadFormat,
    trailer: int,
    base: Model,
    policy: Policy,
    *,
    survivor_positions: Sequence[int],
    has_slow_downloads: bool,
    previous: Model | None = None,
) -> "VersionDecoder | DecodingFailure":
    """This needs only the unmasked trailer. After a failure, the vector must stay masked.

    `previous` is the version before `base`, if the next one gets momentum.
    """
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    if totals is None or _exceeds_plan(upload_format, totals):
        return CHECKSUM_FAILURE
    if planes := upload_format.planes:
        narrow_count = sum(map(upload_format.is_narrow, survivor_positions))
        site_counts = planes.list_site_counts(totals.plane_counters)
        if any(item.total() != narrow_count for item in site_counts):
            return CHECKSUM_FAILURE
    if 0 < totals.changed_site_count < policy.min_changed_sites:
        return DecodingFailure(
            AbortReason.TOO_FEW_CHANGED,
            f"only {totals.changed_site_count} of {len(survivor_positions)} survivors changed the "
            f"model, expected at least min_changed_sites={policy.min_changed_sites}, so a version "
            "would disclose their updates; check that the other sites' trainers return the trained "
            "model, or sign a lower min_changed_sites",
        )
    if scale := upload_format.private_scale:
        # The trailers are equal at all sites, and the clip norm bounds every change.
        totals = replace(totals, magnitudes=(scale.clip_norm,) * len(base.tensors))
        rounding = plan_private_rounding(base, upload_format, scale, survivor_positions)
    else:
        plan_for_totals = functools.partial(
            plan_rounding,
            base,
            upload_format,
            policy=policy,
            survivor_positions=survivor_positions,
            has_slow_downloads=has_slow_downloads,
        )
        rounding = plan_for_totals(totals)
        if rounding.coarse_tensor_names:
            rounding = plan_for_totals(_assume_planned_signs(totals, upload_format, base, rounding))
    if names := rounding.coarse_tensor_names:
        return DecodingFailure(
            AbortReason.MISSED_FLOOR,
            f"tensors {list(names[:_MAX_LISTED_NAME_COUNT])} would miss the accuracy floor, "
            "because sites with much of the weighted update dropped out after the plan; "
            "no action is needed, the retry plans more bits",
            totals.magnitudes,
        )
    if not policy.has_server_step:
        return VersionDecoder(upload_format, base, totals, rounding)
    optimizer = ServerOptimizer(policy, base, previous, totals, rounding)
    return VersionDecoder(upload_format, base, totals, optimizer.rounding, optimizer)


def _assume_planned_signs(
    totals: Totals, upload_format: UploadFormat, base: Model, rounding: Rounding
) -> Totals:
    """Waive the relative accuracy of the coarse tensors that were not planned as nonnegative.

    Only dropouts returned their negative values. An abort would lose the committed uploads of the
    sites that have left. The absolute floor still applies.
    """
    coarse_names = set(rounding.coarse_tensor_names)
    tensors = zip(base.tensors, totals.signs, upload_format.nonnegative_flags, strict=True)
    signs = tuple(
        item | Signs.NEGATIVE if tensor.name in coarse_names and not is_nonnegative else item
        for tensor, item, is_nonnegative in tensors
    )
    return replace(totals, signs=signs)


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
        optimizer: ServerOptimizer | None = None,
    ) -> None:
        self._optimizer = optimizer
        self._format, self._base = upload_format, base
        self._totals, self._rounding = totals, rounding
        # No site knows the summed checksum, and every leader derives the same seed from it.
        secret = totals.vector_checksum.to_bytes(32, "little")
        self._dither_seed = derive_key(secret, upload_format.run, "dither")
        self._result = base.allocate_successor()
        self.block_ranges = base.block_ranges
        self.model_header = self._result.data[: base.header_bytes]
        self._grids = tuple(
            (item.delta_step,) if item.delta_step and not tensor.is_integer else ()
            for tensor, item in zip(base.tensors, rounding.tensors, strict=True)
        )
        self.delta_header = encode_delta_header(self._grids, len(self.block_ranges))

    def decode_block(self, words: NDArray[np.uint32], block_index: int) -> DecodedBlock:
        """`words` is the whole vector, and is not modified.

        Only this block and the high words must be unmasked.
        """
        base, (start, stop) = self._base, self.block_ranges[block_index]
        checksum = 0
        for segment in base.iterate_segments(start, stop):
            index, values = segment.tensor_index, self._result.get_segment(segment)
            if segment not in self._format.uploaded_segments:
                values[:] = base.get_segment(segment)
                continue
            integers = self._unwrap_words(segment, words)
            checksum += compute_checksum(
                integers, segment.vector_offset, self._format.checksum_seed
            )
            values[:] = self._decode_segment(segment, integers)
            restrict_signs(values, self._totals.signs[index], self._get_min_magnitude(index))
        delta_bytes = encode_block(base, self._result, self._grids, start, stop)
        return DecodedBlock(checksum, self._result.get_bytes(start, stop), delta_bytes)

    def _unwrap_words(self, segment: Segment, words: NDArray[np.uint32]) -> NDArray[np.int64]:
        offsets = (segment.vector_offset, *self._format.high_word_offsets[segment])
        *lower_runs, highest_run = (words[offset : offset + segment.size] for offset in offsets)
        integers = _extend_sign(highest_run, self._format.word_widths[segment.tensor_index][-1])
        for run in reversed(lower_runs):
            # The sum is the integer with these low bits that is nearest to the higher estimate.
            integers <<= self._format.high_word_shift
            integers += _extend_sign(run - integers.astype(np.uint32), WORD_BITS)
        return integers

    def _get_min_magnitude(self, tensor_index: int) -> float:
        """Return the size of a value that must not be zero, which is within the error bound."""
        tensor = self._base.tensors[tensor_index]
        if tensor.is_integer:
            return 1.0
        half_step = self._rounding.tensors[tensor_index].delta_step / 2
        return max(half_step, float(tensor.float_limits.smallest_subnormal))

    def _decode_segment(self, segment: Segment, integers: NDArray[np.int64]) -> NDArray[Any]:
        index, base_values = segment.tensor_index, self._base.get_segment(segment)
        tensor, rounding = self._base.tensors[index], self._rounding.tensors[index]
        step, sample_count = self._format.encoding.steps[index], float(self._totals.sample_count)
        if rounding.delta_step == 0:
            return base_values
        if tensor.is_integer:
            changes = _round_integer_means(integers * step / sample_count, base_values)
            return (base_values.astype(np.int64) + changes).astype(tensor.dtype)
        noise = self._rounding.full_noise
        if self._format.narrow_flags[index]:
            block_index = segment.vector_offset // BLOCK_VALUES
            noise = self._rounding.narrow_noises[block_index % PHASE_COUNT]
        means = _add_dither(integers, segment.vector_offset, self._dither_seed, noise.dither_width)
        means -= noise.bias
        means *= 1 / sample_count
        means *= step  # The quotient of the two can underflow.
        if self._optimizer and index in self._optimizer.tensor_indexes:
            return self._optimizer.apply_step(segment, means)
        return Grid(tensor, rounding.delta_step).add_changes(base_values, means, rounding.dead_zone)

    def verify_blocks(
        self, blocks: Sequence[DecodedBlock], self_seeds: bytes
    ) -> DecodedVersion | DecodingFailure:
        """`self_seeds` are the joined seeds of the survivors' self masks of the vector."""
        totals = self._totals
        if sum(block.checksum for block in blocks) % CHECKSUM_PRIME != totals.vector_checksum:
            return CHECKSUM_FAILURE
        if (metrics := self._format.trailer.unmask_metrics(totals, self_seeds)) is None:
            return CHECKSUM_FAILURE
        is_private = self._format.private_scale is not None
        rare_names = tuple(
            tensor.name
            for tensor, count in zip(self._base.tensors, totals.changed_site_counts, strict=True)
            if 0 < count <= _MAX_RARE_SITE_COUNT
        )
        return DecodedVersion(
            error_bounds=self._rounding.error_bounds,
            metrics={name: _round_metric(mean) for name, mean in metrics.items()},
            changed_site_count=None if is_private else totals.changed_site_count,
            rarely_changed_tensors=rare_names[:_MAX_LISTED_NAME_COUNT],
            magnitudes=() if is_private else totals.magnitudes,
            server_step=self._optimizer.step if self._optimizer else None,
        )


def _exceeds_plan(upload_format: UploadFormat, totals: Totals) -> bool:
    """Whether the survivors exceed the bound, which takes a corrupt bound report or trailer."""
    encoding = upload_format.encoding
    return any(
        magnitude > 0 and (width == 0 or _get_max_sum(magnitude, step, totals) > 2.0 ** (width - 1))
        for magnitude, step, width in zip(
            totals.magnitudes, encoding.steps, encoding.widths, strict=True
        )
    )


def _get_max_sum(magnitude: float, step: float, totals: Totals) -> float:
    """A subnormal magnitude may have been rounded upward by one unit."""
    return math.nextafter(magnitude, 0) / step * totals.sample_count


def _extend_sign(words: NDArray[np.uint32], width: int) -> NDArray[np.int64]:
    unused_bits = WORD_BITS - width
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
