"""Loads values into a module, and verifies that the module then holds them."""

import contextlib
import copy
import ctypes
from collections.abc import Container, Mapping, Sequence
from typing import Any, TypeVar

import torch
import xxhash

from secagg.adapters.pytorch_entries import ModuleEntries, is_dense_tensor
from secagg.errors import ConfigurationError

_OVERLAP_TOLERANCE = 1e-3
"""Relative to the largest value. Overlapping tensors are averaged and rounded separately."""
T = TypeVar("T")


class _CloneOnCopy(torch.overrides.TorchFunctionMode):  # type: ignore[misc, unused-ignore]
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is torch.Tensor.__deepcopy__ and not args[0].is_quantized:
            return args[0].detach().clone().requires_grad_(args[0].requires_grad)
        return func(*args, **(kwargs or {}))


class _InferenceCopyMode(torch.overrides.TorchFunctionMode):  # type: ignore[misc, unused-ignore]
    """A tensor that was created in inference mode can be written only in that mode."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        needs_inference_mode = func is torch.Tensor.copy_ and args[0].is_inference()
        with torch.inference_mode() if needs_inference_mode else contextlib.nullcontext():
            return func(*args, **(kwargs or {}))


def copy_entry(value: T) -> T:
    """Like `copy.deepcopy`, but a view is copied without the rest of its storage."""
    with _CloneOnCopy():
        return copy.deepcopy(value)


def load_tensors(
    module: torch.nn.Module,
    tensors: Mapping[str, torch.Tensor],
    exclude: Sequence[str],
    loaded_names: Container[str] = (),
) -> ModuleEntries:
    """The module already holds the values of `loaded_names`, which are not read."""
    entries = ModuleEntries(module, exclude)
    entries.validate_model(tensors)
    tensors = {name: tensor for name, tensor in tensors.items() if name not in loaded_names}
    checksums = {name: compute_checksum(value) for name, value in entries.excluded.items()}
    entries = replace_entries(module, entries, tensors, exclude)
    for name, expected in checksums.items():
        if expected is not None and compute_checksum(entries.state.get(name)) != expected:
            raise ConfigurationError(
                f"a hook or an override of load_state_dict changes the excluded tensor {name!r}"
            )
    for name, expected in tensors.items():
        if not is_equal_tensor(entries.state[name], expected):
            _require_rounding_difference(entries, tensors, name)
    return entries


def compute_checksum(value: Any) -> object:
    """Return None unless `value` is a dense tensor. A copy would double a frozen base's memory."""
    if not is_dense_tensor(value):
        return None
    values = value.detach().cpu().resolve_conj().resolve_neg().contiguous()
    # `Tensor.numpy` would keep the trainer from ever resizing this storage.
    data = memoryview((ctypes.c_ubyte * values.nbytes).from_address(values.data_ptr()))
    return value.dtype, value.shape, xxhash.xxh3_128_digest(data if values.nbytes else b"")


def _require_rounding_difference(
    entries: ModuleEntries, tensors: Mapping[str, torch.Tensor], name: str
) -> None:
    """`save_model` stores a tied tensor once, but each of two tensors that overlap in part."""
    actual, expected = entries.state[name].cpu(), tensors[name]
    differs = actual != expected
    other_names = [
        other_name
        for other_name in entries.list_views(name)
        if other_name != name
        and other_name in tensors
        and entries.find_overlap(name, [other_name])[differs].any()
    ]
    if not other_names or not entries.find_overlap(name, other_names)[differs].all():
        raise ConfigurationError(
            f"tensor {name!r} differs from the value that load_state_dict received; "
            "a hook or an override of the module changes or ignores it"
        )
    tolerance = 1.0
    if expected.is_floating_point():
        magnitude = max(tensors[item].abs().max().item() for item in [name, *other_names])
        tolerance = (_OVERLAP_TOLERANCE + torch.finfo(expected.dtype).eps) * magnitude
    [tied_names] = (names for names in entries.federated_groups if name in names)
    difference = (actual.double() - expected.double()).abs().max()
    if set(tied_names) & set(other_names) or not difference <= tolerance:
        raise ConfigurationError(
            f"tensor {name!r} shares memory with {other_names[:5]} in the module, but their values "
            "differ in the federation's model; untie them, as in the module passed to save_model"
        )


def replace_entries(
    module: torch.nn.Module,
    entries: ModuleEntries,
    values: Mapping[str, Any],
    exclude: Sequence[str],
) -> ModuleEntries:
    """Pass `load_state_dict` every entry, in the dictionary that `state_dict()` returned.

    That dictionary holds each submodule's version. Without it, or without one of its entries, a
    submodule assumes an old checkpoint and substitutes defaults.

    A submodule must not load its own object, which it may clear before it reads it. Extra state
    is not set to a copy either, because the trainer may hold a reference to the original.
    """
    retained = {name: value for name, value in entries.state.items() if name not in values}
    with contextlib.ExitStack() as stack:
        if any(is_dense_tensor(item) and item.is_inference() for item in entries.state.values()):
            stack.enter_context(_InferenceCopyMode())
        for prefix, submodule in module.named_modules():
            if (name := f"{prefix}._extra_state".removeprefix(".")) in retained:
                del retained[name]
                vars(submodule)["set_extra_state"] = lambda state: None
                stack.callback(vars(submodule).pop, "set_extra_state")
        for name, value in retained.items():
            if not isinstance(value, torch.Tensor):
                entries.state[name] = copy_entry(value)
        entries.state.update(values)
        module.load_state_dict(entries.state, strict=False)
    return ModuleEntries(module, exclude)


def widen_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """PyTorch lacks comparisons for complex32 and for some float8 dtypes."""
    if tensor.dtype == torch.complex32:
        return tensor.to(torch.complex64)
    return tensor.float() if "float8" in str(tensor.dtype) else tensor


def is_equal_tensor(actual: Any, expected: Any) -> bool:
    if not (is_dense_tensor(actual) and is_dense_tensor(expected)):
        return False
    if (actual.dtype, actual.shape) != (expected.dtype, expected.shape):
        return False
    actual, expected = widen_tensor(actual.cpu()), widen_tensor(expected.cpu())
    return bool(
        torch.equal(actual, expected)
        or ((actual == expected) | (actual.isnan() & expected.isnan())).all()
    )
