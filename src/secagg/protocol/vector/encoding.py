"""The public encoding of a run, and the byte layout of uploads and partial sums under it."""

import itertools
import struct
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

from blake3 import blake3
from xxhash import xxh3_128

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.kernel import SEED_BYTES, get_packed_size
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.settings import MAX_METRIC_COUNT
from secagg.protocol.sharing.shares import get_upload_bundle_size
from secagg.protocol.vector.bit_planes import PHASE_COUNT, BitPlanes
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Segment
from secagg.protocol.vector.noise import Noise, compute_noise, compute_truncation_noise
from secagg.protocol.vector.trailer import TrailerFormat
from secagg.protocol.wire import (
    Document,
    compute_digest,
    decode,
    list_positions,
    pack_positions,
    unpack_flags,
)

MIN_STEP, MAX_STEP = 2.0**-1074, 2.0**1000
WORD_BITS = 32
MAX_SUM_BITS = 62
MAX_DROPPED_BITS = 8
UPLOAD_DIGEST_BYTES = 16
SUM_POSITION = -1
"""No site has this position, so its layout has the full width, like that of a partial sum."""
_TYPICAL_WIDTH, _TYPICAL_NARROW_WIDTH = 28, 21


class Encoding(Document, frozen=True, kw_only=True):
    """The plan of a run. The fields of type `bytes`, except `widths`, are bitmaps or digests."""

    steps: tuple[float, ...]
    widths: bytes
    """For each tensor, the bits of the signed integers that its sum can hold; 0 if unchanged."""
    segments: bytes
    """The members of `Model.segments` that are uploaded."""
    nonnegative_tensors: bytes
    """The tensors whose small values keep their relative accuracy."""
    narrow_tensors: bytes
    narrow_positions: bytes
    dropped_bits: int = 0
    """The low-order bits of narrow tensors that narrow sites round away after masking."""
    refined_phase_count: int = 0
    """In this many of every `PHASE_COUNT` blocks, a narrow site drops one bit less.

    The sites take turns, so every block gains alike, and an upload's mean width is fractional.
    """
    min_dropped_bits: int = 0
    max_dropped_bits: int = 0
    """Unless this is 0, narrow sites send bit planes, and drop between these two numbers of bits.

    The two fields above then give the planned slice; see `bit_planes`.
    """
    metric_names: tuple[str, ...] = ()
    group_key_digest: bytes = b""
    """Of the key that scales the weights of `metric_names`."""


def create_private_encoding(scale: PrivateScale, base_model: Model, sample_size: int) -> Encoding:
    """Return the only plan that a private run accepts. It omits the integer tensors."""
    tensors, segments = base_model.tensors, base_model.segments
    float_indexes = [index for index, tensor in enumerate(tensors) if not tensor.is_integer]
    float_segments = (
        index for index, item in enumerate(segments) if not tensors[item.tensor_index].is_integer
    )
    return Encoding(
        steps=(scale.step,) * len(tensors),
        widths=bytes(0 if tensor.is_integer else WORD_BITS for tensor in tensors),
        segments=pack_positions(float_segments, len(segments)),
        nonnegative_tensors=pack_positions((), len(tensors)),
        narrow_tensors=pack_positions(float_indexes, len(tensors)),
        narrow_positions=pack_positions(range(sample_size), sample_size),
        dropped_bits=scale.dropped_bits,
    )


def estimate_upload_size(parameter_count: int, *, is_narrow: bool) -> int:
    """Return the typical bytes of an upload's vector, for use before the encoding is known."""
    return get_packed_size(parameter_count, _TYPICAL_NARROW_WIDTH if is_narrow else _TYPICAL_WIDTH)


@dataclass(frozen=True)
class PackedRange:
    """Bits `shift` to `shift + width - 1` of the words `start:stop`, from `byte_offset`."""

    start: int
    stop: int
    width: int
    shift: int
    byte_offset: int

    @property
    def end_offset(self) -> int:
        return self.byte_offset + get_packed_size(self.stop - self.start, self.width)


@dataclass(frozen=True)
class _Layout:
    ranges_by_block: list[list[PackedRange]]
    ranges_by_slice: list[list[PackedRange]]
    slice_offsets: list[int]
    """The byte offset of each slice, and then the size of the vector."""


