"""Entropy coding of unsigned integers: one zstd frame for each byte plane, lowest first."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import zstandard
from numpy.typing import NDArray

from secagg.errors import ProtocolError

Codes = NDArray[np.unsignedinteger[Any]]
Integers = NDArray[np.signedinteger[Any]]

# The planes have no repeats to find but runs of zeros, so zstd's Huffman stage does the work.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, hash_log=6, min_match=7)


def encode_zigzag(integers: Integers) -> Codes:
    codes = integers << 1
    codes ^= integers >> 8 * integers.itemsize - 1
    return codes.view(f"<u{integers.itemsize}")


def compress_planes(codes: Codes) -> tuple[bytes, ...]:
    """The planes above the largest code are omitted."""
    compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
    return tuple(
        compressor.compress((codes >> shift).astype(np.uint8).data)
        for shift in range(0, int(codes.max()).bit_length(), 8)
    )


def get_value_count(frames: Sequence[bytes]) -> int:
    """Return the size that the first of the frames declares."""
    try:
        return max(0, zstandard.frame_content_size(frames[0]))
    except zstandard.ZstdError as error:
        raise ProtocolError(f"cannot decompress byte plane: {error}") from None


def decompress_planes(frames: Sequence[bytes | memoryview], count: int, itemsize: int) -> Codes:
    if len(frames) > itemsize:
        raise ProtocolError(f"found {len(frames)} byte planes, expected at most {itemsize}")
    planes = np.zeros((count, itemsize), dtype=np.uint8)
    decompressor = zstandard.ZstdDecompressor()
    try:
        for index, frame in enumerate(frames):
            if zstandard.frame_content_size(frame) != count:
                raise ProtocolError(f"byte plane {index} does not hold {count} values")
            planes[:, index] = np.frombuffer(decompressor.decompress(frame), dtype=np.uint8)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"cannot decompress byte plane: {error}") from None
    return planes.view(f"<u{itemsize}").reshape(count)
