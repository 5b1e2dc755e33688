"""A `torch.nn.Module` as a trainer or an evaluator. Requires the extra `torch`.

The federated tensors are those of `state_dict()`: parameters and persistent buffers. Tensors that
occupy the same memory are tied, and the model file holds each such group once. Excluded entries
are saved in the site's directory after each call. Frozen tensors are loaded only where the module
differs from them, and are neither copied nor returned.
"""

import contextlib
import json
import os
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray
from safetensors.torch import load_file, save

from secagg.adapters.pytorch_entries import ModuleEntries
from secagg.adapters.pytorch_frozen import FrozenChecksums, disable_gradients, select_frozen_names
from secagg.adapters.pytorch_loading import load_tensors
from secagg.adapters.pytorch_reuse import ReuseGuard
from secagg.adapters.pytorch_state import ExcludedState
from secagg.configuration import get_job_directory, list_stored_jobs
from secagg.errors import ConfigurationError
from secagg.model_parts import FROZEN_NAMES_KEY
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name
from secagg.site.processes.trainer_host import require_finite_model
from secagg.site.trainer_state import PYTORCH_STATE_NAME, get_call_outcome
from secagg.site.training import (
    TRAINER_DIRECTORY_NAME,
    InvalidResultError,
    TrainContext,
    Trainer,
    TrainResult,
)
from secagg.storage.output_files import open_replacement

ModuleT = TypeVar("ModuleT", bound=torch.nn.Module)
FitResult = int | tuple[int, Mapping[str, float]]
"""The sample count, or the sample count and the metrics."""


def create_trainer(
    module: ModuleT,
    fit: Callable[[ModuleT, TrainContext], FitResult],
    *,
    exclude: Sequence[str] = (),
) -> Trainer:
    """Return a trainer that loads the base version into `module` and calls `fit` on it.

    `module` may be on any device. Entries whose names match a glob pattern of `exclude` are not
    federated. They are restored from `context.data_directory` after a restart or a failed call.
    """
    state = ExcludedState(module, exclude)
    guard = ReuseGuard(module)
    frozen = FrozenChecksums()

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        has_failed = guard.prepare_call()
        tensors = {name: _view_as_tensor(array) for name, array in model.items()}
        frozen.set_expected_values({name: model[name] for name in context.frozen_names}, tensors)
        model = {name: array for name, array in model.items() if name not in context.frozen_names}
        with _use_training_mode(module):
            load_tensors(module, tensors, exclude, frozen.list_equal_names(module.state_dict()))
            start = state.begin_call(context, has_failed=has_failed)
        with guard.monitor_call(get_call_outcome(context)):
            with disable_gradients(module, context.frozen_names):
                sample_count, metrics = _unpack_fit_result(fit(module, context))
            with _use_training_mode(module):
                entries = ModuleEntries(module, exclude)
                entries.validate_model(tensors)
                frozen.require_unchanged_values(entries.state)
                # The copy lets the caller use `module` while the site uploads.
                for name in model:
                    tensors[name].copy_(entries.federated[name].detach())
                if entries.excluded:
                    require_finite_model(model)
                    state.save_result(start, entries.excluded)
        return TrainResult(model, sample_count, metrics)

    return train


def create_evaluator(
    module: ModuleT,
    evaluate: Callable[[ModuleT, TrainContext], Mapping[str, Any]],
    *,
    exclude: Sequence[str] = (),
) -> Callable[[dict[str, NDArray[Any]], TrainContext], Mapping[str, Any]]:
    """Return an evaluator that loads each model into `module` and calls `evaluate` on it.

    `evaluate` runs in evaluation mode and without gradients. The entries that match `exclude` are
    those that the trainer's last successful call saved.
    """

    state = ExcludedState(module, exclude, is_evaluator=True)

    def evaluate_model(model: dict[str, NDArray[Any]], context: TrainContext) -> Mapping[str, Any]:
        tensors = {name: _view_as_tensor(array) for name, array in model.items()}
        with _use_training_mode(module):
            load_tensors(module, tensors, exclude)
            if exclude:
                state.load_state(context)
        module.eval()
        with torch.no_grad():
            return evaluate(module, context)

    return evaluate_model


