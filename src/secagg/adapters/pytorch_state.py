"""A module's excluded entries in the site's state file.

The state is a dictionary of the entries by name. Its empty key, if present, names the tensors that
`fit` has created, removed, resized, cast or retied, so that a restart can tell those from a
changed module. Of names that the code ties and `fit` has untied, the earliest there gets the code's
tensor, to which an optimizer may refer. The dictionary's attribute `layers` holds what
`pytorch_layers` restores.
"""

import copy
import io
import logging
import tempfile
import weakref
from collections import OrderedDict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence, Set
from pathlib import Path
from typing import IO, Any, NamedTuple

import numpy as np
import torch
from torch.nn.utils.parametrize import is_parametrized

from secagg.adapters.divergence import ValueCounts, count_array_values, require_no_divergence
from secagg.adapters.pytorch_entries import ModuleEntries, is_dense_tensor
from secagg.adapters.pytorch_layers import (
    get_layer_sizes,
    get_named_tensors,
    is_expanded,
    list_aliased_names,
    list_computed_names,
    list_detached_names,
    list_layer_types,
    list_pruned_names,
    separate_memory,
    set_pruning,
    update_pruned_tensors,
)
from secagg.adapters.pytorch_loading import (
    copy_entry,
    is_equal_tensor,
    replace_entries,
    widen_tensor,
)
from secagg.errors import ConfigurationError
from secagg.site.processes.ranks import is_further_rank
from secagg.site.trainer_state import (
    PYTORCH_STATE_NAME,
    RestartRequiredError,
    StateFile,
    StateSource,
    get_state_directory,
    get_state_view,
)

logger = logging.getLogger(__name__)

_DYNAMIC_KEY = ""
_Registration = tuple[bool | None, str]
"""`requires_grad`, or None for a buffer, and the tensor's first name."""
_DELETED: _Registration = None, ""
"""Of an attribute that no longer exists, as opposed to one that is None."""
_COMPUTED: _Registration = False, ""
"""Of a former parameter that a forward hook computes, as after pruning or `weight_norm`."""


class _Summary(NamedTuple):
    layouts: dict[str, object]
    counts: dict[str, ValueCounts]


class CallStart(NamedTuple):
    """The excluded entries before `fit`, against which its changes are determined."""

    summary: _Summary
    registrations: dict[str, _Registration]
    tensors: dict[str, torch.Tensor]
    layer_types: dict[str, type]
    computed_names: set[str]
    names: set[str]


def count_saved_values(data: bytes) -> dict[str, ValueCounts]:
    return _summarize_entries(_load_bytes(data)).counts


def _summarize_entries(entries: Mapping[str, Any]) -> _Summary:
    return _Summary(
        {name: _get_layout(value) for name, value in entries.items() if is_dense_tensor(value)},
        dict(item for name, value in entries.items() for item in _count_values(name, value)),
    )


def _list_changed_names(before: _Summary, after: _Summary) -> set[str]:
    return {name for name, _ in before.layouts.items() ^ after.layouts.items()}


def _list_reordered_names(before: _Summary, after: _Summary) -> set[str]:
    old_names = (name for name in before.layouts if name in after.layouts)
    new_names = (name for name in after.layouts if name in before.layouts)
    return {old for old, new in zip(old_names, new_names, strict=True) if old != new}


def _get_layout(tensor: Any) -> object:
    return tensor.dtype, tensor.shape


def _count_values(
    name: str, value: Any, parent_ids: tuple[int, ...] = ()
) -> Iterator[tuple[str, ValueCounts]]:
    if is_dense_tensor(value):
        if value.is_floating_point() or value.is_complex():
            value = widen_tensor(value.detach())
            magnitude = float(value.abs().nan_to_num_(0, 0).max()) if value.numel() else 0.0
            counts = int(value.isnan().sum()), int(value.isinf().sum())
            yield name, ValueCounts(value.numel(), *counts, magnitude)
        else:
            yield name, ValueCounts(value.numel())
    elif isinstance(value, float | np.ndarray | np.inexact):
        if (array := np.asarray(value)).dtype.kind in "fc":
            yield name, count_array_values(array)
    elif isinstance(value, torch.Tensor) and "sparse" in str(value.layout):
        yield from _count_values(name, value.to_sparse().coalesce().values())
    elif id(value) not in parent_ids:
        items = value if isinstance(value, Mapping) else getattr(value, "__dict__", {})
        for key, item in enumerate(value) if isinstance(value, list | tuple) else items.items():
            yield from _count_values(f"{name}.{key}", item, (*parent_ids, id(value)))


