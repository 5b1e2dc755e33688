"""State that a trainer keeps at its site, in one file of `TrainContext.data_directory`.

The file is the SHA-256 digest of the serialized state, followed by that state. Neither PyTorch nor
Protocol Buffers detects a changed value when it loads.
"""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.site.training import InvalidResultError
from secagg.storage.files import write_durably

_DIGEST_BYTES = hashlib.sha256().digest_size


class StateFile:
    """Without a `directory`, the state is held in memory."""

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
            raise self.create_error(directory, "its checksum is wrong")
        return data

    def write_state(self, directory: Path | None, data: bytes) -> None:
        if directory is None:
            self._data = data
        else:
            write_durably(directory / self._name, hashlib.sha256(data).digest() + data)

    def create_error(self, directory: Path | None, cause: str) -> ConfigurationError:
        return ConfigurationError(
            f"cannot load the site's state from {Path(directory or '', self._name)}: {cause}; "
            "restore a matching file, or delete it and restart the site to use the initial state"
        )


def require_finite_model(model: Mapping[str, NDArray[Any]]) -> None:
    """Call before `write_state`: the state of a diverged call would break every later one."""
    for name, array in model.items():
        if not np.isfinite(array).all():
            raise InvalidResultError(f"tensor {name!r} holds NaN or infinity")
