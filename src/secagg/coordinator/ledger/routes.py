"""The core's HTTP handlers that receive and send ledger entries."""

import asyncio
import contextlib

from aiohttp import web

from secagg.coordinator.http import create_response, parse_integer, read_body
from secagg.coordinator.ledger.messages import (
    LEDGER_PATH,
    RELAY_PATH,
    RelayRequest,
    TailOffer,
    TailReceipt,
    request_receipt,
)
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.operations import MAX_COMMAND_BYTES
from secagg.protocol.wire import decode
from secagg.storage.ledger.entry import EntryId, decode_entry, parse_entry_id
from secagg.transport.errors import ErrorCode, RequestError

_MAX_PAGE_BYTES = 2 * 2**20
_MAX_PAGE_SIZE = 1000
_RECEIPT_WAIT_SECONDS = 1.0
"""A slower write gets a receipt without an acknowledgement, and the leader asks again."""
_RELAY_TIMEOUT_SECONDS = 1.4
"""With the leader's delay before a relay, the answer arrives within `MAX_LAG_SECONDS`."""


async def accept_offer(ledger: LedgerReplica, offer: TailOffer) -> TailReceipt:
    if offer.encoded_tail is not None:
        skipped = list(map(decode_entry, offer.encoded_skipped))
        ledger.offer_entry(decode_entry(offer.encoded_tail), skipped)
    if ledger.has_offer(offer.tail_id):  # So the sender runs in this replica's generation.
        if offer.released_id is not None:
            ledger.release_entry(offer.released_id)
        await ledger.changed.wait_until(
            lambda: ledger.stored_id == offer.tail_id, _RECEIPT_WAIT_SECONDS
        )
    newest = ledger.newest
    return TailReceipt(
        newest_id=newest.id if newest and ledger.has_offer(newest.id) else None,
        stored_id=ledger.stored_id,
    )


async def _relay_offer(ledger: LedgerReplica, request: RelayRequest) -> TailReceipt:
    """The request may have overtaken the leader's offer to this replica."""
    await ledger.changed.wait_until(
        lambda: ledger.newest and ledger.newest.id >= request.tail_id, _RECEIPT_WAIT_SECONDS
    )
    replicas = ledger.peers.config.replicas
    target = next((item for item in replicas if item.name == request.target_name), None)
    tail = ledger.find_recent_entry(request.tail_id)
    if target is None or tail is None:
        raise UnavailableError(f"cannot relay the entry {request.tail_id} to {request.target_name}")
    offer = ledger.create_offer(tail, request.received_id, request.released_id)
    no_receipt = TailReceipt(newest_id=None, stored_id=None, is_unreachable=True)

    async def send_offer() -> TailReceipt:
        """Nothing retrieves the exception of a request that outlasts the handler."""
        with contextlib.suppress(SecaggError):
            return await request_receipt(ledger.peers, target, offer)
        return no_receipt

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_RELAY_TIMEOUT_SECONDS):
            # A late request continues, so that the next one finds its connection open.
            return await asyncio.shield(send_offer())
    return no_receipt


def _parse_entry_parameter(request: web.Request, name: str) -> EntryId | None:
    if name not in request.query:
        return None
    if (entry_id := parse_entry_id(request.query[name])) is None:
        raise RequestError(ErrorCode.BAD_REQUEST, f"{name} must be the name of a ledger entry")
    return entry_id


def _read_chain_page(
    ledger: LedgerReplica, start: EntryId | None, stop: EntryId | None, limit: int
) -> list[bytes]:
    page: list[bytes] = []
    byte_count = 0
    while start is not None and start != stop and len(page) < limit:
        if byte_count >= _MAX_PAGE_BYTES or (entry := ledger.read_entry(start)) is None:
            break
        page.append(entry.encoded)
        byte_count += len(entry.encoded)
        start = entry.previous
    return page


def list_ledger_routes(ledger: LedgerReplica) -> list[web.RouteDef]:
    async def receive_offer(request: web.Request) -> web.Response:
        offer = decode(await read_body(request, MAX_COMMAND_BYTES), TailOffer)
        return create_response(await accept_offer(ledger, offer))

    async def relay_offer(request: web.Request) -> web.Response:
        message = decode(await read_body(request, MAX_COMMAND_BYTES), RelayRequest)
        return create_response(await _relay_offer(ledger, message))

    async def send_chain_page(request: web.Request) -> web.Response:
        start = _parse_entry_parameter(request, "start")
        stop = _parse_entry_parameter(request, "stop")
        limit = parse_integer(request, "limit", default=_MAX_PAGE_SIZE, maximum=_MAX_PAGE_SIZE)
        page: list[bytes] = []
        if start is None:  # A later release could delete this entry's file before a read of it.
            if (released := ledger.released) is None:
                raise UnavailableError("this replica knows no released ledger entry")
            if released.id == stop or limit == 0:
                return create_response(page)
            page.append(released.encoded)
            start = released.previous
        page += await asyncio.to_thread(_read_chain_page, ledger, start, stop, limit - len(page))
        if not page and start is not None and start != stop and limit:
            ledger.report_damage(start)
            raise RequestError(ErrorCode.NOT_FOUND, f"this replica has no ledger entry {start}")
        return create_response(page)

    return [
        web.post(LEDGER_PATH, receive_offer),
        web.post(RELAY_PATH, relay_offer),
        web.get(LEDGER_PATH, send_chain_page),
    ]
