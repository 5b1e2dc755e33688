"""The public encoding of a run, and the byte layout of uploads and partial sums under it."""

import itertools
import struct
from dataclasses import dataclass, replace

from blake3 import blake3
from xxhash import xxh3_128

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext, RunKind
from secagg.protocol.kernel import SEED_BYTES, get_packed_size
from secagg.protocol.settings import MAX_METRIC_COUNT
from secagg.protocol.sharing.shares import get_upload_bundle_size
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Segment, split_range
from secagg.protocol.vector.outliers import NO_LIMITS, Sizes
from secagg.protocol.vector.trailer import TrailerFormat
from secagg.protocol.wire import Document, compute_digest, decode, unpack_flags

MIN_STEP, MAX_STEP = 2.0**-1074, 2.0**1000
MIN_WIDTH_BITS = 8
UPLOAD_DIGEST_BYTES = 16
_TYPICAL_NARROW_WIDTH = 27


class Encoding(Document, frozen=True, kw_only=True):
    modulus_bits: int
    steps: tuple[float, ...]
    """One for each tensor; empty in a calibration run, which has no vector."""
    dropped_bits: bytes
    """For each position, the low-order bits that the site rounds away after masking."""
    metric_names: tuple[str, ...]
    wide: bytes = b""
    """A bitmap of the tensors whose values have a second, high word. It may be empty."""
    wide_shift: int = 0
    """The bits that a high word adds."""
    max_size_limits: Sizes = NO_LIMITS
    """For limit flags and a calibration's roots. Limits for each site could isolate one site."""
    has_count_powers: bool = False
    """Whether a main run's trailer sums the powers of counts, as a calibration's does."""
    group_key_digest: bytes = b""
    """Of the key that scales the weights of `metric_names`."""


def estimate_upload_size(parameter_count: int, modulus_bits: int, *, is_narrow: bool) -> int:
    """Return the typical bytes of an upload's vector, for use before the encoding is known."""
    width = min(modulus_bits, _TYPICAL_NARROW_WIDTH) if is_narrow else modulus_bits
    return get_packed_size(parameter_count, width)


def get_max_wide_shift(modulus_bits: int, sample_size: int) -> int:
    """The other bits of a high word absorb the errors of all sites."""
    return max(0, modulus_bits - 3 - sample_size.bit_length())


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


