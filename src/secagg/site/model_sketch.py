"""A small random projection of a model, which approximately preserves distances between models."""

import math

import numpy as np
from blake3 import blake3

from secagg.protocol.vector.model import Model

_BUCKET_COUNT = 32
_MAX_VALUES_PER_TENSOR = 1024


def compute_model_sketch(model: Model) -> bytes:
    """A tensor's term depends on its name and values, not on its dtype, its offset or metadata."""
    sketch = np.zeros(_BUCKET_COUNT, "<f8")
    for tensor_index, tensor in enumerate(model.tensors):
        if tensor.is_integer or tensor.size == 0:
            continue
        count = min(tensor.size, _MAX_VALUES_PER_TENSOR)
        hasher = blake3(tensor.name.encode(errors="replace"))
        words = np.frombuffer(hasher.digest(8 * count), "<i8")
        indexes = np.arange(count) if count == tensor.size else (words >> 8) % tensor.size
        values = model.get_values(tensor_index)[indexes].astype(np.float64)
        values[~np.isfinite(values)] = 0
        with np.errstate(over="ignore", invalid="ignore"):
            sketch += np.bincount(words % _BUCKET_COUNT, np.sign(words) * values, _BUCKET_COUNT)
    return sketch.tobytes()


def compute_sketch_distance(first: bytes, second: bytes) -> float:
    """Return infinity if a sketch is empty."""
    if not first or not second:
        return math.inf
    return math.dist(np.frombuffer(first, "<f8").tolist(), np.frombuffer(second, "<f8").tolist())
