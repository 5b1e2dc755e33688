"""Masks, checksum, packing, rotation, rounding and grids: the loops over every model parameter.

All backends return identical bits. The fastest one that the CPU supports is selected at import,
unless the environment variable SECAGG_KERNEL names another, such as `library`. The C backends
release the GIL, so threads may process disjoint arrays in parallel.

Arrays are one-dimensional and need no alignment. An array that is modified must be contiguous.
"""

import mmap
import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.kernel import library
from secagg.protocol.kernel.backends import select_backend
from secagg.protocol.kernel.library import (
    CHECKSUM_PRIME,
    SEED_BYTES,
    decode_zigzag,
    get_packed_size,
)

__all__ = [
    "CHECKSUM_PRIME",
    "SEED_BYTES",
    "KernelArgumentError",
    "add_masks",
    "add_packed",
    "apply_grid_codes",
    "compute_checksum",
    "compute_grid_indexes",
    "compute_grid_values",
    "decode_zigzag",
    "get_backend_name",
    "get_packed_size",
    "measure_changes",
    "pack_words",
    "round_values",
    "subtract_values",
    "sum_wide_masks",
]

_MAX_OFFSET = 2**63 - 1
_WIDE_BATCH_SEED_COUNT = 64
_backend = select_backend(os.environ.get("SECAGG_KERNEL"))


class KernelArgumentError(SecaggError, ValueError):
    """An argument of a kernel function has an invalid type, size or value."""


def get_backend_name() -> str:
    """Return `vaes512`, `vaes256`, `aesni` or `library`."""
    return _backend.name


def add_masks(
    words: NDArray[np.uint32], word_offset: int, added_seeds: bytes, subtracted_seeds: bytes
) -> None:
    """Add to or subtract from `words[i]` word `word_offset + i` of each seed's mask, mod 2^32.

    Seeds are concatenated AES-128 keys. The mask of a seed is its AES-128-CTR keystream, with a
    128-bit big-endian counter that starts at 0, read as little-endian uint32.
    """
    _validate_output("words", words, np.uint32)
    word_offset = _validate_integer("word_offset", word_offset, 0, _MAX_OFFSET)
    _validate_seeds("added_seeds", added_seeds)
    _validate_seeds("subtracted_seeds", subtracted_seeds)
    _backend.add_masks(words, word_offset, added_seeds, subtracted_seeds)


def sum_wide_masks(word_count: int, word_offset: int, seeds: bytes) -> int:
    """Return the sum of the seeds' masks, each read as one little-endian integer."""
    word_offset = _validate_integer("word_offset", word_offset, 0, _MAX_OFFSET)
    _validate_seeds("seeds", seeds)
    column_sums = np.zeros(word_count, dtype=np.uint64)
    batch_bytes = _WIDE_BATCH_SEED_COUNT * SEED_BYTES
    for batch_start in range(0, len(seeds), batch_bytes):
        starts = range(batch_start, min(batch_start + batch_bytes, len(seeds)), SEED_BYTES)
        masks = np.zeros((len(starts), word_count), dtype=np.uint32)
        for mask, start in zip(masks, starts, strict=True):
            _backend.add_masks(mask, word_offset, seeds[start : start + SEED_BYTES], b"")
        column_sums += masks.sum(axis=0, dtype=np.uint64)
    low, high = (
        int.from_bytes(half.astype("<u4").tobytes(), "little")
        for half in (column_sums, column_sums >> 32)
    )
    return low + (high << 32)


def compute_checksum(values: NDArray[np.int64], index_offset: int, seed: bytes) -> int:
    """Return the sum of `c[index_offset + i] * values[i]` mod CHECKSUM_PRIME, non-negative.

    `c[j]` is the low 61 bits of little-endian uint64 number `j` of the keystream of `seed`.
    """
    _validate_array("values", values, np.int64)
    index_offset = _validate_integer("index_offset", index_offset, 0, _MAX_OFFSET)
    if len(seed) != SEED_BYTES:
        raise KernelArgumentError(f"seed has {len(seed)} bytes, expected {SEED_BYTES}")
    return _backend.compute_checksum(np.ascontiguousarray(values), index_offset, seed)


def pack_words(words: NDArray[np.uint32], width: int) -> bytes | memoryview:
    """Return the low `width` bits of each word, least significant bit first, zero-padded.

    At width 32 the result is a view that shares memory with a contiguous `words`.
    """
    _validate_array("words", words, np.uint32)
    width = _validate_integer("width", width, 1, 32)
    if width == 32:
        return np.ascontiguousarray(words, "<u4").view(np.uint8).data
    return _backend.pack_words(np.ascontiguousarray(words), width)


