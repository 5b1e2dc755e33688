"""The sizes of a site's result, and the check of those sizes against limits.

Only shapes and dtypes select the tensors of a size, never their names. docs/outliers.md states the
rule, and `size_report` derives the limits.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from decimal import ROUND_CEILING, Context
from enum import StrEnum

import numpy as np

from secagg.errors import SecaggError
from secagg.protocol.membership import Policy
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.update import Update

_SMALL_VECTOR_FRACTION = 1 / 3
_DIVERGENCE_RATIO = 10_000
_REGULAR_RATIO = 4
"""Both multiply a vector's scale, so a diverged change is at least 2,500 times a regular one."""


class Size(StrEnum):
    """All norms are Euclidean norms of the update. The values appear on the wire."""

    SAMPLE_COUNT = "sample_count"
    INTEGER_NORM = "integer_norm"
    LARGE_INTEGER_NORM = "integer_norm_without_small_vectors"
    FLOAT_NORM = "float_norm"
    LARGE_FLOAT_NORM = "float_norm_without_small_vectors"
    SMALLEST_RMS_CHANGE = "smallest_rms_change"
    """Among the floating-point tensors that the site changed."""
    DIVERGED_VECTOR_COUNT = "diverged_vector_count"
    """The small floating-point vectors whose update is thousands of times both their values and
    `LARGE_FLOAT_NORM`. Its limit is the median of `count_irregular_vectors`."""
    UPDATE_NORM = "update_norm"
    """Of all tensors. It has no measured limit, only the signed `max_update_norm`."""


Limits = dict[Size, float]
"""A size without an entry has no limit."""
NO_LIMITS: Limits = {}


class OutlierError(SecaggError):
    """The message is for the site's own log. It has two digits of the size, which is never sent."""

    def __init__(self, size: Size, limit: float, message: str) -> None:
        super().__init__(message)
        self.size, self.limit = size, limit


def measure_sizes(base: Model, update: Update, admitted_norm: float = 0.0) -> dict[Size, float]:
    """No vector whose update is within `admitted_norm` counts as diverged."""
    tensors, norms = base.tensors, update.norms
    integers = [index for index, tensor in enumerate(tensors) if tensor.is_integer]
    floats = [index for index, tensor in enumerate(tensors) if not tensor.is_integer]

    def compute_norm(indexes: Iterable[int]) -> float:
        return math.hypot(*(norms[index] for index in indexes))

    rms_changes = (
        norms[index] / math.sqrt(tensors[index].size) for index in floats if norms[index]
    )
    large_float_norm = compute_norm(_omit_small_vectors(tensors, floats))
    max_norm = max(_DIVERGENCE_RATIO * large_float_norm, admitted_norm)
    diverged_vector_count = sum(
        update.magnitudes[index] > _DIVERGENCE_RATIO * _measure_scale(base, index)
        for index in _list_small_float_vectors(tensors)
        if norms[index] > max_norm
    )
    return {
        Size.SAMPLE_COUNT: update.sample_count,
        Size.INTEGER_NORM: compute_norm(integers),
        Size.LARGE_INTEGER_NORM: compute_norm(_omit_small_vectors(tensors, integers)),
        Size.FLOAT_NORM: compute_norm(floats),
        Size.LARGE_FLOAT_NORM: large_float_norm,
        Size.SMALLEST_RMS_CHANGE: min(rms_changes, default=0.0),
        Size.DIVERGED_VECTOR_COUNT: diverged_vector_count,
        Size.UPDATE_NORM: math.hypot(*norms),
    }


def count_irregular_vectors(base: Model, update: Update) -> int:
    """Count the small floating-point vectors in which another site may have a very large update.

    This site either changes them by far more than their scale too, or has no input for them: a
    statistic without input stays unchanged or decays toward zero. A site with more diverged
    vectors than this count therefore diverges in one that this site updates regularly.
    """

    def is_irregular(index: int) -> bool:
        if not 0 < update.magnitudes[index] <= _REGULAR_RATIO * _measure_scale(base, index):
            return True
        tensor = base.tensors[index]
        for segment in base.iterate_segments(
            tensor.vector_offset, tensor.vector_offset + tensor.size
        ):
            values, changes = base.get_segment(segment).astype(np.float64), np.empty(segment.size)
            update.read_segment(segment, changes)
            if (np.abs(values + changes) > np.abs(values)).any():
                return False
        return True

    with np.errstate(over="ignore", invalid="ignore"):
        return sum(map(is_irregular, _list_small_float_vectors(base.tensors)))


