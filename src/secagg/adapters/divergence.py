"""Detects a call that put NaN or infinity into the state that an adapter saves."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from secagg.site.training import InvalidResultError


class ValueCounts(NamedTuple):
    """Of one tensor."""

    size: int = 0
    nan_count: int = 0
    infinity_count: int = 0
    max_magnitude: float = 0.0
    """Of the finite values."""


def count_array_values(array: NDArray[Any]) -> ValueCounts:
    magnitude = float(np.max(np.abs(array), initial=0, where=np.isfinite(array)))
    return ValueCounts(
        array.size, int(np.isnan(array).sum()), int(np.isinf(array).sum()), magnitude
    )


def require_no_divergence(
    before: Mapping[str, ValueCounts], after: Mapping[str, ValueCounts]
) -> None:
    """Call before `write_state`. Refuse a call that replaced finite values with NaN or infinity.

    A mask holds infinity from its creation, and may be resized.
    """
    for name, new in after.items():
        old = before.get(name, ValueCounts())
        if old.size == new.size:
            has_diverged = new.infinity_count > old.infinity_count or new.nan_count > old.nan_count
        else:
            has_diverged = old.size > 0 and old.infinity_count == 0 < new.infinity_count
        if has_diverged or old.nan_count == 0 < new.nan_count:
            raise InvalidResultError(
                f"the call put NaN or infinity into {name!r} of the site's state, "
                "so the previous state is retained"
            )
