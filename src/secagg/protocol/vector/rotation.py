"""A public random rotation, which gives every value of a sparse segment the same expected size.

One pass flips signs and applies the orthonormal Walsh-Hadamard transform to a power-of-two window.
A segment of another length takes two passes, over its first and its last such window.
"""

import math
import struct

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.protocol.kernel import apply_hadamard


def list_windows(size: int) -> list[slice]:
    length = 1 << size.bit_length() - 1
    return [slice(start, start + length) for start in sorted({0, size - length})]


def rotate_values(values: NDArray[np.float64], vector_offset: int, seed: bytes) -> None:
    """`values` is one whole segment, which starts at `vector_offset` of the flat vector."""
    for window in list_windows(len(values)):
        _multiply_by_signs(values[window], vector_offset + window.start, seed)
        apply_hadamard(values[window])


def undo_rotation(values: NDArray[np.float64], vector_offset: int, seed: bytes) -> None:
    for window in reversed(list_windows(len(values))):
        apply_hadamard(values[window])
        _multiply_by_signs(values[window], vector_offset + window.start, seed)


def compute_rotated_deviation(values: NDArray[np.float64]) -> float:
    """Return the largest standard deviation of a rotated value, over the random signs."""
    length = list_windows(len(values))[0].stop
    first, rest = (float(np.einsum("i,i->", part, part)) for part in np.split(values, [length]))
    last = first * (2 - len(values) / length) + rest
    return math.sqrt(max(first, last) / length)


def _multiply_by_signs(values: NDArray[np.float64], vector_offset: int, seed: bytes) -> None:
    """The signs include the factor that makes the transform orthonormal."""
    data = blake3(seed + struct.pack("<Q", vector_offset)).digest((len(values) + 7) // 8)
    signs = np.unpackbits(np.frombuffer(data, np.uint8), count=len(values), bitorder="little")
    values *= 1 - 2 * signs.view(np.int8)
    values *= math.sqrt(1 / len(values))
