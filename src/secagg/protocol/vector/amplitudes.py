"""How large each segment's sum has been, and how large the next one is expected to be.

An amplitude is the base-2 logarithm of a published change times the total sample count, which is
rounded first. Sites see the widths that follow from it, so it holds nothing finer than that.
A wrong prediction costs time but never accuracy. docs/encoding.md derives the constants.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NewType

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.grid import round_mantissa
from secagg.protocol.vector.rotation import compute_rotated_deviation

MIN_PREDICTED_VALUES = 2**10
"""A smaller segment has no history, because its amplitude varies most and its bits cost least."""

_MAX_AMPLITUDE = 2000.0
"""Stands in for infinity, and its negative for the logarithm of zero."""
_MAX_FALL = 2.0
_MAX_FIRST_GROWTH, _MAX_GROWTH = 0.75, 16.0
_GROWTH_DECAY, _MAX_GROWTH_FALL = 0.85, 0.25
_JUMP_DECAY = 0.95
_GROWTH_MARGIN = 1.5
_UNKNOWN_GROWTH = 1.0
_BASE_MARGIN, _COUNT_MARGIN = 0.05, 6.0
_SMALL_SEGMENT_MARGIN = 0.03
_MIN_UNTOUCHED_FRACTION = 0.01

_RECORD = np.dtype(
    [("level", "<f4", 2), ("growth", "<f2", 2), ("jump", "<f2", 2), ("is_sparse", "?")]
)
"""Each pair is of the peak and of the rotated deviation.

The level follows a rise at once, and a fall gradually. The jump is the largest recent rise above
the level. The growth is the largest one that should be expected again, or NaN after one round.
"""

AmplitudeHistory = NewType("AmplitudeHistory", bytes)
"""One `_RECORD` for each segment of at least `MIN_PREDICTED_VALUES`."""


@dataclass(frozen=True)
class SegmentChange:
    peak: float = 0.0
    rotated_deviation: float = 0.0
    is_sparse: bool = True


@dataclass(frozen=True)
class Prediction:
    """One entry for each segment of the history. Amplitudes are upper estimates."""

    peaks: NDArray[np.float64]
    rotated_deviations: NDArray[np.float64]
    is_sparse: NDArray[np.bool_]


def measure_change(base: NDArray[Any], result: NDArray[Any], slack: float) -> SegmentChange:
    """Describe a mean that is within `slack` of `result - base`."""
    with np.errstate(over="ignore"):
        changes = np.subtract(result, base, dtype=np.float64)
        return SegmentChange(
            peak=max(float(changes.max()), -float(changes.min())) + slack,
            rotated_deviation=math.hypot(compute_rotated_deviation(changes), slack),
            is_sparse=bool(
                np.count_nonzero(changes == 0) >= _MIN_UNTOUCHED_FRACTION * len(changes)
            ),
        )


def update_history(
    history: AmplitudeHistory | None, changes: Sequence[SegmentChange], sample_count: int
) -> AmplitudeHistory:
    sizes = np.array([(change.peak, change.rotated_deviation) for change in changes])
    with np.errstate(divide="ignore"):
        amplitudes = np.log2(sizes.reshape(-1, 2))
    amplitudes += math.log2(round_mantissa(sample_count, 5, upward=True))
    amplitudes = np.nan_to_num(amplitudes, nan=np.inf).clip(-_MAX_AMPLITUDE, _MAX_AMPLITUDE)
    records = np.zeros(len(changes), _RECORD)
    records["level"], records["growth"] = amplitudes, np.nan
    records["is_sparse"] = [change.is_sparse for change in changes]
    if history is not None and len(history) == records.nbytes:
        previous = np.frombuffer(history, _RECORD)
        levels, growths, jumps = previous["level"], previous["growth"], previous["jump"]
        rises = amplitudes - levels
        records["level"] = np.maximum(amplitudes, levels + np.maximum(rises / 2, -_MAX_FALL))
        # One jump says little about the next round, so only a repeated one counts in full.
        max_rises = np.clip(_GROWTH_MARGIN * jumps, _MAX_FIRST_GROWTH, _MAX_GROWTH)
        growths = np.maximum(growths * _GROWTH_DECAY, growths - _MAX_GROWTH_FALL)
        records["growth"] = np.fmax(rises.clip(0, max_rises), growths)
        records["jump"] = np.maximum(np.minimum(rises, _MAX_GROWTH), jumps * _JUMP_DECAY)
    return AmplitudeHistory(records.tobytes())


def predict_amplitudes(
    history: AmplitudeHistory, segment_sizes: NDArray[np.int64], site_count: int
) -> Prediction | None:
    """Return None if the history has another number of segments."""
    records = np.frombuffer(history, _RECORD)
    if len(records) != len(segment_sizes):
        return None
    count_margin = _BASE_MARGIN + _COUNT_MARGIN / math.sqrt(site_count)
    growths = np.nan_to_num(records["growth"], nan=_UNKNOWN_GROWTH)
    margins = np.hypot(count_margin, _GROWTH_MARGIN * growths, dtype=np.float64)
    margins += _SMALL_SEGMENT_MARGIN * np.log2(segment_sizes.max() / segment_sizes)[:, None]
    peaks, rotated_deviations = (records["level"] + margins).T
    return Prediction(peaks, rotated_deviations, records["is_sparse"])
