"""Splits a model into its trained part and its frozen part, and joins the two again.

Each part is a safetensors file. The frozen part's bytes follow from its tensors alone, so a
replacement with the same frozen tensors is neither stored nor downloaded again. The trained part's
header names the frozen part's digest, so two models differ in the digest of their trained parts
whenever they differ at all.
"""

import fnmatch
import json
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import DTYPE_NAMES, Model
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, create_blob_ref

FROZEN_NAMES_KEY = "secagg.frozen"
"""In a file's metadata: the names of the frozen tensors, as a JSON array."""
_FROZEN_DIGEST_KEY = "secagg.frozen_digest"
_DTYPE_CODES = {name: code for code, name in DTYPE_NAMES.items()}
_HEADER_ALIGNMENT = 8


class ModelParts(NamedTuple):
    trained: BytesLike
    frozen: BytesLike | None = None

    def create_frozen_ref(self) -> BlobRef | None:
        return None if self.frozen is None else create_blob_ref(0, self.frozen)

    def describe_split(self) -> str:
        trained = Model(self.trained)
        if self.frozen is None:
            return f"All {trained.parameter_count:,} parameters are trained."
        frozen = Model(self.frozen)
        return (
            f"{trained.parameter_count:,} parameters in {len(trained.tensors)} tensor(s) are "
            f"trained, and {frozen.parameter_count:,} in {len(frozen.tensors)} are frozen "
            f"({len(self.frozen) / 1e6:,.1f} MB, which each site downloads once)."
        )


def _read_metadata(model: Model) -> dict[str, str]:
    return json.loads(bytes(model.data[8 : model.header_bytes])).get("__metadata__") or {}


def read_frozen_names(model: Model) -> set[str] | None:
    """Return the names that the file marks as frozen, or None if it has no such entry."""
    if (text := _read_metadata(model).get(FROZEN_NAMES_KEY)) is None:
        return None
    try:
        return msgspec.json.decode(text, type=set[str])
    except (msgspec.DecodeError, RecursionError) as error:
        raise ConfigurationError(
            f"the model's metadata entry {FROZEN_NAMES_KEY!r} is invalid: {error}"
        ) from None


def match_frozen_patterns(names: Collection[str], patterns: Sequence[str]) -> set[str]:
    """Return the `names` that match a glob pattern. Every pattern must match at least one."""
    frozen_names: set[str] = set()
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        if not (matches := [pattern] if pattern in names else fnmatch.filter(names, pattern)):
            raise ConfigurationError(
                f"frozen pattern {pattern!r} matches no tensor; the model has {sorted(names)[:5]}"
            )
        frozen_names.update(matches)
    return frozen_names


def split_model(
    data: BytesLike, patterns: Sequence[str] | None, default_names: Collection[str] = ()
) -> ModelParts:
    """Freeze the tensors that match `patterns`.

    If `patterns` is None, the file's metadata selects them, or else `default_names` does.
    """
    model = Model(data)
    arrays = model.get_arrays()
    if patterns is not None:
        names = match_frozen_patterns(arrays, patterns)
    else:
        marked_names = read_frozen_names(model)
        names = arrays.keys() & (default_names if marked_names is None else marked_names)
    metadata = _read_metadata(model)
    if not names and (metadata.get(FROZEN_NAMES_KEY, "[]") == "[]"):
        return ModelParts(data)
    trained_arrays = {name: values for name, values in arrays.items() if name not in names}
    if not any(values.size for values in trained_arrays.values()):
        raise ConfigurationError(
            f"all {model.parameter_count} parameters are frozen, expected at least 1 trained one"
        )
    frozen = None
    metadata[FROZEN_NAMES_KEY] = json.dumps(sorted(names))
    if names:
        frozen = b"".join(_iterate_file_chunks({name: arrays[name] for name in names}, {}))
        metadata[_FROZEN_DIGEST_KEY] = compute_digest(frozen).hex()
    return ModelParts(b"".join(_iterate_file_chunks(trained_arrays, metadata)), frozen)


def iterate_joined_chunks(trained: BytesLike, frozen: BytesLike) -> Iterator[BytesLike]:
    """Yield one file with all tensors, whose metadata marks the frozen ones."""
    trained_model = Model(trained)
    metadata = _read_metadata(trained_model)
    metadata.pop(_FROZEN_DIGEST_KEY, None)
    return _iterate_file_chunks(trained_model.get_arrays() | Model(frozen).get_arrays(), metadata)


def _iterate_file_chunks(
    arrays: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]
) -> Iterator[BytesLike]:
    """Yield a safetensors file without copying a value. Wide dtypes come first, for alignment.

    The library's writer would copy the tensors twice, and orders the metadata at random.
    """
    names = sorted(arrays, key=lambda name: (-arrays[name].itemsize, name))
    header: dict[str, object] = {"__metadata__": dict(sorted(metadata.items()))} if metadata else {}
    offset = 0
    for name in names:
        values = arrays[name]
        header[name] = {
            "dtype": _DTYPE_CODES[values.dtype.name],
            "shape": values.shape,
            "data_offsets": [offset, offset + values.nbytes],
        }
        offset += values.nbytes
    encoded = msgspec.json.encode(header)
    encoded += b" " * (-len(encoded) % _HEADER_ALIGNMENT)
    yield len(encoded).to_bytes(8, "little") + encoded
    for name in names:
        yield arrays[name].reshape(-1).view(np.uint8).data
