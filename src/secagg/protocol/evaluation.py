"""An evaluator's metrics as the named arrays of one sum, and that sum as each model's metrics.

A ratio is summed as two arrays, and divided only afterwards. All models of an evaluation share the
sum, so they are compared on exactly the same sites. An array is named `INDEX/PART/METRIC`, where
INDEX is the model's and PART is `sum`, `numerator` or `denominator`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.task_values import (
    EncodedValues,
    InvalidValuesError,
    convert_to_array,
    encode_values,
    join_values,
    validate_name,
)

_MIN_DENOMINATOR_DEVIATIONS = 3
"""A noisy denominator that is nearer to 0 gives a ratio without any useful error estimate."""

_RATIO_SUFFIXES = (" (numerator)", " (denominator)")

MetricValue = int | float | list[Any] | None
"""None is a ratio whose denominator is 0 or mostly noise. A list is nested like its array."""


@dataclass(frozen=True, repr=False)
class Ratio:
    """A metric that is the sum of the sites' numerators, divided by that of their denominators."""

    numerator: Any
    denominator: Any


def encode_metrics(metrics: object) -> EncodedValues:
    """`metrics` is what an evaluator returned for one model."""
    if not isinstance(metrics, Mapping):
        raise InvalidValuesError(
            f"the evaluator returned {type(metrics).__name__}, expected a dictionary that maps "
            "names to sums, or to secagg.Ratio(numerator, denominator)"
        )
    arrays = {}
    for name, value in metrics.items():
        validate_name(name)
        if isinstance(value, tuple):
            raise InvalidValuesError(
                f"{name!r} is a tuple, expected secagg.Ratio(numerator, denominator) for a ratio, "
                "or a list for several sums"
            )
        if not isinstance(value, Ratio):
            arrays[f"sum/{name}"] = convert_to_array(name, value)
            continue
        numerator, denominator = _convert_ratio(name, value)
        arrays |= {f"numerator/{name}": numerator, f"denominator/{name}": denominator}
    return encode_values(arrays)


def _convert_ratio(name: str, ratio: Ratio) -> tuple[NDArray[Any], NDArray[Any]]:
    numerator = convert_to_array(name, ratio.numerator)
    denominator = convert_to_array(name, ratio.denominator)
    if denominator.shape not in ((), numerator.shape):
        raise InvalidValuesError(
            f"the denominator of {name!r} has shape {denominator.shape}, expected one number "
            f"or the numerator's shape {numerator.shape}"
        )
    return numerator, denominator


def encode_task_values(values: object) -> EncodedValues:
    """`values` is what a task's function returned. Each ratio becomes two arrays."""
    if not isinstance(values, Mapping):
        return encode_values(values)
    arrays = {name: value for name, value in values.items() if not isinstance(value, Ratio)}
    for name in values.keys() - arrays.keys():
        validate_name(name)
        for suffix, part in zip(_RATIO_SUFFIXES, _convert_ratio(name, values[name]), strict=True):
            if arrays.setdefault(name + suffix, part) is not part:
                raise InvalidValuesError(f"the name {name + suffix!r} is that of a ratio's part")
    return encode_values(arrays)


def add_quotients(sums: Mapping[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
    """Add each ratio of `encode_task_values` under its name. A denominator of 0 gives NaN."""
    quotients = {}
    for key, numerator in sums.items():
        name = key.removesuffix(_RATIO_SUFFIXES[0])
        denominator = sums.get(name + _RATIO_SUFFIXES[1])
        if name != key and denominator is not None and denominator.shape in ((), numerator.shape):
            quotients[name] = np.array(_divide_sums(numerator, denominator, 0.0), np.float64)
    return dict(sorted((quotients | dict(sums)).items()))


def join_model_metrics(results: Sequence[EncodedValues]) -> EncodedValues:
    """`results` are those of `encode_metrics`, in the order of the models."""
    return join_values({_get_prefix(index): result for index, result in enumerate(results)})


def list_array_names(metric: str, model_index: int, *, is_ratio: bool) -> list[str]:
    parts = ("numerator", "denominator") if is_ratio else ("sum",)
    return [f"{_get_prefix(model_index)}{part}/{metric}" for part in parts]


def compute_metrics(
    sums: Mapping[str, NDArray[Any]],
    model_index: int,
    deviations: Mapping[str, float] | None = None,
) -> dict[str, MetricValue]:
    """Return one model's metrics from the decoded sum of `join_model_metrics`.

    `deviations` are the standard deviations of the noise in a private sum, by array.
    """
    metrics: dict[str, MetricValue] = {}
    for name, (key, *other_keys) in _list_metrics(sums, model_index).items():
        metrics[name] = sums[key].tolist()
        for other_key in other_keys:
            deviation = deviations[other_key] if deviations else 0.0
            metrics[name] = _divide_sums(sums[key], sums[other_key], deviation)
    return metrics


def compute_metric_deviations(
    sums: Mapping[str, NDArray[Any]], model_index: int, deviations: Mapping[str, float]
) -> dict[str, MetricValue]:
    """Return the standard deviation of each metric's noise. A ratio's is a first-order estimate."""
    metrics: dict[str, MetricValue] = {}
    for name, (key, *other_keys) in _list_metrics(sums, model_index).items():
        metrics[name] = deviations[key]
        for other_key in other_keys:
            denominator, deviation = np.abs(sums[other_key]), deviations[other_key]
            ratio = sums[key] / np.maximum(denominator, deviation)
            error = np.hypot(deviations[key], ratio * deviation)
            metrics[name] = _divide_sums(error, denominator, deviation)
    return metrics


def _list_metrics(sums: Mapping[str, NDArray[Any]], model_index: int) -> dict[str, list[str]]:
    """Return the array names of each metric, sorted by the metric's name."""
    prefix, metrics = _get_prefix(model_index), {}
    for key, values in sums.items():
        part, _, name = key.removeprefix(prefix).partition("/")
        if key.startswith(prefix) and part in ("sum", "numerator"):
            metrics[name] = keys = list_array_names(name, model_index, is_ratio=part != "sum")
            if keys[-1] not in sums or sums[keys[-1]].shape not in ((), values.shape):
                raise ProtocolError(f"the ratio {name!r} has no matching denominator")
    return dict(sorted(metrics.items()))


def _divide_sums(
    numerator: NDArray[Any], denominator: NDArray[Any], denominator_deviation: float
) -> MetricValue:
    is_defined = (
        abs(denominator.astype(float)) > _MIN_DENOMINATOR_DEVIATIONS * denominator_deviation
    )
    quotient = numerator.astype(np.float64) / np.where(is_defined, denominator, 1).astype(float)
    value: MetricValue = np.where(is_defined, quotient, np.array(None)).tolist()
    return value


def _get_prefix(model_index: int) -> str:
    return f"{model_index:02d}/"
