"""How large each segment's sum has been, and how large the next one is expected to be.

An amplitude is the base-2 logarithm of a published change times the total sample count, which is
rounded first. Sites see the widths that follow from it, so it holds nothing finer than that.
A wrong prediction costs time but never accuracy. docs/encoding.md derives the constants.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NewType

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.grid import round_mantissa
from secagg.protocol.vector.rotation import compute_rotated_deviation

MIN_PREDICTED_VALUES = 2**10
"""A smaller segment has no history, because its amplitude varies most and its bits cost least."""

_MAX_AMPLITUDE = 2000.0
"""Stands in for infinity, and its negative for the logarithm of zero."""
_MAX_FALL = 2.0
_MAX_FIRST_GROWTH, _MAX_GROWTH = 0.6, 16.0
_GROWTH_DECAY, _MAX_GROWTH_FALL = 0.95, 0.25
_GROWTH_MARGIN = 2.0
_UNKNOWN_GROWTH = 0.75
_BASE_MARGIN, _COUNT_MARGIN = 0.05, 4.0
_SMALL_SEGMENT_MARGIN = 0.03
_MIN_UNTOUCHED_FRACTION = 0.01
_MIN_CORRELATION = 0.5
_MAX_REPEAT_FACTOR = 1.0

_RECORD = np.dtype(
    [
        ("level", "<f4", 2),
        ("growth", "<f2", 2),
        ("jump", "<f2", 2),
        ("whole_deviation", "<f4"),
        ("repeat_factor", "<f2"),
        ("is_sparse", "?"),
    ]
)
"""Each pair is of the peak and of the rotated deviation, after the prediction is subtracted.

The level follows a rise at once, and a fall gradually. The jump is the largest recent rise above
the level. The growth is the largest one that should be expected again, or NaN after one round.
"""

AmplitudeHistory = NewType("AmplitudeHistory", bytes)
"""One `_RECORD` for each segment of at least `MIN_PREDICTED_VALUES`."""


@dataclass(frozen=True)
class SegmentChange:
    peak: float = 0.0
    rotated_deviation: float = 0.0
    whole_deviation: float = 0.0
    """The rotated deviation with the predicted part, which the modulus must hold."""
    repeat_factor: float = 0.0
    is_sparse: bool = True


@dataclass(frozen=True)
class ExpectedAmplitudes:
    """One entry for each segment of the history. Amplitudes are upper estimates."""

    peaks: NDArray[np.float64]
    rotated_deviations: NDArray[np.float64]
    whole_deviations: NDArray[np.float32]
    """Of the last round, without a margin."""
    is_sparse: NDArray[np.bool_]


def measure_change(
    changes: NDArray[np.float64],
    slack: float,
    previous_changes: NDArray[np.float64] | None,
    repeat_factor: float,
) -> SegmentChange:
    """Describe a mean within `slack` of `changes`, of which `repeat_factor` predicted a part."""
    is_sparse = bool(np.count_nonzero(changes == 0) >= _MIN_UNTOUCHED_FRACTION * len(changes))
    whole_deviation = deviation = compute_rotated_deviation(changes)
    next_factor = 0.0 if previous_changes is None else _fit_factor(changes, previous_changes)
    if previous_changes is not None and repeat_factor:
        changes = changes - repeat_factor * previous_changes
        deviation = compute_rotated_deviation(changes)
    return SegmentChange(
        peak=max(float(changes.max()), -float(changes.min())) + slack,
        rotated_deviation=math.hypot(deviation, slack),
        whole_deviation=math.hypot(whole_deviation, slack),
        repeat_factor=next_factor,
        is_sparse=is_sparse,
    )


def _fit_factor(new: NDArray[np.float64], old: NDArray[np.float64]) -> float:
    """Return the least-squares factor, or 0 if it gains too little to be worth a wrong guess."""
    product, old_square, new_square = (
        float(np.einsum("i,i->", *pair)) for pair in ((new, old), (old, old), (new, new))
    )
    if not product > _MIN_CORRELATION * math.sqrt(old_square) * math.sqrt(new_square) > 0:
        return 0.0
    return min(product / old_square, _MAX_REPEAT_FACTOR)


def update_history(
    history: AmplitudeHistory | None, changes: Sequence[SegmentChange], sample_count: int
) -> AmplitudeHistory:
    sizes = np.array([(x.peak, x.rotated_deviation, x.whole_deviation) for x in changes])
    with np.errstate(divide="ignore"):
        amplitudes = np.log2(sizes.reshape(-1, 3))
    amplitudes += math.log2(round_mantissa(sample_count, 5, upward=True))
    amplitudes = np.nan_to_num(amplitudes, nan=np.inf).clip(-_MAX_AMPLITUDE, _MAX_AMPLITUDE)
    records = np.zeros(len(changes), _RECORD)
    amplitudes, records["whole_deviation"] = amplitudes[:, :2], amplitudes[:, 2]
    records["level"], records["growth"] = amplitudes, np.nan
    records["repeat_factor"] = [change.repeat_factor for change in changes]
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
        records["jump"] = np.maximum(np.minimum(rises, _MAX_GROWTH), jumps * _GROWTH_DECAY)
    return AmplitudeHistory(records.tobytes())


def list_repeat_factors(history: AmplitudeHistory) -> list[float]:
    factors: list[float] = np.frombuffer(history, _RECORD)["repeat_factor"].tolist()
    return factors


def predict_amplitudes(
    history: AmplitudeHistory, segment_sizes: NDArray[np.int64], site_count: int
) -> ExpectedAmplitudes | None:
    """Return None if the history has another number of segments."""
    records = np.frombuffer(history, _RECORD)
    if len(records) != len(segment_sizes):
        return None
    count_margin = _BASE_MARGIN + _COUNT_MARGIN / math.sqrt(site_count)
    growths = np.nan_to_num(records["growth"], nan=_UNKNOWN_GROWTH)
    margins = np.hypot(count_margin, _GROWTH_MARGIN * growths, dtype=np.float64)
    margins += _SMALL_SEGMENT_MARGIN * np.log2(segment_sizes.max() / segment_sizes)[:, None]
    peaks, rotated_deviations = (records["level"] + margins).T
    return ExpectedAmplitudes(
        peaks, rotated_deviations, records["whole_deviation"], records["is_sparse"]
    )
