"""Flower's arrays, configuration and metrics as those of a trainer. Needs no Flower.

A safetensors file does not retain the order of its tensors, so a tensor's name holds its index:
`parameter_0003` in a parameter list, and `parameter_0003:KEY` in an `ArrayRecord` with names.
"""

import contextlib
import logging
import numbers
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.logs import warn_once
from secagg.protocol.evaluation import Ratio
from secagg.protocol.task_values import convert_to_array
from secagg.site.training import InvalidResultError, TrainContext, refuse_labels

logger = logging.getLogger(__name__)

Config = dict[str, bool | bytes | float | int | str]
ConfigSource = Config | Callable[[int], Config] | None
Arrays = dict[str, NDArray[Any]]
"""The content of an `ArrayRecord`, in its order. The keys of a list are "0", "1" and so on."""


def index_parameters(parameters: Sequence[NDArray[Any]]) -> Arrays:
    return {str(index): array for index, array in enumerate(parameters)}


def convert_to_model(arrays: Arrays) -> dict[str, NDArray[Any]]:
    """Copy, because clients often return views of live weights."""
    return {
        _format_name(index, key): np.array(array, order="C")
        for index, (key, array) in enumerate(arrays.items())
    }


def convert_to_arrays(model: Mapping[str, NDArray[Any]]) -> Arrays:
    names = {name.partition(":")[0]: name for name in model}
    prefixes = [_format_name(index, str(index)) for index in range(len(model))]
    if names.keys() != set(prefixes):
        unknown_names = sorted(model.keys() - {names.get(prefix) for prefix in prefixes})
        raise ConfigurationError(
            f"the model has tensors {unknown_names[:5]}, expected {prefixes[0]!r} and following; "
            "create the federation from a file that secagg.adapters.flower wrote"
        )
    arrays = {}
    for index, prefix in enumerate(prefixes):
        _, separator, key = names[prefix].partition(":")
        arrays[key if separator else str(index)] = model[names[prefix]]
    return arrays


def convert_trained_list(trained: Sequence[NDArray[Any]], base: Arrays) -> dict[str, NDArray[Any]]:
    if len(trained) != len(base):
        raise InvalidResultError(f"fit returned {len(trained)} arrays, expected {len(base)}")
    for key, array in zip(base, trained, strict=True):
        refuse_labels(key, array)
    return convert_to_model(dict(zip(base, trained, strict=True)))


def convert_trained_arrays(trained: Arrays, base: Arrays) -> dict[str, NDArray[Any]]:
    """Match an app's list by index, and its other arrays by key."""
    is_list = list(trained) == [str(index) for index in range(len(trained))]
    if trained.keys() == base.keys():
        if is_list and list(trained) != list(base):
            raise InvalidResultError(
                f"the reply is ambiguous: its keys {list(trained)[:5]} are both list indexes and "
                f"the model's keys {list(base)[:5]} in another order; reply with the received "
                "keys in the received order"
            )
        return convert_to_model({key: trained[key] for key in base})
    if not is_list:
        raise InvalidResultError(
            f"the reply lacks arrays {sorted(base.keys() - trained.keys())[:5]} and has unknown "
            f"arrays {sorted(trained.keys() - base.keys())[:5]}"
        )
    return convert_trained_list(list(trained.values()), base)


def create_round_config(
    round_keys: Sequence[str], config: ConfigSource, context: TrainContext
) -> Config:
    round_number = context.version + 1
    return {
        **dict.fromkeys(round_keys, round_number),
        **(config(round_number) if callable(config) else config or {}),
        **context.config,
    }


def convert_metrics(metrics: Mapping[str, Any]) -> dict[str, float]:
    """Retain each metric that is one number, also in an array or a tensor."""
    converted = {}
    for name, value in metrics.items():
        with contextlib.suppress(Exception):  # The conversion runs the value's own code.
            number = np.asarray(value.tolist() if hasattr(value, "tolist") else value).item()
            if isinstance(number, numbers.Real):
                converted[name] = float(number)
        if name not in converted and not isinstance(value, str | bytes):
            kind = type(value).__name__
            warn_once(
                logger, f"metric {name!r} of type {kind} is not one number, so it is not sent"
            )
    return converted


def create_evaluation_config(
    round_keys: Sequence[str], config: ConfigSource, context: TrainContext
) -> Config:
    """In Flower, the round that produced a model also evaluates it."""
    return create_round_config(round_keys, config, replace(context, version=context.version - 1))


def weight_metrics(count_name: str, count: Any, metrics: Mapping[str, Any]) -> dict[str, Any]:
    """Return `count` as a sum, and each other number or list as a mean that it weights."""
    count = convert_to_array(count_name, count)
    if count.shape != () or count < 0:
        raise InvalidResultError(f"{count_name} must be one number that is not negative")
    weighted: dict[str, Any] = {}
    for name, value in metrics.items():
        if not isinstance(value, str | bytes):
            # A mean over no examples is often NaN.
            values = convert_to_array(name, value) if count else np.zeros(np.shape(value))
            weighted[name] = Ratio(values * float(count), count)
    return weighted | {count_name: count}


def _format_name(index: int, key: str) -> str:
    return f"parameter_{index:04d}" + ("" if key == str(index) else f":{key}")