class UploadFormat:
    """An upload is: packed vector, masked trailer, self-mask share bundle, digest of all that.

    The vector has one word for each parameter, and then the high words of the wide tensors.
    A partial sum is: the vector as 32-bit words, then the trailer.
    """

    def __init__(self, context: RunContext, encoded_encoding: bytes, base_model: Model) -> None:
        self.encoding = encoding = decode(encoded_encoding, Encoding)
        self.encoding_digest = compute_digest(encoded_encoding)
        self.run = context.digest
        self.is_calibration = context.descriptor.kind is RunKind.CALIBRATION
        _validate_encoding(encoding, context, 0 if self.is_calibration else len(base_model.tensors))
        seeds = blake3(b"secagg/1/checksum\0" + self.run + self.encoding_digest).digest()
        self.checksum_seed = seeds[:SEED_BYTES]
        self.trailer = TrailerFormat(
            base_model,
            encoding.metric_names,
            seeds[SEED_BYTES:],
            encoding.max_size_limits,
            context.size,
            has_count_powers=self.is_calibration or encoding.has_count_powers,
            is_calibration=self.is_calibration,
        )
        self.bundle_size = get_upload_bundle_size(len(context.committee))
        flags = unpack_flags(encoding.wide, len(encoding.steps)) if encoding.wide else ()
        self.wide_indexes = frozenset(itertools.compress(itertools.count(), flags))
        self.value_count = self.word_count = (
            0 if self.is_calibration else base_model.parameter_count
        )
        self._tensors = base_model.tensors
        self._segments_by_block = [
            list(base_model.iterate_segments(*block))
            for block in split_range(self.value_count, BLOCK_VALUES)
        ]
        self.high_word_offsets: dict[Segment, int] = {}
        """For each segment of a wide tensor, the index of its first high word in the vector."""
        for segment in itertools.chain.from_iterable(self._segments_by_block):
            if segment.tensor_index in self.wide_indexes:
                self.high_word_offsets[segment] = self.word_count
                self.word_count += segment.size
        self.sum_size = 4 * self.word_count + self.trailer.size
        self._ranges_by_dropped_bits: dict[int, list[list[PackedRange]]] = {}

    def is_narrow(self, position: int) -> bool:
        return self.encoding.dropped_bits[position] > 0

    def allows_dropped_bits(self, tensor_index: int) -> bool:
        """Whether narrow sites drop bits of this tensor."""
        return not (self._tensors[tensor_index].is_integer or tensor_index in self.wide_indexes)

    def get_sum_bits(self, tensor_index: int) -> int:
        """Return the width of the signed integers that this tensor's sum can hold."""
        is_wide = tensor_index in self.wide_indexes
        return self.encoding.modulus_bits + self.encoding.wide_shift * is_wide

    def list_ranges_by_block(self, position: int) -> list[list[PackedRange]]:
        """Return the layout of the packed vector: for each block, its words and its high words."""
        dropped_bits = self.encoding.dropped_bits[position]
        if dropped_bits not in self._ranges_by_dropped_bits:
            self._ranges_by_dropped_bits[dropped_bits] = self._compute_layout(dropped_bits)
        return self._ranges_by_dropped_bits[dropped_bits]

    def _compute_layout(self, dropped_bits: int) -> list[list[PackedRange]]:
        layout, byte_offset, offsets = [], 0, self.high_word_offsets
        for segments in self._segments_by_block:
            parts = [
                (item.vector_offset, item.size, self.allows_dropped_bits(item.tensor_index))
                for item in segments
            ]
            parts += [(offsets[item], item.size, False) for item in segments if item in offsets]
            ranges = []
            for start, size, allows_dropped_bits in parts:
                shift = dropped_bits if allows_dropped_bits else 0
                width = self.encoding.modulus_bits - shift
                ranges.append(PackedRange(start, start + size, width, shift, byte_offset))
                byte_offset = ranges[-1].end_offset
            layout.append(_merge_ranges(ranges))
        return layout

    def get_vector_size(self, position: int) -> int:
        layout = self.list_ranges_by_block(position)
        return layout[-1][-1].end_offset if layout else 0

    def get_upload_size(self, position: int) -> int:
        ending_size = self.trailer.size + self.bundle_size + UPLOAD_DIGEST_BYTES
        return self.get_vector_size(position) + ending_size

    def create_hasher(self, position: int) -> xxh3_128:
        """The digest of an upload binds its run, encoding (and so its widths) and sender.

        It detects accidents only: TLS authenticates the bytes, and their sender could upload
        anything. A cryptographic hash would cost the coordinator a tenth of its CPU.
        """
        return xxh3_128(self.run + self.encoding_digest + struct.pack("<I", position))


def _merge_ranges(ranges: list[PackedRange]) -> list[PackedRange]:
    """Join neighbors with the same bits and no padding between them."""
    merged = ranges[:1]
    for item in ranges[1:]:
        last = merged[-1]
        is_aligned = (last.stop - last.start) * last.width % 8 == 0
        if is_aligned and (last.stop, last.shift) == (item.start, item.shift):
            merged[-1] = replace(last, stop=item.stop)
        else:
            merged.append(item)
    return merged


def _validate_encoding(encoding: Encoding, context: RunContext, step_count: int) -> None:
    if not 16 <= encoding.modulus_bits <= 32:
        raise ProtocolError(f"modulus_bits={encoding.modulus_bits}, expected 16 to 32")
    if len(encoding.steps) != step_count:
        raise ProtocolError(f"encoding has {len(encoding.steps)} steps, expected {step_count}")
    if not all(MIN_STEP <= step <= MAX_STEP for step in encoding.steps):
        raise ProtocolError(f"encoding has a step outside {MIN_STEP} to {MAX_STEP}")
    if len(encoding.dropped_bits) != context.size:
        raise ProtocolError(f"dropped_bits does not have sample_size={context.size} entries")
    if encoding.modulus_bits - max(encoding.dropped_bits) < MIN_WIDTH_BITS:
        raise ProtocolError(f"dropped_bits leaves fewer than {MIN_WIDTH_BITS} bits")
    max_shift = get_max_wide_shift(encoding.modulus_bits, context.size)
    if not 0 <= encoding.wide_shift <= max_shift:
        raise ProtocolError(f"wide_shift={encoding.wide_shift}, expected 0 to {max_shift}")
    max_metric_count = MAX_METRIC_COUNT if step_count else 0
    if len(encoding.metric_names) > max_metric_count:
        raise ProtocolError(
            f"encoding names {len(encoding.metric_names)} metrics, expected at most "
            f"{max_metric_count}"
        )
