"""A Flower `NumPyClient` as a trainer.

The adapter calls the client's methods directly. It starts no part of Flower's runtime, which is
what sends Flower's telemetry. A tensor's name holds its index in Flower's parameter list, because
a safetensors file does not retain the order of its tensors.
"""

import numbers
import os
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import save_file

from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import Model
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult
from secagg.storage.blobs import map_file

# For client code that imports and starts Flower's runtime later, here or in a child process.
os.environ.setdefault("FLWR_TELEMETRY_ENABLED", "0")

Config = dict[str, bool | bytes | float | int | str]
Parameters = list[NDArray[Any]]


class NumPyClient(Protocol):
    def get_parameters(self, config: Config) -> Parameters: ...

    def fit(self, parameters: Parameters, config: Config) -> tuple[Parameters, int, Config]: ...


def create_trainer(
    client: NumPyClient, *, config: Config | Callable[[int], Config] | None = None
) -> Trainer:
    """Return a trainer that calls `client.fit`.

    `config` is a dictionary or, like Flower's `on_fit_config_fn`, a function of the round number.
    It extends the keys `server_round` and `current_round`, which are the base version plus 1.
    """
    client = _unwrap_client(client)

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        round_number = context.version + 1
        fit_config: Config = {"server_round": round_number, "current_round": round_number}
        fit_config |= config(round_number) if callable(config) else config or {}
        result = client.fit(_list_parameters(model), fit_config)
        if not isinstance(result, tuple) or len(result) != 3:
            raise InvalidResultError("fit must return (parameters, num_examples, metrics)")
        parameters, sample_count, metrics = result
        if len(parameters) != len(model):
            raise InvalidResultError(
                f"fit returned {len(parameters)} arrays, expected {len(model)}"
            )
        numeric_metrics = {
            name: float(value) for name, value in metrics.items() if isinstance(value, numbers.Real)
        }
        return TrainResult(_copy_to_model(parameters), sample_count, numeric_metrics)

    return train


def save_model(client: NumPyClient, path: str | os.PathLike[str]) -> None:
    """Write the client's initial parameters as the model file for `secagg init --model`."""
    parameters = _unwrap_client(client).get_parameters({})
    if len(parameters) == 0:
        raise ConfigurationError(
            "get_parameters returned 0 arrays; implement it, or call save_parameters"
        )
    save_parameters(parameters, path)


def save_parameters(parameters: Sequence[NDArray[Any]], path: str | os.PathLike[str]) -> None:
    """Like `save_model`, from the `initial_parameters` of a Flower strategy as arrays."""
    save_file(_copy_to_model(parameters), os.fspath(path))


def load_parameters(path: str | os.PathLike[str]) -> Parameters:
    """Return the parameter list in a file from `secagg model get`."""
    return _list_parameters(Model(map_file(Path(path))).copy_arrays())


def _unwrap_client(client: NumPyClient) -> NumPyClient:
    """A `client_fn` returns `NumPyClient.to_client()`, which holds the client."""
    client = getattr(client, "numpy_client", client)
    if isinstance(client, type) or not callable(getattr(client, "fit", None)):
        raise ConfigurationError(f"client={client!r} is invalid: expected a NumPyClient instance")
    return client


def _list_names(parameters: Collection[object]) -> list[str]:
    return [f"parameter_{index:04d}" for index in range(len(parameters))]


def _copy_to_model(parameters: Sequence[NDArray[Any]]) -> dict[str, NDArray[Any]]:
    """Clients often return views of live weights, and safetensors ignores strides."""
    return {
        name: np.array(array, order="C")
        for name, array in zip(_list_names(parameters), parameters, strict=True)
    }


def _list_parameters(model: Mapping[str, NDArray[Any]]) -> Parameters:
    names = _list_names(model)
    if unknown_names := sorted(model.keys() - set(names)):
        raise ConfigurationError(
            f"the model has tensors {unknown_names[:5]}, expected {names[0]!r} and following; "
            "create the federation from a file that secagg.adapters.flower.save_model wrote"
        )
    return [model[name] for name in names]
