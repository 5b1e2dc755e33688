"""The leader's view of a committed state, even if no replica has a table of the open attempt."""

import asyncio
import logging

from secagg.coordinator.leader.state_store import StateRecord, commit_proposal
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.transitions import abort_attempt
from secagg.protocol.rounds.view import StateView

logger = logging.getLogger(__name__)

_TABLE_TIMEOUT_SECONDS = 30.0
_RETRY_INTERVAL_SECONDS = 0.1


async def load_view_or_abort(
    services: NodeServices, writer: LedgerWriter, record: StateRecord, previous: StateView | None
) -> tuple[StateRecord, StateView]:
    """Return `record` and its view, or those after an abort of its attempt.

    Raise `UnavailableError` if a roster or the base model is missing, which no abort cures.
    """
    blobs, get_time = services.blobs, services.follower.clock.get_time
    timeout_at = get_time() + _TABLE_TIMEOUT_SECONDS
    while True:
        try:
            return record, await blobs.load_view(record.state, previous)
        except UnavailableError:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        view = await blobs.load_view(record.state, previous, with_tables=False)
        if view.run and (now := get_time()) >= min(timeout_at, view.run.attempt.deadline):
            message = (
                "no reachable replica has an intact copy of the attempt's keys, shares or reports; "
                "check the replicas' disks"
            )
            proposal = abort_attempt(view.state, view.run, AbortReason.TABLE_LOST, message, now)
            record = await commit_proposal(writer, proposal, now)
            logger.warning("attempt %d aborted: %s", view.run.attempt.number, message)
