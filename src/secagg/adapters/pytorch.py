"""A `torch.nn.Module` as a trainer. Requires the extra `torch`.

The federated tensors are those of `state_dict()`: parameters and persistent buffers. Tensors that
occupy the same memory are tied, and the model file holds each such group once.
"""

import fnmatch
import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray
from safetensors.torch import load_file, save_file

from secagg.errors import ConfigurationError
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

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

    `module` may be on any device. Tensors whose names match a glob pattern of `exclude` are
    neither loaded nor uploaded.
    """

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        tensors = {name: _view_as_tensor(array) for name, array in model.items()}
        _load_tensors(module, tensors, exclude)
        result = fit(module, context)
        sample_count, metrics = _unpack_fit_result(result)
        # The copy lets the caller use `module` while the site uploads.
        state = module.state_dict()
        for name, tensor in tensors.items():
            tensor.copy_(state[name])
        return TrainResult(model, sample_count, metrics)

    return train


def save_model(
    module: torch.nn.Module, path: str | os.PathLike[str], *, exclude: Sequence[str] = ()
) -> None:
    """Write the model file for `secagg init --model`."""
    state = _select_tensors(module, exclude)
    tensors = {
        name: state[name].to("cpu").clone(memory_format=torch.contiguous_format)
        for name, *_ in _group_tied_names(state)
    }
    save_file(tensors, os.fspath(path))


def load_model(
    module: torch.nn.Module, path: str | os.PathLike[str], *, exclude: Sequence[str] = ()
) -> None:
    """Load a file from `secagg model get` into `module`."""
    _load_tensors(module, load_file(os.fspath(path)), exclude)


def _unpack_fit_result(result: Any) -> tuple[int, Mapping[str, Any]]:
    count, metrics = result if isinstance(result, tuple) and len(result) == 2 else (result, {})
    is_count = hasattr(count, "__index__") or (isinstance(count, float) and count.is_integer())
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
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def _select_tensors(module: torch.nn.Module, exclude: Sequence[str]) -> dict[str, torch.Tensor]:
    """Excluding one name of a tied tensor excludes all, or the tensor would still be uploaded."""
    state = {
        name: value
        for name, value in module.state_dict().items()
        if isinstance(value, torch.Tensor)
    }
    excluded_names = set()
    for pattern in [exclude] if isinstance(exclude, str) else exclude:
        if not (matches := fnmatch.filter(state, pattern)):
            raise ConfigurationError(f"exclude pattern {pattern!r} matches no key of state_dict()")
        excluded_names.update(matches)
    return {
        name: state[name]
        for names in _group_tied_names(state)
        if excluded_names.isdisjoint(names)
        for name in names
    }


def _group_tied_names(state: Mapping[str, torch.Tensor]) -> list[list[str]]:
    groups: dict[object, list[str]] = {}
    for name, tensor in state.items():
        # Sorted axes also identify a transposed view. Empty tensors all have the address 0.
        axes = tuple(sorted(zip(tensor.stride(), tensor.shape, strict=True)))
        key = (tensor.device, tensor.data_ptr() or name, tensor.dtype, axes)
        groups.setdefault(key, []).append(name)
    return list(groups.values())


def _load_tensors(
    module: torch.nn.Module, tensors: Mapping[str, torch.Tensor], exclude: Sequence[str]
) -> None:
    state = _select_tensors(module, exclude)
    missing_names = [
        names[0] for names in _group_tied_names(state) if tensors.keys().isdisjoint(names)
    ]
    unknown_names = sorted(tensors.keys() - state.keys())
    if missing_names or unknown_names:
        raise ConfigurationError(
            f"the module differs from the federation's model: only the module has "
            f"{missing_names[:5]}, only the model has {unknown_names[:5]}; use the architecture "
            "and the `exclude` that were passed to save_model, without a torch.compile or "
            "DataParallel wrapper"
        )
    for name, tensor in tensors.items():
        # load_state_dict casts silently, and the rounding error would enter the update.
        if (state[name].dtype, state[name].shape) != (tensor.dtype, tensor.shape):
            raise ConfigurationError(
                f"tensor {name!r} of the module has dtype {state[name].dtype} and shape "
                f"{tuple(state[name].shape)}, expected {tensor.dtype} and {tuple(tensor.shape)}"
            )
    module.load_state_dict(tensors, strict=False)
