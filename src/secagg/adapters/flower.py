"""A Flower `ClientApp`, `client_fn` or `NumPyClient` as a trainer or an evaluator.

The adapter calls the app or the client directly. It starts no part of Flower's runtime, which is
what sends Flower's telemetry. Only an app and an `ArrayRecord` need Flower to be installed.
"""

import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, TypeGuard, cast

from numpy.typing import NDArray

from secagg import model_files
from secagg.adapters.flower_values import (
    Arrays,
    Config,
    ConfigSource,
    convert_metrics,
    convert_to_arrays,
    convert_to_model,
    convert_trained_list,
    create_evaluation_config,
    create_round_config,
    index_parameters,
    weight_metrics,
)
from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import Model
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

if TYPE_CHECKING:
    from flwr.app import ArrayRecord

# For client code that imports and starts Flower's runtime later, here or in a child process.
os.environ.setdefault("FLWR_TELEMETRY_ENABLED", "0")

Parameters = list[NDArray[Any]]


class NumPyClient(Protocol):
    def get_parameters(self, config: Config) -> Parameters: ...

    def fit(self, parameters: Parameters, config: Config) -> tuple[Parameters, int, Config]: ...


def create_trainer(
    client: NumPyClient | Callable[..., Any],
    *,
    config: ConfigSource = None,
    run_config: Mapping[str, bool | float | int | str] | None = None,
    node_config: Mapping[str, bool | float | int | str] | None = None,
) -> Trainer:
    """Return a trainer that calls `client`: a `ClientApp`, a `client_fn` or a `NumPyClient`.

    `config` is sent with the model. It is a dictionary or, like Flower's `on_fit_config_fn`, a
    function of the round number, which is the base version plus 1. `run_config` and `node_config`
    fill an app's `Context`. `TrainContext.config` overrides entries of `config` and `run_config`.
    """
    if _is_app_or_client_fn(client):
        from secagg.adapters.flower_app import create_app_trainer

        return create_app_trainer(client, config, run_config or {}, node_config or {})
    numpy_client = _unwrap_client(client, has_context=bool(run_config or node_config))

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        base = convert_to_arrays(model)
        fit_config = create_round_config(["server_round", "current_round"], config, context)
        result = numpy_client.fit(list(base.values()), fit_config)
        if not isinstance(result, tuple) or len(result) != 3:
            raise InvalidResultError("fit must return (parameters, num_examples, metrics)")
        parameters, sample_count, metrics = result
        trained = convert_trained_list(list(parameters), base)
        return TrainResult(trained, sample_count, convert_metrics(metrics))

    return train


def create_evaluator(
    client: NumPyClient | Callable[..., Any],
    *,
    config: ConfigSource = None,
    run_config: Mapping[str, bool | float | int | str] | None = None,
    node_config: Mapping[str, bool | float | int | str] | None = None,
) -> Callable[[dict[str, NDArray[Any]], TrainContext], dict[str, Any]]:
    """Like `create_trainer`, for Flower's `evaluate`. The round number is the model's version.

    As in `FedAvg`, the loss and each numeric metric are weighted by the number of examples.
    """
    if _is_app_or_client_fn(client):
        from secagg.adapters.flower_app import create_app_evaluator

        return create_app_evaluator(client, config, run_config or {}, node_config or {})
    numpy_client = _unwrap_client(client, has_context=bool(run_config or node_config))
    method = getattr(numpy_client, "evaluate", None)
    # Flower's base class has a method that reports no examples.
    if method is None or getattr(method, "__module__", "").startswith("flwr."):
        raise ConfigurationError(f"{type(numpy_client).__name__} does not implement evaluate")

    def evaluate(model: dict[str, NDArray[Any]], context: TrainContext) -> dict[str, Any]:
        values = create_evaluation_config(["server_round", "current_round"], config, context)
        result = method(list(convert_to_arrays(model).values()), values)
        if not isinstance(result, tuple) or len(result) != 3:
            raise InvalidResultError("evaluate must return (loss, num_examples, metrics)")
        loss, example_count, metrics = result
        return weight_metrics("num_examples", example_count, {**metrics, "loss": loss})

    return evaluate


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
    model_files.save_model(convert_to_model(index_parameters(parameters)), path)


def save_arrays(record: "ArrayRecord", path: str | os.PathLike[str]) -> None:
    """Like `save_model`, from the `initial_arrays` of a Flower strategy."""
    arrays = {key: array.numpy() for key, array in record.items()}
    model_files.save_model(convert_to_model(arrays), path)


def load_parameters(path: str | os.PathLike[str]) -> Parameters:
    """Return the parameter list in a file from `secagg model get`."""
    return list(_read_arrays(path).values())


def load_arrays(path: str | os.PathLike[str]) -> "ArrayRecord":
    """Return a file from `secagg model get` with the keys and order that `save_arrays` received."""
    from secagg.adapters.flower_app import create_array_record

    return create_array_record(_read_arrays(path))


def _read_arrays(path: str | os.PathLike[str]) -> Arrays:
    return convert_to_arrays(Model(Path(path).read_bytes()).copy_arrays())


def _is_app_or_client_fn(client: object) -> TypeGuard[Callable[..., Any]]:
    return callable(client) and not isinstance(client, type) and not hasattr(client, "fit")


def _unwrap_client(client: object, *, has_context: bool = False) -> NumPyClient:
    """A `client_fn` returns `NumPyClient.to_client()`, which holds the client."""
    client = getattr(client, "numpy_client", client)
    if isinstance(client, type) or not callable(getattr(client, "fit", None)):
        raise ConfigurationError(f"client={client!r} is invalid: expected a NumPyClient instance")
    if has_context:
        raise ConfigurationError(
            "a NumPyClient has no Context for run_config or node_config; pass its client_fn"
        )
    return cast(NumPyClient, client)
