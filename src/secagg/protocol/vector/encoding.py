"""The public encoding of a run, and the byte layout of uploads and partial sums under it."""

import itertools
import struct
from dataclasses import dataclass, replace
from functools import cached_property

from blake3 import blake3
from xxhash import xxh3_128

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext, RunKind
from secagg.protocol.kernel import SEED_BYTES, get_packed_size
from secagg.protocol.settings import MAX_METRIC_COUNT
from secagg.protocol.sharing.shares import get_upload_bundle_size
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Segment
from secagg.protocol.vector.trailer import TrailerFormat
from secagg.protocol.wire import Document, compute_digest, decode, unpack_flags

MIN_STEP, MAX_STEP = 2.0**-960, 2.0**1000
MIN_WIDTH_BITS = 8
UPLOAD_DIGEST_BYTES = 16
_TYPICAL_BASE_WIDTH = 21
"""For dense updates. A retry has no extension, and sends about 26 bits."""


class Encoding(Document, frozen=True, kw_only=True):
    modulus_bits: int
    steps: tuple[float, ...]
    """One for each tensor; empty in a calibration run, which has no vector."""
    dropped_bits: bytes
    """For each position, the low-order bits that the site rounds away after masking."""
    metric_names: tuple[str, ...]
    base_bits: bytes = b""
    """For each segment, the first bit of the extension. Empty if no upload has one."""
    rotated: bytes = b""
    """A bitmap of the segments. Empty if none is rotated."""


def estimate_upload_size(parameter_count: int, modulus_bits: int, *, is_narrow: bool) -> int:
    """Return the typical bytes of a base part's vector, for use before the encoding is known."""
    width = min(modulus_bits, _TYPICAL_BASE_WIDTH) if is_narrow else modulus_bits
    return get_packed_size(parameter_count, width)


@dataclass(frozen=True)
class PackedRange:
    """Bits `shift` to `shift + width - 1` of the words `start:stop`, from a byte of one part."""

    start: int
    stop: int
    width: int
    shift: int
    byte_offset: int

    @property
    def end_offset(self) -> int:
        return self.byte_offset + get_packed_size(self.stop - self.start, self.width)


