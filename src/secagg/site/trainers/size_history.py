"""Judges an update that no attempt compared with its limits, as after a late call or a restart.

Such an update is not counted, so only the site's saved state depends on the answer. The site's
last uploaded update takes the place of the sample's median in the outlier rule.
"""

import contextlib
import math
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from secagg.protocol.vector.measurement import measure_tensor
from secagg.protocol.vector.model import Model

MAX_GROWTH_FACTOR = 2500
"""An attempt counts every site that is within this factor of the medians."""
_FILE_NAME = "update-sizes.json"


class UpdateSizes(NamedTuple):
    sample_count: int
    norm: float
    parameter_count: int


def measure_model_norm(model: Model) -> float:
    """The difference of two models' norms is a lower bound of the norm of their difference."""
    arrays = (model.get_values(index) for index in range(len(model.tensors)))
    return math.hypot(
        *(measure_tensor(values, np.zeros(len(values), values.dtype)).norm for values in arrays)
    )


class SizeHistory:
    def __init__(self, directory: Path) -> None:
        self._path = directory / _FILE_NAME
        self._reference: UpdateSizes | None = None
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self._reference = msgspec.json.decode(self._path.read_bytes(), type=UpdateSizes)

    def record_upload(self, sizes: UpdateSizes) -> None:
        if sizes.norm:  # An idle call says nothing about the site's sizes.
            self._set_reference(sizes)

    def discard_reference(self) -> None:
        """All sites' updates may have grown, and a site that is late cannot upload a new one."""
        self._set_reference(None)

    def is_within_limits(self, sizes: UpdateSizes) -> bool | None:
        """Return None without an upload of this model."""
        reference = self._reference
        if reference is None or reference.parameter_count != sizes.parameter_count:
            return None
        return (
            sizes.sample_count <= MAX_GROWTH_FACTOR * reference.sample_count
            and sizes.norm <= MAX_GROWTH_FACTOR * reference.norm
        )

    def _set_reference(self, sizes: UpdateSizes | None) -> None:
        self._reference = sizes
        with contextlib.suppress(OSError):
            self._path.touch(mode=0o600)
            self._path.write_bytes(msgspec.json.encode(sizes))
