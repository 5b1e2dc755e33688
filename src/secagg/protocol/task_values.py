"""A task's named arrays as one integer, so that the sum of such integers holds every array's sum.

Each value becomes a signed fixed-point number in its own slot. One format serves all dtypes, so
sites need to agree only on names and shapes. The slot is wide enough that integers are exact, and
that any other permitted value keeps a relative error below 1e-10, whatever its neighbors are.

The caller adds the integers modulo 2^(8 * size), with carries. Sums of separate words would
disclose more than the totals, such as how many sites had a negative value.

After the slots comes one counter for each array: the sites that returned floating-point values.
"""

import decimal
import itertools
import math
import numbers
import unicodedata
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError, SecaggError
from secagg.protocol.wire import BytesLike, Count, Document

MAX_VALUE_COUNT = 100_000
MAX_ARRAY_COUNT = 4096
MAX_NAME_LENGTH = 200
MAX_SITE_COUNT = 2**16
"""The sum of this many values of `MAX_MAGNITUDE` fits in a slot."""
MIN_MAGNITUDE = 1e-50
MAX_MAGNITUDE = 1e50
_MAX_DIMENSION_COUNT = 32
_FRACTION_BITS = 200
_SLOT_BYTES = 48
_COUNTER_BYTES = 4
_WORD_BITS = 32


class InvalidValuesError(SecaggError):
    """A function's result cannot enter the sum. The message never holds one of its values."""


class ArraySpec(Document, frozen=True):
    name: str
    shape: tuple[Count, ...]

    @property
    def size(self) -> int:
        return math.prod(self.shape)


Layout = tuple[ArraySpec, ...]
"""Sorted by name, so that the order of a site's keys does not matter."""


class EncodedValues(NamedTuple):
    layout: Layout
    data: bytes
    """A little-endian integer."""


def get_encoded_size(layout: Layout) -> int:
    return _SLOT_BYTES * _count_values(layout) + _COUNTER_BYTES * len(layout)


def validate_layout(layout: Layout) -> None:
    """Raise ProtocolError unless `encode_values` can return `layout`."""
    if problem := _find_layout_problem(layout):
        raise ProtocolError(f"invalid layout: {problem}")


def describe_layout_difference(actual: Layout, expected: Layout) -> str:
    """Name the first few arrays in which two different layouts differ."""
    actual_shapes = {item.name: item.shape for item in actual}
    expected_shapes = {item.name: item.shape for item in expected}
    differences = []
    for name in sorted(actual_shapes.keys() | expected_shapes.keys()):
        if name not in actual_shapes:
            differences.append(f"{name!r} is missing")
        elif name not in expected_shapes:
            differences.append(f"{name!r} is unexpected")
        elif (shape := actual_shapes[name]) != expected_shapes[name]:
            differences.append(f"{name!r} has shape {shape}, expected {expected_shapes[name]}")
    return "; ".join(differences[:5])


def encode_values(values: object) -> EncodedValues:
    """`values` maps names to numbers, nested lists, arrays or tensors."""
    if not isinstance(values, Mapping):
        raise InvalidValuesError(
            f"the function returned {type(values).__name__}, expected a dictionary that maps "
            "names to numbers or arrays"
        )
    for name in values:
        validate_name(name)
    arrays = {str(name): convert_to_array(name, values[name]) for name in sorted(values)}
    layout = tuple(ArraySpec(name, array.shape) for name, array in arrays.items())
    if problem := _find_layout_problem(layout):
        raise InvalidValuesError(f"the function's result is invalid: {problem}")
    flat_arrays = [array.reshape(-1) for array in arrays.values()]
    magnitudes = np.concatenate([_encode_magnitudes(array) for array in flat_arrays])
    is_negative = np.concatenate([array < 0 for array in flat_arrays])[:, np.newaxis]
    counters = np.array([array.dtype.kind == "f" for array in flat_arrays], f"<u{_COUNTER_BYTES}")
    total = int.from_bytes((magnitudes * ~is_negative).tobytes() + counters.tobytes(), "little")
    total -= int.from_bytes((magnitudes * is_negative).tobytes(), "little")
    size = get_encoded_size(layout)
    return EncodedValues(layout, total.to_bytes(size, "little", signed=True))


def join_values(parts: Mapping[str, EncodedValues]) -> EncodedValues:
    """Return the arrays of all parts, each with its part's key as a prefix of its name."""
    layout: list[ArraySpec] = []
    slots, slot_bits, counters = 0, 0, b""
    for prefix, part in sorted(parts.items()):
        layout += [ArraySpec(prefix + item.name, item.shape) for item in part.layout]
        size = _SLOT_BYTES * _count_values(part.layout)
        part_slots = int.from_bytes(part.data[:size], "little", signed=True)
        part_counters = (int.from_bytes(part.data, "little", signed=True) - part_slots) >> 8 * size
        counters += part_counters.to_bytes(len(part.data) - size, "little")
        slots += part_slots << slot_bits
        slot_bits += 8 * size
    if problem := _find_layout_problem(tuple(layout)):
        raise InvalidValuesError(f"the result for all models together is invalid: {problem}")
    total = slots + (int.from_bytes(counters, "little") << slot_bits)
    size = get_encoded_size(tuple(layout))
    return EncodedValues(tuple(layout), total.to_bytes(size, "little", signed=True))


