"""A module's frozen tensors: which ones they are, and whether they hold the federation's values."""

import contextlib
import functools
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any

import torch
from numpy.typing import NDArray
from torch.optim.optimizer import register_optimizer_step_pre_hook

from secagg.adapters.pytorch_entries import ModuleEntries
from secagg.adapters.pytorch_loading import compute_checksum
from secagg.model_parts import match_frozen_patterns
from secagg.site.trainers.frozen_tensors import create_changed_error


def select_frozen_names(
    module: torch.nn.Module, entries: ModuleEntries, patterns: Sequence[str] | None
) -> list[str]:
    """Return the first name of each frozen tensor.

    Without `patterns`, these are the parameters with `requires_grad=False`. If no federated
    parameter requires a gradient, the flags carry no information, and nothing is frozen.
    """
    groups = entries.federated_groups
    if patterns is not None:
        matches = match_frozen_patterns(entries.federated, patterns)
        return [names[0] for names in groups if not matches.isdisjoint(names)]
    requires_grad = {
        name: parameter.requires_grad
        for name, parameter in module.named_parameters(remove_duplicate=False)
        if name in entries.federated
    }
    if not any(requires_grad.values()):
        return []
    return [names[0] for names in groups if all(requires_grad.get(name) is False for name in names)]


@contextlib.contextmanager
def disable_gradients(module: torch.nn.Module, frozen_names: Collection[str]) -> Iterator[None]:
    """Delete these parameters' gradients before each step, so that an optimizer skips them.

    `requires_grad` stays: without it, reentrant checkpointing would train no layer behind them.
    """
    parameters = [
        parameter
        for name, parameter in module.named_parameters(remove_duplicate=False)
        if name in frozen_names and parameter.requires_grad
    ]
    parameter_ids = set(map(id, parameters))

    def prepare_step(
        optimizer: torch.optim.Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
        """PyTorch calls this before every step in the process, also for another site's module."""
        groups = optimizer.param_groups if parameter_ids else []
        frozen = [item for group in groups for item in group["params"] if id(item) in parameter_ids]
        if not frozen:
            return None

        def delete_gradients() -> None:
            for parameter in frozen:
                parameter.grad = None

        def run_closure(closure: Callable[..., Any], /, *values: Any, **keywords: Any) -> Any:
            loss = closure(*values, **keywords)
            delete_gradients()
            return loss

        delete_gradients()
        if callable(closure := options.get("closure")):
            options = {**options, "closure": functools.partial(run_closure, closure)}
        elif len(arguments) == 2 and callable(arguments[1]):  # The first is the optimizer.
            arguments = (arguments[0], functools.partial(run_closure, arguments[1]))
        return arguments, options

    with register_optimizer_step_pre_hook(prepare_step):
        yield


class FrozenChecksums:
    """Compares a module with the frozen tensors by checksum, so no call copies a backbone."""

    def __init__(self) -> None:
        self._checksums: dict[str, tuple[NDArray[Any], object]] = {}
        """By name: the array of the last call, and its checksum."""

    def set_expected_values(
        self, arrays: Mapping[str, NDArray[Any]], tensors: Mapping[str, torch.Tensor]
    ) -> None:
        """`tensors` are views of `arrays`. An array that is read-only is hashed only once."""
        known = self._checksums
        self._checksums = {
            name: known[name]
            if name in known and known[name][0] is array and not array.flags.writeable
            else (array, compute_checksum(tensors[name]))
            for name, array in arrays.items()
        }

    def list_equal_names(self, state: Mapping[str, Any]) -> set[str]:
        return {
            name
            for name, (_, checksum) in self._checksums.items()
            if compute_checksum(state.get(name)) == checksum
        }

    def require_unchanged_values(self, state: Mapping[str, Any]) -> None:
        if changed_names := self._checksums.keys() - self.list_equal_names(state):
            raise create_changed_error(min(changed_names))
