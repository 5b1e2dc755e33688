"""Replicated, dropout-tolerant secure aggregation for federated training."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from secagg.administration.queries.reader import Client, VersionInfo
    from secagg.model_files import save_model
    from secagg.protocol.evaluation import Ratio
    from secagg.site.api import Site
    from secagg.site.trainer_state import RestartRequiredError, load_state, save_state
    from secagg.site.training import TrainContext, TrainResult

__all__ = [
    "Client",
    "Ratio",
    "RestartRequiredError",
    "Site",
    "TrainContext",
    "TrainResult",
    "VersionInfo",
    "load_state",
    "save_model",
    "save_state",
]
_MODULE_NAMES = {
    "Client": "secagg.administration.queries.reader",
    "Ratio": "secagg.protocol.evaluation",
    "RestartRequiredError": "secagg.site.trainer_state",
    "Site": "secagg.site.api",
    "TrainContext": "secagg.site.training",
    "TrainResult": "secagg.site.training",
    "VersionInfo": "secagg.administration.queries.reader",
    "load_state": "secagg.site.trainer_state",
    "save_model": "secagg.model_files",
    "save_state": "secagg.site.trainer_state",
}


def __getattr__(name: str) -> object:
    """Import on first use, which keeps NumPy and aiohttp out of the command's start-up."""
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module 'secagg' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULE_NAMES[name]), name)