def decode_sums(layout: Layout, data: BytesLike) -> dict[str, NDArray[Any]]:
    """Return each array's sum from the sum of `EncodedValues.data`.

    An array is float64 if any site's was floating-point. Otherwise it is int64, or holds Python
    integers if a sum exceeds that type.
    """
    size = get_encoded_size(layout)
    if len(data) != size:
        raise ProtocolError(f"the sum has {len(data)} bytes, expected {size}")
    value_count = _count_values(layout)
    # Adding half of its range to every slot ends the borrows between slots.
    bias = 1 << (8 * _SLOT_BYTES - 1)
    biases = bias.to_bytes(_SLOT_BYTES, "little") * value_count
    total = int.from_bytes(data, "little") + int.from_bytes(biases, "little")
    biased = total.to_bytes(size + 1, "little")
    counters = np.frombuffer(biased, f"<u{_COUNTER_BYTES}", len(layout), len(biases))
    unit = 1 << _FRACTION_BITS
    arrays: dict[str, NDArray[Any]] = {}
    start = 0
    for spec, float_count in zip(layout, counters, strict=True):
        stop = start + _SLOT_BYTES * spec.size
        sums = [
            int.from_bytes(biased[offset : offset + _SLOT_BYTES], "little") - bias
            for offset in range(start, stop, _SLOT_BYTES)
        ]
        if float_count:
            array = np.array([item / unit for item in sums], np.float64)
        elif any(item % unit for item in sums):
            raise ProtocolError(f"the sum of the integer array {spec.name!r} has a fraction")
        else:
            array = _create_integer_array([item >> _FRACTION_BITS for item in sums])
        arrays[spec.name] = array.reshape(spec.shape)
        start = stop
    return arrays


def validate_name(name: object) -> None:
    if not isinstance(name, str):
        raise InvalidValuesError(f"a name has type {type(name).__name__}, expected str")
    if not _is_valid_name(name):
        character = next(itertools.filterfalse(_is_printable, name), None)
        cause = f"U+{ord(character):04X}" if character else f"{len(name)} characters"
        raise InvalidValuesError(
            f"a name is invalid: expected 1 to {MAX_NAME_LENGTH} printable characters, "
            f"but it has {cause}"
        )


def convert_to_array(name: str, value: Any) -> NDArray[Any]:
    """Return an array of float64, or of an exact integer type, whose values are all in range."""
    if has_labels(value):
        raise InvalidValuesError(
            f"{name!r} holds labeled values, but arrays are added by position, and another site's "
            "labels may have another order. Return one name for each label, as with "
            "`**series.to_dict()`, or fix the order with `series.reindex(LABELS).to_numpy()`"
        )
    try:
        array = _convert_numbers(value)
    except (TypeError, ValueError, RuntimeError, ArithmeticError):  # Their text may hold a value.
        raise InvalidValuesError(
            f"{name!r} has type {type(value).__name__} and is not a real number or a rectangular "
            "array of real numbers without missing values"
        ) from None
    if array.dtype.kind in "fO":
        magnitudes = np.abs(array.reshape(-1))
        if not (magnitudes < math.inf).all():
            raise InvalidValuesError(f"{name!r} holds NaN or infinity")
        if ((magnitudes > MAX_MAGNITUDE) | ((magnitudes < MIN_MAGNITUDE) & (magnitudes > 0))).any():
            raise InvalidValuesError(
                f"{name!r} holds a value that is out of range: expected 0 or a magnitude from "
                f"{MIN_MAGNITUDE:g} to {MAX_MAGNITUDE:g}"
            )
    return array.astype(np.float64) if array.dtype.kind == "f" else array


def _is_nested_sequence(value: object) -> bool:
    return isinstance(value, Sequence) and not isinstance(value, str | bytes | memoryview | range)


def has_labels(value: Any, depth: int = 0) -> bool:
    """Whether `value` is or holds a table or a series whose labels are not its positions."""
    if _is_nested_sequence(value):
        items = (item for item in value if not isinstance(item, int | float | np.generic))
        return depth < _MAX_DIMENSION_COUNT and any(has_labels(item, depth + 1) for item in items)
    if isinstance(indexes := getattr(value, "indexes", None), Mapping):  # xarray
        axes = list(indexes.values())
    elif hasattr(value, "axes"):  # pandas
        axes = value.axes
    else:
        return hasattr(value, "columns")  # A table of Polars or Arrow has only named columns.
    return any(list(axis) != list(range(len(axis))) for axis in axes)


