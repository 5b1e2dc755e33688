"""A small random projection of a model, which approximately preserves distances between models.

Each bucket sums sampled values with random signs, and has a tag that identifies those positions.
The positions do not depend on a tensor's size, so two models that differ by appended rows or by a
few tensors still have buckets with equal tags.

Statistics have their own section of buckets. They can be far larger than the weights, and follow
the survivors of a round instead of the progress of training.
"""

import functools
import math
from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import list_statistic_flags

_BUCKET = np.dtype([("value", "<f8"), ("tag", "<u2")])
_BUCKET_COUNT = 64
"""Of each of the two sections."""
_BUCKETS_PER_TENSOR = 16
_GAP_DIVISOR = 128
"""The next sampled index exceeds index i by about i / `_GAP_DIVISOR`."""
_MAX_TENSOR_SIZE = 2**40


@functools.cache
def _list_sampled_indexes() -> NDArray[np.int64]:
    indexes = [0]
    while (index := indexes[-1]) < _MAX_TENSOR_SIZE:
        indexes.append(index + 1 + index // _GAP_DIVISOR)
    return np.array(indexes)


def compute_model_sketch(model: Model) -> bytes:
    """A tensor's term depends on its name and values, not on its dtype, its offset or metadata."""
    sketch, all_indexes = np.zeros((2, _BUCKET_COUNT), _BUCKET), _list_sampled_indexes()
    statistic_flags = list_statistic_flags(model.tensors)
    for tensor_index, tensor in enumerate(model.tensors):
        if tensor.is_integer or tensor.size == 0:
            continue
        indexes = all_indexes[: np.searchsorted(all_indexes, tensor.size)]
        hasher = blake3(tensor.name.encode(errors="replace"))
        words = np.frombuffer(hasher.digest(8 * len(indexes)), "<i8")
        # A bucket takes a quarter of an octave, so appended rows change few buckets.
        ranges = np.log2((indexes + 1.0) ** 4).astype(np.int64)
        buckets = (words[0] % _BUCKET_COUNT + ranges % _BUCKETS_PER_TENSOR) % _BUCKET_COUNT
        values = model.get_values(tensor_index)[indexes].astype(np.float64)
        values[~np.isfinite(values)] = 0
        section = sketch[int(statistic_flags[tensor_index])]
        # arcsinh retains small values. A mask of -3.4e38 would otherwise absorb them in the sum.
        terms = np.sign(words) * np.arcsinh(values)
        section["value"] += np.bincount(buckets, terms, _BUCKET_COUNT)
        np.bitwise_xor.at(section["tag"], buckets, (words >> 8).astype(np.uint16))
    return sketch.tobytes()


def find_common_buckets(
    first: bytes, second: bytes, steps: Iterable[tuple[bytes, bytes]]
) -> NDArray[np.bool_]:
    """Return a mask of the buckets that hold the same positions in both sketches.

    It omits the statistics if one of `steps` changes another of those buckets.
    """
    tags = [np.frombuffer(item, _BUCKET)["tag"] for item in (first, second)]
    buckets = np.asarray(tags[0] == tags[1])
    weight_buckets = buckets & (np.arange(len(buckets)) < _BUCKET_COUNT)
    has_trained_weights = any(compute_sketch_distance(*step, weight_buckets) for step in steps)
    return weight_buckets if has_trained_weights else buckets


def _select_values(sketch: bytes, buckets: NDArray[np.bool_]) -> list[float]:
    return list(np.frombuffer(sketch, _BUCKET)["value"][buckets].tolist())


def compute_sketch_norm(sketch: bytes, buckets: NDArray[np.bool_]) -> float:
    return math.hypot(*_select_values(sketch, buckets))


def compute_sketch_distance(first: bytes, second: bytes, buckets: NDArray[np.bool_]) -> float:
    return math.dist(_select_values(first, buckets), _select_values(second, buckets))
