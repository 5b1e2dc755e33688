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

MetricValue = int | float | list[Any] | None
"""None is a ratio whose denominator is 0. A list is nested like the evaluator's array."""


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
        numerator = convert_to_array(name, value.numerator)
        denominator = convert_to_array(name, value.denominator)
        if denominator.shape not in ((), numerator.shape):
            raise InvalidValuesError(
                f"the denominator of {name!r} has shape {denominator.shape}, expected one number "
                f"or the numerator's shape {numerator.shape}"
            )
        arrays |= {f"numerator/{name}": numerator, f"denominator/{name}": denominator}
    return encode_values(arrays)


def join_model_metrics(results: Sequence[EncodedValues]) -> EncodedValues:
    """`results` are those of `encode_metrics`, in the order of the models."""
    return join_values({_get_prefix(index): result for index, result in enumerate(results)})


def compute_metrics(sums: Mapping[str, NDArray[Any]], model_index: int) -> dict[str, MetricValue]:
    """Return one model's metrics from the decoded sum of `join_model_metrics`."""
    prefix = _get_prefix(model_index)
    metrics: dict[str, MetricValue] = {}
    for key, values in sums.items():
        part, _, name = key.removeprefix(prefix).partition("/")
        if key.startswith(prefix) and part == "sum":
            metrics[name] = values.tolist()
        elif key.startswith(prefix) and part == "numerator":
            denominator = sums.get(f"{prefix}denominator/{name}")
            if denominator is None or denominator.shape not in ((), values.shape):
                raise ProtocolError(f"the ratio {name!r} has no matching denominator")
            metrics[name] = _divide_sums(values, denominator)
    return dict(sorted(metrics.items()))


def _divide_sums(numerator: NDArray[Any], denominator: NDArray[Any]) -> MetricValue:
    is_defined = denominator != 0
    quotient = numerator.astype(np.float64) / np.where(is_defined, denominator, 1).astype(float)
    value: MetricValue = np.where(is_defined, quotient, np.array(None)).tolist()
    return value


def _get_prefix(model_index: int) -> str:
    return f"{model_index:02d}/"
