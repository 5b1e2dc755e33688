"""What a site measures of its trained model before it reports."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import measure_changes
from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.vector.signs import Signs, get_interval_signs
from secagg.protocol.vector.update import Update

_FIRST_TILE_VALUES, _TILE_VALUES = 2**8, 2**16


@dataclass(frozen=True, repr=False)
class Measurement:
    magnitude: float
    """The largest absolute change. It is not finite if any change is not."""
    norm: float
    signs: Signs


def measure_tensor(trained: NDArray[Any], base: NDArray[Any]) -> Measurement:
    """Both arrays are flat and have the same dtype. Each is read from memory once."""
    if len(base) == 0:
        return Measurement(0.0, 0.0, Signs(0))
    magnitude, norm, smallest, largest = measure_changes(trained, base)
    return Measurement(magnitude, norm, get_interval_signs(smallest, largest))


def list_changed_flags(base: Model, update: Update) -> list[bool]:
    """Return for each of `base.segments` whether `update` changes it."""
    buffer = np.empty(_TILE_VALUES, dtype=np.float64)

    def is_changed(segment: Segment) -> bool:
        if update.magnitudes[segment.tensor_index] == 0:
            return False
        if segment.size == base.tensors[segment.tensor_index].size:
            return True
        # The search ends at the first change, so a dense update costs one short read.
        start, size = 0, _FIRST_TILE_VALUES
        while start < segment.size:
            tile = segment.get_part(start, min(start + size, segment.size))
            update.read_segment(tile, buffer[: tile.size])
            if buffer[: tile.size].any():
                return True
            start, size = start + size, _TILE_VALUES
        return False

    with np.errstate(over="ignore", invalid="ignore"):
        return list(map(is_changed, base.segments))
