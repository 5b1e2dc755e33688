"""The sizes of a site's result, and the check of those sizes against limits.

Only shapes and dtypes select the tensors of a size, never their names. docs/outliers.md states the
rule, and `size_report` derives the limits.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from decimal import ROUND_CEILING, Context
from enum import StrEnum

from secagg.errors import SecaggError
from secagg.protocol.membership import Policy
from secagg.protocol.vector.model import Tensor
from secagg.protocol.vector.update import Update

_SMALL_VECTOR_FRACTION = 1 / 3


class Size(StrEnum):
    """All norms are Euclidean norms of the update. The values appear on the wire."""

    SAMPLE_COUNT = "sample_count"
    INTEGER_NORM = "integer_norm"
    LARGE_INTEGER_NORM = "integer_norm_without_small_vectors"
    FLOAT_NORM = "float_norm"
    LARGE_FLOAT_NORM = "float_norm_without_small_vectors"
    SMALLEST_RMS_CHANGE = "smallest_rms_change"
    """Among the floating-point tensors that the site changed."""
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


def measure_sizes(tensors: Sequence[Tensor], update: Update) -> dict[Size, float]:
    norms = update.norms
    integers = [index for index, tensor in enumerate(tensors) if tensor.is_integer]
    floats = [index for index, tensor in enumerate(tensors) if not tensor.is_integer]

    def compute_norm(indexes: Iterable[int]) -> float:
        return math.hypot(*(norms[index] for index in indexes))

    rms_changes = (
        norms[index] / math.sqrt(tensors[index].size) for index in floats if norms[index]
    )
    return {
        Size.SAMPLE_COUNT: update.sample_count,
        Size.INTEGER_NORM: compute_norm(integers),
        Size.LARGE_INTEGER_NORM: compute_norm(_omit_small_vectors(tensors, integers)),
        Size.FLOAT_NORM: compute_norm(floats),
        Size.LARGE_FLOAT_NORM: compute_norm(_omit_small_vectors(tensors, floats)),
        Size.SMALLEST_RMS_CHANGE: min(rms_changes, default=0.0),
        Size.UPDATE_NORM: math.hypot(*norms),
    }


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


def validate_sizes(
    tensors: Sequence[Tensor], update: Update, limits: Limits, policy: Policy
) -> None:
    """Raise OutlierError if `update` exceeds a signed maximum or one of the measured `limits`."""
    sizes = measure_sizes(tensors, update)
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
            raise OutlierError(
                size,
                limit,
                f"its {size} exceeds the limit of {limit:.3g}, which is thousands of times that "
                f"of a typical site: it has {_describe_size(size, sizes)}; {describe_remedy(size)}",
            )
