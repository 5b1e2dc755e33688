"""Undoes the changes of a failed call for which the state file has no values.

An added tensor normally stays, because a trainer may create it only once. If one holds NaN, all
submodules get their earlier attributes, so that the trainer creates it again.
"""

import gc
import logging
from collections.abc import Iterable, Sequence
from typing import Any

import torch

from secagg.adapters.pytorch_entries import ModuleEntries, is_dense_tensor
from secagg.adapters.pytorch_loading import widen_tensor

logger = logging.getLogger(__name__)

_REGISTRY_NAMES = {*vars(torch.nn.Module()), "_keys"}
"""PyTorch's own attributes, which it changes in place. `_keys` is that of a ParameterDict."""


class _AttributeSnapshot:
    """The class and the attributes of one submodule, by reference."""

    def __init__(self, owner: torch.nn.Module) -> None:
        self.owner, self._type, self._attributes = owner, type(owner), dict(vars(owner))
        self.parameters = dict(owner.named_parameters(recurse=False, remove_duplicate=False))
        self._registries: dict[str, Any] = {
            name: value.copy()
            for name, value in vars(owner).items()
            if name in _REGISTRY_NAMES and isinstance(value, dict | set)
        }

    def has_changed_hooks(self) -> bool:
        """A parametrization changes the class instead of adding a hook."""
        hooks = self._registries.get("_forward_pre_hooks")
        return type(self.owner) is not self._type or self.owner._forward_pre_hooks != hooks

    def restore_submodule(self, child_name: str) -> None:
        """Put back one child at its earlier index, and retain all others."""
        earlier, current = self._registries["_modules"], self.owner._modules
        children = current | {child_name: earlier[child_name]}
        current.clear()
        current.update({name: children[name] for name in earlier | children if name in children})

    def list_replaced_submodules(self) -> dict[str, torch.nn.Module | None]:
        """Return the present value of each child that was replaced or deleted."""
        earlier, current = self._registries.get("_modules", {}), self.owner._modules
        return {
            name: current.get(name) for name in earlier if current.get(name) is not earlier[name]
        }

    def restore_attributes(self) -> None:
        object.__setattr__(self.owner, "__class__", self._type)
        vars(self.owner).clear()
        vars(self.owner).update(self._attributes)
        for name, content in self._registries.items():
            self._attributes[name].clear()
            self._attributes[name].update(content)


class StructureRollback:
    """Create it before a call, and retain it until a call succeeds."""

    def __init__(self, module: torch.nn.Module, exclude: Sequence[str]) -> None:
        self._module = module
        entries = ModuleEntries(module, exclude)
        self._excluded_names = set(entries.excluded)
        self._lazy_tensors = {
            name: (value, type(value))
            for name, value in entries.state.items()
            if torch.nn.parameter.is_lazy(value)
        }
        self._initialized_names = entries.state.keys() - self._lazy_tensors.keys()
        self._snapshots = {name: _AttributeSnapshot(item) for name, item in module.named_modules()}
        self._removed_names: set[str] = set()
        self._snapshots_before_removal: list[_AttributeSnapshot] = []

    def undo_failed_call(self) -> None:
        state = self._module.state_dict()
        removed_names, self._removed_names = self._removed_names, set()
        nan_names = {
            name
            for name in state.keys() - self._initialized_names
            if is_dense_tensor(state[name]) and widen_tensor(state[name]).isnan().any()
        }
        if removed_names and removed_names.isdisjoint(state):
            # The trainer did not create them again, and may overwrite their values instead.
            for snapshot in self._snapshots_before_removal:
                snapshot.restore_attributes()
        elif nan_names and not _has_optimizer(self._list_added_parameters()):
            logger.warning("a failed call added %s with NaN; removing", sorted(nan_names)[:5])
            self._remove_additions()
            self._removed_names = nan_names - self._lazy_tensors.keys()
        else:
            lost_names = self._excluded_names - state.keys()
            for owner_name in {name.rpartition(".")[0] for name in lost_names}:
                if (earlier := self._snapshots.get(owner_name)) and earlier.has_changed_hooks():
                    earlier.restore_attributes()
            self._restore_submodules(lost_names)

    def _restore_submodules(self, lost_names: set[str]) -> None:
        """A new submodule with all saved entries stays, because an optimizer may refer to it."""
        earlier_ids = {id(snapshot.owner) for snapshot in self._snapshots.values()}
        for owner_name, snapshot in self._snapshots.items():
            for name, child in snapshot.list_replaced_submodules().items():
                prefix = f"{owner_name}.{name}.".removeprefix(".")
                affected_names = self._excluded_names if id(child) in earlier_ids else lost_names
                if any(item.startswith(prefix) for item in affected_names):
                    snapshot.restore_submodule(name)

    def _list_added_parameters(self) -> set[torch.nn.Parameter]:
        return set(self._module.parameters()).difference(
            *(snapshot.parameters.values() for snapshot in self._snapshots.values())
        )

    def _remove_additions(self) -> None:
        snapshots = self._snapshots.values()
        self._snapshots_before_removal = [_AttributeSnapshot(item.owner) for item in snapshots]
        for snapshot in snapshots:
            snapshot.restore_attributes()
        for tensor, lazy_type in self._lazy_tensors.values():
            tensor.data, tensor.grad = tensor.data.new_empty(0), None
            tensor.__class__ = lazy_type


def _has_optimizer(parameters: Iterable[torch.nn.Parameter]) -> bool:
    """An optimizer that outlives the call would retain a removed parameter, not its successor."""
    if not (parameter_ids := set(map(id, parameters))):
        return False
    gc.collect()
    return any(
        id(parameter) in parameter_ids
        for item in gc.get_objects()
        if issubclass(type(item), torch.optim.Optimizer)
        for group in getattr(item, "param_groups", ())
        for parameter in group["params"]
    )
