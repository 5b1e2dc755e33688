"""Deltas that format version 1 stored. Nothing writes them any more.

Such a version is `base + step * integer` for each value, rounded to the dtype.
"""

import math

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.kernel import decode_zigzag
from secagg.protocol.vector.byte_planes import decompress_planes
from secagg.protocol.vector.model import Model, split_range
from secagg.protocol.wire import Document

_BLOCK_VALUES = 2**18


class LegacyDelta(Document, frozen=True):
    steps: tuple[float, ...]
    """One for each tensor; 0 copies the base."""
    blocks: tuple[tuple[bytes, ...], ...]
    """For each block of the flat vector, the byte planes of the integers' zigzag codes."""


def apply_legacy_delta(base: Model, delta: LegacyDelta) -> Model:
    blocks = split_range(base.parameter_count, _BLOCK_VALUES)
    if len(delta.steps) != len(base.tensors) or len(delta.blocks) != len(blocks):
        raise ProtocolError(
            f"delta has {len(delta.steps)} steps and {len(delta.blocks)} blocks, "
            f"expected {len(base.tensors)} and {len(blocks)}"
        )
    if not all(math.isfinite(step) for step in delta.steps):
        raise ProtocolError("delta has a step that is not finite")
    result = base.allocate_successor()
    for (start, stop), frames in zip(blocks, delta.blocks, strict=True):
        integers = decode_zigzag(decompress_planes(frames, stop - start, 8))
        for segment in base.iterate_segments(start, stop):
            tensor, step = base.tensors[segment.tensor_index], delta.steps[segment.tensor_index]
            base_values, output = base.get_segment(segment), result.get_segment(segment)
            part = integers[segment.get_slice(start)]
            if step == 0:
                output[:] = base_values
            elif tensor.is_integer:
                np.copyto(output, base_values.astype(np.int64) + part, casting="unsafe")
            else:
                limit = float(tensor.float_limits.max)
                values = np.clip(part * step + base_values, -limit, limit)
                is_half = tensor.dtype.itemsize == 2
                output[:] = values.astype(np.float32) if is_half else values
    return result
