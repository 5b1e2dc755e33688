"""Decides whether a module may train again in the process in which a call has failed.

`secagg site run` replaces that process, so this concerns only `Site.run`. There the next call loads
the base version and the saved state, and clears the gradients. It repairs nothing else: if the
failed call changed the module's structure, or an optimizer's state that is used again, the script
has to restart.
"""

import contextlib
import weakref
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from secagg.adapters.pytorch_entries import identify_storage, is_dense_tensor
from secagg.adapters.pytorch_layers import get_named_tensors
from secagg.site.trainer_state import CallOutcome, RestartRequiredError


def _describe_structure(module: torch.nn.Module) -> dict[str, object]:
    """Return, by name, the properties of submodules and tensors that loading does not restore."""
    structure: dict[str, object] = {
        name: (id(owner), type(owner), [*owner._forward_pre_hooks, *owner._forward_hooks])
        for name, owner in module.named_modules(remove_duplicate=False)
    }
    first_names: dict[object, str] = {}
    for index, (name, tensor) in enumerate(get_named_tensors(module).items()):
        # A trainer may assign a new tensor to a buffer, whereas an optimizer refers to a parameter.
        parameter = (id(tensor), tensor.requires_grad) * isinstance(tensor, torch.nn.Parameter)
        layout = None
        if is_dense_tensor(tensor):
            storage = (
                (identify_storage(tensor), tensor.storage_offset()) if tensor.numel() else name
            )
            layout = tensor.dtype, tensor.shape, first_names.setdefault(storage, name)
        structure[name] = index, parameter, layout
    return structure


class ReuseGuard:
    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._outcome = CallOutcome()
        """Of the site's call in which `fit` last ran."""
        self._has_raised = False
        self._is_incomplete = False
        """Whether `fit` has begun since the adapter last returned a result."""
        self._structure: dict[str, object] = {}
        """As it was before `fit` last ran."""
        self._structure_objects: list[object] = []
        """Keeps the IDs in `_structure` from being reused."""
        self._stepped_optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
        self._unusable_optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
        self._refusal: RestartRequiredError | None = None
        """Raised again after `fit`, which may catch it and skip the batch."""

    def prepare_call(self) -> bool:
        """Return whether the last `fit` failed, so that the saved state must be loaded again."""
        if self._has_raised or self._outcome.has_failed:
            # An interruption, as when `Site.run` returns, gives no reason to distrust a step.
            self._unusable_optimizers |= self._stepped_optimizers
        elif not self._is_incomplete:
            return False
        structure = _describe_structure(self._module)
        if changed_names := sorted(
            name
            for name in structure.keys() | self._structure.keys()
            if structure.get(name) != self._structure.get(name)
        ):
            raise RestartRequiredError(f"a failed call changed {changed_names[:5]} of the module")
        for _, parameter in self._module.named_parameters():
            gradient = parameter.grad
            if gradient is None or gradient.requires_grad or gradient.is_inference():
                parameter.grad = None
            else:
                gradient.zero_()  # In place, because a trainer may hold views of it.
        return True

    @contextlib.contextmanager
    def monitor_call(self, outcome: CallOutcome) -> Iterator[None]:
        """Encloses `fit` and the saving of its result."""
        self._outcome = outcome
        self._has_raised = False
        self._is_incomplete = True
        self._structure = _describe_structure(self._module)
        self._structure_objects = [
            *self._module.modules(),
            *(parameter for _, parameter in self._module.named_parameters()),
        ]
        self._stepped_optimizers.clear()
        self._refusal = None
        try:
            with register_optimizer_step_pre_hook(self._check_optimizer):
                yield
            if self._refusal is not None:
                raise self._refusal
        except Exception:
            self._has_raised = True
            raise
        self._is_incomplete = False

    def _check_optimizer(self, optimizer: Any, *_: object) -> None:
        """PyTorch calls this before every step in the process, also for another site's module."""
        if optimizer in self._stepped_optimizers:
            return
        parameter_ids = {id(item) for group in optimizer.param_groups for item in group["params"]}
        if parameter_ids.isdisjoint(map(id, self._structure_objects)):
            return
        if optimizer in self._unusable_optimizers and any(optimizer.state.values()):
            self._refusal = RestartRequiredError(
                f"a failed call changed the state of an optimizer ({type(optimizer).__name__}) "
                "that was not created or cleared inside fit"
            )
            raise self._refusal
        self._unusable_optimizers.discard(optimizer)
        self._stepped_optimizers.add(optimizer)