def add_packed(
    words: NDArray[np.uint32],
    packed: bytes | bytearray | memoryview | mmap.mmap | NDArray[np.uint8],
    width: int,
    shift: int,
) -> None:
    """Add to `words[i]` value `i` of `packed`, shifted left, mod 2^32.

    `packed` has the format and the exact size that `pack_words` returns, and must not overlap
    `words`. Its padding bits are ignored.
    """
    _validate_output("words", words, np.uint32)
    width = _validate_integer("width", width, 1, 32)
    shift = _validate_integer("shift", shift, 0, 31)
    expected_size = get_packed_size(len(words), width)
    # Explicit release: a traceback that referenced a view would prevent closing an mmap.
    with memoryview(packed) as view:  # type: ignore[arg-type]  # NumPy stubs need Python 3.12.
        if view.nbytes != expected_size:
            raise KernelArgumentError(
                f"packed has {view.nbytes} bytes, expected {expected_size} for "
                f"word_count={len(words)} and width={width}"
            )
        if not view.c_contiguous:
            raise KernelArgumentError("packed is strided, expected a contiguous buffer")
        if expected_size:
            with view.cast("B") as byte_view:
                _backend.add_packed(words, byte_view, width, shift)


def compute_grid_indexes(
    values: NDArray[Any], step: float, max_multiple: int
) -> NDArray[np.signedinteger[Any]]:
    """See `vector.grid.Grid`, which supplies valid arguments. Only float32 has C code."""
    indexes = np.empty(len(values), f"<i{values.itemsize}")
    backend = _backend if values.dtype == np.float32 else library
    backend.compute_grid_indexes(indexes, np.ascontiguousarray(values), step, max_multiple)
    return indexes


def compute_grid_values(
    indexes: NDArray[np.signedinteger[Any]], dtype: np.dtype[Any], step: float, max_multiple: int
) -> NDArray[Any]:
    """The inverse of `compute_grid_indexes`. `indexes` are as wide as `dtype`."""
    _validate_array("indexes", indexes, np.dtype(f"<i{dtype.itemsize}").type)
    values = np.empty(len(indexes), dtype)
    backend = _backend if dtype == np.float32 else library
    backend.compute_grid_values(values, np.ascontiguousarray(indexes), step, max_multiple)
    return values


def apply_grid_codes(
    values: NDArray[Any], codes: NDArray[np.unsignedinteger[Any]], step: float, max_multiple: int
) -> None:
    """Move each value by `decode_zigzag(code - 1)` indexes of the grid, unless its code is 0."""
    _validate_output("values", values, values.dtype.type)
    _validate_array("codes", codes, np.dtype(f"<u{values.itemsize}").type)
    backend = _backend if values.dtype == np.float32 else library
    backend.apply_grid_codes(values, np.ascontiguousarray(codes), step, max_multiple)


def subtract_values(
    differences: NDArray[np.float64], minuends: NDArray[Any], subtrahends: NDArray[Any]
) -> None:
    """Convert both inputs to float64, and subtract them. Only float32 has C code."""
    _validate_output("differences", differences, np.float64)
    backend = _backend if minuends.dtype == subtrahends.dtype == np.float32 else library
    backend.subtract_values(
        differences, np.ascontiguousarray(minuends), np.ascontiguousarray(subtrahends)
    )


def measure_changes(
    minuends: NDArray[Any], subtrahends: NDArray[Any]
) -> tuple[float, float, float, float]:
    """Return the differences' largest absolute value and norm, and the extremes of `minuends`.

    All four are NaN if a difference is not finite. Only float32 has C code. The norm is the one
    result whose last bits depend on the backend.
    """
    backend = _backend if minuends.dtype == subtrahends.dtype == np.float32 else library
    return backend.measure_changes(
        np.ascontiguousarray(minuends), np.ascontiguousarray(subtrahends)
    )


def round_values(values: NDArray[np.float64], offsets: NDArray[np.int16]) -> NDArray[np.int64]:
    """Return the integers nearest to `values + (offsets + 0.5) / 2^16`, which must fit int64."""
    _validate_array("values", values, np.float64)
    _validate_array("offsets", offsets, np.int16)
    integers = np.empty(len(values), np.int64)
    _backend.round_values(integers, np.ascontiguousarray(values), np.ascontiguousarray(offsets))
    return integers


def _validate_seeds(name: str, seeds: bytes) -> None:
    if len(seeds) % SEED_BYTES:
        raise KernelArgumentError(
            f"{name} has {len(seeds)} bytes, expected a multiple of {SEED_BYTES}"
        )


def _validate_array(name: str, array: object, dtype: type[np.number[Any]]) -> None:
    if not isinstance(array, np.ndarray):
        raise KernelArgumentError(f"{name} has type {type(array).__name__}, expected ndarray")
    if array.dtype != dtype or array.ndim != 1:
        raise KernelArgumentError(
            f"{name} has dtype={array.dtype} and ndim={array.ndim}, "
            f"expected dtype={dtype.__name__} and ndim=1"
        )


def _validate_output(name: str, array: NDArray[Any], dtype: type[np.number[Any]]) -> None:
    _validate_array(name, array, dtype)
    flags = array.flags
    if not (flags.writeable and flags.c_contiguous):
        raise KernelArgumentError(
            f"{name} has writeable={flags.writeable} and c_contiguous={flags.c_contiguous}, "
            "expected both to be True"
        )


def _validate_integer(name: str, value: object, minimum: int, maximum: int) -> int:
    """Return `value` as a Python integer, because arithmetic on a NumPy scalar can overflow."""
    if not isinstance(value, int | np.integer) or not minimum <= int(value) <= maximum:
        raise KernelArgumentError(f"{name}={value!r}, expected an integer in {minimum}..{maximum}")
    return int(value)
