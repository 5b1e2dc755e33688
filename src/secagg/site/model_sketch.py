"""A small random projection of a model, which approximately preserves distances between models.

Each bucket sums values with random signs, and has a tag that identifies those positions, so it
compares models with equal tensor names and sizes. `value_histogram` compares any two models.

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
_SKETCH_SHAPE = (2, _BUCKET_COUNT)
"""The weights, then the statistics."""
SKETCH_BYTES = math.prod(_SKETCH_SHAPE) * _BUCKET.itemsize
_CHUNK_SIZE = 2**16
_MAX_UNSCALED_SIZE = 128


@functools.cache
def _create_bin_table() -> NDArray[np.intp]:
    """A bin is a bucket and a sign. Each chunk uses the window at its own offset."""
    data = blake3(b"secagg model sketch").digest(2 * _CHUNK_SIZE)
    return np.frombuffer(data, np.uint8).astype(np.intp) % (2 * _BUCKET_COUNT)


def _compute_scale(size: int) -> float:
    """Without it, a large frozen tensor's rounding would exceed a small tensor's step."""
    ratio = max(1, size / _MAX_UNSCALED_SIZE)
    return math.sqrt((1 + math.log(ratio)) / ratio)


def _add_all_values(section: NDArray[Any], name: bytes, values: NDArray[Any], scale: float) -> None:
    starts = range(0, len(values), _CHUNK_SIZE)
    hasher = blake3(b"%d %s" % (len(values), name))
    words = np.frombuffer(hasher.digest(2 * (_BUCKET_COUNT + len(starts))), "<u2")
    section["tag"] ^= words[:_BUCKET_COUNT]
    for start, offset in zip(starts, words[_BUCKET_COUNT:].tolist(), strict=True):
        terms = values[start : start + _CHUNK_SIZE].astype(np.float64)
        if not -1 <= terms.min() <= terms.max() <= 1:  # A mask of -3.4e38 would absorb the rest.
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
    sketch = np.zeros(_SKETCH_SHAPE, _BUCKET)
    statistic_flags = list_statistic_flags([_crop_tensor(item, shapes) for item in model.tensors])
    for tensor_index, tensor in enumerate(model.tensors):
        if tensor.name not in shapes:
            continue
        slices = tuple(slice(length) for length in shapes[tensor.name])
        values = model.get_values(tensor_index).reshape(tensor.shape)[slices].reshape(-1)
        name = tensor.name.encode(errors="replace")
        section = sketch[int(statistic_flags[tensor_index])]
        _add_all_values(section, name, values, _compute_scale(len(values)))
    return sketch.tobytes()


def has_equal_layout(first: bytes, second: bytes) -> bool:
    tags = [np.frombuffer(item, _BUCKET)["tag"] for item in (first, second)]
    return bool((tags[0] == tags[1]).all())


def find_common_buckets(
    first: bytes, second: bytes, steps: Iterable[tuple[bytes, bytes]]
) -> NDArray[np.bool_]:
    """Return a mask of the buckets to compare, which is empty unless the layouts are equal.

    It omits the statistics if one of `steps` changes the weights, and none only the statistics.
    """
    buckets = np.full(math.prod(_SKETCH_SHAPE), has_equal_layout(first, second))
    weight_buckets = buckets.copy()
    weight_buckets[_BUCKET_COUNT:] = False
    steps = [step for step in steps if compute_sketch_distance(*step, buckets)]
    has_trained_weights = steps and all(
        compute_sketch_distance(*step, weight_buckets) for step in steps
    )
    return weight_buckets if has_trained_weights else buckets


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
