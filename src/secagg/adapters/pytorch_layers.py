"""Properties of layers that `state_dict()` omits: pruning hooks, sizes and shared memory."""

from collections import Counter
from collections.abc import Container, Mapping
from operator import attrgetter
from typing import Any

import torch
from torch.nn.utils import prune

from secagg.adapters.pytorch_entries import identify_storage, is_dense_tensor


def get_named_tensors(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    parameters = module.named_parameters(remove_duplicate=False)
    return dict([*parameters, *module.named_buffers(remove_duplicate=False)])


def list_layer_types(module: torch.nn.Module) -> dict[str, type]:
    """Return the class of each submodule by name. A lazy one has the class that it will become."""
    return {
        name: getattr(owner, "cls_to_become", None) or type(owner)
        for name, owner in module.named_modules(remove_duplicate=False)
    }


def list_computed_names(module: torch.nn.Module) -> set[str]:
    """Return the tensors that a hook other than pruning may compute, as `weight_norm` does."""
    return {
        f"{owner_name}.{attribute}".removeprefix(".")
        for owner_name, owner in module.named_modules(remove_duplicate=False)
        for attribute, value in vars(owner).items()
        if owner._forward_pre_hooks and isinstance(value, torch.Tensor)
    } - list_pruned_names(module)


def list_pruned_names(module: torch.nn.Module) -> set[str]:
    """Return the names of the tensors that a hook computes as `NAME_orig * NAME_mask`."""
    return {
        f"{owner_name}.{hook._tensor_name}".removeprefix(".")
        for owner_name, owner in module.named_modules(remove_duplicate=False)
        for hook in owner._forward_pre_hooks.values()
        if isinstance(hook, prune.BasePruningMethod)
        and type(hook).apply_mask is prune.BasePruningMethod.apply_mask
    }


def set_pruning(module: torch.nn.Module, name: str, *, is_pruned: bool) -> None:
    """The parameter keeps its identity and its memory. The caller then loads the saved values."""
    owner_name, _, attribute = name.rpartition(".")
    owner = module.get_submodule(owner_name)
    if is_pruned == (attribute in list_pruned_names(owner)):  # The owner has another name.
        return
    if is_pruned:
        prune.identity(owner, attribute)  # type: ignore[no-untyped-call, unused-ignore]
    else:
        parameter = owner.get_parameter(f"{attribute}_orig")
        values = parameter.data
        prune.remove(owner, attribute)  # type: ignore[no-untyped-call, unused-ignore]
        parameter.data = values


def list_detached_names(module: torch.nn.Module) -> set[str]:
    """Return the pruned tensors without a gradient. `copy.deepcopy` refuses the others."""
    return {
        name for name in list_pruned_names(module) if not attrgetter(name)(module).requires_grad
    }


def update_pruned_tensors(
    module: torch.nn.Module, restored_names: Container[str], detached_names: Container[str]
) -> None:
    """The hook runs only in `forward`, before which a trainer may read the tensor."""
    for name in list_pruned_names(module):
        if f"{name}_mask" not in restored_names:
            continue
        owner_name, _, attribute = name.rpartition(".")
        owner = module.get_submodule(owner_name)
        original = getattr(owner, f"{attribute}_orig")
        with torch.set_grad_enabled(name not in detached_names):
            setattr(owner, attribute, original * getattr(owner, f"{attribute}_mask").to(original))


def get_layer_sizes(owner: torch.nn.Module) -> dict[str, Any]:
    """Return the integer constants, such as `num_embeddings` and `normalized_shape`."""
    return {
        name: tuple(value) if isinstance(value, tuple) else value
        for name, value in vars(owner).items()
        if name in getattr(type(owner), "__constants__", ())
        and all(type(item) is int for item in (value if isinstance(value, tuple) else [value]))
    }


def is_expanded(tensor: Any) -> bool:
    return is_dense_tensor(tensor) and 0 in tensor.squeeze().stride()


def list_aliased_names(tensors: Mapping[str, torch.Tensor]) -> set[str]:
    """Return the names of the tensors that are expanded, or in the storage of another object."""
    counts = _count_storage_users(tensors)
    return {name for name, tensor in tensors.items() if _is_aliased(tensor, counts)}


def separate_memory(tensors: Mapping[str, torch.Tensor], names: Container[str]) -> None:
    """Give each of `names` its own storage. Of a buffer and a parameter, the buffer moves."""
    counts = _count_storage_users(tensors)
    for name in sorted(tensors, key=lambda item: isinstance(tensors[item], torch.nn.Parameter)):
        if name in names and _is_aliased(tensor := tensors[name], counts):
            counts[identify_storage(tensor)] -= 1
            tensor.data = tensor.detach().clone()


def _is_aliased(tensor: torch.Tensor, counts: Counter[object]) -> bool:
    return is_expanded(tensor) or (is_dense_tensor(tensor) and counts[identify_storage(tensor)] > 1)


def _count_storage_users(tensors: Mapping[str, torch.Tensor]) -> Counter[object]:
    distinct = {id(tensor): tensor for tensor in tensors.values() if is_dense_tensor(tensor)}
    return Counter(identify_storage(tensor) for tensor in distinct.values() if tensor.numel() > 0)
