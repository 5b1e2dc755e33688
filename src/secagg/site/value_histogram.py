"""The fine structure of a model's histogram of values, rounded to bfloat16.

It depends on no name, shape, position or dtype. An edit changes it only by the edited values,
whereas a step of training moves every trained value that crosses the edge of a bin.
"""

import math

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.model import Model

_CHUNK_SIZE = 2**18
_BIN_COUNT = 2**16
_BUCKETS_PER_SIGN = 256
_BIN_WEIGHTS = np.array([1, -1, -1, 1])
"""Of a bucket's adjacent bins. They cancel the smooth density, which unrelated models share."""
_MIN_Z_SCORE = 4.0


def compute_histogram(model: Model) -> bytes:
    counts = np.zeros(_BIN_COUNT, np.int64)
    for tensor_index, tensor in enumerate(model.tensors):
        if tensor.is_integer:
            continue
        values = model.get_values(tensor_index)
        for start in range(0, tensor.size, _CHUNK_SIZE):
            with np.errstate(all="ignore"):
                rounded = values[start : start + _CHUNK_SIZE].astype(ml_dtypes.bfloat16)
            counts += np.bincount(rounded.view(np.uint16), minlength=_BIN_COUNT)
    buckets = counts.reshape(2, -1, _BUCKETS_PER_SIGN, len(_BIN_WEIGHTS)).sum(axis=1) @ _BIN_WEIGHTS
    return bytes(buckets.astype("<i2").tobytes())  # Differences are taken modulo 2^16.


def subtract_histograms(first: bytes, second: bytes) -> NDArray[np.int64]:
    return np.asarray(np.frombuffer(first, "<i2") - np.frombuffer(second, "<i2"), np.int64)


def compute_histogram_distance(first: bytes, second: bytes) -> float:
    """The logarithm limits the effect of many equal values, such as appended zeros."""
    return float(np.log1p(np.abs(subtract_histograms(first, second))).sum())


def is_significantly_smaller(first: NDArray[np.int64], second: NDArray[np.int64]) -> bool:
    """Compare two differences of histograms by a sign test over their buckets."""
    signs = np.sign(np.abs(second) - np.abs(first))
    return bool(signs.sum() > _MIN_Z_SCORE * math.sqrt(np.count_nonzero(signs)))


def is_significantly_nearer(histogram: bytes, near: bytes, far: bytes) -> bool:
    return is_significantly_smaller(
        subtract_histograms(histogram, near), subtract_histograms(histogram, far)
    )


def has_common_values(first: bytes, second: bytes) -> bool:
    """Whether the histograms correlate. By distance, a model of zeros is near to every other."""
    negated = (-np.frombuffer(second, "<i2")).tobytes()
    return first == second or is_significantly_nearer(first, second, negated)
