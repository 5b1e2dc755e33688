"""A small random projection of a model, which approximately preserves distances between models.

Each bucket sums values with random signs, and has a tag that identifies those positions. A dense
section covers every value, and compares models with equal tensor sizes. The positions of a sampled
section do not depend on a tensor's size, so two models that differ by their last rows or by a few
tensors still have such buckets with equal tags.

Statistics have their own sections of buckets. They can be far larger than the weights, and follow
the survivors of a round instead of the progress of training.
"""

import dataclasses
import functools
import math
import operator
from collections.abc import Iterable
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.outliers import list_statistic_flags

Shapes = dict[str, tuple[int, ...]]
_BUCKET = np.dtype([("value", "<f8"), ("tag", "<u2")])
_BUCKET_COUNT = 64
_SKETCH_SHAPE = (2, 2, _BUCKET_COUNT)
"""The weights, then the statistics. Each has a sampled section, then a dense one."""
SKETCH_BYTES = math.prod(_SKETCH_SHAPE) * _BUCKET.itemsize
_CHUNK_SIZE = 2**16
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


@functools.cache
def _create_bin_table() -> NDArray[np.intp]:
    """A bin is a bucket and a sign. Each chunk uses the window at its own offset."""
    data = blake3(b"secagg model sketch").digest(2 * _CHUNK_SIZE)
    return np.frombuffer(data, np.uint8).astype(np.intp) % (2 * _BUCKET_COUNT)


def _add_sampled_values(
    section: NDArray[Any], name: bytes, values: NDArray[Any], indexes: NDArray[np.int64]
) -> None:
    words = np.frombuffer(blake3(name).digest(8 * len(indexes)), "<i8")
    # A bucket takes a quarter of an octave, so appended rows change few buckets.
    ranges = np.log2((indexes + 1.0) ** 4).astype(np.int64)
    buckets = (words[0] % _BUCKET_COUNT + ranges % _BUCKETS_PER_TENSOR) % _BUCKET_COUNT
    sample = values[indexes].astype(np.float64)
    sample[~np.isfinite(sample)] = 0
    # arcsinh retains small values. A mask of -3.4e38 would otherwise absorb them in the sum.
    section["value"] += np.bincount(buckets, np.sign(words) * np.arcsinh(sample), _BUCKET_COUNT)
    np.bitwise_xor.at(section["tag"], buckets, (words >> 8).astype(np.uint16))


def _add_all_values(section: NDArray[Any], name: bytes, values: NDArray[Any], scale: float) -> None:
    starts = range(0, len(values), _CHUNK_SIZE)
    hasher = blake3(b"%d %s" % (len(values), name))
    words = np.frombuffer(hasher.digest(2 * (_BUCKET_COUNT + len(starts))), "<u2")
    section["tag"] ^= words[:_BUCKET_COUNT]
    for start, offset in zip(starts, words[_BUCKET_COUNT:].tolist(), strict=True):
        terms = values[start : start + _CHUNK_SIZE].astype(np.float64)
        if not -1 <= terms.min() <= terms.max() <= 1:  # Like arcsinh, but most chunks skip it.
            terms[~np.isfinite(terms)] = 0
            terms = np.clip(terms, -1, 1) * (1 + np.log(np.maximum(np.abs(terms), 1)))
        bins = _create_bin_table()[offset : offset + len(terms)]
        positive, negative = np.bincount(bins, terms, 2 * _BUCKET_COUNT).reshape(2, -1)
        section["value"] += scale * (positive - negative)


def get_sketched_shapes(model: Model) -> Shapes:
    return {item.name: item.shape for item in model.tensors if item.size and not item.is_integer}


def contains_shapes(outer: Shapes, inner: Shapes) -> bool:
    return all(
        name in outer
        and len(shape) == len(outer[name])
        and all(map(operator.le, shape, outer[name]))
        for name, shape in inner.items()
    )


def _crop_tensor(tensor: Tensor, shapes: Shapes) -> Tensor:
    shape = shapes.get(tensor.name, tensor.shape if tensor.is_integer else (0,))
    return dataclasses.replace(tensor, shape=shape, size=math.prod(shape))


