"""State that a trainer keeps at its site, in one file of `TrainContext.data_directory`.

The file is the SHA-256 digest of the serialized state, followed by that state. Neither PyTorch nor
Protocol Buffers detects a changed value when it loads.
"""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.site.processes.ranks import is_further_rank
from secagg.site.training import InvalidResultError
from secagg.storage.files import write_durably

_DIGEST_BYTES = hashlib.sha256().digest_size


class StateFile:
    """Without a `directory`, the state is held in memory. Only rank 0 writes the file."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._data: bytes | None = None

    def read_state(self, directory: Path | None) -> bytes | None:
        if directory is None:
            return self._data
        try:
            content = (directory / self._name).read_bytes()
        except FileNotFoundError:
            return None
        data = content[_DIGEST_BYTES:]
        if hashlib.sha256(data).digest() != content[:_DIGEST_BYTES]:
            raise self._create_error(
                directory,
                "its checksum is wrong; restore the file from a backup, or move it away and "
                "restart the site to use the initial state",
            )
        return data

    def write_state(self, directory: Path | None, data: bytes) -> None:
        if directory is None:
            self._data = data
        elif not is_further_rank():
            write_durably(directory / self._name, hashlib.sha256(data).digest() + data)

    def create_mismatch_error(self, directory: Path | None, cause: str) -> ConfigurationError:
        return self._create_error(
            directory,
            f"{cause}; build the module with the saved entries. The file is intact and the only "
            "copy of what this site trained; without it, a restart uses the initial state",
        )

    def _create_error(self, directory: Path | None, description: str) -> ConfigurationError:
        return ConfigurationError(
            f"cannot load the site's state from {Path(directory or '', self._name)}: {description}"
        )


class ValueCounts(NamedTuple):
    """Of one tensor."""

    size: int = 0
    nan_count: int = 0
    infinity_count: int = 0


def count_array_values(array: NDArray[Any]) -> ValueCounts:
    return ValueCounts(array.size, int(np.isnan(array).sum()), int(np.isinf(array).sum()))


def require_no_divergence(
    before: Mapping[str, ValueCounts], after: Mapping[str, ValueCounts]
) -> None:
    """Call before `write_state`. Refuse a call that replaced finite values with NaN or infinity.

    A mask holds infinity from its creation, and may be resized.
    """
    for name, new in after.items():
        old = before.get(name, ValueCounts())
        if old.size == new.size:
            has_diverged = new.infinity_count > old.infinity_count or new.nan_count > old.nan_count
        else:
            has_diverged = old.size > 0 and old.infinity_count == 0 < new.infinity_count
        if has_diverged or old.nan_count == 0 < new.nan_count:
            raise InvalidResultError(
                f"the call put NaN or infinity into {name!r} of the site's state, "
                "so the previous state is retained"
            )


def require_finite_model(model: Mapping[str, NDArray[Any]]) -> None:
    """Call before `write_state`: the state of a diverged call would break every later one."""
    for name, array in model.items():
        if not np.isfinite(array).all():
            raise InvalidResultError(f"tensor {name!r} holds NaN or infinity")
