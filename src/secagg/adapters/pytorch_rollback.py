"""Undoes the changes of a failed call for which the state file has no values.

An added tensor stays, even with NaN, because a trainer may create it only once.
"""

from collections.abc import Sequence
from typing import Any

import torch

from secagg.adapters.pytorch_entries import ModuleEntries

_REGISTRY_NAMES = {*vars(torch.nn.Module()), "_keys"}
"""PyTorch's own attributes, which it changes in place. `_keys` is that of a ParameterDict."""


class _AttributeSnapshot:
    """The class and the attributes of one submodule, by reference."""

    def __init__(self, owner: torch.nn.Module) -> None:
        self.owner, self._type, self._attributes = owner, type(owner), dict(vars(owner))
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
        self._names = set(entries.state)
        self._dtypes = {name: tensor.dtype for name, tensor in entries.federated.items()}
        self._snapshots = {name: _AttributeSnapshot(item) for name, item in module.named_modules()}

    def undo_failed_call(self) -> None:
        lost_names = self._names - self._module.state_dict().keys()
        for owner_name in {name.rpartition(".")[0] for name in lost_names}:
            if (earlier := self._snapshots.get(owner_name)) and earlier.has_changed_hooks():
                earlier.restore_attributes()
        self._restore_submodules(lost_names & self._excluded_names)
        self._restore_dtypes()
        self._clear_gradients()

    def _clear_gradients(self) -> None:
        """In place where PyTorch permits it, because a trainer may hold views of them."""
        for _, parameter in self._module.named_parameters():
            gradient = parameter.grad
            if gradient is None or gradient.requires_grad or gradient.is_inference():
                parameter.grad = None
            else:
                gradient.zero_()

    def _restore_dtypes(self) -> None:
        """Of federated tensors, whose values the base then replaces."""
        for name, tensor in (*self._module.named_parameters(), *self._module.named_buffers()):
            if tensor.dtype != self._dtypes.get(name, tensor.dtype):
                tensor.grad = None
                tensor.data = tensor.data.to(self._dtypes[name])

    def _restore_submodules(self, lost_names: set[str]) -> None:
        """A new submodule with all saved entries stays, because an optimizer may refer to it."""
        earlier_ids = {id(snapshot.owner) for snapshot in self._snapshots.values()}
        for owner_name, snapshot in self._snapshots.items():
            for name, child in snapshot.list_replaced_submodules().items():
                prefix = f"{owner_name}.{name}.".removeprefix(".")
                affected_names = self._excluded_names if id(child) in earlier_ids else lost_names
                if any(item.startswith(prefix) for item in affected_names):
                    snapshot.restore_submodule(name)
