"""One site's contribution to a round."""

from collections.abc import Mapping, Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.vector.signs import Signs

MAX_SAMPLE_COUNT = 2**48
_MAX_WEIGHTED_MAGNITUDE = 2.0**999
"""The blinded sum of 2^16 such values is finite."""


class UnencodableUpdateError(SecaggError):
    """The message never holds a value of the update."""


class UpdateChangedError(UnencodableUpdateError):
    def __init__(self) -> None:
        super().__init__(
            "the trained model was modified after the trainer returned it; "
            "do not write to the returned arrays until the trainer is called again"
        )


class Update(Protocol):
    """`trained - base`. Every value is finite, and repeated reads return the same values."""

    @property
    def sample_count(self) -> int:
        """1 to `MAX_SAMPLE_COUNT`."""

    @property
    def magnitudes(self) -> Sequence[float]:
        """The largest absolute value of each tensor, in the order of `Model.tensors`."""

    @property
    def norms(self) -> Sequence[float]:
        """The Euclidean norm of each tensor."""

    @property
    def signs(self) -> Sequence[Signs]:
        """For each tensor, at least the signs of its trained values."""

    @property
    def metrics(self) -> Mapping[str, float]: ...

    def read_segment(self, segment: Segment, output: NDArray[np.float64]) -> None:
        """Write the segment's values to `output`. Called from worker threads."""


def validate_magnitudes(base: Model, update: Update) -> None:
    for tensor, magnitude in zip(base.tensors, update.magnitudes, strict=True):
        if not 0 <= magnitude * update.sample_count <= _MAX_WEIGHTED_MAGNITUDE:
            raise UnencodableUpdateError(
                f"the update of tensor {tensor.name!r} times sample_count is not a number "
                f"below {_MAX_WEIGHTED_MAGNITUDE:.0e}, so no step can encode it"
            )