def compute_model_sketch(model: Model, shapes: Shapes) -> bytes:
    """Sketch the tensors in `shapes`, each cropped to that shape.

    A tensor's term depends on its name and values, not on its dtype, its offset or metadata.
    """
    sketch, all_indexes = np.zeros(_SKETCH_SHAPE, _BUCKET), _list_sampled_indexes()
    statistic_flags = list_statistic_flags([_crop_tensor(item, shapes) for item in model.tensors])
    for tensor_index, tensor in enumerate(model.tensors):
        if tensor.name not in shapes:
            continue
        slices = tuple(slice(length) for length in shapes[tensor.name])
        values = model.get_values(tensor_index).reshape(tensor.shape)[slices].reshape(-1)
        indexes = all_indexes[: np.searchsorted(all_indexes, len(values))]
        name = tensor.name.encode(errors="replace")
        sampled, dense = sketch[int(statistic_flags[tensor_index])]
        _add_sampled_values(sampled, name, values, indexes)
        # Without the scale, a large frozen tensor's rounding would exceed a small tensor's step.
        _add_all_values(dense, name, values, math.sqrt(len(indexes) / len(values)))
    return sketch.tobytes()


def _compare_tags(first: bytes, second: bytes) -> NDArray[np.bool_]:
    tags = [np.frombuffer(item, _BUCKET)["tag"] for item in (first, second)]
    return np.asarray(tags[0] == tags[1]).reshape(_SKETCH_SHAPE)


def has_equal_layout(first: bytes, second: bytes) -> bool:
    return bool(_compare_tags(first, second).all())


def find_common_buckets(
    first: bytes, second: bytes, steps: Iterable[tuple[bytes, bytes]], *, prefers_dense: bool
) -> NDArray[np.bool_]:
    """Return a mask of the buckets that hold the same positions in both sketches.

    It omits the statistics if one of `steps` changes the weights, and none only the statistics.
    """
    buckets = _compare_tags(first, second)
    for sampled, dense in buckets:
        (sampled if prefers_dense and dense.all() else dense).fill(False)
    weight_buckets = buckets.flatten()
    weight_buckets[buckets[0].size :] = False
    steps = [step for step in steps if compute_sketch_distance(*step, buckets.flatten())]
    has_trained_weights = steps and all(
        compute_sketch_distance(*step, weight_buckets) for step in steps
    )
    return weight_buckets if has_trained_weights else buckets.flatten()


def find_dense_buckets(first: bytes, second: bytes, step: tuple[bytes, bytes]) -> NDArray[np.bool_]:
    """The mask is empty unless the layouts are equal."""
    return find_common_buckets(first, second, [step], prefers_dense=True) & has_equal_layout(
        first, second
    )


def is_step_covered(step: tuple[bytes, bytes], buckets: NDArray[np.bool_], min_count: int) -> bool:
    """False if sampled `buckets` miss the trained values, or hold too few to measure a distance."""
    if step[0] == step[1] or not buckets.reshape(_SKETCH_SHAPE)[:, 0].any():
        return True
    start, end = (np.array(_select_values(sketch, buckets)) for sketch in step)
    used_count = int(np.count_nonzero(end))
    return int(np.count_nonzero(start != end)) >= max(1, min(min_count, used_count))


def _select_values(sketch: bytes, buckets: NDArray[np.bool_]) -> list[float]:
    return list(np.frombuffer(sketch, _BUCKET)["value"][buckets].tolist())


def compute_sketch_norm(sketch: bytes, buckets: NDArray[np.bool_]) -> float:
    return math.hypot(*_select_values(sketch, buckets))


def compute_sketch_distance(first: bytes, second: bytes, buckets: NDArray[np.bool_]) -> float:
    return math.dist(_select_values(first, buckets), _select_values(second, buckets))


def compute_step_distance(
    first: tuple[bytes, bytes], second: tuple[bytes, bytes], buckets: NDArray[np.bool_]
) -> float:
    """Each step is the pair of sketches before and after it."""
    changes = [
        np.subtract(_select_values(end, buckets), _select_values(start, buckets))
        for start, end in (first, second)
    ]
    return math.dist(*changes)