class UploadFormat:
    """An upload is: packed vector, masked trailer, self-mask share bundle, digest of all that.

    The vector has one word for each parameter, and then the high words of the segments whose sum
    is wider than one word. An upload omits the words of unchanged segments.
    If a narrow upload has bit planes, their slices follow its last block.
    A stored partial sum is: the packed vector at full width, then the trailer.
    """

    def __init__(self, context: RunContext, encoded_encoding: bytes, base_model: Model) -> None:
        self.encoding = encoding = decode(encoded_encoding, Encoding)
        self.encoding_digest = compute_digest(encoded_encoding)
        self.run, self.sample_size = context.digest, context.size
        tensor_count = len(base_model.tensors)
        self.private_scale = PrivateScale.from_policy(context.policy, base_model.parameter_count)
        if self.private_scale is None:
            _validate_encoding(encoding, tensor_count)
        elif encoding != create_private_encoding(self.private_scale, base_model, context.size):
            raise ProtocolError("encoding is not the one that the signed privacy settings fix")
        self.narrow_flags: list[bool] = unpack_flags(encoding.narrow_tensors, tensor_count).tolist()
        self.nonnegative_flags: list[bool] = unpack_flags(
            encoding.nonnegative_tensors, tensor_count
        ).tolist()
        segment_flags = unpack_flags(encoding.segments, len(base_model.segments))
        segments = list(itertools.compress(base_model.segments, segment_flags))
        self.uploaded_segments = frozenset(segments)
        narrow_positions = list_positions(context.unpack(encoding.narrow_positions))
        self.planes: BitPlanes | None = None
        if encoding.max_dropped_bits:
            planned_count = PHASE_COUNT * (encoding.max_dropped_bits - encoding.dropped_bits)
            self.planes = BitPlanes(
                encoding.min_dropped_bits,
                encoding.max_dropped_bits,
                planned_slice_count=planned_count + encoding.refined_phase_count,
            )
        self._phases = {
            position: rank % PHASE_COUNT if encoding.refined_phase_count or self.planes else 0
            for rank, position in enumerate(narrow_positions)
        }
        seeds = blake3(b"secagg/1/checksum\0" + self.run + self.encoding_digest).digest()
        self.checksum_seed = seeds[:SEED_BYTES]
        self.trailer = TrailerFormat(
            base_model,
            encoding.metric_names,
            seeds[SEED_BYTES:],
            plane_counter_count=self.planes.counter_count if self.planes else 0,
        )
        self.bundle_size = get_upload_bundle_size(len(context.committee))
        # The other bits of a word absorb the errors of all sites in the next higher word.
        self.high_word_shift = WORD_BITS - 3 - context.size.bit_length()
        self.word_widths = [self._split_width(width) for width in encoding.widths]
        """For each tensor, the bits of each of a value's words, lowest first."""
        self.value_count = self.word_count = base_model.parameter_count
        self.high_word_offsets: dict[Segment, range] = {}
        """For each uploaded segment, the index in the vector of each of its runs of high words."""
        self._segments_by_block: list[list[Segment]] = [[] for _ in base_model.block_ranges]
        for segment in segments:
            self._validate_width(segment.tensor_index)
            self._segments_by_block[segment.vector_offset // BLOCK_VALUES].append(segment)
            start = self.word_count
            self.word_count += segment.size * (len(self.word_widths[segment.tensor_index]) - 1)
            self.high_word_offsets[segment] = range(start, self.word_count, segment.size)
        self._layouts_by_phase: dict[int | None, _Layout] = {}

    @cached_property
    def narrow_ranges_by_block(self) -> list[list[tuple[int, int]]]:
        """The first and the end index of the words of each uploaded segment of a narrow tensor."""
        return [
            [
                (item.vector_offset, item.vector_offset + item.size)
                for item in segments
                if self.narrow_flags[item.tensor_index]
            ]
            for segments in self._segments_by_block
        ]

    @property
    def sum_size(self) -> int:
        """Of a stored partial sum."""
        return self.get_vector_size(SUM_POSITION) + self.trailer.size

    def list_uploaded_ranges(self) -> list[tuple[int, int]]:
        """Return the sorted, disjoint ranges of the words that uploads hold, and so mask."""
        items = itertools.chain.from_iterable(self.list_ranges_by_block(SUM_POSITION))
        ranges: list[tuple[int, int]] = []
        for start, stop in sorted((item.start, item.stop) for item in items):
            if ranges and ranges[-1][1] == start:
                start = ranges.pop()[0]
            ranges.append((start, stop))
        return ranges

    def _split_width(self, width: int) -> list[int]:
        if width <= WORD_BITS:
            return [width]
        return [WORD_BITS, *self._split_width(width - self.high_word_shift + 1)]

    def _validate_width(self, tensor_index: int) -> None:
        width = self.encoding.widths[tensor_index]
        dropped_bits = self.encoding.max_dropped_bits or self.encoding.dropped_bits
        min_width = 1 + dropped_bits * self.narrow_flags[tensor_index]
        if width < min_width:
            raise ProtocolError(
                f"tensor_index={tensor_index} is uploaded with width={width}, "
                f"expected at least {min_width}"
            )

    def is_narrow(self, position: int) -> bool:
        return position in self._phases

    def get_phase(self, position: int) -> int:
        """Only a narrow site has one."""
        return self._phases[position]

    def get_dropped_bits(self, position: int, block_index: int) -> int:
        """Return the bits of the narrow tensors that one block lacks. Planes may follow it."""
        if (phase := self._phases.get(position)) is None:
            return 0
        if self.planes:
            return self.planes.max_dropped_bits
        is_refined = (phase + block_index) % PHASE_COUNT < self.encoding.refined_phase_count
        return self.encoding.dropped_bits - is_refined

    def list_narrow_noises(
        self, positions: Sequence[int], plane_counters: Sequence[int] = ()
    ) -> list[Noise]:
        """Return the noise of the narrow tensors in the first `PHASE_COUNT` blocks. It repeats."""
        if self.planes:
            return [
                compute_truncation_noise(counts + Counter({0: len(positions) - counts.total()}))
                for counts in self.planes.list_site_counts(plane_counters)
            ]
        return [
            compute_noise(Counter(self.get_dropped_bits(item, block_index) for item in positions))
            for block_index in range(PHASE_COUNT)
        ]

    def list_ranges_by_block(self, position: int) -> list[list[PackedRange]]:
        """Return the layout of the packed vector: for each block, its words and its high words."""
        return self._get_layout(position).ranges_by_block

    def list_ranges_by_slice(self, position: int) -> list[list[PackedRange]]:
        """Return the rest of that layout, which is empty without bit planes."""
        return self._get_layout(position).ranges_by_slice

    def list_slice_offsets(self, position: int) -> list[int]:
        """The last item is the end of the vector."""
        return self._get_layout(position).slice_offsets

    def get_vector_size(self, position: int) -> int:
        return self.list_slice_offsets(position)[-1]

    def get_upload_size(self, position: int) -> int:
        ending_size = self.trailer.size + self.bundle_size + UPLOAD_DIGEST_BYTES
        return self.get_vector_size(position) + ending_size

    def get_planned_size(self, position: int) -> int:
        """Return the size of the upload without the slices after the planned one."""
        offsets = self.list_slice_offsets(position)
        slice_count = self.planes.planned_slice_count if self.planes else 0
        optional_size = offsets[-1] - offsets[slice_count] if self.is_narrow(position) else 0
        return self.get_upload_size(position) - optional_size

    def get_omissible_size(self, position: int) -> int:
        """Return the bytes of the planned slices, which the leader may let the site omit."""
        if self.planes is None or not self.is_narrow(position):
            return 0
        offsets = self.list_slice_offsets(position)
        return offsets[self.planes.planned_slice_count] - offsets[0]

    def _get_layout(self, position: int) -> _Layout:
        if (phase := self._phases.get(position)) not in self._layouts_by_phase:
            self._layouts_by_phase[phase] = self._compute_layout(position)
        return self._layouts_by_phase[phase]

    def _compute_layout(self, position: int) -> _Layout:
        layout, byte_offset = [], 0
        for block_index, segments in enumerate(self._segments_by_block):
            dropped_bits = self.get_dropped_bits(position, block_index)
            low_parts, high_parts, ranges = [], [], []
            for segment in segments:
                width, *high_widths = self.word_widths[segment.tensor_index]
                shift = dropped_bits * self.narrow_flags[segment.tensor_index]
                low_parts.append((segment.vector_offset, segment.size, width - shift, shift))
                for start, width in zip(self.high_word_offsets[segment], high_widths, strict=True):
                    high_parts.append((start, segment.size, width, 0))
            for start, size, width, shift in low_parts + high_parts:
                ranges.append(PackedRange(start, start + size, width, shift, byte_offset))
                byte_offset = ranges[-1].end_offset
            layout.append(self._merge_ranges(ranges))
        result = _Layout(layout, [], [byte_offset])
        if self.planes and self.is_narrow(position):
            self._append_slices(result, self.planes, self._phases[position])
        return result

    def _append_slices(self, layout: _Layout, planes: BitPlanes, phase: int) -> None:
        byte_offset, block_count = layout.slice_offsets[0], len(layout.ranges_by_block)
        for slice_index in range(planes.slice_count):
            ranges, shift = [], planes.get_bit_index(slice_index)
            for block_index in planes.list_block_indexes(phase, slice_index, block_count):
                for start, stop in self.narrow_ranges_by_block[block_index]:
                    ranges.append(PackedRange(start, stop, 1, shift, byte_offset))
                    byte_offset = ranges[-1].end_offset
            layout.ranges_by_slice.append(ranges)
            layout.slice_offsets.append(byte_offset)

    def _merge_ranges(self, ranges: list[PackedRange]) -> list[PackedRange]:
        """Join neighbors with the same bits and no padding between them, which saves calls."""
        merged = ranges[:1]
        for item in ranges[1:]:
            last = merged[-1]
            is_aligned = (last.stop - last.start) * last.width % 8 == 0
            has_same_bits = (last.width, last.shift) == (item.width, item.shift)
            if is_aligned and has_same_bits and last.stop == item.start != self.value_count:
                merged[-1] = replace(last, stop=item.stop)
            else:
                merged.append(item)
        return merged

    def create_hasher(self, position: int) -> xxh3_128:
        """The digest of an upload binds its run, encoding (and so its widths) and sender.

        It detects accidents only: TLS authenticates the bytes, and their sender could upload
        anything. A cryptographic hash would cost the coordinator a tenth of its CPU.
        """
        return xxh3_128(self.run + self.encoding_digest + struct.pack("<I", position))


def _validate_encoding(encoding: Encoding, tensor_count: int) -> None:
    for name, count in (("steps", len(encoding.steps)), ("widths", len(encoding.widths))):
        if count != tensor_count:
            raise ProtocolError(f"encoding has {count} {name}, expected {tensor_count}")
    if not all(MIN_STEP <= step <= MAX_STEP for step in encoding.steps):
        raise ProtocolError(f"encoding has a step outside {MIN_STEP} to {MAX_STEP}")
    max_phase_count = PHASE_COUNT - 1 if encoding.dropped_bits else 0
    for name, value, maximum in (
        ("width", max(encoding.widths, default=0), MAX_SUM_BITS),
        ("dropped_bits", encoding.dropped_bits, MAX_DROPPED_BITS),
        ("refined_phase_count", encoding.refined_phase_count, max_phase_count),
        ("max_dropped_bits", encoding.max_dropped_bits, MAX_DROPPED_BITS),
        ("min_dropped_bits", encoding.min_dropped_bits, max(0, encoding.dropped_bits - 1)),
        ("metric_count", len(encoding.metric_names), MAX_METRIC_COUNT),
    ):
        if not 0 <= value <= maximum:
            raise ProtocolError(f"encoding has {name}={value}, expected 0 to {maximum}")
    if 0 < encoding.max_dropped_bits < encoding.dropped_bits:
        raise ProtocolError(
            f"encoding has max_dropped_bits={encoding.max_dropped_bits}, "
            f"expected 0 or at least dropped_bits={encoding.dropped_bits}"
        )
