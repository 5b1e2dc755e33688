"""The core's side of `Catalog`: it serves the released records of its ledger."""

import logging

from aiohttp import web

from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.http import create_response, parse_integer
from secagg.coordinator.leader.state_store import StateRecord
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.errors import UnavailableError
from secagg.logs import warn_once
from secagg.protocol.rounds.state import get_attempt_key

logger = logging.getLogger(__name__)

_ATTEMPT_KEY_PREFIX = get_attempt_key(0).rstrip("0")


class RecordServer:
    def __init__(self, ledger: LedgerReplica, replica_count: int) -> None:
        self._ledger = ledger
        self._is_single = replica_count == 1
        self._released_nonce: str | None = None
        """The `recovery_nonce` that this ledger was last seen to have, in hexadecimal."""

    async def send_records(self, request: web.Request) -> web.Response:
        limit = parse_integer(request, "limit", maximum=MAX_PAGE_SIZE)
        if (nonce := request.query.get("recovery")) not in (None, self._released_nonce):
            entry = self._ledger.released
            if entry is None or StateRecord(entry.state).state.recovery_nonce.hex() != nonce:
                raise UnavailableError("this replica's ledger follows another recovery")
            self._released_nonce = nonce
        if min_number := parse_integer(request, "sequence_number", default=0, maximum=2**63):
            entry = self._ledger.released
            if entry is None or StateRecord(entry.state).state.sequence_number < min_number:
                raise UnavailableError(f"this replica's ledger lacks sequence_number={min_number}")
        start, end = request.query["start"], request.query["end"]
        # No peer of a single replica can supply a lost attempt record later.
        is_optional = self._is_single and start.startswith(_ATTEMPT_KEY_PREFIX)
        lost_keys: list[str] | None = [] if is_optional else None
        records = await self._ledger.list_records(start, end, limit, lost_keys=lost_keys)
        for key in lost_keys or ():
            warn_once(logger, f"omitting the corrupt record of key={key!r}")
        return create_response([value for _, value in records])
