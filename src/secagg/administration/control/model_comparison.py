"""How a replacement differs from the current model, so that a wrong file is noticed."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np

from secagg.administration.queries.client import BlobKind, ClusterClient
from secagg.errors import ConfigurationError, SecaggError
from secagg.model_files import load_model
from secagg.model_parts import ModelParts, read_frozen_names, split_model
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.wire import BlobRef

MAX_LISTED_CHANGE_COUNT = 20


@dataclass(frozen=True)
class ModelComparison:
    identical_count: int
    other_values_count: int
    """Tensors with the same name, dtype and shape, and other values."""
    layout_changes: list[str]
    """One line for each tensor that is added, removed, or has another dtype or shape."""
    moves: list[str]
    """One line for each tensor that becomes frozen or trained."""


def _describe_layout(tensor: Tensor) -> str:
    return f"{tensor.dtype.name} {list(tensor.shape)}"


def compare_models(old: Model, new: Model, new_frozen: Sequence[Tensor] = ()) -> ModelComparison:
    """`old` and `new` are trained parts, whose metadata names their frozen tensors."""
    old_frozen_names, moves = read_frozen_names(old) or (), []
    old_indexes = {tensor.name: index for index, tensor in enumerate(old.tensors)}
    identical_count, other_values_count, changes = 0, 0, []
    for index, tensor in enumerate(new.tensors):
        layout = _describe_layout(tensor)
        if tensor.name in old_frozen_names and tensor.name not in old_indexes:
            moves.append(f"{tensor.name} becomes trained: {layout}")
        elif (old_index := old_indexes.pop(tensor.name, None)) is None:
            changes.append(f"{tensor.name} is added: {layout}")
        elif (old_layout := _describe_layout(old.tensors[old_index])) != layout:
            changes.append(f"{tensor.name} changes from {old_layout} to {layout}")
        elif np.array_equal(old.get_values(old_index), new.get_values(index)):
            identical_count += 1
        else:
            other_values_count += 1
    for tensor in new_frozen:
        if (old_index := old_indexes.pop(tensor.name, None)) is not None:
            moves.append(f"{tensor.name} becomes frozen")
            layout, old_layout = map(_describe_layout, (tensor, old.tensors[old_index]))
            if layout != old_layout:
                changes.append(f"{tensor.name} changes from {old_layout} to {layout}")
    changes += [f"{name} is removed" for name in old_indexes]
    return ModelComparison(identical_count, other_values_count, changes, moves)


class CurrentModel(NamedTuple):
    """What the next round trains from: a pending revert or replacement, or the newest version."""

    manifest: Manifest
    is_pending: bool

    @property
    def description(self) -> str:
        if self.is_pending and self.manifest.signed_base:
            return f"the pending {self.manifest.signed_base.description}"
        return f"version {self.manifest.version}"

    @property
    def version(self) -> int:
        """The version under which the nodes serve its files."""
        return self.manifest.version + self.is_pending

    @property
    def _kind(self) -> BlobKind:
        return "base" if self.is_pending else "model"

    async def load_trained_part(self, client: ClusterClient) -> Model:
        return await client.load_part(self.version, self._kind, self.manifest.model)

    async def load_header(self, client: ClusterClient) -> Model:
        return await client.load_header(self.version, self._kind, self.manifest.model)


async def get_current_model(client: ClusterClient) -> CurrentModel:
    status = await client.get_status()
    head = await client.get_manifest(status.head_version)
    return CurrentModel(head.apply_base(status.signed_base), status.signed_base is not None)


async def load_replacement(
    client: ClusterClient, path: Path, frozen_patterns: Sequence[str] | None
) -> ModelParts:
    """Unless the patterns or the file select the frozen tensors, the current ones stay frozen."""
    data = load_model(path)
    if frozen_patterns is not None or read_frozen_names(Model(data)) is not None:
        return split_model(data, frozen_patterns)
    current = await get_current_model(client)
    if current.manifest.frozen is None:
        return ModelParts(data)
    try:
        trained = await current.load_trained_part(client)
    except SecaggError as error:
        raise ConfigurationError(
            f"cannot read which tensors {current.description} freezes; pass --frozen or "
            f"--no-frozen: {error}"
        ) from None
    return split_model(data, None, read_frozen_names(trained) or ())


def _describe_frozen_parts(old_blob: BlobRef | None, parts: ModelParts) -> list[str]:
    if (new_blob := parts.create_frozen_ref()) is None:
        return [parts.describe_split()] if old_blob else []
    if new_blob == old_blob:
        return [parts.describe_split(), "The frozen part is identical, so sites keep their copy."]
    return [parts.describe_split(), "The frozen part is new. A site joins once it holds it."]


async def describe_replacement(
    client: ClusterClient, path: Path, frozen_patterns: Sequence[str] | None = None
) -> list[str]:
    """Return the lines to print. An unreadable newest model must not prevent its replacement."""
    parts = await load_replacement(client, path, frozen_patterns)
    current = await get_current_model(client)
    try:
        trained = await current.load_trained_part(client)
    except SecaggError as error:
        return f"Cannot compare {path} with {current.description}: {error}".splitlines()
    new_frozen = Model(parts.frozen).tensors if parts.frozen else ()
    comparison = compare_models(trained, Model(parts.trained), new_frozen)
    changes, details = comparison.layout_changes, comparison.layout_changes + comparison.moves
    lines = [
        f"Compared with {current.description}: {comparison.identical_count} tensor(s) are "
        f"identical, {comparison.other_values_count} have other values, and {len(changes)} "
        "change the layout.",
        *(f"  {change}" for change in details[:MAX_LISTED_CHANGE_COUNT]),
    ]
    if len(details) > MAX_LISTED_CHANGE_COUNT:
        lines.append(f"  and {len(details) - MAX_LISTED_CHANGE_COUNT} more")
    if changes:
        lines.append("A site whose trainer refuses this layout is left out as training_failed.")
    if frozen_lines := _describe_frozen_parts(current.manifest.frozen, parts):
        lines += ["That comparison covers the trained tensors only.", *frozen_lines]
    return lines
