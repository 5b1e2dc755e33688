"""Confirms that no later leader has released anything, so that this leader's state is current.

A later leader first stores its claim in a majority of the ledgers, so one of any majority has it.
The check needs no clock, and holds even if the store serves a stale read after a pause.
"""

import asyncio

from aiohttp import web

from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response
from secagg.coordinator.leader.state_store import StateRecord
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.peers import Peers
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.rounds.state import FederationState
from secagg.protocol.wire import decode

_EPOCH_PATH = "/v1/epoch"
_TIMEOUT_SECONDS = 3.0


class TermConfirmation:
    def __init__(self, ledger: LedgerReplica, peers: Peers) -> None:
        self._ledger, self._peers = ledger, peers

    def create_route(self) -> web.RouteDef:
        return web.get(_EPOCH_PATH, self.send_epoch)

    async def send_epoch(self, request: web.Request) -> web.Response:
        return create_response(self._read_mark())

    def _read_mark(self) -> RecoveryMark:
        if (entry := self._ledger.newest) is None:
            raise UnavailableError(f"{self._peers.config.name} has no ledger entry yet")
        state = StateRecord(entry.state).state
        return RecoveryMark(state.recovery_nonce, state.epoch)

    async def _request_mark(self, replica: NodeAddress) -> RecoveryMark | None:
        peers = self._peers
        try:
            if replica.name == peers.config.name:
                return self._read_mark()
            body = await peers.client.request(
                peers.get_core_endpoint(replica),
                "GET",
                _EPOCH_PATH,
                timeout_seconds=_TIMEOUT_SECONDS,
            )
        except SecaggError:
            return None
        return decode(body, RecoveryMark)

    async def confirm_term(self, state: FederationState) -> None:
        """Raise `UnavailableError` unless a majority has no epoch after that of `state`."""
        replicas, majority_size = self._peers.config.replicas, self._peers.majority_size
        requests = [asyncio.create_task(self._request_mark(replica)) for replica in replicas]
        replica_count = 0
        try:
            for request in asyncio.as_completed(requests):
                if (mark := await request) and mark.nonce == state.recovery_nonce:
                    replica_count += mark.epoch <= state.epoch
                if replica_count >= majority_size:
                    return
        finally:
            for task in requests:
                task.cancel()
        raise UnavailableError(
            f"{replica_count} replica(s) confirm the leader of epoch={state.epoch}, "
            f"expected at least {majority_size}"
        )
