"""Which entries of a `state_dict()` are federated, which are tied and which stay at the site.

Every entry is either federated or excluded. One that cannot be averaged is refused by name.
"""

import fnmatch
from collections.abc import Mapping, Sequence
from typing import Any

import torch

from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import DTYPE_NAMES


class ModuleEntries:
    def __init__(self, module: torch.nn.Module, exclude: Sequence[str]) -> None:
        self.state: dict[str, Any] = module.state_dict()
        matches = _match_patterns(self.state, exclude)
        self.federated_groups: list[list[str]] = []
        """The names of each federated tensor. A tied tensor has several."""
        for names in _group_tied_names(self.state):
            if matches.isdisjoint(names):
                self.federated_groups.append(names)
            else:
                # One excluded name excludes all, or the tensor would still be uploaded.
                matches.update(names)
        self.excluded = {name: value for name, value in self.state.items() if name in matches}
        self.federated: dict[str, torch.Tensor] = {
            name: self.state[name] for names in self.federated_groups for name in names
        }
        _reject_unsupported_entries(self.federated)
        self._storage_names: dict[object, list[str]] = {}
        for name, value in self.state.items():
            if is_dense_tensor(value) and value.numel() > 0:
                self._storage_names.setdefault(identify_storage(value), []).append(name)
        self._reject_overlap()

    def list_views(self, name: str) -> list[str]:
        """Return the names of the non-empty tensors in the storage of `name`."""
        return self._storage_names.get(identify_storage(self.state[name]), [])

    def find_overlap(self, name: str, other_names: Sequence[str]) -> torch.Tensor:
        """Flag each element of `name` that shares a byte with one of its views `other_names`."""
        return _select_bytes(self._flag_bytes(other_names), self.state[name]).any(dim=-1)

    def _flag_bytes(self, names: Sequence[str]) -> torch.Tensor:
        flags = torch.zeros(self.state[names[0]].untyped_storage().nbytes(), dtype=torch.bool)
        for name in names:
            _select_bytes(flags, self.state[name]).fill_(True)
        return flags

    def validate_model(self, tensors: Mapping[str, torch.Tensor]) -> None:
        """`load_state_dict` and `copy_` would cast or broadcast silently."""
        missing_names = [
            names[0] for names in self.federated_groups if tensors.keys().isdisjoint(names)
        ]
        unknown_names = sorted(tensors.keys() - self.federated.keys())
        if missing_names or unknown_names:
            raise ConfigurationError(
                f"the module differs from the federation's model: only the module has "
                f"{missing_names[:5]}, only the model has {unknown_names[:5]}; use the "
                "architecture and the `exclude` that were passed to save_model, without a "
                "torch.compile or DataParallel wrapper"
            )
        for name, expected in tensors.items():
            actual = self.federated[name]
            if (actual.dtype, actual.shape) != (expected.dtype, expected.shape):
                raise ConfigurationError(
                    f"tensor {name!r} of the module has dtype {actual.dtype} and shape "
                    f"{tuple(actual.shape)}, expected {expected.dtype} and {tuple(expected.shape)}"
                    "; if the authority has replaced the model, build the module from the shapes "
                    "of the trainer's `model` argument"
                )

    def _reject_overlap(self) -> None:
        for names in self._storage_names.values():
            excluded_names = [name for name in names if name in self.excluded]
            if len(excluded_names) in (0, len(names)):
                continue
            is_excluded = self._flag_bytes(excluded_names)
            for name in names:
                if name in self.federated and _select_bytes(is_excluded, self.state[name]).any():
                    raise ConfigurationError(
                        f"federated tensor {name!r} overlaps the excluded {excluded_names[:5]} "
                        "in memory, so their values would be uploaded; exclude both or neither"
                    )


def is_dense_tensor(value: Any) -> bool:
    """Whether `value` is a tensor whose values are in its storage, at its strides."""
    return _describe_special_value(value) is None


def _describe_special_value(value: Any) -> str | None:
    if not isinstance(value, torch.Tensor):
        return f"a {type(value).__name__}"
    if torch.nn.parameter.is_lazy(value) or value.is_meta:
        return "uninitialized"
    if value.is_quantized:
        return "quantized"
    if value.is_nested:
        return "nested"
    if value.layout != torch.strided:
        return str(value.layout)
    if type(value).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:
        return f"a {type(value).__name__}"
    return None


def _reject_unsupported_entries(entries: Mapping[str, Any]) -> None:
    causes = []
    for name, value in entries.items():
        description = _describe_special_value(value)
        if not description and str(value.dtype).removeprefix("torch.") not in DTYPE_NAMES.values():
            description = str(value.dtype)
        if description:
            causes.append(f"{name!r} is {description}")
    if causes:
        raise ConfigurationError(
            f"{len(causes)} entries of state_dict() cannot be averaged: {', '.join(causes[:5])}; "
            "convert them to dense real tensors, or name them in `exclude` to keep them at the site"
        )


def _match_patterns(state: Mapping[str, Any], exclude: Sequence[str]) -> set[str]:
    names = set()
    for pattern in [exclude] if isinstance(exclude, str) else exclude:
        if not (matches := fnmatch.filter(state, pattern)):
            raise ConfigurationError(f"exclude pattern {pattern!r} matches no key of state_dict()")
        names.update(matches)
    return names


def _group_tied_names(state: Mapping[str, Any]) -> list[list[str]]:
    groups: dict[object, list[str]] = {}
    for name, value in state.items():
        key: object = name
        if is_dense_tensor(value) and value.numel() > 0:
            # Sorted axes also identify a transposed view.
            axes = tuple(sorted(zip(value.stride(), value.shape, strict=True)))
            key = (value.device, value.data_ptr(), value.dtype, axes)
        groups.setdefault(key, []).append(name)
    return list(groups.values())


def identify_storage(tensor: torch.Tensor) -> object:
    return tensor.device, tensor.untyped_storage().data_ptr()


def _select_bytes(flags: torch.Tensor, tensor: torch.Tensor) -> torch.Tensor:
    """`flags` has one element for each byte of the storage. Return those that `tensor` covers."""
    item_bytes = tensor.element_size()
    strides = [stride * item_bytes for stride in tensor.stride()]
    return flags.as_strided(
        (*tensor.shape, item_bytes), (*strides, 1), tensor.storage_offset() * item_bytes
    )
