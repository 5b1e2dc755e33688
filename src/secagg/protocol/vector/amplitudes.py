"""How large each segment's sum has been, and how large the next one is expected to be.

An amplitude is the base-2 logarithm of a published change times the total sample count, which is
rounded first. Sites see the widths that follow from it, so it holds nothing finer than that.
A wrong prediction costs time but never accuracy. docs/encoding.md derives the constants.
"""

import math
from collections.abc import Sequence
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
_GROWTH_DECAY, _JUMP_DECAY = 0.85, 0.95
_GROWTH_MARGIN = 1.5
_COUNT_MARGIN = 6.0
_BASE_MARGIN = 0.05
_SMALL_SEGMENT_MARGIN = 0.03

_RECORD = np.dtype([("level", "<f4"), ("growth", "<f2"), ("jump", "<f2")])
"""The level follows a rise at once, and a fall gradually. The jump is the largest recent rise above
the level. The growth is the largest one that should be expected again."""

AmplitudeHistory = NewType("AmplitudeHistory", bytes)
"""Two `_RECORD`s for each predicted segment: of its peak, and of its rotated deviation."""


def measure_change(base: NDArray[Any], result: NDArray[Any], slack: float) -> tuple[float, float]:
    """Return the peak and the rotated deviation of a mean within `slack` of `result - base`."""
    with np.errstate(over="ignore"):
        changes = np.subtract(result, base, dtype=np.float64)
        peak = max(float(changes.max()), -float(changes.min()))
        return peak + slack, math.hypot(compute_rotated_deviation(changes), slack)


def update_history(
    history: AmplitudeHistory | None, changes: Sequence[tuple[float, float]], sample_count: int
) -> AmplitudeHistory:
    """`changes` holds `measure_change` of each predicted segment."""
    with np.errstate(divide="ignore"):
        amplitudes = np.log2(np.array(changes, dtype=np.float64).reshape(-1, 2))
    amplitudes += math.log2(round_mantissa(sample_count, 5, upward=True))
    amplitudes = np.nan_to_num(amplitudes, nan=np.inf).clip(-_MAX_AMPLITUDE, _MAX_AMPLITUDE)
    records = np.zeros(amplitudes.shape, _RECORD)
    records["level"] = amplitudes
    if history is not None and len(history) == records.nbytes:
        previous = _view_records(history)
        rises = amplitudes - previous["level"]
        records["level"] = np.maximum(
            amplitudes, previous["level"] + np.maximum(rises / 2, -_MAX_FALL)
        )
        # One jump says little about the next round, so only a repeated one counts in full.
        repeated_rises = np.minimum(rises, np.maximum(previous["jump"], _MAX_FIRST_GROWTH))
        records["growth"] = np.maximum(repeated_rises, previous["growth"] * _GROWTH_DECAY)
        records["jump"] = np.maximum(np.minimum(rises, _MAX_GROWTH), previous["jump"] * _JUMP_DECAY)
    return AmplitudeHistory(records.tobytes())


def predict_amplitudes(
    history: AmplitudeHistory, segment_sizes: NDArray[np.int64], site_count: int
) -> NDArray[np.float64] | None:
    """Return an upper estimate of each segment's next peak and rotated deviation.

    The result is None if the history has another number of segments.
    """
    records = _view_records(history)
    if len(records) != len(segment_sizes):
        return None
    count_margin = _BASE_MARGIN + _COUNT_MARGIN / math.sqrt(site_count)
    margins = np.hypot(count_margin, _GROWTH_MARGIN * records["growth"], dtype=np.float64)
    margins += _SMALL_SEGMENT_MARGIN * np.log2(segment_sizes.max() / segment_sizes)[:, None]
    amplitudes: NDArray[np.float64] = records["level"] + margins
    return amplitudes


def _view_records(history: AmplitudeHistory) -> NDArray[np.void]:
    return np.frombuffer(history, _RECORD).reshape(-1, 2)
