"""The model files that users supply: writing one, and reading one or a sharded checkpoint.

A sharded checkpoint is what Hugging Face's `save_pretrained` writes: several safetensors files, and
an index `NAME.safetensors.index.json` whose `weight_map` names the file of each tensor.
"""

import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import ArrayLike, NDArray

from secagg.configuration import read_text_file
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.vector.model import DTYPE_NAMES, Model
from secagg.storage.output_files import open_replacement

_INDEX_PATTERN = "*.safetensors.index*.json"
"""A variant, such as fp16, has its name before the last suffix."""
_SHARD_NAME = re.compile(r".*[-_.]\d+-of-(?P<count>\d+)\b.*")


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def save_model(arrays: Mapping[str, ArrayLike], path: str | os.PathLike[str]) -> None:
    """Write the model file for `secagg init --model` or `secagg model replace`.

    The arrays may have any memory order, strides and byte order. `safetensors.numpy.save_file`
    would silently permute the values of a transposed or Fortran-order array.
    """
    if not isinstance(arrays, Mapping):
        raise ConfigurationError(
            f"arrays has type {type(arrays).__name__}, expected a mapping of tensor names to "
            "arrays; for a torch.nn.Module, use secagg.adapters.pytorch.save_model"
        )
    data = _serialize_arrays(arrays)
    with open_replacement(Path(path)) as file:
        file.write(data)


def _serialize_arrays(arrays: Mapping[str, ArrayLike]) -> bytes:
    return safetensors.numpy.save({name: _convert_array(name, arrays[name]) for name in arrays})


def _convert_array(name: object, value: Any) -> NDArray[Any]:
    if not isinstance(name, str) or name == "__metadata__":
        raise ConfigurationError(f"tensor name {name!r} is invalid: expected another string")
    try:
        array = np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise ConfigurationError(f"tensor {name!r} is not a NumPy array: {error}") from None
    if array.dtype.name not in DTYPE_NAMES.values():
        raise ConfigurationError(
            f"tensor {name!r} has dtype {array.dtype}, expected one of {list(DTYPE_NAMES)}"
        )
    dtype = array.dtype if array.dtype.isnative else array.dtype.newbyteorder()
    return np.asarray(array, dtype, order="C")


def load_model(source: Path | Mapping[str, NDArray[Any]]) -> bytes:
    """Return one validated safetensors file. A path may name a checkpoint's directory or index."""
    description = f"model {source}" if isinstance(source, Path) else "the model"
    try:
        data = _read_path(source) if isinstance(source, Path) else _serialize_arrays(source)
        model = Model(data)
        np.empty(len(data), np.uint8)  # The library panics if it cannot allocate its copy.
        # Later versions keep this header, and the library's JSON parser is stricter than Python's.
        safetensors.deserialize(data)  # type: ignore[no-untyped-call]
    except OSError as error:
        is_shard = error.filename and Path(error.filename) != source
        name = f"{error.filename} of {description}" if is_shard else description
        raise ConfigurationError(f"cannot read {name}: {error.strerror}") from None
    except MemoryError:
        raise ConfigurationError(
            f"{description} does not fit in memory: checking it takes twice its size"
        ) from None
    except (ProtocolError, safetensors.SafetensorError) as error:
        raise ConfigurationError(
            f"cannot use {description}: {error}; save it with secagg.save_model, "
            "or with secagg.adapters.pytorch.save_model"
        ) from None
    if model.parameter_count == 0:
        raise ConfigurationError(f"{description} has 0 parameters, expected at least 1")
    for index, tensor in enumerate(model.tensors):
        if not np.isfinite(model.get_values(index)).all():
            raise ConfigurationError(
                f"tensor {tensor.name!r} of {description} contains NaN or infinity, "
                "expected finite values; omit a constant such as an attention mask from the model, "
                f"in PyTorch with exclude=[{tensor.name!r}]"
            )
    return data


def _read_path(path: Path) -> bytes:
    if path.is_dir():
        path = _find_checkpoint(path)
    if path.suffix == ".json":
        return _merge_shards(path)
    data = path.read_bytes()
    _refuse_shard(path)
    return data


def _find_checkpoint(directory: Path) -> Path:
    index_paths = sorted(directory.glob(_INDEX_PATTERN))
    shard_names = {name for path in index_paths for name in _read_index(path).values()}
    paths = index_paths + [
        path for path in sorted(directory.glob("*.safetensors")) if path.name not in shard_names
    ]
    if not index_paths and paths:
        _refuse_shard(paths[0])
    if len(paths) != 1:
        raise ConfigurationError(
            f"directory {directory} has the models {[path.name for path in paths[:5]]}, expected "
            "one safetensors file or index; pass the file itself"
        )
    return paths[0]


def _read_index(path: Path) -> dict[str, str]:
    try:
        weight_map = msgspec.json.decode(read_text_file(path), type=_Index).weight_map
    except (msgspec.DecodeError, RecursionError) as error:
        raise ConfigurationError(f"{path} is no index of a sharded checkpoint: {error}") from None
    for file_name in set(weight_map.values()):
        if Path(file_name).is_absolute() or ".." in Path(file_name).parts or "\0" in file_name:
            raise ConfigurationError(
                f"{path} names the shard {file_name!r}, expected a file in its own directory"
            )
    return weight_map


def _refuse_shard(path: Path) -> None:
    """A shard's header does not mark it, so only an index beside it or its name can."""
    for index_path in sorted(path.parent.glob(_INDEX_PATTERN)):
        try:
            file_names = set(_read_index(index_path).values())
        except (ConfigurationError, OSError):  # It may belong to another model.
            continue
        if path.name in file_names and len(file_names) > 1:
            raise ConfigurationError(
                f"{path} is one of {len(file_names)} shards of a checkpoint; pass {index_path}"
            )
    if (match := _SHARD_NAME.fullmatch(path.name)) and int(match["count"]) > 1:
        raise ConfigurationError(
            f"{path} is named like one of {int(match['count'])} shards of a checkpoint; pass the "
            "checkpoint's index, such as model.safetensors.index.json, or rename a whole model"
        )


def _merge_shards(index_path: Path) -> bytes:
    weight_map = _read_index(index_path)
    arrays: dict[str, NDArray[Any]] = {}
    for file_name in sorted(set(weight_map.values())):
        try:
            shard_arrays = Model((index_path.parent / file_name).read_bytes()).get_arrays()
        except ProtocolError as error:
            raise ConfigurationError(
                f"cannot use shard {file_name!r} of {index_path}: {error}"
            ) from None
        expected_names = {name for name, item in weight_map.items() if item == file_name}
        if shard_arrays.keys() != expected_names:
            raise ConfigurationError(
                f"shard {file_name!r} does not match {index_path}: it lacks the tensors "
                f"{sorted(expected_names - shard_arrays.keys())[:5]} and has the unlisted "
                f"tensors {sorted(shard_arrays.keys() - expected_names)[:5]}"
            )
        arrays |= shard_arrays
    # The library panics if it cannot allocate its result, which it may copy once.
    np.empty(2 * sum(array.nbytes for array in arrays.values()), np.uint8)
    return _serialize_arrays(arrays)
