"""A model as the bytes of a safetensors file, and its parameters as one flat vector.

Every version has the header of version 0, so a version's bytes follow from its values alone.
The flat vector lists the tensors in the order of their data offsets, ties broken by name.
"""

import importlib
import json
import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.wire import BytesLike

BLOCK_VALUES = 2**18
"""The flat vector is masked, summed, decoded and compressed in blocks of this many values."""
MAX_TENSOR_COUNT = 4096
_MAX_DIMENSION_COUNT = 32
_MAX_TENSOR_SIZE = 2**48
MAX_HEADER_BYTES = 16 * 2**20
DTYPE_NAMES = {
    "F64": "float64",
    "F32": "float32",
    "F16": "float16",
    "BF16": "bfloat16",
    "I64": "int64",
    "I32": "int32",
    "I16": "int16",
    "I8": "int8",
    "U64": "uint64",
    "U32": "uint32",
    "U16": "uint16",
    "U8": "uint8",
    "BOOL": "bool",
}
"""NumPy's name of each supported safetensors dtype."""


def import_ml_dtypes() -> Any:
    """The import takes as long as all others together, so commands pay only for bfloat16 models.

    It holds the GIL, so a site calls this before it connects and owes heartbeats.
    """
    return importlib.import_module("ml_dtypes")


def _create_dtype(name: str) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(import_ml_dtypes().bfloat16 if name == "bfloat16" else name)
    return dtype


@dataclass(frozen=True)
class Tensor:
    name: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    size: int
    byte_offset: int
    """Offset of the data in the file."""
    vector_offset: int
    """Index of the first value in the flat vector."""

    @property
    def is_integer(self) -> bool:
        return self.dtype.kind in "iub"

    @property
    def float_limits(self) -> np.finfo[Any]:
        get_limits = np.finfo if self.dtype.kind == "f" else import_ml_dtypes().finfo
        limits: np.finfo[Any] = get_limits(self.dtype)
        return limits


@dataclass(frozen=True)
class Segment:
    """The values `start:stop` of one flattened tensor."""

    tensor_index: int
    start: int
    stop: int
    vector_offset: int

    @property
    def size(self) -> int:
        return self.stop - self.start

    def get_part(self, start: int, stop: int) -> "Segment":
        """Return the values `start:stop` of this segment."""
        return Segment(
            self.tensor_index, self.start + start, self.start + stop, self.vector_offset + start
        )

    def get_slice(self, array_offset: int) -> slice:
        """Return the segment's range in an array that holds the flat vector from `array_offset`."""
        start = self.vector_offset - array_offset
        return slice(start, start + self.size)


class Model:
    """Views into `data`, which are writable if `data` is."""

    def __init__(self, data: BytesLike, file_size: int | None = None) -> None:
        """With `file_size`, `data` may end after the header; reading a value then fails."""
        self.data = memoryview(data)
        self.header_bytes = get_header_size(self.data)
        self.tensors = _parse_header(self.data, self.header_bytes, file_size or len(self.data))
        self.parameter_count = sum(tensor.size for tensor in self.tensors)
        self._vector_ends = np.cumsum([tensor.size for tensor in self.tensors])

    def get_values(self, tensor_index: int) -> NDArray[Any]:
        """Return the flattened tensor."""
        tensor = self.tensors[tensor_index]
        return np.frombuffer(self.data, tensor.dtype, tensor.size, tensor.byte_offset)

    def get_segment(self, segment: Segment) -> NDArray[Any]:
        return self.get_values(segment.tensor_index)[segment.start : segment.stop]

    @cached_property
    def block_ranges(self) -> list[tuple[int, int]]:
        return split_range(self.parameter_count, BLOCK_VALUES)

    @cached_property
    def segments(self) -> list[Segment]:
        """The flat vector, split at every boundary of a tensor or a block."""
        return [item for block in self.block_ranges for item in self.iterate_segments(*block)]

    @cached_property
    def magnitude_ranges(self) -> list[tuple[float, float]]:
        """The smallest and the largest absolute value of each tensor; zeros for integers."""
        return [
            (0.0, 0.0) if tensor.is_integer else measure_magnitude_range(self.get_values(index))
            for index, tensor in enumerate(self.tensors)
        ]

    @cached_property
    def min_values(self) -> list[float]:
        """The smallest value of each tensor; zeros for integers and empty tensors."""
        return [
            0.0 if tensor.is_integer or not tensor.size else float(self.get_values(index).min())
            for index, tensor in enumerate(self.tensors)
        ]

    def get_bytes(self, start: int, stop: int) -> memoryview:
        """Return the part of the file that holds the non-empty range of the flat vector."""
        segments = list(self.iterate_segments(start, stop))
        first, last = (self.tensors[segments[index].tensor_index] for index in (0, -1))
        start_byte = first.byte_offset + segments[0].start * first.dtype.itemsize
        return self.data[start_byte : last.byte_offset + segments[-1].stop * last.dtype.itemsize]

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        return {
            tensor.name: self.get_values(index).reshape(tensor.shape)
            for index, tensor in enumerate(self.tensors)
        }

    def copy_arrays(self) -> dict[str, NDArray[Any]]:
        return {name: values.copy() for name, values in self.get_arrays().items()}

    def allocate_successor(self) -> "Model":
        """Return a writable model with the same header and undefined values."""
        data = np.empty(len(self.data), dtype=np.uint8).data
        data[: self.header_bytes] = self.data[: self.header_bytes]
        return Model(data)

    def iterate_segments(self, start: int, stop: int) -> Iterator[Segment]:
        """Split the range `start:stop` of the flat vector at tensor boundaries."""
        while start < stop:
            index = int(np.searchsorted(self._vector_ends, start, side="right"))
            tensor = self.tensors[index]
            end = min(stop, tensor.vector_offset + tensor.size)
            yield Segment(index, start - tensor.vector_offset, end - tensor.vector_offset, start)
            start = end