class ExcludedState:
    """Saves and restores the entries of a PyTorch module that a site does not share.

    The adapter calls `begin_call` before each `fit`, and `save_result` after it has returned. The
    state file therefore holds the entries of the last successful call, from which a restarted
    process continues.
    """

    def __init__(
        self, module: torch.nn.Module, exclude: Sequence[str], *, is_evaluator: bool = False
    ) -> None:
        self._module, self._exclude = module, exclude
        self._is_evaluator = is_evaluator
        """Nothing saves an evaluator's changes of the layout, so `load_state` undoes them."""
        self._file = StateFile(PYTORCH_STATE_NAME)
        self._dynamic_tensors: dict[str, _Registration] = {}
        self._aliased_names: set[str] = set()
        """Of the tensors that shared memory before any call, as they may after a restart."""
        self._is_restored = False
        self._source: StateSource = None
        self._initial_file: IO[bytes] | None = None
        """The entries before the first call, for a state that lacks some of them."""
        self._lazy_values: dict[str, torch.Tensor | None] = {}
        """What each lazy entry was initialized to. None until then."""
        self._loaded_lazy_names: set[str] = set()
        self._empty_names: set[str] = set()
        """Of the parameters and buffers that were None before the first call."""

    def _select_tensors(self, names: Iterable[str]) -> dict[str, torch.Tensor]:
        tensors = get_named_tensors(self._module)
        return {name: tensors[name] for name in names if name in tensors}

    def begin_call(self, source: StateSource, *, has_failed: bool) -> CallStart:
        """Load the saved entries if the last `fit` `has_failed`, or if the module has others."""
        entries = ModuleEntries(self._module, self._exclude).excluded
        self._aliased_names |= list_aliased_names(self._select_tensors(entries))
        if (entries or self._dynamic_tensors) and (has_failed or not self._holds_state(source)):
            self.load_state(source)
            entries = ModuleEntries(self._module, self._exclude).excluded
        self._source = source
        return CallStart(
            _summarize_entries(entries),
            self._list_registrations(entries.keys(), ()),
            self._select_tensors(entries),
            list_layer_types(self._module),
            list_computed_names(self._module),
            set(entries),
        )

    def _holds_state(self, source: StateSource) -> bool:
        """A script may reuse the module for another job or site, or after `site state restore`."""
        if not self._is_restored or get_state_directory(source) != get_state_directory(
            self._source
        ):
            return False
        if is_further_rank():  # It writes no file, but each agent's calls have a view of their own.
            return get_state_view(source) == get_state_view(self._source)
        return self._file.read_digest(source) == self._file.last_digest

    def load_state(self, source: StateSource) -> None:
        """Give each entry its saved value, or its initial one if the state has none."""
        directory = get_state_directory(source)
        self._is_restored = False
        data = self._file.read_state(source)
        saved = OrderedDict() if data is None else _load_bytes(data)
        is_first_load = self._initial_file is None
        if is_first_load:
            entries = ModuleEntries(self._module, self._exclude).excluded
            file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115 - it outlives the call
            weakref.finalize(self, file.close)
            torch.save(self._collect_state(entries), file)
            self._initial_file = file
            if self._is_evaluator:
                self._watch_absent_entries(entries)
        elif isinstance(saved, OrderedDict):
            _require_same_layout(self._dynamic_tensors.keys() - saved.get(_DYNAMIC_KEY, {}).keys())
        if data is not None:
            del data
            for name in saved.keys() & self._lazy_values.keys():
                if self._lazy_values[name] is None:  # It will never have its initial value.
                    del self._lazy_values[name]
                    self._loaded_lazy_names.add(name)
            self._load_entries(directory, saved)
        if not is_first_load:
            self._load_initial_entries(saved.keys())
        self._is_restored = True

    def _watch_absent_entries(self, entries: Mapping[str, Any]) -> None:
        for prefix, owner in self._module.named_modules(remove_duplicate=False):
            for attribute, tensor in (*owner._parameters.items(), *owner._buffers.items()):
                name = f"{prefix}.{attribute}".removeprefix(".")
                if tensor is None:
                    self._empty_names.add(name)
                elif name in entries and torch.nn.parameter.is_lazy(tensor):
                    self._watch_lazy_tensor(owner, name, tensor)

    def _watch_lazy_tensor(self, owner: torch.nn.Module, name: str, tensor: torch.Tensor) -> None:
        """The hook follows the one that initializes `tensor`, and precedes any training of it."""

        def record_value(*_: object) -> None:
            if not torch.nn.parameter.is_lazy(tensor):
                handle.remove()
                if name in self._lazy_values:
                    self._lazy_values[name] = tensor.detach().to("cpu", copy=True)

        self._lazy_values[name] = None
        handle = owner.register_forward_pre_hook(record_value)

    def _restore_initial_layout(self, names: Set[str], initial: dict[str, Any]) -> None:
        """Undo an evaluator's changes of `names`, and add the lazy entries to `initial`."""
        tensors = self._module.state_dict(keep_vars=True)
        owners = dict(self._module.named_modules(remove_duplicate=False))
        for name in sorted(names):
            if name in self._lazy_values:
                if self._lazy_values[name] is None:  # The evaluator materialized it without a hook.
                    self._lazy_values[name] = tensors[name].detach().to("cpu", copy=True)
                initial[name] = self._lazy_values[name]
            elif (owner := owners.get(name.rpartition(".")[0])) is not None:
                registration = (None, name) if name in self._empty_names else _DELETED
                self._restore_layout(owner, name, initial.get(name), registration, tensors)

    def _load_initial_entries(self, saved_names: Set[str]) -> None:
        entries = ModuleEntries(self._module, self._exclude)
        names = {
            name
            for name, value in entries.excluded.items()
            if name not in saved_names and not torch.nn.parameter.is_lazy(value)
        }
        if not names or self._initial_file is None:
            return
        self._initial_file.seek(0)
        initial = _load_bytes(self._initial_file.read())
        if self._is_evaluator:
            self._restore_initial_layout(names - self._loaded_lazy_names, initial)
            entries = ModuleEntries(self._module, self._exclude)
            names &= entries.excluded.keys()
        _require_same_layout(names - initial.keys())
        values = {
            name: initial[name]
            for name in names
            if not is_equal_tensor(entries.excluded[name], initial[name])
        }
        replace_entries(self._module, entries, values, self._exclude)
        update_pruned_tensors(self._module, names, initial.layers["detached_names"])

    def save_result(self, start: CallStart, entries: Mapping[str, Any]) -> None:
        before, after = start.summary, _summarize_entries(entries)
        self._require_restorable_layers(start, entries.keys())
        require_no_divergence(before.counts, after.counts)
        names = _list_changed_names(before, after) | (self._dynamic_tensors.keys() & after.layouts)
        names |= self._list_retied_names(start, after.layouts.keys() & before.layouts)
        names |= _list_reordered_names(before, after)
        aliases = {
            name for name, (_, first_name) in self._dynamic_tensors.items() if name != first_name
        }
        tensors = get_named_tensors(self._module)
        replaced_names = {
            name for name, old in start.tensors.items() if tensors.get(name) is not old
        }
        defined_names = before.layouts.keys() - aliases - replaced_names
        self._dynamic_tensors |= self._list_registrations(names, defined_names)
        self._dynamic_tensors = dict(
            sorted(self._dynamic_tensors.items(), key=lambda item: item[0] in replaced_names)
        )
        state = self._collect_state(entries)
        self._file.serialize_state(self._source, lambda file: torch.save(state, file))

    def _require_restorable_layers(self, start: CallStart, names: Set[str]) -> None:
        """The file holds no code, so a new process has only the layers that the script builds."""
        names = start.names | set(names)
        layer_types = list_layer_types(self._module)
        changed_names = {
            owner_name
            for owner_name in {name.rpartition(".")[0] for name in names}
            if layer_types.get(owner_name) is not start.layer_types.get(owner_name)
        } | (names & (start.computed_names ^ list_computed_names(self._module)))
        if changed_names:
            raise ConfigurationError(
                f"fit added, removed or replaced the excluded submodule, parametrization or hook "
                f"of {sorted(changed_names)[:5]}, which a new process could not restore; build the "
                "module that way before create_trainer, or keep that layer outside the module "
                "and save it with secagg.save_state"
            )

    def _list_retied_names(self, start: CallStart, names: Set[str]) -> set[str]:
        """Return all names of each tensor that has gained or lost a name during the call."""
        before = {name: start.registrations[name][1] for name in names}
        after = {name: item[1] for name, item in self._list_registrations(names, ()).items()}
        moved_names = [name for name in names if before[name] != after[name]]
        first_names = {ties[name] for name in moved_names for ties in (before, after)}
        return {name for name in names if first_names & {before[name], after[name]}}

    def _list_registrations(
        self, names: Iterable[str], defined_names: Container[str]
    ) -> dict[str, _Registration]:
        """A tied name of `defined_names` comes first, because a restart has its tensor."""
        parameters = dict(self._module.named_parameters(remove_duplicate=False))
        tensors = get_named_tensors(self._module)
        owners = dict(self._module.named_modules(remove_duplicate=False))
        first_names: dict[int, str] = {}
        for name in sorted(tensors, key=lambda item: (item not in defined_names, item)):
            first_names.setdefault(id(tensors[name]), name)
        registrations = {}
        for name in sorted(names):
            owner_name, _, attribute = name.rpartition(".")
            requires_grad = parameters[name].requires_grad if name in parameters else None
            registration = requires_grad, first_names.get(id(tensors.get(name)), name)
            if (owner := owners.get(owner_name)) is None or not hasattr(owner, attribute):
                registration = _DELETED
            elif owner._forward_pre_hooks and torch.is_tensor(vars(owner).get(attribute)):
                registration = _COMPUTED
            registrations[name] = registration
        return registrations

    def _collect_state(self, entries: Mapping[str, Any]) -> dict[str, Any]:
        """Refuse an entry now if it would fail to load after a restart."""
        state: dict[str, Any] = OrderedDict()
        for name, value in entries.items():
            if torch.nn.parameter.is_lazy(value):
                continue
            try:
                # torch.save writes a view's whole storage, which may hold federated tensors.
                state[name] = value if _fills_storage(value) else copy_entry(value)
                if type(value) is not torch.Tensor:
                    _load_bytes(_save_bytes(state[name]))
            except Exception:  # Serialization runs the entry's own code.
                raise ConfigurationError(
                    f"excluded entry {name!r} cannot be saved; use tensors and built-in types, or "
                    "register its classes with torch.serialization.add_safe_globals"
                ) from None
        if self._dynamic_tensors:
            state[_DYNAMIC_KEY] = self._dynamic_tensors
        vars(state)["layers"] = self._describe_layers(entries.keys())
        return state

    def _describe_layers(self, names: Set[str]) -> dict[str, Any]:
        owner_names = {name.rpartition(".")[0] for name in names}
        owners = self._module.named_modules(remove_duplicate=False)
        aliased_names = list_aliased_names(self._select_tensors(names))
        return {
            "pruned_names": sorted(list_pruned_names(self._module) & self._dynamic_tensors.keys()),
            "detached_names": sorted(list_detached_names(self._module)),
            "separated_names": sorted(self._aliased_names - aliased_names),
            "sizes": {name: get_layer_sizes(item) for name, item in owners if name in owner_names},
        }

    def _restore_pruning(self, saved_names: Set[str], pruned_names: Set[str]) -> None:
        """Add or remove the hooks that `fit` has added or removed."""
        excluded_names = ModuleEntries(self._module, self._exclude).excluded.keys()
        for name in sorted(pruned_names & excluded_names):
            set_pruning(self._module, name, is_pruned=True)
        for name in list_pruned_names(self._module) & saved_names & self._dynamic_tensors.keys():
            if f"{name}_orig" in excluded_names:
                set_pruning(self._module, name, is_pruned=False)

    def restore_entries(self, directory: Path | None) -> set[str] | None:
        """Return the names of the saved entries, or None if there is no file."""
        if (data := self._file.read_state(directory)) is None:
            return None
        return self._load_entries(directory, _load_bytes(data))

    def _load_entries(self, directory: Path | None, saved: Any) -> set[str]:
        self._dynamic_tensors = saved.pop(_DYNAMIC_KEY, {})
        layers = getattr(saved, "layers", {})
        self._restore_pruning(saved.keys(), set(layers.get("pruned_names", ())))
        entries = ModuleEntries(self._module, self._exclude)
        dynamic_names = set(self._dynamic_tensors)
        registrations = self._dynamic_tensors
        owners = dict(self._module.named_modules(remove_duplicate=False))
        if not isinstance(saved, OrderedDict):  # Release 0.2.0 named none, so any buffer may be.
            for name, layout in _summarize_entries(saved).layouts.items():
                owner_name, _, attribute = name.rpartition(".")
                # The public iterators omit a buffer that is None.
                is_buffer = attribute in getattr(owners.get(owner_name), "_buffers", ())
                current = entries.state.get(name)
                if is_buffer and not (is_dense_tensor(current) and _get_layout(current) == layout):
                    self._dynamic_tensors[name] = None, name
                    dynamic_names.add(name)
        tensors = self._module.state_dict(keep_vars=True)
        dynamic_names -= entries.federated.keys()
        for name in sorted(dynamic_names & tensors.keys()):
            if registrations.get(name) == _COMPUTED:
                raise self._file.create_mismatch_error(
                    directory, f"the module lacks the hook that computes {name!r}"
                )
        first_names = {name: registrations[name][1] for name in self._dynamic_tensors}
        _drop_outdated_ties(tensors, first_names)
        for name in sorted((first_names.keys() & entries.state.keys()) - tensors.keys()):
            _split_shared_modules(self._module, name, first_names)
        owners = dict(self._module.named_modules(remove_duplicate=False))
        # A ParameterDict iterates in the order of insertion, which is that of `saved`.
        saved_names = [name for name in saved if name in dynamic_names]
        for name in sorted(dynamic_names - saved.keys()) + saved_names:
            owner = owners.get(name.rpartition(".")[0])
            if owner is not None and not name.endswith("_extra_state"):
                registration = registrations.get(name, (None, name))
                if _needs_resize(entries.state.get(name), saved.get(name)):
                    vars(owner).update(layers.get("sizes", {}).get(name.rpartition(".")[0], {}))
                self._restore_layout(owner, name, saved.get(name), registration, tensors)
        if isinstance(saved, OrderedDict):
            _restore_key_order(owners, list(saved), dynamic_names)
        entries = ModuleEntries(self._module, self._exclude)
        if unknown_names := sorted(saved.keys() - entries.excluded.keys()):
            raise self._file.create_mismatch_error(
                directory, f"{unknown_names[:5]} are no longer excluded, or not in the module"
            )
        excluded_tensors = self._select_tensors(entries.excluded)
        separate_memory(excluded_tensors, set(layers.get("separated_names", ())))
        changed = {
            name: value
            for name, value in saved.items()
            if not is_equal_tensor(entries.excluded[name], value)
        }
        # An expanded tensor cannot be written.
        separate_memory(
            excluded_tensors, {name for name in changed if is_expanded(excluded_tensors.get(name))}
        )
        entries = ModuleEntries(self._module, self._exclude)
        try:
            entries = replace_entries(self._module, entries, changed, self._exclude)
        except RuntimeError as error:
            cause = " ".join(str(error).split())
            raise self._file.create_mismatch_error(directory, cause) from error
        for name, value in saved.items():  # An entry can change through a tie.
            if is_dense_tensor(value) and not is_equal_tensor(entries.state[name], value):
                raise self._file.create_mismatch_error(
                    directory, f"the module changes the dtype, shape or values of {name!r}"
                )
        update_pruned_tensors(self._module, saved.keys(), layers.get("detached_names", ()))
        logger.info("restored %d excluded entries of the module", len(saved))
        return set(saved)

    def _restore_layout(
        self,
        owner: torch.nn.Module,
        name: str,
        saved: Any,
        registration: _Registration,
        tensors: dict[str, Any],
    ) -> None:
        """Give a tensor that `fit` changed its saved shape and dtype, or remove it.

        `tensors` holds the module's own tensors by name, and receives the new ones.
        """
        attribute, current = name.rpartition(".")[2], tensors.get(name)
        if current is not None and torch.nn.parameter.is_lazy(current) and is_dense_tensor(saved):
            current.materialize(saved.shape, dtype=saved.dtype)
        if not all(value is None or is_dense_tensor(value) for value in (current, saved)):
            return
        requires_grad, first_name = registration[0], registration[1] or name
        if saved is None:
            if registration == _DELETED:
                _delete_attribute(owner, attribute)
            elif is_parametrized(owner, attribute):
                return
            elif getattr(owner, attribute, None) is not None:
                setattr(owner, attribute, None)
        elif current is None or getattr(owner, attribute, None) is None:
            if first_name not in tensors:
                neighbors = [
                    *owner.parameters(),
                    *owner.buffers(),
                    *self._module.parameters(),
                    saved,
                ]
                tensor = saved.to(neighbors[0].device, copy=True)
                is_buffer = requires_grad is None and attribute not in owner._parameters
                tensors[first_name] = (
                    tensor if is_buffer else torch.nn.Parameter(tensor, requires_grad is not False)
                )
            _register_tensor(owner, attribute, tensors[first_name])
        elif _get_layout(current) != _get_layout(saved):
            # The tensor keeps its identity, to which an optimizer or a tied name may refer.
            current.data, current.grad = saved.to(current.device, copy=True), None


