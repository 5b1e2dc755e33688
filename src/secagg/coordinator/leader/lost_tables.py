"""The leader's view of a committed state, even if no replica has a table of the open attempt."""

import asyncio
import logging

from secagg.coordinator.leader.state_store import StateStore
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.transitions import abort_attempt
from secagg.protocol.rounds.view import StateView

logger = logging.getLogger(__name__)

_TABLE_TIMEOUT_SECONDS = 30.0
_RETRY_INTERVAL_SECONDS = 0.1


async def load_view_or_abort(
    services: NodeServices, store: StateStore, previous: StateView | None
) -> StateView:
    """Return the view of the job's committed state, or of that after an abort of its attempt.

    Raise `UnavailableError` if a roster or the base model is missing, which no abort cures.
    """
    blobs, get_time = services.blobs, services.follower.clock.get_time
    timeout_at = get_time() + _TABLE_TIMEOUT_SECONDS
    while True:
        state = store.states[services.job]
        try:
            return await blobs.load_view(state, previous)
        except UnavailableError:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        view = await blobs.load_view(state, previous, with_tables=False)
        if view.run and (now := get_time()) >= min(timeout_at, view.run.attempt.deadline):
            message = (
                "no reachable replica has an intact copy of the attempt's keys, shares or reports; "
                "check the replicas' disks"
            )
            proposal = abort_attempt(view.state, view.run, AbortReason.TABLE_LOST, message, now)
            async with store.command_lock:  # A `StandbyDriver` may be changing this record.
                if store.states[services.job] is not state:
                    continue
                await store.commit_proposal(proposal, now)
            logger.warning("attempt %d aborted: %s", view.run.attempt.number, message)
