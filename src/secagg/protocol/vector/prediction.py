"""The part of a round's change that repeats the previous version's change.

The base bits then need to hold only the rest. Sites know nothing of this, and the decoded sum does
not depend on it: a wrong prediction fails the checksum, and the extensions take over.
"""

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.amplitudes import (
    MIN_PREDICTED_VALUES,
    AmplitudeHistory,
    list_repeat_factors,
)
from secagg.protocol.vector.delta import estimate_changes, parse_delta
from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.wire import BytesLike


class ChangePredictor:
    """`previous_delta` led to `base`. Without it, or without a history, nothing is predicted."""

    def __init__(
        self, base: Model, history: AmplitudeHistory | None, previous_delta: BytesLike | None
    ) -> None:
        self._base, self._factors = base, {}
        self._delta = parse_delta(base, previous_delta) if previous_delta and history else None
        if self._delta and history:
            segments = [item for item in base.segments if item.size >= MIN_PREDICTED_VALUES]
            self._factors = dict(zip(segments, list_repeat_factors(history), strict=False))

    def read_previous_changes(self, block_index: int) -> NDArray[np.float64] | None:
        return estimate_changes(self._base, self._delta, block_index) if self._delta else None

    def get_factor(self, segment: Segment) -> float:
        """Return the multiple of its previous change that the segment is expected to repeat."""
        return self._factors.get(segment, 0.0)
