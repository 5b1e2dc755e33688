"""A `torch.nn.Module` as a trainer. Requires the extra `torch`.

The federated tensors are those of `state_dict()`: parameters and persistent buffers. Tensors that
occupy the same memory are tied, and the model file holds each such group once. Excluded entries
are saved in the site's directory after each call.
"""

import io
import logging
import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray
from safetensors.torch import load_file, save_file

from secagg.adapters.local_state import StateFile, require_finite_model
from secagg.adapters.pytorch_entries import ModuleEntries, is_dense_tensor
from secagg.errors import ConfigurationError
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

logger = logging.getLogger(__name__)

_STATE_FILE_NAME = "pytorch-state.bin"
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
    state_file = StateFile(_STATE_FILE_NAME)
    last_completed: TrainContext | None = None

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        nonlocal last_completed
        directory = context.data_directory
        needs_restore = last_completed is None or last_completed.data_directory != directory
        last_completed = None
        tensors = {name: _view_as_tensor(array) for name, array in model.items()}
        entries = _load_tensors(module, tensors, exclude)
        if needs_restore and entries.excluded:
            if (data := state_file.read_state(directory)) is None:
                state_file.write_state(directory, _serialize_entries(entries.excluded))
            else:
                _restore_excluded(module, exclude, data, state_file, directory)
                entries = ModuleEntries(module, exclude)
        nan_names = _find_nan_names(entries.excluded)

        sample_count, metrics = _unpack_fit_result(fit(module, context))

        entries = ModuleEntries(module, exclude)
        entries.validate_model(tensors)
        # The copy lets the caller use `module` while the site uploads.
        for name, tensor in tensors.items():
            tensor.copy_(entries.federated[name].detach())
        if entries.excluded:
            require_finite_model(model)
            if diverged_names := sorted(_find_nan_names(entries.excluded) - nan_names):
                raise InvalidResultError(f"excluded tensors {diverged_names[:5]} hold NaN")
            state_file.write_state(directory, _serialize_entries(entries.excluded))
        last_completed = context
        return TrainResult(model, sample_count, metrics)

    return train


def save_model(
    module: torch.nn.Module, path: str | os.PathLike[str], *, exclude: Sequence[str] = ()
) -> None:
    """Write the model file for `secagg init --model`."""
    entries = ModuleEntries(module, exclude)
    tensors = {
        name: entries.federated[name].to("cpu").clone(memory_format=torch.contiguous_format)
        for name, *_ in entries.federated_groups
    }
    save_file(tensors, os.fspath(path))


def load_model(
    module: torch.nn.Module,
    path: str | os.PathLike[str],
    *,
    exclude: Sequence[str] = (),
    data_directory: str | os.PathLike[str] | None = None,
) -> None:
    """Load a file from `secagg model get` into `module`.

    With a site's `TrainContext.data_directory`, also load the excluded entries that it trained.
    """
    _load_tensors(module, load_file(os.fspath(path)), exclude)
    if data_directory is not None:
        state_file, directory = StateFile(_STATE_FILE_NAME), Path(data_directory)
        if (data := state_file.read_state(directory)) is None:
            raise ConfigurationError(f"data_directory={directory} holds no {_STATE_FILE_NAME}")
        _restore_excluded(module, exclude, data, state_file, directory)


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


def _load_tensors(
    module: torch.nn.Module, tensors: Mapping[str, torch.Tensor], exclude: Sequence[str]
) -> ModuleEntries:
    entries = ModuleEntries(module, exclude)
    entries.validate_model(tensors)
    entries = _replace_entries(module, entries, tensors, exclude)
    for name, expected in tensors.items():
        # Overlapping views are averaged separately, so their last bits may differ.
        has_views = len(tensors.keys() & entries.list_views(name)) > 1
        if not has_views and not _is_equal_tensor(entries.state[name], expected):
            raise ConfigurationError(
                f"tensor {name!r} differs from the value that load_state_dict received; "
                "a hook or an override of the module changes or ignores it"
            )
    return entries


def _replace_entries(
    module: torch.nn.Module,
    entries: ModuleEntries,
    values: Mapping[str, Any],
    exclude: Sequence[str],
) -> ModuleEntries:
    """Pass `load_state_dict` every entry, in the dictionary that `state_dict()` returned.

    That dictionary holds each submodule's version. Without it, or without one of its entries, a
    submodule assumes an old checkpoint and substitutes defaults.
    """
    entries.state.update(values)
    module.load_state_dict(entries.state, strict=False)
    return ModuleEntries(module, exclude)


def _is_equal_tensor(actual: Any, expected: Any) -> bool:
    if not (is_dense_tensor(actual) and is_dense_tensor(expected)):
        return False
    if (actual.dtype, actual.shape) != (expected.dtype, expected.shape):
        return False
    actual, expected = actual.cpu(), expected.cpu()
    return bool(
        torch.equal(actual, expected)
        or ((actual == expected) | (actual.isnan() & expected.isnan())).all()
    )


def _find_nan_names(entries: Mapping[str, Any]) -> set[str]:
    return {
        name for name, value in entries.items() if is_dense_tensor(value) and value.isnan().any()
    }


def _save_bytes(value: Any) -> bytes:
    torch.save(value, buffer := io.BytesIO())
    return buffer.getvalue()


def _load_bytes(data: bytes) -> Any:
    return torch.load(io.BytesIO(data), map_location="cpu", weights_only=True)


def _serialize_entries(entries: Mapping[str, Any]) -> bytes:
    """Refuse an entry now if it would fail to load after a restart."""
    for name, value in entries.items():
        if type(value) is not torch.Tensor:
            try:
                _load_bytes(_save_bytes(value))
            except Exception:  # Serialization runs the entry's own code.
                raise ConfigurationError(
                    f"excluded entry {name!r} cannot be saved; use tensors and built-in types, or "
                    "register its classes with torch.serialization.add_safe_globals"
                ) from None
    return _save_bytes(entries)


def _restore_excluded(
    module: torch.nn.Module,
    exclude: Sequence[str],
    data: bytes,
    state_file: StateFile,
    directory: Path | None,
) -> None:
    entries, saved = ModuleEntries(module, exclude), _load_bytes(data)
    if unknown_names := sorted(saved.keys() - entries.excluded.keys()):
        raise state_file.create_error(directory, f"{unknown_names[:5]} are no longer excluded")
    # An expanded tensor cannot be written, so a constant one is not.
    changed = {
        name: value
        for name, value in saved.items()
        if not _is_equal_tensor(entries.excluded[name], value)
    }
    try:
        entries = _replace_entries(module, entries, changed, exclude)
    except RuntimeError as error:
        raise state_file.create_error(directory, " ".join(str(error).split())) from error
    for name, value in changed.items():
        if is_dense_tensor(value) and not _is_equal_tensor(entries.state[name], value):
            raise state_file.create_error(
                directory, f"the module changes the dtype, shape or values of {name!r}"
            )
    logger.info("restored %d excluded entries of the module", len(saved))