class UploadFormat:
    """A base part is: packed vector, masked trailer, self-mask share bundle, digest of all that.

    A site that drops bits may have an extension too: the vector's high bits, and their digest.
    A partial sum is: the vector as 32-bit words, then the trailer.
    """

    def __init__(self, context: RunContext, encoded_encoding: bytes, base_model: Model) -> None:
        self.encoding = encoding = decode(encoded_encoding, Encoding)
        self.encoding_digest = compute_digest(encoded_encoding)
        self.run = context.digest
        self.is_calibration = context.descriptor.kind is RunKind.CALIBRATION
        _validate_encoding(encoding, context, 0 if self.is_calibration else len(base_model.tensors))
        self.word_count = 0 if self.is_calibration else base_model.parameter_count
        seeds = blake3(b"secagg/1/checksum\0" + self.run + self.encoding_digest).digest()
        self.checksum_seed = seeds[:SEED_BYTES]
        self.trailer = TrailerFormat(base_model.tensors, encoding.metric_names, seeds[SEED_BYTES:])
        self.bundle_size = get_upload_bundle_size(len(context.committee))
        self.slot_count = 2 * context.size
        """The slot of a base part is its position; an extension's is that plus the sample size."""
        self.sum_size = 4 * self.word_count + self.trailer.size
        self.rotation_seed = blake3(
            b"secagg/1/rotation\0" + self.run + self.encoding_digest
        ).digest()
        self._segments = [] if self.is_calibration else base_model.segments
        _validate_segments(encoding, self._segments, base_model)
        self._has_extensions = any(bits < encoding.modulus_bits for bits in encoding.base_bits)
        self._ranges_by_layout: dict[tuple[int, int], list[PackedRange]] = {}

    @cached_property
    def base_bits(self) -> dict[Segment, int]:
        """The sum of the base parts is correct modulo 2 to the power of these."""
        widths = self.encoding.base_bits or [self.encoding.modulus_bits] * len(self._segments)
        return dict(zip(self._segments, widths, strict=True))

    @cached_property
    def rotated_segments(self) -> frozenset[Segment]:
        return frozenset(_list_rotated_segments(self.encoding, self._segments))

    def list_slots(self, position: int) -> list[int]:
        """Return the slots of the parts of this site's upload, in sending order."""
        has_extension = self._has_extensions and self.encoding.dropped_bits[position] > 0
        return [position, position + self.slot_count // 2] if has_extension else [position]

    def is_narrow(self, slot: int) -> bool:
        return self._get_layout(slot)[1] > 0

    def list_ranges(self, slot: int) -> list[PackedRange]:
        """Return the layout of the part's vector, with as few ranges as possible."""
        layout = self._get_layout(slot)
        if layout not in self._ranges_by_layout:
            self._ranges_by_layout[layout] = _merge_ranges(self._list_segment_ranges(*layout))
        return self._ranges_by_layout[layout]

    def list_ranges_by_block(self, slot: int) -> list[list[PackedRange]]:
        """Return the same layout, split at the boundaries of blocks."""
        ranges = self._list_segment_ranges(*self._get_layout(slot))
        groups = itertools.groupby(ranges, lambda item: item.start // BLOCK_VALUES)
        return [_merge_ranges(list(group)) for _, group in groups]

    def _get_layout(self, slot: int) -> tuple[int, int]:
        """Return the part and the dropped bits, which determine the ranges."""
        part, position = divmod(slot, self.slot_count // 2)
        return part, self.encoding.dropped_bits[position]

    def _list_segment_ranges(self, part: int, dropped_bits: int) -> list[PackedRange]:
        modulus_bits, ranges, byte_offset = self.encoding.modulus_bits, [], 0
        for segment, base_bits in self.base_bits.items():
            limits = (dropped_bits, base_bits if dropped_bits else modulus_bits, modulus_bits)
            low, high = limits[part : part + 2]
            start = segment.vector_offset
            ranges.append(PackedRange(start, start + segment.size, high - low, low, byte_offset))
            byte_offset = ranges[-1].end_offset
        return ranges

    def get_vector_size(self, slot: int) -> int:
        ranges = self.list_ranges(slot)
        return ranges[-1].end_offset if ranges else 0

    def get_upload_size(self, slot: int) -> int:
        ending_size = self.trailer.size + self.bundle_size if slot < self.slot_count // 2 else 0
        return self.get_vector_size(slot) + ending_size + UPLOAD_DIGEST_BYTES

    def create_hasher(self, slot: int) -> xxh3_128:
        """The digest of a part binds its run, encoding (and so its widths), sender and index.

        It detects accidents only: TLS authenticates the bytes, and their sender could upload
        anything. A cryptographic hash would cost the coordinator a tenth of its CPU.
        """
        return xxh3_128(self.run + self.encoding_digest + struct.pack("<I", slot))


def _merge_ranges(ranges: list[PackedRange]) -> list[PackedRange]:
    """Join neighbors with the same bits and no padding between them."""
    merged = ranges[:1]
    for item in ranges[1:]:
        last = merged[-1]
        is_aligned = (last.stop - last.start) * last.width % 8 == 0
        if is_aligned and (last.width, last.shift) == (item.width, item.shift):
            merged[-1] = replace(last, stop=item.stop)
        else:
            merged.append(item)
    return merged


def _list_rotated_segments(encoding: Encoding, segments: list[Segment]) -> list[Segment]:
    if not encoding.rotated:
        return []
    return list(itertools.compress(segments, unpack_flags(encoding.rotated, len(segments))))


def _validate_segments(encoding: Encoding, segments: list[Segment], model: Model) -> None:
    if len(encoding.base_bits) not in (0, len(segments)):
        raise ProtocolError(
            f"encoding has {len(encoding.base_bits)} base_bits, expected 0 or {len(segments)}"
        )
    min_bits = max(encoding.dropped_bits) + MIN_WIDTH_BITS
    if not all(min_bits <= bits <= encoding.modulus_bits for bits in set(encoding.base_bits)):
        raise ProtocolError(f"encoding has base_bits outside {min_bits} to {encoding.modulus_bits}")
    for segment in _list_rotated_segments(encoding, segments):
        if (tensor := model.tensors[segment.tensor_index]).is_integer:
            raise ProtocolError(f"encoding rotates the integer tensor {tensor.name!r}")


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
    max_metric_count = MAX_METRIC_COUNT if step_count else 0
    if len(encoding.metric_names) > max_metric_count:
        raise ProtocolError(
            f"encoding names {len(encoding.metric_names)} metrics, expected at most "
            f"{max_metric_count}"
        )
