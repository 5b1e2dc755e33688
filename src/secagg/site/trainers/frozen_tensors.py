"""The frozen tensors in the trainer's process: read-only views, and the check of a result."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.model import BLOCK_VALUES, Model, Tensor, split_range
from secagg.site.training import InvalidResultError, TrainResult, convert_tensor


class FrozenTensors:
    """`arrays` are the same objects in every call, so a trainer can load them only once."""

    def __init__(self) -> None:
        self._digest: bytes | None = None
        self._tensors: list[Tensor] = []
        self.arrays: dict[str, NDArray[Any]] = {}

    def select_part(self, digest: bytes | None, data: memoryview | None) -> None:
        """Both are None if the model has no frozen part."""
        if digest != self._digest:
            model = None if data is None else Model(data)
            self._digest = digest
            self._tensors = model.tensors if model else []
            self.arrays = model.get_arrays() if model else {}

    def remove_from_result(self, result: object) -> object:
        """Return `result` without the frozen tensors, which it may omit but must not change."""
        if not (
            self.arrays and isinstance(result, TrainResult) and isinstance(result.model, Mapping)
        ):
            return result
        for tensor in self._tensors:
            expected = self.arrays[tensor.name]
            value = result.model.get(tensor.name, expected)
            if value is not expected and not _has_same_bytes(
                convert_tensor(tensor, value), expected
            ):
                raise create_changed_error(tensor.name)
        model = {name: value for name, value in result.model.items() if name not in self.arrays}
        return replace(result, model=model)


def create_changed_error(name: str) -> InvalidResultError:
    return InvalidResultError(
        f"frozen tensor {name!r} differs from the federation's model, so the update was trained "
        "on other values; leave it unchanged (keep a frozen normalization layer in evaluation "
        "mode), or ask the authority to unfreeze it with `secagg model replace`"
    )


def _has_same_bytes(actual: NDArray[Any], expected: NDArray[Any]) -> bool:
    """Compare contiguous arrays block by block, so that no temporary array is large."""
    first, second = (values.reshape(-1).view(np.uint8) for values in (actual, expected))
    return all(
        np.array_equal(first[start:stop], second[start:stop])
        for start, stop in split_range(len(first), 4 * BLOCK_VALUES)
    )
