"""The exact difference between two versions, which need not be consecutive.

A delta is computed from the two models and the steps of their grids alone, so it discloses nothing
that the rounding to the dtype hid. A changed value lies on the grid of the version that last
changed it. It is coded as its distance, in indexes of that grid, from the base value.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.kernel import decode_zigzag
from secagg.protocol.vector.byte_planes import (
    Codes,
    compress_planes,
    decompress_planes,
    encode_zigzag,
)
from secagg.protocol.vector.grid import Grid, fit_grid_step, view_bits
from secagg.protocol.vector.legacy_delta import LegacyDelta, apply_legacy_delta
from secagg.protocol.vector.model import BLOCK_VALUES, Model, Tensor, split_range
from secagg.protocol.wire import BytesLike, Document, decode, encode

MAX_GRID_COUNT = 64

GridSteps = tuple[tuple[float, ...], ...]
"""For each tensor, the steps of its grids, newest first. Integer tensors have none."""


class DeltaBlock(Document, frozen=True, array_like=True):
    """Its fields are views into the encoded delta, which a copy would double in memory."""

    codes: tuple[memoryview, ...]
    """Byte planes. Code 0 copies the base value."""
    selectors: tuple[memoryview, ...]
    """Byte planes of each value's index into its tensor's grids. After the last come raw bits."""


class Delta(Document, frozen=True):
    grids: GridSteps
    blocks: tuple[DeltaBlock, ...]
    """One for each `BLOCK_VALUES` of the flat vector."""


class _DeltaHeader(Document, frozen=True):
    grids: GridSteps | None = None
    """None in a `LegacyDelta`."""


def create_delta(base: Model, target: Model, stored_deltas: Sequence[BytesLike]) -> bytes:
    """Return one delta that rebuilds `target` from `base`, bit for bit.

    `stored_deltas` are those of the versions after `base`, in ascending order. Only their steps
    are read. A value on none of their grids is coded by its raw bits, so omitted deltas and those
    of format version 1 make the result larger, never wrong.
    """
    if base.data[: base.header_bytes] != target.data[: target.header_bytes]:
        raise ProtocolError("cannot create a delta between models with different headers")
    headers = [decode(delta, _DeltaHeader) for delta in reversed(stored_deltas)]
    histories = [header.grids for header in headers if header.grids is not None]
    for history in histories:
        _validate_grids(base, history)
    grids = tuple(
        tuple(dict.fromkeys(step for item in histories for step in item[index]))[:MAX_GRID_COUNT]
        for index in range(len(base.tensors))
    )
    ranges = split_range(base.parameter_count, BLOCK_VALUES)
    blocks = (encode_block(base, target, grids, start, stop) for start, stop in ranges)
    return b"".join([encode_delta_header(grids, len(ranges)), *blocks])


def strip_blocks(encoded_delta: BytesLike) -> bytes:
    """Return the part of a stored delta that `create_delta` reads."""
    return encode(decode(encoded_delta, _DeltaHeader))


def encode_delta_header(grids: GridSteps, block_count: int) -> bytes:
    """Return the bytes of an encoded `Delta` that precede its first block."""
    empty_block = DeltaBlock((), ())
    encoded = encode(Delta(grids, (empty_block,) * block_count))
    # `blocks` is the last field.
    return encoded[: len(encoded) - block_count * len(msgspec.msgpack.encode(empty_block))]


def encode_block(base: Model, target: Model, grids: GridSteps, start: int, stop: int) -> bytes:
    """Return one element of `Delta.blocks`, as it appears in the encoded document."""
    codes = np.zeros(stop - start, dtype=f"<u{_get_code_size(base, start, stop)}")
    selectors = np.zeros(stop - start, dtype=np.uint8)
    for segment in base.iterate_segments(start, stop):
        part = segment.get_slice(start)
        codes[part], selectors[part] = _encode_values(
            base.tensors[segment.tensor_index],
            grids[segment.tensor_index],
            base.get_segment(segment),
            target.get_segment(segment),
        )
    code_planes = tuple(memoryview(plane) for plane in compress_planes(codes))
    selector_planes = tuple(memoryview(plane) for plane in compress_planes(selectors))
    return msgspec.msgpack.encode(DeltaBlock(code_planes, selector_planes))


def parse_delta(model: Model, encoded_delta: BytesLike) -> Delta | None:
    """Return None for a delta of format version 1."""
    if decode(encoded_delta, _DeltaHeader).grids is None:
        return None
    delta = decode(encoded_delta, Delta)
    _validate_grids(model, delta.grids)
    block_count = len(split_range(model.parameter_count, BLOCK_VALUES))
    if len(delta.blocks) != block_count:
        raise ProtocolError(f"delta has {len(delta.blocks)} blocks, expected {block_count}")
    return delta


def apply_delta(base: Model, encoded_delta: BytesLike, *, overwrite_base: bool = False) -> Model:
    """With `overwrite_base`, `base` is writable, and undefined afterwards, even after an error."""
    if (delta := parse_delta(base, encoded_delta)) is None:
        return apply_legacy_delta(base, decode(encoded_delta, LegacyDelta))
    ranges = split_range(base.parameter_count, BLOCK_VALUES)
    result = Model(base.data) if overwrite_base else base.allocate_successor()
    for (start, stop), block in zip(ranges, delta.blocks, strict=True):
        if not overwrite_base:
            for segment in base.iterate_segments(start, stop):
                view_bits(result.get_segment(segment))[:] = view_bits(base.get_segment(segment))
        _apply_block(result, delta.grids, block, start, stop)
    return result


class DeltaApplier:
    """Overwrites a writable model with the target of a delta whose blocks arrive one by one."""

    def __init__(self, base: Model, delta_header: BytesLike) -> None:
        """`delta_header` is a result of `encode_delta_header`."""
        self._model, self._ranges = base, iter(base.block_ranges)
        empty_blocks = msgspec.msgpack.encode(DeltaBlock((), ())) * len(base.block_ranges)
        if (delta := parse_delta(base, bytes(delta_header) + empty_blocks)) is None:
            raise ProtocolError("a delta of format version 1 has no blocks")
        self._grids = delta.grids

    def apply_block(self, encoded_block: BytesLike) -> memoryview:
        """Return the next bytes of the target. `encoded_block` is a result of `encode_block`."""
        if (block_range := next(self._ranges, None)) is None:
            raise ProtocolError(f"delta has over {len(self._model.block_ranges)} blocks")
        try:
            block = msgspec.msgpack.decode(encoded_block, type=DeltaBlock)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"invalid block of a delta: {error}") from None
        _apply_block(self._model, self._grids, block, *block_range)
        return self._model.get_bytes(*block_range)


def _apply_block(model: Model, grids: GridSteps, block: DeltaBlock, start: int, stop: int) -> None:
    codes = decompress_planes(block.codes, stop - start, _get_code_size(model, start, stop))
    selectors = decompress_planes(block.selectors, stop - start, 1)
    for segment in model.iterate_segments(start, stop):
        tensor, part = model.tensors[segment.tensor_index], segment.get_slice(start)
        _apply_codes(
            tensor,
            grids[segment.tensor_index],
            model.get_segment(segment),
            codes[part].astype(f"<u{tensor.dtype.itemsize}", copy=False),
            selectors[part],
        )


def _get_code_size(model: Model, start: int, stop: int) -> int:
    segments = model.iterate_segments(start, stop)
    return max(model.tensors[segment.tensor_index].dtype.itemsize for segment in segments)


def _validate_grids(model: Model, grids: GridSteps) -> None:
    if len(grids) != len(model.tensors):
        raise ProtocolError(
            f"delta has grids of {len(grids)} tensors, expected {len(model.tensors)}"
        )
    for tensor, steps in zip(model.tensors, grids, strict=True):
        if len(steps) > (0 if tensor.is_integer else MAX_GRID_COUNT) or not all(
            step > 0 and step == fit_grid_step(tensor, step) for step in steps
        ):
            raise ProtocolError(f"delta has invalid steps={steps[:3]} for tensor {tensor.name!r}")


def _encode_values(
    tensor: Tensor, steps: Sequence[float], base: NDArray[Any], target: NDArray[Any]
) -> tuple[Codes, Codes | int]:
    """Return the codes and the selectors. Each value takes the first grid that holds it."""
    target_bits = view_bits(target)
    if not steps:
        return encode_zigzag(target_bits - view_bits(base)), 0
    grid = Grid(tensor, steps[0])
    is_changed = target_bits != view_bits(base)
    indexes = grid.compute_indexes(target)
    is_missed = view_bits(grid.compute_values(indexes)) != target_bits
    indexes -= grid.compute_indexes(base)
    codes = encode_zigzag(indexes)
    codes += 1
    is_missed |= codes == 0  # The largest zigzag code wraps.
    is_missed &= is_changed
    codes *= is_changed
    if not is_missed.any():
        return codes, 0
    missed, selectors = np.flatnonzero(is_missed), np.zeros(len(codes), dtype=np.uint8)
    codes[missed], later_selectors = _encode_values(tensor, steps[1:], base[missed], target[missed])
    selectors[missed] = later_selectors + 1
    return codes, selectors


def _apply_codes(
    tensor: Tensor, steps: Sequence[float], values: NDArray[Any], codes: Codes, selectors: Codes
) -> None:
    """Replace the base values in `values` by the target's."""
    if not steps:
        if selectors.any():
            raise ProtocolError(f"delta selects a grid that tensor {tensor.name!r} lacks")
        bits = view_bits(values)
        bits += decode_zigzag(codes)
        return
    if not selectors.any():
        Grid(tensor, steps[0]).apply_codes(values, codes)
        return
    later = np.flatnonzero(selectors)
    later_values = values[later]
    _apply_codes(tensor, steps[1:], later_values, codes[later], selectors[later] - 1)
    Grid(tensor, steps[0]).apply_codes(values, codes)
    view_bits(values)[later] = view_bits(later_values)
