"""The kernel operations on `cryptography` and NumPy.

This is the reference for the C extension, and the backend where the extension is unavailable.
Arguments are validated by the package's public functions.
"""

import math
import sys
from typing import Any, Final

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

SEED_BYTES: Final = 16
CHECKSUM_PRIME: Final = 2**61 - 1

_BLOCK_BYTES = 16
# Elements processed at a time, so that temporaries stay in the L2 cache. A multiple of 8.
_TILE_LENGTH = 32768
_ZEROS = memoryview(bytes(8 * _TILE_LENGTH))
# A product of two limbs is at most 2^44 in magnitude, so a tile's dot product fits in int64.
_LIMB_BITS = 22
# Eight packed values occupy exactly `width` bytes.
_GROUP_LENGTH = 8


class _Keystream:
    """Sequential reader of the AES-128-CTR keystream of `seed`, starting at `byte_offset`."""

    def __init__(self, seed: bytes, byte_offset: int) -> None:
        block_index, skipped_bytes = divmod(byte_offset, _BLOCK_BYTES)
        counter = block_index.to_bytes(_BLOCK_BYTES, "big")
        self._encryptor = Cipher(algorithms.AES128(seed), modes.CTR(counter)).encryptor()
        self._encryptor.update(_ZEROS[:skipped_bytes])

    def read_bytes(self, byte_count: int) -> bytes:
        return self._encryptor.update(_ZEROS[:byte_count])


def add_masks(
    words: NDArray[np.uint32], word_offset: int, added_seeds: bytes, subtracted_seeds: bytes, /
) -> None:
    for seeds, operation in ((added_seeds, np.add), (subtracted_seeds, np.subtract)):
        for seed_start in range(0, len(seeds), SEED_BYTES):
            keystream = _Keystream(seeds[seed_start : seed_start + SEED_BYTES], 4 * word_offset)
            for start in range(0, len(words), _TILE_LENGTH):
                tile = words[start : start + _TILE_LENGTH]
                operation(tile, np.frombuffer(keystream.read_bytes(tile.nbytes), "<u4"), out=tile)


def _split_limbs(values: NDArray[np.int64]) -> list[NDArray[np.int64]]:
    """Return three limbs, least significant first. The last one carries the sign."""
    limb_mask = 2**_LIMB_BITS - 1
    return [values & limb_mask, (values >> _LIMB_BITS) & limb_mask, values >> (2 * _LIMB_BITS)]


def compute_checksum(values: NDArray[np.int64], index_offset: int, seed: bytes, /) -> int:
    keystream = _Keystream(seed, 8 * index_offset)
    total = 0
    for start in range(0, len(values), _TILE_LENGTH):
        tile = values[start : start + _TILE_LENGTH]
        coefficients = np.frombuffer(keystream.read_bytes(tile.nbytes), "<i8") & CHECKSUM_PRIME
        value_limbs = _split_limbs(tile)
        for i, coefficient_limb in enumerate(_split_limbs(coefficients)):
            for j, value_limb in enumerate(value_limbs):
                total += int(np.dot(coefficient_limb, value_limb)) << (_LIMB_BITS * (i + j))
    return total % CHECKSUM_PRIME


def get_packed_size(word_count: int, width: int) -> int:
    """Return the number of bytes that `word_count` packed values of `width` bits occupy."""
    return (word_count * width + 7) // 8