def _require_same_layout(changed_names: Set[str]) -> None:
    if changed_names:
        raise RestartRequiredError(
            f"an earlier call created, removed or resized {sorted(changed_names)[:5]} of the "
            "module, and the saved state of this call lacks that change"
        )


def _fills_storage(value: Any) -> bool:
    return (
        is_dense_tensor(value)
        and value.is_contiguous()
        and value.nbytes == value.untyped_storage().nbytes()
    )


def _needs_resize(current: Any, saved: Any) -> bool:
    return is_dense_tensor(saved) and not (
        is_dense_tensor(current) and current.shape == saved.shape
    )


def _drop_outdated_ties(tensors: dict[str, Any], first_names: Mapping[str, str]) -> None:
    """Remove from `tensors` each name whose tensor is not that of its saved first name alone."""
    claimed_ids = {id(tensor) for name, tensor in tensors.items() if name not in first_names}
    for name, first_name in first_names.items():
        if name == first_name and is_dense_tensor(tensor := tensors.get(name)):
            if id(tensor) in claimed_ids:
                del tensors[name]
            claimed_ids.add(id(tensor))
    for name, first_name in first_names.items():
        if first_name and name in tensors and tensors[name] is not tensors.get(first_name):
            del tensors[name]


def _split_shared_modules(root: torch.nn.Module, name: str, first_names: Mapping[str, str]) -> None:
    """Copy each submodule through which a new tensor for `name` would replace an untied one."""
    parts = name.split(".")
    for depth in range(1, len(parts)):
        owners = dict(root.named_modules(remove_duplicate=False))
        owner, suffix = owners.get(".".join(parts[:depth])), ".".join(parts[depth:])
        if owner is not None and any(
            item is owner and first_names.get(f"{path}.{suffix}") != first_names[name]
            for path, item in owners.items()
        ):
            duplicate = object.__new__(type(owner))
            for key, value in vars(owner).items():
                is_container = isinstance(value, dict | list | set)
                vars(duplicate)[key] = copy.copy(value) if is_container else value
            setattr(owners[".".join(parts[: depth - 1])], parts[depth - 1], duplicate)


