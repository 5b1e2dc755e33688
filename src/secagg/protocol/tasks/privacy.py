"""A task's differential privacy: from a site's arrays to noisy integers, and from their sum back.

Each of the k arrays is clipped to its signed norm, and divided by that norm times sqrt(k). Together
they then have a norm of at most 1, and are treated like a job's update with `dp_clip_norm=1`. So
an upload costs the same as in a round with the same noise multiplier.

Invariant: the layout and the size of an upload follow from the signed request alone, and no result
of the site's function makes this module raise.
"""

import math
import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.evaluation import list_array_names
from secagg.protocol.kernel import SEED_BYTES
from secagg.protocol.membership import Policy
from secagg.protocol.privacy.gaussian import create_sampler
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.task_values import (
    ArraySpec,
    EncodedValues,
    Layout,
    decode_sums,
    encode_values,
    validate_layout,
)
from secagg.protocol.tasks.request import TaskRequest

_SUM_RANGE = 2**40
"""A slot holds far more. The sampler's largest deviation sets this limit."""

Arrays = dict[str, NDArray[np.float64]]
_Metric = dict[ArraySpec, float]
"""The clip norms of arrays that are scaled down by one factor, so that a site's ratio is kept."""


class ClippedValues(NamedTuple):
    layout: Layout
    arrays: Arrays
    """Their joint Euclidean norm is at most 1."""
    missing_arrays: Layout
    """Those that the function did not return in the signed shape. Their metrics are zeros."""


class NoisySums(NamedTuple):
    sums: Arrays
    deviations: dict[str, float]
    """By array: the standard deviation of the noise in each of its values."""


def _list_metrics(request: TaskRequest) -> list[_Metric]:
    metrics = []
    for item in request.privacy.clip_norms if request.privacy else ():
        name_lists = [
            list_array_names(item.name, model_index, is_ratio=len(item.norms) > 1)
            for model_index in range(len(request.models))
        ]
        for names in name_lists or [[item.name]]:
            specs = (ArraySpec(name, item.shape) for name in names)
            metrics.append(dict(zip(specs, item.norms, strict=True)))
    return metrics


def _compute_units(metrics: Sequence[_Metric]) -> dict[str, float]:
    """Return, by array, the value that becomes 1 in `ClippedValues.arrays`."""
    root = math.sqrt(sum(map(len, metrics)))
    return {spec.name: norm * root for metric in metrics for spec, norm in metric.items()}


def derive_private_layout(request: TaskRequest) -> Layout:
    specs = (spec for metric in _list_metrics(request) for spec in metric)
    validate_layout(layout := tuple(sorted(specs, key=lambda spec: spec.name)))
    return layout


def _derive_scale(policy: Policy, layout: Layout) -> PrivateScale:
    value_count = sum(spec.size for spec in layout)
    if (scale := PrivateScale.from_policy(policy, value_count, _SUM_RANGE)) is None:
        raise ProtocolError("the task does not require differential privacy")
    return scale


def _read_metric(metric: _Metric, arrays: Arrays) -> Arrays | None:
    """A ratio's denominator may be one number for all values of its numerator."""
    selected: Arrays = {}
    for spec in metric:
        array = arrays.get(spec.name)
        if array is None or not (array.shape == spec.shape or (selected and array.shape == ())):
            return None
        selected[spec.name] = np.broadcast_to(array, spec.shape)
    return selected


def clip_values(request: TaskRequest, values: EncodedValues | None) -> ClippedValues:
    """`values` is None if the function has failed. Arrays without a clip norm are dropped.

    A metric that is missing for one model is zeros for all, so that they cover the same sites.
    """
    decoded = decode_sums(*values) if values else {}
    arrays = {name: array.astype(np.float64) for name, array in decoded.items()}
    metrics, missing_arrays = _list_metrics(request), list[ArraySpec]()
    units, clipped = _compute_units(metrics), Arrays()
    selections = [_read_metric(metric, arrays) for metric in metrics]
    model_count = max(1, len(request.models))
    for index, (metric, selected) in enumerate(zip(metrics, selections, strict=True)):
        if selected is None:
            missing_arrays += metric
        start = index - index % model_count
        if selected is None or None in selections[start : start + model_count]:
            selected = {spec.name: np.zeros(spec.shape) for spec in metric}
        excesses = [
            math.sqrt(np.square(selected[spec.name]).sum()) / norm for spec, norm in metric.items()
        ]
        for name, array in selected.items():
            clipped[name] = array / (max(1.0, *excesses) * units[name])
    return ClippedValues(derive_private_layout(request), clipped, tuple(missing_arrays))


def encode_noisy_values(values: ClippedValues, policy: Policy) -> EncodedValues:
    """`policy` is the attempt's. Each call draws new noise, because two sums could cancel it.

    Every array holds integers, so no counter shows which sites returned floating-point values.
    """
    layout, scale = values.layout, _derive_scale(policy, values.layout)
    vector = np.concatenate([np.ravel(values.arrays[spec.name]) for spec in layout])
    rounded = np.rint(vector / scale.step)
    if not math.fsum(np.square(rounded)) <= scale.sensitivity**2:
        raise ValueError(f"the clipped values exceed sensitivity={scale.sensitivity}")
    integers = create_sampler(scale.deviation).draw_samples(os.urandom(SEED_BYTES), len(rounded))
    integers += rounded.astype(np.int64)
    parts = np.split(integers, np.cumsum([spec.size for spec in layout])[:-1])
    return encode_values(
        {spec.name: part.reshape(spec.shape) for spec, part in zip(layout, parts, strict=True)}
    )


def decode_noisy_sums(
    request: TaskRequest, policy: Policy, total: bytes, site_count: int
) -> NoisySums:
    """`total` is the sum of `site_count` results of `encode_noisy_values` under `policy`."""
    layout = derive_private_layout(request)
    scale, units = _derive_scale(policy, layout), _compute_units(_list_metrics(request))
    sums = {
        name: np.asarray(array.astype(np.float64) * (scale.step * units[name]))
        for name, array in decode_sums(layout, total).items()
    }
    deviation = math.sqrt(site_count) * scale.deviation * scale.step
    return NoisySums(sums, {name: deviation * units[name] for name in sums})
