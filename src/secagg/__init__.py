"""Replicated, dropout-tolerant secure aggregation for federated training."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from secagg.site.api import Site
    from secagg.site.training import TrainContext, TrainResult

__all__ = ["Site", "TrainContext", "TrainResult"]


def __getattr__(name: str) -> object:
    """Import on first use, which keeps NumPy and aiohttp out of the command's start-up."""
    if name not in __all__:
        raise AttributeError(f"module 'secagg' has no attribute {name!r}")
    module_name = "secagg.site.api" if name == "Site" else "secagg.site.training"
    return getattr(importlib.import_module(module_name), name)