def get_header_size(prefix: BytesLike) -> int:
    """Return the offset of the first value of the safetensors file that begins with `prefix`."""
    return 8 + int.from_bytes(prefix[:8], "little")


def split_range(size: int, block_size: int) -> list[tuple[int, int]]:
    return [(start, min(start + block_size, size)) for start in range(0, size, block_size)]


def measure_magnitude_range(values: NDArray[Any]) -> tuple[float, float]:
    """Return the smallest and the largest absolute value of floating-point `values`."""
    if len(values) == 0:
        return 0.0, 0.0
    # Without the sign, bits are ordered like values, and NumPy is much faster on 16-bit integers.
    bits, extremes = values.view(f"<i{values.itemsize}"), []
    for start, stop in split_range(len(bits), BLOCK_VALUES):
        magnitudes = bits[start:stop] & np.iinfo(bits.dtype).max
        extremes += [magnitudes.min(), magnitudes.max()]
    smallest, largest = np.array([min(extremes), max(extremes)]).view(values.dtype)
    return float(smallest), float(largest)


def _is_valid_shape(shape: tuple[Any, ...]) -> bool:
    """NumPy limits the other dimensions of an empty array too."""
    return (
        len(shape) <= _MAX_DIMENSION_COUNT
        and all(type(length) is int and length >= 0 for length in shape)
        and math.prod(filter(None, shape)) <= _MAX_TENSOR_SIZE
    )


def _parse_header(data: memoryview, header_bytes: int, file_size: int) -> list[Tensor]:
    if header_bytes > min(len(data), MAX_HEADER_BYTES):
        raise ProtocolError(f"invalid safetensors file: the header claims {header_bytes} bytes")
    tensors = []
    byte_offset, vector_offset = header_bytes, 0
    try:
        header = json.loads(bytes(data[8:header_bytes]))
        header.pop("__metadata__", None)
        if len(header) > MAX_TENSOR_COUNT:
            raise ValueError(f"tensor_count={len(header)}, expected at most {MAX_TENSOR_COUNT}")
        for name in sorted(header, key=lambda name: (header[name]["data_offsets"], name)):
            entry = header[name]
            if entry["dtype"] not in DTYPE_NAMES:
                raise ValueError(
                    f"tensor {name!r} has dtype {entry['dtype']}, "
                    f"expected one of {list(DTYPE_NAMES)}"
                )
            dtype, shape = _create_dtype(DTYPE_NAMES[entry["dtype"]]), tuple(entry["shape"])
            if not _is_valid_shape(shape):
                raise ValueError(f"tensor {name!r} has shape {shape[: _MAX_DIMENSION_COUNT + 1]}")
            size = math.prod(shape)
            tensors.append(Tensor(name, dtype, shape, size, byte_offset, vector_offset))
            start = byte_offset - header_bytes
            if entry["data_offsets"] != [start, start + size * dtype.itemsize]:
                raise ValueError(f"data_offsets of tensor {name!r} do not match its shape")
            byte_offset += size * dtype.itemsize
            vector_offset += size
    except (ValueError, KeyError, TypeError, AttributeError, RecursionError) as error:
        raise ProtocolError(f"invalid safetensors file: {error}") from None
    if byte_offset != file_size:
        raise ProtocolError(f"invalid safetensors file: {file_size} bytes, expected {byte_offset}")
    return tensors
