"""The signs that a tensor's values have, which its published average must not exceed.

Rounding noise is relative to a tensor's largest update, so it can carry a small value across zero.
A variance that every survivor returns as positive would then be published as negative.
"""

import enum
import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray


class Signs(enum.Flag):
    NEGATIVE = enum.auto()
    ZERO = enum.auto()
    POSITIVE = enum.auto()


ALL_SIGNS = Signs.NEGATIVE | Signs.ZERO | Signs.POSITIVE


def get_interval_signs(smallest: float, largest: float) -> Signs:
    """Return the signs in the closed interval from `smallest` to `largest`."""
    conditions = (smallest < 0, smallest <= 0 <= largest, largest > 0)
    return Signs(sum(sign.value for sign in itertools.compress(Signs, conditions)))


def restrict_signs(values: NDArray[Any], signs: Signs, min_magnitude: float) -> None:
    """Replace each value whose sign no mean of values with `signs` can have.

    The replacement is zero if `signs` permits that, and otherwise has `min_magnitude`.
    """
    if (Signs.POSITIVE in signs) == (Signs.NEGATIVE in signs):
        if signs == Signs.ZERO:
            values[values != 0] = 0
    elif Signs.ZERO in signs:
        values[values < 0 if Signs.POSITIVE in signs else values > 0] = 0
    elif Signs.POSITIVE in signs:
        values[values <= 0] = np.array(min_magnitude).astype(values.dtype)
    else:
        values[values >= 0] = np.array(-min_magnitude).astype(values.dtype)