def pack_words(words: NDArray[np.uint32], width: int, /) -> bytes:
    parts = []
    for start in range(0, len(words), _TILE_LENGTH):
        tile = words[start : start + _TILE_LENGTH] & np.uint32(2**width - 1)
        groups = np.zeros((-(-len(tile) // _GROUP_LENGTH), 4), "<u8")
        for lane in range(_GROUP_LENGTH):
            values = tile[lane::_GROUP_LENGTH].astype(np.uint64)
            column, bit_offset = divmod(lane * width, 64)
            groups[: len(values), column] |= values << np.uint64(bit_offset)
            if bit_offset + width > 64:
                groups[: len(values), column + 1] |= values >> np.uint64(64 - bit_offset)
        parts.append(
            groups.view(np.uint8)[:, :width].tobytes()[: get_packed_size(len(tile), width)]
        )
    return b"".join(parts)


def _unpack_words(packed: memoryview, word_count: int, width: int) -> NDArray[np.uint32]:
    if width == 32:
        return np.frombuffer(packed, "<u4")
    # Each value is read with an 8-byte load, which can extend beyond the last packed byte.
    padded = bytes(packed) + bytes(width + 8)
    words = np.empty(word_count, np.uint32)
    for lane in range(_GROUP_LENGTH):
        lane_words = words[lane::_GROUP_LENGTH]
        byte_offset, bit_offset = divmod(lane * width, 8)
        loads = np.ndarray(lane_words.shape, "<u8", padded, byte_offset, (width,))
        lane_words[:] = (loads >> np.uint64(bit_offset)) & np.uint64(2**width - 1)
    return words


def add_packed(words: NDArray[np.uint32], packed: memoryview, width: int, shift: int, /) -> None:
    for start in range(0, len(words), _TILE_LENGTH):
        tile = words[start : start + _TILE_LENGTH]
        packed_tile = packed[start * width // 8 : get_packed_size(start + len(tile), width)]
        tile += _unpack_words(packed_tile, len(tile), width) << np.uint32(shift)


def compute_grid_indexes(
    indexes: NDArray[Any], values: NDArray[Any], step: float, max_multiple: int, /
) -> None:
    bits = values.view(indexes.dtype)
    boundary_bits = np.array([step * max_multiple]).astype(values.dtype).view(bits.dtype)[0]
    np.bitwise_and(bits, np.iinfo(bits.dtype).max, out=indexes)
    inner_bits = np.minimum(indexes, boundary_bits)
    multiples = np.divide(inner_bits.view(values.dtype), step, dtype=np.float64)
    indexes -= inner_bits
    indexes += np.rint(multiples, out=multiples).astype(bits.dtype)
    signs = bits >> 8 * bits.itemsize - 1
    indexes ^= signs
    indexes -= signs


def compute_grid_values(
    values: NDArray[Any], indexes: NDArray[Any], step: float, max_multiple: int, /
) -> None:
    multiples = np.clip(indexes, -max_multiple, max_multiple)
    values[:] = multiples * step
    multiples -= indexes
    bits = values.view(indexes.dtype)
    bits += np.abs(multiples, out=multiples)


def decode_zigzag(codes: NDArray[np.unsignedinteger[Any]]) -> NDArray[np.signedinteger[Any]]:
    integers = (codes >> 1).view(f"<i{codes.itemsize}")
    integers ^= -(codes.view(integers.dtype) & 1)
    return integers


def apply_grid_codes(
    values: NDArray[Any], codes: NDArray[Any], step: float, max_multiple: int, /
) -> None:
    indexes, new_values = np.empty(len(values), f"<i{values.itemsize}"), np.empty_like(values)
    compute_grid_indexes(indexes, values, step, max_multiple)
    indexes += decode_zigzag(codes - 1)
    compute_grid_values(new_values, indexes, step, max_multiple)
    bits, changed_bits = values.view(indexes.dtype), new_values.view(indexes.dtype)
    changed_bits ^= bits
    changed_bits *= codes != 0
    bits ^= changed_bits


def subtract_values(
    differences: NDArray[np.float64], minuends: NDArray[Any], subtrahends: NDArray[Any], /
) -> None:
    if minuends.dtype.kind in "iu" and minuends.itemsize == 8:
        # float64 cannot hold every 64-bit integer, so the difference is taken first.
        distances = np.maximum(minuends, subtrahends) - np.minimum(minuends, subtrahends)
        signs = np.where(minuends < subtrahends, -1.0, 1.0)
        np.multiply(distances.view(np.uint64), signs, out=differences)
    else:
        np.subtract(minuends, subtrahends, out=differences, dtype=np.float64)


def measure_changes(
    minuends: NDArray[Any], subtrahends: NDArray[Any], /
) -> tuple[float, float, float, float]:
    magnitude = norm = 0.0
    smallest, largest = math.inf, -math.inf
    buffer = np.empty(min(len(minuends), _TILE_LENGTH), dtype=np.float64)
    for start in range(0, len(minuends), _TILE_LENGTH):
        tile = minuends[start : start + _TILE_LENGTH]
        values = buffer[: len(tile)]
        with np.errstate(over="ignore", invalid="ignore"):
            subtract_values(values, tile, subtrahends[start : start + _TILE_LENGTH])
        if not math.isfinite(tile_magnitude := max(float(values.max()), -float(values.min()))):
            return math.nan, math.nan, math.nan, math.nan
        if tile_magnitude:
            magnitude = max(magnitude, tile_magnitude)
            values /= tile_magnitude  # The squares could otherwise overflow or underflow.
            norm = math.hypot(norm, tile_magnitude * math.sqrt(np.einsum("i,i", values, values)))
        if tile.itemsize == 2:
            tile = tile.astype(np.float32)  # NumPy compares 16-bit floats one at a time.
        smallest, largest = min(smallest, float(tile.min())), max(largest, float(tile.max()))
    return magnitude, min(norm, sys.float_info.max), smallest, largest


def round_values(
    integers: NDArray[np.int64], values: NDArray[np.float64], offsets: NDArray[np.int16], /
) -> None:
    fractions = offsets.astype(np.float32)
    fractions += 0.5
    fractions *= 2.0**-16
    sums = values + fractions
    np.copyto(integers, np.rint(sums, out=sums), casting="unsafe")