def has_masked_values(value: Any, depth: int = 0) -> bool:
    """`np.asarray` drops the mask of an array, and of each array in a list."""
    if _is_nested_sequence(value):
        items = (item for item in value if not isinstance(item, int | float | np.generic))
        return depth < _MAX_DIMENSION_COUNT and any(
            has_masked_values(item, depth + 1) for item in items
        )
    return bool(np.ma.is_masked(value))


def _convert_numbers(value: Any) -> NDArray[Any]:
    if hasattr(value, "detach"):  # A PyTorch tensor. NumPy lacks some of its dtypes.
        value = value.detach().cpu()
        value = value.double() if value.is_floating_point() else value
    if has_masked_values(value):
        raise ValueError("masked values")
    array = np.asarray(value)
    if array.dtype.kind in "biu":
        return array.astype(np.uint64 if array.dtype.kind == "u" else np.int64)
    if array.dtype.kind == "f" or "float" in array.dtype.name:  # The latter are of `ml_dtypes`.
        if isinstance(value, list | tuple) and array.size:
            # NumPy converts a list of signed and unsigned 64-bit integers to float64.
            objects = np.array(value, dtype=object)
            if all(map(_is_integer, objects.flat)):
                return _convert_objects(objects)
        return array if array.dtype == np.longdouble else array.astype(np.float64)
    if array.dtype.kind == "O":
        return _convert_objects(array)
    raise TypeError("unsupported dtype")


def _is_integer(value: object) -> bool:
    return isinstance(value, int | np.integer | np.bool_)


def _convert_objects(array: NDArray[Any]) -> NDArray[Any]:
    items = array.reshape(-1).tolist()
    if all(map(_is_integer, items)):
        return _create_integer_array([int(item) for item in items]).reshape(array.shape)
    if not all(isinstance(item, numbers.Real | decimal.Decimal | np.bool_) for item in items):
        raise TypeError("not a real number")
    # A value that underflows must not pass the range check as 0.
    values = [float(item) or (math.ulp(0.0) if item else 0.0) for item in items]
    return np.array(values, np.float64).reshape(array.shape)


def _create_integer_array(values: list[int]) -> NDArray[Any]:
    try:
        return np.array(values, np.int64)
    except OverflowError:
        return np.array(values, object)


def _encode_magnitudes(values: NDArray[Any]) -> NDArray[np.uint8]:
    """Return one row of little-endian bytes for each absolute value."""
    slots = np.zeros((len(values), _SLOT_BYTES), np.uint8)
    offset = _FRACTION_BITS // 8
    if values.dtype.kind == "f":
        words = slots.view(f"<u{_WORD_BITS // 8}")
        remainder = np.rint(np.ldexp(np.abs(values), _FRACTION_BITS))
        for index in range(words.shape[1]):  # Every operation is exact in float64.
            quotient = np.floor(remainder / 2**_WORD_BITS)
            words[:, index] = remainder - quotient * 2**_WORD_BITS
            remainder = quotient
    elif values.dtype.kind == "O":
        data = b"".join(abs(item).to_bytes(_SLOT_BYTES - offset, "little") for item in values)
        slots[:, offset:] = np.frombuffer(data, np.uint8).reshape(len(values), -1)
    else:  # The absolute value of -2^63 wraps to itself, whose bits are those of 2^63.
        slots[:, offset : offset + 8] = np.abs(values).astype("<u8").view(np.uint8).reshape(-1, 8)
    return slots


def _count_values(layout: Layout) -> int:
    return sum(item.size for item in layout)


def _is_printable(character: str) -> bool:
    """Spreadsheets export no-break and ideographic spaces, which `isprintable` refuses."""
    return character.isprintable() or unicodedata.category(character) == "Zs"


def _is_valid_name(name: str) -> bool:
    return 0 < len(name) <= MAX_NAME_LENGTH and all(map(_is_printable, name))


def _find_layout_problem(layout: Layout) -> str | None:
    if not 1 <= len(layout) <= MAX_ARRAY_COUNT:
        return f"it has {len(layout):,} arrays, expected 1 to {MAX_ARRAY_COUNT:,}"
    names = [item.name for item in layout]
    if names != sorted(set(names)) or not all(map(_is_valid_name, names)):
        return "its names are invalid, repeated or unsorted"
    for item in layout:
        if len(item.shape) > _MAX_DIMENSION_COUNT:
            return f"{item.name!r} has more than {_MAX_DIMENSION_COUNT} dimensions"
        if item.size == 0 and math.prod(filter(None, item.shape)) > MAX_VALUE_COUNT:
            return f"the empty array {item.name!r} has shape {item.shape}"
    if (value_count := _count_values(layout)) > MAX_VALUE_COUNT:
        return f"it has {value_count:,} values, expected at most {MAX_VALUE_COUNT:,}"
    return None
