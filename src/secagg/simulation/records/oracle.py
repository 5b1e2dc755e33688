"""The float64 weighted average of plaintext updates, compared with a published model.

It shares no code with the aggregation path: models are parsed by the safetensors library, and
magnitudes are measured here, not taken from the updates.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from safetensors import safe_open

from secagg.protocol.vector.model import Segment
from secagg.protocol.vector.update import Update

_TILE_SIZE = 2**16
_MAX_REPORTED_ERROR = 1e300
"""Stands in for NaN and infinity, which JSON cannot represent."""


class TensorComparison(msgspec.Struct, frozen=True):
    """The result for one tensor over a subset of its values."""

    max_abs_error: float
    excess_error: float
    """The largest error beyond one unit in the last place of its own value."""
    site_magnitudes: bytes
    """For each survivor, the largest absolute update value, as float64."""

    def merge(self, other: "TensorComparison") -> "TensorComparison":
        magnitudes = [np.frombuffer(item.site_magnitudes) for item in (self, other)]
        return TensorComparison(
            max(self.max_abs_error, other.max_abs_error),
            max(self.excess_error, other.excess_error),
            np.maximum(*magnitudes).tobytes(),
        )

    def get_mean_magnitude(self, weights: NDArray[np.float64]) -> float:
        return float(np.average(np.frombuffer(self.site_magnitudes), weights=weights))

    def get_relative_error(self, magnitude: float) -> float:
        if magnitude == 0:
            return _MAX_REPORTED_ERROR if self.excess_error else 0.0
        return min(self.excess_error / magnitude, _MAX_REPORTED_ERROR)


def compare_with_average(
    base_path: Path,
    published_path: Path,
    updates: Sequence[Update],
    shard_index: int = 0,
    shard_count: int = 1,
) -> list[TensorComparison]:
    """Compare one of `shard_count` equal parts of every tensor."""
    comparisons, vector_offset = [], 0
    with (
        safe_open(base_path, "numpy") as base,
        safe_open(published_path, "numpy") as published,
    ):
        for tensor_index, name in enumerate(base.offset_keys()):
            row_count, *row_shape = base.get_slice(name).get_shape()
            row_size = int(np.prod(row_shape))
            first_row = row_count * shard_index // shard_count
            stop_row = row_count * (shard_index + 1) // shard_count
            start, stop = first_row * row_size, stop_row * row_size
            comparison = TensorComparison(0.0, 0.0, np.zeros(len(updates)).tobytes())
            if start < stop:
                segment = Segment(tensor_index, start, stop, vector_offset + start)
                average, magnitudes = _compute_average(updates, segment)
                expected = base.get_slice(name)[first_row:stop_row].ravel() + average
                actual = published.get_slice(name)[first_row:stop_row].ravel()
                errors = np.nan_to_num(np.abs(actual - expected), nan=_MAX_REPORTED_ERROR)
                excess = (errors - np.spacing(np.abs(expected).astype(actual.dtype))).max(initial=0)
                comparison = TensorComparison(float(errors.max()), float(excess), magnitudes)
            comparisons.append(comparison)
            vector_offset += row_count * row_size
    return comparisons


def _compute_average(
    updates: Sequence[Update], segment: Segment
) -> tuple[NDArray[np.float64], bytes]:
    total = np.zeros(segment.stop - segment.start)
    magnitudes = np.zeros(len(updates))
    for offset in range(0, len(total), _TILE_SIZE):
        tile_total = total[offset : offset + _TILE_SIZE]
        values, start = np.empty_like(tile_total), segment.start + offset
        tile = Segment(
            segment.tensor_index, start, start + len(values), segment.vector_offset + offset
        )
        for index, update in enumerate(updates):
            update.read_segment(tile, values)
            magnitudes[index] = max(magnitudes[index], values.max(), -values.min())
            values *= update.sample_count
            tile_total += values
    return total / sum(update.sample_count for update in updates), magnitudes.tobytes()
