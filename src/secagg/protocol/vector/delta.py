"""The exact difference between two versions.

A version is defined as `base + step * integer` for each value, so that the integers rebuild it
bit for bit. A step has at most four significant bits, which makes the product exact in float64;
the one addition and the casts are correctly rounded on every IEEE 754 processor.
"""

import math

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.vector.model import Model, split_range
from secagg.protocol.wire import BytesLike, Document, decode, encode

BLOCK_VALUES = 2**18
# The planes have no repeats to find, so only zstd's Huffman stage is needed.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, hash_log=6, min_match=7)


class Delta(Document, frozen=True):
    steps: tuple[float, ...]
    """One for each tensor; 0 copies the base."""
    blocks: tuple[tuple[bytes, ...], ...]
    """For each block of the flat vector, one zstd frame for each byte plane, lowest first."""


def encode_delta_header(steps: tuple[float, ...], block_count: int) -> bytes:
    """Return the bytes of an encoded `Delta` that precede its first block."""
    # `blocks` is the last field, and MessagePack encodes an empty array in one byte.
    encoded = encode(Delta(steps, ((),) * block_count))
    return encoded[: len(encoded) - block_count]


def encode_block(integers: NDArray[np.int64]) -> bytes:
    """Return one element of `Delta.blocks`, as it appears in the encoded document."""
    return msgspec.msgpack.encode(compress_block(integers))


def compress_block(integers: NDArray[np.int64]) -> tuple[bytes, ...]:
    zigzag = ((integers << 1) ^ (integers >> 63)).view(np.uint64)
    planes = zigzag.view(np.uint8).reshape(-1, 8)
    compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
    plane_count = (int(zigzag.max()).bit_length() + 7) // 8
    return tuple(
        compressor.compress(np.ascontiguousarray(planes[:, index]).data)
        for index in range(plane_count)
    )


def decompress_block(frames: tuple[bytes, ...], count: int) -> NDArray[np.int64]:
    planes = np.zeros((count, 8), dtype=np.uint8)
    decompressor = zstandard.ZstdDecompressor()
    try:
        for index, frame in enumerate(frames):
            if index >= 8 or zstandard.frame_content_size(frame) != count:
                raise ProtocolError(f"plane {index} of a delta block does not hold {count} values")
            planes[:, index] = np.frombuffer(decompressor.decompress(frame), dtype=np.uint8)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"cannot decompress delta block: {error}") from None
    zigzag = planes.view(np.uint64).reshape(count)
    return (zigzag >> np.uint64(1)).view(np.int64) ^ -(zigzag.view(np.int64) & 1)


def apply_block(
    base: Model, result: Model, steps: tuple[float, ...], start: int, integers: NDArray[np.int64]
) -> None:
    """Write the values from `start` of the flat vector of `result`."""
    for segment in base.iterate_segments(start, start + len(integers)):
        index, offset = segment.tensor_index, segment.vector_offset - start
        tensor = base.tensors[index]
        base_values = base.get_values(index)[segment.start : segment.stop]
        output = result.get_values(index)[segment.start : segment.stop]
        part = integers[offset : offset + len(output)]
        if steps[index] == 0:
            output[:] = base_values
        elif tensor.is_integer:
            np.copyto(output, base_values.astype(np.int64) + part, casting="unsafe")
        else:
            values = part * steps[index]
            values += base_values
            limit = float(tensor.float_limits.max)
            np.clip(values, -limit, limit, out=values)
            is_half = tensor.dtype.itemsize == 2
            np.copyto(output, values.astype(np.float32) if is_half else values, casting="unsafe")


def apply_delta(base: Model, encoded_delta: BytesLike) -> Model:
    delta = decode(encoded_delta, Delta)
    blocks = split_range(base.parameter_count, BLOCK_VALUES)
    if len(delta.steps) != len(base.tensors) or len(delta.blocks) != len(blocks):
        raise ProtocolError(
            f"delta has {len(delta.steps)} steps and {len(delta.blocks)} blocks, "
            f"expected {len(base.tensors)} and {len(blocks)}"
        )
    if not all(math.isfinite(step) for step in delta.steps):
        raise ProtocolError("delta has a step that is not finite")
    result = base.allocate_successor()
    for (start, stop), frames in zip(blocks, delta.blocks, strict=True):
        apply_block(base, result, delta.steps, start, decompress_block(frames, stop - start))
    return result