def _measure_scale(base: Model, index: int) -> float:
    """Return the tensor's largest absolute value, but at least 1."""
    return max(1.0, float(np.abs(base.get_values(index)).max()))


def _list_small_float_vectors(tensors: Sequence[Tensor]) -> list[int]:
    floats = [index for index, tensor in enumerate(tensors) if not tensor.is_integer]
    large_indexes = set(_omit_small_vectors(tensors, floats))
    return [index for index in floats if tensors[index].size and index not in large_indexes]


def _omit_small_vectors(tensors: Sequence[Tensor], indexes: Sequence[int]) -> list[int]:
    """Small vectors include statistics, whose large updates would hide a bug in the weights."""
    vector_sizes = {
        index: tensors[index].size
        for index in indexes
        if tensors[index].size in (0, 1, *tensors[index].shape)
    }
    max_total = _SMALL_VECTOR_FRACTION * sum(tensors[index].size for index in indexes)
    sizes = sorted(vector_sizes.values())
    totals = zip(sizes, itertools.accumulate(sizes), strict=True)
    min_large_size = next((size for size, total in totals if total > max_total), math.inf)
    return [index for index in indexes if vector_sizes.get(index, math.inf) >= min_large_size]


def get_admitted_size(size: Size, policy: Policy) -> float:
    """Return the signed value below which no measured limit of `size` applies, or 0."""
    if size is Size.DIVERGED_VECTOR_COUNT:
        return 0.0  # `measure_sizes` applies `admitted_update_norm` to each vector.
    is_count = size is Size.SAMPLE_COUNT
    return (policy.admitted_sample_count if is_count else policy.admitted_update_norm) or 0.0


def describe_remedy(size: Size) -> str:
    name = "admitted_sample_count" if size is Size.SAMPLE_COUNT else "admitted_update_norm"
    if size is Size.UPDATE_NORM:
        name = "max_update_norm"
    return f"check the site's trainer; if its result is correct, the authority can raise {name}"


def _describe_size(size: Size, sizes: Limits) -> str:
    """Round upward, so that a signed limit of this value admits the result."""
    rounded_size = Context(prec=2, rounding=ROUND_CEILING).create_decimal(sizes[size])
    return f"{size}={float(rounded_size):g}"


def _describe_excess(size: Size, limit: float, sizes: Limits) -> str:
    cause = (
        f"which is thousands of times that of a typical site: it has {_describe_size(size, sizes)}"
    )
    if size is Size.DIVERGED_VECTOR_COUNT:
        cause = (
            "so it changed a small vector, such as a running mean, thousands of times more than a "
            f"typical site: it has {_describe_size(Size.FLOAT_NORM, sizes)}"
        )
    return f"its {size} exceeds the limit of {limit:.3g}, {cause}; {describe_remedy(size)}"


def validate_sizes(base: Model, update: Update, limits: Limits, policy: Policy) -> None:
    """Raise OutlierError if `update` exceeds a signed maximum or one of the measured `limits`."""
    sizes = measure_sizes(base, update, get_admitted_size(Size.FLOAT_NORM, policy))
    for size, name, maximum in (
        (Size.SAMPLE_COUNT, "max_sample_count", policy.max_sample_count),
        (Size.UPDATE_NORM, "max_update_norm", policy.max_update_norm),
    ):
        if maximum is not None and sizes[size] > maximum:
            raise OutlierError(
                size,
                maximum,
                f"the result exceeds the signed limit {name}={maximum:g}: "
                f"it has {_describe_size(size, sizes)}",
            )
    for size in Size:
        limit = max(limits.get(size, math.inf), get_admitted_size(size, policy))
        if sizes[size] > limit:
            raise OutlierError(size, limit, _describe_excess(size, limit, sizes))
