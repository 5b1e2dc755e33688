"""The public encoding of a run, and the byte layout of uploads and partial sums under it."""

import struct

from blake3 import blake3
from xxhash import xxh3_128

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext, RunKind
from secagg.protocol.kernel import SEED_BYTES, get_packed_size
from secagg.protocol.settings import MAX_METRIC_COUNT
from secagg.protocol.sharing.shares import get_bundle_size
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.trailer import TrailerFormat
from secagg.protocol.wire import Document, compute_digest, decode

MIN_STEP, MAX_STEP = 2.0**-960, 2.0**1000
MIN_WIDTH_BITS = 8
UPLOAD_DIGEST_BYTES = 16
_TYPICAL_DROPPED_BITS = 6


class Encoding(Document, frozen=True, kw_only=True):
    modulus_bits: int
    steps: tuple[float, ...]
    """One for each tensor; empty in a calibration run, which has no vector."""
    dropped_bits: bytes
    """For each position, the low-order bits that the site rounds away after masking."""
    metric_names: tuple[str, ...]


def estimate_upload_size(parameter_count: int, modulus_bits: int, *, is_narrow: bool) -> int:
    """Return the typical bytes of an upload's vector, for use before the encoding is known."""
    width = modulus_bits - _TYPICAL_DROPPED_BITS if is_narrow else modulus_bits
    return get_packed_size(parameter_count, width)


class UploadFormat:
    """An upload is: packed vector, masked trailer, self-mask share bundle, digest of all that.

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
        self.bundle_size = get_bundle_size(len(context.committee))
        self.slot_count = 2 * context.size
        """The slot of a base part is its position; an extension's is that plus the sample size."""
        self.sum_size = 4 * self.word_count + self.trailer.size

    def list_slots(self, position: int) -> list[int]:
        """Return the slots of the parts of this site's upload, in sending order."""
        return [position]

    def get_width(self, position: int) -> int:
        return self.encoding.modulus_bits - self.encoding.dropped_bits[position]

    def get_vector_size(self, position: int) -> int:
        return get_packed_size(self.word_count, self.get_width(position))

    def get_upload_size(self, position: int) -> int:
        return (
            self.get_vector_size(position)
            + self.trailer.size
            + self.bundle_size
            + UPLOAD_DIGEST_BYTES
        )

    def create_hasher(self, position: int) -> xxh3_128:
        """The digest of an upload binds its run, encoding (and so its width) and sender.

        It detects accidents only: TLS authenticates the bytes, and their sender could upload
        anything. A cryptographic hash would cost the coordinator a tenth of its CPU.
        """
        return xxh3_128(self.run + self.encoding_digest + struct.pack("<I", position))

    def is_upload_intact(self, position: int, upload: memoryview) -> bool:
        if len(upload) != self.get_upload_size(position):
            return False
        hasher = self.create_hasher(position)
        hasher.update(upload[:-UPLOAD_DIGEST_BYTES])
        return hasher.digest() == upload[-UPLOAD_DIGEST_BYTES:]

    def split_upload(
        self, position: int, upload: memoryview
    ) -> tuple[memoryview, memoryview, memoryview]:
        """Return the packed vector, the trailer and the share bundle."""
        trailer_start = self.get_vector_size(position)
        bundle_start = trailer_start + self.trailer.size
        return (
            upload[:trailer_start],
            upload[trailer_start:bundle_start],
            upload[bundle_start:-UPLOAD_DIGEST_BYTES],
        )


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