def _restore_key_order(
    owners: Mapping[str, torch.nn.Module], saved_names: Sequence[str], changed_names: Iterable[str]
) -> None:
    """Order each ParameterDict that holds one of `changed_names` as `saved_names` are."""
    for owner_name in {name.rpartition(".")[0] for name in changed_names}:
        if isinstance(owner := owners.get(owner_name), torch.nn.ParameterDict):
            parts = (name.rpartition(".") for name in saved_names)
            saved_keys = [key for prefix, _, key in parts if prefix == owner_name and key in owner]
            unsaved_keys, ordered_keys = set(owner) - set(saved_keys), iter(saved_keys)
            for key in [item if item in unsaved_keys else next(ordered_keys) for item in owner]:
                owner[key] = owner.pop(key)


def _register_tensor(owner: torch.nn.Module, attribute: str, tensor: torch.Tensor) -> None:
    vars(owner).pop(attribute, None)
    if isinstance(tensor, torch.nn.Parameter):
        owner._buffers.pop(attribute, None)
        _add_parameter(owner, attribute, tensor)
    else:
        owner._parameters.pop(attribute, None)
        owner.register_buffer(attribute, tensor)


def _add_parameter(owner: torch.nn.Module, attribute: str, parameter: torch.nn.Parameter) -> None:
    """`register_parameter` alone does not add to a container's keys or length."""
    if isinstance(owner, torch.nn.ParameterDict):
        owner[attribute] = parameter
    elif isinstance(owner, torch.nn.ParameterList) and attribute.isdecimal():
        owner.extend([None] * (int(attribute) + 1 - len(owner)))
        owner[int(attribute)] = parameter
    else:
        owner.register_parameter(attribute, parameter)


def _delete_attribute(owner: torch.nn.Module, attribute: str) -> None:
    if isinstance(owner, torch.nn.ParameterDict) and attribute in owner:
        del owner[attribute]
    elif hasattr(owner, attribute):
        delattr(owner, attribute)
        if isinstance(owner, torch.nn.ParameterList) and attribute.isdecimal():
            owner._size = min(len(owner), int(attribute))  # No public method removes an item.


def _save_bytes(value: Any) -> bytes:
    torch.save(value, buffer := io.BytesIO())
    return buffer.getvalue()


def _load_bytes(data: bytes) -> Any:
    return torch.load(io.BytesIO(data), map_location="cpu", weights_only=True)
