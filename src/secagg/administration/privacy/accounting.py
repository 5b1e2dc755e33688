"""Conversions between rho and epsilon, by the Renyi accountant of `dp-accounting`."""

import functools
import importlib
from typing import Any

import numpy as np

from secagg.errors import ConfigurationError

_ORDERS = 1 + np.geomspace(1e-2, 1e5, 400)
_BISECTION_COUNT = 24
_MIN_RHO = 1e-12


def _import_library() -> Any:
    try:
        return importlib.import_module("dp_accounting")
    except ImportError:
        raise ConfigurationError(
            "differential privacy needs the package dp-accounting on this machine; "
            'install "secagg[privacy]". Sites and nodes do not need it to train'
        ) from None


@functools.cache
def compute_epsilon(rho: float, delta: float) -> float:
    library = _import_library()
    accountant = library.rdp.RdpAccountant(_ORDERS)
    accountant.compose(library.ZCDpEvent(rho=rho))
    return float(accountant.get_epsilon(delta))


@functools.cache
def compute_max_rho(epsilon: float, delta: float) -> float:
    """Return a rho within a millionth or so of the largest that stays within `epsilon`."""
    low, high = _MIN_RHO, epsilon + 1
    for _ in range(_BISECTION_COUNT):
        middle = (low * high) ** 0.5
        low, high = (middle, high) if compute_epsilon(middle, delta) <= epsilon else (low, middle)
    return float(low)
