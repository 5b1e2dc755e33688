"""Discovery and selection of the kernel implementations that can run on this machine."""

import platform
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from importlib.util import find_spec
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.protocol.kernel import library

_NATIVE_MODULE = "secagg.protocol.kernel._native"


@dataclass(frozen=True)
class Backend:
    name: str
    add_masks: Callable[[NDArray[np.uint32], int, bytes, bytes], None]
    compute_checksum: Callable[[NDArray[np.int64], int, bytes], int]
    pack_words: Callable[[NDArray[np.uint32], int], bytes]
    add_packed: Callable[[NDArray[np.uint32], memoryview, int, int], None]
    compute_grid_indexes: Callable[[NDArray[Any], NDArray[Any], float, int], None]
    compute_grid_values: Callable[[NDArray[Any], NDArray[Any], float, int], None]
    apply_grid_codes: Callable[[NDArray[Any], NDArray[Any], float, int], None]
    subtract_values: Callable[[NDArray[np.float64], NDArray[Any], NDArray[Any]], None]
    measure_changes: Callable[[NDArray[Any], NDArray[Any]], tuple[float, float, float, float]]
    round_values: Callable[[NDArray[np.int64], NDArray[np.float64], NDArray[np.int16]], None]


def list_backends() -> dict[str, Backend]:
    """Return the usable backends by name, fastest first. The C extension is optional."""
    backends = {}
    if find_spec(_NATIVE_MODULE):
        from secagg.protocol.kernel import _native

        for name in _native.list_variants():
            backends[name] = Backend(
                name,
                partial(_native.add_masks, name),
                partial(_native.compute_checksum, name),
                partial(_native.pack_words, name),
                partial(_native.add_packed, name),
                partial(_native.compute_grid_indexes, name),
                partial(_native.compute_grid_values, name),
                partial(_native.apply_grid_codes, name),
                partial(_native.subtract_values, name),
                partial(_native.measure_changes, name),
                partial(_native.round_values, name),
            )
    backends["library"] = Backend(
        "library",
        library.add_masks,
        library.compute_checksum,
        library.pack_words,
        library.add_packed,
        library.compute_grid_indexes,
        library.compute_grid_values,
        library.apply_grid_codes,
        library.subtract_values,
        library.measure_changes,
        library.round_values,
    )
    return backends


def describe_fallback() -> str | None:
    """Return a warning if the C extension is missing although this machine could run it."""
    if platform.machine() != "x86_64" or find_spec(_NATIVE_MODULE):
        return None
    return (
        "the C mask kernel is not installed, so masks take several times the CPU time; "
        "install gcc and Python's headers (Debian: gcc python3-dev), and reinstall secagg"
    )


def select_backend(name: str | None) -> Backend:
    """Return the backend called `name`, or the fastest one if `name` is None or empty."""
    backends = list_backends()
    if not name:
        return next(iter(backends.values()))
    if name not in backends:
        raise ConfigurationError(
            f"SECAGG_KERNEL={name!r} is not available, expected one of {list(backends)}"
        )
    return backends[name]