def save_model(
    module: torch.nn.Module,
    path: str | os.PathLike[str],
    *,
    exclude: Sequence[str] = (),
    frozen: Sequence[str] | None = None,
) -> None:
    """Write the model file for `secagg init --model`.

    The file marks as frozen the entries that match a glob pattern of `frozen`, or by default the
    parameters with `requires_grad=False`.
    """
    with _use_training_mode(module):
        entries = ModuleEntries(module, exclude)
        tensors = {
            name: entries.federated[name].to("cpu").clone(memory_format=torch.contiguous_format)
            for name, *_ in entries.federated_groups
        }
    frozen_names = select_frozen_names(module, entries, frozen)
    with open_replacement(Path(path)) as file:
        file.write(save(tensors, {FROZEN_NAMES_KEY: json.dumps(sorted(frozen_names))}))


def load_model(
    module: torch.nn.Module,
    path: str | os.PathLike[str],
    *,
    exclude: Sequence[str] = (),
    data_directory: str | os.PathLike[str] | None = None,
    job: str | None = None,
) -> None:
    """Load a file from `secagg model get` into `module`.

    With a site's `TrainContext.data_directory`, also load the excluded entries that it trained.
    If that is `data/trainer` and other jobs have saved entries too, `job` must name the model's.
    """
    with _use_training_mode(module):
        load_tensors(module, load_file(os.fspath(path)), exclude)
        if data_directory is not None:
            directory = _select_state_directory(Path(data_directory), job)
            if ExcludedState(module, exclude).restore_entries(directory) is None:
                raise ConfigurationError(
                    f"data_directory={directory} holds no {PYTORCH_STATE_NAME}"
                )


@contextlib.contextmanager
def _use_training_mode(module: torch.nn.Module) -> Iterator[None]:
    """Entries are loaded and read in training mode. Each submodule then gets its own mode back.

    A layer may derive values when it enters evaluation mode, as one that merges LoRA weights does.
    """
    modes = [(item, getattr(item, "training", True)) for item in module.modules()]
    try:
        for item, _ in modes:  # Not from the root: an exported submodule refuses every `train`.
            if not getattr(item, "training", True):
                item.train(True)
        yield
    finally:
        for item, mode in modes:  # `train` sets the children too, and parents come first.
            if getattr(item, "training", True) != mode:
                item.train(mode)


def _select_state_directory(directory: Path, job: str | None) -> Path:
    """A model file does not name its job, and another job's entries may have the same shapes."""
    data_directory = directory.absolute().parent
    if directory.absolute().name != TRAINER_DIRECTORY_NAME:
        return directory
    if data_directory.parent.name == "jobs":
        if job is None:
            return directory
        data_directory = data_directory.parent.parent
    if job is not None:
        return get_job_directory(data_directory, validate_job_name(job)) / TRAINER_DIRECTORY_NAME
    jobs = [
        name
        for name in list_stored_jobs(data_directory)
        if (
            get_job_directory(data_directory, name) / TRAINER_DIRECTORY_NAME / PYTORCH_STATE_NAME
        ).exists()
    ]
    if set(jobs) - {DEFAULT_JOB}:
        raise ConfigurationError(
            f"the site of data_directory={directory} has saved entries of the jobs {jobs}; "
            "pass the model's job to load_model as job=NAME"
        )
    return directory


def _unpack_fit_result(result: Any) -> tuple[int, Mapping[str, Any]]:
    count, metrics = result if isinstance(result, tuple) and len(result) == 2 else (result, {})
    is_count = hasattr(count, "__index__") or (
        isinstance(count, float | np.floating) and count.is_integer()
    )
    if not is_count or not isinstance(metrics or {}, Mapping):
        raise InvalidResultError(
            f"fit must return sample_count or (sample_count, metrics), an integer and a "
            f"dictionary; it returned {type(result).__name__}"
        )
    return count, {
        name: value.detach() if isinstance(value, torch.Tensor) else value
        for name, value in (metrics or {}).items()
    }


def _view_as_tensor(array: NDArray[Any]) -> torch.Tensor:
    with warnings.catch_warnings():  # A frozen array is read-only, and its view is only read.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        if array.dtype == ml_dtypes.bfloat16:
            return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
        return torch.from_numpy(array)
