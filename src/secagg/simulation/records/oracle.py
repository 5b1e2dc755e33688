"""The float64 weighted average of plaintext updates, compared with a published model.

It shares no code with the aggregation path: models are parsed by the safetensors library, and
magnitudes are measured here, not taken from the updates. `measure_accuracy` compares models in
memory. For large models, each of several processes runs `compare_with_average` on a part of the
files, and `summarize_accuracy` combines their results.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from safetensors import safe_open

from secagg.protocol.vector.model import Segment
from secagg.protocol.vector.update import Update
from secagg.simulation.records.history import AccuracyMeasured

_TILE_SIZE = 2**16
_MAX_REPORTED_ERROR = 1e300
"""Stands in for NaN and infinity, which JSON cannot represent."""

Arrays = Mapping[str, NDArray[Any]]
Range = tuple[float, float]
_EMPTY_RANGE = (_MAX_REPORTED_ERROR, -_MAX_REPORTED_ERROR)


def _join_ranges(first: Range, second: Range) -> Range:
    return min(first[0], second[0]), max(first[1], second[1])


def _measure_range(values: NDArray[np.floating]) -> Range:
    return float(values.min()), float(values.max())


class TensorComparison(msgspec.Struct, frozen=True):
    """The result for one tensor over a subset of its values."""

    max_abs_error: float
    excess_error: float
    """The largest error beyond one unit in the last place of its own value."""
    site_magnitudes: bytes
    """For each survivor, the largest absolute update value, as float64."""
    drifted_count: int = 0
    """The values that no survivor changed, and whose bytes differ from the base's."""
    returned_range: Range = _EMPTY_RANGE
    """Of the survivors' trained values. It is not extended once it has both signs."""
    published_range: Range = _EMPTY_RANGE

    def merge(self, other: "TensorComparison") -> "TensorComparison":
        magnitudes = [np.frombuffer(item.site_magnitudes) for item in (self, other)]
        return TensorComparison(
            max(self.max_abs_error, other.max_abs_error),
            max(self.excess_error, other.excess_error),
            np.maximum(*magnitudes).tobytes(),
            self.drifted_count + other.drifted_count,
            _join_ranges(self.returned_range, other.returned_range),
            _join_ranges(self.published_range, other.published_range),
        )

    def has_wrong_sign(self) -> bool:
        """Whether a published value has a sign that no mean of the trained values can have."""
        low, high = np.sign(self.published_range) - np.sign(self.returned_range)
        return bool(low < 0 or high > 0)

    def get_mean_magnitude(self, weights: NDArray[np.float64]) -> float:
        return float(np.average(np.frombuffer(self.site_magnitudes), weights=weights))

    def get_relative_error(self, magnitude: float) -> float:
        if magnitude == 0:
            return _MAX_REPORTED_ERROR if self.excess_error else 0.0
        return min(self.excess_error / magnitude, _MAX_REPORTED_ERROR)


@dataclass(frozen=True, repr=False)
class PlaintextUpdate:
    """What one survivor's trainer received and returned."""

    base: Arrays
    trained: Arrays
    sample_count: int


def measure_accuracy(
    version: int, base: Arrays, published: Arrays, updates: Sequence[PlaintextUpdate]
) -> AccuracyMeasured:
    weights = np.array([update.sample_count for update in updates], np.float64)
    comparisons = []
    for name, base_values in base.items():
        trained = np.array([update.trained[name].ravel() for update in updates], np.float64)
        differences = trained - [update.base[name].ravel() for update in updates]
        comparisons.append(
            _compare_values(
                base_values.ravel(),
                published[name].ravel(),
                np.average(differences, axis=0, weights=weights),
                np.abs(differences).max(axis=1).tobytes(),
                np.logical_or.reduce(differences != 0),
                _measure_range(trained),
            )
        )
    magnitudes = [comparison.get_mean_magnitude(weights) for comparison in comparisons]
    return summarize_accuracy(version, comparisons, magnitudes)


def summarize_accuracy(
    version: int, comparisons: Sequence[TensorComparison], magnitudes: Sequence[float]
) -> AccuracyMeasured:
    """`magnitudes` holds the survivors' mean update magnitude for each of `comparisons`."""
    site_magnitudes = np.max([np.frombuffer(item.site_magnitudes) for item in comparisons], axis=0)
    return AccuracyMeasured(
        version,
        max(comparison.max_abs_error for comparison in comparisons),
        max(map(TensorComparison.get_relative_error, comparisons, magnitudes)),
        drifted_count=sum(comparison.drifted_count for comparison in comparisons),
        has_wrong_sign=any(map(TensorComparison.has_wrong_sign, comparisons)),
        changed_site_count=int(np.count_nonzero(site_magnitudes)),
    )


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
                base_values = base.get_slice(name)[first_row:stop_row].ravel()
                comparison = _compare_values(
                    base_values,
                    published.get_slice(name)[first_row:stop_row].ravel(),
                    *_compute_average(updates, segment),
                    _measure_returned_range(updates, segment, base_values),
                )
            comparisons.append(comparison)
            vector_offset += row_count * row_size
    return comparisons


def _compare_values(
    base: NDArray[np.floating],
    published: NDArray[np.floating],
    average_update: NDArray[np.float64],
    site_magnitudes: bytes,
    is_touched: NDArray[np.bool_],
    returned_range: Range,
) -> TensorComparison:
    expected = base + average_update
    errors = np.nan_to_num(np.abs(published - expected), nan=_MAX_REPORTED_ERROR)
    # At a power of two, the two values have different units in the last place. The smaller counts.
    spacing = np.spacing(np.fmin(np.abs(expected).astype(published.dtype), np.abs(published)))
    is_changed = (published != base) | (np.signbit(published) != np.signbit(base))
    return TensorComparison(
        float(errors.max()),
        float((errors - spacing).max(initial=0)),
        site_magnitudes,
        int(np.count_nonzero(is_changed & ~is_touched)),
        returned_range,
        _measure_range(np.nan_to_num(published)),
    )


def _measure_returned_range(
    updates: Sequence[Update], segment: Segment, base_values: NDArray[np.floating]
) -> Range:
    value_range, values = _EMPTY_RANGE, np.empty(len(base_values))
    for update in updates:
        update.read_segment(segment, values)
        value_range = _join_ranges(value_range, _measure_range(values + base_values))
        if value_range[0] < 0 < value_range[1]:
            break
    return value_range


def _compute_average(
    updates: Sequence[Update], segment: Segment
) -> tuple[NDArray[np.float64], bytes, NDArray[np.bool_]]:
    total = np.zeros(segment.stop - segment.start)
    is_touched = np.zeros(len(total), dtype=np.bool_)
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
            is_touched[offset : offset + _TILE_SIZE] |= values != 0
            values *= update.sample_count
            tile_total += values
    return total / sum(update.sample_count for update in updates), magnitudes.tobytes(), is_touched
