"""The version before the base, from which a publication takes its momentum."""

import asyncio
import logging

from secagg.coordinator.models import ModelReader
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.model import Model

logger = logging.getLogger(__name__)

_TIMEOUT_FRACTION = 0.5
"""Of the round's reserve for unmasking."""


async def load_previous_model(
    services: NodeServices, state: ClusterState, run: RunView
) -> Model | None:
    """Return None if the version gets no momentum.

    A revert or a replacement ends the momentum. So does a lost file, which must not stop training.
    """
    head, settings = state.head_manifest, run.attempt.settings
    if not run.context.policy.server_momentum or state.signed_base or head.delta is None:
        return None
    reserve_seconds = settings.round_seconds - settings.upload_window_seconds
    try:
        async with asyncio.timeout(_TIMEOUT_FRACTION * reserve_seconds):
            manifest = await services.catalog.get_manifest(head.version - 1)
            return Model(await ModelReader(services).load_model(manifest))
    except (SecaggError, OSError) as error:
        logger.warning(
            "version %d gets no momentum, because version %d cannot be read: %s",
            head.version + 1,
            head.version - 1,
            str(error) or "timed out",
        )
        return None
